package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/wire"
)

const (
	// routeEchoTimeout is the time in which a reflector normally sends an advertised route back.
	routeEchoTimeout = 100 * time.Millisecond
	// maxRelayedRouteAge discards the routes that have waited in a socket. It is below the shortest
	// tombstone retention, so none can outlive its own withdrawal.
	maxRelayedRouteAge = 800 * time.Millisecond
	maxUnrelayedRoutes = 32
)

// relayAnnouncement passes an unmanaged VM's announcement to each sibling that may have reflectors
// which this switch's routes do not reach. The LAG sends it on one link only.
func (s *Switch) relayAnnouncement(now fabric.Instant, l *links.Link, tenant *tenants.Segment, key fabric.Key, p *packet.Packet) {
	// For a repeat, a reachable sibling has the record already, and has uploaded it to its other components.
	isOverdue := s.isLearningOverdue(now, l, tenant, key)
	isSufficient := (s.device.IsMeshComplete() || p.IsRepeat) && !isOverdue
	for r := range s.paths.ListSiblings(l.Rack) {
		if !isSufficient || !r.IsReachable() {
			s.relayFrame(now, r, l, p, s.device.IsOnline && r.IsReachable() && !isOverdue)
			// A missed echo starts a survey, whose result may move the announcements to that sibling's link.
			s.paths.RequestEcho(now, r, s.device.Config.BFDInterval)
		}
	}
}

// isLearningOverdue reports whether key should be in the table by now. This switch's probes or routes
// may then be lost or delayed, while a sibling's are not.
func (s *Switch) isLearningOverdue(now fabric.Instant, l *links.Link, tenant *tenants.Segment, key fabric.Key) bool {
	t := s.learner.tasks[localKey{key, l.Rack}]
	if t == nil || s.isBacklogged(now) {
		return false
	}
	record, _ := tenant.Get(key.MAC)
	isUnanswered := t.purpose == purposeAdvertise && t.record.Supersedes(&record) && s.device.Clock.Read(now) > fabric.Timestamp(t.record.Sequence).Add(routeEchoTimeout)
	return t.purpose == purposeLearn && t.hasLostReplies || isUnanswered
}

func (s *Switch) relayFrame(now fabric.Instant, sibling *paths.Remote, l *links.Link, p *packet.Packet, isOptional bool) {
	seen, date := s.getPresence(now, l, p), p.Presence
	date.SeenAt = seen.seenAt
	s.device.SendPacket(node.DataChannel, sibling.Endpoint, &packet.Packet{
		Kind: packet.KindProbeRelay, Sender: s.device.Config.RouterID, Rack: l.Rack, ReceivedAt: seen.receivedAt, Presence: date, VNI: p.VNI,
		IsManaged: p.IsManaged, IsRepeat: p.IsRepeat, IsOptional: isOptional, Frame: p.Frame,
	})
}

// receiveRelayedFrame handles an announcement or a probe reply that the rack sent to a sibling.
func (s *Switch) receiveRelayedFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	if p.IsOptional && s.isHeardOnEverySide(s.paths.FindRemote(p.Sender)) {
		// Each sibling would take a number of its own, and every number goes to the whole fabric.
		return
	}
	source := fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}
	if arp, isARP := packet.DecodeARP(p.Frame); !isARP || !arp.IsGratuitous() {
		s.receiveProbeReply(now, l, p, false)
	} else if s.device.HasTable && l.IsWorking() && packet.IsValidKey(source) {
		s.learnSource(now, l, source, p, &arp)
	}
}

// isHeardOnEverySide reports whether the routes of sibling reach every serving reflector that this switch's would.
// Those that are catching up each count as a side, and merge their tables before they serve.
func (s *Switch) isHeardOnEverySide(sibling *paths.Remote) bool {
	isHeard := false
	for _, f := range s.feeds {
		switch {
		case !f.isActive:
		case fabric.ContainsSorted(f.heard, sibling.ID):
			isHeard = true
		case f.status.IsServing:
			return false
		}
	}
	return isHeard
}

// rememberRoute runs when a reflector has returned the route of t, so an isolated switch relays nothing.
func (s *Switch) rememberRoute(t *task) {
	if !t.isManaged && !t.record.IsWithdrawn() {
		s.unrelayed = append(s.unrelayed[max(0, len(s.unrelayed)+1-maxUnrelayedRoutes):], t.record)
	}
}

// relayRoutes passes each recent route to the siblings, once they may have reflectors that it has not
// reached. A partition is detected only after some routes have been sent into it, and a sibling's own
// probe fails if the VM has left or the rack does not send on its link.
func (s *Switch) relayRoutes(now fabric.Instant) {
	if len(s.unrelayed) == 0 {
		return
	}
	isMeshComplete := s.device.IsMeshComplete()
	s.unrelayed = slices.DeleteFunc(s.unrelayed, func(route fabric.Address) bool {
		l := s.links.Find(route.Rack)
		if l == nil || !s.isRecentRoute(now, route.Sequence) {
			return true
		}
		if isMeshComplete && !s.paths.FindRack(l.Rack).HasUnreachableMember() {
			return false
		}
		relay := packet.Packet{
			Kind: packet.KindRouteRelay, Sender: s.device.Config.RouterID, Rack: l.Rack,
			Announcements: []packet.Announcement{{Key: route.Key, Sequence: route.Sequence, IP: route.IP}},
		}
		for r := range s.paths.ListSiblings(l.Rack) {
			if !s.isBacklogged(now) {
				s.device.SendPacket(node.DataChannel, r.Endpoint, &relay)
			}
		}
		return true
	})
}

func (s *Switch) isRecentRoute(now fabric.Instant, sequence fabric.Sequence) bool {
	return s.device.GetAge(now, sequence).Abs() <= maxRelayedRouteAge
}

// receiveRelayedRoutes passes a sibling's routes to every feed, because the active one may be beyond the
// partition that the sibling has detected first. A switch without reflectors drops them.
func (s *Switch) receiveRelayedRoutes(now fabric.Instant, sender *paths.Remote, p *packet.Packet) {
	l := s.links.Find(p.Rack)
	if l == nil || !s.paths.FindRack(l.Rack).HasMember(sender) {
		s.device.Drops[node.DropUnknownSource]++
		return
	}
	for _, route := range p.Announcements {
		if !s.device.IsOnline || route.IsDeleted || !s.isRecentRoute(now, route.Sequence) || !s.links.AdmitSegment(now, l, route.VNI) {
			continue
		}
		tenant := s.tenants.Join(now, route.VNI)
		record, _ := tenant.Get(route.MAC)
		if record.Sequence >= route.Sequence || !s.tenants.AdmitAddress(now, l, tenant, record.Location()) {
			continue
		}
		for _, f := range s.feeds {
			if f.hasStatus {
				f.sendRoutes(&wire.Addresses{Records: []fabric.Address{{Key: route.Key, Sequence: route.Sequence, Rack: l.Rack, IP: route.IP}}}, true)
			}
		}
	}
}
