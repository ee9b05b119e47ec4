package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// retentionSteps is how often per retention period VerifiedAt and Horizon advance. They advance to
// the same values on every reflector, so that tables differ in their tombstones only briefly.
const retentionSteps = 4

// isObsolete reports whether p's table may hold addresses whose tombstones are collected here.
func (r *Reflector) isObsolete(p *peer) bool {
	return p.status.Retention.VerifiedAt < max(r.retention.Horizon, r.discardedHorizon)
}

// revokeVerification precedes checkHorizon for a collection from before this reflector's start. An incomplete
// table is verified only as far as its disk was, because a switch that missed the collection may have restored it.
func (r *Reflector) revokeVerification(horizon fabric.Timestamp) {
	if provenAt := max(r.restoredVerifiedAt, r.retention.Horizon, r.inheritedHorizon, r.discardedHorizon); !r.recovery.isComplete && horizon > provenAt {
		r.retention.VerifiedAt = min(r.retention.VerifiedAt, provenAt)
	}
}

// checkHorizon discards the records that a peer's collection may have withdrawn unnoticed. Every
// reflector, this one in an earlier life included, had stored the table by then, so the peers have
// those that are still live.
func (r *Reflector) checkHorizon(now fabric.Instant, horizon fabric.Timestamp) {
	if horizon <= r.retention.VerifiedAt {
		return
	}
	r.retention.VerifiedAt, r.retention.Horizon, r.inheritedHorizon = horizon, 0, 0
	r.discardedHorizon = horizon
	// If every reflector started with a wall clock in the past, new records would be below the horizon.
	previous := r.clock.Read(now)
	r.clock.AdvanceTo(now, horizon)
	r.announceClockStep(time.Duration(r.clock.Read(now) - previous))
	r.announceStatus()
	r.deleteBindings(func(_ *segment, record *fabric.Binding) bool { return record.Sequence < fabric.Sequence(horizon) })
	isOld := func(record *fabric.Address) bool { return record.Sequence < fabric.Sequence(horizon) }
	// An upload in progress is filtered by an earlier horizon.
	hasOld := slices.ContainsFunc(r.clients, func(p *peer) bool { return !p.isClosed && p.hasSentStatus && !p.hasUploaded })
	for _, s := range r.addresses.segments {
		hasOld = hasOld || s.ContainsFunc(isOld)
	}
	if hasOld {
		r.restartCatchUp(now, "the table is older than the last tombstone collection")
		r.catchUp.hasServed, r.recovery = false, recovery{uploaded: map[fabric.RouterID]struct{}{}}
		for _, vni := range r.addresses.listVNIs() {
			r.addresses.segments[vni].DeleteFunc(r.makeDeleter(now, isOld))
		}
	}
}

// makeDeleter returns a callback for a table's DeleteFunc that also accounts for each deleted record.
func (r *Reflector) makeDeleter(now fabric.Instant, shouldDelete func(*fabric.Address) bool) func(*fabric.Address, bool) bool {
	r.addresses.applied.Clear()
	return func(record *fabric.Address, isDirty bool) bool {
		if !shouldDelete(record) {
			return false
		}
		r.recordLocation(now, record.Key, record.Location(), fabric.NoRack)
		if !isDirty {
			r.disk.enqueue(record.Key)
		}
		return true
	}
}

// inheritRetention follows a complete pull: this table now holds whatever the peer's did.
func (r *Reflector) inheritRetention(status *wire.Status) {
	r.retention.VerifiedAt = max(r.retention.VerifiedAt, status.Retention.VerifiedAt)
	// A peer that has only discarded its table may lack live addresses, which a switch would then sweep.
	if status.IsComplete || status.Retention.Horizon > status.DiscardedHorizon {
		r.inheritedHorizon = max(r.inheritedHorizon, status.Retention.Horizon)
	}
}

// pendingHorizon is a horizon that takes effect at dueAt.
type pendingHorizon struct {
	horizon fabric.Timestamp
	dueAt   fabric.Instant
}

// delayHorizon returns a horizon that has been permitted for uploadRelayTime, or zero. When a reflector
// returns, the horizon jumps past tombstones whose older versions are still in the queues.
func (r *Reflector) delayHorizon(now fabric.Instant, permitted fabric.Timestamp) fabric.Timestamp {
	if r.pendingHorizon.horizon <= max(r.retention.Horizon, r.discardedHorizon) || permitted < r.pendingHorizon.horizon {
		r.pendingHorizon = pendingHorizon{permitted, now.Add(uploadRelayTime)}
	}
	if now < r.pendingHorizon.dueAt || r.isMeshUnread(now, r.pendingHorizon.dueAt) {
		return 0
	}
	return r.pendingHorizon.horizon
}

// advanceRetention collects the tombstones that every configured reflector has stored for a whole
// retention period.
func (r *Reflector) advanceRetention(now fabric.Instant) {
	if !r.catchUp.isServing {
		return
	}
	step := fabric.Timestamp(r.config.TombstoneRetention / retentionSteps)
	// Tables from disks may all be older than a collection that only a switch has heard of.
	isVerifiable := r.recovery.isComplete || r.retention.VerifiedAt == 0
	if verifiedAt := r.clock.Read(now) / step * step; verifiedAt > r.retention.VerifiedAt && isVerifiable && r.isMeshSynchronized() &&
		!r.isMeshUnread(now, now.Add(time.Duration(verifiedAt-r.clock.Read(now)))) {
		r.retention.VerifiedAt = verifiedAt
	}
	storedByAll := r.getPublishedVerifiedAt()
	for _, n := range r.neighbors {
		adjacency := r.topology.adjacencies[n.RouterID]
		if adjacency == nil {
			storedByAll = 0
			break
		}
		storedByAll = min(storedByAll, adjacency.VerifiedAt)
	}
	r.updateCompleteness(storedByAll)
	horizon := max(r.delayHorizon(now, storedByAll.Add(-r.config.TombstoneRetention)), r.inheritedHorizon)
	if horizon <= r.retention.Horizon || horizon < r.discardedHorizon {
		return
	}
	if r.retention.Horizon != 0 && slices.ContainsFunc(r.clients, func(p *peer) bool { return p.hasSentStatus && !p.hasUploaded }) {
		// That switch filters its upload by the horizon that it was sent.
		return
	}
	r.retention.Horizon = horizon
	collect := r.makeDeleter(now, func(record *fabric.Address) bool { return record.IsCollectable(horizon) })
	for _, vni := range r.addresses.listVNIs() {
		r.addresses.segments[vni].DeleteTombstonesFunc(collect)
	}
	r.deleteBindings(func(s *segment, record *fabric.Binding) bool { return s.IsBindingCollectable(record, horizon) })
	r.deleteUnusedSegments()
}
