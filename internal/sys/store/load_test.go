package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// writeSegments commits segmentLength addresses in each tenant segment, and leaves them in a table file.
func writeSegments(t *testing.T, directory string, segmentCount, segmentLength int) {
	t.Helper()
	batch := &node.StoreBatch{Metadata: node.StoreMetadata{SavedAt: 5}}
	for index := range segmentCount * segmentLength {
		key := fabric.Key{VNI: fabric.VNI(1 + index%segmentCount), MAC: fabric.MAC(index)}
		batch.Addresses = append(batch.Addresses, fabric.Address{Key: key, Rack: 1})
	}
	store, _ := openStore(t, directory, Options{})
	requireNoError(t, store.commitAndWait(batch))
	requireNoError(t, store.db.pebble.Flush())
	requireNoError(t, store.Close())
}

func TestLoadDeliversWholeSegmentsUntilCorruption(t *testing.T) {
	const segmentCount, segmentLength = 100, 300
	directory := t.TempDir()
	writeSegments(t, directory, segmentCount, segmentLength)
	load := func() (vnis []fabric.VNI, partCount int, isIntact bool) {
		store, err := Lock(directory, Options{Logger: slog.New(slog.DiscardHandler), tuning: smallTuning})
		requireNoError(t, err)
		isIntact, err = store.Load(func(part Contents) {
			partCount++
			for _, loaded := range part.Tables {
				if vnis = append(vnis, loaded.VNI()); loaded.CountLive() != segmentLength || part.Metadata.SavedAt != 5 {
					t.Errorf("VNI %d has %d addresses and %+v", loaded.VNI(), loaded.CountLive(), part.Metadata)
				}
			}
		})
		requireNoError(t, err)
		requireNoError(t, store.Close())
		return vnis, partCount, isIntact
	}
	if vnis, partCount, isIntact := load(); !isIntact || len(vnis) != segmentCount || !slices.IsSorted(vnis) || partCount != segmentCount {
		t.Fatalf("loaded %v in %d parts; intact: %t", vnis, partCount, isIntact)
	}
	paths, err := filepath.Glob(filepath.Join(getDatabasePath(directory), "*.sst"))
	requireNoError(t, err)
	data, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	data[len(data)/2] ^= 1
	requireNoError(t, os.WriteFile(paths[0], data, 0o600))
	if vnis, _, isIntact := load(); isIntact || len(vnis) == 0 || len(vnis) == segmentCount {
		t.Errorf("loaded %d tenant segments from a damaged file, expected some; intact: %t", len(vnis), isIntact)
	}
}

func TestCompactionDiscardsDeletedAddresses(t *testing.T) {
	const addressCount = 1000
	directory := t.TempDir()
	writeSegments(t, directory, 1, addressCount)
	store, _ := openStore(t, directory, Options{})
	batch := &node.StoreBatch{}
	for index := 1; index < addressCount; index++ {
		batch.Deleted = append(batch.Deleted, fabric.Key{VNI: 1, MAC: fabric.MAC(index)})
	}
	requireNoError(t, store.commitAndWait(batch))
	requireNoError(t, store.db.pebble.Compact(t.Context(), []byte{segmentPrefix}, []byte{originPrefix}, false))
	requireNoError(t, store.Close())
	store, contents := openStore(t, directory, Options{})
	if count, obsoleteCount := len(listAddresses(contents)), store.compactor.obsoleteCount; count != 1 || obsoleteCount != 0 {
		t.Errorf("the store has %d addresses and %d obsolete versions, expected 1 and 0", count, obsoleteCount)
	}
	requireNoError(t, store.Close())
}
