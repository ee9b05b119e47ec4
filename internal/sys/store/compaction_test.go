package store

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestOnlyObsoleteVersionsCauseCompactions(t *testing.T) {
	const batchLength, addressCount = 100, 10_000
	directory := t.TempDir()
	var store testStore
	// writeTable stores a new version of each address, and returns the number of compactions since Open.
	writeTable := func(sequence fabric.Sequence) int64 {
		for start := 0; start < addressCount; start += batchLength {
			batch := &node.StoreBatch{LiveCount: addressCount}
			for index := start; index < start+batchLength; index++ {
				key := fabric.Key{VNI: fabric.VNI(1 + index%batchLength), MAC: fabric.MAC(index)}
				batch.Addresses = append(batch.Addresses, fabric.Address{Key: key, Sequence: sequence, Rack: 1})
			}
			if sequence == 1 {
				batch.LiveCount = start + batchLength
			}
			requireNoError(t, store.commitAndWait(batch))
			if done := store.compactor.done; done != nil {
				<-done
			}
		}
		return store.db.pebble.Metrics().Compact.Count
	}
	store, _ = openStore(t, directory, Options{tuning: tuning{memTableSize: smallMemTable}})
	if count := writeTable(1); count != 0 {
		t.Errorf("new addresses caused %d compactions, expected none", count)
	}
	for sequence := fabric.Sequence(2); sequence < 6; sequence++ {
		requireNoError(t, store.Close())
		store, _ = openStore(t, directory, Options{tuning: tuning{memTableSize: smallMemTable}})
		if count := store.compactor.obsoleteCount; count > addressCount {
			t.Errorf("before version %d the store has %d obsolete versions, expected at most %d", sequence, count, addressCount)
		}
		if count := writeTable(sequence); count != 1 {
			t.Errorf("version %d caused %d compactions, expected 1", sequence, count)
		}
	}
	store.compactor.pausedUntil = time.Time{}
	writeTable(6)
	if count := store.compactor.obsoleteCount; count < addressCount/2 {
		t.Errorf("%d versions are obsolete, expected a compaction in the first third of the table and then a pause", count)
	}
	requireNoError(t, store.Close())
}
