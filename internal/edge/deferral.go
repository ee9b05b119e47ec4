package edge

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// deferTombstone postpones another rack's timeout of an address, because the VM may have returned to
// the rack that the table has, and reports whether it did. If that rack is this switch's, it probes the VM.
// It also reports true for a live record that such a timeout has superseded.
func (s *Switch) deferTombstone(now fabric.Instant, tenant *segment, record *fabric.Address) bool {
	if !record.IsWithdrawn() {
		return s.addresses.deferred.Hides(record)
	}
	// A first table may have the live record from a lagging feed, and must not take effect with it.
	if !record.IsTimeout() || !s.hasTable || record.IsCollectable(s.sync.heardHorizon) {
		return false
	}
	isDeferred, isNew := s.addresses.deferred.Add(now, &tenant.Segment, record)
	if isDeferred && s.sync.sweeper != nil {
		tenant.SetMark(record.MAC, false)
	}
	if isNew {
		s.probeReturn(now, tenant, record)
	}
	return isDeferred
}

// probeReturn learns anew the VM of a deferred tombstone, if the table has it in one of this switch's racks.
func (s *Switch) probeReturn(now fabric.Instant, tenant *segment, tombstone *fabric.Address) {
	current, _ := tenant.Get(tombstone.MAC)
	l := s.findLink(current.Rack)
	if l == nil {
		return
	}
	if t := s.learner.tasks[localKey{current.Key, l.Rack}]; t != nil && t.purpose == purposeAdvertise && (t.record.IsWithdrawn() || t.record.Supersedes(tombstone)) {
		return
	}
	if t := s.startTask(l, tenant, current.Key, purposeLearn, current.IP); t != nil {
		s.schedule(t, now)
	}
}

func (s *Switch) mergeDeferredTombstones(now fabric.Instant, isForced bool) {
	t := &s.addresses
	if t.deferred.IsEmpty() || !s.isServing && !isForced {
		return
	}
	getLocation := func(key fabric.Key) fabric.RackID {
		var current fabric.Address
		if tenant := t.segments.Get(key.VNI); tenant != nil {
			current, _ = tenant.Get(key.MAC)
		}
		return current.Location()
	}
	isReachable := func(id fabric.RackID) bool {
		rack := s.topology.racks.Get(id)
		return rack != nil && slices.ContainsFunc(rack.members, func(m member) bool { return m.getRank() >= rankStandby })
	}
	for _, record := range t.deferred.RemoveDue(now, isForced, s.sync.heardHorizon, getLocation, isReachable) {
		if tenant := t.segments.Get(record.VNI); tenant != nil {
			s.mergeRecord(now, tenant, &record)
		}
	}
}
