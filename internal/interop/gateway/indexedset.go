package gateway

// indexedSet is a set that can be visited in parts, in a reproducible order. A visit from the last index down to 0 misses
// no element that stays, because a deletion moves only the last one.
type indexedSet[Element comparable] struct {
	elements []Element
	indexes  map[Element]int32
}

func (set *indexedSet[Element]) add(element Element) {
	if _, isMember := set.indexes[element]; isMember {
		return
	}
	if set.indexes == nil {
		set.indexes = map[Element]int32{}
	}
	set.indexes[element], set.elements = int32(len(set.elements)), append(set.elements, element)
}

func (set *indexedSet[Element]) remove(element Element) {
	index, isMember := set.indexes[element]
	if !isMember {
		return
	}
	last := set.elements[len(set.elements)-1]
	set.elements[index], set.indexes[last] = last, index
	set.elements = set.elements[:len(set.elements)-1]
	delete(set.indexes, element)
}
