package replica

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestKeySetEqualsAMap(t *testing.T) {
	var set keySet
	random, expected := rand.New(rand.NewPCG(1, 2)), map[keyHash]bool{}
	for range 20_000 {
		key := keyHash(1 + random.IntN(10_000))
		if set.contains(key) != expected[key] {
			t.Fatalf("contains(%d) is %t among %d keys", key, !expected[key], set.count)
		}
		if set.reserve(set.count + 1); set.add(key) == expected[key] {
			t.Fatalf("add(%d) returned %t among %d keys", key, expected[key], set.count)
		}
		expected[key] = true
	}
	if set.count != len(expected) || !slices.Equal(slices.Sorted(set.listKeys()), slices.Sorted(maps.Keys(expected))) {
		t.Errorf("the set has %d keys, expected the %d of the map", set.count, len(expected))
	}
}
