package table

import (
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

const hashLimit = 1 << hashBits

// AppendDigests appends the digests of at most maxCount equal hash ranges, or none if the table is
// empty. maxCount is a power of two.
func (s *Segment) AppendDigests(digests []uint64, maxCount int) []uint64 {
	if s.count == 0 {
		return digests
	}
	return s.AppendPartDigests(digests, Range{}, min(len(s.buckets), maxCount))
}

// Difference iterates over the records in the ranges whose digest differs from a peer's. The table
// may change between calls. The zero value iterates over every record.
type Difference struct {
	// peerDigests has one entry per equal part of scope.
	scope       Range
	peerDigests []uint64
	position    uint64
	// differsUntil is the end of the differing range that position is in.
	differsUntil uint64
}

// NewDifference copies peerDigests, the result of the peer's AppendDigests.
func NewDifference(peerDigests []uint64) Difference { return NewRangeDifference(Range{}, peerDigests) }

// NewRangeDifference returns an iteration within scope. It copies peerDigests, the result of the peer's AppendPartDigests.
func NewRangeDifference(scope Range, peerDigests []uint64) Difference {
	return Difference{scope: scope, peerDigests: slices.Clone(peerDigests), position: scope.getStart()}
}

// NewDifferenceAfter returns an iteration over every record that follows mac in the order of a table.
func NewDifferenceAfter(mac fabric.MAC) Difference { return Difference{position: hashMAC(mac) + 1} }

// AppendNext appends records of s until len(records) reaches limit, which it may exceed by one
// bucket, or until the iteration is done.
func (d *Difference) AppendNext(s *Segment, records []fabric.Address, limit int) (_ []fabric.Address, isDone bool) {
	if len(d.peerDigests) == 0 {
		d.differsUntil = d.scope.getEnd()
	}
	for d.position < d.scope.getEnd() && len(records) < limit {
		if d.position >= d.differsUntil {
			part, _, isFound := d.findDifferingPart(s)
			if !isFound {
				break
			}
			d.differsUntil = part.getEnd()
		}
		end := min(d.differsUntil, s.getBucketEnd(d.position))
		records = s.appendEntries(records, s.getEntries(d.position, end))
		d.position = end
	}
	return records, d.position == d.scope.getEnd()
}

// findDifferingPart advances position to the next part in which s has records and another digest than the peer.
func (d *Difference) findDifferingPart(s *Segment) (part Range, peerDigest uint64, isFound bool) {
	for shift := d.getPartShift(); d.position < d.scope.getEnd(); d.position = part.getEnd() {
		index := int((d.position - d.scope.getStart()) >> shift)
		part = d.scope.GetPart(index, len(d.peerDigests))
		if digest := s.ComputeRangeDigest(part); digest != 0 && digest != d.peerDigests[index] {
			return part, d.peerDigests[index], true
		}
	}
	return Range{}, 0, false
}

// TakeRange omits the next differing range from the iteration, if the peer has a record in it and s has more than minCount.
// count is the number that s has there, or zero if the range is left to AppendNext.
func (d *Difference) TakeRange(s *Segment, minCount int) (taken Range, count int) {
	if len(d.peerDigests) == 0 || d.position < d.differsUntil {
		return Range{}, 0
	}
	part, peerDigest, isFound := d.findDifferingPart(s)
	if !isFound {
		return Range{}, 0
	}
	if count = s.CountInRange(part); peerDigest == 0 || count <= minCount {
		d.differsUntil = part.getEnd()
		return Range{}, 0
	}
	d.position = part.getEnd()
	return part, count
}

// HasPassed reports whether the iteration is beyond the position of mac.
func (d *Difference) HasPassed(mac fabric.MAC) bool { return hashMAC(mac) < d.position }

// IsAscending reports whether second follows first in the order of a table.
func IsAscending(first, second fabric.MAC) bool { return hashMAC(first) < hashMAC(second) }

// AppendRange appends the records from first to last, in the order of the table.
func (s *Segment) AppendRange(records []fabric.Address, first, last fabric.MAC) []fabric.Address {
	for position, end := hashMAC(first), hashMAC(last)+1; position < end; position = s.getBucketEnd(position) {
		records = s.appendEntries(records, s.getEntries(position, min(end, s.getBucketEnd(position))))
	}
	return records
}

// ListDiffering returns, in the order of the table, the MACs of the records of s that other lacks or has in another version.
func (s *Segment) ListDiffering(other *Segment) (macs []fabric.MAC) {
	rangeCount := min(len(s.buckets), len(other.buckets))
	for index := range rangeCount {
		scope := Range{}.GetPart(index, rangeCount)
		if s.ComputeRangeDigest(scope) == other.ComputeRangeDigest(scope) {
			continue
		}
		for _, b := range s.getBuckets(scope) {
			for position := range b.entries {
				other.prefetchBatch(position, len(b.entries), func(index int) uint64 { return b.entries[index].getHash() })
				e := &b.entries[position]
				if found, index, isFound := other.search(e.getHash()); !isFound || other.computeDigest(&found.entries[index]) != s.computeDigest(e) {
					macs = append(macs, e.getMAC())
				}
			}
		}
	}
	return macs
}

// getPartShift returns the log2 of the width of the range that one of peerDigests describes.
func (d *Difference) getPartShift() int {
	return hashBits - int(d.scope.Depth) - bits.TrailingZeros(uint(max(len(d.peerDigests), 1)))
}

func (s *Segment) getBucketEnd(hash uint64) uint64 {
	return uint64(s.getBucketIndex(hash)+1) << (hashBits - s.bits)
}

func (s *Segment) appendEntries(records []fabric.Address, entries []entry) []fabric.Address {
	offset := len(records)
	records = slices.Grow(records, len(entries))[:offset+len(entries)]
	for index := range entries {
		s.unpack(&entries[index], &records[offset+index])
	}
	return records
}
