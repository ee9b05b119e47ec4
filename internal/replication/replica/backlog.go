package replica

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// Each peer offers a recovering reflector all its tenant segments, and nearly all of those offers are covered before their turn. So they wait
// as they have arrived, and become pulls only as the credit permits. A scoped round needs none of a reflector's, whose answer offers the scope again.
// No offer of a switch waits here while its tenant segment is urgent.

// backlogBudget bounds the offers that one Advance takes from the backlogs.
const backlogBudget = 1 << 14

// offerBatch holds offers of one message. Those of a switch are in ascending order of VNI.
type offerBatch struct {
	offers []wire.SegmentDigest
	// generation and serial are the link's generation and offerSerial at the arrival.
	generation, serial uint64
	// isRetry means that each offer has been put off once.
	isRetry bool
}

// offerBacklog holds the offers of one link that are no pulls yet.
type offerBacklog struct {
	batches []offerBatch
	// retries collects the offers of the first batch whose table another link is sending, or is a large one of a switch.
	retries []wire.SegmentDigest
	// count is the number of offers in batches and retries.
	count int
}

// postponeOffer reports whether it has put offer into the backlog.
func (p *Peer) postponeOffer(offer *wire.Offer) bool {
	b := &p.backlog
	isUrgent := func(offered wire.SegmentDigest) bool { return p.findSegment(offered.VNI).isUrgent }
	if p.server.Tracker.HasRecovered() || len(offer.Segments) <= p.parameters.MaxPromptOfferCount || b.count > maxOutstandingCount ||
		len(offer.Segments) <= wire.MaxScopeLength && slices.ContainsFunc(offer.Segments, isUrgent) {
		return false
	}
	batch := offerBatch{offers: slices.Clone(offer.Segments), generation: p.generation, serial: p.offerSerial}
	if !p.isReflector {
		slices.SortStableFunc(batch.offers, func(left, right wire.SegmentDigest) int { return cmp.Compare(left.VNI, right.VNI) })
		for _, segment := range p.server.urgent {
			p.promoteOffer(batch, segment.VNI())
		}
	}
	b.batches, b.count = append(b.batches, batch), b.count+len(offer.Segments)
	return true
}

// promoteOffers turns the switch's waiting offers of vni into a pull.
func (p *Peer) promoteOffers(vni fabric.VNI) {
	b := &p.backlog
	for _, batch := range b.batches {
		p.promoteOffer(batch, vni)
	}
	if len(b.retries) > 0 {
		p.promoteOffer(offerBatch{offers: b.retries, generation: b.batches[0].generation, serial: b.batches[0].serial}, vni)
	}
}

// promoteOffer leaves an empty offer in batch, which every table covers.
func (p *Peer) promoteOffer(batch offerBatch, vni fabric.VNI) {
	index, _ := slices.BinarySearchFunc(batch.offers, vni, func(offer wire.SegmentDigest, vni fabric.VNI) int { return cmp.Compare(offer.VNI, vni) })
	for ; index < len(batch.offers) && batch.offers[index].VNI == vni; index++ {
		if offer := &batch.offers[index]; !p.isQuarantined(vni) && !p.covers(p.findSegment(vni), *offer) {
			p.addEarlierOffer(*offer, batch.generation, batch.serial)
			offer.RecordCount = 0
		}
	}
}

// shouldPutOff reports whether offer waits for the rest of its batch. A switch answers in order, so the joins of the
// first scoped rounds, and its routes, would wait behind a large table.
func (p *Peer) shouldPutOff(s *Table, offer wire.SegmentDigest) bool {
	return s.puller != nil || !p.isReflector && estimatePullCost(s, offer) > p.parameters.PullWindow/largePullDivisor
}

// hasOfferBefore reports whether some offer has arrived before generation began.
func (b *offerBacklog) hasOfferBefore(generation uint64) bool {
	return slices.ContainsFunc(b.batches, func(batch offerBatch) bool { return batch.generation < generation })
}

// drainBacklog turns offers into pulls until their estimated cost reaches credit. It reports whether it has taken any.
func (p *Peer) drainBacklog(credit int) (hasTaken bool) {
	s, b := p.server, &p.backlog
	for len(b.batches) > 0 && credit > 0 && s.backlogCost < backlogBudget {
		batch := &b.batches[0]
		hasTaken = true
		s.prefetchOffers(batch.offers)
		offer := batch.offers[0]
		batch.offers, b.count, s.backlogCost = batch.offers[1:], b.count-1, s.backlogCost+1
		switch segment := p.findSegment(offer.VNI); {
		case p.isQuarantined(offer.VNI) || p.covers(segment, offer):
		case !batch.isRetry && p.shouldPutOff(segment, offer):
			b.retries, b.count = append(b.retries, offer), b.count+1
		default:
			p.addEarlierOffer(offer, batch.generation, batch.serial)
			if segment.puller == nil {
				credit -= estimatePullCost(segment, offer)
			}
		}
		if len(batch.offers) == 0 {
			b.finishBatch()
		}
	}
	return hasTaken
}

// prefetchOffers starts to load what covers reads for two later elements of offers: the slot of one, and the table of the other.
func (s *Server) prefetchOffers(offers []wire.SegmentDigest) {
	const distance = 8
	if len(offers) <= 2*distance {
		return
	}
	s.segments.PrefetchKey(offers[2*distance].VNI)
	if segment := s.segments.Get(offers[distance].VNI); segment != nil {
		segment.PrefetchRootDigest()
	}
}

func (b *offerBacklog) finishBatch() {
	finished := b.batches[0]
	b.batches[0], b.batches = offerBatch{}, b.batches[1:]
	if len(b.retries) > 0 {
		b.batches, b.retries = append(b.batches, offerBatch{b.retries, finished.generation, finished.serial, true}), nil
	}
}

// addEarlierOffer is addOffer for one that has arrived at generation and serial. It replaces no later one.
func (l *link) addEarlierOffer(offer wire.SegmentDigest, generation, serial uint64) {
	p := l.pulls[offer.VNI]
	if !p.hasOffer {
		p.offerGeneration = generation
	}
	if !p.hasOffer || p.offerSerial < serial {
		p.offer, p.hasOffer, p.offerSerial = offer, true, serial
	}
	p.offerGeneration = min(p.offerGeneration, generation)
	l.setPull(offer.VNI, p)
	p = l.pulls[offer.VNI]
	p.generation = min(p.generation, generation)
	l.pulls[offer.VNI] = p
}
