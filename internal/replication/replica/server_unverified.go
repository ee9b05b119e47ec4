package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// A reflector judges the old records of each table that has missed a collection, its own included. One is withdrawn if some
// table has had it and lacks it, or if its rack denies it. Every other one is merged.

const (
	// inquiryTime is the wait for the other replicas' answers to wire.UnverifiedRecords.
	inquiryTime = 500 * time.Millisecond
	// The passes over the unverified records are reviewInterval apart, and reviewDelay more for each. Without any, only the racks are reviewed.
	reviewInterval, reviewDelay, idleReviewInterval = 50 * time.Millisecond, 200 * time.Nanosecond, 250 * time.Millisecond
	// maxInquiryCount bounds the unverified records that all reflectors together ask about in one pass.
	maxInquiryCount = 1 << 14
)

// unverifiedRecords holds the records that await a decision. They are in no table of this reflector.
type unverifiedRecords struct {
	server  *Server
	byKey   map[unverifiedKey]*suspicion
	hasRack map[fabric.RackID]bool
	// queue has each value of byKey, and decided ones until the next pass.
	queue []*suspicion
	// The present pass has yet to review the first unreviewedCount of queue, and may ask about inquiryCount more.
	unreviewedCount, inquiryCount int
	reviewedAt                    fabric.Instant
	// merged holds the records that the present step has merged without evidence.
	merged []unprovenRecord
	// postponedCount counts the unverified records with isPostponed.
	postponedCount int
	// hasOwnRecords means that some suspect was in the table or on the disk.
	hasOwnRecords bool
	// denied holds the unverified records that their racks have denied, until releaseDenials.
	denied map[unverifiedKey]*suspicion
	// hasAskedSwitch follows the first inquiry to a switch, for this reflector or another.
	hasAskedSwitch bool
}

// suspicion is the state of one unverified record.
type suspicion struct {
	record unverifiedRecord
	origin wire.Origin
	// source is the switch that has supplied record, or nil.
	source *Peer
	// holders has the switches that await the decision.
	holders []*Peer
	// The other replicas were asked first at askedAt, and last at repeatedAt. Both are zero before that.
	askedAt, repeatedAt fabric.Instant
	// hasReachedAll means that every source was flushed or skipped at repeatedAt.
	hasReachedAll bool
	// mayBeStale means that source has been away since long before the reflectors lost their tables, and lacks the rack.
	// With isHolderCurrent it knows of no collection that it has missed, so no Denial would remove the record.
	mayBeStale, isHolderCurrent bool
	// isPostponed means that the decision waits for an absent switch, and that only starting switches wait for the decision.
	isPostponed bool
	// isDeniedByRack follows a wire.RackDenial of record.
	isDeniedByRack bool
}

// HasUnverifiedRecords reports whether some old record awaits a decision that is not postponed.
func (s *Server) HasUnverifiedRecords() bool {
	return len(s.unverifiedRecords.byKey) > s.unverifiedRecords.postponedCount
}

// AwaitsRacks reports whether a recovery depends on what the racks announce: by NeedsRoutes, or for the decision on an old record.
func (s *Server) AwaitsRacks() bool { return s.NeedsRoutes() || s.unverifiedRecords.hasAskedSwitch }

// IsWhole reports whether the table has recovered, and lacks none of its own old records.
func (s *Server) IsWhole() bool {
	return s.Tracker.HasRecovered() && !s.unverifiedRecords.hasOwnRecords
}

// ListAwaitedRacks returns, in ascending order, the racks that have had an unverified record since there was last none. It is
// empty while the decisions wait for a source.
func (s *Server) ListAwaitedRacks() []fabric.RackID {
	if !s.HasUnverifiedRecords() || !s.Tracker.HasFlushedSources() {
		return nil
	}
	return slices.Sorted(maps.Keys(s.unverifiedRecords.hasRack))
}

