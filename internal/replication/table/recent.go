package table

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	minFilterSize, maxFilterSize = 1 << 10, 1 << 16
	// A filter is resized once per filterPeriod, to at least filterHeadroom slots per record added in that time.
	filterPeriod   = time.Second
	filterHeadroom = 2
)

// RecentFilter holds fingerprints of the latest applied changes. Standby feeds and relays repeat each
// change, and one look here replaces the five cache misses of finding that out in the table. A repeat
// comes up to 500 ms later, so the size follows the rate of changes. Its owner clears it after deleting
// records. The zero value is empty.
type RecentFilter struct {
	slots []uint64
	// addedCount counts the records since periodStart.
	addedCount  int
	periodStart fabric.Instant
}

func hashKey(key fabric.Key) uint64 {
	return mix(uint64(key.MAC)^0xa0761d6478bd642f, uint64(key.VNI)^0xe7037ed1a0b428db)
}

// getSlot depends on the key alone, so a record evicts the earlier versions of its address.
func (f *RecentFilter) getSlot(keyHash uint64) *uint64 {
	return &f.slots[keyHash&uint64(len(f.slots)-1)]
}

func computeFingerprint(keyHash uint64, record *fabric.Address) uint64 {
	fingerprint := mix(keyHash^uint64(record.Sequence), (uint64(record.Rack)<<32|uint64(record.IP))^0x8ebc6af09c88c6e3)
	if record.Revision != 0 {
		fingerprint = mix(fingerprint, uint64(record.Revision)^0xe7037ed1a0b428db)
	}
	return mix(fingerprint, (uint64(record.Mobility)<<32|uint64(record.WithdrawnAt))^0x589965cc75374cc3) | 1
}

// Contains reports whether record is the last version of its address that was added, unless it was evicted.
func (f *RecentFilter) Contains(record *fabric.Address) bool {
	keyHash := hashKey(record.Key)
	return f.slots != nil && *f.getSlot(keyHash) == computeFingerprint(keyHash, record)
}

// DeleteRepeats returns records without those that the filter contains. It overlaps its cache misses.
func (f *RecentFilter) DeleteRepeats(records []fabric.Address) []fabric.Address {
	if f.slots == nil {
		return records
	}
	keptCount := 0
	for batch := range slices.Chunk(records, PrefetchBatchSize) {
		for index := range batch {
			Prefetch(f.getSlot(hashKey(batch[index].Key)))
		}
		for index := range batch {
			if !f.Contains(&batch[index]) {
				records[keptCount] = batch[index]
				keptCount++
			}
		}
	}
	return records[:keptCount]
}

// Add records that the table has applied record.
func (f *RecentFilter) Add(now fabric.Instant, record *fabric.Address) {
	if f.slots == nil || now.Sub(f.periodStart) >= filterPeriod {
		f.resize()
		f.addedCount, f.periodStart = 0, now
	}
	keyHash := hashKey(record.Key)
	*f.getSlot(keyHash) = computeFingerprint(keyHash, record)
	f.addedCount++
}

// resize grows by at most a factor of 4, so that one burst costs little memory.
func (f *RecentFilter) resize() {
	switch size, demand := len(f.slots), f.addedCount*filterHeadroom; {
	case size == 0:
		f.slots = make([]uint64, minFilterSize)
	case demand > size && size < maxFilterSize:
		// Each fingerprint is found in one of its copies, and matches nothing in the others.
		f.slots = slices.Repeat(f.slots, 4)
	case demand < size/16 && size > minFilterSize:
		f.slots = make([]uint64, size/4)
	}
}

// Clear empties the filter.
func (f *RecentFilter) Clear() { clear(f.slots) }
