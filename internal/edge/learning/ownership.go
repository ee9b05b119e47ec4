package learning

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

// This file decides who owns an IP (journal/ip-ownership.md). A claim takes the IP from an owner that still answers only if
// it has a higher fabric.BindingRank, or the same one and is an announcement. Any other claim has the owner verified,
// and waits until that withdraws the IP. An owner that cannot be verified counts as silent.
//
// An address does not store the rank of its IP. The verification of such an owner therefore also makes its switch advertise a binding.

// claimBasis is the event behind a claim. Its values are in ascending order of what they take at an equal rank.
type claimBasis uint8

const (
	basisOrdinary claimBasis = iota
	basisAnnouncement
	// basisSearch is the answer to the broadcast probe of a verification, which is sent only after the owner has missed its own.
	basisSearch
)

// ipClaim is the attempt of mac to own ip.
type ipClaim struct {
	mac   fabric.MAC
	ip    fabric.IP
	rank  fabric.BindingRank
	basis claimBasis
}

// newFrameClaim returns the claim of the source of p, a frame from a rack that asserts asserted.
func newFrameClaim(p *packet.Packet, asserted packet.IPClaim) ipClaim {
	claim := ipClaim{mac: packet.GetSource(p.Frame), ip: asserted.IP}
	if asserted.Kind == packet.ClaimByAnnouncement {
		claim.basis = basisAnnouncement
	}
	// A rack sends a gratuitous ARP of its own only for a declared IP.
	if p.IsDeclared || claim.basis == basisAnnouncement && !p.IsFromPort && packet.HasARPType(p.Frame) {
		claim.rank = fabric.RankDeclared
	} else if asserted.Kind == packet.ClaimByReply {
		claim.rank = fabric.RankReply
	}
	return claim
}

// isRouteIP reports whether owner stands for Address.IP, whose rank is RankUse or RankDeclared.
func isRouteIP(owner *fabric.Binding) bool { return owner.Sequence == 0 }

func mayBeDeclared(owner *fabric.Binding) bool {
	return isRouteIP(owner) || owner.Rank == fabric.RankDeclared
}

// outranks reports whether claim takes its IP from owner even if that answers.
func (claim ipClaim) outranks(owner *fabric.Binding) bool {
	if mayBeDeclared(owner) {
		return claim.rank == fabric.RankDeclared && claim.basis != basisOrdinary
	}
	return claim.basis == basisSearch || claim.rank > owner.Rank || claim.rank == owner.Rank && claim.basis == basisAnnouncement
}

// join returns the claim that two frames of one MAC and IP make together.
func (claim ipClaim) join(other ipClaim) ipClaim {
	claim.rank, claim.basis = max(claim.rank, other.rank), max(claim.basis, other.basis)
	return claim
}

// getClaimSequence returns the number of the binding that an answer to t gives. An ordinary answer of the present owner takes
// the lowest number that replaces every record of its IP, so that it cannot supersede an announcement that is on its way.
func (t *bindingTask) getClaimSequence() fabric.Sequence {
	owner := t.segment.FindIPOwner(t.ip)
	if isBound := owner.Binding.MAC == t.MAC && !owner.Binding.IsWithdrawn(); t.basis != basisOrdinary || !isBound && (owner.MAC != t.MAC || !owner.IsUndisputed) {
		return t.sequence
	}
	return min(t.sequence, max(owner.Binding.Sequence+1, fabric.Sequence(owner.Route.GetClaimTime())))
}

// findPrevailingOwner returns the owner that keeps the IP of claim, a claim in the rack of l, while it answers. Its MAC is zero if there is none.
func (neighborCache *NeighborCache) findPrevailingOwner(l *links.Link, tenant *tenants.Segment, claim ipClaim) fabric.Binding {
	owner, isBound := tenant.Bindings.Get(claim.ip)
	if record, _ := tenant.Get(claim.mac); record.IP.ToIP() == claim.ip {
		claim.rank = max(claim.rank, fabric.RankUse)
	} else if !isBound && !claim.outranks(&owner) {
		owner.MAC = tenant.FindIPOwner(claim.ip).MAC
	}
	if owner.MAC == 0 || owner.MAC == claim.mac || owner.IsWithdrawn() || claim.outranks(&owner) {
		return fabric.Binding{}
	}
	if location, _ := tenant.GetLocation(owner.MAC); location == fabric.NoRack || !neighborCache.canProbeRack(l, location) {
		return fabric.Binding{}
	}
	return owner
}

