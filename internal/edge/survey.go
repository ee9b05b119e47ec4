package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

const (
	// sampleSize is the number of witnesses of a survey, and of relays in one round of a path search.
	sampleSize = 8
	// surveyIntervals spaces the background echoes, and the surveys that no failed tunnel has caused.
	surveyIntervals = 5
	// alertSpacing is the minimum time between two alerts to the siblings.
	alertSpacing = 2 * time.Second
)

// reach is the share of a survey's witnesses that answered. Racks rank their links by it.
type reach uint8

const (
	reachTwoThirds reach = iota
	reachHalf
	reachThird
	reachSome
	reachNone
)

// survey decides whether a missed echo is this switch's own fault. It asks a random sample of all
// switches, because one answer would not do: a few switches can be cut off together.
type survey struct {
	// silent holds the witnesses that have not answered. The survey runs until two thirds of
	// witnessCount have.
	silent       []*remote
	witnessCount int
	isRunning    bool
	round        int
	// startedAt is the start of the latest survey, and dueAt its next step.
	startedAt, dueAt fabric.Instant
	// backgroundAt is the next echo of a switch that may be idle. backgroundDeadline is zero once
	// any switch has answered since.
	backgroundAt, backgroundDeadline fabric.Instant
	// missedAt is when a tunnel last missed an echo, and alertedAt when the siblings were last told.
	missedAt, alertedAt fabric.Instant
	// hasAnswer tells whether any switch has answered since startedAt.
	hasAnswer bool
	// reach improves with each answer, and worsens only at the end of a survey.
	reach reach
}

func (v *survey) isMinority() bool { return v.reach > reachHalf }

func (v *survey) isIsolated() bool { return v.reach == reachNone }

// measureReach returns the result of the answers so far.
func (v *survey) measureReach() reach {
	switch answerCount := v.witnessCount - len(v.silent); {
	case 3*answerCount >= 2*v.witnessCount:
		return reachTwoThirds
	case 2*answerCount >= v.witnessCount:
		return reachHalf
	case 3*answerCount >= v.witnessCount:
		return reachThird
	case v.hasAnswer:
		return reachSome
	}
	return reachNone
}

func (v *survey) countAnswer(r *remote, sentAt fabric.Instant) {
	v.backgroundDeadline = 0
	if sentAt < v.startedAt {
		return
	}
	v.hasAnswer = true
	if index := slices.Index(v.silent, r); index >= 0 {
		v.silent = slices.Delete(v.silent, index, index+1)
	}
	measured := v.measureReach()
	v.reach, v.isRunning = min(v.reach, measured), v.isRunning && measured != reachTwoThirds
}

// isRetired reports whether every link of the switch has been removed, so that its silence means nothing.
func (r *remote) isRetired() bool { return len(r.racks) == 0 && r.endpoint.Port != 0 }

// drawSample overwrites buffer with up to sampleSize other switches, by Floyd's algorithm.
func (s *Switch) drawSample(buffer []*remote) []*remote {
	sample, remotes := buffer[:0], s.topology.remoteList
	if slices.ContainsFunc(remotes, (*remote).isRetired) {
		remotes = slices.DeleteFunc(slices.Clone(remotes), (*remote).isRetired)
	}
	for limit := max(0, len(remotes)-sampleSize); limit < len(remotes); limit++ {
		drawn := remotes[s.device.Random.IntN(limit+1)]
		if slices.Contains(sample, drawn) {
			drawn = remotes[limit]
		}
		sample = append(sample, drawn)
	}
	return slices.DeleteFunc(sample, func(r *remote) bool { return r.endpoint.Port == 0 })
}

// startSurvey does nothing while a survey runs.
func (s *Switch) startSurvey(now fabric.Instant) {
	v := &s.survey
	if v.isRunning {
		return
	}
	v.silent = s.drawSample(v.silent)
	if !slices.ContainsFunc(s.topology.remoteList, func(r *remote) bool { return len(r.racks) > 0 && r.endpoint.Port != 0 }) {
		v.reach = reachTwoThirds
	}
	v.witnessCount, v.isRunning, v.hasAnswer, v.round, v.startedAt, v.dueAt = len(v.silent), len(v.silent) > 0, false, 0, now, now
}

