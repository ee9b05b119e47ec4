package replica

import (
	"iter"
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	minPendingCapacity = 4
	// changesPerChain keeps pendingTable.byVNI within the cache lines that one batch of changes touches anyway.
	changesPerChain = 16
	// hashMultiplier is 2⁶⁴ divided by the golden ratio.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// pendingChange is a record that the feeds of owed have not sent yet. The feeds of sent have been sent a copy.
type pendingChange struct {
	record             fabric.Address
	pendingFeeds, sent feedMask
	// previousByVNI is the former content of its slot of pendingTable.byVNI.
	previousByVNI pendingPosition
}

// pendingPosition is an index into pendingTable.changes plus one. Zero is none.
type pendingPosition uint32

// pendingTable holds the latest changes that some subscribed feed has not sent too, one per address. Two of three
// records are such repeats, and finding one here touches no import. The zero value is empty.
type pendingTable struct {
	// changes is about in the order of arrival. Those without an owed feed are deleted when it is full.
	changes []pendingChange
	// byKey has two slots per element of the capacity of changes, a power of two, with linear probing. A slot holds a
	// position in the bits below len(byKey), and a part of the key's hash above them. So a search reads no other change.
	byKey []uint32
	// byVNI holds the heads of hash chains.
	byVNI []pendingPosition
	// count is the number of changes with an owed feed.
	count int
	// peakCount is the highest count since the last compaction. count falls to about zero with each batch of a standby feed.
	peakCount int
}

func (t *pendingTable) getVNISlot(vni fabric.VNI) *pendingPosition {
	index, _ := bits.Mul64(uint64(vni)*hashMultiplier, uint64(len(t.byVNI)))
	return &t.byVNI[index]
}

// locateKey returns the first index of byKey at which to search for key, and the bits of its slot besides the position.
func (t *pendingTable) locateKey(key fabric.Key) (index, tag uint32) {
	high, low := bits.Mul64(uint64(key.MAC)^uint64(key.VNI)<<40, hashMultiplier)
	hash, mask := (high^low)*hashMultiplier, uint32(len(t.byKey)-1)
	return uint32(hash>>32) & mask, uint32(hash>>32) &^ mask
}

// findSlot returns the index of the first slot from index on that has tag or is free, and its position.
func (t *pendingTable) findSlot(index, tag uint32) (uint32, pendingPosition) {
	mask := uint32(len(t.byKey) - 1)
	for slot := t.byKey[index]; slot != 0 && slot&^mask != tag; slot = t.byKey[index] {
		index = (index + 1) & mask
	}
	return index, pendingPosition(t.byKey[index] & mask)
}

// find returns the change of key, which may have no owed feed, or nil.
func (t *pendingTable) find(key fabric.Key) *pendingChange {
	if len(t.changes) == 0 {
		return nil
	}
	var position pendingPosition
	for index, tag := t.locateKey(key); ; index = (index + 1) & uint32(len(t.byKey)-1) {
		if index, position = t.findSlot(index, tag); position == 0 {
			return nil
		}
		if change := &t.changes[position-1]; change.record.Key == key {
			return change
		}
	}
}

// listChanges yields the changes of vni that have an owed feed. The caller may call settle.
func (t *pendingTable) listChanges(vni fabric.VNI) iter.Seq[*pendingChange] {
	return func(yield func(*pendingChange) bool) {
		if t.count == 0 {
			return
		}
		for position := *t.getVNISlot(vni); position != 0; {
			change := &t.changes[position-1]
			if position = change.previousByVNI; change.record.VNI == vni && change.pendingFeeds != 0 && !yield(change) {
				return
			}
		}
	}
}

// getPending returns the feeds that owe any change of vni.
func (t *pendingTable) getPending(vni fabric.VNI) (pendingFeeds feedMask) {
	for change := range t.listChanges(vni) {
		pendingFeeds |= change.pendingFeeds
	}
	return pendingFeeds
}

// settle records that the feeds of mask owe change no longer.
func (t *pendingTable) settle(change *pendingChange, mask feedMask) {
	if change.pendingFeeds == 0 {
		return
	}
	if change.pendingFeeds &^= mask; change.pendingFeeds == 0 {
		change.record, change.sent = fabric.Address{Key: change.record.Key}, 0
		t.count--
	}
}

// replace makes record the change of its address.
func (t *pendingTable) replace(record *fabric.Address, pendingFeeds feedMask) {
	change := t.find(record.Key)
	if change != nil {
		t.settle(change, change.pendingFeeds)
	}
	if pendingFeeds == 0 {
		return
	}
	t.count++
	if t.peakCount = max(t.peakCount, t.count); change != nil {
		change.record, change.pendingFeeds = *record, pendingFeeds
		return
	}
	if 2*len(t.changes) == len(t.byKey) {
		t.compact()
	}
	t.append(pendingChange{record: *record, pendingFeeds: pendingFeeds})
}

func (t *pendingTable) append(change pendingChange) {
	index, tag := t.locateKey(change.record.Key)
	for t.byKey[index] != 0 {
		index = (index + 1) & uint32(len(t.byKey)-1)
	}
	vniSlot, position := t.getVNISlot(change.record.VNI), pendingPosition(len(t.changes)+1)
	t.byKey[index], change.previousByVNI, *vniSlot = tag|uint32(position), *vniSlot, position
	t.changes = append(t.changes, change)
}

// compact leaves at least half of the capacity free.
func (t *pendingTable) compact() {
	previous := t.changes
	if capacity := max(minPendingCapacity, 2<<bits.Len(uint(t.count))); capacity > cap(previous) || t.peakCount < cap(previous)/16 && capacity < cap(previous) {
		t.changes, t.byKey, t.byVNI = make([]pendingChange, 0, capacity), make([]uint32, 2*capacity), make([]pendingPosition, 1+capacity/changesPerChain)
	} else {
		t.changes = t.changes[:0]
		clear(t.byKey)
		clear(t.byVNI)
	}
	t.peakCount = t.count
	for index := range previous {
		if previous[index].pendingFeeds != 0 {
			t.append(previous[index])
		}
	}
}

// settleRepeats records that the feed of bit has sent records, and returns those that were not pending. With
// keepsRepeats it returns all. It overlaps its cache misses.
func (t *pendingTable) settleRepeats(bit feedMask, records []fabric.Address, keepsRepeats bool) []fabric.Address {
	kept := records[:0]
	for batch := range slices.Chunk(records, table.PrefetchBatchSize) {
		t.prefetchChanges(batch)
		for index := range batch {
			record := &batch[index]
			change := t.find(record.Key)
			isRepeat := change != nil && change.pendingFeeds != 0 && !change.record.Supersedes(record) && !record.Supersedes(&change.record)
			if isRepeat {
				t.settle(change, bit)
			}
			if !isRepeat || keepsRepeats {
				kept = append(kept, *record)
			}
		}
	}
	return kept
}

func (t *pendingTable) prefetchChanges(records []fabric.Address) {
	if t.count == 0 {
		return
	}
	var indexes, tags [table.PrefetchBatchSize]uint32
	for index := range records {
		indexes[index], tags[index] = t.locateKey(records[index].Key)
		table.Prefetch(&t.byKey[indexes[index]])
	}
	for index := range records {
		if _, position := t.findSlot(indexes[index], tags[index]); position != 0 {
			table.Prefetch(&t.changes[position-1])
		}
	}
}

// prefetchTail starts to load the elements that the next count new changes take.
func (t *pendingTable) prefetchTail(count int) {
	free := t.changes[len(t.changes):cap(t.changes)]
	for index := range min(count, len(free)) {
		table.Prefetch(&free[index])
	}
}
