package store

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

// smallMemTable makes a few commits cause log rotations, flushes and compactions.
const smallMemTable = 32 << 10

// smallTuning also splits the scan of a model's table into parts.
var smallTuning = tuning{memTableSize: smallMemTable, partLength: 50}

type testStore struct {
	*Store
	results chan error
}

func openStore(tb testing.TB, directory string, options Options) (testStore, Contents) {
	tb.Helper()
	results := make(chan error, 1)
	options.OnCommit = func(err error) { results <- err }
	options.Logger = slog.New(slog.DiscardHandler)
	store, contents, err := Open(directory, options)
	if err != nil {
		tb.Fatalf("Open: %v", err)
	}
	return testStore{store, results}, contents
}

func (store testStore) commitAndWait(batch *node.StoreBatch) error {
	store.Commit(batch)
	return <-store.results
}

func readContents(t *testing.T, directory string, disk vfs.FS) Contents {
	t.Helper()
	store, contents := openStore(t, directory, Options{FS: disk, tuning: tuning{partLength: smallTuning.partLength}})
	requireNoError(t, store.Close())
	return contents
}

// listAddresses returns the records of contents in key order.
func listAddresses(contents Contents) (addresses []fabric.Address) {
	for _, loaded := range contents.Tables {
		addresses, _ = new(table.Difference).AppendNext(&loaded, addresses, math.MaxInt)
	}
	slices.SortFunc(addresses, func(left, right fabric.Address) int { return left.Compare(right.Key) })
	return addresses
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// model generates batches, and holds the expected table after each. SavedAt is the batch's number.
type model struct {
	random *rand.Rand
	tables []map[fabric.Key]fabric.Address
}

func newModel(seed uint64) *model {
	return &model{random: rand.New(rand.NewPCG(seed, 0)), tables: []map[fabric.Key]fabric.Address{{}}}
}

func (expected *model) getBatchCount() int { return len(expected.tables) - 1 }

func (expected *model) generateBatch() *node.StoreBatch {
	random, number := expected.random, fabric.Timestamp(len(expected.tables))
	batch := &node.StoreBatch{
		Clear:    random.IntN(25) == 0,
		Metadata: node.StoreMetadata{SavedAt: number, Retention: node.Retention{VerifiedAt: 2 * number, Watermark: -number}},
	}
	table := maps.Clone(expected.tables[number-1])
	if batch.Clear {
		clear(table)
	}
	for _, index := range random.Perm(1000)[:100] {
		key := fabric.Key{VNI: fabric.MaxVNI - fabric.VNI(index%7), MAC: 0x02ff_0000_0000 + fabric.MAC(index)}
		if random.IntN(5) == 0 {
			batch.Deleted = append(batch.Deleted, key)
			delete(table, key)
			continue
		}
		table[key] = fabric.Address{
			Key: key, Sequence: fabric.Sequence(random.Int64()), Rack: fabric.RackID(random.IntN(3000) + 1),
			IP: fabric.IPv4(random.Uint32()), Mobility: random.Uint32N(100), WithdrawnAt: random.Uint32N(2),
		}
		batch.Addresses = append(batch.Addresses, table[key])
		if record := table[key]; record.IsWithdrawn() {
			// A tombstone is restored without its IP.
			record.IP = 0
			table[key] = record
		}
	}
	expected.tables = append(expected.tables, table)
	return batch
}

// buildRewrite returns the batch that replaces a lost store by the latest table.
func (expected *model) buildRewrite(metadata node.StoreMetadata) *node.StoreBatch {
	return &node.StoreBatch{Clear: true, Addresses: slices.Collect(maps.Values(expected.tables[expected.getBatchCount()])), Metadata: metadata}
}

func (expected *model) commitBatches(t *testing.T, store testStore, count int) {
	t.Helper()
	for range count {
		requireNoError(t, store.commitAndWait(expected.generateBatch()))
	}
}

// checkContents requires exactly the state after some batch whose number is at least minimum.
func (expected *model) checkContents(t *testing.T, contents Contents, minimum int) {
	t.Helper()
	number := contents.Metadata.SavedAt
	if int(number) < minimum || contents.Metadata.Retention != (node.Retention{VerifiedAt: 2 * number, Watermark: -number}) {
		t.Fatalf("restored metadata %+v, expected that of batch %d or later", contents.Metadata, minimum)
	}
	addresses := slices.SortedFunc(maps.Values(expected.tables[number]), func(left, right fabric.Address) int { return left.Compare(right.Key) })
	if restored := listAddresses(contents); !slices.Equal(restored, addresses) {
		t.Fatalf("the %d restored addresses differ from the %d after batch %d", len(restored), len(addresses), number)
	}
}

func TestPowerLossKeepsReportedCommits(t *testing.T) {
	disk, expected := newCrashableDisk(), newModel(1)
	store, _ := openStore(t, "/var/data", Options{FS: disk, tuning: smallTuning})
	for committedCount := range 60 {
		store.Commit(expected.generateBatch())
		during := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: expected.random})
		requireNoError(t, <-store.results)
		after := disk.CrashClone(vfs.CrashCloneCfg{})
		expected.checkContents(t, readContents(t, "/var/data", during), committedCount)
		expected.checkContents(t, readContents(t, "/var/data", after), committedCount+1)
	}
	requireNoError(t, store.Close())
}

