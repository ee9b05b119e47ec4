package replica

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

// New records that come too fast for the log reach the peers by an Offer. journal/tenant-bursts.md explains who waits for one.

const (
	// quietTimeDivisor is the length of a burst over that of the gap which ends it.
	quietTimeDivisor = 24
	// The share of a tenant segment or rack in the rate and burst of creations is one over these.
	segmentShareDivisor, rackShareDivisor = 8, 4
	// The tenant segments beyond their share have a burst of their own, tenantBurstFactor times as long as the common one. Its
	// rate is no higher, because the cold start of a large tenant segment would slow down to that rate, and be streamed whole.
	tenantBurstFactor = 7
	// On a crowded host a tenant segment has 1/crowdedBurstDivisor of the burst of its share, if that is at least minCrowdedBurst records.
	crowdedBurstDivisor, minCrowdedBurst = 4, 32
	// A rack that has exceeded its reserve counts as quiet again after at most reserveDebtFactor burst times. In a cold start
	// the racks of a process take turns, and a shorter debt would log the first records of each turn.
	reserveDebtFactor = 5
	// burstSlackFactor converts the slack of BFD into that of a burst. Offers before its end would slow it down several times.
	burstSlackFactor = 3
)

// unloggedChanges counts the new records that came too fast for the log.
type unloggedChanges struct {
	// count starts at 1, so that a cursor with zero is owed every tenant segment.
	count uint64
	// meshOfferedCount is the result of getMeshOfferedCount at startedAt.
	meshOfferedCount uint64
	// slack is the last value of SetSlack.
	slack time.Duration
	// removedOriginCount is the highest unloggedRange.count of a reflector that has left the mesh.
	removedOriginCount uint64
	// A burst lasts from startedAt until getQuietTime after latestAt.
	startedAt, latestAt fabric.Instant
	// routedAt is the latest unlogged change that was no copy, and overloadedAt the latest that no share has caused.
	routedAt, overloadedAt fabric.Instant
	// crowdedAt is when a tenant segment beyond its share last found the host crowded.
	crowdedAt fabric.Instant
	// sampledCount is count at sampledAt. quietCount is the sample before it, at least getQuietTime earlier.
	quietCount, sampledCount uint64
	sampledAt                fabric.Instant
	creations, copies        fabric.TokenBucket
	tenantBursts             fabric.TokenBucket
	byRack                   table.Index[fabric.RackID, rackCreations]
}

type rackCreations struct {
	// reserve admits the few creations of a quiet rack while the whole fabric exceeds the rate.
	share, reserve fabric.TokenBucket
}

// chargeBucket reports whether bucket has a token that costs interval within burstTime. It charges a refused one too,
// up to maxDebt, so that none of a burst is logged while it lasts: its tenant segments will be reconciled anyway.
func chargeBucket(now fabric.Instant, bucket *fabric.TokenBucket, interval, burstTime, maxDebt time.Duration) (hasToken bool) {
	fullAt := max(fabric.Instant(*bucket), now).Add(interval)
	*bucket = max(*bucket, fabric.TokenBucket(min(fullAt, now.Add(burstTime+maxDebt))))
	return fullAt.Sub(now) <= burstTime
}

// admitCreation reports whether the new record of rack in segment is logged. A tenant segment beyond its share has
// another bucket. After that, like a rack beyond its share, it gets only the first half of the common one, and cannot exhaust it for the others.
func (s *Server) admitCreation(now fabric.Instant, segment *serverSegment, rack fabric.RackID, isBulk bool) bool {
	u, parameters := &s.unlogged, s.config.Parameters
	burstTime, maxDebt := parameters.CreationBurstTime, parameters.OfferQuietTime
	if isBulk {
		return chargeBucket(now, &u.copies, time.Second/time.Duration(parameters.CopyRate), burstTime, maxDebt)
	}
	buckets := u.byRack.Get(rack)
	if buckets == nil {
		buckets = new(rackCreations)
		u.byRack.Set(rack, buckets)
	}
	// A logged record costs one delivery per peer.
	interval := time.Second / time.Duration(parameters.CreationRate*max(1, parameters.CreationPeerCount/max(1, len(s.peers))))
	isTenantBurst := !chargeBucket(now, &segment.creations, segmentShareDivisor*interval, burstTime, maxDebt)
	isRackBurst := !isTenantBurst && !chargeBucket(now, &buckets.share, rackShareDivisor*interval, burstTime, maxDebt)
	exceedsCrowdedBurst := fabric.Instant(segment.creations).Sub(now) > max(burstTime/crowdedBurstDivisor, minCrowdedBurst*segmentShareDivisor*interval)
	switch {
	case s.isOverloaded(now):
	case (isTenantBurst || exceedsCrowdedBurst) && !s.hasSpareCapacity(now):
		return false
	case isTenantBurst && chargeBucket(now, &u.tenantBursts, time.Second/time.Duration(parameters.CreationRate), tenantBurstFactor*burstTime, maxDebt):
		return true
	case isTenantBurst, isRackBurst:
		return chargeBucket(now, &u.creations, interval, burstTime/2, min(maxDebt, burstTime/4))
	}
	if chargeBucket(now, &u.creations, interval, burstTime, maxDebt) {
		return true
	}
	u.overloadedAt = now
	return chargeBucket(now, &buckets.reserve, time.Second/time.Duration(parameters.RackCreationRate), burstTime, reserveDebtFactor*burstTime)
}

