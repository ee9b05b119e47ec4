package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// stream is the sending side of a peer's cursor.
type stream struct {
	// Every change below index has been sent. A reflector has also been sent those of this one's own switches
	// below eagerIndex. It most likely has the others from their origin.
	index, eagerIndex uint64
	// A change below replayEnd is sent only if it is current: the peer may have collected its tombstone.
	replayEnd uint64
	// offeredCount is that of wire.Cursor. pendingSince is when it was first found behind, or zero.
	offeredCount uint64
	pendingSince fabric.Instant
	stated       wire.Progress
	statedGaps   fabric.Gaps
}

// startStream continues from cursor if the log still has it.
func (p *Peer) startStream(now fabric.Instant, cursor wire.Cursor) {
	s, st := p.server, &p.stream
	if cursor.Incarnation != s.incarnation || cursor.OfferedCount > s.unlogged.count || !p.admitReplay(now, cursor.Index) {
		s.Counters.Reconciliations++
		if cursor = (wire.Cursor{Index: s.log.count}); !s.Tracker.HasRecovered() {
			// The changes since the start do not wait for the offers.
			cursor.Index = s.getRecentStart()
		}
	}
	st.index, st.eagerIndex, st.offeredCount, st.replayEnd = cursor.Index, cursor.Index, cursor.OfferedCount, s.log.count
}

// validateCursor turns the changes that the log has lost into an offer of every tenant segment.
func (p *Peer) validateCursor() {
	if s, st := p.server, &p.stream; st.index < p.getOldestCursor() {
		s.Counters.Overflows++
		st.index, st.eagerIndex, st.offeredCount = s.log.count, s.log.count, 0
	}
}

// isEager reports whether the peer is sent entry without waiting for the relays.
func (p *Peer) isEager(entry *change) bool {
	if p.isReflector {
		return entry.origin == nil
	}
	return !entry.isMeshOnly && (p.ImportsAll || p.subscriptions.contains(entry.ordinal) && !p.isFilteredOut(entry) || p.Racks.Contains(entry.address.Location()))
}

// CountUnsent returns zero unless the peer is owed an eager change, and else an upper bound of their number.
func (p *Peer) CountUnsent() int {
	if !p.isIntroduced {
		return 0
	}
	log, st := &p.server.log, &p.stream
	for p.validateCursor(); st.eagerIndex < log.count && !p.isEager(log.get(st.eagerIndex)); {
		st.eagerIndex++
	}
	if !p.isReflector {
		st.index = st.eagerIndex
	}
	return int(log.count - st.eagerIndex)
}

// HasUrgentRelays reports whether a reflector may be owed a change from another one that it has no session with.
func (p *Peer) HasUrgentRelays() bool {
	return p.NeedsRelays && p.isIntroduced && p.stream.index < p.server.log.count
}

// IsStreamCurrent reports whether no Offer is owed, and no request is unanswered.
func (p *Peer) IsStreamCurrent() bool {
	return p.isIntroduced && p.stream.offeredCount == p.server.unlogged.count && !p.HasRequests()
}

// SendChanges sends the eager changes. With isLazyDue it also sends the relays, and the offers that are due.
// A standby feed's offers wait longer, so that the records come from the active one.
func (p *Peer) SendChanges(now fabric.Instant, isLazyDue, isStandby bool) {
	if !p.isIntroduced {
		return
	}
	s, st := p.server, &p.stream
	if p.relays.isPending {
		p.sendReceipts()
	}
	if p.validateCursor(); !isLazyDue && p.isReflector && !p.NeedsRelays {
		p.sendEagerChanges()
		return
	}
	if st.offeredCount == s.unlogged.count {
		p.flushWithoutOffers()
		return
	}
	if st.pendingSince == 0 {
		st.pendingSince = now
	}
	quietTime, maxDelay := s.getQuietTime(), p.parameters.MaxOfferDelay
	if isStandby {
		quietTime, maxDelay = 4*quietTime, 2*maxDelay
	}
	isDue := now.Sub(s.unlogged.latestAt) >= quietTime || now.Sub(st.pendingSince) >= maxDelay
	// A peer that the log has passed is offered everything at once, unless a burst that overloads the host goes on.
	isRepairDue := st.offeredCount == 0 && (s.getBurstSlack() == 0 || !s.isInBurst(now))
	if p.isReflector && !isRepairDue && now.Sub(st.pendingSince) < maxDelay && (!isDue || p.postponeOffers()) {
		p.flushWithoutOffers()
	} else if p.isOfferPremature() {
		p.flush(isDue && !s.isLoading() && (s.unlogged.count > 1 || s.getRecentStart() > 0) && now.Sub(s.retention.startedAt) >= p.parameters.RecoveryOfferDelay)
	} else if p.flush(isDue || isRepairDue); !isStandby && !p.isReflector {
		p.offerQuietSegments()
	}
}

