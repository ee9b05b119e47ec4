package replica

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// retentionSteps is how often per retention period the watermark advances. It advances to the same values on
	// every reflector, so that tables differ in their tombstones only briefly.
	retentionSteps = 4
	// MaxSwitchAbsence bounds the time for which reflectors that have lost their tables wait for a switch.
	MaxSwitchAbsence = time.Hour
)

// retention is a Server's collection state. The table is never behind: watermark is at most verifiedAt.
type retention struct {
	watermark fabric.Timestamp
	history
	// storedAt is the verifiedAt of the disk.
	storedAt fabric.Timestamp
	// proposal becomes verifiedAt once the mesh has been flushed since its instant.
	proposal timedValue
	// candidates holds the rising values that every reflector has stored. Each becomes the watermark a retention after its instant.
	candidates []timedValue
	// An old disk or switch may be behind a watermark that only a switch knows. So verifiedAt advances only if it has been
	// too recent for that (isContinuous), or once every reflector has heard every switch.
	isContinuous, hasHeardSwitches bool
	// isHistoryNew means that no reflector had a verified table when this one was first verified.
	isHistoryNew bool
	// isEveryTableLost is the last value of SetEveryTableLost.
	isEveryTableLost bool
	// oldestCopy is the earliest claim time of a live record that a copy has supplied before the recovery, or zero.
	oldestCopy fabric.Timestamp
	// continuity is the end of the retention of the last verifiedAt that was within it at its instant. A clock that
	// steps forward shows that it was older.
	continuity timedValue
	// routed holds the routes accepted meanwhile under an old number. They are new, whatever watermark turns up.
	routed     map[fabric.Key]fabric.Sequence
	startedAt  fabric.Instant
	collection collection
	// tableLostAt is when this table was last discarded, or a reflector left the mesh with its own.
	tableLostAt fabric.Instant
}

type timedValue struct {
	value fabric.Timestamp
	at    fabric.Instant
}

// GetRetention returns what a disk with the whole table may record.
func (s *Server) GetRetention() node.Retention {
	return node.Retention{VerifiedAt: s.retention.verifiedAt, Watermark: s.retention.watermark, Gaps: s.retention.gaps}
}

// IsContinuous reports whether this table descends from one that has recently had every tombstone. Otherwise
// the reflectors have lost their tables together, and some switch has not been heard since.
func (s *Server) IsContinuous() bool { return s.retention.isContinuous }

// getHistory returns what the table proves.
func (s *Server) getHistory() history {
	if s.IsRestoring() {
		return history{}
	}
	return s.retention.getProven(s.retention.watermark)
}

// SetTombstoneRetention replaces ServerConfig.TombstoneRetention, also for the tombstones that wait for their collection.
func (s *Server) SetTombstoneRetention(duration time.Duration) {
	s.config.TombstoneRetention = duration
}

// NeedsRoutes reports whether only the racks can tell which records are live: by HasLostRecords, or by SetEveryTableLost.
func (s *Server) NeedsRoutes() bool {
	return (s.HasLostRecords() || s.retention.isEveryTableLost && s.MayLackOldRecords()) && !s.Tracker.AreSwitchesDeferred()
}

// SetEveryTableLost records whether the fabric has run before, and no reflector in reach has a table from then.
// The last value of a recovery applies to the switches that it has skipped.
func (s *Server) SetEveryTableLost(now fabric.Instant, isLost bool) {
	if isLost && !s.retention.isEveryTableLost {
		// The earlier markers did not ask for routes.
		s.Tracker.RepeatMarkers(now)
	}
	s.retention.isEveryTableLost = isLost
}

// HasLostRecords reports whether this table and those of the connected reflectors have all missed a collection.
func (s *Server) HasLostRecords() bool { return s.retention.watermark != 0 && !s.hasVerifiedTable() }

