package store

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestRevisionFollowsLatestChange(t *testing.T) {
	directory := t.TempDir()
	// Each round gives every MAC the next revision of the list, so each is added, replaced and removed.
	revisions := []fabric.Timestamp{0, 7, 1 << 62}
	for round := range revisions {
		batch := &node.StoreBatch{}
		for index := range revisions {
			key := fabric.Key{VNI: 1, MAC: fabric.MAC(index + 1)}
			batch.Addresses = append(batch.Addresses, fabric.Address{Key: key, Sequence: 1, Revision: revisions[(round+index)%len(revisions)], Rack: 1})
		}
		store, _ := openStore(t, directory, Options{})
		requireNoError(t, store.commitAndWait(batch))
		requireNoError(t, store.db.pebble.Compact(t.Context(), []byte{segmentPrefix}, []byte{originPrefix}, false))
		requireNoError(t, store.Close())
		store, contents := openStore(t, directory, Options{})
		requireNoError(t, store.Close())
		actual := listAddresses(contents)
		slices.SortFunc(actual, func(left, right fabric.Address) int { return left.Compare(right.Key) })
		if !slices.Equal(actual, batch.Addresses) {
			t.Errorf("round %d restored %+v, expected %+v", round, actual, batch.Addresses)
		}
	}
}
