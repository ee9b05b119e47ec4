// Package table stores the address records of one tenant segment, for switches and reflectors.
//
// Records are sorted by a hash of the MAC and split into buckets by the top bits of that hash.
// Each bucket has a digest, so two copies find their differences without sending equal buckets.
// Buckets grow and shrink one at a time, by the allocator's size classes, which keeps memory within about
// 10% of 24 bytes a record.
package table

import (
	"iter"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

const (
	// A deletion that leaves a mean below minMeanBucketSize merges buckets.
	minMeanBucketSize, maxMeanBucketSize = 8, 96
	// A copy that arrives in hash order fills one bucket at a time, so a full bucket also splits the
	// directory. maxEagerBits bounds the memory that colliding MACs can force that way.
	maxBucketSize   = 160
	maxReservedSize = 120
	maxEagerBits    = 12
)

type bucket struct {
	entries []entry
	// digest is the sum of the entries' digests.
	digest uint64
}

// Segment holds the live records and tombstones of one tenant segment. Create it with NewSegment.
type Segment struct {
	// Bindings is nil while the tenant segment has none.
	Bindings *Bindings
	// tracked is nil unless TrackRacks was called.
	tracked        *trackedRecords
	byRack         *rackIndex
	buckets        []bucket
	digest         uint64
	vni            fabric.VNI
	bits           uint8
	count          int32
	tombstoneCount int32
	revisions      revisionTable
	// byIP is nil in a table that is small enough to scan.
	byIP *ipIndex
}

// NewSegment returns an empty table.
func NewSegment(vni fabric.VNI) Segment { return Segment{vni: vni, buckets: make([]bucket, 1)} }

// VNI returns the tenant segment's identifier.
func (s *Segment) VNI() fabric.VNI { return s.vni }

// CountLive returns the number of records that are not tombstones.
func (s *Segment) CountLive() int { return int(s.count - s.tombstoneCount) }

// CountTombstones returns the number of withdrawn records.
func (s *Segment) CountTombstones() int { return int(s.tombstoneCount) }

// CountRecords returns the number of addresses, bindings and tombstones.
func (s *Segment) CountRecords() int { return int(s.count) + len(s.Bindings.List()) }

// IsEmpty reports whether there is no address, binding or tombstone.
func (s *Segment) IsEmpty() bool { return s.count == 0 && s.Bindings == nil }

func (s *Segment) getBucketIndex(hash uint64) int { return int(hash >> (hashBits - s.bits)) }

// estimateIndex interpolates in a bucket of size entries. Hashes are uniform, so it lands within a few entries.
func (s *Segment) estimateIndex(hash uint64, size int) int {
	fraction := hash << s.bits & hashMask >> 24
	return int(fraction * uint64(size) >> 24)
}

// search returns the bucket of hash and the index of the first entry that is not below it.
func (s *Segment) search(hash uint64) (b *bucket, index int, isFound bool) {
	b = &s.buckets[s.getBucketIndex(hash)]
	entries := b.entries
	// A copy in hash order appends to buckets that Reserve left mostly empty. In any other bucket
	// this test would cost a cache miss.
	if size := len(entries); size == 0 || cap(entries)-size > size/4 && entries[size-1].getHash() < hash {
		return b, size, false
	}
	index = s.estimateIndex(hash, len(entries))
	for entries[index].getHash() < hash {
		if index++; index == len(entries) {
			return b, index, false
		}
	}
	for index > 0 && entries[index-1].getHash() >= hash {
		index--
	}
	return b, index, entries[index].getHash() == hash
}

// Get returns the record of mac, which may be a tombstone.
func (s *Segment) Get(mac fabric.MAC) (address fabric.Address, isFound bool) {
	b, index, isFound := s.search(hashMAC(mac))
	if isFound {
		s.unpack(&b.entries[index], &address)
	}
	return address, isFound
}

// GetLocation returns the rack and the sequence number of the live record of mac, or fabric.NoRack and zero.
func (s *Segment) GetLocation(mac fabric.MAC) (fabric.RackID, fabric.Sequence) {
	if b, index, isFound := s.search(hashMAC(mac)); isFound && !b.entries[index].isWithdrawn() {
		return b.entries[index].getLocation(), b.entries[index].sequence &^ revisedFlag
	}
	return fabric.NoRack, 0
}

// Merge stores address if it supersedes the current record, and returns the previous location.
// The record's mark is kept.
func (s *Segment) Merge(address *fabric.Address) (previous fabric.RackID, isApplied bool) {
	hash := hashMAC(address.MAC)
	packed := packEntry(hash, address)
	b, index, isFound := s.search(hash)
	if !isFound {
		s.revisions.replace(hash, 0, address.Revision)
		s.insert(b, index, packed)
		return fabric.NoRack, true
	}
	current := &b.entries[index]
	var existing fabric.Address
	s.unpack(current, &existing)
	if !address.Supersedes(&existing) {
		return existing.Location(), false
	}
	s.account(b, current, -1)
	hasNewIP := existing.IP != packed.getIP()
	if hasNewIP {
		s.byIP.remove(current)
	}
	packed.location |= current.location & markFlag
	*current = packed
	s.revisions.replace(hash, existing.Revision, address.Revision)
	if s.account(b, current, 1); hasNewIP {
		s.indexIP(current)
	}
	s.limitTracked()
	return existing.Location(), true
}

// account adds (sign 1) or subtracts (sign -1) an entry's share of the digest and the counts.
func (s *Segment) account(b *bucket, e *entry, sign int32) {
	delta := uint64(int64(sign)) * s.computeDigest(e)
	b.digest, s.digest = b.digest+delta, s.digest+delta
	s.count += sign
	if s.tracked != nil {
		s.tracked.account(e, sign)
	}
	if s.byRack != nil {
		s.byRack.account(e, sign)
	}
	if e.isWithdrawn() {
		s.tombstoneCount += sign
	}
}

func (s *Segment) insert(b *bucket, index int, packed entry) {
	size := len(b.entries)
	if size == cap(b.entries) {
		b.entries = copyEntries(b.entries, size+2)
	}
	b.entries = b.entries[:size+1]
	if index < size {
		copy(b.entries[index+1:], b.entries[index:])
	}
	b.entries[index] = packed
	s.account(b, &packed, 1)
	s.indexIP(&packed)
	if int(s.count) > maxMeanBucketSize<<s.bits || size >= maxBucketSize && s.bits < maxEagerBits {
		s.split()
	} else if index := int(s.count) - maxMeanBucketSize<<s.bits/2 - 2; s.bits > maxEagerBits && index >= 0 && index < len(s.buckets) {
		// Each insertion after a split copies one bucket, so that no array stays for half of its entries.
		s.buckets[index].entries = copyEntries(s.buckets[index].entries, len(s.buckets[index].entries))
	}
}

// copyEntries rounds capacity up to the allocator's size class, which append would double.
func copyEntries(entries []entry, capacity int) []entry {
	return append(slices.Grow([]entry(nil), capacity), entries...)
}

// split doubles the directory. Beyond maxEagerBits the halves of a bucket share its array, because the copies would take 20 ms.
func (s *Segment) split() {
	previous := s.buckets
	s.bits++
	s.buckets = make([]bucket, 1<<s.bits)
	for index, b := range previous {
		boundary, lowDigest := 0, uint64(0)
		for ; boundary < len(b.entries) && s.getBucketIndex(b.entries[boundary].getHash()) == 2*index; boundary++ {
			lowDigest += s.computeDigest(&b.entries[boundary])
		}
		low, high := b.entries[:boundary:boundary], b.entries[boundary:]
		if s.bits <= maxEagerBits {
			low, high = copyEntries(low, len(low)), copyEntries(high, len(high))
		}
		s.buckets[2*index], s.buckets[2*index+1] = bucket{low, lowDigest}, bucket{high, b.digest - lowDigest}
	}
}

// Reserve sizes the buckets that the leading records of this tenant segment will at least double, and
// returns how many records that is. It saves the reallocations of a copy that arrives in hash order.
func (s *Segment) Reserve(records []fabric.Address) (count int) {
	s.reserveDirectory(records)
	for count < len(records) && records[count].VNI == s.vni {
		index := s.getBucketIndex(hashMAC(records[count].MAC))
		end := count + 1
		for end < len(records) && records[end].VNI == s.vni && s.getBucketIndex(hashMAC(records[end].MAC)) == index {
			end++
		}
		if b := &s.buckets[index]; end-count > len(b.entries) && end-count > cap(b.entries)-len(b.entries) {
			if end-count > maxReservedSize && s.bits < maxEagerBits {
				s.split()
				continue
			}
			// The copy repeats the entries in its range.
			keptCount := len(b.entries) - len(s.getEntries(hashMAC(records[count].MAC), hashMAC(records[end-1].MAC)+1))
			b.entries = copyEntries(b.entries, keptCount+end-count)
		}
		count = end
	}
	return count
}

// reserveDirectory sizes a nearly empty table for a whole copy, by the share of the hashes that its first records
// span. A later split would copy every entry.
func (s *Segment) reserveDirectory(records []fabric.Address) {
	count := 0
	for count < len(records) && records[count].VNI == s.vni {
		count++
	}
	if count <= maxMeanBucketSize/2 || count < int(s.count) {
		return
	}
	span := uint64(1)
	for index := 1; index < count; index++ {
		// Records that are not in hash order wrap around, and say nothing about the size of the table.
		if span += (hashMAC(records[index].MAC) - hashMAC(records[index-1].MAC)) & hashMask; span > hashLimit {
			return
		}
	}
	estimate := uint64(count) * (hashLimit >> maxEagerBits) / (span>>maxEagerBits + 1)
	s.reserveIPIndex(count, int(estimate))
	for estimate > (maxMeanBucketSize-2)<<s.bits && s.bits < maxEagerBits {
		s.split()
	}
}

// SetMark sets or clears the one bit that the owner of the table keeps per record, and returns its
// previous value. It does nothing for an unknown mac.
func (s *Segment) SetMark(mac fabric.MAC, isMarked bool) (wasMarked bool) {
	b, index, isFound := s.search(hashMAC(mac))
	if !isFound {
		return false
	}
	location := &b.entries[index].location
	wasMarked = *location&markFlag != 0
	if *location &^= markFlag; isMarked {
		*location |= markFlag
	}
	return wasMarked
}

// MarkAll sets the mark of every record.
func (s *Segment) MarkAll() {
	for _, b := range s.buckets {
		for index := range b.entries {
			b.entries[index].location |= markFlag
		}
	}
}

// DeleteFunc removes each record for which shouldDelete returns true.
func (s *Segment) DeleteFunc(shouldDelete func(address *fabric.Address, isMarked bool) bool) {
	for index := range s.buckets {
		s.deleteEntries(&s.buckets[index], shouldDelete)
	}
	s.shrinkDirectory()
	s.limitTracked()
}

func (s *Segment) deleteEntries(b *bucket, shouldDelete func(address *fabric.Address, isMarked bool) bool) {
	var address fabric.Address
	b.entries = slices.DeleteFunc(b.entries, func(e entry) bool {
		s.unpack(&e, &address)
		if !shouldDelete(&address, e.location&markFlag != 0) {
			return false
		}
		s.account(b, &e, -1)
		s.byIP.remove(&e)
		s.revisions.set(e.getHash(), 0)
		return true
	})
	if size := len(b.entries); cap(b.entries)-size > size/8+2 {
		b.entries = copyEntries(b.entries, size)
	}
}

func (s *Segment) shrinkDirectory() {
	if s.bits == 0 || int(s.count) >= minMeanBucketSize<<s.bits {
		return
	}
	entries := make([]entry, 0, s.count)
	for index := range s.buckets {
		b := &s.buckets[index]
		for position := range b.entries {
			s.account(b, &b.entries[position], -1)
		}
		entries = append(entries, b.entries...)
	}
	s.fillBuckets(entries)
}

// DeleteRecords removes the records of macs. It visits only their buckets.
func (s *Segment) DeleteRecords(macs map[fabric.MAC]bool) {
	isVisited := map[int]bool{}
	for mac := range macs {
		if index := s.getBucketIndex(hashMAC(mac)); !isVisited[index] {
			isVisited[index] = true
			s.deleteEntries(&s.buckets[index], func(address *fabric.Address, _ bool) bool { return macs[address.MAC] })
		}
	}
	s.shrinkDirectory()
	s.limitTracked()
}

// Position is that of a pass over a table that may change meanwhile. Zero is the start.
type Position uint64

// DeleteTombstonesFunc is DeleteFunc for the tombstones among about budget records from start on. It unpacks only the
// buckets that have one. next is the start of the next call, or zero at the end of the table.
func (s *Segment) DeleteTombstonesFunc(start Position, budget int, shouldDelete func(address *fabric.Address, isMarked bool) bool) (next Position) {
	for index, remaining := s.getBucketIndex(uint64(start)), s.tombstoneCount; remaining > 0 && index < len(s.buckets); index++ {
		if budget <= 0 {
			next = Position(index) << (hashBits - s.bits)
			break
		}
		budget -= len(s.buckets[index].entries)
		b, previous := &s.buckets[index], remaining
		for position := range b.entries {
			if b.entries[position].isWithdrawn() {
				remaining--
			}
		}
		if remaining < previous {
			s.deleteEntries(b, func(address *fabric.Address, isMarked bool) bool {
				return address.IsWithdrawn() && shouldDelete(address, isMarked)
			})
		}
	}
	s.shrinkDirectory()
	s.limitTracked()
	return next
}

// VisitLive calls visit for each live record, in hash order.
func (s *Segment) VisitLive(visit func(mac fabric.MAC, rack fabric.RackID)) {
	for _, b := range s.buckets {
		for index := range b.entries {
			if e := &b.entries[index]; !e.isWithdrawn() {
				visit(e.getMAC(), e.getLocation())
			}
		}
	}
}

// AppendAtRacks appends the records, tombstones included, whose rack is in racks.
func (s *Segment) AppendAtRacks(records []fabric.Address, racks *RackSet) []fabric.Address {
	for _, b := range s.buckets {
		for index := range b.entries {
			if e := &b.entries[index]; racks.Contains(fabric.RackID(e.location & rackMask)) {
				records = append(records, fabric.Address{})
				s.unpack(e, &records[len(records)-1])
			}
		}
	}
	return records
}

// VisitIPs calls visit for each live record that has an IP.
func (s *Segment) VisitIPs(visit func(mac fabric.MAC, ip fabric.IPv4)) {
	for _, b := range s.buckets {
		for index := range b.entries {
			if e := &b.entries[index]; !e.isWithdrawn() && e.value != 0 {
				visit(e.getMAC(), fabric.IPv4(e.value))
			}
		}
	}
}

// All yields every record, tombstones included, in hash order. The loop must neither keep the pointer nor change the table.
func (s *Segment) All() iter.Seq[*fabric.Address] {
	return func(yield func(*fabric.Address) bool) {
		s.ContainsFunc(func(address *fabric.Address) bool { return !yield(address) })
	}
}

// ContainsFunc reports whether isMatch is true for any record, tombstones included.
func (s *Segment) ContainsFunc(isMatch func(address *fabric.Address) bool) bool {
	var address fabric.Address
	for _, b := range s.buckets {
		for index := range b.entries {
			if s.unpack(&b.entries[index], &address); isMatch(&address) {
				return true
			}
		}
	}
	return false
}
