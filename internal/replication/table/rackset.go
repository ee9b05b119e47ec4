package table

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// RackSet is a small set of racks. Nearly every lookup misses, which one bit test decides.
// The zero value is empty.
type RackSet struct {
	filter [16]uint64
	racks  []fabric.RackID
}

// Add inserts rack.
func (s *RackSet) Add(rack fabric.RackID) {
	if index, isFound := slices.BinarySearch(s.racks, rack); !isFound {
		s.filter[rack>>6&15] |= 1 << (rack & 63)
		s.racks = slices.Insert(s.racks, index, rack)
	}
}

// Contains reports whether rack is in the set.
func (s *RackSet) Contains(rack fabric.RackID) bool {
	return s.filter[rack>>6&15]>>(rack&63)&1 != 0 && s.search(rack)
}

// MayContain is true for the racks of the set, and for few others.
func (s *RackSet) MayContain(rack fabric.RackID) bool { return s.filter[rack>>6&15]>>(rack&63)&1 != 0 }

// search is separate so that Contains is inlined.
func (s *RackSet) search(rack fabric.RackID) bool {
	_, isFound := slices.BinarySearch(s.racks, rack)
	return isFound
}

// List returns the racks in ascending order. The caller must not modify the slice.
func (s *RackSet) List() []fabric.RackID { return s.racks }
