package edge

import (
	"maps"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

const (
	// probeBudget bounds the path requests that a switch originates per BFD interval. A broadcast can
	// lack a path to hundreds of racks, so broadcasts may use only half of it.
	probeBudget = 128
	// broadcastProbeIntervals spaces the rounds of a rack that gets only broadcasts.
	broadcastProbeIntervals = 3
)

// pathState holds the searches of all racks.
type pathState struct {
	searches map[fabric.RackID]*pathSearch
	// probeCount is the number of requests in the interval that ends at intervalEnd.
	probeCount  int
	intervalEnd fabric.Instant
	// lastRelay is the latest relayed answer for any rack.
	lastRelay pathAnswer
}

func (state *pathState) getOrCreateSearch(now fabric.Instant, id fabric.RackID) *pathSearch {
	search := state.searches[id]
	if search == nil {
		if state.searches == nil {
			state.searches = map[fabric.RackID]*pathSearch{}
		}
		search = &pathSearch{}
		state.searches[id] = search
	}
	search.expiresAt = now.Add(avoidanceTime)
	return search
}

// expireSearches also renews the budget.
func (s *Switch) expireSearches(now fabric.Instant) {
	if state := &s.paths; len(state.searches) > 0 && now >= state.intervalEnd {
		state.probeCount, state.intervalEnd = 0, now.Add(s.device.Config.BFDInterval)
		maps.DeleteFunc(state.searches, func(_ fabric.RackID, search *pathSearch) bool { return now >= search.expiresAt })
	}
}

// probePaths sends a round of requests for rack, if one is due and the budget allows it. It asks every
// member, whatever its record says. It returns the search, which may be nil.
func (s *Switch) probePaths(now fabric.Instant, rack *ethernetSegment, p *packet.Packet, includesRelays bool) *pathSearch {
	interval, search := s.device.Config.BFDInterval, s.paths.searches[rack.id]
	spacing, budget := interval*3/4, probeBudget
	if p.Kind == packet.KindBroadcast {
		spacing, budget = broadcastProbeIntervals*interval, probeBudget/2
	} else if search != nil && search.hasFailed(now) {
		spacing = 2 * interval
	}
	if search != nil && now.Sub(search.probedAt) < spacing || s.paths.probeCount >= budget {
		return search
	}
	search = s.paths.getOrCreateSearch(now, rack.id)
	if search.pathlessSince == 0 || now.Sub(search.probedAt) > 2*spacing {
		search.pathlessSince = now
	}
	search.probedAt = now
	request := packet.Packet{
		Kind: packet.KindPathRequest, Sender: s.device.Config.RouterID, Ingress: s.device.Config.RouterID, Rack: rack.id, RequestedAt: now,
		IsRelayed: includesRelays,
	}
	for index := range rack.members {
		m := &rack.members[index]
		if m.remote == s.topology.self || m.id == p.Ingress {
			continue
		}
		if m.state != fabric.LinkDown {
			// The answer counts as an echo, and its absence as a miss.
			s.takeEchoToken(now, m.remote, interval*3/4)
		}
		s.sendPathRequest(m.remote, &request)
	}
	if request.IsRelayed {
		s.probeRelays(now, rack, search, &request)
	}
	return search
}

// hasFailed reports whether requests have found no path for as long as a packet may be held.
func (search *pathSearch) hasFailed(now fabric.Instant) bool {
	return search.pathlessSince != 0 && now.Sub(search.pathlessSince) >= maxHoldTime
}

// needsRelay is false while the only reason for doubt is that no reflector hears the members of rack.
// They then nearly always answer directly, and a relayed round costs ten times as much.
func (s *Switch) needsRelay(now fabric.Instant, rack *ethernetSegment, search *pathSearch) bool {
	return len(rack.members) == 0 || slices.ContainsFunc(rack.members, func(m member) bool {
		return m.remote.tunnel.isOverdue || m.remote != s.topology.self && search.findAnswer(m.remote) != nil
	}) || search != nil && search.pathlessSince != 0 && now.Sub(search.pathlessSince) > s.device.DefaultRoundTrip+s.device.Config.BFDInterval
}

// probeRelays asks the relay that last worked, and unless that still answers for rack, a random sample.
func (s *Switch) probeRelays(now fabric.Instant, rack *ethernetSegment, search *pathSearch, request *packet.Packet) {
	current, quality := search.relay.from, s.getQuality(now, &search.relay)
	if quality == packet.LinkUnusable {
		current = s.paths.lastRelay.from
	}
	if current != nil && rack.findMember(current) == nil {
		s.sendPathRequest(current, request)
	}
	if quality == packet.LinkGood && now.Sub(search.relay.receivedAt) < 2*s.device.Config.BFDInterval && !current.tunnel.isOverdue {
		return
	}
	search.candidates = slices.DeleteFunc(s.drawSample(search.candidates), func(r *remote) bool { return rack.findMember(r) != nil })
	for _, r := range search.candidates {
		if r != current {
			s.sendPathRequest(r, request)
		}
	}
}

func (s *Switch) sendPathRequest(r *remote, request *packet.Packet) {
	s.paths.probeCount++
	s.device.Counters.PathRequests++
	s.device.SendPacket(node.DataChannel, r.endpoint, request)
}

// receivePathRequest answers for the local link. If that is not good and the ingress has asked for a
// relay, it passes the request to the other members, once.
func (s *Switch) receivePathRequest(now fabric.Instant, sender *remote, p *packet.Packet) {
	rack := s.topology.racks.Get(p.Rack)
	if rack == nil {
		return
	}
	mayRelay, quality := p.IsRelayed && p.Ingress == sender.id && s.device.HasTable, s.getLinkQuality(now, rack.link)
	p.Sender, p.IsRelayed = s.device.Config.RouterID, false
	if rack.link != nil {
		p.Kind, p.Quality = packet.KindPathReply, quality
		s.device.SendPacket(node.DataChannel, sender.endpoint, p)
	}
	if !mayRelay || quality == packet.LinkGood {
		return
	}
	p.Kind, p.RelayedAt = packet.KindPathRequest, now
	for index := range rack.members {
		if r := rack.members[index].remote; r != s.topology.self && r != sender {
			s.device.SendPacket(node.DataChannel, r.endpoint, p)
		}
	}
}

// reportBadLink tells the sender of a frame for rack that the local link is not good. The attachment
// record may reach it late, or never.
func (s *Switch) reportBadLink(now fabric.Instant, sender *remote, rack fabric.RackID) {
	if l := s.findLink(rack); l != nil && !l.isGood() {
		s.device.SendPacket(node.DataChannel, sender.endpoint, &packet.Packet{
			Kind: packet.KindPathReply, Sender: s.device.Config.RouterID, Ingress: sender.id, Rack: rack, Quality: s.getLinkQuality(now, l),
		})
	}
}

// receivePathReply records an answer. A relay also passes it on, if it offers a path.
func (s *Switch) receivePathReply(now fabric.Instant, sender *remote, p *packet.Packet) {
	rack, isOwn := s.topology.racks.Get(p.Rack), p.Ingress == s.device.Config.RouterID
	answer := pathAnswer{from: sender, quality: p.Quality, requestedAt: p.RelayedAt, receivedAt: now}
	if isOwn {
		answer.requestedAt = p.RequestedAt
	}
	switch {
	case rack == nil || answer.requestedAt < 0 || answer.requestedAt > now:
		s.device.Drops[node.DropMalformed]++
		return
	case answer.requestedAt != 0:
		s.receiveEchoReply(now, sender, uint64(answer.requestedAt))
	}
	isUsable := s.getQuality(now, &answer) != packet.LinkUnusable
	switch {
	case !p.IsRelayed && rack.findMember(sender) != nil:
		s.paths.getOrCreateSearch(now, rack.id).mergeDirect(answer)
	case isOwn && isUsable:
		s.mergeRelay(now, s.paths.getOrCreateSearch(now, rack.id), answer)
	}
	s.held.hasNews = s.held.hasNews || isUsable
	if ingress := s.topology.remotes.Get(p.Ingress); ingress != nil && isUsable && !p.IsRelayed {
		p.Sender, p.IsRelayed = s.device.Config.RouterID, true
		s.device.SendPacket(node.DataChannel, ingress.endpoint, p)
	}
}

// mergeDirect takes a member's answer. One without a request has an unknown age, so it can only
// lower the quality.
func (search *pathSearch) mergeDirect(answer pathAnswer) {
	if answer.quality != packet.LinkGood {
		answer.avoidedUntil = answer.receivedAt.Add(avoidanceTime)
	}
	switch previous := search.findAnswer(answer.from); {
	case previous == nil:
		search.direct = append(search.direct, answer)
	case answer.requestedAt == 0:
		previous.quality, previous.avoidedUntil = min(previous.quality, answer.quality), answer.avoidedUntil
	case answer.requestedAt >= previous.requestedAt:
		*previous = answer
	}
}

// mergeRelay keeps the current relay until another offers a better link or answers later rounds.
func (s *Switch) mergeRelay(now fabric.Instant, search *pathSearch, answer pathAnswer) {
	current := &search.relay
	lead := answer.requestedAt.Sub(current.requestedAt)
	if answer.quality > s.getQuality(now, current) || answer.from == current.from && lead > 0 || lead > 2*s.device.Config.BFDInterval || current.from.tunnel.isOverdue {
		*current, s.paths.lastRelay = answer, answer
	}
}
