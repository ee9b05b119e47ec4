package edge

import (
	"cmp"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
)

// A link whose round trip exceeds standbyIntervals BFD intervals is standby. Above slowIntervals, moving
// a flow to it would take most of the failover deadline, so it is a last resort.
const standbyIntervals, slowIntervals = 2, 6

// delayMonitor measures the round trip of a link that is coming up. BFD detects only the step of a
// rising delay, and then comes up over a path of any delay. A BFD Poll would not do: it has no
// identifier, so after a flap an old Final passes for the answer to a new Poll.
type delayMonitor struct {
	// firstRequestedAt is zero until the first request after a failure.
	firstRequestedAt, requestedAt fabric.Instant
	// slack lengthens both limits while the host is overloaded.
	slack time.Duration
	// isUsable means that a round trip was within slowIntervals, and isFast within standbyIntervals.
	isUsable, isFast bool
	// isLate means that no round trip has been fast for slowIntervals.
	isLate bool
}

// measureDelay sends path requests to the rack until one round trip is fast.
func (s *Switch) measureDelay(now fabric.Instant, l *link, allowance bfd.Allowance) {
	monitor, interval := &l.delay, s.device.Config.BFDInterval
	if l.bfd.GetState() < bfd.Init {
		*monitor = delayMonitor{}
		return
	}
	if monitor.isFast {
		return
	}
	monitor.firstRequestedAt, monitor.slack = cmp.Or(monitor.firstRequestedAt, now), bfd.DetectMultiplier*allowance.Slack
	lateAt := monitor.firstRequestedAt.Add(slowIntervals*interval + monitor.slack)
	monitor.isLate = monitor.isLate || now > max(lateAt, allowance.Until) && !allowance.ShouldDefer(now, lateAt)
	if now.Sub(monitor.requestedAt) >= interval*3/4 {
		monitor.requestedAt = now
		s.sendLinkEcho(now, l)
	}
}

func (monitor *delayMonitor) receiveReply(now, requestedAt fabric.Instant, interval time.Duration) {
	if monitor.firstRequestedAt == 0 || requestedAt < monitor.firstRequestedAt || requestedAt > now {
		return
	}
	roundTrip := now.Sub(requestedAt) - monitor.slack
	monitor.isUsable = monitor.isUsable || roundTrip <= slowIntervals*interval
	if roundTrip <= standbyIntervals*interval {
		monitor.isFast, monitor.isLate = true, false
	}
}
