package reflector

import (
	"iter"
	"slices"
	"time"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

const (
	// bulkWindow is the backlog above which no more bulk data is queued ahead of later changes.
	bulkWindow = 128 << 10
	// bulkBudget bounds the records of one Advance, and with it the delay of other work.
	bulkBudget = 16 << 10
	// bulkChunk leaves room in one UPDATE for the bucket by which a Difference overshoots.
	bulkChunk = wire.MaxAddressCount - 160
	// Below minRowsPerWideRow, a second message saves less than it costs.
	minRowsPerWideRow = 24
	// segmentCost is the work of comparing a tenant segment's digests, in records.
	segmentCost = 8
	// maxQueuedSegments bounds the subscriptions that one peer has outstanding.
	maxQueuedSegments = 1 << 20
	// A switch that has not read for slotTimeout gives up its slot among the maxSynchronizations.
	maxSynchronizations = 3
	slotTimeout         = 50 * time.Millisecond
	maxJoinCount        = 16
	// On a saturated host one budget is spent per maxBulkPause.
	maxBulkPause      = 50 * time.Millisecond
	bulkRetryInterval = 3 * time.Millisecond
)

// transfers is the bulk data that a peer has asked for. It refers to the table and copies nothing.
type transfers struct {
	replay   replay
	segments []segmentTransfer
	// joinCount is the number of segments at the front that have overtaken a synchronization.
	joinCount int
	// listed holds the tenant segments of each Subscribe since the last SubscribeAll.
	listed map[fabric.VNI]struct{}
	// isSyncRequested means that SyncComplete follows the last of segments.
	isSyncRequested bool
	// isListed means that the peer is in feed.transferring.
	isListed bool
	servedAt fabric.Instant
	// hasSentSizes means that the switch was asked for the records that this reflector lacks.
	hasSentSizes bool
}

type segmentTransfer struct {
	segment     *segment
	difference  table.Difference
	hasRewound  bool
	forgottenAt fabric.Instant
	// peerBindingDigests is compared once the addresses have been sent, which sets hasCompared.
	peerBindingDigests []uint64
	hasCompared        bool
	bindings           table.BindingDifference
}

func (r *Reflector) subscribe(now fabric.Instant, p *peer, subscriptions []wire.Subscription) {
	t := &p.transfers
	if len(t.segments) > maxQueuedSegments {
		r.closePeer(now, p, p.Fail(bgp.CeaseOutOfResources, "more than %d subscriptions are outstanding", maxQueuedSegments))
		return
	}
	// A move waits for its join, and a synchronization may wait seconds for its turn.
	shouldOvertake := p.neighbor == nil && len(t.segments) > maxJoinCount && t.joinCount+len(subscriptions) <= maxJoinCount
	for _, subscription := range subscriptions {
		s := r.addresses.getOrCreate(subscription.VNI)
		if p.neighbor == nil {
			setBit(&s.subscribers, p.slot, true)
		} else {
			if t.listed == nil {
				t.listed = map[fabric.VNI]struct{}{}
			}
			t.listed[subscription.VNI] = struct{}{}
		}
		index := len(t.segments)
		if shouldOvertake {
			index, t.joinCount = t.joinCount, t.joinCount+1
		}
		t.segments = slices.Insert(t.segments, index, segmentTransfer{
			segment: s, forgottenAt: p.getForgottenAt(subscription.VNI), difference: table.NewDifference(subscription.Digests), peerBindingDigests: slices.Clone(subscription.BindingDigests),
		})
	}
}

func (r *Reflector) subscribeAll(p *peer) {
	t := &p.transfers
	if t.isSyncRequested {
		return
	}
	for _, vni := range r.addresses.listVNIs() {
		s := r.addresses.segments[vni]
		_, isListed := t.listed[vni]
		if p.neighbor == nil {
			isListed = hasBit(s.subscribers, p.slot)
		}
		if !isListed && !s.IsEmpty() {
			t.segments = append(t.segments, segmentTransfer{segment: s, forgottenAt: p.EstablishedAt})
		}
	}
	t.listed, t.isSyncRequested = nil, true
	if p.neighbor == nil {
		setBit(&r.feed.wildcards, p.slot, true)
	}
}

func (r *Reflector) unsubscribe(now fabric.Instant, p *peer, vnis []fabric.VNI) {
	for _, vni := range vnis {
		if s := r.addresses.segments[vni]; s != nil {
			setBit(&s.subscribers, p.slot, false)
			r.recordLeave(now, p, vni)
		}
	}
}

// hasBulk holds back a switch's subscriptions until the table is complete and current, and no storm
// would make the answers obsolete.
func (r *Reflector) hasBulk(now fabric.Instant, p *peer) bool {
	return p.transfers.isPending() && !p.isClosed && (p.neighbor != nil || r.catchUp.isServing && p.hasSentStatus && !r.feed.isStormy(now) && !r.isAnswerHeld(now, p))
}

func (t *transfers) isPending() bool {
	return t.replay.isRunning || len(t.segments) > 0 || t.isSyncRequested
}

// isLong tells a synchronization from the joins that moves cause.
func (t *transfers) isLong() bool { return len(t.segments) > maxJoinCount && t.joinCount == 0 }

// listTransfer follows each request of p for bulk data.
func (f *feed) listTransfer(p *peer) {
	if !p.transfers.isListed {
		p.transfers.isListed, f.transferring = true, append(f.transferring, p)
	}
}

// sendBulk serves joins and replays in turn, then reflectors, then a few switches' synchronizations. It
// returns now if the budget ended before the work did.
func (r *Reflector) sendBulk(now fabric.Instant) fabric.Instant {
	f, budget := &r.feed, bulkBudget
	f.transferring = slices.DeleteFunc(f.transferring, func(p *peer) bool {
		p.transfers.isListed = p.transfers.isPending() && !p.isClosed
		return !p.transfers.isListed
	})
	canSend := func(p *peer) bool { return budget > bulkBudget/4 && r.hasBulk(now, p) && p.GetBacklog() < bulkWindow }
	for idleCount := 0; idleCount < len(f.transferring) && budget > bulkBudget/4; idleCount++ {
		f.bulkTurn = (f.bulkTurn + 1) % len(f.transferring)
		if p := f.transferring[f.bulkTurn]; !p.transfers.isLong() && canSend(p) {
			idleCount, budget = -1, budget-r.sendChunk(now, p)
		}
	}
	// A reflector that has just caught up is a component of its own until one pull from it has ended, and
	// its switches' joins wait for it meanwhile. So pulls run in the order of their requests, not in turn.
	for _, p := range f.transferring {
		for p.neighbor != nil && canSend(p) {
			budget -= r.sendChunk(now, p)
		}
	}
	if budget <= bulkBudget/4 {
		return min(now, r.sendSynchronizations(now, bulkBudget/4))
	}
	return r.sendSynchronizations(now, budget)
}

// sendSynchronizations finishes a few switches before it starts on the next. A switch merges three
// times faster with warm caches, and each one being served is a runnable process. Active feeds go
// first, because a switch's joins wait for their synchronization.
func (r *Reflector) sendSynchronizations(now fabric.Instant, budget int) fabric.Instant {
	freeSlots, deadline := maxSynchronizations, fabric.Never
	for p := range r.listSynchronizations(now) {
		t := &p.transfers
		if freeSlots == 0 || now.Sub(r.feed.bulkAt) < maxBulkPause && node.IsSaturated(r.stall.Host, now) {
			return now.Add(bulkRetryInterval)
		}
		for t.isLong() && p.GetBacklog() < bulkWindow {
			t.servedAt = now
			if budget -= r.sendChunk(now, p); budget <= 0 {
				r.feed.bulkAt = now
				return now
			}
		}
		if !t.isLong() {
			deadline = now
		} else if now.Sub(t.servedAt) < slotTimeout {
			freeSlots--
		}
	}
	return deadline
}

func (r *Reflector) listSynchronizations(now fabric.Instant) iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		for _, isActive := range [...]bool{true, false} {
			for _, p := range r.feed.transferring {
				if p.neighbor == nil && p.isActive == isActive && p.transfers.isLong() && r.hasBulk(now, p) && !yield(p) {
					return
				}
			}
		}
	}
}

