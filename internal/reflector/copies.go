package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// A reflector that reaches no complete table merges those of its switches. Each offers one digest per tenant
// segment, and the reflector subscribes once per distinct digest. So an address travels about once, however
// many switches hold it.

const (
	// maxMergedDigests bounds the merged versions of one tenant segment that are remembered.
	maxMergedDigests = 64
	// A large tenant segment changes so often that every switch offers another version. So versions are merged
	// until their sizes add up to versionBudget records, and at least minVersionCount. A later change that only
	// other switches hold returns with their uploads, or when they synchronize.
	versionBudget, minVersionCount = 1 << 14, 2
)

type offer struct {
	source *peer
	digest uint64
}

// segmentCopies tracks the offers of one tenant segment. Each counts in its source's pendingOfferCount.
type segmentCopies struct {
	waiting, requested []offer
	merged             []uint64
}

// copyRequests collects the subscriptions of one event, by switch.
type copyRequests map[*peer][]wire.Subscription

func (r *Reflector) receiveOffers(now fabric.Instant, p *peer, offers []wire.SegmentDigest) {
	if !r.recovery.acceptsCorrections(now) || r.catchUp.isServing && (!p.wasAskedForCopies || p.hasSentCopies) || p.pendingOfferCount > maxQueuedSegments {
		return
	}
	if r.shouldHoldOffers() {
		p.heldOffers = append(p.heldOffers, offers[:min(len(offers), maxQueuedSegments-len(p.heldOffers))]...)
		return
	}
	if r.recovery.copies == nil {
		r.recovery.copies = map[fabric.VNI]*segmentCopies{}
	}
	requests := copyRequests{}
	for _, offered := range offers {
		if s := r.addresses.segments[offered.VNI]; s != nil && s.GetDigest() == offered.Digest {
			continue
		}
		copies := r.recovery.copies[offered.VNI]
		if copies == nil {
			copies = &segmentCopies{}
			r.recovery.copies[offered.VNI] = copies
		}
		p.pendingOfferCount++
		if next := (offer{p, offered.Digest}); !r.resolveOffer(offered.VNI, copies, next, requests) {
			copies.waiting = append(copies.waiting, next)
		}
	}
	r.sendCopyRequests(requests)
}

// resolveOffer drops or requests next, and reports whether it did. The first request of a tenant segment runs
// alone, because it leaves little for the others to send.
func (r *Reflector) resolveOffer(vni fabric.VNI, copies *segmentCopies, next offer, requests copyRequests) bool {
	s := r.addresses.getOrCreate(vni)
	versionLimit := max(minVersionCount, versionBudget/max(1, s.CountLive()))
	if next.source.isClosed || s.GetDigest() == next.digest || slices.Contains(copies.merged, next.digest) || len(copies.merged) >= versionLimit {
		next.source.pendingOfferCount--
		return true
	}
	if len(copies.merged)+len(copies.requested) >= versionLimit ||
		slices.ContainsFunc(copies.requested, func(other offer) bool { return other.digest == next.digest || len(copies.merged) == 0 }) {
		return false
	}
	copies.requested = append(copies.requested, next)
	requests[next.source] = append(requests[next.source], wire.Subscription{VNI: vni, Digests: s.AppendDigests(nil, wire.MaxDigestCount)})
	return true
}

func (r *Reflector) resolveWaitingOffers(vni fabric.VNI, copies *segmentCopies, requests copyRequests) {
	copies.waiting = slices.DeleteFunc(copies.waiting, func(next offer) bool { return r.resolveOffer(vni, copies, next, requests) })
}

func (r *Reflector) sendCopyRequests(requests copyRequests) {
	for _, p := range r.clients {
		if len(requests[p]) > 0 {
			p.Send(&wire.Subscribe{Subscriptions: requests[p]})
		}
	}
}

// completeCopies follows the answers of p for vnis.
func (r *Reflector) completeCopies(p *peer, vnis []fabric.VNI) {
	requests := copyRequests{}
	for _, vni := range vnis {
		copies := r.recovery.copies[vni]
		if copies == nil {
			continue
		}
		if index := slices.IndexFunc(copies.requested, func(answered offer) bool { return answered.source == p }); index >= 0 {
			copies.merged = append(copies.merged[max(0, len(copies.merged)+1-maxMergedDigests):], copies.requested[index].digest)
			copies.requested = slices.Delete(copies.requested, index, index+1)
			p.pendingOfferCount--
			r.resolveWaitingOffers(vni, copies, requests)
		}
	}
	r.sendCopyRequests(requests)
}

// reassignCopies asks other switches for what closed sessions have not answered, and forgets the
// merged versions once none is needed.
func (r *Reflector) reassignCopies() {
	v := &r.recovery
	if v.copies == nil {
		return
	}
	if r.catchUp.isServing && !slices.ContainsFunc(r.clients, func(p *peer) bool { return p.pendingOfferCount > 0 }) {
		v.copies = nil
	}
	if !slices.ContainsFunc(r.clients, func(p *peer) bool { return p.isClosed && p.pendingOfferCount > 0 }) {
		return
	}
	requests := copyRequests{}
	for _, vni := range r.addresses.listVNIs() {
		if copies := v.copies[vni]; copies != nil {
			copies.requested = slices.DeleteFunc(copies.requested, func(unanswered offer) bool { return unanswered.source.isClosed })
			r.resolveWaitingOffers(vni, copies, requests)
		}
	}
	r.sendCopyRequests(requests)
}
