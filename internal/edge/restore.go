package edge

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

const (
	// maxRestoredRecords bounds the records of other racks that a switch sends to one reflector.
	maxRestoredRecords = 1 << 14
	// tombstoneDeferral covers one probe and the round trip of the resulting route.
	tombstoneDeferral = 400 * time.Millisecond
)

// uploadCopies sends other racks' addresses to a reflector that is catching up, if no reflector serves
// this switch. All disks may have been lost together with those racks' switches. The smallest tenant
// segments go first, because they have the fewest copies.
func (s *Switch) uploadCopies(f *feed) {
	if !s.hasTable || s.isServing || f.status.IsServing || s.sync.retention.VerifiedAt < max(f.status.Retention.VerifiedAt, s.sync.heardHorizon) {
		return
	}
	segments := s.addresses.listSegments()
	slices.SortStableFunc(segments, func(left, right *segment) int { return cmp.Compare(left.CountLive(), right.CountLive()) })
	var upload []fabric.Address
	for _, tenant := range segments {
		var everything table.Difference
		var isDone bool
		if upload, isDone = everything.AppendNext(&tenant.Segment, upload, maxRestoredRecords); !isDone {
			break
		}
	}
	upload = slices.DeleteFunc(upload, func(record fabric.Address) bool { return s.localRacks.Contains(record.Rack) })
	f.upload.unsent = append(f.upload.unsent, upload...)
}

// uploadSurplus sends a restarted reflector the hash ranges in which this switch has an address that
// it lacks. Nothing else would restore that address, or age it out if its VM is gone.
func (s *Switch) uploadSurplus(f *feed, sent *wire.RangeSizes) {
	tenant := s.addresses.segments[sent.VNI]
	if tenant == nil || !s.hasTable || s.sync.retention.VerifiedAt < s.sync.heardHorizon {
		return
	}
	surplus := tenant.AppendSurplus(nil, sent.Sizes, maxRestoredRecords-f.surplusCount)
	f.surplusCount += len(surplus)
	f.upload.unsent = append(f.upload.unsent, surplus...)
}

type deferredTombstone struct {
	record fabric.Address
	dueAt  fabric.Instant
}

// deferTombstone postpones another rack's timeout of an address, because the VM may have returned
// to the rack that the table has: it is being learned there, or an outage has just ended and its route
// may be on its way. It reports whether it did.
func (s *Switch) deferTombstone(now fabric.Instant, f *feed, tenant *segment, record *fabric.Address) bool {
	if !record.IsWithdrawn() || tenant.taskCount == 0 && !f.isSyncing() || len(s.addresses.deferred) >= maxTasks || s.sync.sweeper != nil {
		return false
	}
	if !s.hasTable || tenant.state != node.SegmentComplete {
		// The live record may be from a lagging feed, and must not take effect.
		return false
	}
	current, _ := tenant.Get(record.MAC)
	t := s.learner.tasks[localKey{record.Key, current.Location()}]
	isLearning := t != nil && t.purpose != purposeAge && !t.record.IsWithdrawn()
	if current.Location() == fabric.NoRack || current.Rack == record.Rack || !record.Supersedes(&current) || !isLearning && !f.isSyncing() {
		return false
	}
	s.addresses.deferred = append(s.addresses.deferred, deferredTombstone{*record, now.Add(tombstoneDeferral)})
	return true
}

func (s *Switch) mergeDeferredTombstones(now fabric.Instant) {
	for t := &s.addresses; len(t.deferred) > 0 && t.deferred[0].dueAt <= now; t.deferred = t.deferred[1:] {
		if record := &t.deferred[0].record; t.segments[record.VNI] != nil {
			s.mergeRecord(now, t.segments[record.VNI], record)
		}
	}
}
