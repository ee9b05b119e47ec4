package learning

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/timing"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/link/bfd"
)

// PropagationTime is the time in which a rack's switches learn that a sibling's link has returned, through BFD, damping and the feeds.
const PropagationTime = timing.PropagationTime

// rackWatch is what the aging of one rack's addresses depends on.
type rackWatch struct {
	link *links.Link
	rack *paths.Rack
	// distributingSince is zero unless the rack sends on the link. Only then do replies arrive without
	// a sibling's relay, which a partition may block.
	distributingSince fabric.Instant
	// unattachedAt is since when every link of the rack is known to be down.
	unattachedAt fabric.Instant
	// expiredUntil is the last time at which a current view had the rack expired. It is zero once its return has been handled.
	expiredUntil fabric.Instant
	answer       rackAnswer
}

// RestartExpiry follows a new attachment or address in rack, which has a link here. An address shows that the rack is attached,
// even while the record of its link is damped.
func (learner *Learner) RestartExpiry(rack fabric.RackID) {
	learner.aging.getWatch(rack).unattachedAt = 0
}

// advanceExpiry marks the link of w once its rack has been unattached for the address timeout, and for as long as the rack is expired.
func (aging *aging) advanceExpiry(now fabric.Instant, w *rackWatch) {
	learner := aging.learner
	l, isConnected := w.link, learner.IsServing && learner.IsOnline
	// After a stall, as without a reflector, a link may have failed or returned unseen.
	isCurrent := isConnected && learner.Stall.GetLateness(now) < bfd.DetectMultiplier*learner.Config.BFDInterval
	w.answer.update(now, learner.Clock.Read(now), isCurrent && l.IsWorking())
	if l.IsWorking() {
		if w.unattachedAt = 0; w.expiredUntil != 0 && isConnected {
			aging.verifyReturnedRack(now, w)
		}
		return
	}
	if !isCurrent || !w.rack.IsKnownUnattached() {
		w.unattachedAt = 0
	} else if w.unattachedAt == 0 {
		w.unattachedAt = now
	}
	isDue := w.unattachedAt != 0 && now.Sub(w.unattachedAt) >= learner.Config.AddressTimeout+PropagationTime
	isExpired := (isDue || learner.paths.GetExpiredRacks().Contains(l.Rack)) && !l.IsRackHeard()
	if isExpired && isCurrent {
		w.expiredUntil = now
	}
	if isExpired == l.GetAttachment().IsExpired {
		return
	}
	if learner.links.SetExpired(now, l, isExpired); isExpired && w.rack.GetFirstMember() == learner.paths.GetSelf() {
		learner.Counters.Expired += uint64(l.Usage.AddressCount)
	}
}

// verifyReturnedRack asks a rack that was expired for each of its addresses. Those that it does not host have had their timeout.
// A link that follows the rack's return by over PropagationTime leaves that to a sibling.
func (aging *aging) verifyReturnedRack(now fabric.Instant, w *rackWatch) {
	isRecent := now.Sub(w.expiredUntil) <= PropagationTime
	if w.expiredUntil = 0; !isRecent {
		return
	}
	var records []fabric.Address
	for _, tenant := range aging.learner.tenants.List((*tenants.Segment).HasLocalAddress) {
		records = tenant.AppendTracked(records[:0])
		for _, record := range records {
			aging.verifyExpiredAddress(now, w.link, tenant, &record)
		}
	}
}

// verifyRevivedAddresses asks the racks for the live addresses whose tombstones the fabric may have lost.
func (aging *aging) verifyRevivedAddresses(now fabric.Instant) {
	learner := aging.learner
	if !learner.HasTable {
		return
	}
	learner.feeds.ConsumeRevivedAddresses(taskBudget, func(key fabric.Key, rack fabric.RackID) bool {
		tenant, l := learner.tenants.Find(key.VNI), learner.links.Find(rack)
		if tenant == nil || l == nil {
			return true
		}
		record, _ := tenant.Get(key.MAC)
		aging.verifyExpiredAddress(now, l, tenant, &record)
		return tenant.IsResolved(key.MAC) || tenant.GetState() == node.SegmentOnDemand
	})
}

// verifyExpiredAddress withdraws record without a further timeout, if it is in the rack of l and that rack does not host its VM.
func (aging *aging) verifyExpiredAddress(now fabric.Instant, l *links.Link, tenant *tenants.Segment, record *fabric.Address) {
	if current := aging.learner.tasks[localKey{record.Key, l.Rack}]; record.Location() != l.Rack || current != nil && current.purpose != purposeAge {
		return
	}
	if t := aging.startAging(now, l, tenant, record.Key); t != nil {
		t.agedRecord, t.startedAt, t.hasExpired = *record, now, true
	}
}

// offerRenumbering precedes the rejection of claim. Once the tombstone of a timeout would have been collected, a later VM with that
// MAC may have any number. The record of an expired rack stays instead, so that VM takes its number.
func (aging *aging) offerRenumbering(l *links.Link, claim, winner *fabric.Address) {
	if _, isKnown := aging.learner.tenants.GetAddressView().Present(*winner, true); !isKnown && !claim.IsWithdrawn() && claim.GetClaimTime() > winner.GetClaimTime() {
		aging.learner.links.QueueAck(l, packet.NewRenumbering(claim.Key, winner.Sequence))
	}
}
