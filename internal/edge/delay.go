package edge

import (
	"cmp"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// slowIntervals is the round trip above which a link is slow, in BFD intervals.
const slowIntervals = 6

// delayMonitor measures the round trip of a link that is coming up. BFD detects only the step of a
// rising delay, and then comes up over a path of any delay. A BFD Poll would not do: it has no
// identifier, so after a flap an old Final passes for the answer to a new Poll.
type delayMonitor struct {
	// firstRequestedAt is zero until the first request after a failure.
	firstRequestedAt, requestedAt fabric.Instant
	// limit is the longest round trip that counts as fast.
	limit          time.Duration
	isFast, isSlow bool
}

// measureDelay sends a path request to the rack once per interval, until one is answered in time.
func (s *Switch) measureDelay(now fabric.Instant, l *link, allowance bfd.Allowance) {
	monitor, interval := &l.delay, s.config.BFDInterval
	if l.bfd.GetState() < bfd.Init {
		*monitor = delayMonitor{}
	}
	if monitor.isFast || l.bfd.GetState() < bfd.Init {
		return
	}
	monitor.limit = slowIntervals*interval + bfd.DetectMultiplier*allowance.Slack
	monitor.firstRequestedAt = cmp.Or(monitor.firstRequestedAt, now)
	monitor.isSlow = monitor.isSlow || now.Sub(monitor.firstRequestedAt) > monitor.limit && now >= allowance.Until
	if now.Sub(monitor.requestedAt) >= interval*3/4 {
		monitor.requestedAt = now
		s.send(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindPathRequest, Rack: l.Rack, RequestedAt: now})
	}
}

func (monitor *delayMonitor) receiveReply(now, requestedAt fabric.Instant) {
	if monitor.firstRequestedAt != 0 && monitor.firstRequestedAt <= requestedAt && requestedAt <= now && now.Sub(requestedAt) <= monitor.limit {
		monitor.isFast, monitor.isSlow = true, false
	}
}
