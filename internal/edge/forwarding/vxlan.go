package forwarding

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
)

// A third-party switch gets and sends plain VXLAN, which names no rack and has no echo. No frame that
// came from one is sent to one, and a broadcast from one is never tunneled, so there is no loop.

func (f *Forwarder) sendVXLAN(vtep *paths.Remote, p *packet.Packet) {
	if !f.Config.HasVXLAN {
		f.Drops[node.DropVXLANDisabled]++
		return
	}
	f.Counters.VXLANSent++
	f.output = packet.AppendVXLAN(f.output[:0], p.VNI, p.Frame)
	packet.RemoveNetworkTag(f.output[len(f.output)-len(p.Frame):])
	f.Network.Send(node.VXLANChannel, fabric.Endpoint{IP: vtep.Endpoint.IP, Port: fabric.VXLANPort}, f.output)
}

func (f *Forwarder) forwardToThirdParty(now fabric.Instant, nextHop *paths.Remote, p *packet.Packet) {
	if nextHop == nil {
		f.dropUnicast(now, p, node.DropNoNextHop)
		return
	}
	f.sendVXLAN(nextHop, p)
}

// floodToThirdParty sends a VTEP one copy, also while two gateways give it different racks.
func (f *Forwarder) floodToThirdParty(tenant *tenants.Segment, rack *paths.Rack, p *packet.Packet) {
	if vtep, isNextHop := rack.SelectVTEP(); isNextHop && tenant.FindFloodedRack(vtep) == rack {
		f.sendVXLAN(vtep, p)
	}
}

// FloodToThirdParties sends frame to each VTEP of tenant, whose type 3 routes the caller has looked up.
func (f *Forwarder) FloodToThirdParties(tenant *tenants.Segment, frame []byte) {
	for _, rack := range f.tenants.ListHostingRacks(tenant) {
		if rack.IsThirdParty() {
			f.floodToThirdParty(tenant, rack, &packet.Packet{VNI: tenant.VNI(), Frame: frame})
		}
	}
}

// ReceiveVXLAN handles a datagram from a third-party switch.
func (f *Forwarder) ReceiveVXLAN(now fabric.Instant, from fabric.Endpoint, payload []byte) {
	vtep := f.paths.FindRemote(fabric.RouterID(from.IP))
	// The attachments of a VTEP outlive its entry in a gateway's configuration, but its reachability does not.
	if vtep == nil || !vtep.Endpoint.IsThirdParty() || !vtep.IsReachable() {
		f.Drops[node.DropUnknownSource]++
		return
	}
	vni, frame, err := packet.DecodeVXLAN(payload)
	switch {
	case err != nil || !packet.HasValidSource(vni, frame):
		f.Drops[node.DropMalformed]++
	case packet.GetDestination(frame) == vrf.GetRouterMAC(f.Config.RouterID) && f.Networks.FindL3Network(vni) != 0:
		f.Counters.VXLANReceived++
		f.onRoutedVXLAN(now, vtep, vni, frame)
	case f.IsOversize(frame):
		f.rejectVXLANFrame(now, vtep, &packet.Packet{VNI: vni, Frame: frame})
	default:
		f.Counters.VXLANReceived++
		f.forwardFromThirdParty(now, vtep, &packet.Packet{VNI: vni, Frame: frame}, now)
	}
}

// forwardFromThirdParty delivers p into this switch's own racks. The sender may have given every switch
// a copy, also of a unicast frame, so another rack's copy is not passed on.
func (f *Forwarder) forwardFromThirdParty(now fabric.Instant, vtep *paths.Remote, p *packet.Packet, arrivedAt fabric.Instant) {
	tenant := f.tenants.Find(p.VNI)
	isResolved := tenant == nil || f.tenants.LookUpFloodedRacks(tenant)
	source := tenant.FindFloodedRack(vtep)
	if source == nil && !isResolved && f.held.holdFromThirdParty(now, vtep, p, arrivedAt) {
		return
	}
	if source != nil {
		f.onThirdPartyFrame(now, tenant, p.Frame)
	}
	switch destination := packet.GetDestination(p.Frame); {
	case !f.HasTable:
		f.Drops[node.DropNoTable]++
	case source == nil:
		f.Drops[node.DropSegmentDenied]++
	case destination.IsMulticast():
		f.floodFromThirdParty(now, tenant, p, arrivedAt)
	default:
		if record, _ := tenant.Get(destination); !f.links.GetRacks().Contains(record.Location()) {
			f.dropUnicast(now, p, node.DropUnknownAddress)
			return
		}
		p.Ingress, p.SourceRack = vtep.ID, source.ID
		f.RouteUnicast(now, tenant, p, arrivedAt)
	}
}

// floodFromThirdParty has no ingress to name the racks, so each rack's flood lease decides. An earlier holder may have
// delivered its copy of a frame that has waited.
func (f *Forwarder) floodFromThirdParty(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet, arrivedAt fabric.Instant) {
	if !f.IsTracing && !f.tenants.AdmitThirdPartyBroadcast(now, tenant, p.Frame) {
		return
	}
	for _, rack := range f.tenants.ListHostingRacks(tenant) {
		if l := rack.GetWorkingLink(); l != nil && l.HasFloodLease(now) && l.HasFloodLease(arrivedAt) {
			f.nameRack(now, p, rack, f.paths.GetSelf(), false)
		}
	}
}

// TraceFromThirdParty handles a traced link frame of a third-party rack as VXLAN from its first switch.
func (f *Forwarder) TraceFromThirdParty(now fabric.Instant, rack *paths.Rack, p *packet.Packet) {
	if !f.Config.HasVXLAN {
		f.Drops[node.DropVXLANDisabled]++
		return
	}
	vtep, _ := rack.SelectVTEP()
	f.forwardFromThirdParty(now, vtep, p, now)
}
