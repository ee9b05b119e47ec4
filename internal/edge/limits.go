package edge

import (
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/fabric"
)

const (
	// rackShare is a rack's rate and burst as a multiple of a tenant segment's.
	rackShare = 2
	// A tenant segment is small while it has less than this fraction of a full rack in all of the switch's racks.
	smallSegmentDivisor = 4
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

// admitAddress reports whether the switch may start work on an address that the table has at
// location. One that is in the rack already is never refused.
func (s *Switch) admitAddress(now fabric.Instant, l *links.Link, tenant *segment, location fabric.RackID) bool {
	switch {
	case location == l.Rack:
		return true
	case l.Usage.AddressCount >= s.getAddressLimit(tenant):
		s.links.Refuse(now, l, tenant.VNI(), links.RefusedAddress)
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

func (s *Switch) admitLearning(now fabric.Instant, l *links.Link, tenant *segment) bool {
	if takeTokens(now, &tenant.buckets.Learning, &l.Usage.Learning, s.device.Config.Limits.LearningRate, s.device.Config.Limits.AddressesPerRack) {
		return true
	}
	s.links.Refuse(now, l, tenant.VNI(), links.RefusedLearning)
	return false
}

func (s *Switch) admitBroadcast(now fabric.Instant, l *links.Link, tenant *segment) bool {
	rate := s.device.Config.Limits.BroadcastRate
	if takeTokens(now, &tenant.buckets.Broadcast, &l.Usage.Broadcast, rate, rate) {
		return true
	}
	s.links.Refuse(now, l, tenant.VNI(), links.RefusedBroadcast)
	return false
}
