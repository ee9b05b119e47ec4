package fabric

import "slices"

// ContainsSorted reports whether the ascending list has id.
func ContainsSorted(list []RouterID, id RouterID) bool {
	_, isFound := slices.BinarySearch(list, id)
	return isFound
}

// MergeSorted returns the union of two ascending lists. It may return either of them.
func MergeSorted[ID RouterID | VNI](left, right []ID) []ID {
	if len(right) == 0 {
		return left
	}
	if len(left) == 0 {
		return right
	}
	merged := make([]ID, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		lowest := min(left[0], right[0])
		merged = append(merged, lowest)
		if left[0] == lowest {
			left = left[1:]
		}
		if right[0] == lowest {
			right = right[1:]
		}
	}
	return append(append(merged, left...), right...)
}

// SubtractSorted returns the IDs of the ascending list left that the ascending list right lacks. It may return left.
func SubtractSorted(left, right []RouterID) (difference []RouterID) {
	if len(right) == 0 {
		return left
	}
	for index, id := range left {
		for len(right) > 0 && right[0] < id {
			right = right[1:]
		}
		if len(right) > 0 && right[0] == id {
			continue
		}
		if difference == nil {
			difference = make([]RouterID, 0, max(len(left)-index-len(right), 8))
		}
		difference = append(difference, id)
	}
	return difference
}
