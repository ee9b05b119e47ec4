package edge

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/learning"
	"bilvane.example/evpn/internal/edge/links"
)

// receiveFrame handles a frame from a rack.
func (s *Switch) receiveFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	s.links.CaptureFrame(l, p.VNI, p.Frame)
	if !packet.HasValidSource(p.VNI, p.Frame) {
		s.device.Drops[node.DropMalformed]++
		return
	}
	if p.IsFromPort && !packet.GetDestination(p.Frame).IsMulticast() {
		if s.links.DateUnicast(now, p); s.forwarder.DropOutdatedFrame(now, p.SendTime) {
			return
		}
	}
	if !learning.IsAddressResolution(p.Frame) || !s.holdForIPs(now, l, p) {
		s.handleFrame(now, l, p)
	}
}

// handleFrame learns from a valid frame, and forwards it.
func (s *Switch) handleFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	source, destination := fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}, packet.GetDestination(p.Frame)
	if (destination == vrf.GatewayMAC || !s.device.Networks.IsEmpty()) && s.receiveGatewayFrame(now, l, source, p) {
		return
	}
	if !s.device.IsLearning {
		s.forwardWithoutLearning(now, l, p)
		return
	}
	if packet.IsSearchMAC(destination) {
		if s.learner.ReceiveSearchReply(now, l, source, p) {
			s.router.ReturnSearchAnswer(now, p)
		}
		return
	}
	if packet.IsProbeReply(p.Frame) {
		s.learner.ReceiveProbeReply(now, l, p, true)
		return
	}
	s.device.Observer.ObserveFrame(now, p.Frame)
	p.Ingress, p.SourceRack = s.device.Config.RouterID, l.Rack
	if !s.learner.MayAffectTask(source) && !learning.IsAddressResolution(p.Frame) && s.forwarder.ForwardCached(now, p) {
		return
	}
	arp, isARP := packet.DecodeARP(p.Frame)
	tenant := s.learner.LearnSource(now, l, source, p, &arp)
	finding := s.learner.SnoopFrame(now, l, tenant, p)
	if finding == learning.FrameWithheld {
		return
	}
	if isARP && arp.IsGratuitous() {
		if s.learner.Siblings.RelayAnnouncement(now, l, source, p); finding != learning.IPMayHaveMoved && !isGuestARP(p, &arp) && !p.AwaitsReturn {
			return
		}
	}
	s.neighborCache.ForwardFrame(now, l, tenant, p)
}

// isGuestARP reports whether arp, the frame of p, is ARP that a guest has sent itself. Other guests need it even if it is
// gratuitous: their caches may hold an owner of its IP that no table has any more.
func isGuestARP(p *packet.Packet, arp *packet.ARP) bool {
	return p.IsFromPort && arp.Operation != packet.RARPRequest
}

// forwardWithoutLearning handles a frame of a rack that cannot wait for the whole table. Each of its VMs would look new.
func (s *Switch) forwardWithoutLearning(now fabric.Instant, l *links.Link, p *packet.Packet) {
	tenant, destination := s.tenants.Join(now, p.VNI), packet.GetDestination(p.Frame)
	if s.tenants.PrioritizeJoin(tenant); s.neighborCache.ReturnFrame(now, l, p) {
		return
	}
	arp, isARP := packet.DecodeARP(p.Frame)
	if packet.IsProbeReply(p.Frame) || isARP && arp.IsGratuitous() && !isGuestARP(p, &arp) {
		s.device.Drops[node.DropNoTable]++
		return
	}
	s.device.Observer.ObserveFrame(now, p.Frame)
	if p.Ingress, p.SourceRack = s.device.Config.RouterID, l.Rack; !destination.IsMulticast() {
		s.forwarder.RouteUnicast(now, tenant, p, now)
	} else if s.tenants.AdmitBroadcast(now, l, tenant, p.Frame) {
		s.forwarder.FloodFrame(now, tenant, p)
	}
}
