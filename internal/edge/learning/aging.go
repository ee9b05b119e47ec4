package learning

import (
	"container/heap"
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
	// The probes of a step beyond taskBudget are spread over at most agingQueueSteps steps.
	agingQueueSteps = agingSteps * 3 / 4
	// agingRounds is the number of probes that a silent guest gets within an address timeout.
	agingRounds = 8
	// PropagationTime is the time in which a rack's switches learn what has returned: a sibling's link, through BFD, damping
	// and the feeds, or a reflector's records. It also exceeds the 1 s without links after which a rack announces all its VMs again.
	PropagationTime = 1500 * time.Millisecond
)

// aging is the position in the passes. Steps follow fabric time, so an address keeps its turn when
// its designated forwarder changes.
type aging struct {
	step int64
	// queue holds the addresses whose turn has come, but not their probe.
	queue agingQueue
	// watches has an element per link, and watchIndex finds it by rack.
	watches    []*rackWatch
	watchIndex table.Index[fabric.RackID, rackWatch]
	// meshIncompleteAt is the last time that this switch had a table and did not reach every reflector, or zero.
	meshIncompleteAt fabric.Instant
	// historyLostAt is the last nonzero wire.Status.HistoryLostAt. It applies until historyLostUntil, by when
	// the switch that has returned last has passed on its records.
	historyLostAt    fabric.Timestamp
	historyLostUntil fabric.Instant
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

// WatchRack starts to age the addresses in the rack of l.
func (learner *Learner) WatchRack(l *links.Link) {
	w := &rackWatch{link: l, rack: learner.paths.GetOrCreateRack(l.Rack)}
	learner.aging.watches = append(learner.aging.watches, w)
	learner.aging.watchIndex.Set(l.Rack, w)
}

// getWatch returns nil unless the switch has a link to rack.
func (learner *Learner) getWatch(rack fabric.RackID) *rackWatch {
	return learner.aging.watchIndex.Get(rack)
}

// ObserveAttachment follows each applied record of a rack that has a link here. isRepeat means that a
// sibling has repeated the state of its link, as reportAbandonedClaim does.
func (learner *Learner) ObserveAttachment(now fabric.Instant, rack fabric.RackID, isRepeat bool) {
	w := learner.getWatch(rack)
	if w.unattachedAt = 0; isRepeat {
		w.memberUnheardAt = now
	}
}

func (learner *Learner) updateDistribution(now fabric.Instant, w *rackWatch) {
	if !learner.IsServing || !learner.IsOnline || !w.link.IsDistributing() {
		w.distributingSince = 0
	} else if w.distributingSince == 0 {
		w.distributingSince = now
	}
}

// advanceAging probes the addresses whose turn has come.
func (learner *Learner) advanceAging(now fabric.Instant) {
	if learner.HasTable && !learner.IsMeshComplete() {
		learner.aging.meshIncompleteAt = now
	}
	if lostAt := learner.feeds.GetHistoryLostAt(); lostAt != 0 {
		learner.aging.historyLostAt, learner.aging.historyLostUntil = lostAt, now.Add(PropagationTime)
	}
	for _, w := range learner.aging.watches {
		learner.updateDistribution(now, w)
		learner.updateSeenClaims(now, w)
		// A sibling's link may have returned unseen.
		if !learner.IsServing || !learner.IsOnline || learner.Stall.GetLateness(now) >= bfd.DetectMultiplier*learner.Config.BFDInterval {
			w.unattachedAt = 0
		}
	}
	a, interval := &learner.aging, max(learner.Config.AddressTimeout/agingPasses/agingSteps, 1)
	step := int64(learner.Clock.Read(now).Add(time.Duration(learner.Phase*float64(interval)))) / int64(interval)
	// A short timeout, or a stall, makes several steps due at once.
	first, stepCount := int(a.step%agingSteps), int(min(step-a.step, agingSteps))
	learner.probeQueuedAddresses(now)
	if a.step = step; stepCount <= 0 {
		return
	}
	maps.DeleteFunc(learner.conflicts, func(_ localKey, c conflict) bool { return now.Sub(c.lastAt) > conflictLifetime })
	for _, w := range learner.aging.watches {
		if !learner.IsServing || !learner.IsOnline || !w.rack.IsKnownUnattached() {
			w.unattachedAt = 0
		} else if w.unattachedAt == 0 {
			w.unattachedAt = now
		}
	}
	if !learner.IsServing {
		return
	}
	isDue := func(tenant *tenants.Segment) bool {
		return tenant.HasLocalAddress() && (int(tenant.VNI()%agingSteps)+agingSteps-first)%agingSteps < stepCount
	}
	var records []fabric.Address
	budget := taskBudget * stepCount
	for _, tenant := range learner.tenants.List(isDue) {
		records = tenant.AppendTracked(records[:0])
		for index := range records {
			record := &records[index]
			w := learner.getWatch(record.Rack)
			if w.unattachedAt == 0 && (record.IsWithdrawn() || !learner.shouldProbe(w.link, record.VNI)) {
				continue
			}
			if budget--; budget >= 0 || w.unattachedAt != 0 {
				learner.ageAddress(now, tenant, record)
			} else {
				a.queue.push(now, record.Key, agingQueueSteps*interval)
			}
		}
	}
}

// RescheduleAging follows a reload that adds timeoutChange to the address timeout. The probes that were scheduled by the
// previous timeout become due, and schedule the next ones by the new one.
func (learner *Learner) RescheduleAging(now fabric.Instant, timeoutChange time.Duration) {
	for _, t := range learner.timers {
		if t.purpose == purposeAge && t.dueAt != fabric.Never {
			t.dueAt = min(t.dueAt, learner.budget.reserve(now))
		}
	}
	heap.Init(&learner.timers)
	learner.prober.rescheduleRefreshes(now, timeoutChange)
}

// probeQueuedAddresses skips those that have left this switch's racks meanwhile.
func (learner *Learner) probeQueuedAddresses(now fabric.Instant) {
	for _, key := range learner.aging.queue.popDue(now) {
		if tenant := learner.tenants.Find(key.VNI); tenant != nil && learner.IsServing {
			if record, _ := tenant.Get(key.MAC); learner.getWatch(record.Location()) != nil {
				learner.ageAddress(now, tenant, &record)
			}
		}
	}
}

// shouldProbe reports whether this switch ages the addresses of vni in the rack of l. The rack may
// not send on the link of a standby forwarder, so each standby switch that it does send to takes part.
func (learner *Learner) shouldProbe(l *links.Link, vni fabric.VNI) bool {
	w := learner.getWatch(l.Rack)
	if l.GetAttachment().State == fabric.LinkUp {
		return w.rack.Elect(vni, 0) == learner.paths.GetSelf()
	}
	return w.distributingSince != 0
}

func (learner *Learner) ageAddress(now fabric.Instant, tenant *tenants.Segment, record *fabric.Address) {
	w := learner.getWatch(record.Rack)
	l := w.link
	current := learner.tasks[localKey{record.Key, l.Rack}]
	// An unmanaged route that is in the table waits only for a disk, and a slow one must not postpone aging.
	isAdvertising := current != nil && current.purpose == purposeAdvertise &&
		(current.isManaged || current.route.Record.Supersedes(record) || !learner.feeds.IsAcknowledgementOverdue())
	switch {
	case record.IsWithdrawn() || l.IsStaticAddress(record.Key) || isAdvertising:
	case w.unattachedAt != 0 && learner.hasLatestNumber(now, record) && now.Sub(w.unattachedAt) >= learner.Config.AddressTimeout+PropagationTime && w.rack.GetFirstMember() == learner.paths.GetSelf():
		learner.withdraw(now, l, tenant, record)
	case (current == nil || current.purpose == purposeAdvertise) && learner.shouldProbe(l, record.VNI):
		learner.startAging(now, l, tenant, record.Key)
	}
}

// startAging probes the VM with key, if the table has it in the rack of l.
func (learner *Learner) startAging(now fabric.Instant, l *links.Link, tenant *tenants.Segment, key fabric.Key) {
	if record, _ := tenant.Get(key.MAC); record.Location() == l.Rack && !l.IsStaticAddress(key) {
		if t := learner.startTask(l, tenant, key, purposeAge, record.IP); t != nil {
			learner.schedule(t, now)
		}
	}
}

// recheckTimeout probes the VM of a withdrawal whose task has ended without an acknowledgement. If the
// tombstone is in the table already, StartReclaim has left its probe to that task.
func (learner *Learner) recheckTimeout(now fabric.Instant, ended *task) {
	switch record, _ := ended.segment.Get(ended.MAC); {
	case ended.isManaged:
	case record.Location() == ended.rack:
		learner.startAging(now, ended.link, ended.segment, ended.Key)
	default:
		learner.StartReclaim(now, ended.link, ended.segment, ended.Key, ended.ip)
	}
}

// updateSeenClaims tracks whether a reflector that is away may have the only copy of a claim of the rack:
// one from before this switch started, or of a switch that lost its reflectors before they returned it.
// Its number would bring back a withdrawn address.
func (learner *Learner) updateSeenClaims(now fabric.Instant, w *rackWatch) {
	if learner.HasTable && (!learner.IsServing || w.rack.HasUnreachableMember()) {
		w.memberUnheardAt = now
	}
	isMemberUnheard := w.memberUnheardAt != 0 && now.Sub(w.memberUnheardAt) < PropagationTime
	if since := learner.aging.meshIncompleteAt; since == 0 || now.Sub(since) >= PropagationTime {
		w.hasSeenAllClaims = learner.HasTable
	} else if since == now && isMemberUnheard {
		w.hasSeenAllClaims = false
	}
}

// hasLatestNumber reports whether no absent node can hold a higher number for the stay of record. After the
// reflectors have lost their tables, any switch may have one for a record from before that.
func (learner *Learner) hasLatestNumber(now fabric.Instant, record *fabric.Address) bool {
	a := &learner.aging
	return learner.getWatch(record.Rack).hasSeenAllClaims && (now >= a.historyLostUntil || record.GetClaimTime() >= a.historyLostAt)
}

// reportAbandonedClaim follows the end of a lease with a route of l unacknowledged. One reflector may have its number,
// although no session has failed. The rack's switches learn that from an attachment that repeats the link's state.
func (learner *Learner) reportAbandonedClaim(now fabric.Instant, l *links.Link) {
	learner.getWatch(l.Rack).memberUnheardAt = now
	learner.links.RepeatAttachment(now, l)
}

// withdraw keeps the sequence number, so a timeout here cannot delete a later location.
func (learner *Learner) withdraw(now fabric.Instant, l *links.Link, tenant *tenants.Segment, record *fabric.Address) {
	tombstone := *record
	tombstone.Withdraw(learner.Clock.Read(now), true)
	learner.Counters.Expired++
	learner.advertise(now, l, tenant, &tombstone, false, 0)
	if t := learner.tasks[localKey{record.Key, l.Rack}]; t != nil {
		t.ip = record.IP
	}
}

// ObserveClaim follows a new address in rack. That shows that the rack is attached, even while the record of its link is damped.
func (learner *Learner) ObserveClaim(rack fabric.RackID) { learner.getWatch(rack).unattachedAt = 0 }

func (learner *Learner) isDistributing(rack fabric.RackID) bool {
	return learner.getWatch(rack).distributingSince != 0
}

// ForgetRack ends all work on the addresses in the rack of l, which has been removed.
func (learner *Learner) ForgetRack(l *links.Link) {
	for _, t := range learner.tasks {
		if t.link == l {
			learner.endTask(t)
		}
	}
	maps.DeleteFunc(learner.frozen, func(key localKey, _ frozenAddress) bool { return key.rack == l.Rack })
	maps.DeleteFunc(learner.conflicts, func(key localKey, _ conflict) bool { return key.rack == l.Rack })
	learner.aging.watches = slices.DeleteFunc(learner.aging.watches, func(w *rackWatch) bool { return w.link == l })
	learner.aging.watchIndex.Delete(l.Rack)
}
