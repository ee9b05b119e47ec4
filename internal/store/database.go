package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// errWriteFailed marks an error that says nothing about the integrity of the stored data.
var errWriteFailed = errors.New("disk write failed")

// database is one Pebble instance. It is unusable after its first write error.
type database struct {
	pebble       *pebble.DB
	disk         *failStopFS
	commitNumber uint64
	metadata     node.StoreMetadata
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
// L0 may be deep enough for a full resync to cause no compaction.
func newPebbleOptions(disk *failStopFS, options Options, isReadOnly bool) *pebble.Options {
	pebbleOptions := &pebble.Options{
		FS:       disk,
		ReadOnly: isReadOnly,
		Logger:   pebbleLogger{options.Logger},
		// Raising the version makes the store unreadable for older releases: raise formatVersion too.
		FormatMajorVersion:    pebble.FormatWALSyncChunks,
		CacheSize:             1 << 20,
		MemTableSize:          options.memTableSize,
		L0CompactionThreshold: 32,
		L0StopWritesThreshold: 64,
		DisableTableStats:     true,
		EventListener: &pebble.EventListener{
			BackgroundError: disk.recordError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { disk.recordError(info.Details) },
		},
	}
	pebbleOptions.Levels[0].BlockSize = 32 << 10
	pebbleOptions.Experimental.FileCacheShards = 1
	return pebbleOptions
}

// openDatabase opens the database at path, verifies all of it, and adds its records to contents unless
// that is nil. After an error contents must be discarded.
func openDatabase(path string, options Options, isReadOnly bool, contents *Contents) (*database, error) {
	opened := &database{disk: newFailStopFS(options)}
	err := func() (err error) {
		// Pebble panics on some inconsistencies between its files.
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("pebble panicked: %v", cause)
			}
		}()
		if opened.pebble, err = pebble.Open(path, newPebbleOptions(opened.disk, options, isReadOnly)); err != nil {
			return err
		}
		return opened.scanRecords(contents)
	}()
	if err == nil && opened.disk.getError() == nil {
		return opened, nil
	}
	err = classifyOpenError(err, opened.disk.getError())
	if opened.pebble != nil {
		// The error of Close is a consequence of err.
		_ = opened.pebble.Close()
	}
	return nil, err
}

// classifyOpenError attributes to the data every error that the environment does not explain.
func classifyOpenError(err, diskErr error) error {
	switch {
	case diskErr != nil && !pebble.IsCorruptionError(diskErr):
		return fmt.Errorf("%w: %w", errWriteFailed, diskErr)
	case diskErr != nil:
		return fmt.Errorf("%w: %w", ErrCorrupt, diskErr)
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); errors.Is(err, fs.ErrPermission) ||
		isErrno && errno != syscall.ENOENT && errno != syscall.EIO {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func (db *database) scanRecords(contents *Contents) error {
	iterator, err := db.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	defer iterator.Close()
	isEmpty, hasOrigin, metadataCount := true, false, 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		isEmpty = false
		key := iterator.Key()
		value, err := iterator.ValueAndErr()
		switch {
		case err != nil:
		case len(key) > 0 && key[0] == addressPrefix:
			var address fabric.Address
			if address, err = decodeAddress(key, value); contents != nil {
				contents.appendAddress(address)
			}
		case len(key) > 0 && key[0] == bindingPrefix:
			var binding fabric.Binding
			if binding, err = decodeBinding(key, value); contents != nil {
				contents.Bindings = append(contents.Bindings, binding)
			}
		case len(key) > 0 && key[0] == metadataPrefix:
			db.commitNumber, db.metadata, err = decodeMetadata(key, value)
			metadataCount++
		case len(key) == 1 && key[0] == originPrefix:
			hasOrigin = true
		default:
			err = fmt.Errorf("unknown key %x", key)
		}
		if err != nil {
			return err
		}
	}
	if err := iterator.Error(); err != nil {
		return err
	}
	if !isEmpty && (!hasOrigin || metadataCount != 1) {
		return fmt.Errorf("commits before number %d are missing", db.commitNumber)
	}
	return nil
}

// writeBatch returns nil only after batch is durable.
func (db *database) writeBatch(batch *node.StoreBatch) error {
	const recordOverhead = 3
	recordCount := len(batch.Addresses) + len(batch.Deleted) + 4
	writes := db.pebble.NewBatchWithSize(recordCount * (recordOverhead + addressKeySize + addressValueSize))
	defer writes.Close()

	// The methods of an unindexed Pebble batch never fail.
	if batch.Clear {
		_ = writes.DeleteRange([]byte{addressPrefix}, []byte{bindingPrefix + 1}, nil)
	}
	key, value := make([]byte, 0, bindingKeySize), make([]byte, 0, addressValueSize)
	for _, index := range sortByKey(batch.Addresses) {
		address := &batch.Addresses[index]
		_ = writes.Set(appendAddressKey(key, address.Key), appendAddressValue(value, address), nil)
	}
	for _, deleted := range batch.Deleted {
		_ = writes.Delete(appendAddressKey(key, deleted), nil)
	}
	for index := range batch.Bindings {
		binding := &batch.Bindings[index]
		_ = writes.Set(appendBindingKey(key, binding.BindingKey), appendBindingValue(value, binding), nil)
	}
	for _, deleted := range batch.DeletedBindings {
		_ = writes.Delete(appendBindingKey(key, deleted), nil)
	}
	if db.commitNumber == 0 {
		_ = writes.Set([]byte{originPrefix}, nil, nil)
	}
	_ = writes.Delete(encodeMetadataKey(db.commitNumber), nil)
	_ = writes.Set(encodeMetadataKey(db.commitNumber+1), encodeMetadataValue(batch.Metadata), nil)

	if err := writes.Commit(pebble.Sync); err != nil {
		db.disk.recordError(err)
	}
	if err := db.disk.getError(); err != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	db.commitNumber++
	return nil
}

// sortByKey returns the indexes of addresses in key order, in which the memtable inserts fastest.
// Equal keys keep their order, so the last one wins.
func sortByKey(addresses []fabric.Address) []int32 {
	indexes := make([]int32, len(addresses))
	for index := range indexes {
		indexes[index] = int32(index)
	}
	slices.SortFunc(indexes, func(left, right int32) int {
		if order := addresses[left].Compare(addresses[right].Key); order != 0 {
			return order
		}
		return int(left - right)
	})
	return indexes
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
