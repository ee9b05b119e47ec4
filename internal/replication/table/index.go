package table

import (
	"iter"
	"math/rand/v2"
)

const minIndexSize = 8

// Index maps an identifier to a pointer that is not nil, by open addressing with linear probing. A lookup
// reads one cache line whose address follows from the key, where a Go map makes four dependent loads.
// As for a map, the order of iteration is random. The zero value is empty.
type Index[Key ~uint32, Value any] struct {
	slots []indexSlot[Key, Value]
	// seed keeps a sender from choosing keys that collide.
	seed  uint64
	count int
}

type indexSlot[Key ~uint32, Value any] struct {
	value *Value
	key   Key
}

func (x *Index[Key, Value]) getHome(key Key) int {
	return int(mix(uint64(key)^x.seed, 0x9e3779b97f4a7c15)*0xd6e8feb86659fd93>>32) & (len(x.slots) - 1)
}

// find returns the position of key, or else of the free slot that it would take. x has slots.
func (x *Index[Key, Value]) find(key Key) int {
	position := x.getHome(key)
	for x.slots[position].key != key && x.slots[position].value != nil {
		position = (position + 1) & (len(x.slots) - 1)
	}
	return position
}

// Count returns the number of keys.
func (x *Index[Key, Value]) Count() int { return x.count }

// Get returns the value of key, or nil.
func (x *Index[Key, Value]) Get(key Key) *Value {
	if x.count == 0 {
		return nil
	}
	return x.slots[x.find(key)].value
}

// Set stores value, which must not be nil.
func (x *Index[Key, Value]) Set(key Key, value *Value) {
	if 4*(x.count+1) > 3*len(x.slots) {
		previous := x.slots
		x.slots, x.seed = make([]indexSlot[Key, Value], max(2*len(previous), minIndexSize)), rand.Uint64()
		for _, slot := range previous {
			if slot.value != nil {
				x.slots[x.find(slot.key)] = slot
			}
		}
	}
	slot := &x.slots[x.find(key)]
	if slot.value == nil {
		x.count++
	}
	slot.key, slot.value = key, value
}

// Delete removes key if it is present.
func (x *Index[Key, Value]) Delete(key Key) {
	if x.Get(key) == nil {
		return
	}
	free, mask := x.find(key), len(x.slots)-1
	// A later key of the run moves back unless its home is after the free slot.
	for position := (free + 1) & mask; x.slots[position].value != nil; position = (position + 1) & mask {
		if (position-x.getHome(x.slots[position].key))&mask >= (position-free)&mask {
			x.slots[free], free = x.slots[position], position
		}
	}
	x.slots[free] = indexSlot[Key, Value]{}
	x.count--
}

// Values iterates over the values. The loop must not call Set or Delete.
func (x *Index[Key, Value]) Values() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for _, slot := range x.slots {
			if slot.value != nil && !yield(slot.value) {
				return
			}
		}
	}
}

// ListKeys returns the keys in ascending order.
func (x *Index[Key, Value]) ListKeys() []Key {
	return x.AppendKeysFunc(make([]Key, 0, x.count), func(Key) bool { return true })
}

// AppendKeysFunc appends the keys for which isMatch is true, in ascending order. It reads no value.
func (x *Index[Key, Value]) AppendKeysFunc(keys []Key, isMatch func(Key) bool) []Key {
	start := len(keys)
	for _, slot := range x.slots {
		if slot.value != nil && isMatch(slot.key) {
			keys = append(keys, slot.key)
		}
	}
	SortKeys(keys[start:], 0)
	return keys
}
