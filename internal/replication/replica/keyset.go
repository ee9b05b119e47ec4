package replica

import (
	"iter"
	"math/bits"
	"math/rand/v2"

	"bilvane.example/evpn/internal/replication/table"
)

const minKeySetSize = 8

// keySet is a hash set with linear probing, whose slots can be prefetched. The zero value is empty.
type keySet struct {
	slots []keyHash
	count int
	// multiplier is odd, and keeps a tenant from choosing keys that collide.
	multiplier uint32
}

func (set *keySet) getHome(key keyHash) int {
	return int(uint64(uint32(key)*set.multiplier) * uint64(len(set.slots)) >> 32)
}

// find returns the slot of key, or else the free one that it would take. set has slots.
func (set *keySet) find(key keyHash) *keyHash {
	position := set.getHome(key)
	for set.slots[position] != key && set.slots[position] != 0 {
		position = (position + 1) & (len(set.slots) - 1)
	}
	return &set.slots[position]
}

func (set *keySet) contains(key keyHash) bool { return set.count > 0 && *set.find(key) != 0 }

// reserve makes room for count keys in all.
func (set *keySet) reserve(count int) {
	if 4*count <= 3*len(set.slots) {
		return
	}
	previous := set.slots
	set.slots, set.multiplier = make([]keyHash, max(minKeySetSize, 1<<bits.Len(uint(4*count/3)))), rand.Uint32()|1
	for _, key := range previous {
		if key != 0 {
			*set.find(key) = key
		}
	}
}

// prefetch requires that set has slots.
func (set *keySet) prefetch(key keyHash) { table.Prefetch(&set.slots[set.getHome(key)]) }

// add reports whether key is new. reserve must have made room for it.
func (set *keySet) add(key keyHash) (isNew bool) {
	slot := set.find(key)
	if isNew = *slot == 0; isNew {
		*slot, set.count = key, set.count+1
	}
	return isNew
}

// listKeys yields the keys in any order.
func (set *keySet) listKeys() iter.Seq[keyHash] {
	return func(yield func(keyHash) bool) {
		for _, key := range set.slots {
			if key != 0 && !yield(key) {
				return
			}
		}
	}
}
