package table

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortKeysEqualsAComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, minRadixCount - 1, minRadixCount, 10_000} {
		for keyBits := range 33 {
			keys, indexed := make([]uint32, count), make([]uint64, count)
			for index := range keys {
				keys[index] = random.Uint32() >> (32 - keyBits)
				indexed[index] = uint64(keys[index])<<32 | uint64(index)
			}
			expectedKeys, expectedIndexed := slices.Sorted(slices.Values(keys)), slices.Sorted(slices.Values(indexed))
			SortKeys(keys, 0)
			if SortKeys(indexed, 32); !slices.Equal(keys, expectedKeys) || !slices.Equal(indexed, expectedIndexed) {
				t.Fatalf("%d keys of %d bits are not sorted", count, keyBits)
			}
		}
	}
}
