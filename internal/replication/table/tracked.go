package table

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// hashList indexes count records.
type hashList struct {
	// hashes has every such record, in any order and among repeats and former ones. Deleting from a sorted
	// list would make the collection of a large rack quadratic.
	hashes []uint64
	count  int
}

func (list *hashList) account(e *entry, sign int32) {
	list.count += int(sign)
	if sign > 0 {
		list.hashes = append(list.hashes, e.getHash())
	}
}

func (list *hashList) isOvergrown() bool { return len(list.hashes) > 2*list.count+8 }

// compactHashes sorts list, and leaves only the records for which isMember holds.
func (s *Segment) compactHashes(list *hashList, isMember func(*entry) bool) {
	slices.Sort(list.hashes)
	if len(list.hashes) > list.count {
		hashes, members := slices.Compact(list.hashes), make([]uint64, 0, list.count)
		for position, hash := range hashes {
			s.prefetchBatch(position, len(hashes), func(index int) uint64 { return hashes[index] })
			if b, index, isFound := s.search(hash); isFound && isMember(&b.entries[index]) {
				members = append(members, hash)
			}
		}
		list.hashes = members
	}
}

// appendHashes requires that the table has a record for each of hashes.
func (s *Segment) appendHashes(records []fabric.Address, hashes []uint64) []fabric.Address {
	records = slices.Grow(records, len(hashes))
	for position, hash := range hashes {
		s.prefetchBatch(position, len(hashes), func(index int) uint64 { return hashes[index] })
		b, index, _ := s.search(hash)
		records = append(records, fabric.Address{})
		s.unpack(&b.entries[index], &records[len(records)-1])
	}
	return records
}

// trackedRecords indexes the records of a few racks, tombstones included.
type trackedRecords struct {
	racks *RackSet
	hashList
}

func (t *trackedRecords) contains(e *entry) bool {
	return t.racks.Contains(fabric.RackID(e.location & rackMask))
}

func (t *trackedRecords) account(e *entry, sign int32) {
	if t.contains(e) {
		t.hashList.account(e, sign)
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

// limitTracked follows a replacement or deletion.
func (s *Segment) limitTracked() {
	if t := s.tracked; t != nil && t.isOvergrown() {
		s.compactHashes(&t.hashList, t.contains)
	}
	s.limitRackIndex()
}

// CountTracked returns the number of records that AppendTracked appends, or zero before TrackRacks.
func (s *Segment) CountTracked() int {
	if s.tracked == nil {
		return 0
	}
	return s.tracked.count
}

// AppendTracked is AppendAtRacks for the racks of TrackRacks, and visits no other record.
func (s *Segment) AppendTracked(records []fabric.Address) []fabric.Address {
	s.compactHashes(&s.tracked.hashList, s.tracked.contains)
	return s.appendHashes(records, s.tracked.hashes)
}
