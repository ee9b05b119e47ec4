package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

const (
	// A nonce is a base from takeNonce, the round modulo nonceRounds, and the index within the round.
	nonceRounds    = 4
	probesPerRound = 8
	nonceBaseMask  = packet.MaxProbeNonce &^ (nonceRounds*probesPerRound - 1)

	// lookupTimeout is how long a VM without a known IP waits for its record or for a frame with one.
	lookupTimeout = 2 * time.Second
	// minStayDuration is the shortest stay whose order is kept. The number that follows an announcement
	// is that long before the VM's next move, and the number that follows an answer is backdated to match.
	minStayDuration = 2 * time.Millisecond
)

// roundIntervals holds the wait after each round of a learning or reclaiming task.
var roundIntervals = [...]time.Duration{80 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond, 700 * time.Millisecond}

// takeNonce counts up from a random start. A random base would now and then equal that of the attempt
// before, whose late answers would then confirm a number that they precede.
func (s *Switch) takeNonce() uint32 {
	if s.learner.lastNonce == 0 {
		s.learner.lastNonce = s.random.Uint32()
	}
	s.learner.lastNonce += nonceRounds * probesPerRound
	return s.learner.lastNonce & nonceBaseMask
}

// startProbing sends the first probe without waiting for the pacing of runTasks, which one frame per
// probe replaces. A VM that has sent only RARP has no known IP, so its record is fetched first.
func (s *Switch) startProbing(now fabric.Instant, t *task) {
	if t.ip != 0 || !s.isOnline || s.hasProbeTargets(t) {
		s.runProbeTask(now, t)
		return
	}
	for _, f := range s.feeds {
		if f.isActive {
			f.queries = append(f.queries, t.Key)
		}
	}
	t.round, t.isAwaitingIP, t.isObserved = 1, true, false
	s.schedule(t, now.Add(lookupTimeout))
}

// runProbeTask sends the next round of probes, or ends the task. It always reschedules or ends t.
func (s *Switch) runProbeTask(now fabric.Instant, t *task) {
	switch {
	case t.purpose == purposeAge:
		s.runAgingTask(now, t)
	case !t.link.isWorking() && t.purpose != purposeLearn:
		s.endTask(t)
	case !s.isOnline || !t.link.isWorking() && !t.canClaim():
		// A link that has just carried a frame is still tried, because a rise of its delay fails BFD too.
		t.round, t.isNumbered, t.isObserved, t.nonce = 0, false, false, s.takeNonce()
		if !s.isOnline {
			// An answer from before the reflectors came back proves nothing afterwards.
			t.attempts = nil
		}
		s.schedule(t, fabric.Never)
	case t.round == 0 && now < s.getReclaimTime(t):
		s.schedule(t, s.getReclaimTime(t))
	case t.round > 0 && t.purpose == purposeLearn && s.shouldDeferRetry(now, t.startedAt):
		s.schedule(t, now.Add(roundIntervals[1]))
	case t.round == 1 && t.purpose == purposeReclaim && node.IsSaturated(s.stall.Host, now):
		// Every switch of the old rack probes after every move, and the VM is rarely there. One retry must do.
		t.round = len(roundIntervals) - 1
		s.schedule(t, now.Add(roundIntervals[t.round]))
	case t.round == len(roundIntervals) && t.purpose == purposeLearn && !t.link.echoes.hasReply(t.startedAt):
		t.round--
		s.runClaimingTask(now, t)
	case t.round == len(roundIntervals):
		s.endTask(t)
		s.continueAsAging(now, t)
	case s.isClockStale && !t.isNumbered:
		s.schedule(t, now.Add(staleClockRetry))
	default:
		if t.round == 1 && t.purpose == purposeLearn && t.isObserved {
			s.restartSiblingsAging(now, t)
		}
		s.runClaimingTask(now, t)
	}
}

