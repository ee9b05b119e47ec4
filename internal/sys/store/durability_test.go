package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func findLogFile(t *testing.T, directory string) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(getDatabasePath(directory), "*.log"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("found the write-ahead logs %v: %v", paths, err)
	}
	return paths[0]
}

func TestDamageAnywhereInLogIsReported(t *testing.T) {
	const commitCount = 20
	original := t.TempDir()
	store, _ := openStore(t, original, Options{})
	for index := range commitCount {
		address := fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(index)}, Rack: 1}
		requireNoError(t, store.commitAndWait(&node.StoreBatch{Addresses: []fabric.Address{address}}))
	}
	requireNoError(t, store.Close())
	data, err := os.ReadFile(findLogFile(t, original))
	requireNoError(t, err)
	for offset := 0; offset < len(data); offset += 61 {
		directory := t.TempDir()
		requireNoError(t, os.CopyFS(directory, os.DirFS(original)))
		data[offset] ^= 0x10
		requireNoError(t, os.WriteFile(findLogFile(t, directory), data, 0o600))
		data[offset] ^= 0x10
		count := len(listAddresses(readContents(t, directory, nil)))
		logs, _ := filepath.Glob(filepath.Join(directory, corruptDirectory, "*.log"))
		if isReported := count == 0 && len(logs) == 1; count != commitCount && !isReported {
			t.Fatalf("byte %d of %d: restored %d of %d addresses, and set aside the logs %v", offset, len(data), count, commitCount, logs)
		}
	}
}

func TestCommitFailsAfterFilesAreLost(t *testing.T) {
	for name, loseFiles := range map[string]func(directory string) error{
		"data directory deleted": os.RemoveAll,
		"data directory moved":   func(directory string) error { return os.Rename(directory, directory+".old") },
		"log deleted":            func(directory string) error { return os.Remove(findLogFile(t, directory)) },
		"replaced by a copy": func(directory string) error {
			return errors.Join(os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, expected := filepath.Join(t.TempDir(), "data"), newModel(6)
			store, _ := openStore(t, directory, Options{})
			expected.commitBatches(t, store, 3)
			requireNoError(t, loseFiles(directory))
			batch := expected.generateBatch()
			if store.commitAndWait(batch) == nil {
				t.Fatal("the commit succeeded")
			}
			if err := store.commitAndWait(batch); errors.Is(err, node.ErrStoreLost) {
				requireNoError(t, store.commitAndWait(expected.buildRewrite(batch.Metadata)))
			} else {
				requireNoError(t, err)
			}
			if _, _, err := Open(directory, store.options); err == nil {
				t.Error("the new data directory is not locked")
			}
			requireNoError(t, store.Close())
			expected.checkContents(t, readContents(t, directory, nil), 4)
		})
	}
}

func TestHungCommitIsReportedAsFailure(t *testing.T) {
	release := make(chan struct{})
	store, _ := openStore(t, t.TempDir(), Options{tuning: tuning{stallTimeout: time.Nanosecond}, BeforeSync: func() error {
		<-release
		return nil
	}})
	store.Commit(&node.StoreBatch{})
	if time.Sleep(time.Millisecond); store.GetFailure() == nil {
		t.Error("no failure is reported while the fsync hangs")
	}
	close(release)
	requireNoError(t, errors.Join(<-store.results, store.GetFailure(), store.Close()))
}
