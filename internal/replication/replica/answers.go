package replica

import (
	"iter"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// chunkSize leaves room in one UPDATE for the bucket by which a Difference overshoots.
	chunkSize = wire.MaxAddressCount - 160
	// Below minRowsPerWideRow, a second message saves less than it costs.
	minRowsPerWideRow = 24
	// segmentCost is the work of comparing a tenant segment's digests, in records.
	segmentCost = 8
)

// MaxShortCount is the number of requests up to which they are the joins that moves cause, and no synchronization.
const MaxShortCount = 16

// priority orders the requests of one peer. Those below repairPriority have no digests.
type priority uint8

const (
	// A scoped round has ended for the joins of provenJoinPriority, and is open for those of scopedJoinPriority.
	provenJoinPriority priority = iota
	scopedJoinPriority
	shortJoinPriority
	longJoinPriority
	repairPriority
	priorityCount
)

// transfer is the answer to one request. It refers to the table and copies nothing.
type transfer struct {
	vni        fabric.VNI
	difference table.Difference
	isStarted  bool
	// peerBindingDigests is compared once the addresses have been sent, which sets hasCompared.
	peerBindingDigests []uint64
	hasCompared        bool
	bindings           table.BindingDifference
	mergedBindings     *table.Bindings
	kind               transferKind
	// hasRefined means that the peer was sent wire.RangeDigests, so the answer ends with a lastRangeTransfer.
	hasRefined bool
	// ranges replaces difference in a rangeTransfer or lastRangeTransfer.
	ranges []table.Difference
	// builder is set while the records of a partial answer are copied.
	builder *table.SubsetBuilder
}

type transferKind uint8

const (
	plainTransfer transferKind = iota
	// refinedTransfer answers a subscription with MayRefine.
	refinedTransfer
	// rangeTransfer answers a part of a wire.RangeRequest, and lastRangeTransfer the part that ends a tenant segment.
	rangeTransfer
	lastRangeTransfer
)

// answerSource is a table from which requests are answered.
type answerSource struct {
	// segment is nil if the replica does not hold the tenant segment.
	segment *Table
	// parts is nil unless the source is the union of several tables, of which segment is the first.
	parts []*table.Segment
	// changes yields its latest changes, newest first. It may be nil.
	changes iter.Seq[table.Change]
	// unverifiedBelow is the watermark if the table is behind it, and else zero. Its old records are sent as wire.UnverifiedRecords with origin.
	unverifiedBelow fabric.Timestamp
	origin          wire.Origin
	// isPartial means that the answer may lack a record of the last offer. It then describes an empty table.
	isPartial bool
}

// summarize adds up the parts. If they share a key, the digest is that of no table, so the offer is requested.
func (source answerSource) summarize() wire.SegmentDigest {
	summary := source.segment.summarize()
	for index := 1; index < len(source.parts); index++ {
		part := source.parts[index]
		summary.RecordCount, summary.Digest = summary.RecordCount+uint32(part.CountRecords()), summary.Digest+part.GetRootDigest()
	}
	return summary
}

// getBindings returns those of every part. It merges them once for t, and only if several parts have some.
func (source answerSource) getBindings(t *transfer) *table.Bindings {
	var holders []*table.Segment
	for _, part := range source.parts {
		if part.Bindings != nil {
			holders = append(holders, part)
		}
	}
	switch {
	case t.mergedBindings != nil:
	case len(holders) == 0:
		return source.segment.Bindings
	case len(holders) == 1:
		return holders[0].Bindings
	default:
		merged := table.NewSegment(t.vni)
		for _, holder := range holders {
			mergeBindings(&merged, holder)
		}
		t.mergedBindings = merged.Bindings
	}
	return t.mergedBindings
}

func (l *link) addTransfers(subscriptions []wire.Subscription) error {
	for _, subscription := range subscriptions {
		queue := &l.transfers[repairPriority]
		if isJoin := len(subscription.Digests)+len(subscription.BindingDigests) == 0; isJoin && len(subscriptions) <= MaxShortCount {
			queue = &l.transfers[shortJoinPriority]
		} else if isJoin {
			queue = &l.transfers[longJoinPriority]
		}
		added := transfer{vni: subscription.VNI, difference: table.NewDifference(subscription.Digests), peerBindingDigests: slices.Clone(subscription.BindingDigests)}
		if subscription.MayRefine && l.isMesh() {
			added.kind = refinedTransfer
		}
		*queue = append(*queue, added)
	}
	return l.checkTransferCount()
}

func (l *link) checkTransferCount() error {
	if l.countTransfers() > maxOutstandingCount {
		return ErrOutstanding
	}
	return nil
}

func (l *link) countTransfers() (count int) {
	for _, queue := range l.transfers {
		count += len(queue)
	}
	return count
}

// selectQueue returns the first queue from highest on that is not empty, or else the last.
func (l *link) selectQueue(highest priority) *[]transfer {
	for highest < repairPriority && len(l.transfers[highest]) == 0 {
		highest++
	}
	return &l.transfers[highest]
}

// chunk collects about one UPDATE of answers.
type chunk struct {
	addresses         []fabric.Address
	unverifiedRecords []wire.UnverifiedRecords
	bindings          []fabric.Binding
	complete          wire.SegmentsComplete
	refinement        refinement
	// cost is the work besides addresses, in records.
	cost int
}

