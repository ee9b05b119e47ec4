package replica

import (
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// pull is the reconciliation of one tenant segment from one peer. At most one request is outstanding.
type pull struct {
	// offer is the latest that no request has followed, if hasOffer.
	offer    wire.SegmentDigest
	hasOffer bool
	// offerSerial is the link's at the arrival of offer.
	offerSerial uint64
	// next is the request that is due whatever the digests are, and sent the outstanding one.
	next, sent requestKind
	// generation is the link's at the oldest cause of this pull, and offerGeneration at the oldest that needs the next request.
	generation, offerGeneration uint64
	// sentOffer is the one that the outstanding request follows, or zero. With isOfferOnly the request has no other cause.
	sentOffer   wire.SegmentDigest
	isOfferOnly bool
	// cost estimates the outstanding request and its answer, in records.
	cost int
	// isLoad means that the answer will be most of the table.
	isLoad bool
	// scope is that of the outstanding request.
	scope requestScope
}

// requestScope tells whether a wire.Selection has preceded a request.
type requestScope uint8

const (
	wholeScope requestScope = iota
	selectedScope
	fillScope
)

const (
	// maxMergedCount bounds Table.merged.
	maxMergedCount = 8
	// minPullCost is about the size of one bucket. A smaller table costs less.
	minPullCost = 64
	// A pull is large if its cost exceeds PullWindow over largePullDivisor.
	largePullDivisor = 16
	// minRecordsPerDigest is well below the size of a bucket, so it limits only the request to a much smaller table.
	minRecordsPerDigest = 8
)

type requestKind uint8

const (
	noRequest requestKind = iota
	// repairRequest carries digests, and gets the buckets that differ.
	repairRequest
	// joinRequest gets the whole tenant segment, from a complete table.
	joinRequest
)

func (p pull) isJoin() bool { return p.next == joinRequest || p.sent == joinRequest }

// getDigestLimit returns a power of two. A peer with few records, such as a partial table, sends all of them for less than the digests of a large table cost.
func (p pull) getDigestLimit() int {
	if !p.hasOffer {
		return wire.MaxDigestCount
	}
	return min(wire.MaxDigestCount, 1<<bits.Len32(p.offer.RecordCount/minRecordsPerDigest))
}

func (l *link) setPull(vni fabric.VNI, p pull) {
	if l.pulls == nil {
		l.pulls = map[fabric.VNI]pull{}
	}
	if _, isPulling := l.pulls[vni]; !isPulling {
		p.generation = l.generation
	}
	if l.pulls[vni] = p; p.sent == noRequest {
		l.enqueuePull(l.owner.findSegment(vni), vni)
	}
}

func (l *link) enqueuePull(s *Table, vni fabric.VNI) {
	if s != nil && s.isUrgent {
		l.urgentQueue = append(l.urgentQueue, vni)
	} else {
		l.queue = append(l.queue, vni)
	}
}

func (l *link) deletePull(vni fabric.VNI) {
	if delete(l.pulls, vni); len(l.pulls) == 0 {
		// A map keeps its largest size.
		l.pulls = nil
	}
}

// covers reports whether s has everything that offer describes.
func (l *link) covers(s *Table, offer wire.SegmentDigest) bool {
	return offer.Digest == s.GetRootDigest() || offer.RecordCount == 0 || slices.Contains(s.merged, offer.Digest) || l.owner.hasHeld(s, offer)
}

// addOffer starts a pull unless s has everything that offer describes.
func (l *link) addOffer(s *Table, offer wire.SegmentDigest) {
	p, isPulling := l.pulls[offer.VNI]
	if isEqual := offer.Digest == s.GetRootDigest(); !isPulling && l.covers(s, offer) {
		l.owner.resolveOffer(s, isEqual)
		return
	}
	if !p.hasOffer {
		p.offerGeneration = l.generation
	}
	p.offer, p.hasOffer, p.offerSerial = offer, true, l.offerSerial
	l.setPull(offer.VNI, p)
}

// addRequest makes a request of at least this kind follow any outstanding one.
func (l *link) addRequest(vni fabric.VNI, kind requestKind) {
	if p := l.pulls[vni]; p.next < kind {
		p.next = kind
		l.setPull(vni, p)
	}
}

// sendRequests sends those that are ready, until their cost reaches credit or their number importBudget, and returns that cost.
func (l *link) sendRequests(credit int) (cost int) {
	var batch requestBatch
	for _, vni := range l.urgentQueue {
		cost += l.appendRequest(&batch, vni)
	}
	// A short Subscribe overtakes the peer's other work.
	l.sendBatch(&batch)
	for l.urgentQueue = nil; len(l.queue) > 0 && cost < credit && len(batch.subscriptions) < importBudget; l.queue = l.queue[1:] {
		cost += l.appendRequest(&batch, l.queue[0])
	}
	if l.sendBatch(&batch); len(l.queue) == 0 {
		l.queue = nil
	}
	l.outstandingCost += cost
	return cost
}

func (l *link) sendBatch(batch *requestBatch) {
	if len(batch.subscriptions) > 0 {
		l.transport.Send(&wire.Subscribe{Subscriptions: batch.subscriptions})
		*batch = requestBatch{}
	}
}

// requestBatch holds the requests of one Subscribe, and the storage of their digests.
type requestBatch struct {
	subscriptions []wire.Subscription
	digests       []uint64
}

func (l *link) appendRequest(batch *requestBatch, vni fabric.VNI) (cost int) {
	p, isPulling := l.pulls[vni]
	if !isPulling || p.sent != noRequest {
		return 0
	}
	s := l.owner.findSegment(vni)
	if s == nil {
		l.deletePull(vni)
		return 0
	}
	if p.next == noRequest && !l.admitOffer(s, p.offer) {
		return 0
	}
	subscription := wire.Subscription{VNI: vni, MayRefine: l.mayRefine(s, p.offer)}
	if start := len(batch.digests); p.next != joinRequest {
		batch.digests = s.AppendDigests(batch.digests, p.getDigestLimit())
		if len(batch.digests) == start && l.isFeed {
			// Without a digest the request is a join, which a recovering reflector does not answer.
			batch.digests = append(batch.digests, 0)
		}
		subscription.Digests, subscription.BindingDigests = batch.digests[start:], s.Bindings.GetDigests()
	}
	cost = estimatePullCost(s, p.offer) + len(subscription.Digests)
	scope := l.owner.qualifyRequest(vni, p.next)
	l.pulls[vni] = pull{
		sent: max(p.next, repairRequest), scope: scope, generation: p.generation, offerSerial: p.offerSerial, sentOffer: p.offer, isOfferOnly: p.next == noRequest,
		cost: cost, isLoad: int(p.offer.RecordCount) > 2*s.CountRecords(),
	}
	batch.subscriptions = append(batch.subscriptions, subscription)
	return cost
}

// estimatePullCost returns pull.cost, apart from the digests of the request.
func estimatePullCost(s *Table, offer wire.SegmentDigest) int {
	return min(minPullCost, 2*segmentCost+max(s.CountRecords(), int(offer.RecordCount))) + max(0, int(offer.RecordCount)-s.CountRecords())
}

// admitOffer reports whether offer needs a request now. Otherwise it ends the pull, or makes it wait for another link's.
func (l *link) admitOffer(s *Table, offer wire.SegmentDigest) bool {
	if isEqual := offer.Digest == s.GetRootDigest(); l.covers(s, offer) {
		l.deletePull(offer.VNI)
		l.owner.resolveOffer(s, isEqual)
		return false
	}
	if s.puller != nil {
		s.waiters = append(s.waiters, l)
		return false
	}
	if int(offer.RecordCount)-s.CountRecords() > l.parameters.ExclusivePullCount || l.isCopySource && !s.hasBeenPulled || l.isMesh() && l.backlog.count > 0 {
		s.hasBeenPulled = true
		s.puller = l
	}
	return true
}

func (l *link) releaseSegment(s *Table) {
	if s == nil || s.puller != l {
		return
	}
	for _, waiter := range s.waiters {
		waiter.enqueuePull(s, s.VNI())
	}
	s.puller, s.waiters = nil, nil
}

// completePull follows an answer. It returns the kind of its request, or noRequest if that must be repeated.
func (l *link) completePull(vni fabric.VNI) requestKind {
	p := l.pulls[vni]
	if p.sent == noRequest {
		return noRequest
	}
	answered := p.sent
	p.scope = wholeScope
	l.outstandingCost -= p.cost
	l.releaseSegment(l.owner.findSegment(vni))
	if p.next == noRequest {
		p.generation = p.offerGeneration
	}
	if p.sent = noRequest; p.next == noRequest && !p.hasOffer {
		l.deletePull(vni)
	} else if l.setPull(vni, p); p.next >= answered {
		return noRequest
	}
	return answered
}

// releasePulls lets other links request the tenant segments that this one is sending.
func (l *link) releasePulls(areRequestsLost bool) {
	var requested []fabric.VNI
	for vni, p := range l.pulls {
		if p.sent != noRequest && (areRequestsLost || !l.keepsLargePulls || p.cost <= l.parameters.PullWindow/largePullDivisor) {
			requested = append(requested, vni)
		}
	}
	slices.Sort(requested)
	for _, vni := range requested {
		l.releaseSegment(l.owner.findSegment(vni))
		if areRequestsLost {
			l.restorePull(vni)
		}
	}
}

// restorePull follows the loss of the outstanding request. In the mesh its offer waits again, because another reflector may supply the rest.
func (l *link) restorePull(vni fabric.VNI) {
	p := l.pulls[vni]
	if !l.isMesh() || !p.isOfferOnly {
		p.next = max(p.next, p.sent)
	} else if !p.hasOffer {
		p.offer, p.hasOffer = p.sentOffer, true
	}
	p.sent = noRequest
	l.setPull(vni, p)
}

// repeatPull follows a record that could not be merged. An answer that it was part of does not count.
func (l *link) repeatPull(vni fabric.VNI) { l.addRequest(vni, max(l.pulls[vni].sent, repairRequest)) }
