package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// No digest of a partial table equals one of a reflector's, so a pull would copy all of it, from every switch. The switch
// therefore names a reflector that holds its records, and a later flush of that one replaces the pull (journal/refined-comparisons.md).

// findHolder returns another feed whose reflector has every record that an offer of imported describes, apart from its pending changes.
// It returns nil if there is none, or if the table needs or costs little more than a pull.
func (f *Feed) findHolder(imported *Import) (holder *Feed) {
	c := f.client
	if imported.partial == nil || c.isBehind(imported) || imported.CountRecords()*len(c.lookups.imports) <= f.parameters.RefinementThreshold {
		return nil
	}
	holders := imported.confirmed & imported.subscribed &^ f.bit
	for _, kept := range c.left.tables {
		if kept.VNI() == imported.VNI() && kept.isNeededBy(f) {
			holders &= kept.holders
		}
	}
	// The reflector's component is outdated after its own stall, so it only orders the candidates.
	getPreference := func(other *Feed) int {
		if slices.Contains(f.component, other.id) {
			return int(Active) + 1 + int(other.rank)
		}
		return int(other.rank)
	}
	for _, other := range c.feeds {
		if holders&other.bit != 0 && other.isIntroduced && (holder == nil || getPreference(other) > getPreference(holder)) {
			holder = other
		}
	}
	return holder
}

// addDelegatedOffer adds summary to the offer of holder among offers.
func addDelegatedOffer(offers []wire.DelegatedOffer, holder *Feed, summary wire.SegmentDigest) []wire.DelegatedOffer {
	index := slices.IndexFunc(offers, func(offer wire.DelegatedOffer) bool { return offer.Holder == holder.id })
	if index < 0 {
		index, offers = len(offers), append(offers, wire.DelegatedOffer{Holder: holder.id, Incarnation: holder.incarnation})
	}
	offers[index].Segments = append(offers[index].Segments, summary)
	return offers
}

// delegation is a wire.DelegatedOffer that waits for a flush of its holder.
type delegation struct {
	holder      *Peer
	incarnation wire.Incarnation
	receivedAt  fabric.Instant
	// generation is the switch's link's at receivedAt.
	generation uint64
	offers     []wire.SegmentDigest
}

// canFlush reports whether the reflector is expected to answer a marker with the table of incarnation.
func (p *Peer) canFlush(incarnation wire.Incarnation) bool {
	return p.isIntroduced && p.incarnation == incarnation && !p.IsSkipped() && (!p.isSuspended || p.keepsLargePulls)
}

func (p *Peer) receiveDelegatedOffer(now fabric.Instant, offer *wire.DelegatedOffer) error {
	s := p.server
	index := slices.IndexFunc(s.reflectors, func(other *Peer) bool { return other.id == offer.Holder })
	if p.isReflector || !s.Tracker.NeedsCopies(p.source) || index < 0 || !s.reflectors[index].canFlush(offer.Incarnation) ||
		len(p.delegations) >= maxDelegationCount {
		return p.receiveOffer(&offer.Offer)
	}
	offers := slices.DeleteFunc(slices.Clone(offer.Segments), func(offered wire.SegmentDigest) bool { return p.isQuarantined(offered.VNI) })
	p.delegations = append(p.delegations, delegation{s.reflectors[index], offer.Incarnation, now, p.generation, offers})
	s.hasDelegations = true
	s.Tracker.FlushSource(now, s.reflectors[index].source)
	return nil
}

// maxDelegationCount bounds Peer.delegations. Further offers are pulled.
const maxDelegationCount = 256

// reviewDelegations follows Tracker.Advance, and reports whether some delegation has ended.
func (s *Server) reviewDelegations() (hasEnded bool) {
	if !s.hasDelegations {
		return false
	}
	s.hasDelegations = false
	for _, p := range s.peers {
		count := len(p.delegations)
		p.delegations = slices.DeleteFunc(p.delegations, p.resolveDelegation)
		hasEnded, s.hasDelegations = hasEnded || len(p.delegations) < count, s.hasDelegations || len(p.delegations) > 0
	}
	return hasEnded
}

// resolveDelegation reports whether the holder is flushed, or pulls have replaced d. A scoped round does not wait for a whole flush.
func (p *Peer) resolveDelegation(d delegation) bool {
	if d.holder.incarnation == d.incarnation && d.holder.source.IsFlushedSince(d.receivedAt) {
		return true
	}
	isUrgent := func(offer wire.SegmentDigest) bool { return p.findSegment(offer.VNI).isUrgent }
	if d.holder.canFlush(d.incarnation) && (len(p.server.urgent) == 0 || !slices.ContainsFunc(d.offers, isUrgent)) {
		return false
	}
	for _, offer := range d.offers {
		// A later offer may be waiting, so the digest of this one decides nothing.
		p.addRequest(offer.VNI, repairRequest)
		pulled := p.pulls[offer.VNI]
		if pulled.generation = min(pulled.generation, d.generation); !pulled.hasOffer {
			pulled.offer, pulled.hasOffer, pulled.offerGeneration = offer, true, d.generation
		}
		p.pulls[offer.VNI] = pulled
	}
	p.server.hasRequests = true
	return true
}

// IsReconciledUpTo implements recovery.Channel.
func (p *Peer) IsReconciledUpTo(generation uint64) bool {
	return (len(p.delegations) == 0 || p.delegations[0].generation >= generation) && p.link.IsReconciledUpTo(generation)
}

// isDelegated reports whether an offer of vni waits for a flush of its holder.
func (p *Peer) isDelegated(vni fabric.VNI) bool {
	return slices.ContainsFunc(p.delegations, func(d delegation) bool {
		return slices.ContainsFunc(d.offers, func(offer wire.SegmentDigest) bool { return offer.VNI == vni })
	})
}
