package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/clock"
)

// recordHoldover keeps the time that a restarted switch has from its racks. A delay only makes it earlier.
func (p *peer) recordHoldover(now fabric.Instant, reply *wire.ClockReply) {
	if reply.IsHoldover() && p.neighbor == nil {
		p.holdover.Add(now, reply.Time)
		p.reflector.timekeeper.restoreLostTime(now)
	}
}

// restoreLostTime steps an established clock forward to a time that more than half of the switches with a working link hold.
// The clock has then come from a wall clock, while no rack could be asked.
func (k *timekeeper) restoreLostTime(now fabric.Instant) {
	r := k.reflector
	if !r.clock.IsEstablished() {
		return
	}
	var times []fabric.Timestamp
	current, voterCount := r.clock.Read(now), 0
	for _, p := range r.clients {
		isWorking := func(link fabric.Attachment) bool { return link.Switch == p.id && link.State != fabric.LinkDown }
		hasLink := func(rack fabric.RackID) bool { return slices.ContainsFunc(r.attachments.byRack[rack], isWorking) }
		switch held := p.holdover.Read(now); {
		case p.isClosed:
		case held > current.Add(clock.MaxHoldoverDelay):
			times, voterCount = append(times, held), voterCount+1
		case slices.ContainsFunc(p.replica.Racks.List(), hasLink):
			voterCount++
		}
	}
	if slices.Sort(times); len(times) > voterCount/2 {
		held := times[len(times)-1-voterCount/2]
		r.logger.Warn("restoring fabric time from the racks", "step", time.Duration(held-current))
		r.clock.AdvanceTo(now, held)
		k.announceClockStep(time.Duration(held - current))
	}
}

// establishClock makes this reflector's clock a source of fabric time.
func (k *timekeeper) establishClock(now fabric.Instant) {
	r := k.reflector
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
		r.clock.AdvanceTo(now, max(r.disk.GetSavedAt(), r.server.GetRetention().Watermark))
	}
	r.clock.Establish()
	k.announcedStartLag, k.establishedAt = r.clock.GetStartLag(), now
}
