package paths

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
)

// pathState holds the searches of all racks.
type pathState struct {
	selector *Selector
	searches map[fabric.RackID]*pathSearch
	budget   roundBudget
	// lastRelay is the latest relayed answer for any rack.
	lastRelay pathAnswer
}

func (finder *pathState) getOrCreateSearch(now fabric.Instant, id fabric.RackID) *pathSearch {
	search := finder.searches[id]
	if search == nil {
		if finder.searches == nil {
			finder.searches = map[fabric.RackID]*pathSearch{}
		}
		search = &pathSearch{}
		finder.searches[id] = search
	}
	search.expiresAt = now.Add(tuning.PathHoldDown)
	return search
}

// AdvanceSearches renews the budget of requests, deletes the searches that have expired, and returns the next deadline.
func (s *Selector) AdvanceSearches(now fabric.Instant) fabric.Instant {
	s.losses.pollLossyLinks(now)
	state := &s.search
	if (len(state.searches) > 0 || len(state.budget.waiting) > 0) && now >= state.budget.intervalEnd {
		maps.DeleteFunc(state.searches, func(_ fabric.RackID, search *pathSearch) bool { return now >= search.expiresAt })
		s.search.renewBudget(now)
	}
	if len(state.budget.waiting) > 0 {
		return state.budget.intervalEnd
	}
	return fabric.Never
}

// probePaths starts a round of requests for rack if one is due, and returns the search.
func (finder *pathState) probePaths(now fabric.Instant, rack *Rack, p *packet.Packet, includesRelays bool) *pathSearch {
	// AnswerLifetime and MaxHoldTime do not grow with the BFD interval, so the spacing may not either.
	interval, search := min(finder.selector.Config.BFDInterval, config.DefaultBFDInterval), finder.getOrCreateSearch(now, rack.ID)
	isBroadcast, spacing := p.Kind == packet.KindBroadcast, interval*3/4
	if isBroadcast {
		spacing = BackgroundIntervals * interval
	} else if search.hasFailed(now) {
		spacing = 2 * interval
	}
	if search.pathlessSince == 0 || now.Sub(search.neededAt) > 2*spacing {
		search.pathlessSince = now
	}
	search.neededAt, search.hasFailedSinceLastPath = now, search.hasFailedSinceLastPath || search.hasFailed(now)
	if search.probedAt == 0 || now.Sub(search.probedAt) >= spacing {
		class := roundClass{vni: p.VNI, isBroadcast: isBroadcast, isUnheard: rack.isUnheard(), hasFailed: search.hasFailedSinceLastPath}
		finder.startRound(now, roundKey{rack, class}, round{neededAt: now, ingress: p.Ingress, includesRelays: includesRelays})
	}
	return search
}

// sendRound asks every member of rack, whatever its record says. It requires that rack has a search.
func (finder *pathState) sendRound(now fabric.Instant, rack *Rack, next round) {
	s := finder.selector
	interval, search := s.Config.BFDInterval, finder.searches[rack.ID]
	search.probedAt = now
	request := finder.makePathRequest(now, rack, next.includesRelays)
	for index := range rack.members {
		m := &rack.members[index]
		if m.remote == s.topology.self || m.id == next.ingress {
			continue
		}
		if m.state != fabric.LinkDown {
			// The answer counts as an echo, and its absence as a miss.
			s.echo.takeEchoToken(now, m.remote, interval*3/4, 0)
		}
		finder.sendPathRequest(m.remote, &request)
	}
	if request.IsRelayed {
		finder.probeRelays(now, rack, search, &request)
	}
}

// hasFailed reports whether requests have found no path for as long as a packet may be held.
func (search *pathSearch) hasFailed(now fabric.Instant) bool {
	return search.pathlessSince != 0 && now.Sub(search.pathlessSince) >= MaxHoldTime
}

// needsRelay is false while the only reason for doubt is that no reflector hears the members of rack.
// They then nearly always answer directly, and a relayed round costs ten times as much.
func (finder *pathState) needsRelay(now fabric.Instant, rack *Rack, search *pathSearch) bool {
	s := finder.selector
	return len(rack.members) == 0 || slices.ContainsFunc(rack.members, func(m member) bool {
		return m.remote.tunnel.hasMissed() || m.remote != s.topology.self && search.findAnswer(m.remote) != nil
	}) || search != nil && search.pathlessSince != 0 && now.Sub(search.pathlessSince) > s.DefaultRoundTrip+s.Config.BFDInterval
}

// probeRelays asks the relay that last worked, and unless that still answers for rack, a random sample.
func (finder *pathState) probeRelays(now fabric.Instant, rack *Rack, search *pathSearch, request *packet.Packet) {
	s := finder.selector
	current, quality := search.relay.from, s.getQuality(now, &search.relay)
	if quality == packet.LinkUnusable {
		current = finder.lastRelay.from
	}
	if current != nil && rack.findMember(current) == nil {
		finder.sendPathRequest(current, request)
	}
	if quality == packet.LinkGood && now.Sub(search.relay.receivedAt) < 2*s.Config.BFDInterval && !current.tunnel.hasMissed() {
		return
	}
	search.candidates = slices.DeleteFunc(s.isolationCheck.drawSample(search.candidates), func(r *Remote) bool { return rack.findMember(r) != nil })
	for _, r := range search.candidates {
		if r != current {
			finder.sendPathRequest(r, request)
		}
	}
}

