package vmstore_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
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

var seedCount = flag.Int("store-seeds", 200, "number of seeds of TestStoreKeepsWhatItHasConfirmed")

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func importNothing() (map[string][]byte, error) { return nil, nil }

func openStore(t *testing.T, disk vmstore.Disk) (*vmstore.Store, map[string][]byte) {
	t.Helper()
	store, records, err := vmstore.Open(disk, importNothing, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	return store, records
}

func expectValue(t *testing.T, disk vmstore.Disk, key, expected string) {
	t.Helper()
	if records, err := vmstore.Read(disk); err != nil || string(records[key]) != expected {
		t.Fatalf("%s is %q with error %v, expected %q", key, records[key], err, expected)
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
					if fault != agenttest.StalledSync || healthyWriteCount == 0 {
						expectValue(t, disk.Open(), "key", "old")
					}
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
		if _, _, err := vmstore.Open(disk.Open(), importNothing, slog.Default()); !errors.Is(err, vmstore.ErrDamaged) {
			t.Errorf("Open returned %v, expected %v", err, vmstore.ErrDamaged)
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

func TestEmptyStoreImportsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, importCount := &agenttest.Disk{}, 0
		for range 2 {
			store, _, err := vmstore.Open(disk.Open(), func() (map[string][]byte, error) {
				importCount++
				return map[string][]byte{"key": []byte("imported")}, nil
			}, slog.Default())
			requireNoError(t, errors.Join(err, store.Commit("key", nil)))
			store.Close()
		}
		if expectValue(t, disk.Open(), "key", ""); importCount != 1 {
			t.Errorf("importCount is %d, expected 1", importCount)
		}
	})
}

// A crash may keep a change that was not confirmed. It must not bring back a value from before the last confirmed one.
func TestStoreKeepsWhatItHasConfirmed(t *testing.T) {
	for seed := range *seedCount {
		synctest.Test(t, func(t *testing.T) {
			random, disk, permitted := rand.New(rand.NewPCG(uint64(seed), 0)), &agenttest.Disk{}, map[string][]string{"a": {""}, "b": {""}, "c": {""}}
			defer disk.SetFault(agenttest.Healthy, 0)
			store, _ := openStore(t, disk.Open())
			defer func() {
				if store != nil {
					store.Close()
				}
			}()
			for step := range 200 {
				key, value := string(rune('a'+random.IntN(3))), fmt.Sprint(step, strings.Repeat("x", random.IntN(9000)))
				switch action := random.IntN(10); {
				case action < 2:
					disk.SetFault(agenttest.DiskFault(random.IntN(2)*random.IntN(int(agenttest.DiskFaultCount))), random.IntN(6))
				case action < 4:
					store.Close()
					if store = nil; action == 3 {
						disk.LosePower(random)
					}
					var records map[string][]byte
					store, records = openStore(t, disk.Open())
					for key, values := range permitted {
						if !slices.Contains(values, string(records[key])) {
							t.Fatalf("seed %d, step %d: %s is %.4q, expected one of %.4q", seed, step, key, records[key], values)
						}
					}
				case action < 6:
					store.Put(key, []byte(value))
					permitted[key] = append(permitted[key], value)
				case store.Commit(key, []byte(value)) == nil:
					permitted[key] = []string{value}
				default:
					permitted[key] = append(permitted[key], value)
				}
				synctest.Wait()
			}
		})
	}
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

func FuzzRead(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\xff\xff\xff\xff\x00\x00\x00\x00\x00\x00\x00\x01key value\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		disk := &agenttest.Disk{}
		disk.EditFile(1, func([]byte) []byte { return content })
		if records, err := vmstore.Read(disk.Open()); records == nil && err == nil && len(bytes.Trim(content, "\x00")) > 0 {
			t.Errorf("Read has taken %q for an unused file", content)
		}
	})
}

func BenchmarkCommit(b *testing.B) {
	directory, err := vmstore.OpenDirectory(b.TempDir())
	store, _, openErr := vmstore.Open(directory, importNothing, slog.Default())
	if err := errors.Join(err, openErr); err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	for index := 0; b.Loop(); index++ {
		if err := store.Commit("key", fmt.Appendf(nil, "%0300d", index)); err != nil {
			b.Fatal(err)
		}
	}
}
