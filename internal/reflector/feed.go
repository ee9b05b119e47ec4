package reflector

import (
	"math/bits"
	"slices"
	"time"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/peering"
	"bilvane.example/evpn/internal/wire"
)

const (
	// Each write wakes a process, and wake-ups limit a crowded host. So a flush of moves is followed
	// by a pause of wakeUpCost per switch written to: none in a quiet fabric. The longest pause is just
	// within one BFD interval, so a busy switch needs no wake-up of its own for BFD.
	wakeUpCost      = 750 * time.Microsecond
	maxMoveInterval = 42 * time.Millisecond
	// The mesh has meshFlushCredit flushes without a pause, so it waits only at a sustained high rate.
	meshWakeUpCost, meshFlushCredit = 600 * time.Microsecond, 2
	// topologyCost is the pause after an update of the topology, per reflector.
	topologyCost = 50 * time.Microsecond
	// Attachment changes skip that pause, urgentBurst times in a row and then once per
	// urgentInterval. Beyond that rate they go with the moves.
	urgentBurst         = 2
	urgentInterval      = 100 * time.Millisecond
	standbyMoveInterval = 500 * time.Millisecond
	// relayInterval batches the changes that the mesh has most likely received from their origin.
	relayInterval = 100 * time.Millisecond

	// A queue past its limit is discarded, and the peer resynchronizes.
	maxEagerRecords   = 1 << 16
	maxLazyRecords    = 1 << 13
	maxRelayedRecords = 1 << 15
	// maxQueuedAttachments and maxBacklog close the session of a peer that does not read.
	maxQueuedAttachments = 1 << 17
	maxBacklog           = 32 << 20
	// changeWindow is the backlog above which changes stay in their queue.
	changeWindow = 1 << 20
	// A resynchronization waits until the table changes slowly enough to be followed, or until
	// maxResyncDelay has passed.
	maxResyncDelay = 30 * time.Second

	// New addresses beyond a burst of stormBurst, or one per stormSpacing, are a storm, as in a cold
	// start. A switch merges a sorted copy five times faster than single changes, so it gets them by
	// resynchronization afterwards. Moves flow as usual.
	stormBurst   = 1 << 14
	stormSpacing = 200 * time.Microsecond
	stormLinger  = 400 * time.Millisecond
)

// queue holds the changes that a peer has not been sent yet.
type queue struct {
	attachments     []fabric.Attachment
	adjacencies     []fabric.RouterID
	adjacencyRelays fabric.TokenBucket
	// eager holds all changes for a switch, and for a reflector those that it may have no other
	// source of. relayed holds the rest for a reflector.
	eager, relayed []fabric.Address
	bindings       []fabric.Binding
	// isUrgent means that attachments or adjacencies must not wait for lazyAt.
	isUrgent bool
	lazyAt   fabric.Instant
	// overflowedAt is set from the discarding of changes until ResyncRequired is sent.
	overflowedAt fabric.Instant
}

// getLazyAt lets a standby feed wait longer while it has only moves, whose deadline is longer.
func (q *queue) getLazyAt(isEager bool) fabric.Instant {
	if isEager || q.isUrgent || q.lazyAt == 0 || len(q.eager) >= wire.MaxAddressCount {
		return q.lazyAt
	}
	return q.lazyAt.Add(standbyMoveInterval - peering.LazyInterval)
}

