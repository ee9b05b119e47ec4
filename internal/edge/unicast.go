package edge

import (
	"cmp"

	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// receiveFrame handles a frame from a rack.
func (s *Switch) receiveFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	s.links.CaptureFrame(l, p.VNI, p.Frame)
	source, destination := fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}, packet.GetDestination(p.Frame)
	if !packet.IsValidKey(source) {
		s.device.Drops[node.DropMalformed]++
		return
	}
	if isSearchMAC(destination) {
		s.receiveSearchReply(now, l, source, p)
		return
	}
	if _, isProbeReply := packet.DecodeProbeMAC(destination); isProbeReply {
		s.receiveProbeReply(now, l, p, true)
		return
	}
	s.device.Observer.ObserveFrame(now, p.Frame)
	key := flowKey{destination, source.MAC, p.VNI}
	if cached := s.findIngressFlow(l, key); cached != nil && !isAddressResolution(p.Frame) {
		p.Ingress, p.SourceRack = s.device.Config.RouterID, l.Rack
		s.forwardFlow(now, cached, p)
		return
	}
	arp, isARP := packet.DecodeARP(p.Frame)
	tenant := s.learnSource(now, l, source, p, &arp)
	mayHaveMoved := s.snoopFrame(now, l, tenant, p, &arp)
	p.Ingress, p.SourceRack = s.device.Config.RouterID, l.Rack
	if isARP && arp.IsGratuitous() {
		if s.relayAnnouncement(now, l, tenant, source, p); !mayHaveMoved {
			return
		}
	}
	if destination.IsMulticast() {
		if !s.answerRequest(now, l, tenant, p.Frame, &arp) && s.admitBroadcast(now, l, tenant) {
			s.floodFrame(now, tenant, p)
		}
	} else if added := s.addFlow(now, tenant, key); added != nil {
		s.forwardFlow(now, added, p)
	} else {
		s.routeUnicast(now, tenant, p, now)
	}
}

// routeUnicast is the ingress's lookup of the destination rack.
func (s *Switch) routeUnicast(now fabric.Instant, tenant *segment, p *packet.Packet, arrivedAt fabric.Instant) {
	record, _ := tenant.Get(packet.GetDestination(p.Frame))
	if p.Kind, p.Rack, p.Sequence = packet.KindUnicast, s.getDestinationRack(&record), record.Sequence; p.Rack == fabric.NoRack {
		if !s.holdForJoin(now, tenant, p, arrivedAt) {
			s.dropUnicast(now, p, node.DropUnknownAddress)
		}
		return
	}
	// A rack without attachment records may still be reachable through a relay that has them.
	s.forwardOnRoute(now, p, &route{rack: s.paths.GetOrCreateRack(p.Rack)}, now)
}

// getDestinationRack is the record's location, or the rack in which it has timed out. That VM may only have been
// silent or detached, and its flows then resume before it is learned again.
func (s *Switch) getDestinationRack(record *fabric.Address) fabric.RackID {
	if record.IsTimeout() {
		if rack := s.paths.FindRack(record.Rack); rack != nil && !rack.IsThirdParty() {
			return record.Rack
		}
	}
	return record.Location()
}

// receiveUnicast handles a tunneled frame.
func (s *Switch) receiveUnicast(now fabric.Instant, sender *paths.Remote, p *packet.Packet) {
	s.device.Observer.ObserveFrame(now, p.Frame)
	s.paths.ReportBadLink(now, sender, p.Rack)
	if s.updateDestination(p); p.CopyID.Switch != 0 && s.isOnlyPathThroughIngress(p) {
		s.routeNack(now, p.CopyID, p.Rack, p.SourceRack)
	} else if !s.receiveVerificationRequest(now, p) {
		s.forwardUnicast(now, p, now)
	}
}

// updateDestination overrides the rack of p if this switch has a newer record.
func (s *Switch) updateDestination(p *packet.Packet) {
	key := flowKey{destination: packet.GetDestination(p.Frame), vni: p.VNI}
	if cached := s.flows.findSlot(key.computeHash()); cached.isCurrent(key) && cached.sequence <= p.Sequence || !s.device.HasTable {
		return
	}
	if tenant := s.addresses.segments.Get(p.VNI); tenant != nil {
		if location, sequence := tenant.GetLocation(key.destination); sequence > p.Sequence && location != fabric.NoRack && location != p.ExcludedRack {
			p.Rack, p.Sequence = location, sequence
		}
	}
}