// add returns the suspicion of the latest claim under the key of record.
func (unverified *unverifiedRecords) add(record unverifiedRecord, origin wire.Origin, source *Peer) *suspicion {
	if unverified.byKey == nil {
		unverified.byKey, unverified.hasRack = map[unverifiedKey]*suspicion{}, map[fabric.RackID]bool{}
	}
	unverified.hasRack[record.getRack()] = true
	known := unverified.byKey[record.getKey()]
	if known == nil {
		known = &suspicion{}
		unverified.byKey[record.getKey()], unverified.queue = known, append(unverified.queue, known)
	}
	if known.record == nil || record.getClaimTime() > known.record.getClaimTime() {
		unverified.setPostponed(known, false)
		*known = suspicion{record: record, origin: origin, source: source, holders: known.holders}
	}
	return known
}

func (unverified *unverifiedRecords) setPostponed(known *suspicion, isPostponed bool) {
	if isPostponed && !known.isPostponed {
		unverified.postponedCount++
	} else if !isPostponed && known.isPostponed {
		unverified.postponedCount--
	}
	known.isPostponed = isPostponed
}

func (unverified *unverifiedRecords) remove(known *suspicion) {
	unverified.setPostponed(known, false)
	delete(unverified.byKey, known.record.getKey())
}

// addOwnUnverifiedRecord follows the removal of record from the table, or from what the disk has supplied.
func (unverified *unverifiedRecords) addOwnUnverifiedRecord(record unverifiedRecord) {
	unverified.add(record, unverified.server.restore.origin, nil)
	// The racks have not been asked about the records that the table had.
	unverified.hasOwnRecords, unverified.server.racks = true, rackAnswers{}
}

// judgeUnverifiedRecords answers the switch p, which has missed a collection.
func (p *Peer) judgeUnverifiedRecords(now fabric.Instant, message *wire.UnverifiedRecords) {
	s := p.server
	for record := range listUnverifiedRecords(&message.Records) {
		key := record.getKey()
		segment := s.GetTable(key.VNI)
		relation, denied := record.compareWith(segment), s.unverifiedRecords.denied[key]
		switch {
		case p.session == nil || relation.isCurrent():
		case s.retention.getHistory().provesWithdrawal(segment, record, message.Held):
			record.appendTo(&p.denial.Records)
			s.unverifiedRecords.applyDenial(now, record)
		case relation == relationAbsent && denied != nil && denied.record.getClaimTime() >= record.getClaimTime():
			// Each round gets the unverified records again, and would wait for the rack again.
			denied.addHolder(p)
		case !p.AcceptsCopies(key.VNI):
			// This table has merged or suspected every record of the switch since a reflector was last absent.
			if known := s.unverifiedRecords.byKey[key]; known != nil {
				known.addHolder(p)
			} else {
				record.appendTo(&p.denial.Records)
			}
		case !record.admit(now, p.session):
		case relation == relationSuccessor:
			record.mergeInto(now, s, p)
		default:
			known := s.unverifiedRecords.add(record, wire.Origin{Held: message.Held}, p)
			if known.addHolder(p); known.record == record {
				known.mayBeStale = !p.Racks.Contains(record.getRack()) && s.unverifiedRecords.precedesLoss(known.origin, record)
			}
		}
	}
	s.unverifiedRecords.sendDenials()
}

// postponeCopy reports whether a copy from the switch p becomes an unverified record, because it is below Peer.getUnknownWatermark. A switch of
// its rack is trusted: it is the likeliest to have the only copy.
func (p *Peer) postponeCopy(record unverifiedRecord) bool {
	s := p.server
	if p.Racks.Contains(record.getRack()) || record.compareWith(s.GetTable(record.getKey().VNI)) != relationAbsent {
		return false
	}
	known := s.unverifiedRecords.add(record, wire.Origin{Held: fabric.Span{End: p.watermark}}, p)
	known.mayBeStale, known.isHolderCurrent = true, true
	s.unverifiedRecords.setPostponed(known, true)
	return true
}