// faultyDisk fails every write after the first remainingWrites.
type faultyDisk struct {
	memory          *crashableDisk
	remainingWrites atomic.Int64
}

const unlimitedWrites = 1 << 40

func newFaultyDisk() (*faultyDisk, Options) {
	disk := &faultyDisk{memory: newCrashableDisk()}
	disk.remainingWrites.Store(unlimitedWrites)
	return disk, Options{tuning: smallTuning, FS: errorfs.Wrap(disk.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Locking and creating an existing directory need no space.
		isExempt := operation.Kind == errorfs.OpLock || operation.Kind == errorfs.OpMkdirAll || operation.Kind == errorfs.OpFileClose
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !isExempt && disk.remainingWrites.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	}))}
}

func TestWriteFailureIsReportedAndRecovered(t *testing.T) {
	for failureIndex := range int64(120) {
		disk, options := newFaultyDisk()
		expected := newModel(uint64(failureIndex))
		store, _ := openStore(t, "/data", options)
		disk.remainingWrites.Store(failureIndex)
		batch := expected.generateBatch()
		for store.commitAndWait(batch) == nil {
			batch = expected.generateBatch()
		}
		// The second failure is in the recovery from the first.
		for _, writeCount := range []int64{0, failureIndex % 12} {
			disk.remainingWrites.Store(writeCount)
			if err := store.commitAndWait(batch); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) {
				t.Fatalf("write %d: commit on a full disk returned %v, expected ENOSPC", failureIndex, err)
			}
			expected.checkContents(t, readContents(t, "/data", disk.memory.CrashClone(vfs.CrashCloneCfg{})), expected.getBatchCount()-1)
		}
		disk.remainingWrites.Store(unlimitedWrites)
		requireNoError(t, store.commitAndWait(batch))
		expected.commitBatches(t, store, 1)
		expected.checkContents(t, readContents(t, "/data", disk.memory.CrashClone(vfs.CrashCloneCfg{})), expected.getBatchCount())
		requireNoError(t, store.Close())
	}
}

func TestOpenOnFullDiskRestoresContents(t *testing.T) {
	for _, batchCount := range []int{0, 10} {
		disk, options := newFaultyDisk()
		expected := newModel(2)
		requireNoError(t, createDirectory(disk.memory, "/data"))
		if batchCount > 0 {
			store, _ := openStore(t, "/data", options)
			expected.commitBatches(t, store, batchCount)
			requireNoError(t, store.Close())
		}
		disk.remainingWrites.Store(0)
		store, contents := openStore(t, "/data", options)
		expected.checkContents(t, contents, batchCount)
		batch := expected.generateBatch()
		if err := store.commitAndWait(batch); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("commit on a full disk returned %v, expected ENOSPC", err)
		}
		disk.remainingWrites.Store(unlimitedWrites)
		requireNoError(t, store.commitAndWait(batch))
		requireNoError(t, store.Close())
		expected.checkContents(t, readContents(t, "/data", disk.memory), batchCount+1)
	}
}

func TestRunningStoreThatLostCommitsAcceptsOnlyClear(t *testing.T) {
	disk, options := newFaultyDisk()
	expected := newModel(3)
	store, _ := openStore(t, "/data", options)
	expected.commitBatches(t, store, 3)
	disk.remainingWrites.Store(0)
	batch := expected.generateBatch()
	for range 2 {
		if store.commitAndWait(batch) == nil {
			t.Fatal("commit on a full disk succeeded")
		}
	}
	requireNoError(t, disk.memory.RemoveAll(getDatabasePath("/data")))
	disk.remainingWrites.Store(unlimitedWrites)
	for range 2 {
		if err := store.commitAndWait(batch); !errors.Is(err, node.ErrStoreLost) {
			t.Fatalf("commit returned %v, expected ErrStoreLost", err)
		}
	}
	expected.checkContents(t, readContents(t, "/data", disk.memory.CrashClone(vfs.CrashCloneCfg{})), 0)
	requireNoError(t, store.commitAndWait(expected.buildRewrite(batch.Metadata)))
	expected.commitBatches(t, store, 1)
	requireNoError(t, store.Close())
	expected.checkContents(t, readContents(t, "/data", disk.memory), expected.getBatchCount())
	if _, err := disk.memory.Stat("/data/" + corruptDirectory); err != nil {
		t.Errorf("the corrupt database was not kept: %v", err)
	}
}

