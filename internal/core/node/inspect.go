package node

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// SelectRacks returns the racks of known that are in selected, or all if selected is empty. known and
// the result are in ascending order.
func SelectRacks(known, selected []fabric.RackID) []fabric.RackID {
	if len(selected) == 0 {
		return known
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(selected))), func(rack fabric.RackID) bool {
		_, isKnown := slices.BinarySearch(known, rack)
		return !isKnown
	})
}
