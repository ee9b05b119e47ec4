package learning

import (
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

// This file is the proxy ARP and ND of RFC 9161. Flooding a request is always correct, so a switch
// answers only if its records agree on one owner, which it can have verified.

// announceOwner corrects the neighbor caches in this switch's racks, which may hold an answer that it
// gave before the record arrived (RFC 9161 section 3.2).
func (prober *Prober) announceOwner(tenant *tenants.Segment, binding *fabric.Binding, ownerRack fabric.RackID) {
	if !prober.HasTable || !tenant.IsComplete() || !tenant.HasLocalAddress() {
		return
	}
	prober.frame = packet.AppendBindingAnnouncement(prober.frame[:0], binding)
	for _, rack := range prober.tenants.ListHostingRacks(tenant) {
		if l := rack.GetWorkingLink(); l != nil {
			// The flag makes the owner's rack pass the frame to every port but the owner's.
			prober.links.SendFrame(l, &packet.Packet{VNI: binding.VNI, IsFromPort: rack.ID == ownerRack, Frame: prober.frame})
		}
	}
}

// AnswerRequest answers a multicast ARP request or neighbor solicitation from the table, or passes it to the owner, and reports
// whether it needs no flooding. Duplicate address detection is always flooded: an answer for a former
// owner would make the new one give up the address.
func (prober *Prober) AnswerRequest(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet) bool {
	arp, _ := packet.DecodeARP(p.Frame)
	target, requester := arp.TargetIP.ToIP(), arp.SenderMAC
	nd, isND := packet.DecodeND(p.Frame)
	switch {
	case isND && !nd.IsAdvertisement && !nd.HasUnknownOption && nd.LinkMAC != 0:
		target, requester = nd.TargetIP, nd.LinkMAC
	case arp.Operation != packet.ARPRequest || arp.SenderIP == 0 || arp.IsGratuitous():
		return false
	}
	binding, location := tenant.ResolveIP(target)
	request := verification{owner: binding.MAC, ip: target}
	if !mayBeDeclared(&binding) || location == l.Rack {
		request.unanswered = p
	}
	switch {
	case location == fabric.NoRack || binding.MAC == requester || prober.paths.GetExpiredRacks().Contains(location):
		return false
	case request.unanswered != nil && len(p.Frame) > maxWaitingSize:
		return false
	case binding.Sequence != 0 && !prober.IsMeshComplete():
		// The IP may have failed over to a MAC whose switches this one does not hear.
		return false
	case binding.Sequence != 0 && prober.paths.GetOrCreateRack(location).IsThirdParty():
		// No switch confirms a binding there, so the IP may have another owner by now.
		return false
	case !prober.requestVerification(now, l, tenant, location, request):
		return false
	}
	prober.askRouteHolder(now, l, tenant, &binding)
	switch {
	case location == l.Rack:
		return true
	case request.unanswered != nil:
		prober.directRequest(now, tenant, p, binding.MAC)
		return true
	case isND:
		prober.Counters.NDAnswered++
		prober.frame = packet.AppendNDReply(prober.frame[:0], &nd, &binding)
	default:
		prober.Counters.ARPAnswered++
		prober.frame = packet.AppendARPReply(prober.frame[:0], &arp, binding.MAC)
	}
	prober.links.Deliver(l, tenant.VNI(), prober.frame)
	return true
}

// ForwardFrame answers or forwards p, a frame from the rack of l, and returns it to that rack if p.AwaitsReturn.
func (prober *Prober) ForwardFrame(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet) {
	switch {
	case prober.ReturnFrame(l, p):
	case !packet.GetDestination(p.Frame).IsMulticast():
		prober.forwarder.ForwardAndCache(now, tenant, p)
	case !prober.AnswerRequest(now, l, tenant, p) && prober.tenants.AdmitBroadcast(now, l, tenant):
		prober.forwarder.FloodFrame(now, tenant, p)
	}
}

// ReturnFrame sends p back on l if p.AwaitsReturn, and reports whether that rack was its only destination.
func (prober *Prober) ReturnFrame(l *links.Link, p *packet.Packet) bool {
	if p.AwaitsReturn {
		prober.links.SendFrame(l, &packet.Packet{VNI: p.VNI, IsFromPort: true, Frame: p.Frame})
	}
	return p.IsRackLocal || p.AwaitsReturn && !packet.GetDestination(p.Frame).IsMulticast()
}