// hasSpareCapacity reports whether the host can deliver more than the shares. A streamed record costs each of its switches several
// times as much as a reconciled one, and on a crowded host that delays the changes of every tenant.
func (s *Server) hasSpareCapacity(now fabric.Instant) bool {
	u := &s.unlogged
	if node.IsCrowded(s.config.Machine, now) {
		u.crowdedAt = now
	}
	return u.crowdedAt == 0 || now.Sub(u.crowdedAt) >= s.config.Parameters.CreationBurstTime
}

// recordUnlogged makes segment due for an Offer.
func (s *Server) recordUnlogged(now fabric.Instant, segment *serverSegment, isBulk bool) {
	u := &s.unlogged
	if !s.isInBurst(now) {
		u.startedAt, u.meshOfferedCount = now, s.getMeshOfferedCount()
	}
	if now.Sub(u.sampledAt) >= s.getQuietTime() {
		u.quietCount, u.sampledCount, u.sampledAt = u.sampledCount, u.count, now
	}
	if u.count++; !isBulk {
		u.routedAt = now
	}
	segment.unloggedCount, u.latestAt = u.count, now
}

// getQuietTime returns the time without an unlogged change that ends the burst. A long one has longer gaps, and costs more to repeat.
func (s *Server) getQuietTime() time.Duration {
	return max(s.config.Parameters.OfferQuietTime, s.unlogged.latestAt.Sub(s.unlogged.startedAt)/quietTimeDivisor) + s.getBurstSlack()
}

// SetSlack records the extra detection time of an overloaded host, whose stalls look like gaps in a burst.
func (s *Server) SetSlack(slack time.Duration) { s.unlogged.slack = slack }

// getBurstSlack returns zero unless the latest burst is of the whole fabric, and the host is overloaded.
func (s *Server) getBurstSlack() time.Duration {
	if u := &s.unlogged; u.isFabricWide() {
		return burstSlackFactor * u.slack
	}
	return 0
}

// isFabricWide reports whether the latest burst is of the whole fabric.
func (u *unloggedChanges) isFabricWide() bool {
	return u.overloadedAt != 0 && u.overloadedAt >= u.startedAt
}

func (s *Server) isInBurst(now fabric.Instant) bool {
	u := &s.unlogged
	return u.latestAt != 0 && now.Sub(u.latestAt) < s.getQuietTime() && now.Sub(u.startedAt) < s.config.Parameters.MaxOfferDelay
}

// isOverloaded reports whether the whole fabric creates addresses too fast, as in a cold start.
func (s *Server) isOverloaded(now fabric.Instant) bool {
	return s.unlogged.overloadedAt != 0 && now.Sub(s.unlogged.overloadedAt) < s.config.Parameters.OfferQuietTime+s.getBurstSlack()
}

// offerQuietSegments offers the tenant segments whose own burst has ended while that of another goes on. In a
// burst of the whole fabric they wait, because nearly each would be offered again.
func (stream *stream) offerQuietSegments() {
	u, offeredCount := &stream.peer.server.unlogged, stream.offeredCount
	if offeredCount != 0 && offeredCount < u.quietCount && u.overloadedAt < u.startedAt && u.routedAt >= u.startedAt {
		stream.sendOffers(u.quietCount)
	}
}

// isBursting reports whether the switch is a source of a burst of the whole fabric that goes on. Its requests wait for the end,
// because an answer now would have to be repeated then.
func (p *Peer) isBursting(now fabric.Instant) bool {
	return p.burstAt >= p.server.unlogged.startedAt && p.server.unlogged.isFabricWide() && p.server.isInBurst(now)
}

// recordRouteSource follows a route of rack. On a standby feed that is a repeat, so it cannot ask admitCreation.
func (p *Peer) recordRouteSource(now fabric.Instant, rack fabric.RackID) {
	if buckets := p.server.unlogged.byRack.Get(rack); buckets != nil && fabric.Instant(buckets.reserve).Sub(now) > p.parameters.CreationBurstTime {
		p.burstAt = now
	}
}

// HasBulkInput reports whether the table is growing as fast as the loop can merge, by a burst of the whole fabric or in a recovery.
func (s *Server) HasBulkInput(now fabric.Instant) bool {
	return s.unlogged.isFabricWide() && s.isInBurst(now) || s.isLoading()
}
