package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// recordHoldover keeps the time that a restarted switch has from its racks. A delay only makes it earlier.
func (p *peer) recordHoldover(now fabric.Instant, reply *wire.ClockReply) {
	if reply.IsHoldover() && p.neighbor == nil {
		p.holdover.AddHoldover(now, reply.Time)
	}
}

// establishClock replaces the wall clock by the median of the switches' held times, unless a peer has had fabric time.
func (r *Reflector) establishClock(now fabric.Instant) {
	var times []fabric.Timestamp
	for _, p := range r.clients {
		if p.holdover.IsHoldover() {
			times = append(times, p.holdover.Read(now))
		}
	}
	if slices.Sort(times); len(times) > 0 {
		r.clock.AddHoldover(now, max(times[len(times)/2], r.disk.metadata.SavedAt, r.discardedHorizon))
	}
	r.clock.Establish()
}
