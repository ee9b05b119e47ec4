package paths

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/link/bfd"
)

const (
	// sampleSize is the number of witnesses of an isolation check, and of relays in one round of a path search.
	sampleSize = 8
	// BackgroundIntervals spaces, in BFD intervals, the tests that no unicast frame waits for: background echoes, isolation checks
	// that no failed tunnel has caused, and those for broadcasts, each of which can reach every switch.
	BackgroundIntervals = 5
)

// isolationCheck decides whether a missed echo is this switch's own fault. It asks a random sample of all
// switches, because one answer would not do: a few switches can be cut off together.
type isolationCheck struct {
	// silent holds the witnesses that have not answered. The check runs until two thirds of
	// witnessCount have.
	silent       []*Remote
	witnessCount int
	isRunning    bool
	round        int
	// startedAt is the start of the latest isolation check, and dueAt its next step.
	startedAt, dueAt fabric.Instant
	// backgroundAt is the next echo of a switch that may be idle. backgroundDeadline is zero once
	// any switch has answered since.
	backgroundAt, backgroundDeadline fabric.Instant
	// missedAt is when a tunnel last missed an echo, and alertedAt when the siblings were last told.
	missedAt, alertedAt fabric.Instant
	// hasAnswer tells whether any switch has answered since startedAt.
	hasAnswer bool
	// reach improves with each answer, and worsens only at the end of an isolation check.
	reach links.Reach
}

// measureReach returns the result of the answers so far.
func (v *isolationCheck) measureReach() links.Reach {
	switch answerCount := v.witnessCount - len(v.silent); {
	case 3*answerCount >= 2*v.witnessCount:
		return links.ReachTwoThirds
	case 2*answerCount >= v.witnessCount:
		return links.ReachHalf
	case 3*answerCount >= v.witnessCount:
		return links.ReachThird
	case v.hasAnswer:
		return links.ReachSome
	}
	return links.ReachNone
}

func (v *isolationCheck) countAnswer(r *Remote, sentAt fabric.Instant) {
	v.backgroundDeadline = 0
	if sentAt < v.startedAt {
		return
	}
	v.hasAnswer = true
	if index := slices.Index(v.silent, r); index >= 0 {
		v.silent = slices.Delete(v.silent, index, index+1)
	}
	measured := v.measureReach()
	v.reach, v.isRunning = min(v.reach, measured), v.isRunning && measured != links.ReachTwoThirds
}

// countHandshakes takes the reply to a hello for the answer of its witness. Most witnesses have no session, and their
// echoes would need two round trips, which is longer than the isolation check waits.
func (s *Selector) countHandshakes() {
	v := &s.isolationCheck
	for index := len(v.silent) - 1; index >= 0 && v.isRunning && s.Sealing != nil; index-- {
		if witness := v.silent[index]; s.Sealing.GetHandshakeTime(witness.Endpoint) > v.startedAt {
			v.countAnswer(witness, v.startedAt)
		}
	}
}

// isRetired reports whether every link of the switch has been removed, so that its silence means nothing.
func (r *Remote) isRetired() bool { return len(r.racks) == 0 && r.Endpoint.Port != 0 }

// drawSample overwrites buffer with up to sampleSize other switches, by Floyd's algorithm.
func (s *Selector) drawSample(buffer []*Remote) []*Remote {
	sample, remotes := buffer[:0], s.topology.remoteList
	if slices.ContainsFunc(remotes, (*Remote).isRetired) {
		remotes = slices.DeleteFunc(slices.Clone(remotes), (*Remote).isRetired)
	}
	for limit := max(0, len(remotes)-sampleSize); limit < len(remotes); limit++ {
		drawn := remotes[s.Random.IntN(limit+1)]
		if slices.Contains(sample, drawn) {
			drawn = remotes[limit]
		}
		sample = append(sample, drawn)
	}
	return slices.DeleteFunc(sample, func(r *Remote) bool { return r.Endpoint.Port == 0 })
}

// startIsolationCheck does nothing while an isolation check runs.
func (s *Selector) startIsolationCheck(now fabric.Instant) {
	v := &s.isolationCheck
	if v.isRunning {
		return
	}
	v.silent = s.drawSample(v.silent)
	if !slices.ContainsFunc(s.topology.remoteList, func(r *Remote) bool { return len(r.racks) > 0 && r.Endpoint.Port != 0 }) {
		v.reach = links.ReachTwoThirds
	}
	v.witnessCount, v.isRunning, v.hasAnswer, v.round, v.startedAt, v.dueAt = len(v.silent), len(v.silent) > 0, false, 0, now, now
}

