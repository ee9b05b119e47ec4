package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// runTask calls task on the store's goroutine.
func (store *Store) runTask(task func() error) error {
	result := make(chan error, 1)
	select {
	case store.tasks <- func() { result <- task() }:
		return <-result
	case <-store.stopped:
		return errClosed
	}
}

// Snapshot makes directory a data directory that holds every commit reported so far.
func (store *Store) Snapshot(directory string) error {
	return store.runTask(func() error {
		if err := store.ensureOpen(); err != nil {
			store.reportLoss()
			return err
		}
		path := getDatabasePath(directory)
		if err := errors.Join(store.db.pebble.Checkpoint(path), store.db.disk.getError()); err != nil {
			if pebble.IsCorruptionError(err) {
				store.discardCorruptDatabase(err)
			}
			return err
		}
		return errors.Join(store.options.Identity.writeFile(store.options.FS, path), writeCommitMarker(store.options.FS, path, store.commitNumber))
	})
}

// VerifySnapshot reads every record of the result of Snapshot in directory, while commits continue. A snapshot
// has the bytes of the database, so damage to it is also reported to Options.OnLoss.
func (store *Store) VerifySnapshot(directory string) error {
	db, err := openDatabase(getDatabasePath(directory), store.options, true)
	if err == nil {
		_, err = db.scanRecords(func(Contents) {})
		if err = db.closeAfterError(err); err == nil {
			return db.close()
		}
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	return errors.Join(err, store.runTask(func() error {
		store.discardCorruptDatabase(err)
		return nil
	}))
}

func (store *Store) discardCorruptDatabase(cause error) {
	// The database is replaced, so an error of closing it does not matter.
	_ = store.closeDatabase()
	store.recordCorruption(cause)
	store.reportLoss()
}

// reportLoss reports a corruption that was found between commits. The periodic check skips a corrupt store.
func (store *Store) reportLoss() {
	if loss := store.corruption; loss != nil && store.options.OnLoss != nil {
		store.failure.Store(&loss)
		store.options.OnLoss(loss)
	}
}
