package store

import (
	"fmt"
	"hash/maphash"
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"bilvane.example/evpn/api/fabric"
)

// newSegmentMerger returns the merge operator of tenant segments, which adds the number of changes that it
// discards to obsoleteCount. Pebble's cost is per key, so one key holds all addresses of a tenant segment,
// and a commit adds its changes as one merge operand (journal/store.md).
func newSegmentMerger(obsoleteCount *atomic.Int64) *pebble.Merger {
	return &pebble.Merger{
		// Pebble opens a database only under the name that created it. Format 1 has no merge operand.
		Name: pebble.DefaultMerger.Name,
		Merge: func(_, value []byte) (pebble.ValueMerger, error) {
			merger, _ := mergerPool.Get().(*segmentMerger)
			merger.changes, merger.obsoleteCount = merger.changes[:0], obsoleteCount
			return merger, merger.MergeOlder(value)
		},
	}
}

// mergerPool saves a load the allocation of twice its table.
var mergerPool = sync.Pool{New: func() any { return new(segmentMerger) }}

// segmentMerger implements pebble.ValueMerger.
type segmentMerger struct {
	// changes has the newest first.
	changes       []byte
	seen          macSet
	obsoleteCount *atomic.Int64
}

func checkChangeList(changes []byte) error {
	if len(changes)%changeSize != 0 {
		return fmt.Errorf("a list of changes has %d bytes, expected a multiple of %d", len(changes), changeSize)
	}
	return nil
}

func (merger *segmentMerger) MergeNewer(value []byte) error {
	merger.changes = slices.Concat(value, merger.changes)
	return checkChangeList(value)
}

func (merger *segmentMerger) MergeOlder(value []byte) error {
	merger.changes = append(merger.changes, value...)
	return checkChangeList(value)
}

// Finish keeps the newest change of each MAC. With includesBase no older operand exists, so it also drops the deletions.
func (merger *segmentMerger) Finish(includesBase bool) ([]byte, io.Closer, error) {
	merger.seen = merger.seen.reset(len(merger.changes) / changeSize)
	kept := merger.changes[:0]
	for change := range splitChanges(merger.changes) {
		if merger.seen.add(getChangedMAC(change)) && (!includesBase || !isDeletion(change)) {
			kept = append(kept, change...)
		}
	}
	merger.obsoleteCount.Add(int64(len(merger.changes)-len(kept)) / changeSize)
	return kept, merger, nil
}

// Close follows Pebble's last use of the result of Finish.
func (merger *segmentMerger) Close() error {
	mergerPool.Put(merger)
	return nil
}

// macSet is a hash set of fixed capacity with linear probing. A slot holds its MAC plus 1, or 0.
type macSet []fabric.MAC

// reset returns an empty set for capacity MACs, in the memory of set if that suffices.
func (set macSet) reset(capacity int) macSet {
	return append(set[:0], make(macSet, 2<<bits.Len(uint(capacity)))...)
}

// add reports whether mac is new.
func (set macSet) add(mac fabric.MAC) bool {
	mask := uint64(len(set) - 1)
	for index := maphash.Comparable(macSeed, mac) & mask; set[index] != mac+1; index = (index + 1) & mask {
		if set[index] == 0 {
			set[index] = mac + 1
			return true
		}
	}
	return false
}

// macSeed is random, because tenants choose their MACs.
var macSeed = maphash.MakeSeed()
