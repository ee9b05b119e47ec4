package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// Commit 64697b7 wrote the store in testdata: the first 4 batches of newModel(1), two in a table file and two in the log.
func TestStoreOfFirstReleaseOpensWhole(t *testing.T) {
	const batchCount = 4
	directory, expected := t.TempDir(), newModel(1)
	requireNoError(t, os.CopyFS(directory, os.DirFS("testdata/first-release")))
	for range batchCount {
		expected.generateBatch()
	}
	store, contents := openStore(t, directory, Options{})
	expected.checkContents(t, contents, batchCount)
	expected.commitBatches(t, store, 1)
	requireNoError(t, store.Close())
	expected.checkContents(t, readContents(t, directory, nil), batchCount+1)
}

// The reflector of commit 83e89df wrote this store and was killed. Half of its addresses are in a table file, and half in the log.
const releasedStore, releasedAddressCount = "testdata/83e89df", 200

func checkReleasedStore(t *testing.T, contents Contents) {
	t.Helper()
	addresses := listAddresses(contents)
	if len(addresses) != releasedAddressCount || contents.Metadata.SavedAt == 0 {
		t.Fatalf("restored %d addresses and %+v, expected %d and the metadata", len(addresses), contents.Metadata, releasedAddressCount)
	}
	for _, address := range addresses {
		index := int(address.MAC - 0x0200_0000_0000)
		if int(address.VNI) != 100+index%7 || int(address.Rack) != 1+index%2 || int(address.IP) != 0xc0a8_0001+index || address.IsWithdrawn() {
			t.Fatalf("address %d is %+v", index, address)
		}
	}
}

func TestReleasedStoreIsAdoptedAndConverted(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(releasedStore)))
	store, contents := openStore(t, directory, Options{Identity: buildIdentity()})
	checkReleasedStore(t, contents)
	addresses := listAddresses(contents)
	addresses[1].Rack, addresses[1].Sequence = 9, addresses[1].Sequence+1
	requireNoError(t, store.commitAndWait(&node.StoreBatch{Addresses: addresses[1:2], Deleted: []fabric.Key{addresses[0].Key}}))
	requireNoError(t, store.Close())
	if _, err := os.Stat(getFormatPath(directory, 1)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the directory of format 1 remains: %v", err)
	}
	if _, _, err := Open(directory, Options{Logger: slog.New(slog.DiscardHandler)}); !errors.Is(err, ErrOtherFabric) {
		t.Errorf("Open by another fabric returned %v", err)
	}
	store, contents = openStore(t, directory, Options{Identity: buildIdentity()})
	if restored := listAddresses(contents); !slices.Equal(restored, addresses[1:]) {
		t.Errorf("the %d restored addresses differ from the %d expected", len(restored), len(addresses)-1)
	}
	requireNoError(t, store.Close())
}

func TestInterruptedConversionLosesNothing(t *testing.T) {
	for writeCount, isConverted := int64(0), false; !isConverted; writeCount++ {
		disk, options := newFaultyDisk()
		requireNoError(t, createDirectory(disk.memory, "/data/format-1"))
		_, err := vfs.Clone(vfs.Default, disk.memory, releasedStore, "/data", vfs.CloneSync)
		requireNoError(t, err)
		disk.remainingWrites.Store(writeCount)
		store, contents := openStore(t, "/data", options)
		checkReleasedStore(t, contents)
		batch := &node.StoreBatch{Metadata: contents.Metadata}
		isConverted = store.commitAndWait(batch) == nil
		checkReleasedStore(t, readContents(t, "/data", disk.memory.CrashClone(vfs.CrashCloneCfg{})))
		disk.remainingWrites.Store(unlimitedWrites)
		// A background write may have failed too, after the commit.
		if store.commitAndWait(batch) != nil {
			requireNoError(t, store.commitAndWait(batch))
		}
		requireNoError(t, store.Close())
		checkReleasedStore(t, readContents(t, "/data", disk.memory))
	}
}

func TestStoreKeepsTheLastTimeOfAnEarlierRelease(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		directory := t.TempDir()
		requireNoError(t, os.CopyFS(directory, os.DirFS(releasedStore)))
		savedAt := readContents(t, directory, nil).Metadata.SavedAt
		expected := savedAt
		if isBackup {
			expected = 0
			requireNoError(t, os.WriteFile(filepath.Join(getFormatPath(directory, 1), restoredFileName), encodeRestoredFile(savedAt), 0o600))
		}
		for startCount := range 3 {
			store, contents := openStore(t, directory, Options{})
			if contents.Metadata.UnloggedUntil != expected {
				t.Errorf("IsBackup %t, start %d: UnloggedUntil is %d, expected %d", isBackup, startCount, contents.Metadata.UnloggedUntil, expected)
			}
			requireNoError(t, store.commitAndWait(&node.StoreBatch{Metadata: node.StoreMetadata{SavedAt: contents.Metadata.SavedAt + 1}}))
			requireNoError(t, store.Close())
		}
	}
}
