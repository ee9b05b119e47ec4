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
	width := uint64(hashLimit / min(len(s.buckets), maxCount))
	for start := uint64(0); start < hashLimit; start += width {
		digests = append(digests, s.computeRangeDigest(start, start+width))
	}
	return digests
}

// computeRangeDigest sums the hashes in [start, end), an aligned range whose width is a power of two.
func (s *Segment) computeRangeDigest(start, end uint64) (digest uint64) {
	if end-start >= hashLimit>>s.bits {
		for _, b := range s.buckets[s.getBucketIndex(start) : s.getBucketIndex(end-1)+1] {
			digest += b.digest
		}
		return digest
	}
	entries := s.getEntries(start, end)
	for index := range entries {
		digest += s.computeDigest(&entries[index])
	}
	return digest
}

// getEntries returns the entries with a hash in [start, end), a range within one bucket.
func (s *Segment) getEntries(start, end uint64) []entry {
	b, first, _ := s.search(start)
	last := len(b.entries)
	for last > first && b.entries[last-1].getHash() >= end {
		last--
	}
	return b.entries[first:last]
}

// Difference iterates over the records in the ranges whose digest differs from a peer's. The table
// may change between calls. The zero value iterates over every record.
type Difference struct {
	peerDigests []uint64
	position    uint64
	// differsUntil is the end of the differing range that position is in.
	differsUntil uint64
}

// NewDifference copies peerDigests, the result of the peer's AppendDigests.
func NewDifference(peerDigests []uint64) Difference {
	return Difference{peerDigests: slices.Clone(peerDigests)}
}

// NewDifferenceAfter returns an iteration over every record that follows mac in the order of a table.
func NewDifferenceAfter(mac fabric.MAC) Difference { return Difference{position: hashMAC(mac) + 1} }

// AppendNext appends records of s until len(records) reaches limit, which it may exceed by one
// bucket, or until the iteration is done.
func (d *Difference) AppendNext(s *Segment, records []fabric.Address, limit int) (_ []fabric.Address, isDone bool) {
	if len(d.peerDigests) == 0 {
		d.differsUntil = hashLimit
	}
	shift := getRangeShift(len(d.peerDigests))
	for d.position < hashLimit && len(records) < limit {
		if d.position >= d.differsUntil {
			end := d.position + 1<<shift
			if s.computeRangeDigest(d.position, end) == d.peerDigests[d.position>>shift] {
				d.position = end
				continue
			}
			d.differsUntil = end
		}
		end := min(d.differsUntil, s.getBucketEnd(d.position))
		records = s.appendEntries(records, s.getEntries(d.position, end))
		d.position = end
	}
	return records, d.position == hashLimit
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

// getRangeShift returns the log2 of the width of rangeCount equal hash ranges, or of one if there are none.
func getRangeShift(rangeCount int) int {
	return hashBits - bits.TrailingZeros(uint(max(rangeCount, 1)))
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
