package store

import (
	"cmp"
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
	"bilvane.example/evpn/internal/table"
)

// errWriteFailed marks an error that says nothing about the integrity of the stored data.
var errWriteFailed = errors.New("disk write failed")

// database is one Pebble instance. It is unusable after its first write error.
type database struct {
	pebble       *pebble.DB
	disk         *failStopFS
	compactor    compactor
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
// only L0 and one level below it.
func newPebbleOptions(disk *failStopFS, options Options, isReadOnly bool) *pebble.Options {
	pebbleOptions := &pebble.Options{
		FS:       disk,
		ReadOnly: isReadOnly,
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

// openDatabase opens the database at path, verifies all of it, and adds its records to contents unless
// that is nil. After an error contents must be discarded.
func openDatabase(path string, options Options, isReadOnly bool, contents *Contents) (*database, error) {
	opened := &database{disk: newFailStopFS(options), compactor: newCompactor(options.memTableSize)}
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
	var loader table.Loader
	keyCount, hasOrigin, metadataCount := 0, false, 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		keyCount++
		key := iterator.Key()
		value, err := iterator.ValueAndErr()
		switch {
		case err != nil:
		case len(key) > 0 && key[0] == addressPrefix:
			var address fabric.Address
			if address, err = decodeAddress(key, value); contents != nil {
				loader.Add(&address)
			}
			if !address.IsWithdrawn() {
				db.compactor.liveCount++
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
	if keyCount > 0 && (!hasOrigin || metadataCount != 1) {
		return fmt.Errorf("commits before number %d are missing", db.commitNumber)
	}
	db.compactor.obsoleteCount = int(iterator.Stats().InternalStats.PointCount) - keyCount
	if contents != nil {
		contents.Tables = loader.Finish()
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
	for _, sorted := range sortByKey(batch.Addresses) {
		address := &batch.Addresses[sorted.index]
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

	versionCount := int(writes.Count())
	if err := writes.Commit(pebble.Sync); err != nil {
		db.disk.recordError(err)
	}
	if err := db.disk.getError(); err != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	db.commitNumber++
	db.compactor.recordCommit(db.pebble, versionCount, batch.LiveCount)
	return nil
}

func (db *database) close() error {
	db.compactor.stop()
	return db.pebble.Close()
}

type sortKey struct {
	mac   fabric.MAC
	vni   fabric.VNI
	index int32
}

// sortByKey returns the indexes of addresses in key order, in which the memtable inserts fastest.
// Equal keys keep their order, so the last one wins.
func sortByKey(addresses []fabric.Address) []sortKey {
	keys := make([]sortKey, len(addresses))
	for index := range keys {
		keys[index] = sortKey{addresses[index].MAC, addresses[index].VNI, int32(index)}
	}
	slices.SortFunc(keys, func(left, right sortKey) int {
		switch {
		case left.vni != right.vni:
			return cmp.Compare(left.vni, right.vni)
		case left.mac != right.mac:
			return cmp.Compare(left.mac, right.mac)
		}
		return int(left.index - right.index)
	})
	return keys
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
