package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/internal/core/node"
)

// errWriteFailed marks an error that says nothing about the integrity of the stored data.
var errWriteFailed = errors.New("disk write failed")

// database is one Pebble instance. It is unusable after its first write error.
type database struct {
	path   string
	pebble *pebble.DB
	disk   *failStopFS
	tuning
	commitNumber uint64
	metadata     node.StoreMetadata
	// discardedCount counts the changes that the merger has found obsolete.
	discardedCount atomic.Int64

	// The remaining fields are set by enableCommits.

	compactor *compactor
	marker    commitMarker
	segments  segmentSet
}

// pebbleLogger adapts slog. Pebble calls Fatalf only for a violated invariant, because failStopFS
// hides write errors from it.
type pebbleLogger struct{ logger *slog.Logger }

func (adapter pebbleLogger) Infof(format string, arguments ...any) {
	adapter.logger.Debug("pebble: " + fmt.Sprintf(format, arguments...))
}

func (adapter pebbleLogger) Errorf(format string, arguments ...any) {
	adapter.logger.Warn("pebble: " + fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

// newPebbleOptions tunes Pebble for a store that is read once, by one scan: it needs no cache, and
// only L0 and one level below it.
func (db *database) newPebbleOptions(options Options, isReadOnly bool) *pebble.Options {
	disk := db.disk
	pebbleOptions := &pebble.Options{
		FS:       disk,
		ReadOnly: isReadOnly,
		Merger:   newSegmentMerger(&db.discardedCount),
		Logger:   pebbleLogger{options.Logger},
		// Raising the version makes the store unreadable for older releases: raise formatVersion too.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		CacheSize:          1 << 20,
		MemTableSize:       options.memTableSize,
		// The compactor decides. These limits serve only a table of more than about 50 million addresses.
		L0CompactionThreshold:     512,
		L0CompactionFileThreshold: 10_000,
		L0StopWritesThreshold:     1024,
		LBaseMaxBytes:             1 << 40,
		DisableTableStats:         true,
		EventListener: &pebble.EventListener{
			BackgroundError: disk.recordError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { disk.recordError(info.Details) },
		},
	}
	pebbleOptions.Levels[0].BlockSize = 32 << 10
	pebbleOptions.Experimental.FileCacheShards = 1
	// Otherwise the scan would start a compaction, while the reflector is catching up.
	pebbleOptions.Experimental.ReadSamplingMultiplier = -1
	return pebbleOptions
}

// recoverPebblePanic must be deferred. Pebble panics on some inconsistencies between its files.
func recoverPebblePanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("pebble panicked: %v", cause)
	}
}

// openDatabase opens the database at path, and verifies that it is of this fabric and has every
// reported commit. It does not read the records. If isReadOnly is
// set and no commit was ever reported, a missing database is pebble.ErrDBDoesNotExist.
func openDatabase(path string, options Options, isReadOnly bool) (*database, error) {
	if err := options.Identity.checkStore(options.FS, path); err != nil {
		return nil, err
	}
	minCommitNumber, err := readCommitMarker(options.FS, path)
	if err != nil {
		return nil, classifyOpenError(err, nil)
	}
	db := &database{path: path, disk: newFailStopFS(path, options), tuning: options.tuning}
	err = func() (err error) {
		defer recoverPebblePanic(&err)
		if db.pebble, err = pebble.Open(path, db.newPebbleOptions(options, isReadOnly)); err != nil || db.disk.getError() != nil {
			return err
		}
		if err = db.readMetadata(); err == nil && db.commitNumber < minCommitNumber {
			err = fmt.Errorf("the last readable commit is number %d, but number %d was reported as durable", db.commitNumber, minCommitNumber)
		}
		return err
	}()
	if errors.Is(err, pebble.ErrDBDoesNotExist) && minCommitNumber == 0 {
		return nil, err
	}
	if err := db.closeAfterError(err); err != nil {
		if errors.Is(err, errWriteFailed) {
			db.disk.files.removeUnreferenced(options.FS)
		}
		return nil, err
	}
	return db, nil
}

// closeAfterError closes db and returns the classified error, if err is not nil or a write has failed.
func (db *database) closeAfterError(err error) error {
	if err == nil && db.disk.getError() == nil {
		return nil
	}
	err = classifyOpenError(err, db.disk.getError())
	if db.pebble != nil {
		// The error of close is a consequence of err.
		_ = db.close()
	}
	return err
}

// enableCommits closes db if it fails.
func (db *database) enableCommits(options Options, compactor *compactor, segments segmentSet) (err error) {
	db.compactor, db.segments = compactor, segments
	if err = options.Identity.writeFile(db.disk, db.path); err == nil {
		db.marker, err = openCommitMarker(db.disk, db.path, db.commitNumber)
	}
	if err == nil {
		err = db.convertFormat1()
	}
	return db.closeAfterError(err)
}

// checkFiles returns the first write error. The loss or change of a file counts as one.
func (db *database) checkFiles() error { return db.checkContents(false) }

// checkContents is checkFiles, which with isWhole also reads the open logs.
func (db *database) checkContents(isWhole bool) error {
	_ = db.disk.runWrite(func() error {
		if err := db.disk.files.checkLastSeen(db.disk.FS, isWhole); err != nil {
			return err
		}
		return checkSameFile(db.disk.FS, filepath.Join(db.path, markerFileName), db.marker.file)
	})
	if err := db.disk.getError(); err != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	return nil
}

// classifyOpenError attributes to the data every error that the environment does not explain.
// EIO may be transient, and the database may have the only copy of an address.
func classifyOpenError(err, diskErr error) error {
	switch {
	case diskErr != nil && !pebble.IsCorruptionError(diskErr):
		return fmt.Errorf("%w: %w", errWriteFailed, diskErr)
	case diskErr != nil:
		return fmt.Errorf("%w: %w", ErrCorrupt, diskErr)
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); errors.Is(err, fs.ErrPermission) || isErrno && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func (db *database) close() (err error) {
	if db.compactor != nil {
		db.compactor.stop()
	}
	if db.marker.file != nil {
		err = db.marker.file.Close()
	}
	return errors.Join(err, db.pebble.Close())
}

// createDirectory creates path and its ancestors durably.
func createDirectory(disk vfs.FS, path string) error {
	if _, err := disk.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parentPath := disk.PathDir(path)
	if parentPath != path {
		if err := createDirectory(disk, parentPath); err != nil {
			return err
		}
	}
	if err := disk.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(disk, parentPath)
}

func syncDirectory(disk vfs.FS, path string) error {
	directory, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
