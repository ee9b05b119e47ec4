package vmstore_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bilvane.example/evpn/internal/agent/agenttest"
	"bilvane.example/evpn/internal/agent/vmstore"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, disk vmstore.Disk) (*vmstore.Store, map[string][]byte) {
	t.Helper()
	contents, err := vmstore.Read(disk)
	requireNoError(t, err)
	return vmstore.Open(disk, contents, slog.New(slog.DiscardHandler)), contents.Records
}

func expectValue(t *testing.T, disk vmstore.Disk, key, expected string) {
	t.Helper()
	if contents, err := vmstore.Read(disk); err != nil || string(contents.Records[key]) != expected {
		t.Fatalf("%s is %q with error %v, expected %q", key, contents.Records[key], err, expected)
	}
}

// runWithStore calls test with a store in which "key" is "old".
func runWithStore(t *testing.T, test func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store)) {
	synctest.Test(t, func(t *testing.T) {
		disk := &agenttest.Disk{}
		defer disk.SetFault(agenttest.Healthy, 0)
		store, _ := openStore(t, disk.Open())
		defer store.Close()
		requireNoError(t, store.Commit("key", []byte("old")))
		test(t, disk, store)
	})
}

func TestFailedCommitChangesNothing(t *testing.T) {
	for fault := agenttest.ReadOnly; fault < agenttest.DiskFaultCount; fault++ {
		for healthyWriteCount := range 2 {
			t.Run(fmt.Sprint(fault, " after ", healthyWriteCount), func(t *testing.T) {
				runWithStore(t, func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store) {
					disk.SetFault(fault, healthyWriteCount)
					startedAt := time.Now()
					if err := store.Commit("key", []byte("new")); err == nil || time.Since(startedAt) > vmstore.Timeout {
						t.Fatalf("Commit returned %v after %v, expected an error within %v", err, time.Since(startedAt), vmstore.Timeout)
					}
					synctest.Wait()
					expectValue(t, disk.Open(), "key", "old")
					disk.SetFault(agenttest.Healthy, 0)
					time.Sleep(vmstore.Timeout)
					expectValue(t, disk.Open(), "key", "old")
				})
			})
		}
	}
}

func TestAbandonedCommitIsNeverWrittenToSecondFile(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store) {
		disk.SetFault(agenttest.StalledSync, 0)
		if err := store.Commit("key", []byte("new")); !errors.Is(err, vmstore.ErrStalled) {
			t.Fatalf("Commit returned %v, expected %v", err, vmstore.ErrStalled)
		}
		// The stalled write ends, and the next one is the last.
		disk.SetFault(agenttest.ReadOnly, 1)
		synctest.Wait()
		expectValue(t, disk.Open(), "key", "old")
	})
}

func TestStalledStoreFailsAtOnceAndKeepsPuts(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store) {
		disk.SetFault(agenttest.Frozen, 0)
		store.Put("key", []byte("new"))
		time.Sleep(vmstore.Timeout)
		startedAt := time.Now()
		if err := store.Flush(t.Context(), "key"); !errors.Is(err, vmstore.ErrStalled) || time.Since(startedAt) > 0 {
			t.Errorf("Flush returned %v after %v, expected %v at once", err, time.Since(startedAt), vmstore.ErrStalled)
		}
		requireNoError(t, store.Flush(t.Context(), "other"))
		disk.SetFault(agenttest.Healthy, 0)
		synctest.Wait()
		expectValue(t, disk.Open(), "key", "new")
	})
}

func TestFullDiskRefusesOnlyNewRecords(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store) {
		disk.SetFault(agenttest.Full, 0)
		count, value := 0, strings.Repeat("x", 500)
		var err error
		for ; err == nil; count++ {
			err = store.Commit(fmt.Sprint(count), []byte(value))
		}
		if !errors.Is(err, syscall.ENOSPC) || count < 50 {
			t.Fatalf("Commit %d returned %v, expected %v after 50 or more", count, err, syscall.ENOSPC)
		}
		for index := range count - 1 {
			requireNoError(t, store.Commit(fmt.Sprint(index), []byte(value+value[:250])))
		}
		requireNoError(t, store.Commit("key", nil))
		expectValue(t, disk.Open(), "key", "")
	})
}