// isOfferPremature reports whether the peer would compare its tables with partial ones.
func (p *Peer) isOfferPremature() bool {
	return p.server.IsRestoring() || !p.isReflector && !p.readiness.IsComplete && (!p.server.Tracker.HasRecovered() || p.server.isReadinessDue) && p.stream.offeredCount != p.server.unlogged.count
}

// getProgress returns what the stream may state behind every change and offer, with the cursor that it has last stated.
func (p *Peer) getProgress() wire.Progress {
	r := &p.server.retention
	progress := wire.Progress{Cursor: p.stream.stated.Cursor, Watermark: r.watermark, VerifiedAt: r.verifiedAt}
	if p.isReflector && !p.server.IsRestoring() {
		progress.StoredAt, progress.HasHeardSwitches = r.storedAt, r.hasHeardSwitches
	}
	return progress
}

// flushWithoutOffers lets a reflector's latest relays wait for its receipts, unless the stream has more to state than a cursor.
func (p *Peer) flushWithoutOffers() {
	if !p.isReflector || p.getProgress() != p.stream.stated || p.stream.statedGaps != p.server.retention.gaps {
		p.flush(false)
		return
	}
	hasSent, end := p.sendEagerChanges(), p.getRelayEnd()
	p.stateCursor(p.stream.stated, p.sendRelays(end) || hasSent, false)
	p.requestReceipts()
}

// flush sends every logged change. With shouldOffer, or before a new VerifiedAt, it sends the offers too.
func (p *Peer) flush(shouldOffer bool) {
	s, st := p.server, &p.stream
	p.validateCursor()
	hasSent := p.sendEagerChanges()
	hasSent = p.sendRelays(s.log.count) || hasSent
	progress := p.getProgress()
	isWithheld := !shouldOffer && p.isOfferPremature()
	if isWithheld {
		progress.VerifiedAt = max(st.stated.VerifiedAt, progress.Watermark)
	}
	isDue := progress != st.stated || p.isReflector && !isWithheld && st.statedGaps != s.retention.gaps
	if (shouldOffer || isDue && !isWithheld) && st.offeredCount != s.unlogged.count {
		p.sendOffers(s.unlogged.count)
		isDue = true
	}
	p.stateCursor(progress, hasSent, isDue)
}

// stateCursor sends progress with the current cursor. A cursor alone wakes the peer only if its last one would soon be invalid.
func (p *Peer) stateCursor(progress wire.Progress, hasSent, isDue bool) {
	s, st := p.server, &p.stream
	lag := int(st.index - st.stated.Cursor.Index)
	if isDue || st.stated.Cursor.Incarnation == 0 || hasSent && lag >= p.parameters.ProgressSpacing || lag > p.parameters.LogSize/8 {
		if gaps := s.retention.gaps; gaps != st.statedGaps && progress.VerifiedAt == s.retention.verifiedAt {
			st.statedGaps = gaps
			p.transport.Send(&wire.Gaps{Gaps: gaps})
		}
		progress.Cursor = wire.Cursor{Incarnation: s.incarnation, Index: st.index, OfferedCount: st.offeredCount}
		st.stated = progress
		p.transport.Send(&st.stated)
	}
}

// stateWatermark precedes records or requests that rely on the current watermark.
func (p *Peer) stateWatermark() {
	if p.stream.stated.Watermark != p.server.retention.watermark {
		p.flush(false)
	}
}

