package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/wire"
)

const (
	maxBatchRecords = 1 << 15
	// The group commit intervals: while a Barrier waits, otherwise, and after a failure.
	awaitedCommitInterval = 50 * time.Millisecond
	idleCommitInterval    = 500 * time.Millisecond
	retryCommitInterval   = 500 * time.Millisecond
	// replicaTimeout is how long a Barrier waits for one reflector before it asks the next.
	replicaTimeout = time.Second
	// Past these limits a switch gets no acknowledgement, and sends its routes again.
	maxWaiters = 1 << 14
	maxClaims  = 1 << 16
)

// disk tracks which changes are durable. A change propagates at once and never waits for it.
type disk struct {
	store node.Store
	// dirty holds each key that differs from the disk once, so the table's size bounds it.
	dirty []fabric.Key
	// enqueuedCount and storedCount count the keys that ever entered dirty, and were committed.
	enqueuedCount, storedCount uint64
	batch                      node.StoreBatch
	// batchKeyCount is the number of keys in batch, which is in use until its commit succeeds.
	batchKeyCount           int
	isCommitting, hasFailed bool
	lastCommitAt            fabric.Instant
	// metadata is what the disk holds.
	metadata node.StoreMetadata

	waiters       []waiter
	lastBarrierID uint64
}

// waiter is a Barrier that has not been answered.
type waiter struct {
	peer *peer
	id   uint64
	// position is the storedCount at which the local disk has everything before the Barrier.
	position uint64
	// claims is empty for the Barrier of a reflector, which asks only for the local disk.
	claims       []fabric.Key
	replica      *peer
	replicaID    uint64
	askedAt      fabric.Instant
	attemptCount int
	isReplicated bool
}

func (d *disk) enqueue(key fabric.Key) {
	d.dirty = append(d.dirty, key)
	d.enqueuedCount++
}

func (d *disk) markDirty(s *segment, key fabric.Key) {
	if !s.SetMark(key.MAC, true) {
		d.enqueue(key)
	}
}

func (p *peer) addClaim(key fabric.Key) {
	if len(p.claims) < maxClaims {
		p.claims = append(p.claims, key)
	}
}

func (r *Reflector) receiveBarrier(p *peer, id uint64) {
	claims := p.claims
	p.claims = nil
	if len(r.disk.waiters) < maxWaiters && len(claims) < maxClaims && (p.neighbor == nil || !r.isObsolete(p)) {
		r.disk.waiters = append(r.disk.waiters, waiter{peer: p, id: id, position: r.disk.enqueuedCount, claims: claims, isReplicated: len(claims) == 0})
	}
}

func (d *disk) confirmReplica(p *peer, id uint64) {
	for index := range d.waiters {
		if w := &d.waiters[index]; w.replica == p && w.replicaID == id {
			w.isReplicated = true
		}
	}
}

// HandleCommit reports the end of the commit in progress.
func (r *Reflector) HandleCommit(_ fabric.Instant, err error) {
	d := &r.disk
	if err != nil && !d.hasFailed {
		r.logger.Error("commit failed; acknowledgements are suspended", "error", err)
	}
	if d.isCommitting, d.hasFailed = false, err != nil; d.hasFailed {
		r.counters.CommitFailures++
		return
	}
	r.counters.Commits++
	d.storedCount += uint64(d.batchKeyCount)
	r.topology.isLocalStale = r.topology.isLocalStale || d.metadata.Retention != d.batch.Metadata.Retention
	d.metadata = d.batch.Metadata
}

func (r *Reflector) advanceDisk(now fabric.Instant) fabric.Instant {
	d := &r.disk
	isAwaited := false
	d.waiters = slices.DeleteFunc(d.waiters, func(w waiter) bool { return w.peer.isClosed || r.answerBarrier(now, &w) })
	for index := range d.waiters {
		w := &d.waiters[index]
		if isAwaited = isAwaited || w.position > d.storedCount; !w.isReplicated {
			r.replicate(now, w)
		}
	}
	interval := idleCommitInterval
	switch {
	case d.isCommitting:
		return fabric.Never
	case d.hasFailed:
		interval = retryCommitInterval
	case len(d.dirty) == 0 && d.metadata.Retention == r.retention:
		return fabric.Never
	case len(d.dirty) >= maxBatchRecords:
		interval = 0
	case isAwaited:
		interval = awaitedCommitInterval
	}
	if dueAt := d.lastCommitAt.Add(interval); now < dueAt {
		return dueAt
	}
	if !d.hasFailed {
		r.buildBatch(now)
	}
	d.isCommitting, d.lastCommitAt = true, now
	d.store.Commit(&d.batch)
	return fabric.Never
}

func (r *Reflector) buildBatch(now fabric.Instant) {
	d := &r.disk
	d.batchKeyCount = min(len(d.dirty), maxBatchRecords)
	d.batch = node.StoreBatch{Addresses: make([]fabric.Address, 0, d.batchKeyCount), Metadata: d.metadata}
	for _, key := range d.dirty[:d.batchKeyCount] {
		s := r.addresses.segments[key.VNI]
		if record, isKnown := s.Get(key.MAC); isKnown {
			s.SetMark(key.MAC, false)
			d.batch.Addresses = append(d.batch.Addresses, record)
		} else {
			d.batch.Deleted = append(d.batch.Deleted, key)
		}
	}
	// The metadata describes the whole table, so it waits for the batch that completes the table.
	if d.dirty = d.dirty[d.batchKeyCount:]; len(d.dirty) == 0 {
		d.dirty, d.batch.Metadata.Retention = nil, r.retention
		if r.catchUp.isServing {
			d.batch.Metadata.SavedAt = r.clock.Read(now)
		}
	}
}

// answerBarrier acknowledges w if this disk and another reflector's hold its routes, or this disk
// alone if no reflector is connected. A switch first gets the records that won.
func (r *Reflector) answerBarrier(now fabric.Instant, w *waiter) bool {
	if w.position > r.disk.storedCount || !w.isReplicated && len(r.mesh) > 0 || w.peer.neighbor == nil && !r.catchUp.isServing {
		return false
	}
	r.sendCurrentRecords(w.peer, w.claims)
	for index := range r.scratch.Records {
		if record := &r.scratch.Records[index]; !record.IsWithdrawn() && w.peer.racks.Contains(record.Rack) {
			r.observer.ObserveAcknowledgement(now, record.Key, record.Rack)
		}
	}
	w.peer.Send(&wire.BarrierAck{ID: w.id})
	return true
}

// replicate asks a reflector to store w's routes, unless one has been asked recently. It tries the
// other sites first.
func (r *Reflector) replicate(now fabric.Instant, w *waiter) {
	if len(r.mesh) == 0 || w.replica != nil && !w.replica.isClosed && now.Sub(w.askedAt) < replicaTimeout {
		return
	}
	var remote, local []*peer
	for index := range r.mesh {
		p := r.mesh[(index+int(r.seed%uint64(len(r.mesh))))%len(r.mesh)]
		if p.Peer().Capability.Site != r.config.Site {
			remote = append(remote, p)
		} else {
			local = append(local, p)
		}
	}
	r.disk.lastBarrierID++
	w.replica, w.replicaID, w.askedAt = append(remote, local...)[w.attemptCount%len(r.mesh)], r.disk.lastBarrierID, now
	w.attemptCount++
	r.sendCurrentRecords(w.replica, w.claims)
	w.replica.Send(&wire.Barrier{ID: w.replicaID})
}
