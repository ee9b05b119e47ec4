package table

import "slices"

// Below minRadixCount keys a comparison sort is faster. At 100,000 it is several times slower.
const minRadixCount, radixBits = 1 << 10, 11

// SortKeys sorts keys in ascending order. Keys that differ only in their low ignoredBits must be in ascending order already.
func SortKeys[Key ~uint32 | ~uint64](keys []Key, ignoredBits int) {
	if len(keys) < minRadixCount {
		slices.Sort(keys)
		return
	}
	source, target, largest := keys, make([]Key, len(keys)), slices.Max(keys)
	for shift := ignoredBits; largest>>shift != 0; shift += radixBits {
		var positions [1<<radixBits + 1]int32
		for _, key := range source {
			positions[key>>shift%(1<<radixBits)+1]++
		}
		for digit := range 1 << radixBits {
			positions[digit+1] += positions[digit]
		}
		for _, key := range source {
			position := &positions[key>>shift%(1<<radixBits)]
			target[*position] = key
			*position++
		}
		source, target = target, source
	}
	copy(keys, source)
}
