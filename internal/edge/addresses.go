package edge

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/replica"
	"bilvane.example/evpn/internal/table"
)

// segment is an imported tenant segment.
type segment struct {
	replica.Import
	// localCount counts the live addresses in this switch's racks, and taskCount the learner's tasks.
	localCount, taskCount int32
	bindingTaskCount      int32
	state                 node.SegmentState
	// usedAt is when the switch last had a reason to import the tenant segment.
	usedAt       fabric.Instant
	isQueuedIdle bool
	// failedLink is the link that was down when its rack last lost an address here. The VM may return
	// with the link, at a time when no reflector can answer a join.
	failedLink *links.Link
	// joinTasks holds the tasks that started during the join, among others that have ended.
	joinTasks []*task
	// hostingRacks and owners are built by the first broadcast or ARP request that needs them.
	hostingRacks []*paths.Rack
	owners       map[fabric.IPv4]ipv4Owner
	buckets      links.RateBuckets
}

// addressTable changes only by what reflectors send, also for this switch's own racks.
type addressTable struct {
	segments  table.Index[fabric.VNI, segment]
	liveCount int
	replica   *replica.Client
	// idle holds the tenant segments that may have no local address, in the order of checkAt.
	idle []idleSegment
	// collectAt is when a collection that is due starts, or zero.
	collectAt fabric.Instant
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
	tenant = &segment{state: node.SegmentJoining, usedAt: now}
	if s.addresses.replica.Join(&tenant.Import, vni) {
		tenant.state = node.SegmentComplete
	}
	tenant.TrackRacks(s.links.GetRacks())
	s.addresses.segments.Set(vni, tenant)
	s.queueIdle(now, tenant)
	s.device.Observer.ObserveSegment(now, vni, tenant.state)
	return tenant
}

func (s *Switch) queueIdle(now fabric.Instant, tenant *segment) {
	if !tenant.isQueuedIdle && s.device.Config.Import != config.ImportAll {
		tenant.isQueuedIdle = true
		s.addresses.idle = append(s.addresses.idle, idleSegment{tenant, now.Add(s.device.Config.SegmentHoldDown)})
	}
}

// leaveIdleSegments drops the tenant segments whose hold-down has ended.
func (s *Switch) leaveIdleSegments(now fabric.Instant) {
	for t := &s.addresses; len(t.idle) > 0 && t.idle[0].checkAt <= now && s.device.IsMeshComplete(); {
		tenant := t.idle[0].segment
		t.idle[0], t.idle, tenant.isQueuedIdle = idleSegment{}, t.idle[1:], false
		if tenant.localCount > 0 {
			continue
		}
		if tenant.taskCount+tenant.bindingTaskCount > 0 || now.Sub(tenant.usedAt) < s.device.Config.SegmentHoldDown ||
			tenant.failedLink != nil && !tenant.failedLink.IsWorking() || tenant.hasLocalTombstone() || !t.replica.Leave(&tenant.Import) {
			s.queueIdle(now, tenant)
			continue
		}
		t.segments.Delete(tenant.VNI())
		s.flows.deleteAll()
		t.liveCount -= tenant.CountLive()
		tenant.state = node.SegmentLeft
		s.device.Observer.ObserveSegment(now, tenant.VNI(), tenant.state)
	}
}

// hasLocalTombstone reports whether tenant, which has no live local address, holds a withdrawal that
// only this rack's switches could restore to reflectors that restart with old disks.
func (tenant *segment) hasLocalTombstone() bool { return tenant.CountTracked() > 0 }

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
	if !isApplied {
		return false
	}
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
	s.device.Observer.ObserveAddress(now, key, current)
	tenant.hostingRacks = nil
	if previous == fabric.NoRack {
		s.addresses.liveCount++
	} else if current == fabric.NoRack {
		s.addresses.liveCount--
	}
	if l := s.links.Find(current); l != nil {
		// A claim shows that the rack is attached, even while the record of that link is damped.
		s.getWatch(l.Rack).unattachedAt = 0
		l.Usage.AddressCount++
		tenant.localCount++
	}
	if l := s.links.Find(previous); l != nil {
		l.Usage.AddressCount--
		if current == fabric.NoRack && !l.IsWorking() {
			tenant.failedLink = l
		}
		if tenant.localCount--; tenant.localCount == 0 {
			tenant.usedAt = now
			s.queueIdle(now, tenant)
		}
		s.startReclaim(now, l, tenant, key, ip)
	}
}
