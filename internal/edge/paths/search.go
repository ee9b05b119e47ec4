package paths

import (
	"maps"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/tuning"
)

const (
	// probeBudget bounds the path requests that a switch originates per BFD interval. A broadcast can
	// lack a path to hundreds of racks, so broadcasts may use only half of it.
	probeBudget = 128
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
	search.expiresAt = now.Add(tuning.PathHoldDown)
	return search
}

// ExpireSearches also renews the budget.
func (s *Selector) ExpireSearches(now fabric.Instant) {
	if state := &s.search; len(state.searches) > 0 && now >= state.intervalEnd {
		state.probeCount, state.intervalEnd = 0, now.Add(s.Config.BFDInterval)
		maps.DeleteFunc(state.searches, func(_ fabric.RackID, search *pathSearch) bool { return now >= search.expiresAt })
	}
}

// probePaths sends a round of requests for rack, if one is due and the budget allows it. It asks every
// member, whatever its record says. It returns the search, which may be nil.
func (s *Selector) probePaths(now fabric.Instant, rack *Rack, p *packet.Packet, includesRelays bool) *pathSearch {
	interval, search := s.Config.BFDInterval, s.search.searches[rack.ID]
	spacing, budget := interval*3/4, probeBudget
	if p.Kind == packet.KindBroadcast {
		spacing, budget = BackgroundIntervals*interval, probeBudget/2
	} else if search != nil && search.hasFailed(now) {
		spacing = 2 * interval
	}
	if search != nil && now.Sub(search.probedAt) < spacing || s.search.probeCount >= budget {
		return search
	}
	search = s.search.getOrCreateSearch(now, rack.ID)
	if search.pathlessSince == 0 || now.Sub(search.probedAt) > 2*spacing {
		search.pathlessSince = now
	}
	search.probedAt = now
	request := packet.Packet{
		Kind: packet.KindPathRequest, Sender: s.Config.RouterID, Ingress: s.Config.RouterID, Rack: rack.ID, RequestedAt: now,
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
	return search.pathlessSince != 0 && now.Sub(search.pathlessSince) >= MaxHoldTime
}

// needsRelay is false while the only reason for doubt is that no reflector hears the members of rack.
// They then nearly always answer directly, and a relayed round costs ten times as much.
func (s *Selector) needsRelay(now fabric.Instant, rack *Rack, search *pathSearch) bool {
	return len(rack.members) == 0 || slices.ContainsFunc(rack.members, func(m member) bool {
		return m.remote.tunnel.hasMissed() || m.remote != s.topology.self && search.findAnswer(m.remote) != nil
	}) || search != nil && search.pathlessSince != 0 && now.Sub(search.pathlessSince) > s.DefaultRoundTrip+s.Config.BFDInterval
}

// probeRelays asks the relay that last worked, and unless that still answers for rack, a random sample.
func (s *Selector) probeRelays(now fabric.Instant, rack *Rack, search *pathSearch, request *packet.Packet) {
	current, quality := search.relay.from, s.getQuality(now, &search.relay)
	if quality == packet.LinkUnusable {
		current = s.search.lastRelay.from
	}
	if current != nil && rack.findMember(current) == nil {
		s.sendPathRequest(current, request)
	}
	if quality == packet.LinkGood && now.Sub(search.relay.receivedAt) < 2*s.Config.BFDInterval && !current.tunnel.hasMissed() {
		return
	}
	search.candidates = slices.DeleteFunc(s.drawSample(search.candidates), func(r *Remote) bool { return rack.findMember(r) != nil })
	for _, r := range search.candidates {
		if r != current {
			s.sendPathRequest(r, request)
		}
	}
}

func (s *Selector) sendPathRequest(r *Remote, request *packet.Packet) {
	s.search.probeCount++
	s.Counters.PathRequests++
	s.SendPacket(node.DataChannel, r.Endpoint, request)
}

// receivePathRequest answers for the local link. If that is not good and the ingress has asked for a
// relay, it passes the request to the other members, once.
func (s *Selector) receivePathRequest(now fabric.Instant, sender *Remote, p *packet.Packet) {
	rack := s.topology.racks.Get(p.Rack)
	if rack == nil {
		return
	}
	mayRelay, quality := p.IsRelayed && p.Ingress == sender.ID && s.HasTable, s.links.GetQuality(now, rack.Link)
	p.Sender, p.IsRelayed = s.Config.RouterID, false
	if rack.Link != nil {
		p.Kind, p.Quality = packet.KindPathReply, quality
		s.SendPacket(node.DataChannel, sender.Endpoint, p)
	}
	if !mayRelay || quality == packet.LinkGood {
		return
	}
	p.Kind, p.RelayedAt = packet.KindPathRequest, now
	for index := range rack.members {
		if r := rack.members[index].remote; r != s.topology.self && r != sender {
			s.SendPacket(node.DataChannel, r.Endpoint, p)
		}
	}
}

// ReportBadLink tells the sender of a frame for rack that the local link is not good. The attachment
// record may reach it late, or never.
func (s *Selector) ReportBadLink(now fabric.Instant, sender *Remote, rack fabric.RackID) {
	if l := s.links.Find(rack); l != nil && !l.IsGood() {
		s.SendPacket(node.DataChannel, sender.Endpoint, &packet.Packet{
			Kind: packet.KindPathReply, Sender: s.Config.RouterID, Ingress: sender.ID, Rack: rack, Quality: s.links.GetQuality(now, l),
		})
	}
}

// receivePathReply records an answer. A relay also passes it on, if it offers a path.
func (s *Selector) receivePathReply(now fabric.Instant, sender *Remote, p *packet.Packet) {
	rack, isOwn := s.topology.racks.Get(p.Rack), p.Ingress == s.Config.RouterID
	answer := pathAnswer{from: sender, quality: p.Quality, requestedAt: p.RelayedAt, receivedAt: now}
	if isOwn {
		answer.requestedAt = p.RequestedAt
	}
	switch {
	case rack == nil || answer.requestedAt < 0 || answer.requestedAt > now:
		s.Drops[node.DropMalformed]++
		return
	case answer.requestedAt != 0:
		s.ReceiveEchoReply(now, sender, uint64(answer.requestedAt))
	}
	isUsable := s.getQuality(now, &answer) != packet.LinkUnusable
	switch {
	case !p.IsRelayed && rack.findMember(sender) != nil:
		s.search.getOrCreateSearch(now, rack.ID).mergeDirect(answer)
	case isOwn && isUsable:
		s.mergeRelay(now, s.search.getOrCreateSearch(now, rack.ID), answer)
	}
	s.hasNewPath = s.hasNewPath || isUsable
	if ingress := s.topology.remotes.Get(p.Ingress); ingress != nil && isUsable && !p.IsRelayed {
		p.Sender, p.IsRelayed = s.Config.RouterID, true
		s.SendPacket(node.DataChannel, ingress.Endpoint, p)
	}
}

// mergeDirect takes a member's answer. One without a request has an unknown age, so it can only
// lower the quality.
func (search *pathSearch) mergeDirect(answer pathAnswer) {
	if answer.quality != packet.LinkGood {
		answer.avoidedUntil = answer.receivedAt.Add(tuning.PathHoldDown)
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
func (s *Selector) mergeRelay(now fabric.Instant, search *pathSearch, answer pathAnswer) {
	current := &search.relay
	lead := answer.requestedAt.Sub(current.requestedAt)
	if answer.quality > s.getQuality(now, current) || answer.from == current.from && lead > 0 || lead > 2*s.Config.BFDInterval || current.from.tunnel.hasMissed() {
		*current, s.search.lastRelay = answer, answer
	}
}
