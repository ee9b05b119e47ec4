package edge

import "bilvane.example/evpn/internal/fabric"

// refuseStickyAddress reports whether a third-party switch has advertised mac as static. A VM in the rack of l
// may not claim it then, and the operator is alerted (RFC 7432 section 15.2).
func (s *Switch) refuseStickyAddress(now fabric.Instant, l *link, tenant *segment, mac fabric.MAC) bool {
	record, _ := tenant.Get(mac)
	if !record.IsSticky() || !s.topology.getOrCreateRack(record.Rack).isThirdParty() {
		return false
	}
	s.refuse(now, l, tenant.VNI(), refusedStickyAddress, "mac", mac, "other_rack", record.Rack)
	return true
}
