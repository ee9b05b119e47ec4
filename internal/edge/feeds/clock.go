package feeds

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/clock"
)

// A claim waits out the clock's uncertainty. So a step above maxWidenedStep is not added to it, and
// claims wait for the next sample instead.
const maxWidenedStep = 50 * time.Millisecond

// lostTimeTimeout lets the other switches, whose links come up at about the same time, report a lost time too. It ends within the initial samples.
const lostTimeTimeout = 200 * time.Millisecond

// clockFollower keeps the fabric time of a switch in step with its reflectors.
type clockFollower struct {
	set *Set
	// lostTimeAwaitedUntil is how long claims wait for the step that reportLostTime has asked for.
	lostTimeAwaitedUntil fabric.Instant
	estimate             clock.Estimate
}

// receiveClockStep samples every reflector again, because the others follow the one that stepped.
func (follower *clockFollower) receiveClockStep(step time.Duration) {
	s := follower.set
	if step > maxWidenedStep {
		follower.estimate.Restart()
		s.IsClockStale = true
	} else if s.Clock.IsEstablished() {
		follower.estimate.Widen(step)
		s.Clock.Follow(&follower.estimate)
	}
	for _, f := range s.list {
		if f.connection != nil {
			f.connection.RestartClockPolling()
		}
	}
}

func (follower *clockFollower) receiveClockReply(now fabric.Instant, f *feed, reply *wire.ClockReply) {
	s := follower.set
	sample, isValid := f.connection.ConvertClockReply(now, reply)
	if !isValid {
		return
	}
	if !f.isClockSampled && !slices.ContainsFunc(s.list, func(other *feed) bool { return other.isClockSampled && other.isUsable() }) {
		// Every reflector may have restarted from a lower bound of fabric time. A sample over a slow path cannot show that step back.
		follower.estimate.Restart()
	}
	previous, _ := s.Clock.ReadBounds(now)
	wasEstablished, wasSampled := s.Clock.IsEstablished(), f.isClockSampled
	f.isClockSampled = true
	follower.estimate.Add(sample)
	s.Clock.Follow(&follower.estimate)
	s.IsClockStale = s.IsLostTimeUnreported || s.IsClockStale && sample.SentAt < follower.lostTimeAwaitedUntil && s.Clock.ReadLostTime(now) != 0
	hasJumpedBack := wasEstablished && s.Clock.Read(now).Add(clock.MaxHoldoverDelay) < previous
	if hasJumpedBack {
		follower.followJumpBack(now, previous)
	}
	if hasJumpedBack || !wasSampled {
		s.CheckLostTime(now)
	}
	f.clockLag, f.isClockProvisional = reply.Lag, reply.IsProvisional
	s.Clock.SetProvisional(slices.ContainsFunc(s.list, func(other *feed) bool { return other.isClockProvisional }))
	s.Clock.SetLag(slices.MaxFunc(s.list, func(left, right *feed) int { return cmp.Compare(left.clockLag, right.clockLag) }).clockLag)
	if elapsed := now.Sub(sample.SentAt); f.roundTrip == 0 || elapsed < f.roundTrip {
		f.roundTrip = elapsed
	}
	f.farthestRoundTrip = reply.FarthestRoundTrip
	follower.updateDefaultRoundTrip()
}

// followJumpBack follows the restart of every reflector with a wall clock in the past. The switches that have
// restarted with them number their attachments below those that this one holds.
func (follower *clockFollower) followJumpBack(now fabric.Instant, previous fabric.Timestamp) {
	s := follower.set
	s.Clock.AddHoldover(now, previous)
	s.paths.OutdateAttachments()
	for _, f := range s.list {
		if f.isUsable() {
			s.requestAttachments(f)
		}
	}
}

// reportLostTime sends the held time and samples the reflectors again, to see whether they have taken it.
func (follower *clockFollower) reportLostTime(now fabric.Instant) {
	s := follower.set
	if !s.IsLostTimeUnreported {
		return
	}
	s.IsLostTimeUnreported, follower.lostTimeAwaitedUntil = false, now.Add(lostTimeTimeout)
	for _, f := range s.list {
		if held := s.Clock.ReadLostTime(now); held != 0 && f.connection != nil && f.isClockSampled {
			// It answers no request, so it is no sample of a round trip.
			f.connection.Send(&wire.ClockReply{SentAt: fabric.Never, Time: held})
			f.connection.RestartClockPolling()
		}
	}
}

// updateDefaultRoundTrip estimates the round trip to the most distant site, which may have none of this
// switch's reflectors. It takes their lowest report, because one that started on a slow path overestimates.
func (follower *clockFollower) updateDefaultRoundTrip() {
	var measured, reported time.Duration
	for _, f := range follower.set.list {
		if measured = max(measured, f.roundTrip); f.farthestRoundTrip > 0 {
			reported = min(cmp.Or(reported, f.farthestRoundTrip), f.farthestRoundTrip)
		}
	}
	follower.set.DefaultRoundTrip = max(measured, min(reported, tuning.MaxRoundTrip))
}