// getUnknownWatermark returns the watermark that p may have missed without knowing it, or zero. A recovery waits for every switch instead.
// If p knows no watermark at all, nothing shows that the lost tables have ever collected a tombstone.
func (p *Peer) getUnknownWatermark(now fabric.Instant, isCopy bool) fabric.Timestamp {
	if p.isReflector || !isCopy || p.watermark == 0 || !p.server.IsWhole() {
		return 0
	}
	return p.server.retention.getUnknownWatermark(now)
}

func (known *suspicion) addHolder(p *Peer) {
	if !slices.Contains(known.holders, p) {
		known.holders = append(known.holders, p)
	}
}

// answerInquiry denies the unverified records of the reflector p that this table can, and asks the switches about the others.
func (p *Peer) answerInquiry(message *wire.UnverifiedRecords) {
	s := p.server
	var undecided []unverifiedRecord
	for record := range listUnverifiedRecords(&message.Records) {
		if s.isWithdrawn(record, message.Held) || s.unverifiedRecords.hasRackDenied(record, message.Origin) {
			record.appendTo(&p.denial.Records)
		} else {
			undecided = append(undecided, record)
		}
	}
	s.unverifiedRecords.sendDenials()
	s.unverifiedRecords.sendInquiry(undecided, message.Origin, false)
}

// sendInquiry asks the switches that have the racks of records or import their tenant segments, and with includesMesh every reflector.
func (unverified *unverifiedRecords) sendInquiry(records []unverifiedRecord, origin wire.Origin, includesMesh bool) {
	for _, p := range unverified.server.peers {
		if !p.isIntroduced || p.isReflector && !includesMesh {
			continue
		}
		inquiry := wire.UnverifiedRecords{Origin: origin}
		for _, record := range records {
			if p.mayJudge(record) {
				record.appendTo(&inquiry.Records)
			}
		}
		if !inquiry.IsEmpty() {
			p.transport.Send(&inquiry)
			unverified.hasAskedSwitch = unverified.hasAskedSwitch || !p.isReflector
		}
	}
}

// mayJudge reports whether p is a reflector, or a switch that has the rack of record or imports its tenant segment.
func (p *Peer) mayJudge(record unverifiedRecord) bool {
	segment := p.server.segments.Get(record.getKey().VNI)
	return p.isReflector || p.ImportsAll || p.Racks.Contains(record.getRack()) || segment != nil && p.subscriptions.contains(segment.ordinal)
}

// receiveDenial passes a switch's on to the mesh, because the inquiry may be another reflector's.
func (p *Peer) receiveDenial(now fabric.Instant, message *wire.Denial) {
	s := p.server
	for record := range listUnverifiedRecords(&message.Records) {
		s.unverifiedRecords.applyDenial(now, record)
		s.withdrawUnproven(now, record)
	}
	p.relayToMesh(message)
	s.unverifiedRecords.sendDenials()
}

// relayToMesh sends message to every reflector, if p is a switch.
func (p *Peer) relayToMesh(message wire.Message) {
	for _, other := range p.server.reflectors {
		if !p.isReflector && other.isIntroduced {
			other.transport.Send(message)
		}
	}
}

// applyDenial ends the suspicion of denied, or of an earlier claim, and queues the decision for its holders.
func (unverified *unverifiedRecords) applyDenial(now fabric.Instant, denied unverifiedRecord) {
	unverified.server.denials.add(denied)
	known := unverified.byKey[denied.getKey()]
	if known == nil || known.record.getClaimTime() > denied.getClaimTime() {
		return
	}
	unverified.remove(known)
	unverified.informHolders(now, known)
}

func (unverified *unverifiedRecords) deferDenial(known *suspicion) {
	if len(known.holders) == 0 && !known.isHolderCurrent {
		return
	}
	if unverified.denied == nil {
		unverified.denied = map[unverifiedKey]*suspicion{}
	}
	if earlier := unverified.denied[known.record.getKey()]; earlier != nil {
		for _, p := range earlier.holders {
			known.addHolder(p)
		}
	}
	unverified.denied[known.record.getKey()] = known
}