// feed is the state of the fan-out to switches and reflectors.
type feed struct {
	slots  []*peer
	byRack map[fabric.RackID][]*peer
	// wildcards has the bit of each switch that imports every tenant segment, and unfiltered of each that
	// gets every change until its peer.unfilteredUntil.
	wildcards, unfiltered []uint64
	// released has the bits that closed sessions have left in the subscriber sets.
	released                 []uint64
	clientPacing, meshPacing pacing
	// isVisitDue means that some switch may have more than moves due. unvisitedCount counts the changes since
	// the last visit of the switches, which returned clientsDueAt.
	isVisitDue      bool
	unvisitedCount  int
	clientsDueAt    fabric.Instant
	topologyUpdates fabric.TokenBucket
	// slack is the host's overload, which lengthens every pause.
	slack time.Duration
	// creationsUntil is the token bucket of new addresses, as the instant at which it is full again.
	creationsUntil, stormStart, stormEnd fabric.Instant
	// changeCount counts the changes since windowStart. isBusy judges the previous window.
	windowStart fabric.Instant
	changeCount int
	isBusy      bool
	// isWithholding means that the previous window had too many changes to relay each to every peer.
	isWithholding bool
	// isDeferring means that every peer has been marked for resynchronization since the last Advance.
	isDeferring bool
	// transferring holds the peers that have asked for bulk data, in the order of their requests. bulkTurn
	// is the index that was last offered some.
	transferring []*peer
	bulkTurn     int
	// isResumptionDue means that some peer may wait for the answer to a ResumeRequest.
	isResumptionDue bool
	// bulkAt is when a whole bulk budget was last spent.
	bulkAt fabric.Instant
}

// pacing limits the flushes to one group of peers.
type pacing struct {
	movesAt fabric.Instant
	// urgentUntil is the token bucket of urgent flushes, as the instant at which it is full again.
	urgentUntil fabric.Instant
}

func (p *pacing) getUrgentAt() fabric.Instant {
	return min(p.movesAt, p.urgentUntil.Add(-(urgentBurst-1)*urgentInterval))
}

// admitCreation reports whether a new address may travel as a change.
func (f *feed) admitCreation(now fabric.Instant) bool {
	if f.creationsUntil.Sub(now) < stormBurst*stormSpacing {
		f.creationsUntil = max(f.creationsUntil, now).Add(stormSpacing)
		return now >= f.stormEnd
	}
	if now >= f.stormEnd {
		f.stormStart = now
	}
	f.stormEnd = now.Add(stormLinger)
	return false
}

func (f *feed) isStormy(now fabric.Instant) bool {
	return now < f.stormEnd && now.Sub(f.stormStart) < maxResyncDelay
}

func setBit(set *[]uint64, index int, isSet bool) {
	if index/64 >= len(*set) {
		if !isSet {
			return
		}
		*set = append(*set, make([]uint64, index/64+1-len(*set))...)
	}
	if (*set)[index/64] &^= 1 << (index % 64); isSet {
		(*set)[index/64] |= 1 << (index % 64)
	}
}

func getWord(set []uint64, index int) uint64 {
	if index < len(set) {
		return set[index]
	}
	return 0
}

func hasBit(set []uint64, index int) bool { return getWord(set, index/64)>>(index%64)&1 != 0 }

func (f *feed) addClient(p *peer) {
	for p.slot = 0; p.slot < len(f.slots) && (f.slots[p.slot] != nil || hasBit(f.released, p.slot)); {
		p.slot++
	}
	if p.slot == len(f.slots) {
		f.slots = append(f.slots, nil)
	}
	f.slots[p.slot] = p
}

func (f *feed) addRacks(p *peer) {
	for _, rack := range p.racks.List() {
		f.byRack[rack] = append(f.byRack[rack], p)
	}
}

func (f *feed) removeClient(p *peer) {
	f.slots[p.slot] = nil
	setBit(&f.wildcards, p.slot, false)
	setBit(&f.unfiltered, p.slot, false)
	setBit(&f.released, p.slot, true)
	f.removeRacks(p)
}

// clearReleased visits the tenant segments once for all the sessions that have closed since the last call.
func (f *feed) clearReleased(addresses *addressTable) {
	if len(f.released) == 0 {
		return
	}
	for _, s := range addresses.segments {
		for word := range s.subscribers {
			s.subscribers[word] &^= getWord(f.released, word)
		}
	}
	f.released = nil
}

// setUnfiltered feeds every change to the switch p until the given instant, or with zero ends that.
func (f *feed) setUnfiltered(p *peer, until fabric.Instant) {
	p.unfilteredUntil = until
	setBit(&f.unfiltered, p.slot, until != 0)
}

