// Package store keeps a reflector's addresses on disk, in Pebble.
//
// A data directory holds LOCK, the database in format-2/, the file format-03, and the last corrupt database in corrupt/.
// Open returns exactly the state after the last reported commit or a later one, or else an empty state.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// formatVersion is in the name of the database's directory, so that it cannot be torn and is
	// known before Pebble touches a file.
	formatVersion       = 2
	formatPrefix        = "format-"
	corruptDirectory    = "corrupt"
	lockFileName        = "LOCK"
	defaultMemTableSize = 16 << 20
	// defaultCheckInterval is how often an idle store looks for its files, or retries a disk that has failed.
	defaultCheckInterval = time.Second
	// defaultStallTimeout is the duration of a commit from which the disk is reported as failing. The commit continues.
	defaultStallTimeout = node.CommitStallTimeout
)

var (
	// ErrCorrupt marks an error that is attributed to the stored data.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrNewerFormat means that a later release wrote the data directory.
	ErrNewerFormat = errors.New("store has a newer format")
	// ErrStalled means that the disk has not completed an operation in time.
	ErrStalled = errors.New("the disk does not respond")
	errClosed  = errors.New("store is closed")
)

// Options configures a Store.
type Options struct {
	Identity Identity
	// OnCommit receives the result of each Commit, on the store's goroutine.
	OnCommit func(error)
	// OnLoss, if set, receives a node.ErrStoreLost that is found between commits, on the store's goroutine.
	OnLoss func(error)
	Logger *slog.Logger
	// BeforeSync, if set, runs before each fsync, on any goroutine. A lab uses it to delay or fail it.
	BeforeSync func() error
	// FS defaults to the operating system's.
	FS vfs.FS
	tuning
}

// tuning holds the constants that tests reduce.
type tuning struct {
	memTableSize                uint64
	partLength                  int
	checkInterval, stallTimeout time.Duration
}

// Contents is what is on disk, or a part of it.
type Contents struct {
	// Tables holds whole tenant segments, in ascending order of VNI.
	Tables   []table.Segment
	Bindings []fabric.Binding
	// Networks, Votes and Metadata are the same in each part.
	Networks []*vrf.Record
	Votes    []byte
	Metadata node.StoreMetadata
}

// Store implements node.Store.
type Store struct {
	options   Options
	directory string
	// commits has room for the one commit that may be in progress.
	commits chan *node.StoreBatch
	// tasks run between commits.
	tasks chan func()
	stop  chan struct{}
	// stopped is nil until Load has started the store's goroutine.
	stopped chan struct{}
	failure atomic.Pointer[error]
	// commitStartedAt is nil between commits.
	commitStartedAt atomic.Pointer[time.Time]

	// The store's goroutine owns the remaining fields.

	// lock is nil after a failure to take it again.
	lock io.Closer
	// db is nil from a disk failure until it is reopened.
	db        *database
	compactor *compactor
	// databasePath names format 1 until the first write to such a store.
	databasePath string
	// segments is the result of Load, until the database is opened for commits.
	segments segmentSet
	// commitNumber is that of the last commit that was restored or reported as durable.
	commitNumber uint64
	// metadata is that of commitNumber, and failedMetadata that of each later commit that has failed, and may be on the disk.
	metadata       node.StoreMetadata
	failedMetadata []node.StoreMetadata
	// restoredNumber is the commit that Load has read. lastNumber is the highest that this process has attempted.
	// Its numbers begin at the wall clock in nanoseconds, so no other process has them.
	restoredNumber, lastNumber uint64
	// history ends with the gap between restoredNumber and the first number of this process.
	history commitHistory
	// minNumber is the lowest for the next commit. It exceeds those of each database that was lost.
	minNumber uint64
	// corruption is set from the loss of committed data until a batch with Clear replaces the database.
	corruption error
	// isUnreadable means that a read has failed with EIO in the last attempt to open the database.
	isUnreadable bool
}

// Open is Lock followed by Load, with all parts joined.
func Open(directory string, options Options) (*Store, Contents, error) {
	store, err := Lock(directory, options)
	if err != nil {
		return nil, Contents{}, err
	}
	var contents Contents
	isIntact, err := store.Load(func(part Contents) {
		contents = Contents{append(contents.Tables, part.Tables...), append(contents.Bindings, part.Bindings...), part.Networks, part.Votes, part.Metadata}
	})
	if err != nil {
		return nil, Contents{}, errors.Join(err, store.Close())
	}
	if !isIntact {
		contents = Contents{}
	}
	return store, contents, nil
}