func (s *Selector) advanceIsolationCheck(now fabric.Instant, gracePeriod bfd.GracePeriod) fabric.Instant {
	v, interval := &s.isolationCheck, s.Config.BFDInterval
	if now >= v.backgroundAt {
		v.backgroundAt = now.Add(BackgroundIntervals * interval)
		if witness := s.drawWitness(true); witness != nil && !s.topology.hasView {
			s.RequestEcho(now, witness, interval)
		} else if witness != nil {
			// Both ends read this exchange on their own ticks, so it wakes nobody.
			s.sendEchoRequest(node.LivenessChannel, witness, uint64(now))
			v.backgroundDeadline = now.Add(s.DefaultRoundTrip + 2*interval + gracePeriod.Slack)
		}
	}
	s.countHandshakes()
	isDemoted := v.reach.IsMinority() || v.reach != links.ReachTwoThirds && !s.IsServing
	if v.backgroundDeadline != 0 && now >= v.backgroundDeadline && !gracePeriod.ShouldDefer(now, v.backgroundDeadline) || isDemoted && now.Sub(v.startedAt) >= BackgroundIntervals*interval {
		v.backgroundDeadline = 0
		s.startIsolationCheck(now)
	}
	s.alertSiblings(now, gracePeriod)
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
			v.dueAt = now.Add(s.DefaultRoundTrip + interval/2 + gracePeriod.Slack)
		}
	case gracePeriod.ShouldDefer(now, v.dueAt):
		return gracePeriod.GetReviewAt(now, v.dueAt)
	case now < gracePeriod.Until:
		v.dueAt = gracePeriod.Until
	default:
		v.reach, v.isRunning = v.measureReach(), false
		return fabric.Never
	}
	return v.dueAt
}

// requestIsolationCheck starts an isolation check unless the last one is recent.
func (s *Selector) requestIsolationCheck(now fabric.Instant) {
	if now.Sub(s.isolationCheck.startedAt) >= BackgroundIntervals*s.Config.BFDInterval {
		s.startIsolationCheck(now)
	}
}

// alertSiblings makes the other switches of this one's racks check too, as soon as this isolation check is
// likely to fail. The racks are about to move their flows to them, and they may be cut off as well.
// Only a switch whose own traffic has missed an echo alerts, so an alert causes no other.
func (s *Selector) alertSiblings(now fabric.Instant, gracePeriod bfd.GracePeriod) {
	v := &s.isolationCheck
	dueAt := v.startedAt.Add(s.DefaultRoundTrip + s.Config.BFDInterval/4 + gracePeriod.Slack)
	if !v.isRunning || now < dueAt || v.missedAt < v.startedAt || v.reach.IsMinority() || v.measureReach() <= links.ReachHalf ||
		v.alertedAt != 0 && now.Sub(v.alertedAt) < tuning.PathHoldDown || gracePeriod.ShouldDefer(now, dueAt) {
		return
	}
	v.alertedAt = now
	var alerted []*Remote
	for _, l := range s.links.List() {
		for r := range s.ListSiblings(l.Rack) {
			if !slices.Contains(alerted, r) {
				alerted = append(alerted, r)
				s.SendPacket(node.DataChannel, r.Endpoint, &packet.Packet{Kind: packet.KindEchoRequest, Sender: s.Config.RouterID, IsAlert: true})
			}
		}
	}
}

// drawWitness returns a random reachable switch, from those that share a rack with this one if
// preferSibling is set and the draw finds one, or nil.
func (s *Selector) drawWitness(preferSibling bool) *Remote {
	if preferSibling && len(s.links.List()) > 0 {
		members := s.topology.racks.Get(s.links.List()[s.Random.IntN(len(s.links.List()))].Rack).members
		for index, offset := 0, s.Random.IntN(len(members)); index < len(members); index++ {
			if r := members[(index+offset)%len(members)].remote; r != s.topology.self && r.IsReachable() {
				return r
			}
		}
	}
	remotes := s.topology.remoteList
	for index, offset := 0, s.Random.IntN(len(remotes)+1); index < len(remotes); index++ {
		if r := remotes[(index+offset)%len(remotes)]; r.IsReachable() && r.Endpoint.Port != 0 {
			return r
		}
	}
	return nil
}
