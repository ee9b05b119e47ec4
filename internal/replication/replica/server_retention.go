package replica

import (
	"math"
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
	server    *Server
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
	predecessor
	// awaitsOrphans means that some Peer.awaitedUntil has not passed.
	awaitsOrphans bool
	// switchVerifiedAt is the latest time before startedAt up to which some switch's table has been verified.
	switchVerifiedAt fabric.Timestamp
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
func (retention *retention) getHistory() history {
	if retention.server.IsRestoring() {
		return history{}
	}
	return retention.getProven(retention.watermark)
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
func (s *Server) HasLostRecords() bool {
	return s.retention.watermark != 0 && !s.retention.hasVerifiedTable()
}

// hasVerifiedTable reports whether this reflector or a connected one has been verified beyond the watermark.
func (retention *retention) hasVerifiedTable() bool {
	return retention.verifiedAt > retention.watermark || slices.ContainsFunc(retention.server.reflectors, func(p *Peer) bool { return p.verifiedAt > retention.watermark })
}

// MayLackOldRecords reports whether an old record may be only on a switch: no reflector in reach is verified, or none
// was before this one's start and some switch is unheard.
func (s *Server) MayLackOldRecords() bool {
	return !s.retention.hasVerifiedTable() || !s.retention.hasMeshHeardSwitches() && s.retention.isHistoryNew
}

// MayHaveMissedCollection reports whether no reflector has a verified table, and the switches that were heard have supplied
// records that may have been deleted and collected since they last had a reflector. Only an unheard switch can know that.
func (s *Server) MayHaveMissedCollection(now fabric.Instant) bool {
	return s.retention.oldestCopy != 0 && s.retention.oldestCopy < s.retention.getUnknownWatermark(now) && !s.retention.hasVerifiedTable()
}

// getUnknownWatermark returns the highest watermark that only an unheard switch may know, or zero.
func (retention *retention) getUnknownWatermark(now fabric.Instant) fabric.Timestamp {
	s := retention.server
	duration := s.config.TombstoneRetention
	// A table that knows the watermark f has been verified up to a retention after f, and further if an unheard switch has held f back.
	verifiedAt := max(retention.watermark.Add(duration), retention.switchVerifiedAt)
	maxWatermark := s.host.ReadClock(retention.startedAt).Add(-duration)
	if verifiedAt.Add(duration/retentionSteps) >= maxWatermark || !s.MayLackOldRecords() || retention.hasMeshHeardSwitches() || now.Sub(retention.startedAt) >= MaxSwitchAbsence {
		return 0
	}
	return maxWatermark
}

// mergeSwitchVerification ignores a time after the start, which says nothing about the tables that were lost then.
func (retention *retention) mergeSwitchVerification(verifiedAt fabric.Timestamp) {
	if verifiedAt > retention.switchVerifiedAt && verifiedAt <= retention.server.host.ReadClock(retention.startedAt) {
		retention.switchVerifiedAt = verifiedAt
	}
}

// recordCopy precedes the merge of a copy into segment. A record that the table has may be a route, which a rack has just confirmed.
func (retention *retention) recordCopy(segment *table.Segment, record *fabric.Address) {
	if claimedAt := record.GetClaimTime(); !record.IsWithdrawn() && (retention.oldestCopy == 0 || claimedAt < retention.oldestCopy) {
		if current, isKnown := segment.Get(record.MAC); !isKnown || record.Supersedes(&current) {
			retention.oldestCopy = claimedAt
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
func (retention *retention) recordRoute(now fabric.Instant, route *fabric.Address) {
	if !retention.isContinuous && isOldAddress(route, retention.server.host.ReadClock(now).Add(-retention.server.config.TombstoneRetention)) {
		if retention.routed == nil {
			retention.routed = map[fabric.Key]fabric.Sequence{}
		}
		retention.routed[route.Key] = route.Sequence
	}
}

// mergeWatermark makes suspects of the old records of a table that has missed a collection, and recovers again.
func (retention *retention) mergeWatermark(now fabric.Instant, watermark fabric.Timestamp) {
	s := retention.server
	if retention.watermark = max(retention.watermark, watermark); watermark <= retention.verifiedAt {
		return
	}
	retention.history = retention.skipTo(watermark)
	isOld := func(record *fabric.Address) bool {
		sequence, isRouted := retention.routed[record.Key]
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
			s.unverifiedRecords.addOwnUnverifiedRecord(&unverifiedAddress{record})
		}
		for _, record := range segment.Bindings.List() {
			if isOldBinding(&record, watermark) {
				s.unverifiedRecords.addOwnUnverifiedRecord(&unverifiedBinding{record})
			}
		}
		segment.DeleteFunc(retention.makeDeleter(now, isOld))
		segment.DeleteBindingsFunc(retention.makeBindingDeleter(func(record *fabric.Binding) bool { return isOldBinding(record, watermark) }))
	}
	for _, p := range s.peers {
		p.merged = wire.Receipt{}
		p.cursor, p.pulls, p.queue, p.urgentQueue, p.backlog = wire.Cursor{}, nil, nil, nil, offerBacklog{}
	}
	s.incarnation, s.log.first = s.incarnation+2, s.log.count
	s.applied.Clear()
	s.Tracker.ForgetFlushes(now)
	retention.proposal, retention.oldestCopy, retention.hasHeardSwitches, retention.tableLostAt = timedValue{}, 0, false, now
}

func (retention *retention) makeDeleter(now fabric.Instant, shouldDelete func(*fabric.Address) bool) func(*fabric.Address, bool) bool {
	return func(record *fabric.Address, isMarked bool) bool {
		isDeleted := shouldDelete(record)
		if isDeleted {
			retention.server.host.RecordDeletion(now, record, isMarked)
		}
		return isDeleted
	}
}

func (retention *retention) makeBindingDeleter(shouldDelete func(*fabric.Binding) bool) func(*fabric.Binding) bool {
	return func(record *fabric.Binding) bool {
		isDeleted := shouldDelete(record)
		if isDeleted {
			retention.server.host.RecordBinding(record, nil)
		}
		return isDeleted
	}
}

// advanceVerification inherits verifiedAt from a reconciled reflector, or proves it by flushing the mesh.
func (retention *retention) advanceVerification(now fabric.Instant) {
	s := retention.server
	if !retention.hasHeardSwitches {
		isUnheard := func(p *Peer) bool { return !p.isReflector && !p.source.HasEverBeenFlushed() }
		retention.hasHeardSwitches = !slices.ContainsFunc(s.peers, isUnheard) || now.Sub(retention.startedAt) >= MaxSwitchAbsence
	}
	retention.reviewAwaitedSwitches()
	retention.reviewOrphans(now)
	if len(s.quarantine.segments) > 0 {
		// The table may lack tombstones and live records, so it stops the collection as an absent reflector does.
		return
	}
	for _, p := range s.reflectors {
		// The own history covers the records that are unverified records now, so it must prove nothing until they are decided.
		if (p.verifiedAt > retention.verifiedAt || p.verifiedAt == retention.verifiedAt && p.gaps != retention.gaps) && p.IsReconciled() && !s.unverifiedRecords.hasOwnRecords {
			retention.history = retention.join(p.history)
		}
	}
	if !s.IsWhole() {
		return
	}
	clock, step := s.host.ReadClock(now), fabric.Timestamp(s.config.TombstoneRetention/retentionSteps)
	if expiresAt := retention.verifiedAt.Add(s.config.TombstoneRetention); expiresAt >= clock {
		retention.continuity, retention.routed = timedValue{expiresAt, now}, nil
	}
	retention.isContinuous = retention.continuity.value != 0 && retention.continuity.value >= s.host.ReadClock(retention.continuity.at)
	proposed, lostAt := clock/step*step, s.host.ReadClock(retention.findLatestLoss())
	if proposed <= lostAt && retention.verifiedAt <= lostAt {
		// A switch that is verified only within a gap has no record that an absence could disprove.
		proposed = clock
	}
	// A table that was never verified knows no watermark, as at a fabric's first start.
	if retention.proposal.value <= retention.verifiedAt && proposed > retention.verifiedAt && (retention.isContinuous || retention.verifiedAt == 0 || retention.hasMeshHeardSwitches()) {
		retention.proposal = timedValue{proposed, now}
		s.Tracker.FlushMesh(now)
	}
	isAhead := func(p *Peer) bool { return p.verifiedAt > retention.verifiedAt }
	if retention.proposal.value > retention.verifiedAt && s.Tracker.GetMeshFlushTime() >= retention.proposal.at && !slices.ContainsFunc(s.reflectors, isAhead) {
		retention.isHistoryNew = retention.isHistoryNew || retention.verifiedAt <= retention.watermark
		retention.gaps = retention.gaps.Add(fabric.Span{Start: retention.verifiedAt, End: lostAt})
		retention.verifiedAt = retention.proposal.value
	}
}

// findLatestLoss returns an instant since which no reflector has lost a record. Any restart counts, because an old disk looks like a current one.
func (retention *retention) findLatestLoss() fabric.Instant {
	lostAt := max(retention.startedAt, retention.tableLostAt)
	for _, p := range retention.server.reflectors {
		lostAt = max(lostAt, p.startedAt)
	}
	return lostAt
}

func (retention *retention) hasMeshHeardSwitches() bool {
	return retention.hasHeardSwitches && !slices.ContainsFunc(retention.server.reflectors, func(p *Peer) bool { return !p.hasHeardSwitches })
}

// advanceWatermark raises the watermark to 1 ns below what every reflector has stored for a whole retention period. Each switch
// that was connected in that period has been told. So verifiedAt equals the watermark only after mergeWatermark has raised it,
// which tells a table that may have discarded live records from one that an absent reflector keeps from being verified.
func (retention *retention) advanceWatermark(now fabric.Instant) {
	storedByAll := min(retention.getCollectableTime(), retention.verifiedAt)
	for _, p := range retention.server.reflectors {
		storedByAll = min(storedByAll, p.storedAt)
	}
	maxWatermark := storedByAll - 1
	retention.candidates = slices.DeleteFunc(retention.candidates, func(candidate timedValue) bool {
		if candidate.value <= maxWatermark && now.Sub(candidate.at) >= retention.server.config.TombstoneRetention {
			retention.watermark = max(retention.watermark, candidate.value)
		}
		return candidate.value > maxWatermark || candidate.value <= retention.watermark
	})
	if last := len(retention.candidates) - 1; maxWatermark > retention.watermark && (last < 0 || maxWatermark > retention.candidates[last].value) {
		retention.candidates = append(retention.candidates, timedValue{maxWatermark, now})
	}
}

func (retention *retention) collectTombstones(now fabric.Instant) (hasWork bool) {
	s := retention.server
	c, watermark := &retention.collection, retention.watermark
	for _, p := range s.reflectors {
		if p.requestHidden(watermark, func(vni fabric.VNI) { retention.collectSegment(now, s.segments.Get(vni), watermark, 0, math.MaxInt) }) {
			s.hasRequests, hasWork = true, true
		}
	}
	return c.advance(watermark, s.config.Parameters.CollectionBudget, s.ListVNIs, func(vni fabric.VNI, start table.Position, budget int) (int, table.Position) {
		segment := s.segments.Get(vni)
		cost := getScanCost(&segment.Segment)
		next := retention.collectSegment(now, segment, c.watermark, start, budget)
		s.deleteIfUnused(segment)
		return cost, next
	}) || hasWork
}

// collectSegment has the start, budget and result of table.Segment.DeleteTombstonesFunc. The bindings follow the last address.
func (retention *retention) collectSegment(now fabric.Instant, segment *serverSegment, watermark fabric.Timestamp, start table.Position, budget int) (next table.Position) {
	isCollectable := func(record *fabric.Address) bool { return record.IsCollectable(watermark) }
	if next = segment.DeleteTombstonesFunc(start, budget, retention.makeDeleter(now, isCollectable)); next != 0 {
		return next
	}
	segment.DeleteBindingsFunc(retention.makeBindingDeleter(func(record *fabric.Binding) bool { return segment.IsBindingCollectable(record, watermark) }))
	return 0
}