// hasVerifiedTable reports whether this reflector or a connected one has been verified beyond the watermark.
func (s *Server) hasVerifiedTable() bool {
	r := &s.retention
	return r.verifiedAt > r.watermark || slices.ContainsFunc(s.reflectors, func(p *Peer) bool { return p.verifiedAt > r.watermark })
}

// MayLackOldRecords reports whether an old record may be only on a switch: no reflector in reach is verified, or none
// was before this one's start and some switch is unheard.
func (s *Server) MayLackOldRecords() bool {
	return !s.hasVerifiedTable() || !s.hasMeshHeardSwitches() && s.retention.isHistoryNew
}

// MayHaveMissedCollection reports whether no reflector has a verified table, and the switches that were heard have supplied
// records that may have been deleted and collected since they last had a reflector. Only an unheard switch can know that.
func (s *Server) MayHaveMissedCollection(now fabric.Instant) bool {
	return s.retention.oldestCopy != 0 && s.retention.oldestCopy < s.getUnknownWatermark(now) && !s.hasVerifiedTable()
}

// getUnknownWatermark returns the highest watermark that only an unheard switch may know, or zero.
func (s *Server) getUnknownWatermark(now fabric.Instant) fabric.Timestamp {
	r, duration := &s.retention, s.config.TombstoneRetention
	// A table that knows the watermark f has been verified up to a retention after f.
	maxWatermark := s.host.ReadClock(r.startedAt).Add(-duration)
	if r.watermark.Add(duration+duration/retentionSteps) >= maxWatermark || !s.MayLackOldRecords() || s.hasMeshHeardSwitches() || now.Sub(r.startedAt) >= MaxSwitchAbsence {
		return 0
	}
	return maxWatermark
}

// recordCopy precedes the merge of a copy into segment. A record that the table has may be a route, which a rack has just confirmed.
func (r *retention) recordCopy(segment *table.Segment, record *fabric.Address) {
	if claimedAt := record.GetClaimTime(); !record.IsWithdrawn() && (r.oldestCopy == 0 || claimedAt < r.oldestCopy) {
		if current, isKnown := segment.Get(record.MAC); !isKnown || record.Supersedes(&current) {
			r.oldestCopy = claimedAt
		}
	}
}

// RecordStored follows a commit of stored, a result of GetRetention or zero.
func (s *Server) RecordStored(stored node.Retention) { s.retention.storedAt = stored.VerifiedAt }

// GetWithdrawalTime returns the time for a new tombstone, which no proven value may be above.
func (s *Server) GetWithdrawalTime(now fabric.Instant) fabric.Timestamp {
	return max(s.host.ReadClock(now), s.retention.verifiedAt, s.retention.proposal.value)
}

// recordRoute precedes the merge of a switch's route. The number of a managed VM need not be a recent time.
func (s *Server) recordRoute(now fabric.Instant, route *fabric.Address) {
	if r := &s.retention; !r.isContinuous && isOldAddress(route, s.host.ReadClock(now).Add(-s.config.TombstoneRetention)) {
		if r.routed == nil {
			r.routed = map[fabric.Key]fabric.Sequence{}
		}
		r.routed[route.Key] = route.Sequence
	}
}

