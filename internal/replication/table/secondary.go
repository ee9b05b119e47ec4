package table

import (
	"math"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// rackIndex answers a lookup by rack without a scan. The first such lookup, or ContinueRackIndex, builds it. It holds
// hashes of MACs, among them former ones, so a lookup checks its results against the table.
type rackIndex struct {
	racks Index[fabric.RackID, rackRecords]
	// overgrown holds the racks whose lists are due for a compaction, and vacated those that have lost their last live address.
	overgrown, vacated []fabric.RackID
	// hosting is the result of ListHostingRacks, or nil before its first call.
	hosting []fabric.RackID
	// builtUntil is the first hash that the index does not cover yet, or hashLimit.
	builtUntil uint64
}

type rackRecords struct {
	hashList
	liveCount int
	isVacated bool
}

func (index *rackIndex) account(e *entry, sign int32) {
	if e.getHash() >= index.builtUntil {
		return
	}
	rack := fabric.RackID(e.location & rackMask)
	records := index.racks.Get(rack)
	if records == nil {
		records = new(rackRecords)
		index.racks.Set(rack, records)
	}
	records.account(e, sign)
	if records.isOvergrown() {
		index.overgrown = append(index.overgrown, rack)
	}
	if e.isWithdrawn() {
		return
	}
	records.liveCount += int(sign)
	if records.liveCount == int(max(sign, 0)) && index.hosting != nil {
		if position, isListed := slices.BinarySearch(index.hosting, rack); isListed {
			index.hosting = slices.Delete(index.hosting, position, position+1)
		} else {
			index.hosting = slices.Insert(index.hosting, position, rack)
		}
	}
	if records.liveCount == 0 && !records.isVacated {
		records.isVacated, index.vacated = true, append(index.vacated, rack)
	}
}

// ContinueRackIndex adds about budget records to the index, and reports whether it is complete. A lookup by rack would otherwise build the rest.
func (s *Segment) ContinueRackIndex(budget int) (isComplete bool) {
	if s.byRack == nil {
		s.byRack = new(rackIndex)
	}
	for index := s.byRack; index.builtUntil < hashLimit && budget > 0; {
		end := s.getBucketEnd(index.builtUntil)
		entries := s.getEntries(index.builtUntil, end)
		index.builtUntil, budget = end, budget-len(entries)
		for position := range entries {
			index.account(&entries[position], 1)
		}
	}
	return s.byRack.builtUntil == hashLimit
}

func (s *Segment) getRackIndex() *rackIndex {
	s.ContinueRackIndex(math.MaxInt)
	return s.byRack
}

// limitRackIndex follows a replacement or deletion.
func (s *Segment) limitRackIndex() {
	if s.byRack == nil {
		return
	}
	index := s.byRack
	for _, rack := range index.overgrown {
		if records := index.racks.Get(rack); records.isOvergrown() {
			s.compactRack(records, rack)
		}
	}
	index.overgrown = nil
}

func (s *Segment) compactRack(records *rackRecords, rack fabric.RackID) {
	s.compactHashes(&records.hashList, func(e *entry) bool { return fabric.RackID(e.location&rackMask) == rack })
}

// AppendAtRack appends the records of rack, tombstones included.
func (s *Segment) AppendAtRack(records []fabric.Address, rack fabric.RackID) []fabric.Address {
	indexed := s.getRackIndex().racks.Get(rack)
	if indexed == nil {
		return records
	}
	s.compactRack(indexed, rack)
	return s.appendHashes(records, indexed.hashes)
}

// FindLiveAtRack returns one of the live records of rack.
func (s *Segment) FindLiveAtRack(rack fabric.RackID) (record fabric.Address, isFound bool) {
	indexed := s.getRackIndex().racks.Get(rack)
	if indexed == nil || indexed.liveCount == 0 {
		return fabric.Address{}, false
	}
	for _, hash := range slices.Backward(indexed.hashes) {
		if b, index, isKnown := s.search(hash); isKnown && !b.entries[index].isWithdrawn() && fabric.RackID(b.entries[index].location&rackMask) == rack {
			return s.appendHashes(nil, []uint64{hash})[0], true
		}
	}
	return fabric.Address{}, false
}

// ListHostingRacks returns, in ascending order, the racks that have a live address. The slice is read-only, and valid until the next change.
func (s *Segment) ListHostingRacks() []fabric.RackID {
	index := s.getRackIndex()
	if index.hosting == nil {
		index.hosting = slices.DeleteFunc(index.racks.ListKeys(), func(rack fabric.RackID) bool { return index.racks.Get(rack).liveCount == 0 })
	}
	return index.hosting
}

// MayBeAloneInRack reports whether record, which the table has, is live, and no index shows another live address in its rack.
func (s *Segment) MayBeAloneInRack(record *fabric.Address) bool {
	return !record.IsWithdrawn() && (s.byRack == nil || s.byRack.builtUntil < hashLimit || s.byRack.racks.Get(record.Rack).liveCount == 1)
}

// TakeVacatedRacks returns, in ascending order, the racks without a live address that have had one since the last call.
func (s *Segment) TakeVacatedRacks() (racks []fabric.RackID) {
	index := s.getRackIndex()
	for _, rack := range index.vacated {
		records := index.racks.Get(rack)
		records.isVacated = false
		if records.liveCount == 0 {
			racks = append(racks, rack)
		}
	}
	index.vacated = nil
	slices.Sort(racks)
	return racks
}
