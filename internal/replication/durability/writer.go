// Package durability writes a reflector's table to its store, and tells which changes are durable. A change
// propagates at once and never waits for it.
package durability

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/replica"
	"bilvane.example/evpn/internal/replication/table"
)

// MaxBatchRecords bounds the addresses, and the bindings, of one commit.
const MaxBatchRecords = 1 << 15

// pausePerRecord, for each record of a commit, separates it from the next one that a barrier waits for. Above 333 changes a second
// each commit is larger than the one before, until the pause is AwaitedCommitInterval (journal/attach-latency.md).
const pausePerRecord = 3 * time.Millisecond

// Position counts the changes of addresses, in the order in which they are committed.
type Position uint64

// dirtyRange is one key, or count new records of a copy from first to last in the order of the table, which have no marks.
type dirtyRange struct {
	first, last fabric.MAC
	vni         fabric.VNI
	count       int32
}

// maxRangeCount bounds dirtyRange.count.
const maxRangeCount = 1 << 12

// Writer owns the marks of the table's records: a mark means that the key is in dirty.
type Writer struct {
	store      node.Store
	server     *replica.Server
	parameters *tuning.Parameters
	// dirty holds each key that differs from the disk once, so the table's size bounds it.
	dirty []dirtyRange
	// isRangeOpen means that the last of dirty is from RecordCopy.
	isRangeOpen bool
	// dirtyBindings is the same for bindings, and isBindingDirty is its set.
	dirtyBindings  []fabric.BindingKey
	isBindingDirty map[fabric.BindingKey]bool
	networks       networkLog
	votes          voteLog
	// enqueued and stored count the keys that ever entered dirty, and were committed. A barrier waits for awaited.
	enqueued, stored, awaited Position
	// rewriteEnd is the position at which a lost store holds the whole table again, and
	// needsClear means that no batch of that rewrite has been built yet.
	rewriteEnd Position
	needsClear bool
	batch      node.StoreBatch
	// batchKeyCount is the number of keys in batch, which is in use until its commit succeeds.
	batchKeyCount           int
	isCommitting, hasFailed bool
	lastCommitAt            fabric.Instant
	// metadata is what the disk holds.
	metadata node.StoreMetadata
	// isUnsynced lasts from a restore until the first commit. The store may have read a commit whose sync has failed.
	isUnsynced bool
}

// NewWriter returns the writer of an empty store.
func NewWriter(store node.Store, server *replica.Server, parameters *tuning.Parameters) *Writer {
	return &Writer{store: store, server: server, parameters: parameters}
}

// RestoreMetadata records what the disk holds at the start.
func (w *Writer) RestoreMetadata(metadata node.StoreMetadata) {
	w.metadata, w.isUnsynced = metadata, true
}

// GetSavedAt returns the fabric time of the last commit that completed a recovered table.
func (w *Writer) GetSavedAt() fabric.Timestamp { return w.metadata.SavedAt }

// HasFailed reports whether the last commit has failed.
func (w *Writer) HasFailed() bool { return w.hasFailed }

// IsFailing reports whether the last commit has failed, or the one in progress has taken node.CommitStallTimeout.
func (w *Writer) IsFailing(now fabric.Instant) bool {
	return w.hasFailed || w.isCommitting && now.Sub(w.lastCommitAt) >= node.CommitStallTimeout
}

// IsCommitting reports whether a commit is in progress.
func (w *Writer) IsCommitting() bool { return w.isCommitting }

// RecordChange follows a change of key in s.
func (w *Writer) RecordChange(s *table.Segment, key fabric.Key) {
	if !s.SetMark(key.MAC, true) {
		w.enqueue(key)
	}
}

// RecordDeletion precedes the removal of key, whose record has the mark isMarked.
func (w *Writer) RecordDeletion(key fabric.Key, isMarked bool) {
	if !isMarked {
		w.enqueue(key)
	}
}

func (w *Writer) enqueue(key fabric.Key) {
	w.dirty, w.isRangeOpen = append(w.dirty, dirtyRange{key.MAC, key.MAC, key.VNI, 1}), false
	w.enqueued++
}

