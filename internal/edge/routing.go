package edge

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/learning"
	"bilvane.example/evpn/internal/edge/links"
)

// receiveGatewayFrame handles a frame from a rack that is for the gateway, or claims one of its addresses. It reports false for any other.
func (s *Switch) receiveGatewayFrame(now fabric.Instant, l *links.Link, source fabric.Key, p *packet.Packet) (isHandled bool) {
	isForGateway := packet.GetDestination(p.Frame) == vrf.GatewayMAC
	if isForGateway {
		if s.precedesSubnet(now, p) {
			s.device.Drops[node.DropWrongNetwork]++
			return true
		}
		if p.SourceRack = l.Rack; !s.learner.MayAffectTask(source) && s.router.RouteCached(now, p) {
			return true
		}
	}
	isResolution := learning.IsAddressResolution(p.Frame)
	if !isForGateway && !isResolution || packet.IsProbeReply(p.Frame) {
		return false
	}
	isClaim := isResolution && s.router.ClaimsGateway(p)
	isAnswered := isResolution && s.router.AnswerRequest(l, p)
	if !isForGateway && !isClaim && !isAnswered {
		return false
	}
	s.device.Observer.ObserveFrame(now, p.Frame)
	p.Ingress, p.SourceRack = s.device.Config.RouterID, l.Rack
	if s.device.IsLearning {
		arp, _ := packet.DecodeARP(p.Frame)
		if isClaim {
			// The frame still locates its MAC.
			arp.SenderIP = 0
		}
		if tenant := s.learner.LearnSource(now, l, source, p, &arp); !isClaim && s.learner.SnoopFrame(now, l, tenant, p) == learning.FrameWithheld {
			return true
		}
	}
	if !isClaim && !s.neighborCache.ReturnFrame(now, l, p) && !isResolution {
		s.router.RouteFrame(now, l, p)
	}
	return true
}

// precedesSubnet reports whether p was sent before the last change of its subnet, and so possibly by the former tenant of its VNI.
func (s *Switch) precedesSubnet(now fabric.Instant, p *packet.Packet) bool {
	if p.SendTime == 0 {
		return false
	}
	age := p.SendTime.GetAge(s.device.Clock.Read(now)) - packet.MaxSendTimeError
	return age > 0 && age > s.device.GetAge(now, s.device.Networks.GetSubnetState(p.VNI).Version)
}

// GetNetworks returns the switch's table of networks, which the caller must not change.
func (s *Switch) GetNetworks() *vrf.Table { return &s.device.Networks }
