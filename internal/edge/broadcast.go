package edge

import (
	"slices"

	"bilvane.example/evpn/internal/edge/paths"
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
	to        *paths.Remote
	racks     [packet.MaxBroadcastRacks]fabric.RackID
	rackCount int
	isForced  bool
}

// floodFrame is the ingress's side. It never names the source rack, which is the split horizon.
func (s *Switch) floodFrame(now fabric.Instant, tenant *segment, p *packet.Packet) {
	s.device.Counters.Flooded++
	for _, rack := range s.listHostingRacks(tenant) {
		if rack.IsThirdParty() {
			s.floodToThirdParty(tenant, rack, p)
		} else if rack.ID != p.SourceRack {
			s.routeBroadcast(now, p, rack, now)
		}
	}
	s.sendCopies(now, p)
}

// receiveBroadcast is the egress's side. If its own election disagrees with the ingress's, it passes
// the rack on to its own choice, unless the copy has been redirected or its own view is not current.
func (s *Switch) receiveBroadcast(now fabric.Instant, sender *paths.Remote, p *packet.Packet) {
	s.device.Observer.ObserveFrame(now, p.Frame)
	for _, id := range p.Racks {
		s.paths.ReportBadLink(now, sender, id)
		rack := s.paths.FindRack(id)
		switch {
		case rack == nil || id == p.SourceRack || rack.IsThirdParty():
		case p.IsForced && rack.Link.IsGood() || p.IsRedirected && s.links.GetQuality(now, rack.Link) != packet.LinkUnusable:
			s.nameRack(now, p, rack, s.paths.SteerFrame(now, rack, p, s.paths.GetSelf()), false)
		case p.IsRedirected:
			s.device.Counters.BroadcastsLost++
		default:
			s.routeBroadcast(now, p, rack, now)
		}
	}
	s.sendCopies(now, p)
}

// routeBroadcast names rack for its designated forwarder, or if that is in doubt, for the best path.
func (s *Switch) routeBroadcast(now fabric.Instant, p *packet.Packet, rack *paths.Rack, arrivedAt fabric.Instant) {
	if !s.device.IsServing && rack.Link.IsGood() {
		// The election may be out of date, and a forwarder cannot pass the rack back to its ingress.
		s.nameRack(now, p, rack, s.paths.SteerFrame(now, rack, p, s.paths.GetSelf()), true)
		return
	}
	excluded := p.Ingress
	if excluded == s.device.Config.RouterID {
		excluded = 0
	}
	elected := rack.Elect(p.VNI, excluded)
	selected := s.paths.SelectPath(now, rack, p, elected, arrivedAt != now)
	if selected.Via != elected {
		s.paths.RetestTunnels(now, rack, p, selected.Via == nil, paths.BroadcastEchoIntervals*s.device.Config.BFDInterval)
	}
	switch {
	case selected.Via != nil:
	case s.paths.IsSearching(rack):
		if s.holdPacket(now, p, rack, arrivedAt) {
			return
		}
	case elected != nil && elected != s.paths.GetSelf() && !elected.HasFailed():
		// The budget of requests is spent.
		selected.Via = elected
	}
	if selected.IsRelay {
		s.device.Counters.Detours++
	} else if selected.Via != nil {
		selected.Via = s.paths.SteerFrame(now, rack, p, selected.Via)
	}
	s.nameRack(now, p, rack, selected.Via, selected.Via != elected && !selected.IsRelay)
}

// nameRack makes forwarder the one switch that may deliver p into rack.
func (s *Switch) nameRack(now fabric.Instant, p *packet.Packet, rack *paths.Rack, forwarder *paths.Remote, isForced bool) {
	switch forwarder {
	case nil:
		s.device.Counters.BroadcastsLost++
	case s.paths.GetSelf():
		s.links.ForwardToRack(now, rack.Link, p)
	default:
		copies := s.flood.copies
		if index := forwarder.CopyIndex - 1; index < 0 || copies[index].rackCount == packet.MaxBroadcastRacks || copies[index].isForced != isForced {
			copies = append(copies, broadcastCopy{to: forwarder, isForced: isForced})
			s.flood.copies, forwarder.CopyIndex = copies, int32(len(copies))
		}
		current := &copies[forwarder.CopyIndex-1]
		current.racks[current.rackCount] = rack.ID
		current.rackCount++
	}
}

// sendCopies tunnels the copies that nameRack has collected. Each wakes a process, so more than
// copyBudget of them would hold up BFD and unicast, and wait for Advance instead.
func (s *Switch) sendCopies(now fabric.Instant, p *packet.Packet) {
	f := &s.flood
	for index := range f.copies {
		f.copies[index].to.CopyIndex = 0
	}
	current := flood{header: packet.Packet{Kind: packet.KindBroadcast, VNI: p.VNI, Ingress: p.Ingress, SourceRack: p.SourceRack, Frame: p.Frame}, copies: f.copies}
	switch {
	case len(f.copies) <= copyBudget:
		s.tunnelCopies(now, &current)
		f.copies = f.copies[:0]
		return
	case len(f.queue) == maxQueuedFloods:
		s.device.Drops[node.DropRateLimit]++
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
		s.paths.TunnelFrame(now, next.to, &current.header)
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
func (s *Switch) listHostingRacks(tenant *segment) []*paths.Rack {
	if tenant.hostingRacks != nil {
		return tenant.hostingRacks
	}
	seen, racks := s.flood.seenRacks, []*paths.Rack{}
	tenant.VisitLive(func(_ fabric.MAC, id fabric.RackID) {
		if word := int(id / 64); word >= len(seen) {
			seen = append(seen, make([]uint64, word+1-len(seen))...)
		}
		if seen[id/64]>>(id%64)&1 == 0 {
			seen[id/64] |= 1 << (id % 64)
			racks = append(racks, s.paths.GetOrCreateRack(id))
		}
	})
	for _, rack := range racks {
		seen[rack.ID/64] = 0
	}
	s.flood.seenRacks, tenant.hostingRacks = seen, racks
	return racks
}