// RecordCopy follows the creation of key by a copy that is most of its tenant segment.
func (w *Writer) RecordCopy(key fabric.Key) {
	if w.isRangeOpen {
		if open := &w.dirty[len(w.dirty)-1]; open.vni == key.VNI && open.count < maxRangeCount && table.IsAscending(open.last, key.MAC) {
			open.last, open.count, w.enqueued = key.MAC, open.count+1, w.enqueued+1
			return
		}
	}
	w.enqueue(key)
	w.isRangeOpen = true
}

// RecordBinding follows a change or the removal of key.
func (w *Writer) RecordBinding(key fabric.BindingKey) {
	if w.isBindingDirty == nil {
		w.isBindingDirty = map[fabric.BindingKey]bool{}
	}
	if !w.isBindingDirty[key] {
		w.isBindingDirty[key], w.dirtyBindings = true, append(w.dirtyBindings, key)
	}
}

// AddBarrier returns the position of every change so far, and makes their commit due soon.
func (w *Writer) AddBarrier() Position {
	w.awaited = w.enqueued
	return w.awaited
}

// IsStored reports whether the disk holds every change up to position.
func (w *Writer) IsStored(position Position) bool {
	return !w.isUnsynced && max(position, w.rewriteEnd) <= w.stored
}

// CountUnsaved returns the number of changed addresses and bindings that are not durable yet.
func (w *Writer) CountUnsaved() int {
	count := int(w.enqueued-w.stored) + len(w.dirtyBindings)
	if w.isCommitting || w.hasFailed {
		count += len(w.batch.Bindings) + len(w.batch.DeletedBindings)
	}
	return count
}

// StartRewrite replaces the pending changes by the whole table. Until the last batch the metadata is
// that of an empty disk, so a restart treats a partial rewrite as an unfinished catch-up.
func (w *Writer) StartRewrite() {
	w.dirty, w.isRangeOpen, w.stored, w.metadata = nil, false, w.enqueued, node.StoreMetadata{}
	for _, vni := range w.server.ListVNIs() {
		s := w.server.GetTable(vni)
		s.MarkAll()
		s.ContainsFunc(func(record *fabric.Address) bool {
			w.enqueue(record.Key)
			return false
		})
		for _, record := range s.Bindings.List() {
			w.RecordBinding(record.BindingKey)
		}
	}
	w.rewriteEnd, w.needsClear = w.enqueued, true
	w.server.RecordStored(node.Retention{})
}

// FinishCommit follows the end of the commit in progress. One that has failed is repeated.
func (w *Writer) FinishCommit(hasFailed bool) {
	if w.isCommitting, w.hasFailed = false, hasFailed; hasFailed {
		return
	}
	w.stored += Position(w.batchKeyCount)
	w.networks.stored = w.networks.batched
	w.server.RecordStored(w.batch.Metadata.Retention)
	w.metadata, w.isUnsynced = w.batch.Metadata, false
}

// GetDeadline returns when the next call of Commit is due. With isRecovered the disk must record that its table is whole.
func (w *Writer) GetDeadline(isRecovered bool) fabric.Instant {
	interval := w.parameters.IdleCommitInterval
	switch {
	case w.isCommitting:
		return fabric.Never
	case w.hasFailed:
		// A failed commit is retried after the idle interval.
	case w.isUnsynced:
		interval = 0
	case len(w.dirty)+len(w.dirtyBindings)+len(w.networks.dirty) == 0 && !w.votes.isDirty && w.metadata.Retention == w.server.GetRetention() && (!isRecovered || w.metadata.SavedAt != 0):
		return fabric.Never
	case max(int(w.enqueued-w.stored), len(w.dirtyBindings)) >= MaxBatchRecords, w.networks.isAwaited, w.votes.isDirty:
		interval = 0
	case w.awaited > w.stored:
		interval = min(w.parameters.AwaitedCommitInterval, time.Duration(max(1, w.batchKeyCount))*pausePerRecord)
	}
	return w.lastCommitAt.Add(interval)
}

// Commit starts a commit. liveCount is the size of the table. savedAt is fabric time, or zero while the table may be incomplete.
func (w *Writer) Commit(now fabric.Instant, liveCount int, savedAt fabric.Timestamp) {
	if !w.hasFailed || w.needsClear {
		w.buildBatch(liveCount, savedAt)
	}
	w.isCommitting, w.lastCommitAt = true, now
	w.store.Commit(&w.batch)
}
