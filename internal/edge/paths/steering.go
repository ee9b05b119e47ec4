package paths

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/mtu"
	"bilvane.example/evpn/internal/link/steering"
)

// getHealth returns the state of the first hop towards rack through the member via, which is the local link for topology.self.
// A link that via has reported as lossy counts too.
func (s *Selector) getHealth(now fabric.Instant, rack *Rack, via *Remote) steering.Health {
	if via == s.topology.self {
		return rack.Link.GetHealth(now)
	}
	health := via.tunnel.GetHealth(now, s.DefaultRoundTrip)
	if sentAt := via.tunnel.GetUnansweredTime(); health == steering.Silent && s.Sealing != nil {
		// The time of a handshake is no lateness of the tunnel.
		health = via.tunnel.GetHealth(now.Add(sentAt.Sub(s.echo.getDepartureTime(now, via, sentAt))), s.DefaultRoundTrip)
	}
	if rack.hasLossyMember && rack.findMember(via).hasLossyLink {
		return min(health, steering.Lossy)
	}
	return health
}

// getRequestAge returns the age of the oldest unanswered request on the hop of getHealth, or zero.
func (s *Selector) getRequestAge(now fabric.Instant, rack *Rack, via *Remote) time.Duration {
	sentAt := via.tunnel.GetUnansweredTime()
	if via == s.topology.self {
		sentAt = rack.Link.GetUnansweredTime()
	}
	return now.Sub(cmp.Or(sentAt, now))
}

// probeTunnel tests the tunnel to r with a request of the size that its monitor needs, unless one was sent within interval.
func (s *Selector) probeTunnel(now fabric.Instant, r *Remote, interval time.Duration) {
	probeSize := r.tunnel.GetProbeSize(now, s.DefaultRoundTrip)
	if token := s.echo.takeEchoToken(now, r, interval, probeSize); token != 0 {
		s.SendPacket(node.DataChannel, r.Endpoint, &packet.Packet{
			Kind: packet.KindEchoRequest, Sender: s.Config.RouterID, EchoToken: token, ProbeSize: mtu.LimitFrameSize(probeSize, s.Config.UnderlayMTU),
		})
	}
}

// SteerFrame returns the member of rack that takes p instead of selected: the healthiest of the next hops that the path
// selection trusts. It returns selected if none is healthier, or if p must not be tunneled again.
func (s *Selector) SteerFrame(now fabric.Instant, rack *Rack, p *packet.Packet, selected *Remote) *Remote {
	bestHealth := s.getHealth(now, rack, selected)
	if bestHealth == steering.Healthy || p.IsRedirected {
		return selected
	}
	minScore := scoreNextHop
	if s.needsAnswer(rack, p) {
		minScore = scoreAnswered
		s.search.probePaths(now, rack, p, false)
	}
	best, bestWeight, flow, search := selected, uint64(0), packet.HashFlow(p.Frame), s.search.searches[rack.ID]
	for index := range rack.members {
		m := &rack.members[index]
		if !m.isNextHop || m.id == p.Ingress && m.remote != s.topology.self || s.scoreMember(now, rack, m, search) < minScore {
			continue
		}
		if health, weight := s.getHealth(now, rack, m.remote), ComputeFlowWeight(flow, m.id); health > bestHealth || health == bestHealth && best != selected && weight > bestWeight {
			best, bestHealth, bestWeight = m.remote, health, weight
		}
	}
	if best != selected {
		if s.Counters.Steered++; packet.GetDestination(p.Frame).IsMulticast() {
			s.Observer.ObserveSteering(now, p.Frame, rack.ID, selected.ID, s.getRequestAge(now, rack, selected))
		}
	}
	if t := &selected.tunnel; selected != s.topology.self && t.IsRequestDue(now) && (best != selected || t.GetProbeSize(now, s.DefaultRoundTrip) > len(p.Frame)) {
		s.probeTunnel(now, selected, 0)
	}
	return best
}