func (f *feed) removeRacks(p *peer) {
	for _, rack := range p.racks.List() {
		f.byRack[rack] = slices.DeleteFunc(f.byRack[rack], func(other *peer) bool { return other == p })
	}
}

// distribute queues a change that source caused for every peer that needs it.
func (r *Reflector) distribute(now fabric.Instant, s *segment, record *fabric.Address, source *peer, isBulk, isDeferred bool) {
	switch {
	case isDeferred:
		r.deferCreation(now)
	case r.catchUp.isServing:
		r.feed.changeCount++
		r.feed.unvisitedCount++
		r.feedSubscribers(now, s, record)
	case isBulk:
		// Every peer compares digests with this reflector once it serves.
		return
	default:
		// Switches that already have a table need not wait for the end of the catch-up.
		r.catchUp.noteChange(record)
		isMeshStarting := r.isMeshStarting()
		for _, p := range r.clients {
			// No subscription filters these changes, so while every reflector starts a switch gets them once.
			if p.isActive || !isMeshStarting {
				r.enqueueForClient(now, p, record)
			}
		}
	}
	for _, p := range r.selectRelayTargets(now, source, record, isBulk) {
		switch {
		case p == source:
		case !isBulk && r.topology.needsRelay(source, p):
			enqueueRecord(r, now, p, &p.queue.eager, record, maxEagerRecords)
		case p.queue.overflowedAt == 0 && !isDeferred:
			enqueueRecord(r, now, p, &p.queue.relayed, record, maxRelayedRecords)
		}
	}
}

// deferCreation makes every peer resynchronize after the storm.
func (r *Reflector) deferCreation(now fabric.Instant) {
	if r.feed.isDeferring {
		return
	}
	r.feed.isDeferring = true
	for _, p := range r.connections {
		if p.queue.overflowedAt == 0 && p.IsStarted() {
			p.queue.overflowedAt = now
		}
	}
}

// feedSubscribers also feeds the switches of the record's rack, which join its tenant segment.
func (r *Reflector) feedSubscribers(now fabric.Instant, s *segment, record *fabric.Address) {
	f := &r.feed
	getSubscribers := func(word int) uint64 {
		return getWord(s.subscribers, word)&^getWord(f.released, word) | getWord(f.wildcards, word) | getWord(f.unfiltered, word)
	}
	for word := range max(len(s.subscribers), len(f.wildcards), len(f.unfiltered)) {
		for set := getSubscribers(word); set != 0; set &= set - 1 {
			r.enqueueForClient(now, r.feed.slots[word*64+bits.TrailingZeros64(set)], record)
		}
	}
	for _, p := range r.feed.byRack[record.Location()] {
		if getSubscribers(p.slot/64)>>(p.slot%64)&1 == 0 {
			r.enqueueForClient(now, p, record)
		}
	}
}

func (r *Reflector) enqueueForClient(now fabric.Instant, p *peer, record *fabric.Address) {
	switch {
	case p.isActive:
		enqueueRecord(r, now, p, &p.queue.eager, record, maxEagerRecords)
	case p.queue.overflowedAt == 0:
		enqueueRecord(r, now, p, &p.queue.eager, record, maxLazyRecords)
	}
}

func enqueueRecord[Record any](r *Reflector, now fabric.Instant, p *peer, records *[]Record, record *Record, limit int) {
	if len(*records) >= limit {
		*records = nil
		r.counters.QueueOverflows++
		if p.queue.overflowedAt == 0 {
			p.queue.overflowedAt = now
		}
	}
	*records = append(*records, *record)
}