func TestDamagedFileNeverGivesPartialTable(t *testing.T) {
	original, expected := t.TempDir(), newModel(4)
	store, _ := openStore(t, original, Options{tuning: smallTuning})
	expected.commitBatches(t, store, 14)
	requireNoError(t, store.Close())
	files, err := os.ReadDir(getDatabasePath(original))
	requireNoError(t, err)

	damages := map[string]func(data []byte) []byte{
		"delete":   func([]byte) []byte { return nil },
		"empty":    func(data []byte) []byte { return data[:0] },
		"truncate": func(data []byte) []byte { return data[:len(data)*9/10] },
		"flip":     func(data []byte) []byte { data[len(data)/3] ^= 0x10; return data },
	}
	for _, file := range files {
		for name, damage := range damages {
			data, err := os.ReadFile(filepath.Join(getDatabasePath(original), file.Name()))
			requireNoError(t, err)
			if len(data) == 0 && name != "delete" {
				continue
			}
			t.Run(file.Name()+"/"+name, func(t *testing.T) {
				directory := t.TempDir()
				requireNoError(t, os.CopyFS(directory, os.DirFS(original)))
				path := filepath.Join(getDatabasePath(directory), file.Name())
				requireNoError(t, os.Remove(path))
				if damaged := damage(data); damaged != nil {
					requireNoError(t, os.WriteFile(path, damaged, 0o600))
				}
				store, contents := openStore(t, directory, Options{})
				expected.checkContents(t, contents, 0)
				if _, err := os.Stat(filepath.Join(directory, corruptDirectory)); err != nil && contents.Metadata.SavedAt != 14 {
					t.Errorf("the corrupt database was not set aside: %v", err)
				}
				requireNoError(t, store.commitAndWait(&node.StoreBatch{Metadata: contents.Metadata}))
				requireNoError(t, store.Close())
				expected.checkContents(t, readContents(t, directory, nil), int(contents.Metadata.SavedAt))
			})
		}
	}
}

func TestOpenRefusesUnusableDirectory(t *testing.T) {
	options := Options{Logger: slog.New(slog.DiscardHandler)}
	directory := t.TempDir()
	store, _ := openStore(t, directory, options)
	if _, _, err := Open(directory, options); err == nil || !strings.Contains(err.Error(), "another reflector") {
		t.Errorf("Open of a locked directory returned %v", err)
	}
	requireNoError(t, store.Close())
	requireNoError(t, os.Mkdir(filepath.Join(directory, "format-3"), 0o700))
	if _, _, err := Open(directory, options); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("Open of a newer format returned %v", err)
	}
}

func TestSnapshotHoldsEarlierCommitsOnly(t *testing.T) {
	expected, snapshot := newModel(5), filepath.Join(t.TempDir(), "old")
	store, _ := openStore(t, t.TempDir(), Options{tuning: smallTuning})
	expected.commitBatches(t, store, 10)
	requireNoError(t, store.Snapshot(snapshot))
	if store.Snapshot(snapshot) == nil {
		t.Error("Snapshot overwrote an existing snapshot")
	}
	expected.commitBatches(t, store, 30)
	requireNoError(t, store.Close())
	contents := readContents(t, snapshot, nil)
	expected.checkContents(t, contents, 10)
	if contents.Metadata.SavedAt != 10 {
		t.Errorf("snapshot holds batch %d, expected 10", contents.Metadata.SavedAt)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(appendSegmentKey(nil, 1), appendDeletion(appendChange(nil, &fabric.Address{Rack: 3}), 0))
	f.Add(appendSegmentKey(nil, 1), appendChange(appendChange(nil, &fabric.Address{Rack: 3, Revision: 4}), &fabric.Address{Key: fabric.Key{MAC: 5}, Rack: 6}))
	f.Add(encodeMetadataKey(1), encodeMetadataValue(node.StoreMetadata{SavedAt: 2}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if vni, err := decodeSegmentKey(key); err == nil && !slices.Equal(appendSegmentKey(nil, vni), key) {
			t.Errorf("VNI %d does not encode to its input", vni)
		}
		if merger, err := newSegmentMerger(new(atomic.Int64)).Merge(key, value); err == nil {
			merged, _, err := merger.Finish(true)
			requireNoError(t, err)
			for change := range splitChanges(merged) {
				address := decodeChange(0, change)
				// The decoder ignores the MAC and the padding of a revision, and zero is none.
				expected := slices.Clone(change[:changeSize])
				if len(change) > changeSize {
					if revision := change[changeSize+changeHeaderSize:][:8]; !bytes.Equal(revision, make([]byte, 8)) {
						expected = slices.Concat(expected, []byte{revisionFlag}, change[1:changeHeaderSize], revision, make([]byte, addressValueSize-8))
					}
				}
				if !bytes.Equal(appendChange(nil, &address), expected) || !bytes.Contains(value, change) {
					t.Errorf("address %+v does not encode to its input", address)
				}
			}
		}
		if number, metadata, err := decodeMetadata(key, value); err == nil &&
			(!slices.Equal(encodeMetadataKey(number)[1:], key[1:]) || !slices.Equal(encodeMetadataValue(metadata), value)) {
			t.Errorf("metadata %+v does not encode to its input", metadata)
		}
	})
}