// forwardUnicast delivers p into p.Rack, or tunnels it there. A packet is tunneled by its ingress
// and redirected at most once, never back to the ingress, so no path visits a switch twice.
func (s *Switch) forwardUnicast(now fabric.Instant, p *packet.Packet, arrivedAt fabric.Instant) {
	s.forwardOnRoute(now, p, &route{rack: s.paths.FindRack(p.Rack)}, arrivedAt)
}

func (s *Switch) forwardOnRoute(now fabric.Instant, p *packet.Packet, r *route, arrivedAt fabric.Instant) {
	rack := r.rack
	switch {
	case (p.CopyID.Switch != 0 || len(s.migrations.byKey) > 0) && s.interceptMigratingFrame(now, p):
		return
	case p.Rack == p.SourceRack:
		s.dropUnicast(now, p, node.DropSplitHorizon)
		return
	case rack == nil:
		s.revertDestination(now, p, node.DropNoNextHop)
		return
	case rack.Link.IsGood() || p.IsRedirected && s.links.GetQuality(now, rack.Link) != packet.LinkUnusable:
		s.forwardToMember(now, rack, p, s.paths.SteerFrame(now, rack, p, cmp.Or(s.paths.SelectDrainBypass(rack, p), s.paths.GetSelf())))
		return
	case p.IsRedirected:
		if rack.Link == nil || !rack.Link.HasCarrier() || !s.holdPacket(now, p, rack, arrivedAt) {
			s.revertDestination(now, p, node.DropAlreadyRedirected)
		}
		return
	}
	nextHop := s.getNextHop(r, p)
	if nextHop != nil && nextHop.Endpoint.IsThirdParty() || nextHop == nil && rack.IsThirdParty() {
		s.forwardToThirdParty(now, nextHop, p)
		return
	}
	selected := s.paths.SelectPath(now, rack, p, nextHop, arrivedAt != now)
	s.paths.RetestTunnels(now, rack, p, nextHop == nil || !nextHop.IsReachable(), s.device.Config.BFDInterval*3/4)
	switch {
	case selected.Via == nil:
		if !s.holdPacket(now, p, rack, arrivedAt) {
			s.forwardWithoutPath(now, rack, p)
		}
	case selected.IsRelay:
		s.device.Counters.Detours++
		s.paths.TunnelFrame(now, selected.Via, p)
	default:
		s.forwardToMember(now, rack, p, s.paths.SteerFrame(now, rack, p, selected.Via))
	}
}

// forwardToMember sends p to via, a member of rack, which may be this switch.
func (s *Switch) forwardToMember(now fabric.Instant, rack *paths.Rack, p *packet.Packet, via *paths.Remote) {
	if s.device.Observer.ObserveUnicast(now, p.Frame, p.Rack, via.ID); via == s.paths.GetSelf() {
		s.links.ForwardToRack(now, rack.Link, p)
	} else {
		s.paths.TunnelFrame(now, via, p)
	}
}

// forwardWithoutPath sends p, for which echoes and path replies show no path, on a last known path.
func (s *Switch) forwardWithoutPath(now fabric.Instant, rack *paths.Rack, p *packet.Packet) {
	if via := s.paths.SelectLastKnown(now, rack, p); via != nil {
		s.forwardToMember(now, rack, p, via)
	} else {
		s.revertDestination(now, p, node.DropNoNextHop)
	}
}

// revertDestination drops p, unless the switch is cut off and its own record names another rack than the sender's
// newer one. That is its last known path, and the VM may have returned there.
func (s *Switch) revertDestination(now fabric.Instant, p *packet.Packet, reason node.DropReason) {
	if tenant := s.addresses.segments.Get(p.VNI); tenant != nil && s.device.HasTable && !s.device.IsOnline {
		if record, _ := tenant.Get(packet.GetDestination(p.Frame)); record.Location() != fabric.NoRack && record.Rack != p.Rack && record.Rack != p.ExcludedRack {
			p.Rack, p.Sequence = record.Rack, record.Sequence
			s.forwardUnicast(now, p, now)
			return
		}
	}
	if l := s.links.Find(p.Rack); !s.device.IsOnline && l != nil && l.HasCarrier() {
		// A long delay fails BFD too, but the link still delivers.
		if rack := s.paths.FindRack(l.Rack); s.paths.IsLinkLastKnown(rack) {
			s.forwardToMember(now, rack, p, s.paths.GetSelf())
			return
		}
	}
	s.dropUnicast(now, p, reason)
}

func (s *Switch) dropUnicast(now fabric.Instant, p *packet.Packet, reason node.DropReason) {
	s.device.Drops[reason]++
	s.device.Observer.ObserveDrop(now, p.Frame, reason)
}
