package durability

import (
	"cmp"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// buildBatch moves about MaxBatchRecords changed addresses, and as many bindings, into the batch.
func (w *Writer) buildBatch(liveCount int, savedAt fabric.Timestamp) {
	rangeCount := 0
	for w.batchKeyCount = 0; rangeCount < len(w.dirty) && w.batchKeyCount < MaxBatchRecords; rangeCount++ {
		w.batchKeyCount += int(w.dirty[rangeCount].count)
	}
	w.batch = node.StoreBatch{Clear: w.needsClear, Addresses: make([]fabric.Address, 0, w.batchKeyCount), Metadata: w.metadata, LiveCount: liveCount}
	w.needsClear, w.isRangeOpen = false, false
	getKey := func(index int) fabric.Key { return fabric.Key{VNI: w.dirty[index].vni, MAC: w.dirty[index].first} }
	for index, changed := range w.dirty[:rangeCount] {
		w.server.PrefetchBatch(index, rangeCount, getKey)
		key := getKey(index)
		if s := w.server.GetTable(key.VNI); s != nil && changed.count > 1 {
			w.batch.Addresses = s.AppendRange(w.batch.Addresses, changed.first, changed.last)
		} else if record, isKnown := w.server.GetAddress(key); isKnown {
			s.SetMark(key.MAC, false)
			w.batch.Addresses = append(w.batch.Addresses, record)
		} else {
			w.batch.Deleted = append(w.batch.Deleted, key)
		}
	}
	w.addBindings()
	w.batch.Networks, w.batch.Votes = w.networks.takeBatch(), w.votes.takeBatch(w.batch.Clear)
	// The metadata describes the whole table, so it waits for the batch that completes the table.
	if w.dirty = w.dirty[rangeCount:]; len(w.dirty)+len(w.dirtyBindings) == 0 {
		w.dirty, w.batch.Metadata.Retention, w.batch.Metadata.SavedAt = nil, w.server.GetRetention(), cmp.Or(savedAt, w.metadata.SavedAt)
	}
}

func (w *Writer) addBindings() {
	count := min(len(w.dirtyBindings), MaxBatchRecords)
	for _, key := range w.dirtyBindings[:count] {
		delete(w.isBindingDirty, key)
		if record, isKnown := w.server.GetBinding(key); isKnown {
			w.batch.Bindings = append(w.batch.Bindings, record)
		} else {
			w.batch.DeletedBindings = append(w.batch.DeletedBindings, key)
		}
	}
	if w.dirtyBindings = w.dirtyBindings[count:]; len(w.dirtyBindings) == 0 {
		w.dirtyBindings, w.isBindingDirty = nil, nil
	}
}