// challengeOwner has owner, a result of findPrevailingOwner for claim, verified.
func (neighborCache *NeighborCache) challengeOwner(now fabric.Instant, l *links.Link, tenant *tenants.Segment, owner *fabric.Binding, claim ipClaim) {
	location, _ := tenant.GetLocation(owner.MAC)
	neighborCache.requestVerification(now, l, tenant, location, verification{owner: owner.MAC, ip: claim.ip, rival: claim.mac})
}

// deferClaim reports whether the claim of t loses to the owner of its IP. The task then sends no probe until that owner's record changes.
func (neighborCache *NeighborCache) deferClaim(now fabric.Instant, t *bindingTask) bool {
	wasDeferred := t.isDeferred()
	t.prevailing = neighborCache.findPrevailingOwner(t.link, t.segment, t.getClaim())
	if !t.isDeferred() || !mayBeDeclared(&t.prevailing) {
		neighborCache.releaseFrames(now, t)
	}
	switch {
	case t.isDeferred():
		neighborCache.challengeOwner(now, t.link, t.segment, &t.prevailing, t.getClaim())
		t.sequence, t.isNumbered, t.dueAt = 0, false, now.Add(getProbeTimeout(t.round))
		t.round++
	case wasDeferred:
		t.round, t.dueAt = 0, now
	}
	return t.isDeferred()
}

func (t *bindingTask) isDeferred() bool { return t.prevailing.MAC != 0 }

// isDue also holds for a deferred claim whose IP has a new record.
func (t *bindingTask) isDue(now fabric.Instant) bool {
	if t.isDeferred() {
		if current, isBound := t.segment.Bindings.Get(t.ip); isBound && current != t.prevailing {
			return true
		}
	}
	return now >= t.dueAt
}

// withholdFrame reports whether p, which makes claim, must reach no guest yet, because it would redirect the traffic of a
// declared IP. t is the task of claim, or nil. It keeps a copy of p, in case the owner is silent or has no declaration.
func (neighborCache *NeighborCache) withholdFrame(now fabric.Instant, t *bindingTask, owner *fabric.Binding, claim ipClaim, p *packet.Packet) bool {
	if owner.MAC == 0 || !mayBeDeclared(owner) || claim.rank == fabric.RankDeclared {
		return false
	}
	if neighborCache.Counters.ClaimsWithheld++; t == nil {
		return true
	}
	if owner.Rank == fabric.RankDeclared && claim.rank == fabric.RankUse {
		neighborCache.logDuplicate(now, t)
	}
	t.waiting.push(p)
	return true
}

func (neighborCache *NeighborCache) releaseFrames(now fabric.Instant, t *bindingTask) {
	for _, p := range t.waiting.takeAll() {
		neighborCache.ForwardFrame(now, t.link, t.segment, &p)
	}
}

// askRouteHolder follows an answer from binding. If another MAC has that IP in its route, it may have returned, and outrank the binding.
func (neighborCache *NeighborCache) askRouteHolder(now fabric.Instant, l *links.Link, tenant *tenants.Segment, binding *fabric.Binding) {
	if holder := tenant.FindIPOwner(binding.IP).Route; !mayBeDeclared(binding) && holder.MAC != 0 && holder.MAC != binding.MAC {
		neighborCache.requestVerification(now, l, tenant, holder.Location(), verification{owner: holder.MAC, ip: binding.IP, rival: binding.MAC})
	}
}

// ClaimRouteIP follows record, whose IP has a record of another MAC too. If it is in one of this switch's racks, its guest is
// probed, because only a binding replaces a binding, and outlasts a migration of the other MAC.
func (neighborCache *NeighborCache) ClaimRouteIP(now fabric.Instant, tenant *tenants.Segment, record *fabric.Address) {
	l := neighborCache.links.Find(record.Location())
	if owner := tenant.FindIPOwner(record.IP.ToIP()); l != nil && owner.HasRival(record.MAC) && (owner.MAC != record.MAC || !owner.IsUndisputed) {
		neighborCache.confirmBinding(now, l, tenant, ipClaim{mac: record.MAC, ip: record.IP.ToIP()})
	}
}

// ClaimJoinedIPs is ClaimRouteIP for the addresses that have arrived with the table of tenant, unless a later binding has taken their IP.
func (neighborCache *NeighborCache) ClaimJoinedIPs(now fabric.Instant, tenant *tenants.Segment) {
	if tenant.Bindings == nil {
		return
	}
	for _, record := range tenant.AppendTracked(nil) {
		if binding, isBound := tenant.Bindings.Get(record.IP.ToIP()); isBound && binding.Sequence < fabric.Sequence(record.GetClaimTime()) {
			neighborCache.ClaimRouteIP(now, tenant, &record)
		}
	}
}
