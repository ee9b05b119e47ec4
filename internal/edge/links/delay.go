package links

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/bfd"
)

// A link whose round trip exceeds standbyIntervals BFD intervals is standby. Above slowIntervals, moving
// a flow to it would take most of the failover deadline, so it is a last resort.
const standbyIntervals, slowIntervals = 2, 6

// delayClass is the limit that the shortest round trip of a link has met.
type delayClass uint8

const (
	delayUnmeasured delayClass = iota
	// delayUsable is within slowIntervals, and delayFast within standbyIntervals.
	delayUsable
	delayFast
)

// delayMonitor measures the round trip of a link that is coming up. BFD detects only the step of a
// rising delay, and then comes up over a path of any delay. A BFD Poll would not do: it has no
// identifier, so after a flap an old Final passes for the answer to a new Poll.
type delayMonitor struct {
	// firstRequestedAt is zero until the first request after a failure.
	firstRequestedAt, requestedAt fabric.Instant
	// slack lengthens both limits while the host is overloaded.
	slack time.Duration
	best  delayClass
	// preciseAt is the request of the last round trip within maxTokenDelay, or zero.
	preciseAt fabric.Instant
	// isLate means that no round trip has been fast for slowIntervals.
	isLate bool
}

func (monitor *delayMonitor) isUsable() bool { return monitor.best != delayUnmeasured }

// measureDelay sends path requests to the rack until one round trip is fast.
func (s *Set) measureDelay(now fabric.Instant, l *Link, gracePeriod bfd.GracePeriod) {
	monitor, interval := &l.delay, s.Config.BFDInterval
	if l.bfd.GetState() < bfd.Init {
		*monitor = delayMonitor{}
		return
	}
	if monitor.best == delayFast {
		s.replaceDelayedToken(now, l)
		return
	}
	monitor.firstRequestedAt, monitor.slack = cmp.Or(monitor.firstRequestedAt, now), bfd.DetectMultiplier*gracePeriod.Slack
	lateAt := monitor.firstRequestedAt.Add(slowIntervals*interval + monitor.slack)
	monitor.isLate = monitor.isLate || now > max(lateAt, gracePeriod.Until) && !gracePeriod.ShouldDefer(now, lateAt)
	if now.Sub(monitor.requestedAt) >= interval*3/4 {
		monitor.requestedAt = now
		s.sendLinkEcho(now, l)
	}
}

func (monitor *delayMonitor) receiveReply(now, requestedAt fabric.Instant, interval time.Duration) {
	if monitor.firstRequestedAt == 0 || requestedAt < monitor.firstRequestedAt || requestedAt > now {
		return
	}
	if now.Sub(requestedAt) <= maxTokenDelay {
		monitor.preciseAt = requestedAt
	}
	switch roundTrip := now.Sub(requestedAt) - monitor.slack; {
	case roundTrip <= standbyIntervals*interval:
		monitor.best, monitor.isLate = delayFast, false
	case roundTrip <= slowIntervals*interval:
		monitor.best = max(monitor.best, delayUsable)
	}
}
