package edge

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	// rackShare is a rack's rate and burst as a multiple of a tenant segment's.
	rackShare = 2
	// A tenant segment is small while it has less than this fraction of a full rack in all of the switch's racks.
	smallSegmentDivisor = 4
	// refusalLogInterval bounds the log per link and reason.
	refusalLogInterval = 10 * time.Second
)

// takeTokens charges both buckets or neither, so that refused input of one tenant segment costs the
// others of its rack nothing.
func takeTokens(now fabric.Instant, tenant, rack *fabric.TokenBucket, rate, burst int) bool {
	tenantAfter, hasTenantToken := tenant.Take(now, rate, burst)
	rackAfter, hasRackToken := rack.Take(now, rackShare*rate, rackShare*burst)
	if !hasTenantToken || !hasRackToken {
		return false
	}
	*tenant, *rack = tenantAfter, rackAfter
	return true
}

type refusal uint8

const (
	refusedSegment refusal = iota
	refusedAddress
	refusedLearning
	refusedBroadcast
	refusedBinding
	refusedStickyAddress
	refusalCount
)

// rateBuckets belongs to a link or a tenant segment.
type rateBuckets struct{ learning, broadcast, verification fabric.TokenBucket }

// linkLimits is what a rack has used of its limits.
type linkLimits struct {
	rateBuckets
	addressCount int
	nextLogAt    [refusalCount]fabric.Instant
}

func (s *Switch) refuse(now fabric.Instant, l *link, vni fabric.VNI, reason refusal, details ...any) {
	s.device.Drops[[...]node.DropReason{node.DropSegmentDenied, node.DropAddressLimit, node.DropRateLimit, node.DropRateLimit, node.DropAddressLimit, node.DropStickyAddress}[reason]]++
	if now >= l.limits.nextLogAt[reason] {
		l.limits.nextLogAt[reason] = now.Add(refusalLogInterval)
		s.device.Logger.Warn([...]string{
			"refused a tenant segment that is not in the link's segments",
			"refused an address: the rack is at limits.addresses_per_rack",
			"refused an address: limits.learning_rate is exceeded",
			"refused a broadcast: limits.broadcast_rate is exceeded",
			"refused a binding: a MAC is at its limit of further IP addresses, and requests for this one are flooded",
			"refused an address: a third-party switch advertises the MAC as sticky",
		}[reason], append([]any{"rack", l.Rack, "vni", vni}, details...)...)
	}
}

// admitSegment reports whether the rack of l may send and receive in vni.
func (s *Switch) admitSegment(now fabric.Instant, l *link, vni fabric.VNI) bool {
	if l.isPermitted(vni) {
		return true
	}
	s.refuse(now, l, vni, refusedSegment)
	return false
}

func (l *link) isPermitted(vni fabric.VNI) bool {
	return l.Segments == nil || l.Segments.Contains(vni)
}

// admitAddress reports whether the switch may start work on an address that the table has at
// location. One that is in the rack already is never refused.
func (s *Switch) admitAddress(now fabric.Instant, l *link, tenant *segment, location fabric.RackID) bool {
	switch {
	case location == l.Rack:
		return true
	case l.limits.addressCount >= s.getAddressLimit(tenant):
		s.refuse(now, l, tenant.VNI(), refusedAddress)
		return false
	}
	return s.admitLearning(now, l, tenant)
}

// getAddressLimit keeps a rack that one tenant segment has filled open for the small ones.
func (s *Switch) getAddressLimit(tenant *segment) int {
	limit := s.device.Config.Limits.AddressesPerRack
	if int(tenant.localCount) < limit/smallSegmentDivisor {
		return rackShare * limit
	}
	return limit
}

func (s *Switch) admitLearning(now fabric.Instant, l *link, tenant *segment) bool {
	if takeTokens(now, &tenant.buckets.learning, &l.limits.learning, s.device.Config.Limits.LearningRate, s.device.Config.Limits.AddressesPerRack) {
		return true
	}
	s.refuse(now, l, tenant.VNI(), refusedLearning)
	return false
}

func (s *Switch) admitBroadcast(now fabric.Instant, l *link, tenant *segment) bool {
	rate := s.device.Config.Limits.BroadcastRate
	if takeTokens(now, &tenant.buckets.broadcast, &l.limits.broadcast, rate, rate) {
		return true
	}
	s.refuse(now, l, tenant.VNI(), refusedBroadcast)
	return false
}
