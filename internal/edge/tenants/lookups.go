package tenants

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// A miss in a partial table is no absence. So whatever acts on a miss looks the key up first.

// The frames of one tenant segment ask for at most lookupRate new keys per second, after lookupBurst.
const lookupRate, lookupBurst = 20_000, 1 << 13

// StartPartial puts the partial table of tenant into effect. It may have been whole, and have lost addresses of other switches' racks.
func (s *Set) StartPartial(now fabric.Instant, tenant *Segment) {
	tenant.state, tenant.hosting, tenant.expired.version = node.SegmentFilling, nil, 0
	if s.Config.Import == config.ImportOnDemand {
		tenant.state = node.SegmentOnDemand
	}
	s.Observer.ObserveSegment(now, tenant.VNI(), tenant.state)
	tenant.VisitLive(func(mac fabric.MAC, rack fabric.RackID) {
		s.Observer.ObserveAddress(now, fabric.Key{VNI: tenant.VNI(), MAC: mac}, rack)
	})
}

// RecordDropped follows the removal of count live addresses from a partial table, without a change of their location.
func (s *Set) RecordDropped(count int) { s.liveCount -= count }

// CountCached returns the number of live addresses that on-demand tables hold of other switches' racks.
func (s *Set) CountCached() (count int) {
	if s.Config.Import != config.ImportOnDemand {
		return 0
	}
	for tenant := range s.All() {
		if tenant.IsPartial() {
			count += tenant.CountLive() - int(tenant.localCount)
		}
	}
	return count
}

// LookUpAddress reports whether the table has the current record of mac, if there is one. Otherwise it asks for that,
// within the limits of tenant.
func (s *Set) LookUpAddress(now fabric.Instant, tenant *Segment, mac fabric.MAC) (isResolved bool) {
	isResolved = tenant.IsResolved(mac)
	if !isResolved && !tenant.IsLookupPending(mac) && tenant.admitLookup(now) {
		s.replica.LookUpAddress(&tenant.Import, mac)
	}
	return isResolved
}

// LookUpIP is LookUpAddress for the result of ResolveIP.
func (s *Set) LookUpIP(now fabric.Instant, tenant *Segment, ip fabric.IP) (isResolved bool) {
	isResolved = tenant.IsIPResolved(ip) || !ip.IsUnicast()
	if !isResolved && !tenant.IsIPLookupPending(ip) && tenant.admitLookup(now) {
		s.replica.LookUpIP(&tenant.Import, ip)
	}
	return isResolved
}

// RequireAddress is LookUpAddress for a caller that has a limit of its own, and does not ask again.
func (s *Set) RequireAddress(tenant *Segment, mac fabric.MAC) {
	s.replica.LookUpAddress(&tenant.Import, mac)
}

func (tenant *Segment) admitLookup(now fabric.Instant) bool {
	bucket, hasToken := tenant.lookups.Take(now, lookupRate, lookupBurst)
	if !hasToken || !tenant.HasLookupRoom() {
		return false
	}
	tenant.lookups = bucket
	return true
}

// LookUpFloodedRacks reports whether the table has the hosting racks, and the type 3 routes of the third-party switches among them.
// Otherwise it asks for those routes.
func (s *Set) LookUpFloodedRacks(tenant *Segment) (isResolved bool) {
	if !tenant.IsPartial() || !s.Config.HasVXLAN {
		return tenant.state != node.SegmentJoining
	}
	isResolved = true
	for _, rack := range s.ListHostingRacks(tenant) {
		if mac := packet.GetRackMAC(rack.ID); rack.IsThirdParty() && !tenant.IsResolved(mac) {
			s.RequireAddress(tenant, mac)
			isResolved = false
		}
	}
	// Without a reflector no answer comes, and the other racks must not wait for it.
	return isResolved || !s.IsOnline
}
