package reflector

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// recordHoldover keeps the time that a restarted switch has from its racks. A delay only makes it earlier.
func (p *peer) recordHoldover(now fabric.Instant, reply *wire.ClockReply) {
	if reply.IsHoldover() && p.neighbor == nil {
		p.holdover.Add(now, reply.Time)
	}
}

// establishClock makes this reflector's clock a source of fabric time.
func (r *Reflector) establishClock(now fabric.Instant) {
	if r.clock.IsEstablished() {
		return
	}
	var times []fabric.Timestamp
	for _, p := range r.clients {
		if held := p.holdover.Read(now); held != 0 {
			times = append(times, held)
		}
	}
	r.clock.ApplyHoldovers(now, times)
	if r.clock.IsProvisional() {
		r.clock.AdvanceTo(now, max(r.disk.GetSavedAt(), r.server.GetRetention().Horizon))
	}
	r.clock.Establish()
	r.announcedStartLag = r.clock.GetStartLag()
}