// flushFeeds sends the attachments and the moves that are due, and returns the next deadline.
func (r *Reflector) flushFeeds(now fabric.Instant) fabric.Instant {
	f := &r.feed
	if now.Sub(f.windowStart) >= peering.LazyInterval {
		f.isWithholding = f.changeCount > withholdingChangeCount && len(r.mesh) >= minWithholdingMesh
		r.reviewRelays(now)
		f.isBusy, f.changeCount, f.windowStart = f.changeCount > maxLazyRecords/2, 0, now
		f.clearReleased(&r.addresses)
	}
	f.isBusy, f.isDeferring = f.isBusy || now < f.stormEnd, false
	deadline, isTopologyCurrent := r.topologyAt, false
	if now >= r.topologyAt && (r.topology.isLocalStale || r.topology.isStale) {
		r.updateTopology(now)
		r.reviewRelays(now)
		isTopologyCurrent = true
		r.topologyAt = now.Add(time.Duration(len(r.mesh))*topologyCost + f.slack/4)
		var hasToken bool
		if f.topologyUpdates, hasToken = f.topologyUpdates.Take(now, topologyUpdateRate, topologyUpdateBurst); !hasToken {
			r.topologyAt = r.topologyAt.Add(time.Second / topologyUpdateRate)
		}
	}
	if !r.topology.isLocalStale && !r.topology.isStale {
		deadline, isTopologyCurrent = fabric.Never, true
	}
	if isTopologyCurrent {
		r.answerResumptions(now)
	}
	return min(deadline, r.flushGroup(now, r.mesh, &f.meshPacing, meshWakeUpCost, meshFlushCredit), r.flushClients(now))
}

// flushClients visits the switches during a pause only if something may be due. The mesh wakes a
// reflector about 30 times per pause.
func (r *Reflector) flushClients(now fabric.Instant) fabric.Instant {
	f := &r.feed
	if now >= f.clientPacing.movesAt || f.isVisitDue || f.unvisitedCount >= wire.MaxAddressCount || !r.catchUp.isServing {
		f.isVisitDue, f.unvisitedCount = false, 0
		f.clientsDueAt = r.flushGroup(now, r.clients, &f.clientPacing, wakeUpCost, 0)
		f.isVisitDue = f.isVisitDue || f.clientsDueAt < f.clientPacing.movesAt
	} else if f.unvisitedCount > 0 {
		f.clientsDueAt = f.clientPacing.movesAt
	}
	return f.clientsDueAt
}

// flushGroup flushes the peers that have something due.
func (r *Reflector) flushGroup(now fabric.Instant, peers []*peer, pace *pacing, cost time.Duration, credit int) fabric.Instant {
	isMoveDue, isUrgentDue := now >= pace.movesAt, now >= pace.getUrgentAt()
	flushCount := 0
	hasWaitingMoves, hasWaitingUrgent := false, false
	for _, p := range peers {
		q := &p.queue
		isEager := p.isActive || p.neighbor != nil
		hasMoves, hasUrgent := isEager && len(q.eager) > 0, isEager && q.isUrgent
		switch {
		case !hasMoves && !hasUrgent && now < q.getLazyAt(isEager):
		case (hasUrgent && !isUrgentDue || !hasUrgent && hasMoves) && !isMoveDue && len(q.eager) < wire.MaxAddressCount:
			hasWaitingMoves, hasWaitingUrgent = true, hasWaitingUrgent || hasUrgent
		case !r.canAcceptChanges(now, p):
		case hasUrgent && isUrgentDue || hasMoves && isMoveDue:
			flushCount++
			r.flushPeer(now, p)
		default:
			r.flushPeer(now, p)
		}
	}
	if flushCount > 0 {
		if !isMoveDue {
			pace.urgentUntil = max(pace.urgentUntil, now).Add(urgentInterval)
		}
		pause := min(time.Duration(flushCount)*cost, maxMoveInterval) + r.feed.slack/4
		pace.movesAt = max(pace.movesAt, max(min(pace.movesAt, now), now.Add(-time.Duration(credit)*pause)).Add(pause))
	}
	switch {
	case hasWaitingUrgent:
		return pace.getUrgentAt()
	case hasWaitingMoves:
		return pace.movesAt
	}
	return fabric.Never
}

func (r *Reflector) canAcceptChanges(now fabric.Instant, p *peer) bool {
	backlog := p.GetBacklog()
	if backlog > maxBacklog || len(p.queue.attachments) > maxQueuedAttachments {
		r.closePeer(now, p, p.Fail(bgp.CeaseOutOfResources, "peer does not read: %d bytes and %d attachments are queued", backlog, len(p.queue.attachments)))
	}
	return backlog < changeWindow && !p.isClosed
}