// sendEagerChanges numbers those for a reflector, unless a replay omits some.
func (p *Peer) sendEagerChanges() (hasSent bool) {
	s, st := p.server, &p.stream
	isNumbered := p.isReflector && len(s.reflectors) > 1 && st.eagerIndex >= st.replayEnd
	for s.output.reset(); st.eagerIndex < s.log.count; st.eagerIndex++ {
		if entry := s.log.get(st.eagerIndex); p.isEager(entry) && p.isSendable(st.eagerIndex, entry) {
			s.output.add(entry)
		}
	}
	if !p.isReflector {
		st.index = st.eagerIndex
	}
	if count := len(s.output.addresses.Records); isNumbered && count > 0 {
		s.output.numbering = wire.Numbering{First: s.ownCount - uint64(count), Count: uint32(count)}
		p.transport.Send(&s.output.numbering)
	}
	return s.output.send(p.transport)
}

func (p *Peer) isSendable(index uint64, entry *change) bool {
	return index >= p.stream.replayEnd || p.server.isCurrent(entry)
}

// changeBatch holds the messages of one flush.
type changeBatch struct {
	numbering wire.Numbering
	addresses wire.Addresses
	bindings  wire.Bindings
}

func (b *changeBatch) reset() {
	b.addresses.Records, b.bindings.Records = b.addresses.Records[:0], b.bindings.Records[:0]
}

func (b *changeBatch) add(entry *change) {
	if entry.binding != nil {
		b.bindings.Records = append(b.bindings.Records, *entry.binding)
	} else {
		b.addresses.Records = append(b.addresses.Records, entry.address)
	}
}

func (b *changeBatch) send(transport Transport) (hasSent bool) {
	if len(b.addresses.Records) > 0 {
		transport.Send(&b.addresses)
	}
	if len(b.bindings.Records) > 0 {
		transport.Send(&b.bindings)
	}
	return len(b.addresses.Records)+len(b.bindings.Records) > 0
}

func (s *Server) isCurrent(entry *change) bool {
	if entry.binding == nil {
		current, _ := s.GetAddress(entry.address.Key)
		return current == entry.address
	}
	current, _ := s.GetBinding(entry.binding.BindingKey)
	return current == *entry.binding
}

// sendOffers offers the tenant segments whose last unlogged change is at most endCount. It also offers a switch its
// empty ones, so that it finds what this table lacks.
func (p *Peer) sendOffers(endCount uint64) {
	s, st := p.server, &p.stream
	var offer wire.Offer
	hasReceipts := p.isReflector && p.countMissingChanges() == 0
	for ordinal, segment := range s.byOrdinal {
		isImported := p.subscriptions.contains(uint32(ordinal)) || (p.isReflector || p.ImportsAll) && segment != nil && !segment.IsEmpty()
		if hasReceipts && isImported {
			isImported = segment.unnumberedCount > st.offeredCount
		}
		if isImported && (st.offeredCount == 0 || segment.unloggedCount > st.offeredCount) && segment.unloggedCount <= endCount {
			offer.Segments = append(offer.Segments, segment.summarize())
		}
	}
	if st.offeredCount = endCount; endCount == s.unlogged.count {
		st.pendingSince = 0
	}
	if len(offer.Segments) > 0 {
		p.transport.Send(&offer)
	}
	if p.readiness.IsComplete {
		p.session.SendRackSegments()
	}
}

// SendRecords sends the current records of keys. The result is valid until the next call of the Server.
func (p *Peer) SendRecords(keys []fabric.Key) []fabric.Address {
	s := p.server
	if p.stateWatermark(); p.isReflector && p.CountUnsent() > 0 {
		// A change that arrives first without its number is relayed to every reflector.
		p.sendEagerChanges()
	}
	s.output.reset()
	for _, key := range keys {
		if record, isKnown := s.GetAddress(key); isKnown {
			s.output.addresses.Records = append(s.output.addresses.Records, record)
		}
	}
	s.output.send(p.transport)
	return s.output.addresses.Records
}

// SendMarker implements readiness.Channel.
func (p *Peer) SendMarker(marker *wire.Marker) {
	if p.stateWatermark(); !p.isReflector {
		// The switch need not return what it is sent first.
		p.flush(false)
		p.updateCopyEpoch()
		marker.NeedsRoutes = p.server.NeedsRoutes()
	} else {
		p.sendReceipts()
	}
	p.transport.Send(marker)
}

// AcknowledgeMarker implements readiness.Channel.
func (p *Peer) AcknowledgeMarker(acknowledgement *wire.MarkerAck, scope []fabric.VNI) {
	if p.flush(scope == nil); scope != nil {
		p.offerScope(scope)
	}
	p.transport.Send(acknowledgement)
}

