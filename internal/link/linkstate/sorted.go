package linkstate

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// maxInPlaceChanges bounds the changes that each shift the rest of a list.
const maxInPlaceChanges = 256

// UpdateSorted adds and then removes IDs. All three lists are ascending. It modifies list, and the result shares no memory with the other two.
func UpdateSorted(list, added, removed []fabric.RouterID) []fabric.RouterID {
	if len(added)+len(removed) > maxInPlaceChanges {
		return append(list[:0], fabric.SubtractSorted(fabric.MergeSorted(list, added), removed)...)
	}
	for _, id := range added {
		if index, isFound := slices.BinarySearch(list, id); !isFound {
			list = slices.Insert(list, index, id)
		}
	}
	for _, id := range removed {
		if index, isFound := slices.BinarySearch(list, id); isFound {
			list = slices.Delete(list, index, index+1)
		}
	}
	return list
}
