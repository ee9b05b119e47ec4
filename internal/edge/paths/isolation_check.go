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
	selector *Selector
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
func (check *isolationCheck) measureReach() links.Reach {
	switch answerCount := check.witnessCount - len(check.silent); {
	case 3*answerCount >= 2*check.witnessCount:
		return links.ReachTwoThirds
	case 2*answerCount >= check.witnessCount:
		return links.ReachHalf
	case 3*answerCount >= check.witnessCount:
		return links.ReachThird
	case check.hasAnswer:
		return links.ReachSome
	}
	return links.ReachNone
}

func (check *isolationCheck) countAnswer(r *Remote, sentAt fabric.Instant) {
	check.backgroundDeadline = 0
	if sentAt < check.startedAt {
		return
	}
	check.hasAnswer = true
	if index := slices.Index(check.silent, r); index >= 0 {
		check.silent = slices.Delete(check.silent, index, index+1)
	}
	measured := check.measureReach()
	check.reach, check.isRunning = min(check.reach, measured), check.isRunning && measured != links.ReachTwoThirds
}

// countHandshakes takes the reply to a hello for the answer of its witness. Most witnesses have no session, and their
// echoes would need two round trips, which is longer than the isolation check waits.
func (check *isolationCheck) countHandshakes() {
	for index := len(check.silent) - 1; index >= 0 && check.isRunning && check.selector.Sealing != nil; index-- {
		if witness := check.silent[index]; check.selector.Sealing.GetHandshakeTime(witness.Endpoint) > check.startedAt {
			check.countAnswer(witness, check.startedAt)
		}
	}
}

// mayHaveUnreadHandshake reports whether the reply of a silent witness to its hello may have arrived before dueAt, and wait in the socket.
func (check *isolationCheck) mayHaveUnreadHandshake(now fabric.Instant) bool {
	return slices.ContainsFunc(check.silent, func(witness *Remote) bool {
		return now < check.selector.echo.getDepartureTime(now, witness, check.dueAt)
	})
}

// isRetired reports whether every link of the switch has been removed, so that its silence means nothing.
func (r *Remote) isRetired() bool { return len(r.racks) == 0 && r.Endpoint.Port != 0 }

// drawSample overwrites buffer with up to sampleSize other switches, by Floyd's algorithm.
func (check *isolationCheck) drawSample(buffer []*Remote) []*Remote {
	sample, remotes := buffer[:0], check.selector.topology.remoteList
	if slices.ContainsFunc(remotes, (*Remote).isRetired) {
		remotes = slices.DeleteFunc(slices.Clone(remotes), (*Remote).isRetired)
	}
	for limit := max(0, len(remotes)-sampleSize); limit < len(remotes); limit++ {
		drawn := remotes[check.selector.Random.IntN(limit+1)]
		if slices.Contains(sample, drawn) {
			drawn = remotes[limit]
		}
		sample = append(sample, drawn)
	}
	return slices.DeleteFunc(sample, func(r *Remote) bool { return r.Endpoint.Port == 0 })
}

// startIsolationCheck does nothing while an isolation check runs.
func (check *isolationCheck) startIsolationCheck(now fabric.Instant) {
	if check.isRunning {
		return
	}
	check.silent = check.drawSample(check.silent)
	if !slices.ContainsFunc(check.selector.topology.remoteList, func(r *Remote) bool { return len(r.racks) > 0 && r.Endpoint.Port != 0 }) {
		check.reach = links.ReachTwoThirds
	}
	check.witnessCount, check.isRunning, check.hasAnswer, check.round, check.startedAt, check.dueAt = len(check.silent), len(check.silent) > 0, false, 0, now, now
}

func (check *isolationCheck) advanceIsolationCheck(now fabric.Instant, gracePeriod bfd.GracePeriod) fabric.Instant {
	s := check.selector
	interval := s.Config.BFDInterval
	if now >= check.backgroundAt {
		check.backgroundAt = now.Add(BackgroundIntervals * interval)
		if witness := check.drawWitness(true); witness != nil && !s.topology.hasView {
			s.RequestEcho(now, witness, interval)
		} else if witness != nil {
			// Both ends read this exchange on their own ticks, so it wakes nobody.
			s.echo.sendEchoRequest(node.LivenessChannel, witness, uint64(now))
			check.backgroundDeadline = now.Add(s.DefaultRoundTrip + 2*interval + gracePeriod.Slack)
		}
	}
	check.countHandshakes()
	isDemoted := check.reach.IsMinority() || check.reach != links.ReachTwoThirds && !s.IsServing
	if check.backgroundDeadline != 0 && now >= check.backgroundDeadline && !gracePeriod.ShouldDefer(now, check.backgroundDeadline) || isDemoted && now.Sub(check.startedAt) >= BackgroundIntervals*interval {
		check.backgroundDeadline = 0
		check.startIsolationCheck(now)
	}
	check.alertSiblings(now, gracePeriod)
	switch {
	case !check.isRunning:
		return fabric.Never
	case now < check.dueAt:
	case check.round < bfd.DetectMultiplier:
		for _, witness := range check.silent {
			s.echo.sendEchoRequest(node.DataChannel, witness, uint64(now))
		}
		if check.round++; check.round < bfd.DetectMultiplier {
			check.dueAt = now.Add(interval * 3 / 4)
		} else {
			check.dueAt = now.Add(s.DefaultRoundTrip + interval/2 + gracePeriod.Slack)
		}
	case gracePeriod.ShouldDefer(now, check.dueAt) || check.mayHaveUnreadHandshake(now):
		return gracePeriod.GetReviewAt(now, check.dueAt)
	case now < gracePeriod.Until:
		check.dueAt = gracePeriod.Until
	default:
		check.reach, check.isRunning = check.measureReach(), false
		return fabric.Never
	}
	return check.dueAt
}

// requestIsolationCheck starts an isolation check unless the last one is recent.
func (check *isolationCheck) requestIsolationCheck(now fabric.Instant) {
	if now.Sub(check.startedAt) >= BackgroundIntervals*check.selector.Config.BFDInterval {
		check.startIsolationCheck(now)
	}
}

// alertSiblings makes the other switches of this one's racks check too, as soon as this isolation check is
// likely to fail. The racks are about to move their flows to them, and they may be cut off as well.
// Only a switch whose own traffic has missed an echo alerts, so an alert causes no other.
func (check *isolationCheck) alertSiblings(now fabric.Instant, gracePeriod bfd.GracePeriod) {
	s := check.selector
	dueAt := check.startedAt.Add(s.DefaultRoundTrip + s.Config.BFDInterval/4 + gracePeriod.Slack)
	if !check.isRunning || now < dueAt || check.missedAt < check.startedAt || check.reach.IsMinority() || check.measureReach() <= links.ReachHalf ||
		check.alertedAt != 0 && now.Sub(check.alertedAt) < tuning.PathHoldDown || gracePeriod.ShouldDefer(now, dueAt) {
		return
	}
	check.alertedAt = now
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
func (check *isolationCheck) drawWitness(preferSibling bool) *Remote {
	s := check.selector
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
