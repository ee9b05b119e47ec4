package table

import "math/bits"

// Range is one of the 2^Depth equal ranges of hashes. The zero value is the whole table.
type Range struct {
	Depth uint8
	Index uint32
}

// GetPart returns the part of r with this index, among count equal ones. count is a power of two.
func (r Range) GetPart(index, count int) Range {
	return Range{r.Depth + uint8(bits.TrailingZeros(uint(count))), r.Index*uint32(count) + uint32(index)}
}

func (r Range) getWidth() uint64 { return hashLimit >> r.Depth }
func (r Range) getStart() uint64 { return uint64(r.Index) * r.getWidth() }
func (r Range) getEnd() uint64   { return r.getStart() + r.getWidth() }

// getBuckets returns the buckets that r consists of. r.Depth is at most s.bits.
func (s *Segment) getBuckets(r Range) []bucket {
	return s.buckets[s.getBucketIndex(r.getStart()) : s.getBucketIndex(r.getEnd()-1)+1]
}

// CountInRange returns the number of addresses and tombstones in r.
func (s *Segment) CountInRange(r Range) (count int) {
	if r.Depth > s.bits {
		return len(s.getEntries(r.getStart(), r.getEnd()))
	}
	for _, b := range s.getBuckets(r) {
		count += len(b.entries)
	}
	return count
}

// ComputeRangeDigest returns the sum of the digests of the addresses and tombstones in r.
func (s *Segment) ComputeRangeDigest(r Range) (digest uint64) {
	if r.Depth <= s.bits {
		for _, b := range s.getBuckets(r) {
			digest += b.digest
		}
		return digest
	}
	entries := s.getEntries(r.getStart(), r.getEnd())
	for index := range entries {
		digest += s.computeDigest(&entries[index])
	}
	return digest
}

// AppendPartDigests appends the digests of count equal parts of r. count is zero or a power of two.
func (s *Segment) AppendPartDigests(digests []uint64, r Range, count int) []uint64 {
	for index := range count {
		digests = append(digests, s.ComputeRangeDigest(r.GetPart(index, count)))
	}
	return digests
}

// getEntries returns the entries with a hash in [start, end), a range within one bucket.
func (s *Segment) getEntries(start, end uint64) []entry {
	b, first, _ := s.search(start)
	if end >= s.getBucketEnd(start) {
		return b.entries[first:]
	}
	_, last, _ := s.search(end)
	return b.entries[first:max(first, last)]
}