// releaseDenials ends the suspicions that a rack has denied, once every switch is heard. The VM may have moved, and until
// then a holder would take the removal for its deletion.
func (unverified *unverifiedRecords) releaseDenials(now fabric.Instant) {
	if len(unverified.denied) == 0 || !unverified.server.retention.hasMeshHeardSwitches() {
		return
	}
	for _, key := range slices.SortedFunc(maps.Keys(unverified.denied), unverifiedKey.compare) {
		unverified.informHolders(now, unverified.denied[key])
	}
	unverified.denied = nil
	unverified.sendDenials()
}

// informHolders queues the Denial of known. A rack also denies a VM that has left without a withdrawal, so a tombstone keeps
// a current table from bringing the record back.
func (unverified *unverifiedRecords) informHolders(now fabric.Instant, known *suspicion) {
	relation := known.record.compareWith(unverified.server.GetTable(known.record.getKey().VNI))
	if relation == relationHeld {
		return
	}
	if relation == relationAbsent && (known.isHolderCurrent || len(known.holders) > 0) {
		known.record.withdraw(now, unverified.server)
	}
	for _, p := range known.holders {
		if p.isIntroduced {
			known.record.appendTo(&p.denial.Records)
		}
	}
}

func (unverified *unverifiedRecords) sendDenials() {
	for _, p := range unverified.server.peers {
		if !p.denial.IsEmpty() {
			p.transport.Send(&p.denial)
			p.denial = wire.Denial{}
		}
	}
}

// reviewUnverifiedRecords runs one step of a pass, and reports whether another is due.
func (unverified *unverifiedRecords) reviewUnverifiedRecords(now fabric.Instant) (hasWork bool) {
	s := unverified.server
	if unverified.releaseDenials(now); s.unproven != nil && s.retention.hasMeshHeardSwitches() {
		s.unproven = nil
	}
	s.expireDenials()
	interval := reviewInterval + time.Duration(len(unverified.queue))*reviewDelay
	if !s.HasUnverifiedRecords() {
		s.isReadinessDue, unverified.hasOwnRecords, interval = s.isReadinessDue || unverified.hasOwnRecords, false, idleReviewInterval
		if clear(unverified.hasRack); len(unverified.byKey) == 0 {
			s.isReadinessDue = s.isReadinessDue || unverified.byKey != nil
			*unverified = unverifiedRecords{server: s, reviewedAt: unverified.reviewedAt, denied: unverified.denied, hasAskedSwitch: unverified.hasAskedSwitch}
		}
	}
	if unverified.unreviewedCount == 0 && now.Sub(unverified.reviewedAt) < interval {
		return false
	}
	// Any source may have the record, or the evidence.
	isFlushed := s.Tracker.HasFlushedSources()
	if unverified.reviewedAt = now; unverified.unreviewedCount == 0 {
		s.racks.update(now, s.host, isFlushed)
		unverified.unreviewedCount, unverified.inquiryCount = len(unverified.queue), maxInquiryCount/(1+len(s.reflectors))
	}
	if len(unverified.byKey) == 0 {
		return false
	}
	var inquiry []unverifiedRecord
	var origin wire.Origin
	returnedAt := s.Tracker.GetReturnTime()
	for budget := s.config.Parameters.CollectionBudget; unverified.unreviewedCount > 0 && budget > 0; budget -= segmentCost {
		known := unverified.queue[0]
		unverified.queue, unverified.unreviewedCount = unverified.queue[1:], unverified.unreviewedCount-1
		if unverified.byKey[known.record.getKey()] != known || unverified.applyDecision(now, returnedAt, known) {
			continue
		}
		unverified.queue = append(unverified.queue, known)
		if known.hasReachedAll || unverified.inquiryCount == 0 || (!isFlushed || known.isPostponed) && now.Sub(known.repeatedAt) < inquiryTime/2 {
			continue
		}
		if known.origin != origin {
			unverified.sendInquiry(inquiry, origin, true)
			inquiry, origin = nil, known.origin
		}
		inquiry, unverified.inquiryCount = append(inquiry, known.record), unverified.inquiryCount-1
		known.askedAt, known.repeatedAt, known.hasReachedAll = cmp.Or(known.askedAt, now), now, isFlushed
	}
	unverified.sendInquiry(inquiry, origin, true)
	s.recordUnproven(unverified.merged, true)
	unverified.merged = nil
	unverified.sendDenials()
	return unverified.unreviewedCount > 0 || !s.HasUnverifiedRecords() && len(unverified.hasRack) > 0
}

