package learning

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
)

const maxUnrelayedRoutes = 32

// SiblingRelay exchanges announcements, frames and routes with the other switches of a rack.
type SiblingRelay struct {
	learner *Learner
	// unrelayed holds the latest routes of unmanaged VMs that a reflector has returned.
	unrelayed []fabric.Address
}

// RelayAnnouncement passes an unmanaged VM's announcement to each sibling that may have reflectors
// which this switch's routes do not reach. The LAG sends it on one link only.
func (relay *SiblingRelay) RelayAnnouncement(now fabric.Instant, l *links.Link, key fabric.Key, p *packet.Packet) {
	learner := relay.learner
	// For a repeat, a reachable sibling has the record already, and has uploaded it to its other components.
	isOverdue := relay.isLearningOverdue(now, l, key)
	isSufficient := (learner.IsMeshComplete() || p.IsRepeat) && !isOverdue
	for r := range learner.paths.ListSiblings(l.Rack) {
		if !isSufficient || !r.IsReachable() {
			relay.relayFrame(now, r, l, p, learner.IsOnline && r.IsReachable() && !isOverdue)
			// A missed echo starts an isolation check, whose result may move the announcements to that sibling's link.
			learner.paths.RequestEcho(now, r, learner.Config.BFDInterval)
		}
	}
}

// isLearningOverdue reports whether the probes of key have had no answer. They may be lost or delayed, while a sibling's are not.
func (relay *SiblingRelay) isLearningOverdue(now fabric.Instant, l *links.Link, key fabric.Key) bool {
	t := relay.learner.tasks[localKey{key, l.Rack}]
	return t != nil && t.purpose == purposeLearn && t.hasLostReplies && !relay.learner.isBacklogged(now)
}

func (relay *SiblingRelay) relayFrame(now fabric.Instant, sibling *paths.Remote, l *links.Link, p *packet.Packet, isOptional bool) {
	learner := relay.learner
	seen, date := learner.getLastSeen(now, l, p), p.LastSeen
	date.SeenAt = seen.seenAt
	learner.SendPacket(node.DataChannel, sibling.Endpoint, &packet.Packet{
		Kind: packet.KindProbeRelay, Sender: learner.Config.RouterID, Rack: l.Rack, ReceivedAt: seen.receivedAt, LastSeen: date, VNI: p.VNI,
		IsManaged: p.IsManaged, IsRepeat: p.IsRepeat, IsNewLocationEpoch: p.IsNewLocationEpoch, IsDeclared: p.IsDeclared, IsOptional: isOptional, Frame: p.Frame,
	})
}

// ReceiveRelayedFrame handles an announcement or a probe reply that the rack sent to a sibling.
func (relay *SiblingRelay) ReceiveRelayedFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	learner := relay.learner
	if p.IsOptional && learner.feeds.IsHeardOnEverySide(p.Sender) {
		// Each sibling would take a number of its own, and every number goes to the whole fabric.
		return
	}
	source := fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}
	if arp, isARP := packet.DecodeARP(p.Frame); !isARP || !arp.IsGratuitous() {
		learner.ReceiveProbeReply(now, l, p, false)
	} else if learner.IsLearning && l.IsWorking() && packet.IsValidKey(source) {
		learner.LearnSource(now, l, source, p, &arp)
	}
}

// rememberRoute runs when a reflector has returned the route of t, so an isolated switch relays nothing.
func (relay *SiblingRelay) rememberRoute(t *task) {
	if !t.isManaged && !t.route.Record.IsWithdrawn() {
		relay.unrelayed = append(relay.unrelayed[max(0, len(relay.unrelayed)+1-maxUnrelayedRoutes):], t.route.Record)
	}
}

// RelayRoutes passes each recent route to the siblings, once they may have reflectors that it has not
// reached. A partition is detected only after some routes have been sent into it, and a sibling's own
// probe fails if the VM has left or the rack does not send on its link.
func (relay *SiblingRelay) RelayRoutes(now fabric.Instant) {
	learner := relay.learner
	if len(relay.unrelayed) == 0 {
		return
	}
	isMeshComplete := learner.IsMeshComplete()
	relay.unrelayed = slices.DeleteFunc(relay.unrelayed, func(route fabric.Address) bool {
		l := learner.links.Find(route.Rack)
		if l == nil || !relay.isRecentRoute(now, route.Sequence) {
			return true
		}
		if isMeshComplete && !learner.paths.FindRack(l.Rack).HasUnreachableMember() {
			return false
		}
		message := packet.Packet{
			Kind: packet.KindRouteRelay, Sender: learner.Config.RouterID, Rack: l.Rack,
			Announcements: []packet.Announcement{{Key: route.Key, Sequence: route.Sequence, IP: route.IP}},
		}
		for r := range learner.paths.ListSiblings(l.Rack) {
			if !learner.isBacklogged(now) {
				learner.SendPacket(node.DataChannel, r.Endpoint, &message)
			}
		}
		return true
	})
}

// isRecentRoute is false for a route that has waited in a socket for so long that it could outlive its withdrawal.
func (relay *SiblingRelay) isRecentRoute(now fabric.Instant, sequence fabric.Sequence) bool {
	return relay.learner.GetAge(now, sequence).Abs() <= links.MaxLastSeenAge
}

// ReceiveRelayedRoutes passes a sibling's routes to every feed, because the active one may be beyond the
// partition that the sibling has detected first. A switch without reflectors drops them.
func (relay *SiblingRelay) ReceiveRelayedRoutes(now fabric.Instant, sender *paths.Remote, p *packet.Packet) {
	learner := relay.learner
	l := learner.links.Find(p.Rack)
	if l == nil || !learner.paths.FindRack(l.Rack).HasMember(sender) {
		learner.Drops[node.DropUnknownSource]++
		return
	}
	for _, route := range p.Announcements {
		if !learner.IsOnline || route.IsDeleted || !relay.isRecentRoute(now, route.Sequence) || !learner.links.AdmitSegment(now, l, route.VNI) {
			continue
		}
		tenant := learner.tenants.Join(now, route.VNI)
		record, _ := tenant.Get(route.MAC)
		if record.Sequence >= route.Sequence || !learner.tenants.AdmitAddress(now, l, tenant, route.MAC, record.Location()) {
			continue
		}
		learner.feeds.RelayRoute(fabric.Address{Key: route.Key, Sequence: route.Sequence, Rack: l.Rack, IP: route.IP})
	}
}
