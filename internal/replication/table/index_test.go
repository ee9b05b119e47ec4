package table

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestIndexMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxKey = 40
		var index Index[uint32, int]
		expected := map[uint32]*int{}
		for step := range 300 {
			if key := rapid.Uint32Range(0, maxKey).Draw(t, "key"); rapid.Bool().Draw(t, "is deletion") {
				index.Delete(key)
				delete(expected, key)
			} else {
				index.Set(key, &step)
				expected[key] = &step
			}
			for key := range uint32(maxKey + 1) {
				if index.PrefetchKey(key); index.Get(key) != expected[key] {
					t.Fatalf("Get(%d) = %p, expected %p", key, index.Get(key), expected[key])
				}
			}
		}
		keys, values := index.ListKeys(), slices.Collect(index.Values())
		if expectedKeys := slices.Sorted(maps.Keys(expected)); !slices.Equal(keys, expectedKeys) || index.Count() != len(expected) || len(values) != len(expected) {
			t.Fatalf("ListKeys() = %v, Count() = %d and Values() has %d, expected the keys %v", keys, index.Count(), len(values), expectedKeys)
		}
	})
}
