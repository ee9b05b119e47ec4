package edge

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/wire"
)

// A third-party switch gets and sends plain VXLAN, which names no rack and has no echo. No frame that
// came from one is sent to one, and a broadcast from one is never tunneled, so there is no loop.

func (rack *ethernetSegment) isThirdParty() bool {
	return len(rack.members) > 0 && rack.members[0].remote.endpoint.IsThirdParty()
}

// formatESI returns nothing for a third-party rack, whose ESI only a gateway knows.
func (rack *ethernetSegment) formatESI() string {
	if rack.isThirdParty() {
		return ""
	}
	return rack.id.ESI().String()
}

// isFloodedTo reports whether the third-party switch that rack stands for has a type 3 route in tenant.
// That is never true of a third-party Ethernet segment, whose switches elect their own forwarder.
func (tenant *segment) isFloodedTo(rack *ethernetSegment) bool {
	record, _ := tenant.Get(packet.GetRackMAC(rack.id))
	return record.Location() == rack.id
}

func (s *Switch) sendVXLAN(vtep *remote, p *packet.Packet) {
	if !s.device.Config.HasVXLAN {
		s.device.Drops[node.DropVXLANDisabled]++
		return
	}
	s.device.Counters.VXLANSent++
	s.output = packet.AppendVXLAN(s.output[:0], p.VNI, p.Frame)
	s.device.Network.Send(node.VXLANChannel, fabric.Endpoint{IP: vtep.endpoint.IP, Port: fabric.VXLANPort}, s.output)
}

func (s *Switch) forwardToThirdParty(now fabric.Instant, nextHop *remote, p *packet.Packet) {
	if nextHop == nil {
		s.dropUnicast(now, p, node.DropNoNextHop)
		return
	}
	s.sendVXLAN(nextHop, p)
}

func (s *Switch) floodToThirdParty(tenant *segment, rack *ethernetSegment, p *packet.Packet) {
	if m := &rack.members[0]; m.isNextHop && tenant.isFloodedTo(rack) {
		s.sendVXLAN(m.remote, p)
	}
}

func (s *Switch) receiveVXLAN(now fabric.Instant, from fabric.Endpoint, payload []byte) {
	vtep := s.topology.remotes.Get(fabric.RouterID(from.IP))
	// The attachments of a VTEP outlive its entry in a gateway's configuration, but its reachability does not.
	if vtep == nil || !vtep.endpoint.IsThirdParty() || !vtep.isReachable {
		s.device.Drops[node.DropUnknownSource]++
		return
	}
	vni, frame, err := packet.DecodeVXLAN(payload)
	switch {
	case err != nil || !packet.IsValidKey(fabric.Key{VNI: vni, MAC: packet.GetSource(frame)}):
		s.device.Drops[node.DropMalformed]++
	case s.isOversize(frame):
		s.rejectVXLANFrame(now, vtep, &packet.Packet{VNI: vni, Frame: frame})
	default:
		s.device.Counters.VXLANReceived++
		s.forwardFromThirdParty(now, vtep, &packet.Packet{VNI: vni, Frame: frame})
	}
}

// forwardFromThirdParty delivers p into this switch's own racks. The sender may have given every switch
// a copy, also of a unicast frame, so another rack's copy is not passed on.
func (s *Switch) forwardFromThirdParty(now fabric.Instant, vtep *remote, p *packet.Packet) {
	tenant := s.addresses.segments.Get(p.VNI)
	source := vtep.findFloodedRack(tenant)
	if source != nil {
		s.snoopThirdParty(now, tenant, p.Frame)
	}
	switch destination := packet.GetDestination(p.Frame); {
	case !s.device.HasTable:
		s.device.Drops[node.DropNoTable]++
	case source == nil:
		s.device.Drops[node.DropSegmentDenied]++
	case destination.IsMulticast():
		s.floodFromThirdParty(now, tenant, p)
	default:
		if record, _ := tenant.Get(destination); !s.localRacks.Contains(record.Location()) {
			s.dropUnicast(now, p, node.DropUnknownAddress)
			return
		}
		p.Ingress, p.SourceRack = vtep.id, source.id
		s.routeUnicast(now, tenant, p, now)
	}
}

// findFloodedRack returns the rack that stands for the third-party switch, or nil unless it has a type
// 3 route in tenant, which may be nil.
func (vtep *remote) findFloodedRack(tenant *segment) *ethernetSegment {
	for index := 0; tenant != nil && index < len(vtep.racks); index++ {
		if rack := vtep.racks[index]; tenant.isFloodedTo(rack) {
			// The next search ends at its first step.
			vtep.racks[0], vtep.racks[index] = rack, vtep.racks[0]
			return rack
		}
	}
	return nil
}

// floodFromThirdParty has no ingress to name the racks, so each rack's flood lease decides.
func (s *Switch) floodFromThirdParty(now fabric.Instant, tenant *segment, p *packet.Packet) {
	if !s.device.IsTracing {
		bucket, hasToken := tenant.buckets.broadcast.Take(now, s.device.Config.Limits.BroadcastRate, s.device.Config.Limits.BroadcastRate)
		if !hasToken {
			s.device.Drops[node.DropRateLimit]++
			return
		}
		tenant.buckets.broadcast = bucket
	}
	for _, rack := range s.listHostingRacks(tenant) {
		if l := rack.getWorkingLink(); l != nil && l.floodLease.isValid(now) {
			s.nameRack(now, p, rack, s.topology.self, false)
		}
	}
}

// traceFromThirdParty handles a traced link frame of a third-party rack as VXLAN from its first switch.
func (s *Switch) traceFromThirdParty(now fabric.Instant, rack *ethernetSegment, p *packet.Packet) {
	if !s.device.Config.HasVXLAN {
		s.device.Drops[node.DropVXLANDisabled]++
		return
	}
	vtep := rack.members[0].remote
	for index := range rack.members {
		if m := &rack.members[index]; m.isNextHop {
			vtep = m.remote
			break
		}
	}
	s.forwardFromThirdParty(now, vtep, p)
}

// uploadThirdPartyAttachments restores what no disk holds and, once a VTEP has left the gateway's
// configuration, no reflector writes again. Only these records show that its addresses must be withdrawn.
func (s *Switch) uploadThirdPartyAttachments(f *feed) {
	var records []fabric.Attachment
	for _, vtep := range s.topology.remoteList {
		for index := 0; vtep.endpoint.IsThirdParty() && index < len(vtep.racks); index++ {
			if m := vtep.racks[index].findMember(vtep); m != nil {
				records = append(records, fabric.Attachment{Rack: vtep.racks[index].id, Switch: vtep.id, Sequence: m.sequence, Endpoint: vtep.endpoint, State: m.state})
			}
		}
	}
	if len(records) > 0 {
		f.connection.Send(&wire.Attachments{Records: records})
	}
}
