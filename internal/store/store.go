// Package store keeps a reflector's addresses on disk, in Pebble.
//
// A data directory holds LOCK, the database in format-1/, and the last corrupt database in corrupt/.
// Open returns exactly the state after some commit, or an empty state: never a partial table.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
)

const (
	// formatVersion is in the name of the database's directory, so that it cannot be torn and is
	// known before Pebble touches a file.
	formatVersion       = 1
	formatPrefix        = "format-"
	corruptDirectory    = "corrupt"
	defaultMemTableSize = 16 << 20
)

var (
	// ErrCorrupt marks an error that is attributed to the stored data.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrNewerFormat means that a later release wrote the data directory.
	ErrNewerFormat = errors.New("store has a newer format")
	errClosed      = errors.New("store is closed")
)

// Options configures a Store.
type Options struct {
	// OnCommit receives the result of each Commit, on the store's goroutine.
	OnCommit func(error)
	Logger   *slog.Logger
	// BeforeSync, if set, runs before each fsync, on any goroutine. A lab uses it to delay or fail it.
	BeforeSync func() error
	// FS defaults to the operating system's.
	FS           vfs.FS
	memTableSize uint64
}

// Contents is what Open found on disk.
type Contents struct {
	// Tables holds every address, in ascending order of VNI.
	Tables   []table.Segment
	Bindings []fabric.Binding
	Metadata node.StoreMetadata
}

// Store implements node.Store.
type Store struct {
	options   Options
	directory string
	lock      io.Closer
	// commits has room for the one commit that may be in progress.
	commits   chan *node.StoreBatch
	snapshots chan snapshotRequest
	stop      chan struct{}
	stopped   chan struct{}

	// The store's goroutine owns the remaining fields.

	// db is nil from a disk failure until a commit reopens it.
	db *database
	// commitNumber is that of the last commit that was restored or reported as durable.
	commitNumber uint64
	// corruption is set from the loss of committed data until a batch with Clear replaces the database.
	corruption error
}

type snapshotRequest struct {
	directory string
	result    chan error
}

// Open locks directory, creating it if needed, and reads it. A corrupt database is set aside, and
// the result is then empty. A full disk is not an error: commits fail until it has space.
func Open(directory string, options Options) (*Store, Contents, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.memTableSize = cmp.Or(options.memTableSize, defaultMemTableSize)
	store := &Store{
		options:   options,
		directory: filepath.Clean(directory),
		commits:   make(chan *node.StoreBatch, 1),
		snapshots: make(chan snapshotRequest),
		stop:      make(chan struct{}),
		stopped:   make(chan struct{}),
	}
	if err := store.lockDirectory(); err != nil {
		return nil, Contents{}, fmt.Errorf("open data directory %s: %w", directory, err)
	}
	contents, err := store.loadContents()
	if errors.Is(err, ErrCorrupt) {
		options.Logger.Error("starting with an empty store", "error", err, "moved_to", filepath.Join(directory, corruptDirectory))
		contents, err = Contents{}, store.quarantineDatabase()
	}
	if err != nil {
		return nil, Contents{}, errors.Join(fmt.Errorf("open data directory %s: %w", directory, err), store.lock.Close())
	}
	go store.serveRequests()
	return store, contents, nil
}

func getDatabasePath(directory string) string {
	return filepath.Join(directory, formatPrefix+strconv.Itoa(formatVersion))
}

func (store *Store) lockDirectory() error {
	disk := store.options.FS
	if err := createDirectory(disk, store.directory); err != nil {
		return err
	}
	names, err := disk.List(store.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, formatPrefix)
		if version, err := strconv.Atoi(suffix); hasPrefix && err == nil && version > formatVersion {
			return fmt.Errorf("%w: found version %d, this release reads version %d", ErrNewerFormat, version, formatVersion)
		}
	}
	if store.lock, err = disk.Lock(filepath.Join(store.directory, "LOCK")); err != nil {
		return fmt.Errorf("lock failed (is another reflector using it?): %w", err)
	}
	return nil
}

