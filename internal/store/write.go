package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// defaultIngestCount is the number of addresses from which a batch is written as a table file, which
// bypasses the log, the memtable and its flush (journal/store.md).
const defaultIngestCount = 1 << 14

// keyWriter receives distinct keys in ascending order. Its owner checks for errors at the end.
type keyWriter interface {
	Set(key, value []byte) error
	Delete(key []byte) error
	// DeleteRange does not affect the keys that the same writer sets afterwards.
	DeleteRange(start, end []byte) error
}

type logWriter struct{ batch *pebble.Batch }

func (writer logWriter) Set(key, value []byte) error { return writer.batch.Set(key, value, nil) }

func (writer logWriter) Delete(key []byte) error { return writer.batch.Delete(key, nil) }

func (writer logWriter) DeleteRange(start, end []byte) error {
	return writer.batch.DeleteRange(start, end, nil)
}

// writeBatch returns nil only after batch is durable, in files that the next start will find.
func (db *database) writeBatch(batch *node.StoreBatch) error {
	write := db.logBatch
	if len(batch.Addresses) >= db.ingestCount {
		write = db.ingestBatch
	}
	err := write(batch)
	if err == nil {
		err = db.marker.recordCommit(db.commitNumber + 1)
	}
	if err != nil {
		db.disk.recordError(err)
	}
	if err := db.checkFiles(); err != nil {
		return err
	}
	db.commitNumber++
	const metadataVersionCount = 2
	versionCount := len(batch.Addresses) + len(batch.Deleted) + len(batch.Bindings) + len(batch.DeletedBindings) + metadataVersionCount
	db.compactor.recordCommit(db.pebble, versionCount, batch.LiveCount)
	return nil
}

func (db *database) logBatch(batch *node.StoreBatch) error {
	const recordOverhead = 3
	recordCount := len(batch.Addresses) + len(batch.Deleted) + 4
	writes := db.pebble.NewBatchWithSize(recordCount * (recordOverhead + addressKeySize + addressValueSize))
	defer writes.Close()
	if err := errors.Join(writeRecords(logWriter{writes}, batch), db.writeMetadata(logWriter{writes}, batch.Metadata)); err != nil {
		return err
	}
	return writes.Commit(pebble.Sync)
}

// ingestBatch adds two table files atomically. The metadata has its own, so that batches of different
// tenant segments do not overlap.
func (db *database) ingestBatch(batch *node.StoreBatch) error {
	paths := []string{filepath.Join(db.path, "records.new"), filepath.Join(db.path, "metadata.new")}
	if err := errors.Join(
		db.writeTableFile(paths[0], func(writer keyWriter) error { return writeRecords(writer, batch) }),
		db.writeTableFile(paths[1], func(writer keyWriter) error { return db.writeMetadata(writer, batch.Metadata) }),
		db.disk.getError(),
	); err != nil {
		return err
	}
	return db.pebble.Ingest(context.Background(), paths)
}

func (db *database) writeTableFile(path string, writeKeys func(keyWriter) error) error {
	file, err := db.disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), db.tableOptions)
	if err := errors.Join(writeKeys(writer), writer.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func (db *database) writeMetadata(writer keyWriter, metadata node.StoreMetadata) error {
	err := errors.Join(writer.Delete(encodeMetadataKey(db.commitNumber)), writer.Set(encodeMetadataKey(db.commitNumber+1), encodeMetadataValue(metadata)))
	if db.commitNumber == 0 {
		err = errors.Join(err, writer.Set([]byte{originPrefix}, nil))
	}
	return err
}

func writeRecords(writer keyWriter, batch *node.StoreBatch) (err error) {
	if batch.Clear {
		err = writer.DeleteRange([]byte{addressPrefix}, []byte{bindingPrefix + 1})
	}
	key, value := make([]byte, 0, bindingKeySize), make([]byte, 0, addressValueSize)
	for _, change := range sortAddressChanges(batch) {
		if key = appendAddressKey(key[:0], fabric.Key{VNI: change.vni, MAC: change.mac}); int(change.index) < len(batch.Addresses) {
			err = cmp.Or(err, writer.Set(key, appendAddressValue(value, &batch.Addresses[change.index])))
		} else {
			err = cmp.Or(err, writer.Delete(key))
		}
	}
	for _, change := range sortBindingChanges(batch) {
		if key = appendBindingKey(key[:0], change.key); change.index < len(batch.Bindings) {
			err = cmp.Or(err, writer.Set(key, appendBindingValue(value, &batch.Bindings[change.index])))
		} else {
			err = cmp.Or(err, writer.Delete(key))
		}
	}
	return err
}

// addressChange and bindingChange have an index into a batch's records, or beyond them for a deletion.
type addressChange struct {
	mac   fabric.MAC
	vni   fabric.VNI
	index int32
}

type bindingChange struct {
	key   fabric.BindingKey
	index int
}

// sortAddressChanges returns the last change of each key, in key order.
func sortAddressChanges(batch *node.StoreBatch) []addressChange {
	changes := make([]addressChange, 0, len(batch.Addresses)+len(batch.Deleted))
	for index := range batch.Addresses {
		changes = append(changes, addressChange{batch.Addresses[index].MAC, batch.Addresses[index].VNI, int32(index)})
	}
	for _, key := range batch.Deleted {
		changes = append(changes, addressChange{key.MAC, key.VNI, int32(len(changes))})
	}
	slices.SortFunc(changes, func(left, right addressChange) int {
		switch {
		case left.vni != right.vni:
			return cmp.Compare(left.vni, right.vni)
		case left.mac != right.mac:
			return cmp.Compare(left.mac, right.mac)
		}
		return int(right.index - left.index)
	})
	return slices.CompactFunc(changes, func(left, right addressChange) bool { return left.vni == right.vni && left.mac == right.mac })
}

// sortBindingChanges returns the last change of each key, in key order.
func sortBindingChanges(batch *node.StoreBatch) []bindingChange {
	changes := make([]bindingChange, 0, len(batch.Bindings)+len(batch.DeletedBindings))
	for index := range batch.Bindings {
		changes = append(changes, bindingChange{batch.Bindings[index].BindingKey, index})
	}
	for _, key := range batch.DeletedBindings {
		changes = append(changes, bindingChange{key, len(changes)})
	}
	slices.SortFunc(changes, func(left, right bindingChange) int {
		return cmp.Or(cmp.Compare(left.key.VNI, right.key.VNI), bytes.Compare(left.key.IP[:], right.key.IP[:]), right.index-left.index)
	})
	return slices.CompactFunc(changes, func(left, right bindingChange) bool { return left.key == right.key })
}
