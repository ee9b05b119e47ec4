package edge

import (
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// No time is long enough to show that a VM is silent: its probes may wait in a busy rack's socket, or their answers be
// lost. So after an unanswered probe a switch asks the rack, which sees both, and acts only on its answer.

func (s *Switch) requestSilence(now fabric.Instant, t *task) {
	s.device.SendPacket(node.DataChannel, t.link.Address, &packet.Packet{Kind: packet.KindSilence, Rack: t.rack, RequestedAt: now, Silence: packet.Silence{Key: t.Key}})
}

// runAgingTask probes a VM until it answers, or its rack does. It always reschedules or ends t.
func (s *Switch) runAgingTask(now fabric.Instant, t *task) {
	record, _ := t.segment.Get(t.MAC)
	if record.Location() != t.rack || s.links.Find(t.rack) != t.link {
		s.endTask(t)
		return
	}
	if record != t.record {
		t.record, t.ip, t.startedAt = record, record.IP, now
	}
	if !t.link.IsWorking() {
		s.schedule(t, fabric.Never)
		return
	}
	if t.round > 0 {
		s.requestSilence(now, t)
	}
	s.schedule(t, now.Add(agingReplyTimeout<<min(t.missedRoundCount/agingRounds, maxAgingBackoff)))
	t.missedRoundCount++
	s.sendProbes(now, t)
}

// receiveSilence withdraws an address whose VM has been silent for the address timeout. The answer must be recent,
// and to a request that followed the record, which may otherwise be of the VM's return.
func (s *Switch) receiveSilence(now fabric.Instant, l *links.Link, p *packet.Packet) {
	t := s.learner.tasks[localKey{p.Silence.Key, l.Rack}]
	if t == nil || p.RequestedAt < t.startedAt || p.RequestedAt > now {
		return
	}
	if t.purpose == purposeLearn {
		t.hasRackAnswered = true
	}
	record, _ := t.segment.Get(t.MAC)
	if t.purpose != purposeAge || record != t.record {
		return
	}
	switch remaining := s.device.Config.AddressTimeout - p.Silence.Duration; {
	case p.Silence.Duration == 0:
		s.endTask(t)
	case remaining > 0:
		// A guest that is only slow gets at least agingRounds probes.
		t.missedRoundCount = 0
		s.schedule(t, now.Add(max(agingReplyTimeout, min(remaining, s.device.Config.AddressTimeout/agingRounds, packet.MaxSilenceInterval))))
	case p.Silence.IsConfirmed && now.Sub(p.RequestedAt) <= links.MaxPresenceAge && s.device.IsServing && s.device.IsOnline && s.getWatch(l.Rack).hasSeenAllClaims:
		s.device.Observer.ObserveConfirmation(now, t.Key, t.rack)
		s.withdraw(now, l, t.segment, &record)
	}
}
