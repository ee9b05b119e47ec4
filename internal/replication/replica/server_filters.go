package replica

import (
	"cmp"
	"math"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// A switch that imports a tenant segment on demand gets only the changes that it would keep: those of the keys that it has asked
// for or been answered with and of their IPs, those of its racks, those that give a rack its first address, and every binding.

// maxFilterSize bounds the memory of one filter to about 8 MB.
const maxFilterSize = 1 << 20

// The bounds of filteredKeys.cells, which takes up to 24 MB.
const minCellCount, maxCellCount = 1 << 6, 1 << 22

// Beyond maxGradualCellCount the cells grow to maxCellCount, because a later step would rehash a million keys.
const maxGradualCellCount = 1 << 16

// Each batch of keys writes preparedCellCount of those first, which is 3 pages. All page faults in one step took over 100 ms.
const preparedCellCount = 1 << 11

// keyHash stands for a MAC or an IPv4 address of one tenant segment. It is never zero. A collision costs one needless change.
type keyHash uint32

func hashMACKey(vni fabric.VNI, mac fabric.MAC) keyHash {
	return max(1, keyHash((uint64(mac)+uint64(vni)*hashMultiplier)*hashMultiplier>>32))
}

func hashIPKey(vni fabric.VNI, ip fabric.IPv4) keyHash { return hashMACKey(vni, 1<<48|fabric.MAC(ip)) }

// slotGroups is a superset of some values of Peer.slot: it has one bit for each value of their last hexadecimal digit, and of the one before.
type slotGroups struct{ columns, rows uint16 }

func getSlotGroup(slot uint32) slotGroups { return slotGroups{1 << (slot % 16), 1 << (slot / 16 % 16)} }

func (groups slotGroups) addGroups(other slotGroups) slotGroups {
	return slotGroups{groups.columns | other.columns, groups.rows | other.rows}
}

func (groups slotGroups) contains(slot uint32) bool {
	return groups.addGroups(getSlotGroup(slot)) == groups
}

// getSlots returns the word at index of a bitSet of all slots of the groups.
func (groups slotGroups) getSlots(index int) uint64 {
	rows := uint64(groups.rows >> (4 * index % 16))
	return uint64(groups.columns) * (rows&1 | rows&2<<15 | rows&4<<30 | rows&8<<45)
}

// keyHolders describes the filters that have some key of one cell. groups may also have former ones.
type keyHolders struct {
	count  uint16
	groups slotGroups
}

// filteredKeys is a counting Bloom filter of the keys of all filters, so that most changes cost one cache miss, and not one per
// switch. A switch of large racks replaces 200,000 keys at once, which took over a second in a map.
type filteredKeys struct {
	// cells has a power of two of elements, or none. keyCount is the sum of their counts.
	cells    []keyHolders
	keyCount int
	// prepared is the written part of the next cells.
	prepared []keyHolders
}

func (keys *filteredKeys) getCell(key keyHash) *keyHolders {
	return &keys.cells[int(key)&(len(keys.cells)-1)]
}

func (keys *filteredKeys) add(key keyHash, slot uint32) {
	cell := keys.getCell(key)
	if cell.groups = cell.groups.addGroups(getSlotGroup(slot)); cell.count < math.MaxUint16 {
		cell.count++
	}
	keys.keyCount++
}

// remove keeps a cell whose count has overflowed.
func (keys *filteredKeys) remove(key keyHash) {
	switch cell := keys.getCell(key); cell.count {
	case 1:
		*cell = keyHolders{}
	case math.MaxUint16:
	default:
		cell.count--
	}
	keys.keyCount--
}

// grow replaces the cells by four times as many, or finally by maxCellCount, with the keys of the filters of peers.
// That takes several calls, during which more changes pass the old cells.
func (keys *filteredKeys) grow(peers []*Peer) {
	cellCount := max(minCellCount, 4*len(keys.cells))
	if cellCount <= maxGradualCellCount {
		keys.prepared = make([]keyHolders, cellCount)
	} else {
		if keys.prepared == nil {
			keys.prepared = make([]keyHolders, 0, maxCellCount)
		}
		if keys.prepared = append(keys.prepared, make([]keyHolders, preparedCellCount)...); len(keys.prepared) < maxCellCount {
			return
		}
	}
	*keys = filteredKeys{cells: keys.prepared}
	for _, p := range peers {
		for filter := range p.partial.filters.Values() {
			for key := range filter.keys.listKeys() {
				keys.add(key, p.slot)
			}
		}
	}
}

// findGroups returns the groups of the switches whose filters may have record.
func (keys *filteredKeys) findGroups(record *fabric.Address) slotGroups {
	if keys.keyCount == 0 {
		return slotGroups{}
	}
	groups := keys.getCell(hashMACKey(record.VNI, record.MAC)).groups
	if record.IP != 0 {
		groups = groups.addGroups(keys.getCell(hashIPKey(record.VNI, record.IP)).groups)
	}
	return groups
}

// keyFilter holds the keys of one such import. A key that enters a filter after its change is followed by an answer.
type keyFilter struct {
	keys keySet
	// missedRacks has, in ascending order, the racks that were listed as vacated while the switch had no working session.
	missedRacks []fabric.RackID
}

func (filter *keyFilter) contains(record *fabric.Address) bool {
	return filter.keys.contains(hashMACKey(record.VNI, record.MAC)) || record.IP != 0 && filter.keys.contains(hashIPKey(record.VNI, record.IP))
}

// addKeys overlaps the cache misses of keys.
func (partial *partialSession) addKeys(filter *keyFilter, keys []keyHash) {
	s, shared := partial.peer.server, &partial.peer.server.filteredKeys
	for batch := range slices.Chunk(keys, table.PrefetchBatchSize) {
		if shared.keyCount >= len(shared.cells) && len(shared.cells) < maxCellCount {
			shared.grow(s.peers)
		}
		filter.keys.reserve(filter.keys.count + len(batch))
		for _, key := range batch {
			filter.keys.prefetch(key)
			table.Prefetch(shared.getCell(key))
		}
		for _, key := range batch {
			if filter.keys.add(key) {
				shared.add(key, partial.peer.slot)
			}
		}
	}
}

// deleteFilter makes the switch get every change of vni.
func (partial *partialSession) deleteFilter(vni fabric.VNI) {
	filter := partial.filters.Get(vni)
	if filter == nil {
		return
	}
	shared := &partial.peer.server.filteredKeys
	for batch := range slices.Chunk(filter.keys.slots, table.PrefetchBatchSize) {
		for _, key := range batch {
			table.Prefetch(shared.getCell(key))
		}
		for _, key := range batch {
			if key != 0 {
				shared.remove(key)
			}
		}
	}
	partial.filters.Delete(vni)
	partial.peer.stream.recordFilter(vni, false)
}

// deleteStaleFilters keeps the filters of earlier sessions for the tenant segments of Follow, unless hasLostTable. The switch
// asks again for each key that they may lack.
func (partial *partialSession) deleteStaleFilters(hasLostTable bool) {
	p := partial.peer
	for _, vni := range partial.filters.ListKeys() {
		if segment := p.server.segments.Get(vni); hasLostTable || !partial.policy.IsOnDemand || segment == nil || !p.subscriptions.contains(segment.ordinal) {
			partial.deleteFilter(vni)
		}
	}
}

// replaceSkippedChange follows entry, which a replay omits because it is not current. If it gave a rack its first address,
// the filter may hide each later one, so the switch gets any current record of that rack.
func (partial *partialSession) replaceSkippedChange(entry *change) {
	s := partial.peer.server
	if segment := s.GetTable(entry.address.VNI); entry.mayAddRack && segment != nil && partial.filters.Get(entry.address.VNI) != nil {
		if record, isFound := segment.FindLiveAtRack(entry.address.Rack); isFound {
			s.output.addresses.Records = append(s.output.addresses.Records, record)
		}
	}
}

// resetFilter starts an empty filter of vni if the switch imports on demand. An answer for every key must follow.
func (partial *partialSession) resetFilter(vni fabric.VNI) {
	if !partial.policy.IsOnDemand {
		return
	}
	filter := cmp.Or(partial.filters.Get(vni), &keyFilter{})
	partial.deleteFilter(vni)
	// Most of the keys usually return.
	count := filter.keys.count
	filter.keys = keySet{}
	filter.keys.reserve(count)
	partial.filters.Set(vni, filter)
	partial.peer.stream.recordFilter(vni, true)
}

// addToFilter follows a request for keys, or its answer found.
func (partial *partialSession) addToFilter(keys *wire.Keys, found *foundRecords) {
	vni := keys.VNI
	if partial.filters.Get(vni) == nil {
		return
	}
	hashes := make([]keyHash, 0, len(keys.MACs)+len(keys.IPs)+2*(len(found.addresses)+len(found.owners)))
	for _, mac := range keys.MACs {
		hashes = append(hashes, hashMACKey(vni, mac))
	}
	for _, ip := range keys.IPs {
		hashes = append(hashes, hashIPKey(vni, ip.ToIPv4()))
	}
	for _, records := range [...][]fabric.Address{found.addresses, found.owners} {
		for index := range records {
			hashes = appendRecordKeys(hashes, vni, records[index].MAC, records[index].IP)
		}
	}
	partial.addHashesToFilter(vni, hashes)
}

// appendRecordKeys includes ip, because a guest that sends to mac may have it as the owner of that.
func appendRecordKeys(hashes []keyHash, vni fabric.VNI, mac fabric.MAC, ip fabric.IPv4) []keyHash {
	return append(hashes, hashMACKey(vni, mac), hashIPKey(vni, ip))
}

// addHashesToFilter does nothing without a filter of vni, and deletes an oversized one.
func (partial *partialSession) addHashesToFilter(vni fabric.VNI, hashes []keyHash) {
	if filter := partial.filters.Get(vni); filter != nil {
		if partial.addKeys(filter, hashes); filter.keys.count > maxFilterSize {
			partial.deleteFilter(vni)
		}
	}
}

func (entry *change) passesEveryFilter() bool { return entry.binding != nil || entry.mayAddRack }

// isFilteredOut reports whether the switch, which subscribes to the tenant segment of entry, does not need it.
func (partial *partialSession) isFilteredOut(entry *change) bool {
	if partial.filters.Count() == 0 || entry.passesEveryFilter() {
		return false
	}
	filter := partial.filters.Get(entry.address.VNI)
	return filter != nil && !partial.peer.Racks.Contains(entry.address.Rack) && (!entry.filterGroups.contains(partial.peer.slot) || !filter.contains(&entry.address))
}
