package paths

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// A gateway cannot tell a dead switch from one that is cut off from the reflectors. So this switch relays its path requests
// and their replies. That changes no state here.

// findReflector returns the configured reflector with id, or the zero value.
func (s *Selector) findReflector(id fabric.RouterID) (reflector config.Peer, isFound bool) {
	index := slices.IndexFunc(s.Config.Reflectors, func(candidate config.Peer) bool { return candidate.RouterID == id })
	if index < 0 {
		return reflector, false
	}
	return s.Config.Reflectors[index], true
}

// RelayGatewayRequest reports whether p is a reflector's path request, and passes that to the other members of its rack.
func (s *Selector) RelayGatewayRequest(from fabric.Endpoint, p *packet.Packet) bool {
	if reflector, isFound := s.findReflector(p.Ingress); p.Kind != packet.KindPathRequest || !isFound || reflector.Address != from {
		return false
	}
	if rack := s.topology.racks.Get(p.Rack); rack != nil && !rack.IsThirdParty() {
		p.Sender, p.IsRelayed = s.Config.RouterID, false
		s.search.relayPathRequest(rack, nil, p)
	}
	return true
}

// relayGatewayReply reports whether p answers a reflector's path request, and passes that on with its Sender unchanged.
func (s *Selector) relayGatewayReply(p *packet.Packet) bool {
	reflector, isFound := s.findReflector(p.Ingress)
	if isFound {
		p.IsRelayed = true
		s.SendPacket(node.DataChannel, reflector.Address, p)
	}
	return isFound
}
