package tenants

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
)

// limits.broadcast_rate applies separately to data and to the guests' control protocols. A sender that finds its
// tenant segment's rate used up by another may overdraw it, at 1/senderDivisor of the rate, and the others repay that.
const senderDivisor, senderBucketCount = 64, 256

// broadcastSenders exists once a broadcast has been refused.
type broadcastSenders struct {
	// reserves is indexed by a hash of the VNI and the MAC.
	reserves [senderBucketCount]fabric.TokenBucket
}

// AdmitBroadcast charges frame to limits.broadcast_rate, or counts a drop. A nil frame is a probe of the switch.
func (s *Set) AdmitBroadcast(now fabric.Instant, l *links.Link, tenant *Segment, frame []byte) bool {
	rate, class, sender := s.Config.Limits.BroadcastRate, 1, fabric.MAC(0)
	if frame != nil {
		class, sender = getBroadcastClass(frame), packet.GetSource(frame)
	}
	take := func(burst int) bool {
		return takeTokens(now, &tenant.buckets.Broadcast[class], &tenant.reserve.Broadcast[class], &l.Usage.Broadcast[class], rate, burst)
	}
	if take(rate) {
		tenant.lastBroadcasters[class] = sender
		return true
	}
	if s.broadcastSenders == nil {
		s.broadcastSenders = &broadcastSenders{}
	}
	reserve := &s.broadcastSenders.reserves[packet.Mix(packet.Mix(uint64(tenant.VNI())<<1|uint64(class))^uint64(sender))%senderBucketCount]
	reserveAfter, hasReserve := reserve.Take(now, max(1, rate/senderDivisor), rate/senderDivisor)
	if hasReserve && sender != tenant.lastBroadcasters[class] && take(rate+rate/4) {
		*reserve = reserveAfter
		return true
	}
	s.links.Refuse(now, l, tenant.VNI(), links.RefusedBroadcast)
	return false
}

// getBroadcastClass returns the index of frame in links.RateBuckets.Broadcast.
func getBroadcastClass(frame []byte) int {
	if packet.IsGuestControl(frame) {
		return 1
	}
	return 0
}

// AdmitThirdPartyBroadcast is AdmitBroadcast for a frame that has come from no link.
func (s *Set) AdmitThirdPartyBroadcast(now fabric.Instant, tenant *Segment, frame []byte) bool {
	bucket := &tenant.buckets.Broadcast[getBroadcastClass(frame)]
	remaining, hasToken := bucket.Take(now, s.Config.Limits.BroadcastRate, s.Config.Limits.BroadcastRate)
	if !hasToken {
		s.Drops[node.DropRateLimit]++
		return false
	}
	*bucket = remaining
	return true
}