// sendChunk sends about one UPDATE, and returns its cost in records.
func (r *Reflector) sendChunk(now fabric.Instant, p *peer) (cost int) {
	t := &p.transfers
	records, isReplay := r.scratch.Records[:0], t.replay.isRunning
	var complete []fabric.VNI
	var bindings []fabric.Binding
	var sizes []wire.RangeSizes
	if isReplay {
		records = r.recent.appendNext(&t.replay, records, bulkChunk, r.retention.Horizon)
	}
	for ; !isReplay && len(t.segments) > 0 && len(records) < bulkChunk && cost < bulkChunk && !r.isAnswerHeld(now, p); cost += segmentCost {
		transfer := &t.segments[0]
		var isDone bool
		var visitedCount int
		if !transfer.hasRewound {
			// These precede the locations that they supersede, which only a peer that has one already may keep.
			records = r.addresses.deferred.AppendSegment(records, transfer.segment.VNI())
			records, visitedCount = transfer.difference.AppendRecent(&transfer.segment.Segment, records, r.recent.listChanges(transfer.segment))
			cost, transfer.hasRewound = cost+visitedCount/4, true
		}
		if records, isDone = transfer.difference.AppendNext(&transfer.segment.Segment, records, bulkChunk); !isDone {
			continue
		}
		bindings, visitedCount, isDone = transfer.appendBindings(bindings, bulkChunk-cost)
		if cost += visitedCount; isDone {
			complete = append(complete, transfer.segment.VNI())
			if sent := transfer.difference.GetRangeSizes(); sent != nil && p.neighbor == nil && r.recovery.acceptsCorrections(now) {
				sizes = append(sizes, wire.RangeSizes{VNI: transfer.segment.VNI(), Sizes: sent})
				t.hasSentSizes = true
			}
			*transfer, t.segments, t.joinCount = segmentTransfer{}, t.segments[1:], max(0, t.joinCount-1)
		}
	}
	if r.scratch = (wire.Addresses{IsBulk: true, Records: records}); len(records) > 0 {
		r.counters.BulkRecordsSent += uint64(len(records))
		if isReplay {
			p.Send(&r.scratch)
		} else {
			p.sendCopy(records)
		}
	}
	p.sendBindings(bindings)
	for index := range sizes {
		p.Send(&sizes[index])
	}
	if len(complete) > 0 && p.neighbor == nil {
		p.Send(&wire.SegmentsComplete{VNIs: complete})
	}
	switch {
	case isReplay && !t.replay.isRunning:
		p.SendSignal(wire.ReplayComplete)
	case !isReplay && len(t.segments) == 0:
		if t.segments = nil; t.isSyncRequested {
			t.isSyncRequested = false
			p.SendSignal(wire.SyncComplete)
		}
	}
	return cost + len(records) + 1
}

// sendCopy sends the few tombstones and moved addresses of records first, in a message of their own. A
// single one would widen every packed row, by a third in all. It overwrites records.
func (p *peer) sendCopy(records []fabric.Address) {
	isWide := func(record fabric.Address) bool { return record.IsWithdrawn() || record.Mobility != 0 }
	var wide []fabric.Address
	for index := 0; index < len(records) && len(wide) <= len(records)/minRowsPerWideRow; index++ {
		if isWide(records[index]) {
			wide = append(wide, records[index])
		}
	}
	if len(wide) > 0 && len(wide) <= len(records)/minRowsPerWideRow {
		p.Send(&wire.Addresses{IsBulk: true, Records: wide})
		records = slices.DeleteFunc(records, isWide)
	}
	p.Send(&wire.Addresses{IsBulk: true, Records: records})
}