// RevokeAnswers implements readiness.Channel.
func (p *Peer) RevokeAnswers() { p.transport.Send(&wire.Revocation{}) }

// updateCopyEpoch tells a switch whether this reflector takes its copies.
func (p *Peer) updateCopyEpoch() {
	needsCopies := p.server.Tracker.NeedsCopies(p.source) && !p.server.Tracker.AreSwitchesDeferred()
	if needsCopies == (p.readiness.CopyEpoch != 0) {
		return
	}
	if p.readiness.CopyEpoch = 0; needsCopies {
		p.copyEpochCount++
		p.readiness.CopyEpoch = p.copyEpochCount
	}
	p.transport.Send(&p.readiness)
}

// updateReadiness tells a switch how complete the table is, behind everything that the table holds.
func (p *Peer) updateReadiness(budget *int) {
	if p.isReflector || !p.isIntroduced || p.isSuspended {
		return
	}
	p.updateCopyEpoch()
	tracker := p.server.Tracker
	var unreached []fabric.RouterID
	isComplete := tracker.IsProvisionallyComplete(p.startedAt)
	isProvisional := isComplete && !tracker.IsComplete(p.startedAt) || !isComplete && p.acceptsPartialAnswers && tracker.IsPartiallyComplete(p.startedAt)
	// The joins of a switch that is served already do not wait for the unverified records of another.
	if p.server.unverifiedRecords.hasOwnRecords || len(p.server.unverifiedRecords.byKey) > 0 && !p.wasServed {
		isComplete, isProvisional = false, false
	}
	if isComplete {
		unreached = tracker.ListUnreached(p.startedAt)
	}
	if isComplete && !p.readiness.IsComplete {
		if *budget--; *budget < 0 {
			p.server.isReadinessDue = true
			return
		}
	}
	if isComplete == p.readiness.IsComplete && isProvisional == p.readiness.IsProvisional && slices.Equal(unreached, p.readiness.Unreached) {
		return
	}
	if p.readiness.IsComplete = false; isComplete {
		p.flush(true)
		p.session.SendRackSegments()
	}
	p.readiness.IsComplete, p.readiness.IsProvisional, p.readiness.Unreached = isComplete, isProvisional, unreached
	p.server.hasWaitingJoins, p.wasServed = true, p.wasServed || isComplete
	p.transport.Send(&p.readiness)
}

// IsServed reports whether the switch has been told that its joins are answered.
func (p *Peer) IsServed() bool { return p.readiness.IsComplete }

// selectRequests makes a switch's joins wait for a complete table, a scoped round, or a partial answer that it accepts.
func (p *Peer) selectRequests() *[]transfer {
	if p.isReflector || p.readiness.IsComplete || p.readiness.IsProvisional || len(p.transfers[provenJoinPriority]) > 0 {
		return p.selectQueue(provenJoinPriority)
	}
	return p.selectQueue(repairPriority)
}

// CountRequests returns the number of requests of the highest priority that can be answered now.
func (p *Peer) CountRequests(now fabric.Instant) int {
	if p.server.IsRestoring() || p.isComparisonPremature() || p.burstAt != 0 && p.isBursting(now) {
		return 0
	}
	return len(*p.selectRequests())
}

// HasJoins reports whether the next answer is one that a switch waits for, and no comparison.
func (p *Peer) HasJoins() bool { return p.selectRequests() != &p.transfers[repairPriority] }

// HasRequests reports whether any request is unanswered.
func (p *Peer) HasRequests() bool { return p.countTransfers() > 0 }

// SendAnswers sends about one UPDATE, and returns its cost in records.
func (p *Peer) SendAnswers() (cost int) {
	queue := p.selectRequests()
	if cost = p.sendPartialAnswers(queue); cost > 0 {
		return cost
	}
	return p.sendAnswerChunk(queue)
}

func (p *Peer) sendAnswerChunk(queue *[]transfer) (cost int) {
	s := p.server
	// The peer compares its table with the digest after each answer.
	p.flush(false)
	addressCount, cost := p.sendChunk(queue, &s.chunk, func(vni fabric.VNI) answerSource {
		if segment := s.segments.Get(vni); segment != nil {
			return answerSource{segment: &segment.Table, changes: s.log.listChanges(segment)}
		}
		return answerSource{}
	})
	s.Counters.BulkRecordsSent += uint64(addressCount)
	return cost
}
