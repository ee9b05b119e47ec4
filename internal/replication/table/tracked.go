package table

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// trackedRecords indexes the records of a few racks, tombstones included.
type trackedRecords struct {
	racks *RackSet
	// hashes has every such record, in any order and among repeats and former ones. Deleting from a sorted
	// list would make the collection of a large rack quadratic.
	hashes []uint64
	count  int
}

func (t *trackedRecords) contains(e *entry) bool {
	return t.racks.Contains(fabric.RackID(e.location & rackMask))
}

func (t *trackedRecords) account(e *entry, sign int32) {
	if t.contains(e) {
		if t.count += int(sign); sign > 0 {
			t.hashes = append(t.hashes, e.getHash())
		}
	}
}

// TrackRacks indexes the records in racks for AppendTracked. The owner calls it again after it changes racks.
func (s *Segment) TrackRacks(racks *RackSet) {
	s.tracked = &trackedRecords{racks: racks}
	for _, b := range s.buckets {
		for index := range b.entries {
			s.tracked.account(&b.entries[index], 1)
		}
	}
}

func (s *Segment) limitTracked() {
	if t := s.tracked; t != nil && len(t.hashes) > 2*t.count+8 {
		s.compactTracked()
	}
}

func (s *Segment) compactTracked() {
	t := s.tracked
	if slices.Sort(t.hashes); len(t.hashes) > t.count {
		t.hashes = slices.Clone(slices.DeleteFunc(slices.Compact(t.hashes), func(hash uint64) bool {
			b, index, isFound := s.search(hash)
			return !isFound || !t.contains(&b.entries[index])
		}))
	}
}

// CountTracked returns the number of records that AppendTracked appends.
func (s *Segment) CountTracked() int { return s.tracked.count }

// AppendTracked is AppendAtRacks for the racks of TrackRacks, and visits no other record.
func (s *Segment) AppendTracked(records []fabric.Address) []fabric.Address {
	s.compactTracked()
	for _, hash := range s.tracked.hashes {
		b, index, _ := s.search(hash)
		records = append(records, fabric.Address{})
		s.unpack(&b.entries[index], &records[len(records)-1])
	}
	return records
}
