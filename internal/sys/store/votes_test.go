package store

import (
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

func TestRestoredBackupHasNoVotes(t *testing.T) {
	directory := t.TempDir()
	store, _ := openStore(t, directory, Options{})
	requireNoError(t, store.commitAndWait(&node.StoreBatch{Votes: []byte("votes"), Metadata: node.StoreMetadata{SavedAt: 7}}))
	requireNoError(t, store.MarkBackup(7))
	requireNoError(t, store.Close())
	if contents := readContents(t, directory, vfs.Default); contents.Votes != nil || contents.Metadata.SavedAt != 7 {
		t.Errorf("the store has the votes %q and %+v, expected none and the commit", contents.Votes, contents.Metadata)
	}
	store, _ = openStore(t, directory, Options{})
	requireNoError(t, store.commitAndWait(&node.StoreBatch{Metadata: node.StoreMetadata{SavedAt: 8}}))
	requireNoError(t, store.Close())
	if contents := readContents(t, directory, vfs.Default); contents.Votes != nil {
		t.Errorf("the store has the votes %q after its first commit, expected none", contents.Votes)
	}
}
