package table

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// The secondary indexes answer a lookup by rack or by IP without a scan. The first such lookup builds one. Each
// holds hashes of MACs, among them former ones, so a lookup checks its results against the table.

// secondaryIndexes is nil in a table that has had no such lookup.
type secondaryIndexes struct {
	byRack *rackIndex
	byIP   *ipIndex
}

type rackIndex struct {
	racks Index[fabric.RackID, rackRecords]
	// overgrown holds the racks whose lists are due for a compaction, and vacated those that have lost their last live address.
	overgrown, vacated []fabric.RackID
	// hosting caches ListHostingRacks.
	hosting []fabric.RackID
}

type rackRecords struct {
	hashList
	liveCount int
	isVacated bool
}

func (indexes *secondaryIndexes) account(e *entry, sign int32) {
	if indexes.byRack != nil {
		indexes.byRack.account(e, sign)
	}
	if indexes.byIP != nil && sign > 0 && !indexes.byIP.add(e) {
		indexes.byIP = nil
	}
}

func (index *rackIndex) account(e *entry, sign int32) {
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
	if records.liveCount == int(max(sign, 0)) {
		index.hosting = nil
	}
	if records.liveCount == 0 && !records.isVacated {
		records.isVacated, index.vacated = true, append(index.vacated, rack)
	}
}

func (s *Segment) getIndexes() *secondaryIndexes {
	if s.indexes == nil {
		s.indexes = new(secondaryIndexes)
	}
	return s.indexes
}

func (s *Segment) getRackIndex() *rackIndex {
	indexes := s.getIndexes()
	if indexes.byRack == nil {
		indexes.byRack = new(rackIndex)
		for _, b := range s.buckets {
			for index := range b.entries {
				indexes.byRack.account(&b.entries[index], 1)
			}
		}
	}
	return indexes.byRack
}

// limitRackIndex follows a replacement or deletion.
func (s *Segment) limitRackIndex() {
	if s.indexes == nil || s.indexes.byRack == nil {
		return
	}
	index := s.indexes.byRack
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

// ListHostingRacks returns, in ascending order, the racks that have a live address. The caller must not modify the slice.
func (s *Segment) ListHostingRacks() []fabric.RackID {
	index := s.getRackIndex()
	if index.hosting == nil {
		index.hosting = slices.DeleteFunc(index.racks.ListKeys(), func(rack fabric.RackID) bool { return index.racks.Get(rack).liveCount == 0 })
	}
	return index.hosting
}

// MayBeAloneInRack reports whether record, which the table has, is live, and no index shows another live address in its rack.
func (s *Segment) MayBeAloneInRack(record *fabric.Address) bool {
	return !record.IsWithdrawn() && (s.indexes == nil || s.indexes.byRack == nil || s.indexes.byRack.racks.Get(record.Rack).liveCount == 1)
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

// ipIndex is a multimap with linear probing. A slot is the hash of a MAC and 16 bits of the hash of its IP, or zero.
type ipIndex struct {
	slots []uint64
	count int
	// seed keeps a tenant from choosing IPs that collide.
	seed uint64
}

// maxOwnerProbeCount bounds the slots that one IP's probe sequence has, however many addresses share that IP.
const maxOwnerProbeCount = 256

func (index *ipIndex) locate(ip uint32) (position int, tag uint64) {
	hash := mix(uint64(ip)^index.seed, 0x9e3779b97f4a7c15) * 0xd6e8feb86659fd93
	return int(hash>>32) & (len(index.slots) - 1), hash>>16&0xffff | 1
}

// add reports false if the index is too full, and must be built again.
func (index *ipIndex) add(e *entry) bool {
	if e.isWithdrawn() || e.value == 0 {
		return true
	}
	position, tag := index.locate(e.value)
	slot := e.getHash()<<16 | tag
	for range maxOwnerProbeCount {
		switch index.slots[position] {
		case slot:
			return true
		case 0:
			index.slots[position] = slot
			index.count++
			return 3*index.count < 2*len(index.slots)
		}
		position = (position + 1) & (len(index.slots) - 1)
	}
	return true
}

func (s *Segment) getIPIndex() *ipIndex {
	indexes := s.getIndexes()
	if indexes.byIP == nil {
		indexes.byIP = &ipIndex{slots: make([]uint64, 1<<bits.Len(uint(2*s.CountLive()+maxOwnerProbeCount))), seed: rand.Uint64()}
		// A page that is read before it is written faults twice.
		clear(indexes.byIP.slots)
		for _, b := range s.buckets {
			for index := range b.entries {
				position, _ := indexes.byIP.locate(b.entries[index].value)
				Prefetch(&indexes.byIP.slots[position])
			}
			for index := range b.entries {
				indexes.byIP.add(&b.entries[index])
			}
		}
	}
	return indexes.byIP
}

// AppendOwners appends the live records that have ip, in the order of the table. It omits some if hundreds share ip.
func (s *Segment) AppendOwners(records []fabric.Address, ip fabric.IPv4) []fabric.Address {
	if ip == 0 {
		return records
	}
	index := s.getIPIndex()
	var hashes []uint64
	position, tag := index.locate(uint32(ip))
	for count := 0; count < maxOwnerProbeCount && index.slots[position] != 0; count++ {
		if slot := index.slots[position]; slot&0xffff == tag {
			b, entryIndex, isFound := s.search(slot >> 16)
			if isFound && !b.entries[entryIndex].isWithdrawn() && b.entries[entryIndex].value == uint32(ip) {
				hashes = append(hashes, slot>>16)
			}
		}
		position = (position + 1) & (len(index.slots) - 1)
	}
	slices.Sort(hashes)
	return s.appendHashes(records, hashes)
}
