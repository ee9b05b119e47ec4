package edge

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

const (
	// maxRestoredRecords bounds the records of other racks that a switch sends to one reflector.
	maxRestoredRecords = 1 << 14
	// maxFabricCopies bounds the sum over all switches of those sent without a comparison.
	maxFabricCopies = 1 << 21
	// maxUnverifiedProbeTime bounds the wait of an upload for probeUnverified.
	maxUnverifiedProbeTime = time.Second
)

// offerCopies follows a Status. A switch does not wait to be asked if no reflector serves it, or if f was
// separate from the others. Its last reflectors may then have acknowledged addresses that no other has.
func (s *Switch) offerCopies(f *feed, isFirstStatus bool) {
	if !f.hasUploadedCopies && (f.status.NeedsCopies || isFirstStatus && !f.status.IsServing && (!s.isServing || f.wasSeparate)) {
		f.hasUploadedCopies = true
		s.uploadCopies(f)
	}
	if f.status.NeedsCopies && !f.wasAskedForCopies {
		f.wasAskedForCopies, f.upload.areCopiesAwaited = true, true
	}
}

// uploadCopies sends other racks' addresses to a reflector that may lack them. Its disk may
// have been lost together with those racks' switches, or they may be beyond a partition.
// The smallest tenant segments go first, because they have the fewest copies.
func (s *Switch) uploadCopies(f *feed) {
	segments := s.addresses.listSegments()
	slices.SortStableFunc(segments, func(left, right *segment) int { return cmp.Compare(left.CountLive(), right.CountLive()) })
	var upload []fabric.Address
	limit := min(maxRestoredRecords, maxFabricCopies/(1+len(s.topology.remoteList)))
	for _, tenant := range segments {
		var everything table.Difference
		var isDone bool
		if upload, isDone = everything.AppendNext(&tenant.Segment, upload, limit); !isDone {
			break
		}
	}
	for _, record := range upload {
		if !s.mayBeCollected(record) && !s.localRacks.Contains(record.Rack) {
			f.upload.unsent = append(f.upload.unsent, s.addresses.deferred.GetLatest(record))
		}
	}
}

// mayBeCollected reports whether this switch may have missed a tombstone of record that has been collected since.
func (s *Switch) mayBeCollected(record fabric.Address) bool {
	return s.sync.retention.VerifiedAt < s.sync.heardHorizon && record.Sequence < fabric.Sequence(s.sync.heardHorizon)
}

// probeUnverified learns anew the VMs of the live records that may have been collected, in place of
// their upload. The reflector has discarded its table, so nothing else tells which of them still exist.
func (s *Switch) probeUnverified(now fabric.Instant, u *upload, records []fabric.Address) {
	for _, record := range records {
		l := s.findLink(record.Rack)
		if record.IsWithdrawn() || !s.mayBeCollected(record) || !l.isWorking() {
			continue
		}
		key := localKey{record.Key, l.Rack}
		if current := s.learner.tasks[key]; current == nil || current.purpose == purposeAge {
			if t := s.startTask(l, s.addresses.segments.Get(key.VNI), key.Key, purposeLearn, record.IP); t != nil {
				s.schedule(t, now)
			}
		}
		u.probed, u.probedAt = append(u.probed, key), now
	}
}

// isProbingUnverified reports whether a VM of probeUnverified may still answer its first two rounds.
func (s *Switch) isProbingUnverified(now fabric.Instant, u *upload) bool {
	for ; len(u.probed) > 0 && now.Sub(u.probedAt) < maxUnverifiedProbeTime; u.probed = u.probed[1:] {
		if t := s.learner.tasks[u.probed[0]]; t != nil && t.purpose == purposeLearn && t.round <= 2 {
			return true
		}
	}
	return false
}

// uploadSurplus sends a restarted reflector the hash ranges in which this switch has an address that
// it lacks. Nothing else would restore that address, or age it out if its VM is gone.
func (s *Switch) uploadSurplus(f *feed, sent *wire.RangeSizes) {
	tenant := s.addresses.segments.Get(sent.VNI)
	if tenant == nil || !s.hasTable || s.sync.retention.VerifiedAt < s.sync.heardHorizon {
		return
	}
	surplus := tenant.AppendSurplus(nil, sent.Sizes, maxRestoredRecords-f.surplusCount)
	f.surplusCount += len(surplus)
	f.upload.unsent = append(f.upload.unsent, surplus...)
}
