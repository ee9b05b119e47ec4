package edge

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// Two copies of one broadcast can reach an old and a new designated forwarder arbitrarily far apart
// in time, so no timer makes an election safe. Instead the ingress, which sees the broadcast once,
// names each destination rack in exactly one copy, and a switch either delivers to a rack that its
// copy names or passes that name on. Disagreement can lose a broadcast but cannot duplicate it.

// floodScratch collects the tunnel copies of the broadcast being forwarded.
type floodScratch struct {
	copies []broadcastCopy
	queue  []flood
	// seenRacks has one bit per rack ID, and is all zero between uses.
	seenRacks []uint64
}

const (
	copyBudget      = 64
	maxQueuedFloods = 256
)

// flood is a broadcast with copies left to send.
type flood struct {
	header packet.Packet
	copies []broadcastCopy
}

type broadcastCopy struct {
	to        *remote
	racks     [packet.MaxBroadcastRacks]fabric.RackID
	rackCount int
	isForced  bool
}

// floodFrame is the ingress's side. It never names the source rack, which is the split horizon.
func (s *Switch) floodFrame(now fabric.Instant, tenant *segment, p *packet.Packet) {
	s.counters.Flooded++
	for _, rack := range s.listHostingRacks(tenant) {
		if rack.id == p.SourceRack {
			continue
		}
		elected := rack.elect(p.VNI, 0, false)
		forwarder, isForced := elected, false
		if !s.isServing && rack.getWorkingLink() != nil {
			// The election may be out of date, and the forwarder cannot pass the rack back to its ingress.
			forwarder = s.topology.self
		} else if elected != nil && elected.tunnel.isFailed {
			forwarder, isForced = s.bypassFailed(now, rack, p.VNI, 0), true
		}
		if forwarder == nil {
			forwarder, isForced = s.selectDetour(p, rack), false
		} else if s.isAvoided(now, rack, forwarder) {
			forwarder, isForced = s.bypassAvoided(now, rack, forwarder), true
		}
		s.nameRack(p, rack, forwarder, isForced)
	}
	s.sendCopies(now, p)
}

// bypassFailed elects among the switches whose tunnels work, and tests the others again.
func (s *Switch) bypassFailed(now fabric.Instant, rack *ethernetSegment, vni fabric.VNI, excluded fabric.RouterID) *remote {
	for index := range rack.members {
		if m := &rack.members[index]; m.state != fabric.LinkDown && m.remote.tunnel.isFailed {
			m.remote.tunnel.usedAt = now
			if token := s.takeEchoToken(now, m.remote, broadcastEchoIntervals*s.config.BFDInterval); token != 0 {
				s.sendEchoRequest(node.DataChannel, m.remote, token)
			}
		}
	}
	return rack.elect(vni, excluded, true)
}

// receiveBroadcast is the egress's side. If its own election disagrees with the ingress's, it passes
// the rack on to its own choice, unless the copy has been redirected or its own view is not current.
func (s *Switch) receiveBroadcast(now fabric.Instant, sender *remote, p *packet.Packet) {
	s.observer.ObserveFrame(now, p.Frame)
	for _, id := range p.Racks {
		s.reportLinkDown(sender, id)
		rack := s.topology.racks[id]
		switch {
		case rack == nil || id == p.SourceRack:
		case rack.getWorkingLink() != nil && (p.IsRedirected || p.IsForced || !s.isServing):
			s.nameRack(p, rack, s.topology.self, false)
		case p.IsRedirected:
			s.counters.BroadcastsLost++
		default:
			s.nameRack(p, rack, s.bypassFailed(now, rack, p.VNI, p.Ingress), false)
		}
	}
	s.sendCopies(now, p)
}

// nameRack makes forwarder the one switch that may deliver p into rack.
func (s *Switch) nameRack(p *packet.Packet, rack *ethernetSegment, forwarder *remote, isForced bool) {
	switch forwarder {
	case nil:
		s.counters.BroadcastsLost++
	case s.topology.self:
		s.counters.Delivered++
		s.deliver(rack.link, p.VNI, p.Frame)
	default:
		copies := s.flood.copies
		if index := forwarder.copyIndex - 1; index < 0 || copies[index].rackCount == packet.MaxBroadcastRacks || copies[index].isForced != isForced {
			copies = append(copies, broadcastCopy{to: forwarder, isForced: isForced})
			s.flood.copies, forwarder.copyIndex = copies, int32(len(copies))
		}
		current := &copies[forwarder.copyIndex-1]
		current.racks[current.rackCount] = rack.id
		current.rackCount++
		forwarder.tunnel.rack = rack
	}
}

// sendCopies tunnels the copies that nameRack has collected. Each wakes a process, so more than
// copyBudget of them would hold up BFD and unicast, and wait for Advance instead.
func (s *Switch) sendCopies(now fabric.Instant, p *packet.Packet) {
	f := &s.flood
	for index := range f.copies {
		f.copies[index].to.copyIndex = 0
	}
	current := flood{header: packet.Packet{Kind: packet.KindBroadcast, VNI: p.VNI, Ingress: p.Ingress, SourceRack: p.SourceRack, Frame: p.Frame}, copies: f.copies}
	switch {
	case len(f.copies) <= copyBudget:
		s.tunnelCopies(now, &current)
		f.copies = f.copies[:0]
		return
	case len(f.queue) == maxQueuedFloods:
		s.drops[node.DropRateLimit]++
	default:
		current.header.Frame = slices.Clone(p.Frame)
		f.queue = append(f.queue, current)
	}
	f.copies = nil
}

func (s *Switch) tunnelCopies(now fabric.Instant, current *flood) {
	count := min(len(current.copies), copyBudget)
	for index := range current.copies[:count] {
		next := &current.copies[index]
		current.header.Racks, current.header.IsForced = next.racks[:next.rackCount], next.isForced
		s.tunnelFrame(now, next.to, &current.header, broadcastEchoIntervals*s.config.BFDInterval)
	}
	current.copies = current.copies[count:]
}

func (s *Switch) continueFloods(now fabric.Instant) fabric.Instant {
	f := &s.flood
	if len(f.queue) == 0 {
		return fabric.Never
	}
	if s.tunnelCopies(now, &f.queue[0]); len(f.queue[0].copies) == 0 {
		f.queue = slices.Delete(f.queue, 0, 1)
	}
	return now
}

// listHostingRacks returns each rack that has a live address in tenant, once.
func (s *Switch) listHostingRacks(tenant *segment) []*ethernetSegment {
	if tenant.hostingRacks != nil {
		return tenant.hostingRacks
	}
	seen, racks := s.flood.seenRacks, []*ethernetSegment{}
	tenant.VisitLive(func(_ fabric.MAC, id fabric.RackID) {
		if word := int(id / 64); word >= len(seen) {
			seen = append(seen, make([]uint64, word+1-len(seen))...)
		}
		if seen[id/64]>>(id%64)&1 == 0 {
			seen[id/64] |= 1 << (id % 64)
			racks = append(racks, s.topology.getOrCreateRack(id))
		}
	})
	for _, rack := range racks {
		seen[rack.id/64] = 0
	}
	s.flood.seenRacks, tenant.hostingRacks = seen, racks
	return racks
}
