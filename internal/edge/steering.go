package edge

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/steering"
)

// getHealth returns the state of the first hop towards rack through via, which is the local link for topology.self.
func (s *Switch) getHealth(now fabric.Instant, rack *ethernetSegment, via *remote) steering.Health {
	if via == s.topology.self {
		return rack.link.monitor.GetHealth(now)
	}
	return via.tunnel.GetHealth(now, s.device.DefaultRoundTrip)
}

// steerFrame returns the member of rack that takes p instead of selected: the healthiest of the next hops that the path
// selection trusts. It returns selected if none is healthier, or if p must not be tunneled again.
func (s *Switch) steerFrame(now fabric.Instant, rack *ethernetSegment, p *packet.Packet, selected *remote) *remote {
	bestHealth := s.getHealth(now, rack, selected)
	if bestHealth == steering.Healthy || p.IsRedirected {
		return selected
	}
	best, bestWeight, flow, search := selected, uint64(0), packet.HashFlow(p.Frame), s.paths.searches[rack.id]
	for index := range rack.members {
		m := &rack.members[index]
		if !m.isNextHop || m.id == p.Ingress && m.remote != s.topology.self || s.scoreMember(now, rack, m, search) < scoreNextHop {
			continue
		}
		if health, weight := s.getHealth(now, rack, m.remote), computeFlowWeight(flow, m.id); health > bestHealth || health == bestHealth && best != selected && weight > bestWeight {
			best, bestHealth, bestWeight = m.remote, health, weight
		}
	}
	if best != selected {
		s.device.Counters.Steered++
		if selected != s.topology.self && selected.tunnel.IsRequestDue(now) {
			selected.tunnel.usedAt = now
			s.requestEcho(now, selected, 0)
		}
	}
	return best
}

// forwardToRack is deliver for a tenant's frame, which may ask for an acknowledgement.
func (s *Switch) forwardToRack(now fabric.Instant, l *link, p *packet.Packet) {
	s.device.Counters.Delivered++
	output := packet.Packet{VNI: p.VNI, CopyID: p.CopyID, Frame: p.Frame}
	if l.isPermitted(p.VNI) {
		output.Stamp = l.monitor.TakeStamp(now)
	}
	s.sendLinkFrame(l, &output)
}

// probeLink tests a link that the traffic avoids, or that has had a loss.
func (s *Switch) probeLink(now fabric.Instant, l *link) {
	if !l.bfd.IsUp() {
		l.monitor.ForgetRequests()
	} else if stamp := l.monitor.TakeProbeStamp(now); stamp != 0 {
		s.device.SendPacket(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindLinkProbe, Rack: l.Rack, Stamp: stamp})
	}
}
