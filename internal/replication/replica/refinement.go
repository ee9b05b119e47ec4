package replica

import (
	"math/bits"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// A bucket that differs in one record would cost all of its records. So a reflector answers another with the digests of the bucket's
// parts, and that one requests the differing parts with digests of about one record each. Neither keeps state for this, because
// the requester repeats the entry that ends a tenant segment. journal/refined-comparisons.md has the alternatives.

const (
	// A bucket of at most maxUnrefinedCount records costs about as much as the digests of its parts.
	maxUnrefinedCount = 4
	// digestsPerRecord is the number of records that are hashed in the time that it takes to send one.
	digestsPerRecord = 16
	// A table with less than the offered count over minRefinedDivisor needs nearly all records, so it does not wait for another round trip.
	minRefinedDivisor = 8
)

// refinement collects the ranges of one message.
type refinement struct {
	ranges  []wire.DigestRange
	digests []uint64
}

func (r *refinement) reset() { r.ranges, r.digests = r.ranges[:0], r.digests[:0] }

// addRange adds the digests of at most maxPartCount parts of added.
func (r *refinement) addRange(s *table.Segment, added table.Range, maxPartCount int) {
	start := len(r.digests)
	if maxPartCount > 0 {
		r.digests = s.AppendPartDigests(r.digests, added, min(wire.MaxRangeDigestCount, 1<<(bits.Len(uint(maxPartCount))-1)))
	}
	r.ranges = append(r.ranges, wire.DigestRange{VNI: s.VNI(), Depth: added.Depth, Index: added.Index, Digests: r.digests[start:]})
}

func (r *refinement) addEnd(vni fabric.VNI) {
	r.ranges = append(r.ranges, wire.DigestRange{VNI: vni, IsEnd: true})
}

// mayRefine reports whether the answers that this replica awaits may be large enough to justify another round trip for s.
func (l *link) mayRefine(s *Table, offer wire.SegmentDigest) bool {
	count := s.CountRecords()
	return l.isMesh() && count*len(l.pulls) > l.parameters.RefinementThreshold && count*minRefinedDivisor > int(offer.RecordCount)
}

// appendRefined is Difference.AppendNext for a request with MayRefine.
func (c *chunk) appendRefined(t *transfer, s *table.Segment) (isDone bool) {
	for !isDone && len(c.addresses) < chunkSize && c.cost < chunkSize {
		if differing, count := t.difference.TakeRange(s, maxUnrefinedCount); count > 0 {
			// Each of the two steps divides the records by about the square root of their number.
			c.refinement.addRange(s, differing, 1<<(bits.Len(uint(count))/2))
			c.cost, t.hasRefined = c.cost+1+count/digestsPerRecord, true
		} else {
			c.addresses, isDone = t.difference.AppendNext(s, c.addresses, len(c.addresses)+1)
		}
	}
	return isDone
}

// appendRanges is Difference.AppendNext for the ranges of a wire.RangeRequest.
func (c *chunk) appendRanges(t *transfer, s *table.Segment) (isDone bool) {
	for len(t.ranges) > 0 && len(c.addresses) < chunkSize && c.cost < chunkSize {
		if c.addresses, isDone = t.ranges[0].AppendNext(s, c.addresses, chunkSize); isDone {
			t.ranges, c.cost = t.ranges[1:], c.cost+1
		}
	}
	return len(t.ranges) == 0
}

// receiveComparison handles the offers and the ranges. A switch's ranges get no answer.
func (p *Peer) receiveComparison(now fabric.Instant, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Offer:
		return p.receiveOffer(message)
	case *wire.DelegatedOffer:
		return p.receiveDelegatedOffer(now, message)
	case *wire.RangeDigests:
		if p.isReflector {
			p.receiveRangeDigests(message)
		}
	case *wire.RangeRequest:
		if p.isReflector {
			return p.addRangeTransfers(message)
		}
	}
	return nil
}

// receiveRangeDigests requests the parts that differ from this table's.
func (p *Peer) receiveRangeDigests(message *wire.RangeDigests) {
	request := &p.server.chunk.refinement
	request.reset()
	for _, offered := range message.Ranges {
		if offered.IsEnd {
			request.addEnd(offered.VNI)
			continue
		}
		s := &p.findSegment(offered.VNI).Segment
		for index, digest := range offered.Digests {
			part := table.Range{Depth: offered.Depth, Index: offered.Index}.GetPart(index, len(offered.Digests))
			if digest != 0 && digest != s.ComputeRangeDigest(part) {
				request.addRange(s, part, s.CountInRange(part))
			}
		}
	}
	if len(request.ranges) > 0 {
		p.stream.stateWatermark()
		p.transport.Send(&wire.RangeRequest{Ranges: request.ranges})
	}
}

// addRangeTransfers queues one transfer for each run of one tenant segment's entries in message.
func (l *link) addRangeTransfers(message *wire.RangeRequest) error {
	queue := &l.transfers[repairPriority]
	for index, requested := range message.Ranges {
		if index == 0 || requested.VNI != message.Ranges[index-1].VNI || message.Ranges[index-1].IsEnd {
			*queue = append(*queue, transfer{vni: requested.VNI, kind: rangeTransfer, isStarted: true})
		}
		if added := &(*queue)[len(*queue)-1]; requested.IsEnd {
			added.kind = lastRangeTransfer
		} else {
			added.ranges = append(added.ranges, table.NewRangeDifference(table.Range{Depth: requested.Depth, Index: requested.Index}, requested.Digests))
		}
	}
	return l.checkTransferCount()
}
