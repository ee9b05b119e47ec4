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
	// hashMultiplier is 2⁶⁴ divided by the golden ratio.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// pendingChange is a record that the feeds of owed have not sent yet. The feeds of sent have been sent a copy.
type pendingChange struct {
	record             fabric.Address
	pendingFeeds, sent feedMask
	// previousByKey and previousByVNI are the former contents of its two slots.
	previousByKey, previousByVNI pendingPosition
}

// pendingPosition is an index into pendingTable.changes plus one. Zero is none.
type pendingPosition uint32

// pendingTable holds the latest changes that some subscribed feed has not sent too, one per address. Two of three
// records are such repeats, and finding one here touches no import. The zero value is empty.
type pendingTable struct {
	// changes is about in the order of arrival. Those without an owed feed are deleted when it is full.
	changes []pendingChange
	// byKey and byVNI hold the heads of hash chains. Their length is the capacity of changes, a power of two.
	byKey, byVNI []pendingPosition
	// count is the number of changes with an owed feed.
	count int
}

func getSlot(slots []pendingPosition, value uint64) *pendingPosition {
	index, _ := bits.Mul64(value*hashMultiplier, uint64(len(slots)))
	return &slots[index]
}

func (t *pendingTable) getKeySlot(key fabric.Key) *pendingPosition {
	return getSlot(t.byKey, uint64(key.MAC)^uint64(key.VNI)<<40)
}

// find returns the change of key, which may have no owed feed, or nil.
func (t *pendingTable) find(key fabric.Key) *pendingChange {
	if len(t.changes) == 0 {
		return nil
	}
	for position := *t.getKeySlot(key); position != 0; position = t.changes[position-1].previousByKey {
		if change := &t.changes[position-1]; change.record.Key == key {
			return change
		}
	}
	return nil
}

// listChanges yields the changes of vni that have an owed feed. The caller may call settle.
func (t *pendingTable) listChanges(vni fabric.VNI) iter.Seq[*pendingChange] {
	return func(yield func(*pendingChange) bool) {
		if t.count == 0 {
			return
		}
		for position := *getSlot(t.byVNI, uint64(vni)); position != 0; {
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
	if t.count++; change != nil {
		change.record, change.pendingFeeds = *record, pendingFeeds
		return
	}
	if len(t.changes) == len(t.byKey) {
		t.compact()
	}
	t.append(pendingChange{record: *record, pendingFeeds: pendingFeeds})
}

func (t *pendingTable) append(change pendingChange) {
	keySlot, vniSlot, position := t.getKeySlot(change.record.Key), getSlot(t.byVNI, uint64(change.record.VNI)), pendingPosition(len(t.changes)+1)
	change.previousByKey, change.previousByVNI, *keySlot, *vniSlot = *keySlot, *vniSlot, position, position
	t.changes = append(t.changes, change)
}

// compact leaves at least half of the capacity free.
func (t *pendingTable) compact() {
	previous := t.changes
	if capacity := max(minPendingCapacity, 2<<bits.Len(uint(t.count))); capacity > len(t.byKey) || capacity < len(t.byKey)/4 {
		t.changes, t.byKey, t.byVNI = make([]pendingChange, 0, capacity), make([]pendingPosition, capacity), make([]pendingPosition, capacity)
	} else {
		t.changes = t.changes[:0]
		clear(t.byKey)
		clear(t.byVNI)
	}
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
	for index := range records {
		table.Prefetch(t.getKeySlot(records[index].Key))
	}
	for index := range records {
		if position := *t.getKeySlot(records[index].Key); position != 0 {
			table.Prefetch(&t.changes[position-1])
		}
	}
}
