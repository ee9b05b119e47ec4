package edge

import (
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// Each address is probed agingPasses times per address timeout. A pass has agingSteps steps, each
	// covering the tenant segments of one residue, so that probes share wake-ups without bursting.
	agingPasses = 4
	agingSteps  = 32
	// minAgingMargin is the least time for which unanswered probes do not count towards the timeout.
	minAgingMargin = 500 * time.Millisecond
)

type aging struct {
	nextAt fabric.Instant
	step   int
}

// advanceAging probes the addresses for which this switch is the designated forwarder.
func (s *Switch) advanceAging(now fabric.Instant) {
	a, interval := &s.aging, max(s.config.AddressTimeout/agingPasses/agingSteps, 1)
	if a.nextAt == 0 {
		a.nextAt = now.Add(time.Duration(s.random.Int64N(int64(interval))))
	}
	if now < a.nextAt {
		return
	}
	// A short timeout, or a stall, makes several steps due at once.
	stepCount := int(min(1+now.Sub(a.nextAt)/interval, agingSteps))
	first := a.step
	a.step, a.nextAt = (a.step+stepCount)%agingSteps, max(a.nextAt.Add(time.Duration(stepCount)*interval), now)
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
		records = tenant.AppendAtRacks(records[:0], &s.localRacks)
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

func (rack *ethernetSegment) hasUnreachableMember() bool {
	return slices.ContainsFunc(rack.members, func(m member) bool { return !m.remote.isReachable })
}

func (s *Switch) ageAddress(now fabric.Instant, tenant *segment, record *fabric.Address) {
	l := s.findLink(record.Rack)
	current := s.learner.tasks[localKey{record.Key, l.Rack}]
	// An unmanaged route that is in the table waits only for a disk, which must not postpone aging.
	isBusy := current != nil && (current.purpose != purposeAdvertise || current.isManaged || current.record.Supersedes(record))
	switch {
	case record.IsWithdrawn() || isBusy:
	case l.unattachedAt != 0 && now.Sub(l.unattachedAt) >= s.config.AddressTimeout && l.rack.members[0].remote == s.topology.self:
		s.withdraw(now, l, tenant, record)
	case l.rack.elect(record.VNI, 0, false) == s.topology.self:
		if t := s.startTask(l, tenant, record.Key, purposeAge, record.IP); t != nil {
			t.record = *record
			s.schedule(t, now)
		}
	}
}

// runAgingTask withdraws an address whose VM has answered no probe for the address timeout. The task
// ends when the link goes down, so only probes on a working link count.
func (s *Switch) runAgingTask(now fabric.Instant, t *task) {
	record, _ := t.segment.Get(t.MAC)
	switch {
	case record != t.record || t.link.attachment.State != fabric.LinkUp && (t.link.rack.elect(t.VNI, 0, false) != s.topology.self || t.link.rack.hasUnreachableMember() || s.survey.isMinority):
		// The rack sends no replies on a standby link while it has another, possibly beyond a partition.
		s.endTask(t)
	case t.round >= agingRounds && now.Sub(t.startedAt) >= s.config.AddressTimeout:
		s.withdraw(now, t.link, t.segment, &record)
	default:
		interval := s.config.AddressTimeout / agingRounds
		if t.round == 0 {
			// The first replies may be lost on an undetected failure while the VM is still there.
			t.startedAt = now.Add(max(interval, minAgingMargin))
		}
		s.sendProbes(t)
		s.schedule(t, now.Add(max(min(interval, t.startedAt.Add(s.config.AddressTimeout).Sub(now)), interval/2, 1)))
	}
}

// withdraw keeps the sequence number, so a timeout here cannot delete a later location.
func (s *Switch) withdraw(now fabric.Instant, l *link, tenant *segment, record *fabric.Address) {
	tombstone := *record
	tombstone.IP, tombstone.WithdrawnAt = 0, s.clock.Read(now).Seconds()
	s.counters.Expired++
	s.advertise(now, l, tenant, &tombstone, false)
	if t := s.learner.tasks[localKey{record.Key, l.Rack}]; t != nil {
		t.ip = record.IP
	}
}
