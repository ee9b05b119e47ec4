package edge

import (
	"math"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// Attachment records can be out of date, and say nothing about tunnels. So a switch that has no
// trusted next hop for a rack asks the rack's switches for the state of their links, directly and
// through relays (pathprobe.go). This file selects a path from the records and those answers.

const (
	// answerLifetime counts from the request. It is below the 500 ms after which a failed attachment
	// must be out of use, as is the sum of flappingAnswerIntervals and flappingIntervals.
	answerLifetime          = 400 * time.Millisecond
	flappingAnswerIntervals = 3
	// avoidanceTime is how long a next hop is not trusted after it has reported a bad link.
	avoidanceTime = time.Second
)

// pathAnswer is what one switch last reported about its way into a rack.
type pathAnswer struct {
	from                                  *remote
	quality                               packet.LinkQuality
	requestedAt, receivedAt, avoidedUntil fabric.Instant
}

// pathSearch is the soft state of one rack. It exists only during a failure that traffic has met.
type pathSearch struct {
	// direct has at most one answer per member of the rack.
	direct []pathAnswer
	relay  pathAnswer
	// candidates holds the relays that were last asked, and guessCount counts the frames that went to one unanswered.
	candidates []*remote
	guessCount uint
	// pathlessSince is the start of the current series of requests without any path, or zero.
	pathlessSince       fabric.Instant
	probedAt, expiresAt fabric.Instant
}

// findAnswer returns nil if search is nil or has no answer from r.
func (search *pathSearch) findAnswer(r *remote) *pathAnswer {
	if search != nil {
		if index := slices.IndexFunc(search.direct, func(answer pathAnswer) bool { return answer.from == r }); index >= 0 {
			return &search.direct[index]
		}
	}
	return nil
}

// selectCandidate returns the relays that were last asked in turn, or else fallback. Between distant sites, their
// answers would take most of the failover deadline, and a tunnel that has missed an echo probably loses the frame.
func (search *pathSearch) selectCandidate(fallback path) path {
	for range search.candidates {
		search.guessCount++
		if r := search.candidates[search.guessCount%uint(len(search.candidates))]; r.isReachable && !r.tunnel.isOverdue {
			return path{via: r, isRelay: true}
		}
	}
	return fallback
}

// getQuality returns packet.LinkUnusable for a nil or expired answer.
func (s *Switch) getQuality(now fabric.Instant, answer *pathAnswer) packet.LinkQuality {
	if answer == nil || now.Sub(answer.requestedAt) >= answerLifetime ||
		answer.quality == packet.LinkFlapping && now.Sub(answer.requestedAt) >= flappingAnswerIntervals*s.device.Config.BFDInterval {
		return packet.LinkUnusable
	}
	return answer.quality
}

// pathScore orders the paths into a rack.
type pathScore uint8

const (
	scoreNone pathScore = iota
	// scoreOverdue is a next hop that has missed an echo.
	scoreOverdue
	scoreFlapping
	scoreSlow
	scoreUnmeasured
	// scoreStandby is a member that the records rank below the next hops, and that has not answered.
	scoreStandby
	scoreRelayed
	scoreNextHop
	scoreAnswered
	scoreAnsweredNextHop
)

// scoreQuality returns goodScore for a good link.
func scoreQuality(quality packet.LinkQuality, goodScore pathScore) pathScore {
	return [...]pathScore{
		packet.LinkUnusable: scoreNone, packet.LinkFlapping: scoreFlapping, packet.LinkSlow: scoreSlow,
		packet.LinkUnmeasured: scoreUnmeasured, packet.LinkGood: goodScore,
	}[quality]
}

func (s *Switch) scoreMember(now fabric.Instant, rack *ethernetSegment, m *member, search *pathSearch) pathScore {
	if m.remote == s.topology.self {
		return scoreQuality(s.getLinkQuality(now, rack.link), scoreAnsweredNextHop)
	}
	answer := search.findAnswer(m.remote)
	quality, isAvoided := s.getQuality(now, answer), answer != nil && now < answer.avoidedUntil
	switch isOverdue := m.remote.tunnel.isOverdue; {
	case isOverdue && m.isNextHop && !isAvoided:
		return scoreOverdue
	case isOverdue:
		return scoreNone
	case isAvoided:
		return scoreQuality(quality, scoreAnswered)
	case m.isNextHop && quality == packet.LinkGood:
		return scoreAnsweredNextHop
	case m.isNextHop:
		return scoreNextHop
	case quality == packet.LinkGood:
		return scoreAnswered
	case m.getRank() >= rankStandby:
		return scoreStandby
	}
	return scoreNone
}

// path is the next switch towards a rack. via is topology.self for the local link, and nil if there is none.
type path struct {
	via     *remote
	isRelay bool
}

// selectPath returns the best path for p. preferred, the choice by the records alone or nil, wins a tie.
// isRetry marks a held packet, which starts no search for relays.
func (s *Switch) selectPath(now fabric.Instant, rack *ethernetSegment, p *packet.Packet, preferred *remote, isRetry bool) path {
	search := s.paths.searches[rack.id]
	if search == nil && s.isTrusted(rack, preferred) {
		return path{via: preferred}
	}
	var best path
	bestScore, bestWeight, hasNextHop, flow := scoreNone, uint64(0), false, packet.HashFlow(p.Frame)
	for index := range rack.members {
		m := &rack.members[index]
		if m.id == p.Ingress && m.remote != s.topology.self {
			continue
		}
		score, weight := s.scoreMember(now, rack, m, search), computeFlowWeight(flow, m.id)
		if m.remote == preferred {
			weight = math.MaxUint64
		}
		if score > bestScore || score == bestScore && score != scoreNone && weight > bestWeight {
			best.via, bestScore, bestWeight = m.remote, score, weight
		}
		hasNextHop = hasNextHop || score == scoreNextHop || score == scoreAnsweredNextHop
	}
	isIngress := p.Ingress == s.device.Config.RouterID
	if isIngress && search != nil && scoreQuality(s.getQuality(now, &search.relay), scoreRelayed) > bestScore && !search.relay.from.tunnel.isOverdue {
		best = path{via: search.relay.from, isRelay: true}
	}
	// If a partition has caused a missed echo, failing over one switch at a time would take too long.
	hasNewMiss := preferred != nil && preferred.tunnel.isOverdue && !preferred.tunnel.isFailed
	if !hasNextHop || hasNewMiss {
		search = s.probePaths(now, rack, p, isIngress && !isRetry && (hasNewMiss || bestScore < scoreAnswered && s.needsRelay(now, rack, search)))
	}
	if search != nil && best.via != nil {
		search.pathlessSince = 0
	}
	if isIngress && bestScore <= scoreOverdue && !best.isRelay && s.mayGuessRelay(now, rack) {
		return path{via: s.paths.lastRelay.from, isRelay: true}
	}
	if isIngress && search != nil && !best.isRelay {
		// The other next hop may be behind the same partition. If it is distant, its own miss would come too late.
		isPathUnverified := bestScore == scoreNextHop && hasNewMiss && s.getRoundTrip(best.via) > 2*s.device.Config.BFDInterval
		if bestScore == scoreOverdue || isPathUnverified && s.device.Random.IntN(2) == 0 {
			return search.selectCandidate(best)
		}
	}
	return best
}

// isTrusted reports whether r, which the records select for rack, gives no reason for doubt.
func (s *Switch) isTrusted(rack *ethernetSegment, r *remote) bool {
	if r == s.topology.self {
		return rack.link.isGood()
	}
	return r != nil && !r.tunnel.isOverdue && (r.isReachable || r.tunnel.isVerified)
}

// mayGuessRelay reports whether a frame for rack should take the last relay of any rack, because a tunnel
// has failed. One partition usually affects many racks, and waiting for a reply costs two round trips.
func (s *Switch) mayGuessRelay(now fabric.Instant, rack *ethernetSegment) bool {
	last := &s.paths.lastRelay
	return s.getQuality(now, last) == packet.LinkGood && !last.from.tunnel.isOverdue && rack.findMember(last.from) == nil &&
		slices.ContainsFunc(rack.members, func(m member) bool { return m.remote.tunnel.isOverdue })
}

// computeFlowWeight is the rendezvous hash of a flow, by which the loss of a switch moves no other flow.
func computeFlowWeight(flow uint64, id fabric.RouterID) uint64 { return packet.Mix(flow ^ uint64(id)) }

// forgetAnswer discards what r has reported about rack, because a newer record supersedes it.
func (s *Switch) forgetAnswer(rack *ethernetSegment, r *remote) {
	if search := s.paths.searches[rack.id]; search != nil {
		search.direct = slices.DeleteFunc(search.direct, func(answer pathAnswer) bool { return answer.from == r })
	}
}