// flushPeer sends p's queue, attachments first. Relayed changes wait for their interval, so that
// they do not multiply the work of the mesh at the rate of the eager ones.
func (r *Reflector) flushPeer(now fabric.Instant, p *peer) {
	q := &p.queue
	if p.neighbor == nil && (!p.hasSentHello || p.heldUntil != 0 || p.IsSilent()) {
		return
	}
	if len(q.attachments) > 0 {
		p.Send(&wire.Attachments{Records: q.attachments})
	}
	r.topology.sendChanges(now, p)
	q.attachments, q.isUrgent = nil, false
	r.sendChanges(p, &q.eager, false)
	p.sendBindings(q.bindings)
	q.bindings = nil
	// Relayed changes that are half due save a write of their own.
	if now >= q.lazyAt || p.neighbor != nil && now >= q.lazyAt.Add(-relayInterval/2) {
		r.sendChanges(p, &q.relayed, true)
		if q.lazyAt = now.Add(peering.LazyInterval); p.neighbor != nil {
			q.lazyAt = now.Add(relayInterval)
		}
	}
	r.sendStatus(p)
	isCalm := !r.feed.isBusy && now.Sub(q.overflowedAt) >= peering.LazyInterval
	if q.overflowedAt != 0 && (isCalm || now.Sub(q.overflowedAt) > maxResyncDelay) {
		q.overflowedAt = 0
		r.sendRackSegments(p)
		p.SendSignal(wire.ResyncRequired)
	}
}

func (r *Reflector) sendChanges(p *peer, records *[]fabric.Address, isBulk bool) {
	if len(*records) == 0 {
		return
	}
	p.Send(&wire.Addresses{IsBulk: isBulk, Records: *records})
	if *records = (*records)[:0]; cap(*records) > maxLazyRecords/2 {
		*records = nil
	}
}

func (r *Reflector) isMeshComplete() bool { return len(r.topology.component) > len(r.neighbors) }

// sendStatus sends the status if it has changed. A switch learns its tenant segments first.
func (r *Reflector) sendStatus(p *peer) {
	status := wire.Status{
		IsServing: r.catchUp.isServing, HasUploads: r.catchUp.hasUploads, Retention: r.retention, DiscardedHorizon: r.discardedHorizon,
		IsDrained:      r.isDrained && p.neighbor == nil,
		IsComplete:     r.recovery.isComplete,
		NeedsCopies:    r.recovery.needsCopies,
		IsMeshComplete: r.isMeshComplete(),
		Component:      r.topology.component,
	}
	if p.neighbor != nil {
		status.NeedsCopies = r.recovery.isSwitchMissing
		// A reflector with an old disk must discard what this one has discarded.
		status.Retention.Horizon = max(status.Retention.Horizon, r.discardedHorizon)
	}
	if p.queue.overflowedAt != 0 && p.hasSentStatus {
		// The peer has missed changes, so it must not conclude that it holds the newer tombstones.
		status.Retention.VerifiedAt = p.sentStatus.Retention.VerifiedAt
		status.Retention.Horizon = p.sentStatus.Retention.Horizon
	}
	if p.hasSentStatus && status.Equal(&p.sentStatus) {
		return
	}
	if !p.sentStatus.IsServing {
		r.sendRackSegments(p)
	}
	p.sentStatus, p.hasSentStatus, p.wasAskedForCopies = status, true, p.wasAskedForCopies || status.NeedsCopies
	p.Send(&p.sentStatus)
}

func (r *Reflector) sendRackSegments(p *peer) {
	if p.neighbor == nil && r.catchUp.isServing {
		p.Send(&wire.RackSegments{VNIs: r.addresses.listRackSegments(p.racks.List()), IsFinal: !p.isOwedRackSegments})
	}
}

// announceStatus makes every peer's flush due, standby feeds included.
func (r *Reflector) announceStatus() {
	r.feed.isVisitDue = true
	for _, p := range r.connections {
		p.queue.lazyAt = 0
	}
}
