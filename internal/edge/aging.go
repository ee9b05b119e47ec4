package edge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

const (
	// Each address is probed agingPasses times per address timeout. A pass has agingSteps steps, each
	// covering the tenant segments of one residue, so that probes share wake-ups without bursting.
	agingPasses = 4
	agingSteps  = 32
	// agingRounds is the number of unanswered rounds of probes that precede a withdrawal.
	agingRounds = 8
	// agingReplyTimeout is the shortest wait for the replies to a round. It exceeds the detection time of a link.
	agingReplyTimeout = 250 * time.Millisecond
	// A round does not count if its echo takes longer than maxEchoWait, which linkEchoes must cover.
	maxEchoWait = time.Second
	// agingPollInterval is how often a task checks for that echo, or whether the rack sends on the link again.
	agingPollInterval = 80 * time.Millisecond
	// agingGapIntervals is the longest loss of the link or the reflectors, in BFD intervals, that does not
	// restart the address timeout.
	agingGapIntervals = 20
	// minUnattachedTime exceeds the 1 s without links after which a rack announces all its VMs again.
	minUnattachedTime = 1500 * time.Millisecond
	// reattachmentTime is how long a link may work before its switch's siblings know: BFD, damping and the feeds.
	reattachmentTime = 750 * time.Millisecond
	// meshMergeTime is the time in which a reflector that has returned passes on its records.
	meshMergeTime = 1500 * time.Millisecond
)

// aging is the position in the passes. Steps follow fabric time, so an address keeps its turn when
// its designated forwarder changes.
type aging struct {
	step int64
	// phase is a random share of one step, which spreads the switches' probes.
	phase float64
	// meshIncompleteAt is the last time that this switch had a table and did not reach every reflector, or zero.
	meshIncompleteAt fabric.Instant
}

// probePath is the record of when an unanswered probe on a link meant that the VM was silent.
type probePath struct {
	// From workingSince to workingUntil the link worked and the switch served, apart from short gaps.
	workingSince, workingUntil fabric.Instant
	// distributingSince is zero unless the rack sends on the link. Only then do replies arrive without
	// a sibling's relay, which a partition may block.
	distributingSince fabric.Instant
	// memberUnheardAt is the last time that a switch of the rack may have had no reflector.
	memberUnheardAt fabric.Instant
}

func (s *Switch) getMaxAgingGap() time.Duration { return agingGapIntervals * s.config.BFDInterval }

func (s *Switch) updateProbePath(now fabric.Instant, l *link) {
	path := &l.probePath
	if !s.isServing || !s.isOnline || !l.isWorking() {
		path.distributingSince = 0
		return
	}
	if now.Sub(path.workingUntil) > s.getMaxAgingGap() {
		path.workingSince, path.distributingSince = now, 0
	}
	if path.workingUntil = now; l.bfd.GetRemoteDiagnostic() != bfd.NoDiagnostic {
		path.distributingSince = 0
	} else if path.distributingSince == 0 {
		path.distributingSince = now
	}
}

// advanceAging probes the addresses whose turn has come.
func (s *Switch) advanceAging(now fabric.Instant) {
	if s.hasTable && !s.isMeshComplete() {
		s.aging.meshIncompleteAt = now
	}
	for _, l := range s.links {
		s.updateProbePath(now, l)
		s.updateSeenClaims(now, l)
		// A sibling's link may have returned unseen.
		if !s.isServing || s.stall.GetLateness(now) >= bfd.DetectMultiplier*s.config.BFDInterval {
			l.unattachedAt = 0
		}
	}
	a, interval := &s.aging, max(s.config.AddressTimeout/agingPasses/agingSteps, 1)
	step := int64(s.clock.Read(now).Add(time.Duration(a.phase*float64(interval)))) / int64(interval)
	// A short timeout, or a stall, makes several steps due at once.
	first, stepCount := int(a.step%agingSteps), int(min(step-a.step, agingSteps))
	if a.step = step; stepCount <= 0 {
		return
	}
	maps.DeleteFunc(s.learner.conflicts, func(_ localKey, c conflict) bool { return now.Sub(c.lastAt) > conflictLifetime })
	for _, l := range s.links {
		if !s.isServing || !l.rack.isKnownUnattached() {
			l.unattachedAt = 0
		} else if l.unattachedAt == 0 {
			l.unattachedAt = now
		}
	}
	if !s.isServing {
		return
	}
	isDue := func(tenant *segment) bool {
		return tenant.localCount > 0 && (int(tenant.VNI()%agingSteps)+agingSteps-first)%agingSteps < stepCount
	}
	var records []fabric.Address
	for _, tenant := range s.addresses.listSegmentsFunc(isDue) {
		records = tenant.AppendTracked(records[:0])
		for index := range records {
			s.ageAddress(now, tenant, &records[index])
		}
	}
}