func TestOneDamagedFileLosesNothing(t *testing.T) {
	damages := map[string]func([]byte) []byte{
		"deleted":  func([]byte) []byte { return nil },
		"snapshot": func(content []byte) []byte { return append([]byte{^content[0]}, content[1:]...) },
		"frame":    func(content []byte) []byte { return bytes.Replace(content, []byte("old"), []byte("odd"), 1) },
	}
	for name, damage := range damages {
		for file := range vmstore.FileIndex(2) {
			t.Run(fmt.Sprint(name, file), func(t *testing.T) {
				runWithStore(t, func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store) {
					requireNoError(t, store.Commit("key", []byte("new")))
					disk.EditFile(file, damage)
					expectValue(t, disk.Open(), "key", "new")
				})
			})
		}
	}
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, _ *vmstore.Store) {
		disk.EditFile(0, damages["snapshot"])
		disk.EditFile(1, damages["snapshot"])
		if _, err := vmstore.Read(disk.Open()); !errors.Is(err, vmstore.ErrDamaged) {
			t.Errorf("Read returned %v, expected %v", err, vmstore.ErrDamaged)
		}
	})
}

func TestIdleStoreReplacesDeletedFiles(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, _ *vmstore.Store) {
		for file := range vmstore.FileIndex(2) {
			disk.EditFile(file, func([]byte) []byte { return nil })
		}
		time.Sleep(vmstore.Timeout)
		expectValue(t, disk.Open(), "key", "old")
	})
}

func TestStoreWithoutRecordsDiffersFromNone(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store) {
		requireNoError(t, store.Commit("key", nil))
		if contents, err := vmstore.Read(disk.Open()); err != nil || contents.Records == nil || len(contents.Records) > 0 {
			t.Errorf("Read returned %#v and %v, expected an empty map", contents.Records, err)
		}
	})
}

// 0.4 leaves the bytes after its snapshot, which has no store ID.
func TestEmptySnapshotOfReleaseOpens(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, _ *vmstore.Store) {
		for file := range vmstore.FileIndex(2) {
			disk.EditFile(file, func(content []byte) []byte {
				clear(content[4:8])
				binary.BigEndian.PutUint64(content[8:], binary.BigEndian.Uint64(content[8:])+1)
				binary.BigEndian.PutUint32(content, crc32.Checksum(content[4:16], crc32.MakeTable(crc32.Castagnoli)))
				return content
			})
		}
		expectValue(t, disk.Open(), "key", "")
	})
}

func TestLaterCopyIsNotOverwritten(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runWithStore(t, func(t *testing.T, current *agenttest.Disk, running *vmstore.Store) {
			hidden := &agenttest.Disk{}
			if hidden.ReplaceFiles(current.CopyFiles()); isRestarted {
				current = &agenttest.Disk{}
				current.ReplaceFiles(hidden.CopyFiles())
				running, _ = openStore(t, current.Open())
				defer running.Close()
			}
			requireNoError(t, errors.Join(running.Commit("key", []byte("later")), running.Commit("key", []byte("latest"))))
			outdated, _ := openStore(t, hidden.Open())
			defer outdated.Close()
			requireNoError(t, outdated.Commit("other", []byte("1")))
			if hidden.ReplaceFiles(current.CopyFiles()); outdated.Commit("other", []byte("2")) == nil {
				t.Error("Commit has succeeded on a later copy")
			}
			expectValue(t, hidden.Open(), "key", "latest")
		})
	}
}

func TestFailedCallLeavesTheOthersOfItsBatch(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store) {
		// The first stall joins a Put and a Commit in one batch, and the second outlasts the Commit.
		disk.SetFault(agenttest.StalledSync, 1)
		store.Put("first", []byte("1"))
		synctest.Wait()
		store.Put("other", []byte("kept"))
		time.AfterFunc(time.Second, func() { disk.SetFault(agenttest.StalledSync, 0) })
		if err := store.Commit("key", []byte("new")); !errors.Is(err, vmstore.ErrStalled) {
			t.Fatalf("Commit returned %v, expected %v", err, vmstore.ErrStalled)
		}
		disk.SetFault(agenttest.Healthy, 0)
		synctest.Wait()
		expectValue(t, disk.Open(), "other", "kept")
		expectValue(t, disk.Open(), "key", "old")
	})
}

