package edge

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// leaveQuietTime is how long a tenant segment must be unchanged before a switch leaves it. By then each
// reflector has the change, or the mesh is known to be incomplete.
const leaveQuietTime = 300 * time.Millisecond

// segment is an imported tenant segment. The mark of a record means that a sweep has not seen it.
type segment struct {
	table.Segment
	// subscribed and awaited have the bit of each feed that was sent a subscription, and that has
	// not finished answering it.
	subscribed, awaited uint64
	// localCount counts the live addresses in this switch's racks, and taskCount the learner's tasks.
	localCount, taskCount int32
	bindingTaskCount      int32
	state                 node.SegmentState
	// usedAt is when the switch last had a reason to import the tenant segment.
	usedAt       fabric.Instant
	changedAt    fabric.Instant
	isQueuedIdle bool
	// failedLink is the link that was down when its rack last lost an address here. The VM may return
	// with the link, at a time when no reflector can answer a join.
	failedLink *link
	// previous is the table from before the last leave, or nil.
	previous *leftSegment
	// staged holds the records of a join during a partition of the mesh until every side has answered.
	staged *stagedSegment
	// hostingRacks and owners are built by the first broadcast or ARP request that needs them.
	hostingRacks []*ethernetSegment
	owners       map[fabric.IPv4]ipv4Owner
	buckets      rateBuckets
}

// addressTable changes only by what reflectors send, also for this switch's own racks.
type addressTable struct {
	segments  table.Index[fabric.VNI, segment]
	liveCount int
	// rackDigests tracks the local racks.
	rackDigests table.RackDigests
	// idle holds the tenant segments that may have no local address, in the order of checkAt.
	idle []idleSegment
	// left is in the order of leaving, and leftCost is the sum of its costs.
	left     []*leftSegment
	leftCost int
	// answered holds the staged tenant segments that some feed has sent whole.
	answered []*segment
	deferred table.Deferrals
	latest   latestChanges
	// recent also gets the tombstones of a bulk copy, because correctRecord must see the records that they replace.
	recent table.RecentFilter
}

type idleSegment struct {
	segment *segment
	checkAt fabric.Instant
}

// listSegments returns the tenant segments in ascending order.
func (t *addressTable) listSegments() []*segment {
	return t.listSegmentsFunc(func(*segment) bool { return true })
}

func (t *addressTable) listSegmentsFunc(isMatch func(*segment) bool) (list []*segment) {
	for tenant := range t.segments.Values() {
		if isMatch(tenant) {
			list = append(list, tenant)
		}
	}
	slices.SortFunc(list, func(left, right *segment) int { return cmp.Compare(left.VNI(), right.VNI()) })
	return list
}

// join imports vni if it is not imported, and restarts its hold-down.
func (s *Switch) join(now fabric.Instant, vni fabric.VNI) *segment {
	tenant := s.addresses.segments.Get(vni)
	if tenant != nil {
		tenant.usedAt = now
		return tenant
	}
	tenant = &segment{Segment: s.addresses.rackDigests.NewSegment(vni), state: node.SegmentJoining, usedAt: now, previous: s.addresses.findLeftSegment(vni)}
	s.addresses.segments.Set(vni, tenant)
	if s.config.Import == config.ImportAll {
		// The default subscription already covers it.
		if s.hasTable || slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.isSynced }) {
			tenant.state = node.SegmentComplete
		}
	} else {
		s.queueIdle(now, tenant)
		for _, f := range s.feeds {
			if f.phase >= phaseReplayed {
				f.unsubscribed = append(f.unsubscribed, tenant)
			}
		}
	}
	s.observer.ObserveSegment(now, vni, tenant.state)
	return tenant
}

func (s *Switch) markComplete(now fabric.Instant, tenant *segment) {
	if tenant.state != node.SegmentComplete {
		tenant.state = node.SegmentComplete
		s.observer.ObserveSegment(now, tenant.VNI(), tenant.state)
	}
}