func (finder *pathState) makePathRequest(now fabric.Instant, rack *Rack, includesRelays bool) packet.Packet {
	return packet.Packet{
		Kind: packet.KindPathRequest, Sender: finder.selector.Config.RouterID, Ingress: finder.selector.Config.RouterID, Rack: rack.ID, RequestedAt: now, IsRelayed: includesRelays,
	}
}

func (finder *pathState) sendPathRequest(r *Remote, request *packet.Packet) {
	finder.budget.requestCount++
	finder.selector.Counters.PathRequests++
	finder.selector.SendPacket(node.DataChannel, r.Endpoint, request)
}

// receivePathRequest answers for the local link. If that is not good and the ingress has asked for a
// relay, it passes the request to the other members, once.
func (finder *pathState) receivePathRequest(now fabric.Instant, sender *Remote, p *packet.Packet) {
	s := finder.selector
	rack := s.topology.racks.Get(p.Rack)
	if rack == nil {
		return
	}
	mayRelay, quality := p.IsRelayed && p.Ingress == sender.ID && s.HasTable, s.links.GetQuality(now, rack.Link)
	p.Sender, p.IsRelayed = s.Config.RouterID, false
	if rack.Link != nil {
		p.Kind, p.Quality, p.IsLossy = packet.KindPathReply, quality, rack.Link.IsLossy(now)
		s.SendPacket(node.DataChannel, sender.Endpoint, p)
	}
	if !mayRelay || quality == packet.LinkGood {
		return
	}
	p.Kind, p.RelayedAt = packet.KindPathRequest, now
	finder.relayPathRequest(rack, sender, p)
}

// relayPathRequest sends p to each member of rack but this switch and sender.
func (finder *pathState) relayPathRequest(rack *Rack, sender *Remote, p *packet.Packet) {
	for index := range rack.members {
		if r := rack.members[index].remote; r != finder.selector.topology.self && r != sender {
			finder.selector.SendPacket(node.DataChannel, r.Endpoint, p)
		}
	}
}

// ReportBadLink tells sender, from which p has come for the rack with id, that the local link is not good. The attachment
// record may reach it late, or never. No record shows a lossy link, so that is reported if steering cannot pass p to every sibling.
func (s *Selector) ReportBadLink(now fabric.Instant, sender *Remote, id fabric.RackID, p *packet.Packet) {
	l := s.links.Find(id)
	if l == nil {
		return
	}
	hasLoss := l.IsLossy(now)
	if !l.IsGood() || hasLoss && s.losses.isSteeredBySender(sender, id, p) {
		s.SendPacket(node.DataChannel, sender.Endpoint, &packet.Packet{
			Kind: packet.KindPathReply, Sender: s.Config.RouterID, Ingress: sender.ID, Rack: id, Quality: s.links.GetQuality(now, l), IsLossy: hasLoss,
		})
	}
}

// receivePathReply records an answer. A relay also passes it on, if it offers a path.
func (finder *pathState) receivePathReply(now fabric.Instant, sender *Remote, p *packet.Packet) {
	s := finder.selector
	if s.relayGatewayReply(p) {
		return
	}
	rack, isOwn := s.topology.racks.Get(p.Rack), p.Ingress == s.Config.RouterID
	answer := pathAnswer{from: sender, quality: p.Quality, requestedAt: p.RelayedAt, receivedAt: now, isRelayed: p.IsRelayed}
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
		s.losses.recordLoss(rack, sender, p.IsLossy || p.Quality == packet.LinkUnusable)
		// A reply that is only about a loss neither starts nor prolongs a search, which changes the choice of paths.
		if !isOwn || p.Quality != packet.LinkGood {
			finder.getOrCreateSearch(now, rack.ID).mergeDirect(answer)
		} else if search := finder.searches[rack.ID]; search != nil && answer.requestedAt != 0 {
			search.mergeDirect(answer)
		}
	case isOwn && isUsable:
		finder.mergeRelay(now, finder.getOrCreateSearch(now, rack.ID), answer)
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
		if answer.quality < previous.quality && search.relay.requestedAt <= answer.requestedAt {
			// The relay may have reported this link, and passes on no answer that it is unusable. Its next answer shows another.
			search.relay.quality = min(search.relay.quality, answer.quality)
		}
		*previous = answer
	}
}

// mergeRelay keeps the current relay until another offers a better link or answers later rounds.
func (finder *pathState) mergeRelay(now fabric.Instant, search *pathSearch, answer pathAnswer) {
	current := &search.relay
	lead := answer.requestedAt.Sub(current.requestedAt)
	if answer.quality > finder.selector.getQuality(now, current) || answer.from == current.from && lead > 0 || lead > 2*finder.selector.Config.BFDInterval || current.from.tunnel.hasMissed() {
		*current, finder.lastRelay = answer, answer
	}
}