// mergeWatermark makes suspects of the old records of a table that has missed a collection, and recovers again.
func (s *Server) mergeWatermark(now fabric.Instant, watermark fabric.Timestamp) {
	r := &s.retention
	if r.watermark = max(r.watermark, watermark); watermark <= r.verifiedAt {
		return
	}
	r.history = r.skipTo(watermark)
	isOld := func(record *fabric.Address) bool {
		sequence, isRouted := r.routed[record.Key]
		return isOldAddress(record, watermark) && (!isRouted || sequence != record.Sequence)
	}
	hasOld := func(vni fabric.VNI) bool {
		segment := s.GetTable(vni)
		return segment.ContainsFunc(isOld) || slices.ContainsFunc(segment.Bindings.List(), func(record fabric.Binding) bool { return isOldBinding(&record, watermark) })
	}
	if !slices.ContainsFunc(s.ListVNIs(), hasOld) {
		if !s.Tracker.HasRecovered() {
			// The earlier markers did not ask for routes.
			s.Tracker.RepeatMarkers(now)
		}
		return
	}
	s.host.CloseSessions(now)
	for _, vni := range s.ListVNIs() {
		segment := s.segments.Get(vni)
		segment.merged = nil
		for _, record := range listAddresses(&segment.Segment, isOld) {
			s.addOwnUnverifiedRecord(&unverifiedAddress{record})
		}
		for _, record := range segment.Bindings.List() {
			if isOldBinding(&record, watermark) {
				s.addOwnUnverifiedRecord(&unverifiedBinding{record})
			}
		}
		segment.DeleteFunc(s.makeDeleter(now, isOld))
		segment.DeleteBindingsFunc(s.makeBindingDeleter(func(record *fabric.Binding) bool { return isOldBinding(record, watermark) }))
	}
	for _, p := range s.peers {
		p.merged = wire.Receipt{}
		p.cursor, p.pulls, p.queue, p.urgentQueue = wire.Cursor{}, nil, nil, nil
	}
	s.incarnation, s.log.first = s.incarnation+2, s.log.count
	s.applied.Clear()
	s.Tracker.ForgetFlushes(now)
	r.proposal, r.oldestCopy, r.hasHeardSwitches, r.tableLostAt = timedValue{}, 0, false, now
}

func (s *Server) makeDeleter(now fabric.Instant, shouldDelete func(*fabric.Address) bool) func(*fabric.Address, bool) bool {
	return func(record *fabric.Address, isMarked bool) bool {
		isDeleted := shouldDelete(record)
		if isDeleted {
			s.host.RecordDeletion(now, record, isMarked)
		}
		return isDeleted
	}
}

func (s *Server) makeBindingDeleter(shouldDelete func(*fabric.Binding) bool) func(*fabric.Binding) bool {
	return func(record *fabric.Binding) bool {
		isDeleted := shouldDelete(record)
		if isDeleted {
			s.host.RecordBinding(record, nil)
		}
		return isDeleted
	}
}

// advanceVerification inherits verifiedAt from a reconciled reflector, or proves it by flushing the mesh.
func (s *Server) advanceVerification(now fabric.Instant) {
	r := &s.retention
	if !r.hasHeardSwitches {
		isUnheard := func(p *Peer) bool { return !p.isReflector && !p.source.HasEverBeenFlushed() }
		r.hasHeardSwitches = !slices.ContainsFunc(s.peers, isUnheard) || now.Sub(r.startedAt) >= MaxSwitchAbsence
	}
	if len(s.quarantine.segments) > 0 {
		// The table may lack tombstones and live records, so it stops the collection as an absent reflector does.
		return
	}
	for _, p := range s.reflectors {
		// The own history covers the records that are unverified records now, so it must prove nothing until they are decided.
		if (p.verifiedAt > r.verifiedAt || p.verifiedAt == r.verifiedAt && p.gaps != r.gaps) && p.IsReconciled() && !s.unverifiedRecords.hasOwnRecords {
			r.history = r.join(p.history)
		}
	}
	if !s.IsWhole() {
		return
	}
	clock, step := s.host.ReadClock(now), fabric.Timestamp(s.config.TombstoneRetention/retentionSteps)
	if expiresAt := r.verifiedAt.Add(s.config.TombstoneRetention); expiresAt >= clock {
		r.continuity, r.routed = timedValue{expiresAt, now}, nil
	}
	r.isContinuous = r.continuity.value != 0 && r.continuity.value >= s.host.ReadClock(r.continuity.at)
	proposed, lostAt := clock/step*step, s.host.ReadClock(s.findLatestLoss())
	if proposed <= lostAt && r.verifiedAt <= lostAt {
		// A switch that is verified only within a gap has no record that an absence could disprove.
		proposed = clock
	}
	// A table that was never verified knows no watermark, as at a fabric's first start.
	if r.proposal.value <= r.verifiedAt && proposed > r.verifiedAt && (r.isContinuous || r.verifiedAt == 0 || s.hasMeshHeardSwitches()) {
		r.proposal = timedValue{proposed, now}
		s.Tracker.FlushMesh(now)
	}
	isAhead := func(p *Peer) bool { return p.verifiedAt > r.verifiedAt }
	if r.proposal.value > r.verifiedAt && s.Tracker.GetMeshFlushTime() >= r.proposal.at && !slices.ContainsFunc(s.reflectors, isAhead) {
		r.isHistoryNew = r.isHistoryNew || r.verifiedAt <= r.watermark
		r.gaps = r.gaps.Add(fabric.Span{Start: r.verifiedAt, End: lostAt})
		r.verifiedAt = r.proposal.value
	}
}

