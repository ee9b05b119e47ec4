package store

import (
	"os"
	"testing"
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
