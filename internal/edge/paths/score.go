package paths

import (
	"math"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/bfd"
)

// Attachment records can be out of date, and say nothing about tunnels. So a switch that has no
// trusted next hop for a rack asks the rack's switches for the state of their links, directly and
// through relays (search.go). This file selects a path from the records and those answers.

const (
	// AnswerLifetime counts from the request. It is below the 500 ms after which a failed attachment
	// must be out of use. A flapping link may have failed already, so its answer counts for only one BFD detection time.
	AnswerLifetime = 400 * time.Millisecond
	// MaxHoldTime is how long a packet may wait for a path. A search that has found none by then has failed.
	MaxHoldTime = 500 * time.Millisecond
)

// pathAnswer is what one switch last reported about its way into a rack.
type pathAnswer struct {
	from                                  *Remote
	quality                               packet.LinkQuality
	requestedAt, receivedAt, avoidedUntil fabric.Instant
	// isRelayed means that from has passed on the answer of a member.
	isRelayed bool
}

// pathSearch is the soft state of one rack. It exists only during a failure that traffic has met.
type pathSearch struct {
	// direct has at most one answer per member of the rack.
	direct []pathAnswer
	relay  pathAnswer
	// candidates holds the relays that were last asked, and guessCount counts the frames that went to one unanswered.
	candidates []*Remote
	guessCount uint
	// pathlessSince is the start of the current series of frames without any path, or zero.
	pathlessSince fabric.Instant
	// neededAt is when a frame last asked for a round, and probedAt when one was last sent.
	neededAt, probedAt, expiresAt fabric.Instant
	// hasFailedSinceLastPath outlasts the pauses of the traffic that restart pathlessSince.
	hasFailedSinceLastPath bool
}

// findAnswer returns nil if search is nil or has no answer from r.
func (search *pathSearch) findAnswer(r *Remote) *pathAnswer {
	if search != nil {
		if index := slices.IndexFunc(search.direct, func(answer pathAnswer) bool { return answer.from == r }); index >= 0 {
			return &search.direct[index]
		}
	}
	return nil
}

// selectCandidate returns the relays that were last asked in turn, or else fallback. Between distant sites, their
// answers would take most of the failover deadline, and a tunnel that has missed an echo probably loses the frame.
func (search *pathSearch) selectCandidate(fallback Path) Path {
	for range search.candidates {
		search.guessCount++
		if r := search.candidates[search.guessCount%uint(len(search.candidates))]; r.IsReachable() && !r.tunnel.hasMissed() {
			return Path{Via: r, IsRelay: true}
		}
	}
	return fallback
}

// hasExpired lets a relayed answer count from its arrival, because it takes two round trips. The relay selects the
// attachment by its own answers, so that does not lengthen the use of a failed one.
func (answer *pathAnswer) hasExpired(now fabric.Instant) bool {
	if answer.isRelayed {
		return now.Sub(answer.receivedAt) >= AnswerLifetime || answer.receivedAt.Sub(answer.requestedAt) > 2*tuning.MaxRoundTrip
	}
	return now.Sub(answer.requestedAt) >= AnswerLifetime
}