// findLatestLoss returns an instant since which no reflector has lost a record. Any restart counts, because an old disk looks like a current one.
func (s *Server) findLatestLoss() fabric.Instant {
	lostAt := max(s.retention.startedAt, s.retention.tableLostAt)
	for _, p := range s.reflectors {
		lostAt = max(lostAt, p.startedAt)
	}
	return lostAt
}

func (s *Server) hasMeshHeardSwitches() bool {
	return s.retention.hasHeardSwitches && !slices.ContainsFunc(s.reflectors, func(p *Peer) bool { return !p.hasHeardSwitches })
}

// advanceWatermark raises the watermark to 1 ns below what every reflector has stored for a whole retention period. Each switch
// that was connected in that period has been told. So verifiedAt equals the watermark only after mergeWatermark has raised it,
// which tells a table that may have discarded live records from one that an absent reflector keeps from being verified.
func (s *Server) advanceWatermark(now fabric.Instant) {
	r := &s.retention
	storedByAll := min(r.storedAt, r.verifiedAt)
	for _, p := range s.reflectors {
		storedByAll = min(storedByAll, p.storedAt)
	}
	maxWatermark := storedByAll - 1
	r.candidates = slices.DeleteFunc(r.candidates, func(candidate timedValue) bool {
		if candidate.value <= maxWatermark && now.Sub(candidate.at) >= s.config.TombstoneRetention {
			r.watermark = max(r.watermark, candidate.value)
		}
		return candidate.value > maxWatermark || candidate.value <= r.watermark
	})
	if last := len(r.candidates) - 1; maxWatermark > r.watermark && (last < 0 || maxWatermark > r.candidates[last].value) {
		r.candidates = append(r.candidates, timedValue{maxWatermark, now})
	}
}

func (s *Server) collectTombstones(now fabric.Instant) (hasWork bool) {
	c, watermark := &s.retention.collection, s.retention.watermark
	for _, p := range s.reflectors {
		if p.requestHidden(watermark, func(vni fabric.VNI) { s.collectSegment(now, s.segments.Get(vni), watermark) }) {
			s.hasRequests, hasWork = true, true
		}
	}
	return c.advance(watermark, s.config.Parameters.CollectionBudget, s.ListVNIs, func(vni fabric.VNI) int {
		segment := s.segments.Get(vni)
		cost := getScanCost(&segment.Segment)
		s.collectSegment(now, segment, c.watermark)
		s.deleteIfUnused(segment)
		return cost
	}) || hasWork
}

func (s *Server) collectSegment(now fabric.Instant, segment *serverSegment, watermark fabric.Timestamp) {
	segment.DeleteTombstonesFunc(s.makeDeleter(now, func(record *fabric.Address) bool { return record.IsCollectable(watermark) }))
	segment.DeleteBindingsFunc(s.makeBindingDeleter(func(record *fabric.Binding) bool { return segment.IsBindingCollectable(record, watermark) }))
}