func TestDirectoryIsLockedAndRecreated(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	requireNoError(t, os.Mkdir(path, 0o700))
	directory, err := vmstore.OpenDirectory(path)
	requireNoError(t, err)
	store, _ := openStore(t, directory)
	defer store.Close()
	requireNoError(t, store.Commit("key", []byte("old")))
	if _, err := vmstore.OpenDirectory(path); !errors.Is(err, vmstore.ErrLocked) {
		t.Errorf("OpenDirectory returned %v, expected %v", err, vmstore.ErrLocked)
	}
	requireNoError(t, os.RemoveAll(path))
	store.Put("other", []byte("new"))
	requireNoError(t, store.Flush(t.Context()))
	expectValue(t, directory, "key", "old")
	expectValue(t, directory, "other", "new")
}

func TestLateStoreIsNotOverwritten(t *testing.T) {
	runWithStore(t, func(t *testing.T, late *agenttest.Disk, _ *vmstore.Store) {
		disk := &agenttest.Disk{}
		store, _ := openStore(t, disk.Open())
		defer store.Close()
		requireNoError(t, store.Commit("key", []byte("other")))
		disk.ReplaceFiles(late.CopyFiles())
		if store.Commit("key", []byte("new")) == nil || store.CheckReadable() == nil {
			t.Error("Commit or CheckReadable has succeeded on the disk of another store")
		}
		expectValue(t, disk.Open(), "key", "old")
	})
}

func TestCheckReadableRequiresEveryConfirmedRecord(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *agenttest.Disk, store *vmstore.Store) {
		earlier := disk.CopyFiles()
		requireNoError(t, store.Commit("key", []byte("new")))
		disk.SetFault(agenttest.ReadOnly, 0)
		store.Put("other", []byte("unconfirmed"))
		requireNoError(t, store.CheckReadable())
		if disk.ReplaceFiles(earlier); !errors.Is(store.CheckReadable(), vmstore.ErrChanged) {
			t.Errorf("CheckReadable returned %v on an outdated, read-only disk, expected %v", store.CheckReadable(), vmstore.ErrChanged)
		}
		disk.SetFault(agenttest.Healthy, 0)
		requireNoError(t, store.CheckReadable())
		expectValue(t, disk.Open(), "key", "new")
	})
}

// The files of 0.4 have no end marks.
func TestDamageInReleasedFilesIsRepairedOrReported(t *testing.T) {
	var files [2][]byte
	for index := range files {
		content, err := os.ReadFile(fmt.Sprintf("../testdata/releases/2e9e2cc1/store/vms-%d.log", index+1))
		requireNoError(t, err)
		files[index] = content
	}
	readWithDamage := func(offsets [2]int) (vmstore.Contents, error) {
		disk := &agenttest.Disk{}
		disk.ReplaceFiles(files)
		for file, offset := range offsets {
			disk.EditFile(vmstore.FileIndex(file), func(content []byte) []byte {
				content[offset] ^= 0x10
				return content
			})
		}
		return vmstore.Read(disk.Open())
	}
	unused := len(files[0]) - 1
	expected, err := readWithDamage([2]int{unused, unused})
	requireNoError(t, err)
	for offset, size := 0, len(bytes.TrimRight(files[1], "\x00")); offset < size; offset += 7 {
		for _, offsets := range [][2]int{{offset, unused}, {unused, offset}, {offset, offset}, {offset, size - 1 - offset}} {
			actual, err := readWithDamage(offsets)
			isReported := errors.Is(err, vmstore.ErrDamaged) && !slices.Contains(offsets[:], unused)
			if !isReported && (err != nil || !maps.EqualFunc(actual.Records, expected.Records, bytes.Equal)) {
				t.Fatalf("damage at %v gives %d records and the error %v, expected the %d original ones", offsets, len(actual.Records), err, len(expected.Records))
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\xff\xff\xff\xff\x00\x00\x00\x00\x00\x00\x00\x01key value\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		disk := &agenttest.Disk{}
		disk.EditFile(1, func([]byte) []byte { return content })
		if contents, err := vmstore.Read(disk.Open()); contents.Records == nil && err == nil && !bytes.HasPrefix(content, []byte("new store\n")) && len(bytes.Trim(content, "\x00")) > 0 {
			t.Errorf("Read has taken %q for an unused file", content)
		}
	})
}

func BenchmarkCommit(b *testing.B) {
	directory, err := vmstore.OpenDirectory(b.TempDir())
	requireNoError(b, err)
	store, _ := openStore(b, directory)
	defer store.Close()
	for index := 0; b.Loop(); index++ {
		if err := store.Commit("key", fmt.Appendf(nil, "%0300d", index)); err != nil {
			b.Fatal(err)
		}
	}
}