// sendChunk answers from the front of queue, and returns the number of addresses sent and the whole cost.
func (l *link) sendChunk(queue *[]transfer, c *chunk, getSource func(fabric.VNI) answerSource) (addressCount, cost int) {
	*c = chunk{addresses: c.addresses[:0], bindings: c.bindings[:0], complete: wire.SegmentsComplete{Segments: c.complete.Segments[:0]}, refinement: c.refinement}
	c.refinement.reset()
	for ; len(*queue) > 0 && len(c.addresses) < chunkSize && c.cost < chunkSize; c.cost += segmentCost {
		if next := &(*queue)[0]; c.appendAnswer(next, getSource(next.vni)) {
			*next, *queue = transfer{}, (*queue)[1:]
		}
	}
	if len(*queue) == 0 {
		*queue = nil
	}
	addressCount = len(c.addresses)
	if l.sendCopy(c.addresses); len(c.bindings) > 0 {
		l.transport.Send(&wire.Bindings{IsBulk: true, Records: c.bindings})
	}
	for index := range c.unverifiedRecords {
		l.transport.Send(&c.unverifiedRecords[index])
	}
	if len(c.refinement.ranges) > 0 {
		l.transport.Send(&wire.RangeDigests{Ranges: c.refinement.ranges})
	}
	if len(c.complete.Segments) > 0 {
		l.transport.Send(&c.complete)
	}
	return addressCount, c.cost + addressCount + 1
}

func (c *chunk) appendAnswer(t *transfer, source answerSource) (isDone bool) {
	s := source.segment
	if s == nil {
		c.appendEnd(t, wire.SegmentDigest{VNI: t.vni})
		return true
	}
	firstAddress, firstBinding := len(c.addresses), len(c.bindings)
	var visitedCount int
	if !t.isStarted && source.changes != nil {
		c.addresses, visitedCount = t.difference.AppendRecent(&s.Segment, c.addresses, source.changes)
		c.cost += visitedCount / 4
	}
	t.isStarted = true
	switch t.kind {
	case plainTransfer:
		if source.parts != nil {
			c.addresses, isDone = t.difference.AppendUnion(source.parts, c.addresses, chunkSize)
		} else {
			c.addresses, isDone = t.difference.AppendNext(&s.Segment, c.addresses, chunkSize)
		}
	case refinedTransfer:
		isDone = c.appendRefined(t, &s.Segment)
	case rangeTransfer, lastRangeTransfer:
		isDone = c.appendRanges(t, &s.Segment)
	}
	if isDone && t.kind < rangeTransfer {
		bindings := source.getBindings(t)
		if !t.hasCompared {
			t.bindings, t.hasCompared = table.NewBindingDifference(bindings, t.peerBindingDigests), true
		}
		c.bindings, visitedCount, isDone = t.bindings.AppendNext(bindings, c.bindings, max(chunkSize-c.cost, 1))
		c.cost += visitedCount
	}
	if watermark := source.unverifiedBelow; watermark != 0 {
		unverifiedRecords := wire.UnverifiedRecords{Origin: source.origin}
		c.addresses, unverifiedRecords.Addresses = splitRecords(c.addresses, firstAddress, watermark, isOldAddress)
		c.bindings, unverifiedRecords.Bindings = splitRecords(c.bindings, firstBinding, watermark, isOldBinding)
		if c.cost += len(unverifiedRecords.Addresses); !unverifiedRecords.IsEmpty() {
			c.unverifiedRecords = append(c.unverifiedRecords, unverifiedRecords)
		}
	}
	if isDone && source.isPartial {
		c.appendEnd(t, wire.SegmentDigest{VNI: t.vni})
	} else if isDone {
		c.appendEnd(t, s.summarize())
	}
	return isDone
}

// appendEnd ends the answer with summary, unless more ranges are to be requested or sent.
func (c *chunk) appendEnd(t *transfer, summary wire.SegmentDigest) {
	if t.hasRefined {
		c.refinement.addEnd(t.vni)
	} else if t.kind != rangeTransfer {
		c.complete.Segments = append(c.complete.Segments, summary)
	}
}

// splitRecords moves the old ones of records, from the index first on, into a new list.
func splitRecords[R any](records []R, first int, watermark fabric.Timestamp, isOld func(*R, fabric.Timestamp) bool) (remaining, old []R) {
	remaining = records[:first]
	for index := first; index < len(records); index++ {
		if isOld(&records[index], watermark) {
			old = append(old, records[index])
		} else {
			remaining = append(remaining, records[index])
		}
	}
	return remaining, old
}

// sendCopy sends the few tombstones and moved addresses of records first, in a message of their own. A
// single one would widen every packed row, by a third in all. It overwrites records.
func (l *link) sendCopy(records []fabric.Address) {
	isWide := func(record fabric.Address) bool { return record.IsWithdrawn() || record.Mobility != 0 }
	var wide []fabric.Address
	for index := 0; index < len(records) && len(wide) <= len(records)/minRowsPerWideRow; index++ {
		if isWide(records[index]) {
			wide = append(wide, records[index])
		}
	}
	if len(wide) > 0 && len(wide) <= len(records)/minRowsPerWideRow {
		l.transport.Send(&wire.Addresses{IsBulk: true, Records: wide})
		records = slices.DeleteFunc(records, isWide)
	}
	if len(records) > 0 {
		l.transport.Send(&wire.Addresses{IsBulk: true, Records: records})
	}
}
