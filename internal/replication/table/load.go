package table

import (
	"cmp"
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// Loader builds tables from stored records. It sorts each tenant segment once and allocates each bucket
// once, where Merge would shift and reallocate. The zero value is empty.
type Loader struct {
	segments []Segment
	// pending and revisions hold the records of vni. sorted and slotEnds are scratch space.
	vni             fabric.VNI
	pending, sorted []entry
	revisions       revisionTable
	slotEnds        []int32
}

// Add requires that no key repeats, and that the records of each tenant segment are consecutive.
func (l *Loader) Add(address *fabric.Address) {
	if address.VNI != l.vni {
		l.buildSegment()
		l.vni = address.VNI
	}
	hash := hashMAC(address.MAC)
	l.pending = append(l.pending, packEntry(hash, address))
	l.revisions.set(hash, address.Revision)
}

// Finish returns the tables in the order of their records, and empties l.
func (l *Loader) Finish() []Segment {
	l.buildSegment()
	segments := l.segments
	*l = Loader{}
	return segments
}

func (l *Loader) buildSegment() {
	if len(l.pending) > 0 {
		s := Segment{vni: l.vni, revisions: l.revisions}
		s.fillBuckets(l.sortPending())
		l.segments, l.pending, l.revisions = append(l.segments, s), l.pending[:0], nil
	}
}

// sortPending is a counting sort by the top bits of the hash, which leaves about one entry per slot.
func (l *Loader) sortPending() []entry {
	slotBits := bits.Len(uint(len(l.pending)))
	l.sorted = slices.Grow(l.sorted[:0], len(l.pending))[:len(l.pending)]
	l.slotEnds = slices.Grow(l.slotEnds[:0], 1<<slotBits)[:1<<slotBits]
	clear(l.slotEnds)
	for index := range l.pending {
		l.slotEnds[l.pending[index].getHash()>>(hashBits-slotBits)]++
	}
	start := int32(0)
	for slot, count := range l.slotEnds {
		l.slotEnds[slot], start = start, start+count
	}
	for _, e := range l.pending {
		end := &l.slotEnds[e.getHash()>>(hashBits-slotBits)]
		l.sorted[*end] = e
		*end++
	}
	start = 0
	for _, end := range l.slotEnds {
		if end-start > 1 {
			slices.SortFunc(l.sorted[start:end], func(left, right entry) int { return cmp.Compare(left.key, right.key) })
		}
		start = end
	}
	return l.sorted
}

// fillBuckets copies entries, which are in hash order, into the fewest buckets that hold them. s has no records.
func (s *Segment) fillBuckets(entries []entry) {
	s.bits = uint8(bits.Len(uint(max(len(entries)-1, 0) / maxMeanBucketSize)))
	s.buckets = make([]bucket, 1<<s.bits)
	for index := range s.buckets {
		b, size := &s.buckets[index], 0
		for ; size < len(entries) && s.getBucketIndex(entries[size].getHash()) == index; size++ {
			s.account(b, &entries[size], 1)
		}
		b.entries, entries = copyEntries(entries[:size], size), entries[size:]
	}
	s.buildIPIndex(int(s.count))
}
