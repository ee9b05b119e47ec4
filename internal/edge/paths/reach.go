package paths

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// IsRackHeard reports whether frames for rack take the local link, or go to a switch that some reflector hears.
func (s *Selector) IsRackHeard(rack *Rack) bool {
	if rack.GetWorkingLink() != nil {
		return true
	}
	nextHop := s.SelectNextHop(rack, s.Config.RouterID, 0)
	return nextHop != nil && nextHop.IsReachable()
}

// MayReachRack reports whether a unicast for rack may arrive. It serves a caller that would send p elsewhere otherwise, so
// it tests the paths of a rack that is not heard as that unicast would.
func (s *Selector) MayReachRack(now fabric.Instant, rack *Rack, p *packet.Packet) bool {
	switch {
	case s.IsRackHeard(rack):
		return true
	case rack.IsThirdParty() || s.IsOnline && rack.IsKnownUnattached():
		return false
	}
	s.SelectPath(now, rack, p, s.SelectNextHop(rack, p.Ingress, 0))
	s.RetestTunnels(now, rack, p, true, s.Config.BFDInterval*3/4)
	search := s.search.searches[rack.ID]
	if search != nil && s.getQuality(now, &search.relay) != packet.LinkUnusable {
		return true
	}
	return slices.ContainsFunc(rack.members, func(m member) bool {
		switch answer := search.findAnswer(m.remote); {
		case m.remote == s.topology.self || m.remote.tunnel.hasFailed():
			return false
		case answer != nil && !answer.hasExpired(now):
			return answer.quality != packet.LinkUnusable
		}
		return m.state != fabric.LinkDown && (search == nil || !search.hasFailedSinceLastPath)
	})
}