func (s *Switch) queueIdle(now fabric.Instant, tenant *segment) {
	if !tenant.isQueuedIdle && s.config.Import != config.ImportAll {
		tenant.isQueuedIdle = true
		s.addresses.idle = append(s.addresses.idle, idleSegment{tenant, now.Add(s.config.SegmentHoldDown)})
	}
}

// leaveIdleSegments drops the tenant segments whose hold-down has ended. Leaving forgets
// versions, so it waits while some reflector may lack them: the next join could be answered by it.
func (s *Switch) leaveIdleSegments(now fabric.Instant) {
	for t := &s.addresses; len(t.idle) > 0 && t.idle[0].checkAt <= now && s.isMeshComplete(); {
		tenant := t.idle[0].segment
		t.idle[0], t.idle, tenant.isQueuedIdle = idleSegment{}, t.idle[1:], false
		if tenant.localCount > 0 {
			continue
		}
		if tenant.taskCount+tenant.bindingTaskCount > 0 || tenant.awaited != 0 || tenant.state != node.SegmentComplete || now.Sub(tenant.usedAt) < s.config.SegmentHoldDown ||
			now.Sub(tenant.changedAt) < leaveQuietTime || tenant.failedLink != nil && !tenant.failedLink.isWorking() || tenant.hasLocalTombstone() {
			s.queueIdle(now, tenant)
			continue
		}
		for _, f := range s.feeds {
			if tenant.subscribed&f.bit != 0 {
				f.left = append(f.left, tenant.VNI())
			}
		}
		s.rememberSegment(tenant)
		t.segments.Delete(tenant.VNI())
		s.flows.deleteAll()
		t.recent.Clear()
		t.liveCount -= tenant.CountLive()
		tenant.state = node.SegmentLeft
		s.observer.ObserveSegment(now, tenant.VNI(), tenant.state)
	}
}

// hasLocalTombstone reports whether tenant, which has no live local address, holds a withdrawal that
// only this rack's switches could restore to reflectors that restart with old disks.
func (tenant *segment) hasLocalTombstone() bool { return tenant.CountTracked() > 0 }

func (s *Switch) receiveAddresses(now fabric.Instant, f *feed, message *wire.Addresses) {
	if !message.IsBulk && s.sync.sweeper == nil {
		message.Records = s.addresses.recent.DeleteRepeats(message.Records)
	}
	var tenant *segment
	for index := range message.Records {
		s.addresses.prefetchChanges(message, index)
		record := &message.Records[index]
		isFiltered := !message.IsBulk || record.IsWithdrawn()
		if message.IsBulk && isFiltered && s.sync.sweeper == nil && s.addresses.recent.Contains(record) {
			continue
		}
		if tenant == nil || tenant.VNI() != record.VNI {
			if tenant = s.admitRecord(now, f, record); tenant == nil {
				continue
			}
			if message.IsBulk {
				tenant.Reserve(message.Records[index:])
			}
		}
		if tenant.previous != nil {
			s.restoreLaterVersion(f, tenant, record)
		}
		if tenant.staged != nil {
			tenant.staged.Merge(record)
			continue
		}
		if s.deferTombstone(now, tenant, record) {
			continue
		}
		if s.mergeRecord(now, tenant, record) {
			if s.bridgeRecord(f, record); isFiltered {
				s.addresses.recent.Add(now, record)
			}
			s.recordChange(now, f, tenant, record, message.IsBulk)
		} else if f.phase == phaseComparing || tenant.CountTombstones() > 0 {
			f.correctRecord(tenant, record)
		}
	}
}

// recordChange accounts for an applied record, unless it is part of the first copy of tenant.
func (s *Switch) recordChange(now fabric.Instant, source *feed, tenant *segment, record *fabric.Address, isBulk bool) {
	isComplete := tenant.state == node.SegmentComplete
	if !isBulk || isComplete && s.hasTable {
		s.addresses.latest.add(record.Key, source)
	}
	if !isBulk && isComplete && !record.IsWithdrawn() {
		s.addressLatency.AddSample(s.clock.Read(now), record.Sequence)
	}
}

