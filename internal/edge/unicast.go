package edge

import (
	"cmp"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// receiveFrame handles a frame from a rack.
func (s *Switch) receiveFrame(now fabric.Instant, l *link, p *packet.Packet) {
	if l.capture != nil {
		s.captureFrame(l, p.VNI, p.Frame)
	}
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
	s.forwardOnRoute(now, p, &route{rack: s.topology.getOrCreateRack(p.Rack)}, now)
}

// getDestinationRack is the record's location, or the rack in which it has timed out. That VM may only have been
// silent or detached, and its flows then resume before it is learned again.
func (s *Switch) getDestinationRack(record *fabric.Address) fabric.RackID {
	if record.IsTimeout() {
		if rack := s.topology.racks.Get(record.Rack); rack != nil && !rack.isThirdParty() {
			return record.Rack
		}
	}
	return record.Location()
}

// receiveUnicast handles a tunneled frame.
func (s *Switch) receiveUnicast(now fabric.Instant, sender *remote, p *packet.Packet) {
	s.device.Observer.ObserveFrame(now, p.Frame)
	s.reportBadLink(now, sender, p.Rack)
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
	s.forwardOnRoute(now, p, &route{rack: s.topology.racks.Get(p.Rack)}, arrivedAt)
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
	case rack.link.isGood() || p.IsRedirected && s.getLinkQuality(now, rack.link) != packet.LinkUnusable:
		s.forwardToMember(now, rack, p, s.steerFrame(now, rack, p, cmp.Or(s.selectDrainBypass(rack, p), s.topology.self)))
		return
	case p.IsRedirected:
		if rack.link == nil || !rack.link.hasCarrier || !s.holdPacket(now, p, rack, arrivedAt) {
			s.revertDestination(now, p, node.DropAlreadyRedirected)
		}
		return
	}
	nextHop := s.getNextHop(r, p)
	if nextHop != nil && nextHop.endpoint.IsThirdParty() || nextHop == nil && rack.isThirdParty() {
		s.forwardToThirdParty(now, nextHop, p)
		return
	}
	selected := s.selectPath(now, rack, p, nextHop, arrivedAt != now)
	s.retestTunnels(now, rack, p, nextHop == nil || !nextHop.isReachable, s.device.Config.BFDInterval*3/4)
	switch {
	case selected.via == nil:
		if !s.holdPacket(now, p, rack, arrivedAt) {
			s.forwardWithoutPath(now, rack, p)
		}
	case selected.isRelay:
		s.device.Counters.Detours++
		s.tunnelFrame(now, selected.via, p)
	default:
		s.forwardToMember(now, rack, p, s.steerFrame(now, rack, p, selected.via))
	}
}

// forwardToMember sends p to via, a member of rack, which may be this switch.
func (s *Switch) forwardToMember(now fabric.Instant, rack *ethernetSegment, p *packet.Packet, via *remote) {
	if s.device.Observer.ObserveUnicast(now, p.Frame, p.Rack, via.id); via == s.topology.self {
		s.forwardToRack(now, rack.link, p)
	} else {
		s.tunnelFrame(now, via, p)
	}
}

// forwardWithoutPath sends p, for which echoes and path replies show no path, on a last known path: they may only be
// late. A switch that is cut off, or whose host is saturated, also tries the attachments behind a failed tunnel.
func (s *Switch) forwardWithoutPath(now fabric.Instant, rack *ethernetSegment, p *packet.Packet) {
	flow := packet.HashFlow(p.Frame)
	var best *member
	for offset := range uint64(len(rack.members)) {
		m := &rack.members[(flow+offset)%uint64(len(rack.members))]
		isCandidate := s.isLastKnownPath(m) || m.getRank() >= rankStandby && (!s.device.IsOnline || node.IsSaturated(s.device.Stall.Host, now))
		if m.id != p.Ingress && m.remote != s.topology.self && isCandidate && (best == nil || m.getRank() > best.getRank()) {
			best = m
		}
	}
	if best == nil {
		s.revertDestination(now, p, node.DropNoNextHop)
		return
	}
	s.forwardToMember(now, rack, p, best.remote)
}

// isLastKnownPath reports whether m has been a next hop since the last exchange with a reflector. The switch may have been
// cut off since, whether it knows that or not, and then nothing corrects a false withdrawal.
func (s *Switch) isLastKnownPath(m *member) bool {
	return m.isNextHop || m.usedUntil > s.device.ExchangedAt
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
	if l := s.findLink(p.Rack); !s.device.IsOnline && l != nil && l.hasCarrier {
		// A long delay fails BFD too, but the link still delivers.
		if own := l.rack.findMember(s.topology.self); own != nil && s.isLastKnownPath(own) {
			s.forwardToMember(now, l.rack, p, own.remote)
			return
		}
	}
	s.dropUnicast(now, p, reason)
}

// selectNextHop spreads flows over the rack's remote next hops. It returns nil if there is none.
func (s *Switch) selectNextHop(rack *ethernetSegment, ingress fabric.RouterID, flowHash uint64) (nextHop *remote) {
	bestWeight := uint64(0)
	for index := range rack.members {
		m := &rack.members[index]
		if weight := computeFlowWeight(flowHash, m.id); m.isNextHop && m.id != ingress && m.remote != s.topology.self && weight >= bestWeight {
			nextHop, bestWeight = m.remote, weight
		}
	}
	return nextHop
}

// tunnelFrame sends p to r, with an echo request if one is due.
func (s *Switch) tunnelFrame(now fabric.Instant, r *remote, p *packet.Packet) {
	if r.tunnel.usedAt, p.EchoToken = now, 0; r.tunnel.IsRequestDue(now) {
		p.EchoToken = s.takeEchoToken(now, r, 0)
	}
	p.Sender, p.IsRedirected, p.IsManaged = s.device.Config.RouterID, p.Ingress != s.device.Config.RouterID, false
	if p.IsRedirected {
		s.device.Counters.Redirected++
	}
	s.device.Counters.Tunneled++
	s.device.SendPacket(node.DataChannel, r.endpoint, p)
}

func (s *Switch) dropUnicast(now fabric.Instant, p *packet.Packet, reason node.DropReason) {
	s.device.Drops[reason]++
	s.device.Observer.ObserveDrop(now, p.Frame, reason)
}