// isKnownUnattached requires every switch's own word. One that is not heard may still serve the rack.
func (rack *ethernetSegment) isKnownUnattached() bool {
	for index := range rack.members {
		if m := &rack.members[index]; m.state != fabric.LinkDown || !m.remote.isReachable {
			return false
		}
	}
	return true
}

// shouldProbe reports whether this switch ages the addresses of vni in the rack of l. The rack may
// not send on the link of a standby forwarder, so each standby switch that it does send to takes part.
func (s *Switch) shouldProbe(l *link, vni fabric.VNI) bool {
	if l.attachment.State == fabric.LinkUp {
		return l.rack.elect(vni, 0) == s.topology.self
	}
	return l.probePath.distributingSince != 0
}

func (s *Switch) ageAddress(now fabric.Instant, tenant *segment, record *fabric.Address) {
	l := s.findLink(record.Rack)
	current := s.learner.tasks[localKey{record.Key, l.Rack}]
	// An unmanaged route that is in the table waits only for a disk, which must not postpone aging.
	isBusy := current != nil && (current.purpose != purposeAdvertise || current.isManaged || current.record.Supersedes(record))
	switch {
	case record.IsWithdrawn() || l.isStaticAddress(record.Key) || isBusy:
	case l.unattachedAt != 0 && l.hasSeenAllClaims && now.Sub(l.unattachedAt) >= max(s.config.AddressTimeout+reattachmentTime, minUnattachedTime) && l.rack.members[0].remote == s.topology.self:
		s.withdraw(now, l, tenant, record)
	case s.shouldProbe(l, record.VNI):
		if t := s.startTask(l, tenant, record.Key, purposeAge, record.IP); t != nil {
			t.record = *record
			s.schedule(t, now)
		}
	}
}

// restartSiblingsAging follows the unanswered first probe of a VM that was in the rack just before. If the
// table has it there, no new claim will end the siblings' address timeout, so a repeated announcement does.
func (s *Switch) restartSiblingsAging(now fabric.Instant, t *task) {
	if record, _ := t.segment.Get(t.MAC); record.Location() != t.rack {
		return
	}
	s.frame = packet.AppendRARP(s.frame[:0], t.MAC)
	for index := range t.link.rack.members {
		if r := t.link.rack.members[index].remote; r != s.topology.self {
			s.relayFrame(now, r, t.link, &packet.Packet{VNI: t.VNI, IsRepeat: true, Frame: s.frame}, false)
		}
	}
}

// continueAsAging follows an unanswered learning task, which has kept its address out of the passes.
// Its last round may count towards the address timeout.
func (s *Switch) continueAsAging(now fabric.Instant, ended *task) {
	record, _ := ended.segment.Get(ended.MAC)
	if record.Location() != ended.rack {
		return
	}
	if t := s.startTask(ended.link, ended.segment, ended.Key, purposeAge, record.IP); t != nil {
		if t.record = record; ended.purpose == purposeLearn {
			t.round, t.probedAt, t.isRoundOpen = ended.round, ended.startedAt, true
		}
		s.schedule(t, now)
	}
}

// recheckTimeout follows a withdrawal that was abandoned with the last session. After a short gap the
// address timeout stays elapsed, and only the final rounds are repeated.
func (s *Switch) recheckTimeout(now fabric.Instant, abandoned *task) {
	record, _ := abandoned.segment.Get(abandoned.MAC)
	if abandoned.isManaged || record.Location() != abandoned.rack || record.Sequence != abandoned.record.Sequence {
		return
	}
	if t := s.startTask(abandoned.link, abandoned.segment, abandoned.Key, purposeAge, record.IP); t != nil {
		t.record, t.isRecheck, t.round = record, true, 1
		t.probedAt, t.startedAt = abandoned.probedAt, abandoned.probedAt.Add(-s.config.AddressTimeout)
		s.schedule(t, now)
	}
}