func (store *Store) loadContents() (Contents, error) {
	path := getDatabasePath(store.directory)
	var contents Contents
	db, err := openDatabase(path, store.options, false, &contents)
	if errors.Is(err, errWriteFailed) {
		store.options.Logger.Warn("store is not writable: commits fail until the disk recovers", "error", err)
		contents = Contents{}
		if db, err = openDatabase(path, store.options, true, &contents); errors.Is(err, pebble.ErrDBDoesNotExist) {
			return Contents{}, nil
		} else if err == nil {
			err = db.close()
		}
	} else {
		store.db = db
	}
	if err != nil {
		return Contents{}, err
	}
	store.commitNumber, contents.Metadata = db.commitNumber, db.metadata
	return contents, nil
}

// quarantineDatabase keeps only the last corrupt database, so that they cannot fill the disk.
func (store *Store) quarantineDatabase() error {
	disk, destination := store.options.FS, filepath.Join(store.directory, corruptDirectory)
	if _, err := disk.Stat(getDatabasePath(store.directory)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := disk.RemoveAll(destination); err != nil {
		return err
	}
	if err := disk.Rename(getDatabasePath(store.directory), destination); err != nil {
		return err
	}
	return syncDirectory(disk, store.directory)
}

// Commit implements node.Store.
func (store *Store) Commit(batch *node.StoreBatch) { store.commits <- batch }

// Snapshot makes directory a data directory that holds every commit reported so far.
func (store *Store) Snapshot(directory string) error {
	request := snapshotRequest{directory: directory, result: make(chan error, 1)}
	select {
	case store.snapshots <- request:
		return <-request.result
	case <-store.stopped:
		return errClosed
	}
}

// Close waits for the commit that is being written and releases the directory. A commit that has
// not started may be dropped without a result.
func (store *Store) Close() error {
	close(store.stop)
	<-store.stopped
	return errors.Join(store.closeDatabase(), store.lock.Close())
}

func (store *Store) serveRequests() {
	defer close(store.stopped)
	for {
		var hasFailed chan struct{}
		if store.db != nil {
			hasFailed = store.db.disk.hasFailed
		}
		select {
		case batch := <-store.commits:
			store.options.OnCommit(store.writeBatch(batch))
		case request := <-store.snapshots:
			request.result <- store.writeSnapshot(request.directory)
		case <-hasFailed:
			store.discardFailedDatabase()
		case <-store.stop:
			return
		}
	}
}

func (store *Store) closeDatabase() error {
	db := store.db
	if db == nil {
		return nil
	}
	store.db = nil
	return errors.Join(db.close(), db.disk.getError())
}

func (store *Store) discardFailedDatabase() {
	if store.db != nil && store.db.disk.getError() != nil {
		store.options.Logger.Error("store failed: the next commit reopens it", "error", store.closeDatabase())
	}
}

// ensureOpen reopens the database after a failure, and verifies that it lost no commit.
func (store *Store) ensureOpen() error {
	store.discardFailedDatabase()
	if store.db != nil || store.corruption != nil {
		return store.corruption
	}
	db, err := openDatabase(getDatabasePath(store.directory), store.options, false, nil)
	if err == nil && db.commitNumber < store.commitNumber {
		err = errors.Join(fmt.Errorf("%w: found commit %d, expected %d", ErrCorrupt, db.commitNumber, store.commitNumber), db.close())
	}
	if errors.Is(err, ErrCorrupt) {
		store.corruption = fmt.Errorf("%w: %w", node.ErrStoreLost, err)
		return store.corruption
	}
	if err == nil {
		store.db = db
	}
	return err
}

func (store *Store) writeBatch(batch *node.StoreBatch) error {
	if store.corruption != nil && batch.Clear {
		if err := store.quarantineDatabase(); err != nil {
			return err
		}
		store.options.Logger.Error("replacing the store", "error", store.corruption, "moved_to", filepath.Join(store.directory, corruptDirectory))
		store.corruption, store.commitNumber = nil, 0
	}
	if err := store.ensureOpen(); err != nil {
		return err
	}
	if err := store.db.writeBatch(batch); err != nil {
		return err
	}
	store.commitNumber = store.db.commitNumber
	return nil
}

func (store *Store) writeSnapshot(directory string) error {
	if err := store.ensureOpen(); err != nil {
		return err
	}
	return errors.Join(store.db.pebble.Checkpoint(getDatabasePath(directory)), store.db.disk.getError())
}
