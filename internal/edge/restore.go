package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

const (
	// maxRestoredRecords bounds the records that uploadSurplus sends in one session.
	maxRestoredRecords = 1 << 14
	// copyStepRecords bounds the work of answerCopyRequests in one Advance.
	copyStepRecords = 1 << 12
	// maxUnverifiedProbeTime bounds the wait of an upload for probeUnverified.
	maxUnverifiedProbeTime = time.Second
)

// copyRequest is a reflector's subscription to an offered tenant segment.
type copyRequest struct {
	vni        fabric.VNI
	difference table.Difference
}

// offerCopies follows a Status. A switch does not wait to be asked if no reflector serves it, or if f was
// separate from the others. Its last reflectors may then have acknowledged addresses that no other has.
func (s *Switch) offerCopies(f *feed, isFirstStatus bool) {
	if !f.hasOfferedCopies && (f.status.NeedsCopies || isFirstStatus && !f.status.IsServing && (!s.isServing || f.wasSeparate)) {
		f.hasOfferedCopies = true
		s.sendOffer(f)
	}
	if f.status.NeedsCopies && !f.wasAskedForCopies {
		f.wasAskedForCopies = true
		f.connection.SendSignal(wire.CopiesComplete)
	}
}

// sendOffer lists the table for a reflector that may lack other racks' addresses. Its disk may have been
// lost together with those racks' switches, or they may be beyond a partition.
func (s *Switch) sendOffer(f *feed) {
	var offer wire.Offer
	var salt uint64
	if s.sync.retention.VerifiedAt < s.sync.heardHorizon {
		// The answers omit what may have been collected, so they must not stand for another switch's.
		salt = uint64(s.config.RouterID)
	}
	for _, tenant := range s.addresses.listSegmentsFunc(func(tenant *segment) bool { return !tenant.IsEmpty() }) {
		offer.Segments = append(offer.Segments, wire.SegmentDigest{VNI: tenant.VNI(), Digest: tenant.GetDigest() ^ salt})
	}
	f.offeredCount = len(offer.Segments)
	f.connection.Send(&offer)
}

// receiveCopyRequests takes at most one request per offered tenant segment.
func (f *feed) receiveCopyRequests(subscriptions []wire.Subscription) {
	for _, subscription := range subscriptions[:min(len(subscriptions), f.offeredCount)] {
		f.offeredCount--
		f.copyRequests = append(f.copyRequests, copyRequest{subscription.VNI, table.NewDifference(subscription.Digests)})
	}
}

// answerCopyRequests sends one step of the buckets that differ from the reflector's, and returns when the next is due.
func (s *Switch) answerCopyRequests(now fabric.Instant, f *feed) fabric.Instant {
	if len(f.copyRequests) == 0 || f.connection.GetBacklog() >= uploadWindow {
		return fabric.Never
	}
	var records []fabric.Address
	var complete wire.SegmentsComplete
	for len(f.copyRequests) > 0 && len(records)+len(complete.VNIs) < copyStepRecords {
		request, isDone := &f.copyRequests[0], true
		if tenant := s.addresses.segments.Get(request.vni); tenant != nil {
			records, isDone = request.difference.AppendNext(&tenant.Segment, records, copyStepRecords)
		}
		if isDone {
			complete.VNIs, f.copyRequests = append(complete.VNIs, request.vni), f.copyRequests[1:]
		}
	}
	records = slices.DeleteFunc(records, s.mayBeCollected)
	for index, record := range records {
		records[index] = s.addresses.deferred.GetLatest(record)
	}
	if len(records) > 0 {
		f.connection.Send(&wire.Addresses{IsBulk: true, Records: records})
	}
	if len(complete.VNIs) > 0 {
		f.connection.Send(&complete)
	}
	if len(f.copyRequests) > 0 {
		return now
	}
	f.copyRequests = nil
	return fabric.Never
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
	if tenant == nil || s.sync.retention.VerifiedAt < s.sync.heardHorizon {
		return
	}
	surplus := tenant.AppendSurplus(nil, sent.Sizes, maxRestoredRecords-f.surplusCount)
	f.surplusCount += len(surplus)
	f.upload.unsent = append(f.upload.unsent, surplus...)
}