func (s *Switch) advanceSurvey(now fabric.Instant, allowance bfd.Allowance) fabric.Instant {
	v, interval := &s.survey, s.device.Config.BFDInterval
	if now >= v.backgroundAt {
		v.backgroundAt = now.Add(surveyIntervals * interval)
		if witness := s.drawWitness(true); witness != nil && !s.topology.hasView() {
			s.requestEcho(now, witness, interval)
		} else if witness != nil {
			// Both ends read this exchange on their own ticks, so it wakes nobody.
			s.sendEchoRequest(node.LivenessChannel, witness, uint64(now))
			v.backgroundDeadline = now.Add(s.device.DefaultRoundTrip + 2*interval + allowance.Slack)
		}
	}
	isDemoted := v.isMinority() || v.reach != reachTwoThirds && !s.device.IsServing
	if v.backgroundDeadline != 0 && now >= v.backgroundDeadline && !allowance.ShouldDefer(now, v.backgroundDeadline) || isDemoted && now.Sub(v.startedAt) >= surveyIntervals*interval {
		v.backgroundDeadline = 0
		s.startSurvey(now)
	}
	s.alertSiblings(now, allowance)
	switch {
	case !v.isRunning:
		return fabric.Never
	case now < v.dueAt:
	case v.round < bfd.DetectMultiplier:
		for _, witness := range v.silent {
			s.sendEchoRequest(node.DataChannel, witness, uint64(now))
		}
		if v.round++; v.round < bfd.DetectMultiplier {
			v.dueAt = now.Add(interval * 3 / 4)
		} else {
			v.dueAt = now.Add(s.device.DefaultRoundTrip + interval/2 + allowance.Slack)
		}
	case allowance.ShouldDefer(now, v.dueAt):
		return allowance.GetReviewAt(now, v.dueAt)
	case now < allowance.Until:
		v.dueAt = allowance.Until
	default:
		v.reach, v.isRunning = v.measureReach(), false
		return fabric.Never
	}
	return v.dueAt
}

// requestSurvey starts a survey unless the last one is recent.
func (s *Switch) requestSurvey(now fabric.Instant) {
	if now.Sub(s.survey.startedAt) >= surveyIntervals*s.device.Config.BFDInterval {
		s.startSurvey(now)
	}
}

// alertSiblings makes the other switches of this one's racks survey too, as soon as this survey is
// likely to fail. The racks are about to move their flows to them, and they may be cut off as well.
// Only a switch whose own traffic has missed an echo alerts, so an alert causes no other.
func (s *Switch) alertSiblings(now fabric.Instant, allowance bfd.Allowance) {
	v := &s.survey
	dueAt := v.startedAt.Add(s.device.DefaultRoundTrip + s.device.Config.BFDInterval/4 + allowance.Slack)
	if !v.isRunning || now < dueAt || v.missedAt < v.startedAt || v.isMinority() || v.measureReach() <= reachHalf ||
		v.alertedAt != 0 && now.Sub(v.alertedAt) < alertSpacing || allowance.ShouldDefer(now, dueAt) {
		return
	}
	v.alertedAt = now
	alerted := []*remote{s.topology.self}
	for _, l := range s.links {
		for index := range l.rack.members {
			if r := l.rack.members[index].remote; !slices.Contains(alerted, r) {
				alerted = append(alerted, r)
				s.device.SendPacket(node.DataChannel, r.endpoint, &packet.Packet{Kind: packet.KindEchoRequest, Sender: s.device.Config.RouterID, IsAlert: true})
			}
		}
	}
}

// drawWitness returns a random reachable switch, from those that share a rack with this one if
// preferSibling is set and the draw finds one, or nil.
func (s *Switch) drawWitness(preferSibling bool) *remote {
	if preferSibling && len(s.links) > 0 {
		members := s.links[s.device.Random.IntN(len(s.links))].rack.members
		for index, offset := 0, s.device.Random.IntN(len(members)); index < len(members); index++ {
			if r := members[(index+offset)%len(members)].remote; r != s.topology.self && r.isReachable {
				return r
			}
		}
	}
	remotes := s.topology.remoteList
	for index, offset := 0, s.device.Random.IntN(len(remotes)+1); index < len(remotes); index++ {
		if r := remotes[(index+offset)%len(remotes)]; r.isReachable && r.endpoint.Port != 0 {
			return r
		}
	}
	return nil
}
