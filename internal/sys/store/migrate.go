package store

import (
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"bilvane.example/evpn/api/fabric"
)

// Format 1 has one key per address. Its directory is renamed first, so that its release refuses the
// store from then on. The keys are converted in ascending order, and a scan reads both kinds, so a crash
// or a full disk at any point loses nothing.

func getFormatPath(directory string, version int) string {
	return filepath.Join(directory, formatPrefix+strconv.Itoa(version))
}

// renameFormat1 does nothing if the database has its current name.
func (store *Store) renameFormat1() error {
	if current := getDatabasePath(store.directory); store.databasePath != current {
		if err := store.options.FS.Rename(store.databasePath, current); err != nil {
			return err
		}
		store.databasePath = current
		return syncDirectory(store.options.FS, store.directory)
	}
	return nil
}

func (db *database) visitFormat1Addresses(visit func(*fabric.Address)) error {
	var address fabric.Address
	_, err := db.visitKeys([]byte{format1AddressPrefix}, []byte{format1AddressPrefix + 1}, func(key, value []byte) (err error) {
		if address, err = decodeFormat1Address(key, value); err == nil {
			visit(&address)
		}
		return err
	})
	return err
}

// convertFormat1 replaces the keys of format 1, in atomic batches of whole tenant segments. A write error is left in db.disk.
func (db *database) convertFormat1() error {
	var pending []fabric.Address
	commitPending := func() {
		writes := db.pebble.NewBatch()
		defer writes.Close()
		db.addChanges(writes, pending, nil)
		end := appendSegmentKey(nil, pending[len(pending)-1].VNI+1)
		end[0], pending = format1AddressPrefix, pending[:0]
		// The methods of an unindexed Pebble batch never fail.
		_ = writes.DeleteRange([]byte{format1AddressPrefix}, end, nil)
		if err := writes.Commit(pebble.Sync); err != nil {
			db.disk.recordError(err)
		}
	}
	err := db.visitFormat1Addresses(func(address *fabric.Address) {
		if len(pending) >= db.partLength && address.VNI != pending[len(pending)-1].VNI {
			commitPending()
		}
		pending = append(pending, *address)
	})
	if err != nil || len(pending) == 0 {
		return err
	}
	// The deleted keys stay on disk until the next compaction.
	db.compactor.obsoleteCount += db.compactor.liveCount
	commitPending()
	return nil
}
