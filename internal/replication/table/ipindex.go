package table

import (
	"math/rand/v2"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// The index of Address.IP takes about 6 bytes a record, so only a large table or one with frequent lookups has it. Any other is scanned,
// unless its ipFilter rules the IP out. No result depends on the form, and a move touches neither (journal/ip-index-memory.md).

const (
	// A table of up to maxScannedCount records has neither a filter nor an index. One of over maxFilteredCount always has the index.
	maxScannedCount, maxFilteredCount = 128, 1 << 15
	// An index of over maxUnshardedCount records has 1 << shardBits shards, which grow separately.
	maxUnshardedCount, shardBits = 1 << 13, 8
	// A table has the index from a lookupScore of hotScore, at which its scans have cost as much as the build. A lookup that finds an
	// owner adds hitScore. Any other adds 1, because the creation of each address causes one.
	hitScore, hotScore = 16, 32 * hitScore
	// locatorBits is the length of the prefix of a MAC's hash that a slot holds.
	locatorBits = 15
	// maxEqualTagCount bounds the slots of one IP, which would otherwise lengthen the probe sequences of others.
	maxEqualTagCount = 16
	// maxOwnerCount bounds the cost of AppendOwners.
	maxOwnerCount                   = 64
	minShardSize, maxReservedFactor = 8, 64
)

// ipIndex is a multimap from an IP to the live records that have it, or without shards only a filter. nil is that of a small table.
type ipIndex struct {
	shards []ipShard
	filter ipFilter
	// lookupScore counts the lookups since AgeIPIndex, if they have needed a scan or would have without the shards.
	lookupScore int
	// seed keeps a tenant from choosing IPs that collide.
	seed uint64
	// overflow holds, in ascending order, the hashes of the MACs that maxEqualTagCount has left without a slot.
	overflow map[fabric.IPv4][]uint64
}

// ipSlot is a tag of 16 bits of the IP's hash, the locator and a set bit. Zero is a free slot.
type ipSlot uint32

func (slot ipSlot) getTag() int { return int(slot >> 16) }

// getFirstHash returns the lowest hash of a MAC that has the locator of slot.
func (slot ipSlot) getFirstHash() uint64 { return uint64(uint16(slot)>>1) << (hashBits - locatorBits) }

// ipShard is a hash table with linear probing. A slot's position follows from its tag, so a resize reads no record.
type ipShard struct {
	slots []ipSlot
	count int
}

func (shard *ipShard) getHome(slot ipSlot) int { return slot.getTag() * len(shard.slots) >> 16 }

func (shard *ipShard) getNext(position int) int {
	if position++; position == len(shard.slots) {
		return 0
	}
	return position
}

// findFree returns the position that slot would take, and the number of slots that have its tag.
func (shard *ipShard) findFree(slot ipSlot) (position, equalTagCount int) {
	for position = shard.getHome(slot); shard.slots[position] != 0; position = shard.getNext(position) {
		if shard.slots[position].getTag() == slot.getTag() {
			equalTagCount++
		}
	}
	return position, equalTagCount
}

// resize takes at least size slots.
func (shard *ipShard) resize(size int) {
	previous := shard.slots
	shard.slots = slices.Grow([]ipSlot(nil), size+minShardSize)
	shard.slots = shard.slots[:cap(shard.slots)]
	for _, slot := range previous {
		if slot != 0 {
			position, _ := shard.findFree(slot)
			shard.slots[position] = slot
		}
	}
}

// remove requires that shard has slot.
func (shard *ipShard) remove(slot ipSlot) {
	free, size := shard.getHome(slot), len(shard.slots)
	for shard.slots[free] != slot {
		free = shard.getNext(free)
	}
	// A later slot of the run moves back unless its home is after the free one.
	for position := shard.getNext(free); shard.slots[position] != 0; position = shard.getNext(position) {
		if (position-shard.getHome(shard.slots[position])+size)%size >= (position-free+size)%size {
			shard.slots[free], free = shard.slots[position], position
		}
	}
	shard.slots[free] = 0
	shard.count--
}

func getShardCount(recordCount int) int {
	if recordCount <= maxUnshardedCount {
		return 1
	}
	return 1 << shardBits
}

// isOutgrown reports whether a table of recordCount needs another index.
func (index *ipIndex) isOutgrown(recordCount int) bool {
	switch {
	case index == nil:
		return recordCount > maxScannedCount
	case index.shards == nil:
		return recordCount > maxFilteredCount || index.filter.isFull()
	}
	return getShardCount(recordCount) > len(index.shards)
}

func (index *ipIndex) hashIP(ip fabric.IPv4) uint64 {
	return mix(uint64(ip)^index.seed, 0x9e3779b97f4a7c15) * 0xd6e8feb86659fd93
}

// locate returns the shard of ip, and its slot for the MAC with hash.
func (index *ipIndex) locate(ip fabric.IPv4, hash uint64) (*ipShard, ipSlot) {
	ipHash := index.hashIP(ip)
	return &index.shards[int(ipHash>>32)&(len(index.shards)-1)], ipSlot(ipHash>>48<<16 | hash>>(hashBits-locatorBits)<<1 | 1)
}

func (index *ipIndex) add(e *entry) {
	ip := e.getIP()
	if index == nil || ip == 0 {
		return
	}
	if index.shards == nil {
		index.filter.add(index.hashIP(ip))
		return
	}
	shard, slot := index.locate(ip, e.getHash())
	if 5*(shard.count+1) > 4*len(shard.slots) {
		shard.resize(15 * shard.count / 8)
	}
	if position, equalTagCount := shard.findFree(slot); equalTagCount < maxEqualTagCount {
		shard.slots[position] = slot
		shard.count++
		return
	}
	if index.overflow == nil {
		index.overflow = map[fabric.IPv4][]uint64{}
	}
	position, _ := slices.BinarySearch(index.overflow[ip], e.getHash())
	index.overflow[ip] = slices.Insert(index.overflow[ip], position, e.getHash())
}

func (index *ipIndex) remove(e *entry) {
	ip := e.getIP()
	if index == nil || index.shards == nil || ip == 0 {
		return
	}
	hashes := index.overflow[ip]
	switch position, isFound := slices.BinarySearch(hashes, e.getHash()); {
	case !isFound:
		shard, slot := index.locate(ip, e.getHash())
		shard.remove(slot)
	case len(hashes) == 1:
		delete(index.overflow, ip)
	default:
		index.overflow[ip] = slices.Delete(hashes, position, position+1)
	}
}

// PrefetchIP starts to load what the merge of a new record with ip writes in the index or its filter.
func (s *Segment) PrefetchIP(ip fabric.IPv4) {
	switch index := s.byIP; {
	case index == nil || ip == 0:
	case index.shards == nil:
		word, _ := index.filter.locate(index.hashIP(ip))
		Prefetch(word)
	default:
		shard, slot := index.locate(ip, 0)
		Prefetch(&shard.slots[shard.getHome(slot)])
	}
}

// indexIP follows the change that has stored e.
func (s *Segment) indexIP(e *entry) {
	if s.byIP.isOutgrown(int(s.count)) {
		s.buildIPIndex(int(s.count))
	} else {
		s.byIP.add(e)
	}
}

// reserveIPIndex saves the resizes of a copy that will have about estimate records, of which count have arrived. A tenant's
// MACs can make that estimate far too high.
func (s *Segment) reserveIPIndex(count, estimate int) {
	if estimate = min(estimate, maxReservedFactor*count); s.byIP == nil {
		s.buildIPIndex(max(estimate, int(s.count)))
	}
}

// AgeIPIndex frees the index of a table that has had few lookups since the last call.
func (s *Segment) AgeIPIndex() {
	if s.byIP == nil {
		return
	}
	isIdle := s.byIP.shards != nil && s.byIP.lookupScore < hotScore && s.count <= maxFilteredCount
	if s.byIP.lookupScore = 0; isIdle {
		s.byIP = nil
		s.buildIPIndex(int(s.count))
	}
}

// buildIPIndex makes room for count records. A table that has shards keeps that form.
func (s *Segment) buildIPIndex(count int) {
	previous := s.byIP
	if s.byIP = nil; count <= maxScannedCount {
		return
	}
	if s.byIP = (&ipIndex{seed: rand.Uint64()}); previous != nil {
		s.byIP.lookupScore = previous.lookupScore
	}
	if count > maxFilteredCount || previous != nil && (previous.shards != nil || previous.lookupScore >= hotScore) {
		s.byIP.shards = make([]ipShard, getShardCount(count))
	} else {
		s.byIP.filter = makeIPFilter(count)
	}
	for index := range s.byIP.shards {
		s.byIP.shards[index].resize(7 * count / 5 / len(s.byIP.shards))
	}
	for _, b := range s.buckets {
		for index := range b.entries {
			s.byIP.add(&b.entries[index])
		}
	}
}

// appendHashesWithIP appends the hashes from start to end, exclusive, whose live record has ip.
func (s *Segment) appendHashesWithIP(hashes []uint64, ip fabric.IPv4, start, end uint64) []uint64 {
	_, first, _ := s.search(start)
	for _, b := range s.buckets[s.getBucketIndex(start) : s.getBucketIndex(end-1)+1] {
		for index := first; index < len(b.entries) && b.entries[index].getHash() < end; index++ {
			if e := &b.entries[index]; e.value == uint32(ip) && !e.isWithdrawn() {
				hashes = append(hashes, e.getHash())
			}
		}
		first = 0
	}
	return hashes
}

// AppendOwners appends the first maxOwnerCount live records that have ip, in the order of the table.
func (s *Segment) AppendOwners(records []fabric.Address, ip fabric.IPv4) []fabric.Address {
	hashes := make([]uint64, 0, 4)
	switch {
	case ip == 0 || s.count == 0, s.byIP != nil && s.byIP.shards == nil && !s.byIP.filter.mayContain(s.byIP.hashIP(ip)):
		return records
	case s.byIP == nil || s.byIP.shards == nil:
		hashes = s.scanHashesWithIP(hashes, ip)
	default:
		shard, key := s.byIP.locate(ip, 0)
		for position := shard.getHome(key); shard.slots[position] != 0; position = shard.getNext(position) {
			if slot := shard.slots[position]; slot.getTag() == key.getTag() {
				hashes = s.appendHashesWithIP(hashes, ip, slot.getFirstHash(), slot.getFirstHash()+hashLimit>>locatorBits)
			}
		}
		overflow := s.byIP.overflow[ip]
		hashes = append(hashes, overflow[:min(len(overflow), maxOwnerCount)]...)
		slices.Sort(hashes)
		hashes = slices.Compact(hashes)
	}
	s.countLookup(len(hashes) > 0)
	return s.appendHashes(records, hashes[:min(len(hashes), maxOwnerCount)])
}

// scanHashesWithIP appends the hashes of the live records that have ip, and stops soon after maxOwnerCount.
func (s *Segment) scanHashesWithIP(hashes []uint64, ip fabric.IPv4) []uint64 {
	for position := 0; position < len(s.buckets) && len(hashes) < maxOwnerCount; position++ {
		entries := s.buckets[position].entries
		for index := range entries {
			if e := &entries[index]; e.value == uint32(ip) && !e.isWithdrawn() {
				hashes = append(hashes, e.getHash())
			}
		}
	}
	return hashes
}

func (s *Segment) countLookup(hasOwner bool) {
	index := s.byIP
	if index == nil || index.lookupScore >= hotScore {
		return
	}
	if hasOwner {
		index.lookupScore += hitScore
	} else if index.shards == nil {
		index.lookupScore++
	}
	if index.lookupScore >= hotScore && index.shards == nil {
		s.buildIPIndex(int(s.count))
	}
}

// getIP returns zero for a tombstone.
func (e *entry) getIP() fabric.IPv4 {
	if e.isWithdrawn() {
		return 0
	}
	return fabric.IPv4(e.value)
}
