package edge

import (
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// applyBinding acts on a record that has replaced one of formerMAC, or zero.
func (s *Switch) applyBinding(now fabric.Instant, tenant *tenants.Segment, record *fabric.Binding, formerMAC fabric.MAC) {
	if !record.IsWithdrawn() {
		s.resumeLookups(now, tenant, record.MAC)
	}
	if !s.device.HasTable || !tenant.HasLocalAddress() {
		return
	}
	owner, _ := tenant.Get(record.MAC)
	if l := s.links.Find(owner.Location()); l != nil && record.IsWithdrawn() && record.Rack != l.Rack {
		s.confirmBinding(now, l, tenant, record.MAC, record.IP)
	}
	if indexed, _ := tenant.FindOwner(record.IP.ToIPv4()); formerMAC == 0 {
		formerMAC = indexed.MAC
	}
	if formerMAC == 0 || formerMAC == record.MAC {
		return
	}
	if !record.IsWithdrawn() {
		s.announceOwner(tenant, record, record.Rack)
	}
	former, _ := tenant.Get(formerMAC)
	if l := s.links.Find(former.Location()); l != nil {
		s.reclaimBinding(now, l, tenant, formerMAC, record.IP)
	}
}

func (s *Switch) sendBindings(records ...fabric.Binding) {
	for _, f := range s.feeds {
		if len(records) > 0 && f.hasStatus {
			f.sendRoutes(&wire.Bindings{Records: records}, true)
		}
	}
}

// listBindingSegments returns the tenant segments that have bindings and local addresses.
func (s *Switch) listBindingSegments() []*tenants.Segment {
	if !s.prober.hasBindings {
		return nil
	}
	return s.tenants.List(func(tenant *tenants.Segment) bool { return tenant.Bindings != nil && tenant.HasLocalAddress() })
}
