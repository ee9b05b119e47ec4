package edge

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// maxRestoredRecords bounds the records of other racks that a switch sends to one reflector.
const maxRestoredRecords = 1 << 14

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
