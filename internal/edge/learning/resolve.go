package learning

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

// This file is the proxy ARP and ND of RFC 9161. Flooding a request is always correct, so a switch
// answers only if its records agree on one owner, which it can have verified.

// AnswerRequest answers a multicast ARP request or neighbor solicitation from the table, or passes it to the owner, and reports
// whether it needs no flooding. Duplicate address detection is always flooded: an answer for a former
// owner would make the new one give up the address.
func (neighborCache *NeighborCache) AnswerRequest(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet) bool {
	arp, _ := packet.DecodeARP(p.Frame)
	target, requester := arp.TargetIP.ToIP(), arp.SenderMAC
	nd, isND := packet.DecodeND(p.Frame)
	switch {
	case isND && !nd.IsAdvertisement && !nd.HasUnknownOption && nd.LinkMAC != 0:
		target, requester = nd.TargetIP, nd.LinkMAC
	case arp.Operation != packet.ARPRequest || arp.SenderIP == 0 || arp.IsGratuitous():
		return false
	}
	if !tenant.IsIPResolved(target) {
		return false
	}
	binding, location := tenant.ResolveIP(target)
	request := verification{owner: binding.MAC, ip: target}
	// The clocks of racks and switches are not close enough to show that a rival's address precedes the binding.
	if owner := tenant.FindIPOwner(target); !mayBeDeclared(&binding) || location == l.Rack || owner.HasRival(binding.MAC) {
		request.unanswered = p
	}
	switch {
	case location == fabric.NoRack || binding.MAC == requester || neighborCache.paths.GetExpiredRacks().Contains(location):
		return false
	case request.unanswered != nil && len(p.Frame) > maxWaitingSize:
		return false
	case binding.Sequence != 0 && !neighborCache.IsMeshComplete():
		// The IP may have failed over to a MAC whose switches this one does not hear.
		return false
	case binding.Sequence != 0 && neighborCache.paths.GetOrCreateRack(location).IsThirdParty():
		// No switch confirms a binding there, so the IP may have another owner by now.
		return false
	case !neighborCache.requestVerification(now, l, tenant, location, request):
		return false
	}
	neighborCache.askRouteHolder(now, l, tenant, &binding)
	switch {
	case location == l.Rack:
		return true
	case request.unanswered != nil:
		neighborCache.directRequest(now, tenant, p, binding.MAC)
		return true
	case isND:
		neighborCache.Counters.NDAnswered++
		neighborCache.frame = packet.AppendNDReply(neighborCache.frame[:0], &nd, &binding)
	default:
		neighborCache.Counters.ARPAnswered++
		neighborCache.frame = packet.AppendARPReply(neighborCache.frame[:0], &arp, binding.MAC)
	}
	neighborCache.forwarder.DeliverReply(now, l, tenant.VNI(), neighborCache.frame)
	return true
}

// ForwardFrame answers or forwards p, a frame from the rack of l, and returns it to that rack if p.AwaitsReturn.
func (neighborCache *NeighborCache) ForwardFrame(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet) {
	switch {
	case neighborCache.ReturnFrame(now, l, p):
	case !packet.GetDestination(p.Frame).IsMulticast():
		neighborCache.correctSender(now, l, tenant, p)
		neighborCache.forwarder.ForwardAndCache(now, tenant, p)
	case !neighborCache.AnswerRequest(now, l, tenant, p) && neighborCache.tenants.AdmitBroadcast(now, l, tenant, p.Frame):
		neighborCache.forwarder.FloodFrame(now, tenant, p)
	}
}

// ReturnFrame sends p back on l if p.AwaitsReturn, and reports whether that rack was its only destination.
func (neighborCache *NeighborCache) ReturnFrame(now fabric.Instant, l *links.Link, p *packet.Packet) bool {
	if p.AwaitsReturn {
		neighborCache.links.ReturnFrame(now, l, p)
	}
	return p.IsRackLocal || p.AwaitsReturn && !packet.GetDestination(p.Frame).IsMulticast()
}
