package table

import (
	"encoding/binary"
	"math"
)

const (
	sliceBits  = 5
	sliceCount = 1 << sliceBits
)

type bucket struct {
	entries []entry
	// starts divides the bucket's hash range into equal slices, so that a search reads about two
	// entries. Each element is the index of the first entry that is not below its slice. In a bucket of
	// more than math.MaxUint8 entries, which takes colliding MACs, it is only a lower bound of that index.
	starts [sliceCount]uint8
	// digest is the sum of the entries' digests.
	digest uint64
}

func (b *bucket) getStart(sliceIndex uint) int { return int(b.starts[sliceIndex]) }

// increments[sliceCount-1-i:] has a 1 at each index above i.
var increments = func() (values [2 * sliceCount]uint8) {
	for index := range sliceCount {
		values[sliceCount+index] = 1
	}
	return values
}()

// shiftStarts accounts for an entry that was inserted into the slice sliceIndex, 8 elements at a time.
func (b *bucket) shiftStarts(sliceIndex uint) {
	if len(b.entries) > math.MaxUint8 {
		return
	}
	added := (*[sliceCount]uint8)(increments[sliceCount-1-sliceIndex:])
	for offset := 0; offset < sliceCount; offset += 8 {
		binary.LittleEndian.PutUint64(b.starts[offset:], binary.LittleEndian.Uint64(b.starts[offset:])+binary.LittleEndian.Uint64(added[offset:]))
	}
}

func (s *Segment) computeStarts(b *bucket) {
	var counts [sliceCount]int
	for index := range b.entries {
		counts[s.getSliceIndex(b.entries[index].getHash())]++
	}
	start := 0
	for sliceIndex, count := range counts {
		b.starts[sliceIndex], start = uint8(min(start, math.MaxUint8)), start+count
	}
}
