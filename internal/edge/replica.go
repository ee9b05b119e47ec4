package edge

import (
	"iter"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/replica"
)

// replicaHost implements replica.ClientHost.
type replicaHost struct{ *Switch }

func (host replicaHost) FindImport(vni fabric.VNI) *replica.Import {
	if tenant := host.addresses.segments.Get(vni); tenant != nil {
		return &tenant.Import
	}
	return nil
}

func (host replicaHost) ListImports() iter.Seq[*replica.Import] {
	return func(yield func(*replica.Import) bool) {
		for tenant := range host.addresses.segments.Values() {
			if !yield(&tenant.Import) {
				return
			}
		}
	}
}

func (host replicaHost) JoinSegment(now fabric.Instant, vni fabric.VNI) *replica.Import {
	return &host.join(now, vni).Import
}

func (host replicaHost) InstallTable(now fabric.Instant, imported *replica.Import) {
	s, vni := host.Switch, imported.VNI()
	tenant := s.addresses.segments.Get(vni)
	tenant.TrackRacks(s.links.GetRacks())
	tenant.owners = nil
	tenant.VisitLive(func(mac fabric.MAC, rack fabric.RackID) {
		s.recordLocation(now, tenant, fabric.Key{VNI: vni, MAC: mac}, fabric.NoRack, rack, 0)
	})
	tenant.state, s.prober.hasBindings = node.SegmentComplete, s.prober.hasBindings || tenant.Bindings != nil
	s.device.Observer.ObserveSegment(now, vni, tenant.state)
	for _, t := range tenant.joinTasks {
		s.resumeJoinTask(now, t)
	}
	tenant.joinTasks, s.held.hasJoinEnded = nil, true
}

func (s *Switch) addJoinTask(added *task) {
	tenant := added.segment
	if len(tenant.joinTasks) > 2*int(tenant.taskCount) {
		tenant.joinTasks = slices.DeleteFunc(tenant.joinTasks, func(t *task) bool { return !s.isCurrent(t) })
	}
	tenant.joinTasks = append(tenant.joinTasks, added)
}

func (s *Switch) resumeJoinTask(now fabric.Instant, t *task) {
	record, isKnown := t.segment.Get(t.MAC)
	if isKnown && s.isCurrent(t) {
		s.reviewTasks(now, &record)
	}
	switch {
	case !s.isCurrent(t):
	case !t.isAcknowledged:
		s.resumeLookups(now, t.segment, t.MAC)
	case record.Sequence < t.record.Sequence:
		// The reflectors have lost the route during the join, and no table has a copy.
		s.abandonRoute(now, t)
	default:
		s.finishAdvertisements(now, []*task{t})
	}
}

func (host replicaHost) MergeAddress(now fabric.Instant, _ *replica.Import, record *fabric.Address, isBulk bool) bool {
	s := host.Switch
	isApplied := s.mergeRecord(now, s.addresses.segments.Get(record.VNI), record)
	if isApplied && !isBulk && !record.IsWithdrawn() {
		s.device.AddressLatency.AddSample(s.device.Clock.Read(now), record.Sequence)
	}
	return isApplied
}

func (host replicaHost) MergeBinding(now fabric.Instant, imported *replica.Import, record *fabric.Binding) bool {
	previous, isApplied := imported.MergeBinding(record)
	if host.prober.hasBindings = true; isApplied {
		host.applyBinding(now, host.addresses.segments.Get(record.VNI), record, previous.MAC)
	}
	return isApplied
}

func (host replicaHost) VerifyAddress(now fabric.Instant, _ *replica.Import, record *fabric.Address) {
	s, l := host.Switch, host.links.Find(record.Rack)
	if current := s.learner.tasks[localKey{record.Key, l.Rack}]; current == nil || current.purpose == purposeAge {
		if t := s.startTask(l, s.addresses.segments.Get(record.VNI), record.Key, purposeLearn, record.IP); t != nil {
			s.schedule(t, now)
		}
	}
}

func (host replicaHost) RecordDeletion(now fabric.Instant, _ *replica.Import, record *fabric.Address) {
	host.recordLocation(now, host.addresses.segments.Get(record.VNI), record.Key, record.Location(), fabric.NoRack, record.IP)
}

// advanceReplica completes the joins that are answered, and puts the first table into effect.
func (s *Switch) advanceReplica(now fabric.Instant) {
	t := &s.addresses
	t.replica.Advance(now)
	s.collectTombstones(now)
	hasChanged := false
	if !s.device.HasTable && s.device.Clock.IsEstablished() && s.paths.HasView() && t.replica.IsComplete() {
		s.device.HasTable, hasChanged = true, true
		s.device.Logger.Info("table complete", "addresses", t.liveCount, "segments", t.segments.Count())
	}
	for _, f := range s.feeds {
		if !f.isSynced && s.device.HasTable && f.status.IsServing && f.replica.IsSynchronized() {
			f.isSynced, hasChanged = true, true
		}
	}
	if hasChanged {
		s.selectFeeds(now)
	}
}

// answerRequests sends one step of the records that the reflector of f has requested, and returns when the next is due.
func (s *Switch) answerRequests(now fabric.Instant, f *feed) fabric.Instant {
	for budget := s.device.Parameters.BulkBudget; f.replica.HasRequests() && f.connection.GetBacklog() < s.device.Parameters.BulkWindow; budget -= f.replica.SendAnswers() {
		if budget <= 0 {
			return now
		}
	}
	return fabric.Never
}
