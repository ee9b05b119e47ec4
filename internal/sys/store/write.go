package store

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// The methods of an unindexed Pebble batch never fail, so this file ignores their errors.

// segmentSet holds the tenant segments that have a key in the database.
type segmentSet map[fabric.VNI]struct{}

// writeBatch returns nil only after batch is durable, in files that the next start will find. number exceeds db.commitNumber.
// hasRestoredVotes means that the database has the votes of a backup.
func (db *database) writeBatch(batch *node.StoreBatch, number uint64, hasRestoredVotes bool) error {
	changeCount := len(batch.Addresses) + len(batch.Deleted)
	writes := db.pebble.NewBatchWithSize(changeCount * changeSize * 5 / 4)
	defer writes.Close()
	if batch.Clear {
		_ = writes.DeleteRange([]byte{segmentPrefix}, []byte{bindingPrefix + 1}, nil)
		_ = writes.DeleteRange([]byte{networkPrefix}, []byte{networkPrefix + 1}, nil)
		clear(db.segments)
	}
	db.addChanges(writes, batch.Addresses, batch.Deleted)
	key, value := make([]byte, 0, bindingKeySize), make([]byte, 0, bindingValueSize)
	for index := range batch.Bindings {
		binding := &batch.Bindings[index]
		_ = writes.Set(appendBindingKey(key, binding.BindingKey), appendBindingValue(value, binding), nil)
	}
	for _, deleted := range batch.DeletedBindings {
		_ = writes.Delete(appendBindingKey(key, deleted), nil)
	}
	for _, record := range batch.Networks {
		_ = writes.Set(record.Key.AppendTo([]byte{networkPrefix}), record.AppendTo(nil), nil)
	}
	if batch.Votes != nil {
		_ = writes.Set([]byte{votesPrefix}, batch.Votes, nil)
	} else if hasRestoredVotes {
		_ = writes.Delete([]byte{votesPrefix}, nil)
	}
	if db.commitNumber == 0 {
		_ = writes.Set([]byte{originPrefix}, nil, nil)
	}
	_ = writes.Delete(encodeMetadataKey(db.commitNumber), nil)
	_ = writes.Set(encodeMetadataKey(number), encodeMetadataValue(batch.Metadata), nil)

	err := writes.Commit(pebble.Sync)
	if err == nil {
		err = db.marker.recordCommit(number)
	}
	if err != nil {
		db.disk.recordError(err)
	}
	if err := db.checkFiles(); err != nil {
		return err
	}
	db.commitNumber = number
	const metadataVersionCount = 2
	db.compactor.recordCommit(db.pebble, changeCount+len(batch.Bindings)+len(batch.DeletedBindings)+metadataVersionCount, batch.LiveCount)
	return nil
}

// addChanges adds one merge operand per tenant segment. Of two addresses with one key, the later wins.
func (db *database) addChanges(writes *pebble.Batch, addresses []fabric.Address, deleted []fabric.Key) {
	operands := map[fabric.VNI][]byte{}
	for _, key := range deleted {
		operands[key.VNI] = appendDeletion(operands[key.VNI], key.MAC)
	}
	for end := len(addresses); end > 0; {
		vni := addresses[end-1].VNI
		operand := operands[vni]
		for ; end > 0 && addresses[end-1].VNI == vni; end-- {
			operand = appendChange(operand, &addresses[end-1])
		}
		operands[vni] = operand
	}
	key := make([]byte, 0, segmentKeySize)
	// The memtable inserts fastest in key order.
	for _, vni := range slices.Sorted(maps.Keys(operands)) {
		key = appendSegmentKey(key[:0], vni)
		if _, exists := db.segments[vni]; !exists {
			// Only a base value tells the merger that it has seen every operand.
			_ = writes.Set(key, nil, nil)
			db.segments[vni] = struct{}{}
		}
		_ = writes.Merge(key, operands[vni], nil)
	}
}
