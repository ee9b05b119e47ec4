package edge

import (
	"time"

	"bilvane.example/evpn/internal/edge/links"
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

	// A retry waits for a saturated host as long as a detection would, or probeDeferralPerTask for each task, up to maxProbeDeferral.
	probeDeferralPerTask = 5 * time.Millisecond
	maxProbeDeferral     = 3 * time.Second
)

// roundIntervals holds the wait after each round of a learning or reclaiming task.
var roundIntervals = [...]time.Duration{80 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond, 700 * time.Millisecond}

// takeNonce counts up from a random start. A random base would now and then equal that of the task
// before, whose late answers would then count for this one.
func (s *Switch) takeNonce() uint32 {
	if s.learner.lastNonce == 0 {
		s.learner.lastNonce = s.device.Random.Uint32()
	}
	s.learner.lastNonce += nonceRounds * probesPerRound
	return s.learner.lastNonce & nonceBaseMask
}

// startProbing sends the first probe without waiting for the pacing of runTasks, which one frame per
// probe replaces.
func (s *Switch) startProbing(now fabric.Instant, t *task) {
	if !s.startLookup(now, t) {
		s.runProbeTask(now, t)
	}
}

// startLookup waits for the join that may bring the IP of a VM, and reports whether it does.
func (s *Switch) startLookup(now fabric.Instant, t *task) bool {
	if t.ip != 0 || !s.device.IsOnline || s.hasProbeTargets(t) || t.segment.IsComplete() {
		return false
	}
	t.round, t.isAwaitingIP = 1, true
	s.schedule(t, now.Add(lookupTimeout))
	return true
}

// runProbeTask sends the next round of probes, or ends the task. It always reschedules or ends t.
func (s *Switch) runProbeTask(now fabric.Instant, t *task) {
	switch t.isAwaitingClock = false; {
	case t.purpose == purposeAge:
		s.runAgingTask(now, t)
	case !t.link.IsWorking() && t.purpose != purposeLearn:
		s.endTask(t)
	case !s.device.IsOnline || !t.link.IsWorking() && t.round > 1:
		// A link that has just carried a frame is still tried, because a rise of its delay fails BFD too.
		t.round = 0
		s.schedule(t, fabric.Never)
	case t.round == 0 && now < s.getReclaimTime(t):
		s.schedule(t, s.getReclaimTime(t))
	case t.round > 0 && t.purpose == purposeLearn && s.shouldDeferRetry(now, t.startedAt):
		s.schedule(t, now.Add(roundIntervals[1]))
	case t.round == len(roundIntervals) && t.purpose == purposeLearn && !t.hasRackAnswered:
		t.round--
		s.runLearningRound(now, t)
	case t.round == len(roundIntervals):
		s.endTask(t)
		s.startAging(now, t.link, t.segment, t.Key)
	default:
		s.runLearningRound(now, t)
	}
}

// shouldDeferRetry reports whether the answer to the round at probedAt is probably waiting for a core.
// More probes would make it wait longer.
func (s *Switch) shouldDeferRetry(now, probedAt fabric.Instant) bool {
	wait := now.Sub(probedAt)
	return wait < maxProbeDeferral && s.isBacklogged(now) &&
		(wait < time.Duration(len(s.learner.tasks))*probeDeferralPerTask || !s.device.Stall.HasElapsed(now, probedAt))
}

func (s *Switch) runLearningRound(now fabric.Instant, t *task) {
	record, _ := t.segment.Get(t.MAC)
	s.noteRecord(now, t, &record)
	t.startedAt, t.isAwaitingIP = now, t.ip == 0 && !s.hasProbeTargets(t)
	s.schedule(t, now.Add(roundIntervals[t.round]))
	if s.sendProbes(now, t); t.purpose == purposeReclaim && t.round == 1 && record.Location() != fabric.NoRack {
		// Every switch of the old rack probes after every move, and a VM that returns announces itself. One retry will do.
		t.round = len(roundIntervals) - 1
		s.schedule(t, now.Add(roundIntervals[t.round]))
	}
}

func (t *task) getRoundNonce() uint32 { return t.nonce | uint32(t.round%nonceRounds*probesPerRound) }

// sendProbes sends one round. The rack hashes each reply to any of its links, and the switch at that
// link may be unable to relay it. So a VM that is expected to answer gets several after misses, within the budget.
func (s *Switch) sendProbes(now fabric.Instant, t *task) {
	count := 1
	t.hasLostReplies = t.hasLostReplies || t.purpose == purposeLearn && (t.round > 0 || s.paths.FindRack(t.rack).HasCutOffMember())
	if t.hasLostReplies && s.learner.budget.takeRedundant(now, probesPerRound-1) {
		count = probesPerRound
	}
	getProbe := func(index int) packet.Probe {
		return packet.Probe{Tag: getProbeTag(s.device.Config.RouterID), Nonce: t.getRoundNonce() | uint32(index)}
	}
	record, _ := t.segment.Get(t.MAC)
	isSuperseded := t.purpose == purposeReclaim && record.Location() != fabric.NoRack && record.Rack != t.rack
	for index := range count {
		s.frame = packet.AppendProbe(s.frame[:0], getProbe(index), t.MAC, t.ip)
		s.links.SendFrame(t.link, &packet.Packet{VNI: t.VNI, IsSuperseded: isSuperseded, Frame: s.frame})
	}
	s.probeFurtherIPs(t, count, getProbe)
	if s.device.Counters.Probes += uint64(count); t.purpose == purposeLearn && t.round == len(roundIntervals)-1 {
		s.requestSilence(now, t)
	}
	t.round++
}

func getProbeTag(id fabric.RouterID) uint16 { return uint16(id ^ id>>16) }

// receiveProbeReply handles an unmanaged VM's answer, and with mayRelay passes on a sibling's.
func (s *Switch) receiveProbeReply(now fabric.Instant, l *links.Link, p *packet.Packet, mayRelay bool) {
	probe, isProbe := packet.DecodeProbeMAC(packet.GetDestination(p.Frame))
	if !isProbe {
		s.device.Drops[node.DropMalformed]++
		return
	}
	isOwn, mayBeLost := probe.Tag == getProbeTag(s.device.Config.RouterID), false
	for r := range s.paths.ListSiblings(l.Rack) {
		if mayRelay && getProbeTag(r.ID) == probe.Tag {
			s.relayFrame(now, r, l, p, false)
			mayBeLost = !r.IsReachable() || r.HasFailed() || probe.Nonce/probesPerRound%nonceRounds > 0
		}
	}
	s.receiveBindingReply(now, l, p, probe)
	if source := (fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}); !p.IsManaged && (isOwn || mayBeLost) && packet.IsValidKey(source) {
		arp, _ := packet.DecodeARP(p.Frame)
		s.learnSource(now, l, source, p, &arp)
	}
}
