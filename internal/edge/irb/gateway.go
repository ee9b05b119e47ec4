package irb

import (
	"net/netip"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/links"
)

// The gateway as a host. Each answer returns the way that its request came.

// A network may get errorRate ICMP errors a second from one switch (RFC 4443 section 2.4).
const errorRate, errorBurst = 1000, 100

// ClaimsGateway reports whether p, a frame from a rack, maps an address of the gateway to a host. It counts the drop.
func (r *Router) ClaimsGateway(p *packet.Packet) bool {
	subnet := r.Networks.FindSubnet(p.VNI)
	if subnet == nil {
		return false
	}
	if claim := packet.DecodeIPClaim(p.Frame); claim.Kind == packet.NoClaim || claim.Kind == packet.ClaimByDetection || !subnet.IsGateway(claim.IP.Addr()) {
		return false
	}
	r.Counters.ClaimsWithheld++
	return true
}

// AnswerRequest answers p, a frame from the rack of l, if it is an ARP request or a neighbor solicitation for the gateway.
func (r *Router) AnswerRequest(l *links.Link, p *packet.Packet) (isAnswered bool) {
	subnet := r.findSubnet(p.VNI)
	if subnet == nil {
		return false
	}
	arp, _ := packet.DecodeARP(p.Frame)
	nd, isND := packet.DecodeND(p.Frame)
	gateway, requester := fabric.Binding{BindingKey: fabric.BindingKey{IP: nd.TargetIP}, MAC: vrf.GatewayMAC, IsRouter: true}, packet.GetSource(p.Frame)
	switch {
	case arp.Operation == packet.ARPRequest && subnet.IsGateway(arp.TargetIP.Addr()):
		r.Counters.ARPAnswered++
		r.output = packet.AppendARPReply(r.output[:0], &arp, vrf.GatewayMAC)
	case !isND || nd.IsAdvertisement || !subnet.IsGateway(nd.TargetIP.Addr()):
		return false
	case nd.SourceIP == fabric.IP{}:
		r.Counters.NDAnswered++
		r.output = packet.AppendBindingAnnouncement(r.output[:0], &gateway)
	default:
		r.Counters.NDAnswered++
		r.output = packet.AppendNDReply(r.output[:0], &nd, &gateway)
	}
	packet.SetMACs(r.output, requester, subnet.Network.GetTag())
	r.Links.Deliver(l, p.VNI, r.output)
	return true
}

// answerPacket handles an IP packet for an address of the gateway.
func (r *Router) answerPacket(now fabric.Instant, q *request) {
	if r.output = packet.AppendEchoReply(r.output[:0], q.frame); len(r.output) > 0 {
		r.returnOutput(now, q)
	} else if _, destination := packet.GetIPAddresses(q.frame); packet.IsUDP(q.frame) {
		r.sendError(now, q, packet.ICMPPortUnreachable, destination)
	}
}

// rejectFrame drops q, and reports message to its sender.
func (r *Router) rejectFrame(now fabric.Instant, q *request, reason node.DropReason, message packet.ICMPError) {
	r.dropFrame(now, q.frame, reason)
	if source := r.selectErrorSource(q); source.IsValid() && !r.IsTracing {
		r.sendError(now, q, message, source)
	}
}

// selectErrorSource returns the gateway of the sender's subnet. For a sender outside, that of the destination takes its place, or else any.
func (r *Router) selectErrorSource(q *request) netip.Addr {
	sender, destination := packet.GetIPAddresses(q.frame)
	if subnet := r.Networks.FindSubnet(q.vni); subnet != nil {
		return subnet.FindGateway(sender).Addr()
	}
	if record := r.findSubnetRecord(q.network, destination); record != nil {
		return record.Value.(*vrf.Subnet).FindGateway(destination).Addr()
	}
	for _, record := range r.Networks.ListSubnets(q.network) {
		if gateway := record.Value.(*vrf.Subnet).FindGateway(sender); gateway.IsValid() {
			return gateway.Addr()
		}
	}
	return netip.Addr{}
}

func (r *Router) sendError(now fabric.Instant, q *request, message packet.ICMPError, source netip.Addr) {
	if r.errorBuckets == nil {
		r.errorBuckets = map[vrf.NetworkID]fabric.TokenBucket{}
	}
	remaining, hasToken := r.errorBuckets[q.network].Take(now, errorRate, errorBurst)
	if !hasToken {
		return
	}
	if r.output = packet.AppendICMPError(r.output[:0], q.frame, message, source); len(r.output) > 0 {
		if !r.IsTracing {
			r.errorBuckets[q.network] = remaining
		}
		r.returnOutput(now, q)
	}
}

// returnOutput sends r.output to the sender of q.
func (r *Router) returnOutput(now fabric.Instant, q *request) {
	if q.vtep != nil {
		packet.SetMACs(r.output, packet.GetSource(q.frame), vrf.GetRouterMAC(r.Config.RouterID))
		r.Forwarder.SendVXLAN(q.vtep, q.vni, r.output)
	} else if l := r.Links.Find(q.rack); l != nil {
		packet.SetMACs(r.output, packet.GetSource(q.frame), q.network.GetTag())
		r.Forwarder.DeliverReply(now, l, q.vni, r.output)
	}
}
