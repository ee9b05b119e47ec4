package paths

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

// SelectNextHop spreads flows over the rack's remote next hops. It returns nil if there is none.
func (s *Selector) SelectNextHop(rack *Rack, ingress fabric.RouterID, flowHash uint64) (nextHop *Remote) {
	bestWeight := uint64(0)
	for index := range rack.members {
		m := &rack.members[index]
		if weight := ComputeFlowWeight(flowHash, m.id); m.isNextHop && m.id != ingress && m.remote != s.topology.self && weight >= bestWeight {
			nextHop, bestWeight = m.remote, weight
		}
	}
	return nextHop
}

// SelectDrainBypass returns the sibling that takes a frame from another local rack instead of the drained
// link of rack, which may be unplugged at any time. At any doubt about that sibling it returns nil.
func (s *Selector) SelectDrainBypass(rack *Rack, p *packet.Packet) *Remote {
	if !s.links.IsLinkDrained(rack.Link) || p.Ingress != s.Config.RouterID || !s.IsServing || s.IsSearching(rack) {
		return nil
	}
	if sibling := s.SelectNextHop(rack, p.Ingress, packet.HashFlow(p.Frame)); s.isTrusted(rack, sibling) && rack.findMember(sibling).getUnicastRank() == rankUp {
		return sibling
	}
	return nil
}

// SelectLastKnown returns a remote member of rack for p, or nil. Echoes and path replies that show no path may only be
// late, or lost on their way back. So it includes the attachments behind a failed tunnel that the records call usable.
func (s *Selector) SelectLastKnown(now fabric.Instant, rack *Rack, p *packet.Packet) *Remote {
	flow := packet.HashFlow(p.Frame)
	var best *member
	for offset := range uint64(len(rack.members)) {
		m := &rack.members[(flow+offset)%uint64(len(rack.members))]
		isCandidate := s.isLastKnownPath(m) || m.getRank() >= rankStandby && (m.remote.tunnel.hasFailed() || !s.IsOnline || node.IsSaturated(s.Stall.Host, now))
		if m.id != p.Ingress && m.remote != s.topology.self && isCandidate && (best == nil || m.getRank() > best.getRank()) {
			best = m
		}
	}
	if best == nil {
		return nil
	}
	return best.remote
}

// SelectUnvisited returns a last known path into rack through a switch that the original of the copy p has not reached, or nil.
func (s *Selector) SelectUnvisited(rack *Rack, p *packet.Packet) (best *Remote) {
	for index := range rack.members {
		m := &rack.members[index]
		isVisited := m.id == p.Ingress || m.remote == s.topology.self || m.id == p.Visited[0] || m.id == p.Visited[1]
		if !isVisited && s.isLastKnownPath(m) && !m.remote.Endpoint.IsThirdParty() && (best == nil || m.remote.IsReachable()) {
			best = m.remote
		}
	}
	return best
}

// IsLinkLastKnown reports whether this switch's own link is a last known path into rack.
func (s *Selector) IsLinkLastKnown(rack *Rack) bool {
	own := rack.findMember(s.topology.self)
	return own != nil && s.isLastKnownPath(own)
}

// isLastKnownPath reports whether m has been a next hop since the last exchange with a reflector. The switch may have been
// cut off since, whether it knows that or not, and then nothing corrects a false withdrawal.
func (s *Selector) isLastKnownPath(m *member) bool {
	return m.isNextHop || m.usedUntil > s.ExchangedAt
}

// updateNextHops selects the attachments of the highest rank, and this switch's own if it works.
func (topology *topology) updateNextHops(now fabric.Instant, rack *Rack) {
	s := topology.selector
	rack.Version, rack.hasSpareMember = rack.Version+1, false
	best := rankUnreachable
	for index := range rack.members {
		best = max(best, rack.members[index].getUnicastRank())
	}
	for index := range rack.members {
		m := &rack.members[index]
		isNextHop := m.getUnicastRank() == best || m.remote == topology.self && m.state != fabric.LinkDown
		if isNextHop != m.isNextHop {
			if !isNextHop {
				m.usedUntil = now
			}
			m.isNextHop, s.hasNewPath = isNextHop, s.hasNewPath || isNextHop
			s.Observer.ObserveNextHop(now, rack.ID, m.id, isNextHop)
		}
		rack.hasSpareMember = rack.hasSpareMember || m.isSpare()
	}
}

func (topology *topology) updateRacksOf(now fabric.Instant, r *Remote) {
	for _, rack := range r.racks {
		topology.updateNextHops(now, rack)
	}
}

// ComputeFlowWeight is the rendezvous hash of a flow, by which the loss of a switch moves no other flow.
func ComputeFlowWeight(flow uint64, id fabric.RouterID) uint64 { return packet.Mix(flow ^ uint64(id)) }