// Lock takes directory, creating it if needed. It refuses the store of another fabric or of a later
// release, and then changes nothing. It reads no record. Commits wait until Load has returned.
func Lock(directory string, options Options) (*Store, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.tuning = tuning{
		memTableSize: cmp.Or(options.memTableSize, defaultMemTableSize),
		partLength:   cmp.Or(options.partLength, defaultPartLength), checkInterval: cmp.Or(options.checkInterval, defaultCheckInterval),
		stallTimeout: cmp.Or(options.stallTimeout, defaultStallTimeout),
	}
	store := &Store{
		options:   options,
		directory: filepath.Clean(directory),
		commits:   make(chan *node.StoreBatch, 1),
		tasks:     make(chan func()),
		stop:      make(chan struct{}),
		compactor: newCompactor(options.memTableSize),
	}
	err := store.lockDirectory()
	if err == nil {
		// Load sets a corrupt database aside.
		if err = options.Identity.checkStore(options.FS, store.databasePath); err == nil || errors.Is(err, ErrCorrupt) {
			return store, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("open data directory %s: %w", directory, err), store.unlockDirectory())
}

// Load reads the store without writing to it, so a full or slow disk does not delay it. It calls deliver
// on the caller's goroutine with whole tenant segments in ascending order, then with the bindings. Each part has the metadata.
//
// If the database is corrupt, Load sets it aside and the store is empty. isIntact is then false: the parts
// so far are records of one commit, but others are missing, and the metadata does not describe them.
// Load may be called once, and not concurrently with Snapshot or Close.
func (store *Store) Load(deliver func(part Contents)) (isIntact bool, err error) {
	if err = store.readDatabase(deliver); errors.Is(err, syscall.EIO) {
		return false, fmt.Errorf("read data directory %s: %w; if the I/O error persists, move %s away to start with an empty store", store.directory, err, store.databasePath)
	}
	if isIntact = err == nil; errors.Is(err, ErrCorrupt) {
		store.options.Logger.Error("starting with an empty store", "error", err, "moved_to", filepath.Join(store.directory, corruptDirectory))
		err = store.quarantineDatabase()
	}
	if err != nil {
		return false, fmt.Errorf("read data directory %s: %w", store.directory, err)
	}
	if store.segments == nil {
		store.segments = segmentSet{}
	}
	firstNumber := max(store.restoredNumber+1, uint64(max(0, time.Now().UnixNano())))
	store.minNumber, store.lastNumber = firstNumber, firstNumber-1
	store.history = store.history.appendGap(commitGap{store.restoredNumber, firstNumber})
	store.stopped = make(chan struct{})
	go store.serveRequests()
	return isIntact, nil
}

// GetFailure returns why the store cannot commit, or nil. It is safe from any goroutine.
func (store *Store) GetFailure() error {
	if startedAt := store.commitStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > store.options.stallTimeout {
		return fmt.Errorf("a commit has not finished after %v", store.options.stallTimeout)
	}
	if failure := store.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func getDatabasePath(directory string) string { return getFormatPath(directory, formatVersion) }

// GetDatabasePath returns the subdirectory that holds the store's data. It exists at the latest after Load.
func (store *Store) GetDatabasePath() string { return getDatabasePath(store.directory) }

func (store *Store) lockDirectory() error {
	disk := store.options.FS
	if err := createDirectory(disk, store.directory); err != nil {
		return err
	}
	path, err := findDatabase(disk, store.directory)
	if err != nil {
		return err
	}
	store.databasePath = path
	store.lock, err = acquireLock(disk, store.directory)
	return err
}

func (store *Store) unlockDirectory() error {
	lock := store.lock
	if store.lock = nil; lock == nil {
		return nil
	}
	return lock.Close()
}

func (store *Store) readDatabase(deliver func(part Contents)) error {
	// Pebble reports a missing directory without ErrDBDoesNotExist.
	if _, err := store.options.FS.Stat(store.databasePath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	db, err := openDatabase(store.databasePath, store.options, true)
	if errors.Is(err, pebble.ErrDBDoesNotExist) && !errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	if db.metadata.IsBackup, err = isMarkedBackup(store.options.FS, store.databasePath, db.metadata.SavedAt); err != nil {
		return db.closeAfterError(err)
	}
	history, err := readHistory(store.options.FS, store.databasePath)
	if err == nil {
		db.metadata.UnloggedUntil, err = readUnloggedUntil(store.options.FS, store.directory, db.metadata)
	}
	if err != nil {
		return db.closeAfterError(err)
	}
	if db.metadata.IsBackup && len(history) == 0 {
		// It has the number of the reflector that made it, and includes no earlier commit of this one.
		history = commitHistory{{0, db.commitNumber}}
	}
	summary, err := db.scanRecords(deliver)
	if err := db.closeAfterError(err); err != nil {
		return err
	}
	store.commitNumber, store.compactor.versionCounts, store.segments = db.commitNumber, summary.versionCounts, summary.segments
	store.metadata, store.restoredNumber, store.history = db.metadata, db.commitNumber, history
	return db.close()
}

// quarantineDatabase keeps only the last corrupt database, so that they cannot fill the disk.
func (store *Store) quarantineDatabase() error {
	disk, destination := store.options.FS, filepath.Join(store.directory, corruptDirectory)
	if _, err := disk.Stat(store.databasePath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := disk.RemoveAll(destination); err != nil {
		return err
	}
	if err := disk.Rename(store.databasePath, destination); err != nil {
		return err
	}
	store.databasePath = getDatabasePath(store.directory)
	return syncDirectory(disk, store.directory)
}

// Commit implements node.Store.
func (store *Store) Commit(batch *node.StoreBatch) {
	store.commitStartedAt.Store(new(time.Now()))
	store.commits <- batch
}

// Close waits for the commit that is being written, unless that stalls, and releases the directory. A commit that has
// not started may be dropped without a result.
func (store *Store) Close() error {
	close(store.stop)
	result := make(chan error, 1)
	go func() {
		if store.stopped != nil {
			<-store.stopped
		}
		result <- errors.Join(store.closeDatabase(), store.unlockDirectory())
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(defaultStallTimeout):
		return fmt.Errorf("close %s: %w", store.directory, ErrStalled)
	}
}

// CheckRestart returns ErrStalled if the process could not end, or else why the next one could not start on this directory.
func (store *Store) CheckRestart() error {
	result, timeout := make(chan error, 1), time.After(store.options.stallTimeout/2)
	task := func() {
		err := errors.Join(store.unlockDirectory(), store.lockDirectory())
		if err == nil {
			// The next process starts although a write fails, and sets a corrupt database aside.
			if openErr := store.ensureOpen(); store.isUnreadable {
				err = openErr
			}
			store.reportLoss()
		}
		result <- err
	}
	for tasks := store.tasks; ; {
		select {
		case tasks <- task:
			tasks = nil
		case err := <-result:
			return err
		case <-timeout:
			return ErrStalled
		}
	}
}

func (store *Store) serveRequests() {
	defer close(store.stopped)
	var checks <-chan time.Time
	if store.options.OnLoss != nil {
		checks = time.Tick(store.options.checkInterval)
		store.checkDatabase()
	}
	// A commit that has failed is repeated, so only its success shows that the disk has recovered.
	for hasCommitFailed := false; ; {
		var hasFailed chan struct{}
		if store.db != nil {
			hasFailed = store.db.disk.hasFailed
		}
		select {
		case batch := <-store.commits:
			err := store.writeBatch(batch)
			hasCommitFailed = err != nil
			store.failure.Store(&err)
			store.commitStartedAt.Store(nil)
			store.options.OnCommit(err)
		case task := <-store.tasks:
			task()
		case <-hasFailed:
			store.discardFailedDatabase()
		case <-checks:
			if !hasCommitFailed && store.corruption == nil {
				store.checkDatabase()
			}
		case <-store.stop:
			return
		}
	}
}

// checkDatabase finds a failure while no commit does.
func (store *Store) checkDatabase() {
	if store.db != nil {
		// ensureOpen acts on the error.
		_ = store.db.checkContents(true)
	}
	err := store.ensureOpen()
	if err != nil && store.GetFailure() == nil {
		store.options.Logger.Error("store is not writable", "error", err)
	}
	if store.failure.Store(&err); errors.Is(err, node.ErrStoreLost) {
		store.options.OnLoss(err)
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
		store.options.Logger.Error("store failed, and will be reopened", "error", store.closeDatabase())
	}
}

// ensureOpen opens the database for commits, and verifies that it has lost none.
func (store *Store) ensureOpen() error {
	store.discardFailedDatabase()
	if store.db != nil || store.corruption != nil {
		return store.corruption
	}
	err := store.openForCommits()
	if errors.Is(err, ErrCorrupt) {
		store.recordCorruption(err)
		return store.corruption
	}
	isUnreadable := errors.Is(err, syscall.EIO) && !errors.Is(err, errWriteFailed)
	if isUnreadable && !store.isUnreadable {
		store.options.Logger.Error("store is not readable", "error",
			fmt.Errorf("%w; if the I/O error persists, move %s away, and the reflector writes its table again", err, store.databasePath))
	}
	store.isUnreadable = isUnreadable
	return err
}

func (store *Store) recordCorruption(cause error) {
	store.corruption = fmt.Errorf("%w: %w", node.ErrStoreLost, cause)
}

func (store *Store) openForCommits() error {
	// Only the first attempt can rely on the scan of Load.
	segments := store.segments
	if store.segments = nil; segments == nil {
		// The lock file may have been deleted with the rest.
		if err := errors.Join(store.unlockDirectory(), store.lockDirectory()); err != nil {
			return err
		}
	}
	if err := createGuardFile(store.options.FS, store.directory, store.metadata.UnloggedUntil); err != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	if err := store.renameFormat1(); err != nil {
		return err
	}
	db, err := openDatabase(store.databasePath, store.options, false)
	if err != nil {
		return err
	}
	if db.commitNumber > store.lastNumber || store.history.isInGap(db.commitNumber) {
		return errors.Join(fmt.Errorf("%s now has a store that this process has never read, as after a late mount: restart the reflector to use it, or move it away", store.databasePath), db.close())
	}
	if err := db.closeAfterError(store.checkLastCommit(db)); err != nil {
		return err
	}
	if segments == nil || db.commitNumber != store.commitNumber {
		summary, err := db.scanRecords(func(Contents) {})
		if err := db.closeAfterError(err); err != nil {
			return err
		}
		store.compactor.versionCounts, segments = summary.versionCounts, summary.segments
	}
	if err := db.closeAfterError(store.history.writeFile(db.disk, db.path)); err != nil {
		return err
	}
	if err := db.enableCommits(store.options, store.compactor, segments); err != nil {
		return err
	}
	store.db = db
	return nil
}

// checkLastCommit returns an error unless db ends with a commit that this process has restored or written. A disk that returns
// after a repair has an earlier one.
func (store *Store) checkLastCommit(db *database) error {
	isSame := func(metadata node.StoreMetadata) bool {
		return metadata.SavedAt == db.metadata.SavedAt && metadata.Retention == db.metadata.Retention
	}
	if db.commitNumber == store.commitNumber && isSame(store.metadata) ||
		db.commitNumber >= max(store.commitNumber+1, store.minNumber) && slices.ContainsFunc(store.failedMetadata, isSame) {
		return nil
	}
	return fmt.Errorf("its last commit, number %d, is not the last of this process", db.commitNumber)
}

func (store *Store) writeBatch(batch *node.StoreBatch) error {
	if store.corruption != nil && batch.Clear {
		if err := store.quarantineDatabase(); err != nil {
			return err
		}
		store.options.Logger.Error("replacing the store", "error", store.corruption, "moved_to", filepath.Join(store.directory, corruptDirectory))
		store.corruption, store.commitNumber, store.metadata = nil, 0, node.StoreMetadata{}
		store.minNumber = store.lastNumber + 1
	}
	if err := store.ensureOpen(); err != nil {
		return err
	}
	number := max(store.db.commitNumber+1, store.minNumber)
	store.lastNumber = max(store.lastNumber, number)
	if err := store.db.writeBatch(batch, number, store.metadata.IsBackup && store.commitNumber == store.restoredNumber); err != nil {
		if !slices.Contains(store.failedMetadata, batch.Metadata) {
			store.failedMetadata = append(store.failedMetadata, batch.Metadata)
		}
		return err
	}
	store.commitNumber, store.metadata, store.failedMetadata = number, batch.Metadata, nil
	return nil
}
