package edge

import (
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// A third-party switch gets and sends plain VXLAN, which names no rack and has no echo. No frame that
// came from one is sent to one, and a broadcast from one is never tunneled, so there is no loop.

// isFloodedTo reports whether the third-party switch that rack stands for has a type 3 route in tenant.
// That is never true of a third-party Ethernet segment, whose switches elect their own forwarder.
func (tenant *segment) isFloodedTo(rack *paths.Rack) bool {
	record, _ := tenant.Get(packet.GetRackMAC(rack.ID))
	return record.Location() == rack.ID
}

func (s *Switch) sendVXLAN(vtep *paths.Remote, p *packet.Packet) {
	if !s.device.Config.HasVXLAN {
		s.device.Drops[node.DropVXLANDisabled]++
		return
	}
	s.device.Counters.VXLANSent++
	s.output = packet.AppendVXLAN(s.output[:0], p.VNI, p.Frame)
	s.device.Network.Send(node.VXLANChannel, fabric.Endpoint{IP: vtep.Endpoint.IP, Port: fabric.VXLANPort}, s.output)
}

func (s *Switch) forwardToThirdParty(now fabric.Instant, nextHop *paths.Remote, p *packet.Packet) {
	if nextHop == nil {
		s.dropUnicast(now, p, node.DropNoNextHop)
		return
	}
	s.sendVXLAN(nextHop, p)
}

func (s *Switch) floodToThirdParty(tenant *segment, rack *paths.Rack, p *packet.Packet) {
	if vtep, isNextHop := rack.SelectVTEP(); isNextHop && tenant.isFloodedTo(rack) {
		s.sendVXLAN(vtep, p)
	}
}

func (s *Switch) receiveVXLAN(now fabric.Instant, from fabric.Endpoint, payload []byte) {
	vtep := s.paths.FindRemote(fabric.RouterID(from.IP))
	// The attachments of a VTEP outlive its entry in a gateway's configuration, but its reachability does not.
	if vtep == nil || !vtep.Endpoint.IsThirdParty() || !vtep.IsReachable() {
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
func (s *Switch) forwardFromThirdParty(now fabric.Instant, vtep *paths.Remote, p *packet.Packet) {
	tenant := s.addresses.segments.Get(p.VNI)
	source := tenant.findFloodedRack(vtep)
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
		if record, _ := tenant.Get(destination); !s.links.GetRacks().Contains(record.Location()) {
			s.dropUnicast(now, p, node.DropUnknownAddress)
			return
		}
		p.Ingress, p.SourceRack = vtep.ID, source.ID
		s.routeUnicast(now, tenant, p, now)
	}
}

// findFloodedRack returns the rack that stands for vtep, or nil unless it has a type 3 route in tenant, which may be nil.
func (tenant *segment) findFloodedRack(vtep *paths.Remote) *paths.Rack {
	if tenant == nil {
		return nil
	}
	return vtep.FindRackFunc(tenant.isFloodedTo)
}

// floodFromThirdParty has no ingress to name the racks, so each rack's flood lease decides.
func (s *Switch) floodFromThirdParty(now fabric.Instant, tenant *segment, p *packet.Packet) {
	if !s.device.IsTracing {
		bucket, hasToken := tenant.buckets.Broadcast.Take(now, s.device.Config.Limits.BroadcastRate, s.device.Config.Limits.BroadcastRate)
		if !hasToken {
			s.device.Drops[node.DropRateLimit]++
			return
		}
		tenant.buckets.Broadcast = bucket
	}
	for _, rack := range s.listHostingRacks(tenant) {
		if l := rack.GetWorkingLink(); l != nil && l.HasFloodLease(now) {
			s.nameRack(now, p, rack, s.paths.GetSelf(), false)
		}
	}
}

// traceFromThirdParty handles a traced link frame of a third-party rack as VXLAN from its first switch.
func (s *Switch) traceFromThirdParty(now fabric.Instant, rack *paths.Rack, p *packet.Packet) {
	if !s.device.Config.HasVXLAN {
		s.device.Drops[node.DropVXLANDisabled]++
		return
	}
	vtep, _ := rack.SelectVTEP()
	s.forwardFromThirdParty(now, vtep, p)
}
