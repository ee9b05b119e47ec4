package edge

import (
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/fabric"
)

// refuseStickyAddress reports whether a third-party switch has advertised mac as static. A VM in the rack of l
// may not claim it then, and the operator is alerted (RFC 7432 section 15.2).
func (s *Switch) refuseStickyAddress(now fabric.Instant, l *links.Link, tenant *segment, mac fabric.MAC) bool {
	record, _ := tenant.Get(mac)
	if !record.IsSticky() || !s.paths.GetOrCreateRack(record.Rack).IsThirdParty() {
		return false
	}
	s.links.Refuse(now, l, tenant.VNI(), links.RefusedStickyAddress, "mac", mac, "other_rack", record.Rack)
	return true
}
