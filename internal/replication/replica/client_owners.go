package replica

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// IsRepairing reports whether a feed that would answer a join has yet to end its answer to a request for imported.
func (c *Client) IsRepairing(imported *Import) bool {
	return slices.ContainsFunc(c.feeds, func(f *Feed) bool { return f.lookups.isAnswerCounted() && f.pulls[imported.VNI()].sent != noRequest })
}

// IsLookupPending reports whether the lookup of mac has started and not ended.
func (imported *Import) IsLookupPending(mac fabric.MAC) bool {
	return imported.partial != nil && imported.partial.pending[lookupKey{mac: mac}] != nil
}

// IsIPLookupPending reports whether the lookups that IsIPResolved waits for have all started.
func (imported *Import) IsIPLookupPending(ip fabric.IP) bool {
	if imported.partial == nil {
		return false
	}
	binding, _ := imported.Bindings.Get(ip)
	return imported.partial.pending[lookupKey{ip: ip}] != nil || imported.partial.ips[ip] && imported.IsLookupPending(binding.MAC)
}

// forgetUnusedIPs keeps the IPs that some record has. A guest's neighbor cache and a cached routed flow rely on the changes of those.
func (imported *Import) forgetUnusedIPs() {
	maps.DeleteFunc(imported.partial.ips, func(ip fabric.IP, _ bool) bool {
		owner := imported.FindIPOwner(ip)
		return owner.RouteCount == 0 && owner.Binding.MAC == 0 && imported.partial.pending[lookupKey{ip: ip}] == nil
	})
}

// watchIPs keeps the records that compete for the IP of an address of the table.
func (imported *Import) watchIPs() {
	imported.VisitIPs(func(_ fabric.MAC, ip fabric.IPv4) { imported.partial.watchIP(ip) })
}
