package reflector

import (
	"errors"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
)

const (
	maxBatchRecords     = 1 << 15
	retryCommitInterval = 500 * time.Millisecond
)

// disk tracks which changes are durable. A change propagates at once and never waits for it.
type disk struct {
	store node.Store
	// dirty holds each key that differs from the disk once, so the table's size bounds it.
	dirty []fabric.Key
	// enqueuedCount and storedCount count the keys that ever entered dirty, and were committed.
	enqueuedCount, storedCount uint64
	// rewriteEnd is the storedCount at which a lost store holds the whole table again, and
	// needsClear means that no batch of that rewrite has been built yet.
	rewriteEnd uint64
	needsClear bool
	batch      node.StoreBatch
	// batchKeyCount is the number of keys in batch, which is in use until its commit succeeds.
	batchKeyCount           int
	isCommitting, hasFailed bool
	lastCommitAt            fabric.Instant
	// metadata is what the disk holds.
	metadata node.StoreMetadata
}

func (d *disk) enqueue(key fabric.Key) {
	d.dirty = append(d.dirty, key)
	d.enqueuedCount++
}

func (d *disk) markDirty(s *table.Segment, key fabric.Key) {
	if !s.SetMark(key.MAC, true) {
		d.enqueue(key)
	}
}

// isStored reports whether the disk holds every change up to position, a value of enqueuedCount.
func (d *disk) isStored(position uint64) bool { return max(position, d.rewriteEnd) <= d.storedCount }

// startRewrite replaces the pending changes by the whole table. Until the last batch the metadata is
// that of an empty disk, so a restart treats a partial rewrite as an unfinished catch-up.
func (r *Reflector) startRewrite(cause error) {
	r.logger.Error("rewriting the store from memory; acknowledgements are suspended", "error", cause)
	r.counters.StoreRewrites++
	d := &r.disk
	d.dirty, d.storedCount, d.metadata = nil, d.enqueuedCount, node.StoreMetadata{}
	for _, vni := range r.server.ListVNIs() {
		s := r.server.GetTable(vni)
		s.MarkAll()
		s.ContainsFunc(func(record *fabric.Address) bool {
			d.enqueue(record.Key)
			return false
		})
		for _, record := range s.Bindings.List() {
			r.bindings.markDirty(record.BindingKey)
		}
	}
	d.rewriteEnd, d.needsClear = d.enqueuedCount, true
	r.server.RecordStored(node.Retention{})
}

// HandleCommit reports the end of the commit in progress.
func (r *Reflector) HandleCommit(_ fabric.Instant, err error) {
	d := &r.disk
	if errors.Is(err, node.ErrStoreLost) {
		r.startRewrite(err)
	} else if err != nil && !d.hasFailed {
		r.logger.Error("commit failed; acknowledgements are suspended", "error", err)
	}
	if d.hasFailed != (err != nil) {
		r.announceStatus()
	}
	if d.isCommitting, d.hasFailed = false, err != nil; d.hasFailed {
		r.counters.CommitFailures++
		return
	}
	r.counters.Commits++
	d.storedCount += uint64(d.batchKeyCount)
	r.server.RecordStored(d.batch.Metadata.Retention)
	d.metadata = d.batch.Metadata
}

func (r *Reflector) advanceDisk(now fabric.Instant) fabric.Instant {
	d := &r.disk
	interval := r.parameters.IdleCommitInterval
	switch {
	case d.isCommitting:
		return fabric.Never
	case d.hasFailed:
		interval = retryCommitInterval
	case len(d.dirty)+len(r.bindings.dirty) == 0 && d.metadata.Retention == r.server.GetRetention():
		return fabric.Never
	case max(len(d.dirty), len(r.bindings.dirty)) >= maxBatchRecords:
		interval = 0
	case r.barriers.position > d.storedCount:
		interval = r.parameters.AwaitedCommitInterval
	}
	if dueAt := d.lastCommitAt.Add(interval); now < dueAt {
		return dueAt
	}
	if !d.hasFailed || d.needsClear {
		r.buildBatch(now)
	}
	d.isCommitting, d.lastCommitAt = true, now
	d.store.Commit(&d.batch)
	return fabric.Never
}

func (r *Reflector) buildBatch(now fabric.Instant) {
	d := &r.disk
	d.batchKeyCount = min(len(d.dirty), maxBatchRecords)
	d.batch = node.StoreBatch{Clear: d.needsClear, Addresses: make([]fabric.Address, 0, d.batchKeyCount), Metadata: d.metadata, LiveCount: r.addresses.liveCount}
	d.needsClear = false
	for index, key := range d.dirty[:d.batchKeyCount] {
		r.server.PrefetchBatch(index, d.batchKeyCount, func(index int) fabric.Key { return d.dirty[index] })
		if record, isKnown := r.server.GetAddress(key); isKnown {
			r.server.GetTable(key.VNI).SetMark(key.MAC, false)
			d.batch.Addresses = append(d.batch.Addresses, record)
		} else {
			d.batch.Deleted = append(d.batch.Deleted, key)
		}
	}
	r.addDirtyBindings(&d.batch)
	// The metadata describes the whole table, so it waits for the batch that completes the table.
	if d.dirty = d.dirty[d.batchKeyCount:]; len(d.dirty)+len(r.bindings.dirty) == 0 {
		d.dirty, d.batch.Metadata.Retention = nil, r.server.GetRetention()
		if r.recovery.isServing {
			d.batch.Metadata.SavedAt = r.clock.Read(now)
		}
	}
}