// applyDecision reports whether known is decided. returnedAt is from recovery.Tracker.GetReturnTime.
func (unverified *unverifiedRecords) applyDecision(now, returnedAt fabric.Instant, known *suspicion) (isDecided bool) {
	s := unverified.server
	record := known.record
	segment, rack := s.GetTable(record.getKey().VNI), s.racks.get(record.getRack())
	relation := record.compareWith(segment)
	isAnswerable := rack.dueAt != 0 && record.isAnnounced() && !known.origin.IsBackup && !known.isHolderCurrent
	isAnswered := known.hasReachedAll && now.Sub(known.repeatedAt) >= inquiryTime
	switch {
	case relation == relationHeld || relation == relationSuccessor:
	case s.isWithdrawn(record, known.origin.Held) || record.isAnnounced() && s.host.IsRackRetired(record.getRack()):
		unverified.applyDenial(now, record)
		return true
	case unverified.hasRackDenied(record, known.origin) || isAnswerable && isAnswered && rack.answeredAt >= known.askedAt.Add(denialTime),
		known.isDeniedByRack && rack.dueAt == 0 && isAnswered:
		unverified.remove(known)
		unverified.deferDenial(known)
		return true
	case isAnswerable:
		return false
	case known.mayBeStale && !s.retention.hasMeshHeardSwitches() && (isAnswered || known.isPostponed):
		// An absent switch may have seen the deletion. The holder keeps the record meanwhile.
		unverified.setPostponed(known, true)
		known.hasReachedAll = false
		return false
	case known.isPostponed:
		// The last switch has not been asked yet.
		unverified.setPostponed(known, false)
		unverified.hasRack[record.getRack()], known.hasReachedAll = true, false
		return false
	case !isAnswered:
		return false
	case returnedAt > known.repeatedAt:
		// The inquiry may have missed a source, which is asked again once it has a session.
		known.hasReachedAll = returnedAt == fabric.Never
		return false
	default:
		unverified.merged = append(unverified.merged, unprovenRecord{record, known.origin})
	}
	unverified.remove(known)
	record.mergeInto(now, s, known.source)
	return true
}

// precedesLoss reports whether the holder of record had been away for a retention when the reflectors lost their tables.
func (unverified *unverifiedRecords) precedesLoss(origin wire.Origin, record unverifiedRecord) bool {
	s := unverified.server
	heldAt, lostAt := max(origin.Held.Start, origin.Held.End, record.getClaimTime()), s.host.ReadClock(s.retention.startedAt)
	for gap := range s.retention.gaps.All() {
		if gap.Start < heldAt && heldAt <= gap.End {
			lostAt = min(lostAt, gap.End)
		}
	}
	return heldAt.Add(s.config.TombstoneRetention) < lostAt
}

// hasRackDenied reports whether the rack of record has had a link since that was held, and has none now.
func (unverified *unverifiedRecords) hasRackDenied(record unverifiedRecord, origin wire.Origin) bool {
	s := unverified.server
	segment, rack := s.GetTable(record.getKey().VNI), s.racks.get(record.getRack())
	return rack.dueAt == 0 && rack.answeredAt != 0 && record.compareWith(segment) == relationAbsent && isDeniedAt(s.host.ReadClock(rack.answeredAt), record, origin)
}