// runClaimingTask takes a sequence number and only then probes. An answer therefore shows that the VM
// was here at or after that fabric time, and any later location gets a higher number.
func (s *Switch) runClaimingTask(now fabric.Instant, t *task) {
	if !t.isNumbered && (t.round == 0 || !t.canClaim()) {
		record, _ := t.segment.Get(t.MAC)
		latest, passedAt := s.clock.ReadLatest(now, s.echo.defaultRoundTrip)
		observed := latest.Add(-t.observationAge)
		// The next rack may backdate its number, so this one must be that much older than the probe.
		passedAt = max(passedAt, now.Add(minStayDuration-t.observationAge))
		if claimed := fabric.Timestamp(record.Sequence); observed <= claimed && claimed < latest && record.Rack != t.rack {
			// The VM has been in another rack since it was observed.
			t.isObserved = false
		}
		t.sequence = min(max(record.Sequence+1, fabric.Sequence(observed)), fabric.MaxSequence)
		// Any other round only shows that the VM is here, so its number need not have passed.
		if t.isNumbered = passedAt > now && t.canClaim(); t.isNumbered {
			s.schedule(t, passedAt)
			return
		}
	}
	t.isNumbered, t.startedAt = false, now
	t.recordAttempt(now)
	s.schedule(t, now.Add(roundIntervals[t.round]))
	s.sendProbes(now, t)
}

// sendProbes sends one round. The rack hashes each reply to any of its links, and the switch at that
// link may be unable to relay it. So a VM that is expected to answer gets several after misses.
func (s *Switch) sendProbes(now fabric.Instant, t *task) {
	count := 1
	t.hasLostReplies = t.hasLostReplies || t.purpose == purposeLearn && (t.round > 1 || (t.round > 0 || t.link.rack.hasCutOffMember()) && !s.isBacklogged(now))
	if t.round > 0 && t.purpose == purposeAge || t.hasLostReplies {
		count = probesPerRound
	}
	getProbe := func(index int) packet.Probe {
		return packet.Probe{Tag: getProbeTag(s.config.RouterID), Nonce: t.getRoundNonce() | uint32(index)}
	}
	for index := range count {
		s.frame = packet.AppendProbe(s.frame[:0], getProbe(index), t.MAC, t.ip)
		s.deliver(t.link, t.VNI, s.frame)
	}
	s.probeFurtherIPs(t, count, getProbe)
	if s.counters.Probes += uint64(count); t.isRoundDecisive() {
		s.sendLinkEcho(now, t.link)
	}
	t.round++
}

// hasCutOffMember reports whether the rack may send replies to a switch that cannot relay them.
func (rack *ethernetSegment) hasCutOffMember() bool {
	return slices.ContainsFunc(rack.members, func(m member) bool {
		return m.state != fabric.LinkDown && (!m.remote.isReachable || m.remote.tunnel.isFailed)
	})
}

func getProbeTag(id fabric.RouterID) uint16 { return uint16(id ^ id>>16) }

// learnFromReply probes the sender of a reply that confirms nothing: it is too late, or its relay to a sibling may be lost.
func (s *Switch) learnFromReply(now fabric.Instant, l *link, p *packet.Packet) {
	source := fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}
	t := s.learner.tasks[localKey{source, l.Rack}]
	if arp, isARP := packet.DecodeARP(p.Frame); isARP && (t == nil || t.purpose == purposeLearn && t.round == len(roundIntervals)) {
		s.learnSource(now, l, source, p, &arp)
	}
}

// receiveProbeReply handles an unmanaged VM's answer, and with mayRelay passes on a sibling's.
func (s *Switch) receiveProbeReply(now fabric.Instant, l *link, p *packet.Packet, mayRelay bool) {
	probe, isProbe := packet.DecodeProbeMAC(packet.GetDestination(p.Frame))
	if !isProbe {
		s.drops[node.DropMalformed]++
		return
	}
	for index := range l.rack.members {
		if r := l.rack.members[index].remote; mayRelay && r != s.topology.self && getProbeTag(r.id) == probe.Tag {
			s.relayFrame(now, r, l, p, false)
			if !r.isReachable || r.tunnel.isFailed || probe.Nonce/probesPerRound%nonceRounds > 0 {
				s.learnFromReply(now, l, p)
			}
		}
	}
	s.receiveBindingReply(now, l, p, probe)
	t := s.learner.tasks[localKey{fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}, l.Rack}]
	if p.IsManaged || probe.Tag != getProbeTag(s.config.RouterID) {
		return
	}
	if t == nil {
		s.learnFromReply(now, l, p)
	} else if t.purpose == purposeAge && probe.Nonce&nonceBaseMask == t.nonce {
		s.endTask(t)
	} else if answered := t.findAttempt(now, probe); answered != nil && s.isOnline {
		s.receiveAnswer(now, t, answered, p)
	} else {
		s.learnFromReply(now, l, p)
	}
}
