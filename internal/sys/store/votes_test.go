package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/internal/core/node"
)

func TestVotesOutlastPowerLoss(t *testing.T) {
	disk := newCrashableDisk()
	store, _ := openStore(t, "data", Options{FS: disk})
	defer store.Close()
	for _, step := range []struct {
		votes    []byte
		expected string
	}{{[]byte("first"), "first"}, {nil, "first"}, {[]byte("second"), "second"}} {
		requireNoError(t, store.commitAndWait(&node.StoreBatch{Votes: step.votes}))
		if votes := readContents(t, "data", disk.CrashClone(vfs.CrashCloneCfg{})).Votes; string(votes) != step.expected {
			t.Errorf("the votes after a commit of %q are %q, expected %q", step.votes, votes, step.expected)
		}
	}
}

func TestSnapshotAndDamagedFileHaveNoVotes(t *testing.T) {
	directory, snapshot := t.TempDir(), filepath.Join(t.TempDir(), "snapshot")
	store, _ := openStore(t, directory, Options{})
	requireNoError(t, store.commitAndWait(&node.StoreBatch{Votes: []byte("votes"), Metadata: node.StoreMetadata{SavedAt: 7}}))
	requireNoError(t, store.Snapshot(snapshot))
	requireNoError(t, store.Close())
	requireNoError(t, os.WriteFile(filepath.Join(getDatabasePath(directory), votesFileName), []byte("votes and no checksum"), 0o600))
	for _, path := range []string{snapshot, directory} {
		if contents := readContents(t, path, vfs.Default); contents.Votes != nil || contents.Metadata.SavedAt != 7 {
			t.Errorf("%s has the votes %q and %+v, expected none and the commit", path, contents.Votes, contents.Metadata)
		}
	}
}
