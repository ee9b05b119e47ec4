package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// deferTombstone keeps serving a location that another rack's timeout would remove, because the VM may
// have returned there, and reports whether it does. The tombstone is stored and distributed at once, so
// that rack's switches probe the VM. A disk's location that has never been served is not kept.
// It also reports true for a live record that such a timeout has superseded.
func (r *Reflector) deferTombstone(now fabric.Instant, s *segment, record *fabric.Address, source *peer, isBulk bool) bool {
	if !record.IsWithdrawn() {
		return r.addresses.deferred.Hides(record)
	}
	if !record.IsTimeout() || !r.catchUp.isServing && !r.catchUp.hasServed {
		return false
	}
	isDeferred, isNew := r.addresses.deferred.Add(now, &s.Segment, record)
	if isNew {
		r.disk.markDirty(s, record.Key)
		r.distribute(now, s, record, source, isBulk, false)
		r.topology.isLocalStale = true
	}
	return isDeferred
}

func (r *Reflector) mergeDeferredTombstones(now fabric.Instant) {
	t := &r.addresses
	if t.deferred.IsEmpty() {
		return
	}
	getLocation := func(key fabric.Key) fabric.RackID {
		current, _ := t.get(key)
		return current.Location()
	}
	isReachable := func(rack fabric.RackID) bool {
		return r.catchUp.isServing && slices.ContainsFunc(r.attachments[rack], func(attachment fabric.Attachment) bool {
			return attachment.State != fabric.LinkDown && fabric.ContainsSorted(r.topology.reachable, attachment.Switch)
		})
	}
	for _, record := range t.deferred.RemoveDue(now, false, r.retention.Horizon, getLocation, isReachable) {
		if previous, isApplied := t.getOrCreate(record.VNI).Merge(&record); isApplied {
			r.recordLocation(now, record.Key, previous, fabric.NoRack)
		}
	}
	r.topology.isLocalStale = r.topology.isLocalStale || t.deferred.IsEmpty()
}
