package edge

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// linkDownLifetime is how long a packet.KindLinkDown counts. It changes no record, because no
// notice follows when the link returns.
const linkDownLifetime = time.Second

type attachmentKey struct {
	rack     fabric.RackID
	switchID fabric.RouterID
}

// reportLinkDown tells the sender of a frame for rack that the link is down, if no reflector can.
func (s *Switch) reportLinkDown(sender *remote, rack fabric.RackID) {
	if s.isServing && sender.isReachable {
		return
	}
	if l := s.findLink(rack); l != nil && !l.isWorking() {
		s.send(node.DataChannel, sender.endpoint, &packet.Packet{Kind: packet.KindLinkDown, Sender: s.config.RouterID, Rack: rack})
	}
}

// receiveLinkDown makes the sender the last choice among the rack's switches.
func (s *Switch) receiveLinkDown(now fabric.Instant, sender *remote, id fabric.RackID) {
	if rack := s.topology.racks[id]; rack != nil && rack.findMember(sender) != nil {
		if s.avoidedUntil == nil {
			s.avoidedUntil = map[attachmentKey]fabric.Instant{}
		}
		s.lastAvoidedUntil = now.Add(linkDownLifetime)
		s.avoidedUntil[attachmentKey{id, sender.id}] = s.lastAvoidedUntil
	}
}

func (s *Switch) isAvoided(now fabric.Instant, rack *ethernetSegment, r *remote) bool {
	return now < s.lastAvoidedUntil && now < s.avoidedUntil[attachmentKey{rack.id, r.id}]
}

// bypassAvoided returns the best switch of rack that has not reported its link down, or else avoided.
func (s *Switch) bypassAvoided(now fabric.Instant, rack *ethernetSegment, avoided *remote) *remote {
	forwarder, best := avoided, rankUnusable
	for index := range rack.members {
		if m := &rack.members[index]; m.getRank() > best && !m.remote.tunnel.isFailed && !s.isAvoided(now, rack, m.remote) {
			forwarder, best = m.remote, m.getRank()
		}
	}
	return forwarder
}
