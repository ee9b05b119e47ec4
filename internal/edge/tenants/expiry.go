package tenants

import "bilvane.example/evpn/api/fabric"

// expiredCount caches the number of a tenant segment's live records in expired racks.
type expiredCount struct {
	count int32
	// version is the result of paths.Selector.GetExpiryVersion for which count holds, or zero.
	version uint32
}

// GetAddressView returns how the switch presents its records.
func (s *Set) GetAddressView() fabric.AddressView {
	return fabric.AddressView{Expired: s.paths.GetExpiredRacks(), Watermark: s.GetWatermark()}
}

// countExpired reads a table only after a change of the expired racks, or of its records in them.
func (s *Set) countExpired() (total int) {
	expired, version := s.paths.GetExpiredRacks(), s.paths.GetExpiryVersion()
	if len(expired) == 0 {
		return 0
	}
	for tenant := range s.All() {
		if tenant.expired.version != version && (tenant.IsComplete() || tenant.IsPartial()) {
			tenant.expired = expiredCount{version: version}
			tenant.VisitLive(func(_ fabric.MAC, rack fabric.RackID) {
				if expired.Contains(rack) {
					tenant.expired.count++
				}
			})
		}
		total += int(tenant.expired.count)
	}
	return total
}
