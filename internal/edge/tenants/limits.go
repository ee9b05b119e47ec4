package tenants

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/links"
)

const (
	// rackShare is a rack's rate and burst as a multiple of a tenant segment's.
	rackShare = 2
	// A tenant segment is small while it has less than this fraction of a full rack in all of the switch's racks.
	smallSegmentDivisor = 4
	// reserveDivisor gives the fraction of its rate and burst that a tenant segment keeps in a rack whose rate is used up.
	reserveDivisor = 16
)

// takeTokens charges both buckets or neither, so that refused input of one tenant segment costs the
// others of its rack nothing. With a token of reserve, the tenant segment overdraws the rack's bucket, which
// the others repay. So the rack's rate holds.
func takeTokens(now fabric.Instant, tenant, reserve, rack *fabric.TokenBucket, rate, burst int) bool {
	tenantAfter, hasTenantToken := tenant.Take(now, rate, burst)
	rackAfter, hasRackToken := rack.Take(now, rackShare*rate, rackShare*burst)
	reserveAfter := *reserve
	if hasTenantToken && !hasRackToken {
		if reserveAfter, hasRackToken = reserve.Take(now, max(1, rate/reserveDivisor), burst/reserveDivisor); hasRackToken {
			rackAfter, hasRackToken = rack.Take(now, rackShare*rate, (rackShare+1)*burst)
		}
	}
	if !hasTenantToken || !hasRackToken {
		return false
	}
	*tenant, *reserve, *rack = tenantAfter, reserveAfter, rackAfter
	return true
}

// RefillBuckets must accompany a change of Config.Limits, because the state of a fabric.TokenBucket is valid for only one rate and burst.
func (s *Set) RefillBuckets() {
	s.broadcastSenders = nil
	for _, l := range s.links.List() {
		l.Usage.RateBuckets = links.RateBuckets{}
	}
	for tenant := range s.All() {
		tenant.buckets, tenant.reserve = links.RateBuckets{}, links.RateBuckets{}
	}
}

// AdmitAddress reports whether the switch may start work on the address mac, which the table has at
// location. One that is in the rack already is never refused.
func (s *Set) AdmitAddress(now fabric.Instant, l *links.Link, tenant *Segment, mac fabric.MAC, location fabric.RackID) bool {
	switch {
	case location == l.Rack:
		return true
	case !s.hasRoom(l, tenant, mac):
		s.links.Refuse(now, l, tenant.VNI(), links.RefusedAddress)
		return false
	}
	return s.AdmitLearning(now, l, tenant)
}

// getAddressLimit keeps a rack that one tenant segment has filled open for the small ones.
func (s *Set) getAddressLimit(tenant *Segment) int {
	limit := s.Config.Limits.AddressesPerRack
	if int(tenant.localCount+tenant.reservationCount) < limit/smallSegmentDivisor {
		return rackShare * limit
	}
	return limit
}

// AdmitLearning charges one address to limits.learning_rate, or counts a drop.
func (s *Set) AdmitLearning(now fabric.Instant, l *links.Link, tenant *Segment) bool {
	if takeTokens(now, &tenant.buckets.Learning, &tenant.reserve.Learning, &l.Usage.Learning, s.Config.Limits.LearningRate, s.Config.Limits.AddressesPerRack) {
		return true
	}
	s.links.Refuse(now, l, tenant.VNI(), links.RefusedLearning)
	return false
}