// runAgingTask withdraws an address whose VM has answered no probe for the address timeout. The timeout
// starts with a round whose answers would have arrived, and ends once agingRounds such rounds are spread over it.
func (s *Switch) runAgingTask(now fabric.Instant, t *task) {
	record, _ := t.segment.Get(t.MAC)
	l := t.link
	if !s.isSilenceValid(now, t, &record) || now.Sub(l.probePath.workingUntil) > s.getMaxAgingGap() || t.round > 0 && t.probedAt < l.probePath.workingSince {
		s.endTask(t)
		return
	}
	isAwaitingEcho := t.isRoundOpen && !l.echoes.hasReply(t.probedAt) && now.Sub(t.probedAt) < maxEchoWait
	if isAwaitingEcho || l.probePath.distributingSince == 0 || t.round == 1 && s.shouldDeferRetry(now, t.probedAt) {
		s.schedule(t, now.Add(agingPollInterval))
		return
	}
	isMissed := t.isRoundOpen && l.distributedEchoes.hasReply(t.probedAt)
	if t.isRoundOpen = false; isMissed {
		t.startedAt = cmp.Or(t.startedAt, now)
		t.missedRoundCount++
	}
	var remaining time.Duration
	if t.startedAt != 0 {
		remaining = t.startedAt.Add(s.config.AddressTimeout + agingReplyTimeout).Sub(now)
	}
	switch pause := remaining/time.Duration(max(agingRounds-t.missedRoundCount, 1)) - agingReplyTimeout; {
	case isMissed && t.missedRoundCount >= agingRounds && remaining <= 0 && l.hasSeenAllClaims:
		if t.isRecheck {
			s.observer.ObserveConfirmation(now, t.Key, t.rack)
		}
		s.withdraw(now, l, t.segment, &record)
	case isMissed && pause > 0:
		s.schedule(t, now.Add(pause))
	default:
		t.probedAt, t.isRoundOpen = now, t.isRoundDecisive()
		s.sendProbes(now, t)
		s.schedule(t, now.Add(agingReplyTimeout))
	}
}

// isSilenceValid reports whether the unanswered probes of t also count against record. A claim that
// arrives late restarts nothing if it precedes them, and the link would have carried a managed VM's return.
func (s *Switch) isSilenceValid(now fabric.Instant, t *task, record *fabric.Address) bool {
	if record.Location() != t.rack || record.IP != t.record.IP {
		return false
	}
	since, silentAt := t.link.probePath.distributingSince, s.clock.Read(now).Add(t.startedAt.Sub(now)-2*agingReplyTimeout)
	return record.Sequence == t.record.Sequence || since != 0 && since < t.startedAt && record.Sequence < fabric.Sequence(silentAt)
}

// updateSeenClaims tracks whether a reflector that is away may have the only copy of a claim of the rack:
// one from before this switch started, or of a switch that lost its reflectors before they returned it.
// So may that switch, after the reflectors have lost their tables. Its number would bring back a withdrawn address.
func (s *Switch) updateSeenClaims(now fabric.Instant, l *link) {
	if s.hasTable && (!s.isServing || slices.ContainsFunc(l.rack.members, func(m member) bool { return !m.remote.isReachable })) {
		l.probePath.memberUnheardAt = now
	}
	isMemberUnheard := l.probePath.memberUnheardAt != 0 && now.Sub(l.probePath.memberUnheardAt) < meshMergeTime
	if isMemberUnheard && slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.isActive && f.status.HasLostHistory }) {
		l.hasSeenAllClaims = false
	} else if since := s.aging.meshIncompleteAt; since == 0 || now.Sub(since) >= meshMergeTime {
		l.hasSeenAllClaims = s.hasTable
	} else if since == now && isMemberUnheard {
		l.hasSeenAllClaims = false
	}
}

// withdraw keeps the sequence number, so a timeout here cannot delete a later location.
func (s *Switch) withdraw(now fabric.Instant, l *link, tenant *segment, record *fabric.Address) {
	tombstone := *record
	tombstone.Withdraw(s.clock.Read(now), true)
	s.counters.Expired++
	s.advertise(now, l, tenant, &tombstone, false)
	if t := s.learner.tasks[localKey{record.Key, l.Rack}]; t != nil {
		t.ip, t.probedAt = record.IP, now
	}
}
