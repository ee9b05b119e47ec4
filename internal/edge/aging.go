package edge

import (
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

const (
	// Each address is probed agingPasses times per address timeout. A pass has agingSteps steps, each
	// covering the tenant segments of one residue, so that probes share wake-ups without bursting.
	agingPasses = 4
	agingSteps  = 32
	// agingRounds is the number of probes that a silent guest gets within an address timeout.
	agingRounds = 8
	// agingReplyTimeout is the shortest wait for the replies to a round. It doubles after each agingRounds
	// rounds without a result, maxAgingBackoff times.
	agingReplyTimeout = 250 * time.Millisecond
	maxAgingBackoff   = 2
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
	// watches has an element per link, and watchIndex finds it by rack.
	watches    []*rackWatch
	watchIndex table.Index[fabric.RackID, rackWatch]
	// meshIncompleteAt is the last time that this switch had a table and did not reach every reflector, or zero.
	meshIncompleteAt fabric.Instant
}

// rackWatch is what the aging of one rack's addresses depends on.
type rackWatch struct {
	link *links.Link
	rack *paths.Rack
	// distributingSince is zero unless the rack sends on the link. Only then do replies arrive without
	// a sibling's relay, which a partition may block.
	distributingSince fabric.Instant
	// memberUnheardAt is the last time that a switch of the rack may have had no reflector, or has abandoned a route.
	memberUnheardAt fabric.Instant
	// unattachedAt is since when every link of the rack is known to be down.
	unattachedAt fabric.Instant
	// hasSeenAllClaims permits timeouts. updateSeenClaims sets it.
	hasSeenAllClaims bool
}

func (s *Switch) watchRack(l *links.Link) {
	w := &rackWatch{link: l, rack: s.paths.GetOrCreateRack(l.Rack)}
	s.aging.watches = append(s.aging.watches, w)
	s.aging.watchIndex.Set(l.Rack, w)
}

// getWatch requires that the switch has a link to rack.
func (s *Switch) getWatch(rack fabric.RackID) *rackWatch { return s.aging.watchIndex.Get(rack) }

// observeAttachment follows each applied record of a rack that has a link here. isRepeat means that a
// sibling has repeated the state of its link, as reportAbandonedClaim does.
func (s *Switch) observeAttachment(now fabric.Instant, rack fabric.RackID, isRepeat bool) {
	w := s.getWatch(rack)
	if w.unattachedAt = 0; isRepeat {
		w.memberUnheardAt = now
	}
}

func (s *Switch) updateDistribution(now fabric.Instant, w *rackWatch) {
	if !s.device.IsServing || !s.device.IsOnline || !w.link.IsDistributing() {
		w.distributingSince = 0
	} else if w.distributingSince == 0 {
		w.distributingSince = now
	}
}

// advanceAging probes the addresses whose turn has come.
func (s *Switch) advanceAging(now fabric.Instant) {
	if s.device.HasTable && !s.device.IsMeshComplete() {
		s.aging.meshIncompleteAt = now
	}
	for _, w := range s.aging.watches {
		s.updateDistribution(now, w)
		s.updateSeenClaims(now, w)
		// A sibling's link may have returned unseen.
		if !s.device.IsServing || s.device.Stall.GetLateness(now) >= bfd.DetectMultiplier*s.device.Config.BFDInterval {
			w.unattachedAt = 0
		}
	}
	a, interval := &s.aging, max(s.device.Config.AddressTimeout/agingPasses/agingSteps, 1)
	step := int64(s.device.Clock.Read(now).Add(time.Duration(s.device.Phase*float64(interval)))) / int64(interval)
	// A short timeout, or a stall, makes several steps due at once.
	first, stepCount := int(a.step%agingSteps), int(min(step-a.step, agingSteps))
	if a.step = step; stepCount <= 0 {
		return
	}
	maps.DeleteFunc(s.learner.conflicts, func(_ localKey, c conflict) bool { return now.Sub(c.lastAt) > conflictLifetime })
	for _, w := range s.aging.watches {
		if !s.device.IsServing || !w.rack.IsKnownUnattached() {
			w.unattachedAt = 0
		} else if w.unattachedAt == 0 {
			w.unattachedAt = now
		}
	}
	if !s.device.IsServing {
		return
	}
	isDue := func(tenant *tenants.Segment) bool {
		return tenant.HasLocalAddress() && (int(tenant.VNI()%agingSteps)+agingSteps-first)%agingSteps < stepCount
	}
	var records []fabric.Address
	for _, tenant := range s.tenants.List(isDue) {
		records = tenant.AppendTracked(records[:0])
		for index := range records {
			s.ageAddress(now, tenant, &records[index])
		}
	}
}

// shouldProbe reports whether this switch ages the addresses of vni in the rack of l. The rack may
// not send on the link of a standby forwarder, so each standby switch that it does send to takes part.
func (s *Switch) shouldProbe(l *links.Link, vni fabric.VNI) bool {
	w := s.getWatch(l.Rack)
	if l.GetAttachment().State == fabric.LinkUp {
		return w.rack.Elect(vni, 0) == s.paths.GetSelf()
	}
	return w.distributingSince != 0
}

func (s *Switch) ageAddress(now fabric.Instant, tenant *tenants.Segment, record *fabric.Address) {
	w := s.getWatch(record.Rack)
	l := w.link
	current := s.learner.tasks[localKey{record.Key, l.Rack}]
	// An unmanaged route that is in the table waits only for a disk, which must not postpone aging.
	isAdvertising := current != nil && current.purpose == purposeAdvertise && (current.isManaged || current.record.Supersedes(record))
	switch {
	case record.IsWithdrawn() || l.IsStaticAddress(record.Key) || isAdvertising:
	case w.unattachedAt != 0 && w.hasSeenAllClaims && now.Sub(w.unattachedAt) >= max(s.device.Config.AddressTimeout+reattachmentTime, minUnattachedTime) && w.rack.GetFirstMember() == s.paths.GetSelf():
		s.withdraw(now, l, tenant, record)
	case (current == nil || current.purpose == purposeAdvertise) && s.shouldProbe(l, record.VNI):
		s.startAging(now, l, tenant, record.Key)
	}
}

// startAging probes the VM with key, if the table has it in the rack of l.
func (s *Switch) startAging(now fabric.Instant, l *links.Link, tenant *tenants.Segment, key fabric.Key) {
	if record, _ := tenant.Get(key.MAC); record.Location() == l.Rack && !l.IsStaticAddress(key) {
		if t := s.startTask(l, tenant, key, purposeAge, record.IP); t != nil {
			s.schedule(t, now)
		}
	}
}

// recheckTimeout follows a withdrawal that was abandoned with the last session.
func (s *Switch) recheckTimeout(now fabric.Instant, abandoned *task) {
	if !abandoned.isManaged {
		s.startAging(now, abandoned.link, abandoned.segment, abandoned.Key)
	}
}

// updateSeenClaims tracks whether a reflector that is away may have the only copy of a claim of the rack:
// one from before this switch started, or of a switch that lost its reflectors before they returned it.
// So may that switch, after the reflectors have lost their tables. Its number would bring back a withdrawn address.
func (s *Switch) updateSeenClaims(now fabric.Instant, w *rackWatch) {
	if s.device.HasTable && (!s.device.IsServing || w.rack.HasUnreachableMember()) {
		w.memberUnheardAt = now
	}
	isMemberUnheard := w.memberUnheardAt != 0 && now.Sub(w.memberUnheardAt) < meshMergeTime
	if isMemberUnheard && slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.isActive && f.status.HasLostHistory }) {
		w.hasSeenAllClaims = false
	} else if since := s.aging.meshIncompleteAt; since == 0 || now.Sub(since) >= meshMergeTime {
		w.hasSeenAllClaims = s.device.HasTable
	} else if since == now && isMemberUnheard {
		w.hasSeenAllClaims = false
	}
}

// reportAbandonedClaim follows the end of a lease with a route of l unacknowledged. One reflector may have its number,
// although no session has failed. The rack's switches learn that from an attachment that repeats the link's state.
func (s *Switch) reportAbandonedClaim(now fabric.Instant, l *links.Link) {
	s.getWatch(l.Rack).memberUnheardAt = now
	s.links.RepeatAttachment(now, l)
}

// withdraw keeps the sequence number, so a timeout here cannot delete a later location.
func (s *Switch) withdraw(now fabric.Instant, l *links.Link, tenant *tenants.Segment, record *fabric.Address) {
	tombstone := *record
	tombstone.Withdraw(s.device.Clock.Read(now), true)
	s.device.Counters.Expired++
	s.advertise(now, l, tenant, &tombstone, false)
	if t := s.learner.tasks[localKey{record.Key, l.Rack}]; t != nil {
		t.ip = record.IP
	}
}

// observeClaim follows a new address in rack. That shows that the rack is attached, even while the record of its link is damped.
func (s *Switch) observeClaim(rack fabric.RackID) { s.getWatch(rack).unattachedAt = 0 }
