package fabric

import "slices"

// FairQueue returns the values of each key in order, and the keys in rotation. The zero value is empty.
type FairQueue[K comparable, V any] struct {
	byKey map[K][]V
	turns []K
	count int
}

// Count returns the number of values of all keys.
func (queue *FairQueue[K, V]) Count() int { return queue.count }

// HasKey reports whether a value of key is queued.
func (queue *FairQueue[K, V]) HasKey(key K) bool { return queue.count > 0 && len(queue.byKey[key]) > 0 }

// HasRoom reports whether key has fewer values than capacity has free slots. So one key gets at most half of
// capacity, and n busy keys leave 1/(n+1) of it to the others.
func (queue *FairQueue[K, V]) HasRoom(key K, capacity int) bool {
	return len(queue.byKey[key]) < capacity-queue.count
}

// SkipToKeyFunc passes over the turns of the keys for which isReady is false, and reports whether Pop would return a value of another.
func (queue *FairQueue[K, V]) SkipToKeyFunc(isReady func(key K) bool) bool {
	index := slices.IndexFunc(queue.turns, isReady)
	if index > 0 {
		queue.turns = append(queue.turns[index:], queue.turns[:index]...)
	}
	return index >= 0
}

// Push appends value to those of key.
func (queue *FairQueue[K, V]) Push(key K, value V) {
	if queue.byKey == nil {
		queue.byKey = map[K][]V{}
	}
	if len(queue.byKey[key]) == 0 {
		queue.turns = append(queue.turns, key)
	}
	queue.byKey[key] = append(queue.byKey[key], value)
	queue.count++
}

// Pop removes the next value. It requires that Count is not zero.
func (queue *FairQueue[K, V]) Pop() V {
	key := queue.turns[0]
	values := queue.byKey[key]
	next := values[0]
	clear(values[:1])
	if queue.turns = queue.turns[1:]; len(values) > 1 {
		queue.byKey[key], queue.turns = values[1:], append(queue.turns, key)
	} else {
		delete(queue.byKey, key)
	}
	queue.count--
	return next
}