// getQuality returns packet.LinkUnusable for a nil or expired answer.
func (s *Selector) getQuality(now fabric.Instant, answer *pathAnswer) packet.LinkQuality {
	if answer == nil || answer.hasExpired(now) ||
		answer.quality == packet.LinkFlapping && now.Sub(answer.requestedAt) >= bfd.DetectMultiplier*s.Config.BFDInterval {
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

// isAnswered reports whether the score follows from a PathReply, or from the switch's own link.
func (score pathScore) isAnswered() bool {
	return score != scoreOverdue && score != scoreStandby && score != scoreNextHop
}

// scoreQuality returns goodScore for a good link.
func scoreQuality(quality packet.LinkQuality, goodScore pathScore) pathScore {
	return [...]pathScore{
		packet.LinkUnusable: scoreNone, packet.LinkFlapping: scoreFlapping, packet.LinkSlow: scoreSlow,
		packet.LinkUnmeasured: scoreUnmeasured, packet.LinkGood: goodScore,
	}[quality]
}

func (s *Selector) scoreMember(now fabric.Instant, rack *Rack, m *member, search *pathSearch) pathScore {
	if m.remote == s.topology.self {
		return scoreQuality(s.links.GetQuality(now, rack.Link), scoreAnsweredNextHop)
	}
	answer := search.findAnswer(m.remote)
	quality, isAvoided := s.getQuality(now, answer), answer != nil && now < answer.avoidedUntil
	switch isOverdue := m.remote.tunnel.hasMissed(); {
	case isOverdue && m.isNextHop && !isAvoided && !m.remote.tunnel.hasFailed():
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

// Path is the next switch towards a rack. via is this switch for the local link, and nil if there is none.
type Path struct {
	Via     *Remote
	IsRelay bool
}

// SelectPath returns the best path for p. preferred, the choice by the records alone or nil, wins a tie.
func (s *Selector) SelectPath(now fabric.Instant, rack *Rack, p *packet.Packet, preferred *Remote) Path {
	search := s.search.searches[rack.ID]
	needsAnswer := s.needsAnswer(rack, p)
	if search == nil && !needsAnswer && s.isTrusted(rack, preferred) {
		return Path{Via: preferred}
	}
	var best Path
	bestScore, bestWeight, hasNextHop, flow := scoreNone, uint64(0), false, packet.HashFlow(p.Frame)
	for index := range rack.members {
		m := &rack.members[index]
		if m.id == p.Ingress && m.remote != s.topology.self {
			continue
		}
		score, weight := s.scoreMember(now, rack, m, search), ComputeFlowWeight(flow, m.id)
		if m.remote == preferred {
			weight = math.MaxUint64
		}
		if score > bestScore || score == bestScore && score != scoreNone && weight > bestWeight {
			best.Via, bestScore, bestWeight = m.remote, score, weight
		}
		hasNextHop = hasNextHop || score == scoreNextHop || score == scoreAnsweredNextHop
	}
	isIngress := p.Ingress == s.Config.RouterID
	if isIngress && search != nil && scoreQuality(s.getQuality(now, &search.relay), scoreRelayed) > bestScore && !search.relay.from.tunnel.hasMissed() {
		best = Path{Via: search.relay.from, IsRelay: true}
	}
	// If a partition has caused a missed echo, failing over one switch at a time would take too long.
	hasNewMiss := preferred != nil && preferred.tunnel.hasMissed() && !preferred.tunnel.hasFailed()
	if !hasNextHop || hasNewMiss || needsAnswer {
		search = s.search.probePaths(now, rack, p, isIngress && (hasNewMiss || bestScore < scoreAnswered && s.search.needsRelay(now, rack, search)))
	}
	if needsAnswer && !bestScore.isAnswered() && !s.HasSearchFailed(now, rack) {
		return Path{}
	}
	if search != nil && best.Via != nil {
		search.pathlessSince, search.hasFailedSinceLastPath = 0, false
	}
	if isIngress && bestScore <= scoreOverdue && !best.IsRelay && s.mayGuessRelay(now, rack) {
		return Path{Via: s.search.lastRelay.from, IsRelay: true}
	}
	if isIngress && search != nil && !best.IsRelay {
		// The other next hop may be behind the same partition. If it is distant, its own miss would come too late.
		isPathUnverified := bestScore == scoreNextHop && hasNewMiss && s.echo.getRoundTrip(best.Via) > 2*s.Config.BFDInterval
		if bestScore == scoreOverdue || isPathUnverified && s.Random.IntN(2) == 0 {
			return search.selectCandidate(best)
		}
	}
	return best
}

// needsAnswer reports whether p may take its only redirection just to a member that has answered. Without reflectors the
// records are stale, so that holds whenever there is a choice. The own link is one while it has carrier.
func (s *Selector) needsAnswer(rack *Rack, p *packet.Packet) bool {
	if s.IsOnline || p.Ingress == s.Config.RouterID {
		return false
	}
	candidateCount := 0
	for index := range rack.members {
		if m := &rack.members[index]; m.id != p.Ingress && (m.remote != s.topology.self || rack.Link != nil && rack.Link.HasCarrier()) {
			candidateCount++
		}
	}
	return candidateCount > 1
}

// isTrusted reports whether r, which the records select for rack, gives no reason for doubt.
func (s *Selector) isTrusted(rack *Rack, r *Remote) bool {
	if r == s.topology.self {
		return rack.Link.IsGood()
	}
	return r != nil && !r.tunnel.hasMissed() && (r.IsReachable() || r.tunnel.isVerified)
}

// mayGuessRelay reports whether a frame for rack should take the last relay of any rack, because a tunnel
// has failed. One partition usually affects many racks, and waiting for a reply costs two round trips.
func (s *Selector) mayGuessRelay(now fabric.Instant, rack *Rack) bool {
	last := &s.search.lastRelay
	return s.getQuality(now, last) == packet.LinkGood && !last.from.tunnel.hasMissed() && rack.findMember(last.from) == nil &&
		slices.ContainsFunc(rack.members, func(m member) bool { return m.remote.tunnel.hasMissed() })
}

// forgetAnswer discards what r has reported about rack, because a newer record supersedes it.
func (s *Selector) forgetAnswer(rack *Rack, r *Remote) {
	if search := s.search.searches[rack.ID]; search != nil {
		search.direct = slices.DeleteFunc(search.direct, func(answer pathAnswer) bool { return answer.from == r })
	}
}