// bridgeRecord passes a change in one of this switch's racks to the other components of the mesh.
// The sibling that advertised it may have no session into them.
func (s *Switch) bridgeRecord(source *feed, record *fabric.Address) {
	if !s.sync.isBridge() || !s.localRacks.Contains(record.Rack) {
		return
	}
	for _, f := range s.feeds {
		if f != source && f.isActive {
			f.copies = append(f.copies, *record)
		}
	}
}

// correctRecord returns the later version of a record that a synchronization sent, or that is
// withdrawn. If every reflector has restarted with an old disk, switches hold the only copies of it.
func (f *feed) correctRecord(tenant *segment, record *fabric.Address) {
	current, _ := tenant.Get(record.MAC)
	if record.IsWithdrawn() && f.edge.mayBeCollected(current) {
		return
	}
	if current.Supersedes(record) && (f.phase == phaseComparing || current.IsWithdrawn()) {
		f.copies = append(f.copies, current)
	}
}

// admitRecord returns the table that record goes into, or nil. A record in one of this switch's
// racks joins its tenant segment. A tenant segment that is still filling takes records only from the
// feeds that fill it: a lagging feed or a replay could hold a location older than one held before a leave.
func (s *Switch) admitRecord(now fabric.Instant, f *feed, record *fabric.Address) *segment {
	tenant := s.addresses.segments.Get(record.VNI)
	if tenant == nil && (s.config.Import == config.ImportAll || s.localRacks.Contains(record.Location())) {
		tenant = s.join(now, record.VNI)
	}
	if tenant == nil {
		return nil
	}
	isSubscribed := tenant.subscribed&f.bit != 0 || s.config.Import == config.ImportAll && f.phase >= phaseComparing
	if tenant.state != node.SegmentComplete && !isSubscribed && (!f.isActive || !f.status.IsServing || f.phase == phaseReplaying || f.earlyReplay == replayRequested) {
		return nil
	}
	s.stageJoin(now, tenant)
	return tenant
}

func (s *Switch) mergeRecord(now fabric.Instant, tenant *segment, record *fabric.Address) (isApplied bool) {
	ip := record.IP
	if record.IsWithdrawn() && tenant.localCount > 0 {
		// A tombstone has no IP, and a probe of the VM needs it.
		current, _ := tenant.Get(record.MAC)
		ip = current.IP
	}
	if tenant.owners != nil {
		s.indexAddress(tenant, record)
	}
	previous, isApplied := tenant.Merge(record)
	// An older tombstone does not show that the reflector has the live record, whose own tombstone may be collected.
	if s.sync.sweeper != nil && (isApplied || !record.IsWithdrawn() || previous == fabric.NoRack) {
		tenant.SetMark(record.MAC, false)
	}
	if !isApplied {
		return false
	}
	tenant.changedAt = now
	s.recordLocation(now, tenant, record.Key, previous, record.Location(), ip)
	if tenant.taskCount > 0 && *s.learner.getFilterSlot(record.Key) > 0 {
		s.reviewTasks(now, record)
	}
	return true
}

// recordLocation accounts for a change of location. If the address leaves one of this switch's
// racks, the VM is probed there, in case it has come back or never left.
func (s *Switch) recordLocation(now fabric.Instant, tenant *segment, key fabric.Key, previous, current fabric.RackID, ip fabric.IPv4) {
	if previous == current {
		return
	}
	s.observer.ObserveAddress(now, key, current)
	tenant.hostingRacks = nil
	if previous == fabric.NoRack {
		s.addresses.liveCount++
	} else if current == fabric.NoRack {
		s.addresses.liveCount--
	}
	if l := s.findLink(current); l != nil {
		// A claim shows that the rack is attached, even while the record of that link is damped.
		l.unattachedAt = 0
		l.limits.addressCount++
		tenant.localCount++
	}
	if l := s.findLink(previous); l != nil {
		l.limits.addressCount--
		if current == fabric.NoRack && !l.isWorking() {
			tenant.failedLink = l
		}
		if tenant.localCount--; tenant.localCount == 0 {
			tenant.usedAt = now
			s.queueIdle(now, tenant)
		}
		s.startReclaim(now, l, tenant, key, ip)
	}
}
