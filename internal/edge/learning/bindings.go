package learning

import (
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
)

// applyBinding acts on a record that has replaced one of formerMAC, or zero.
func (prober *Prober) applyBinding(now fabric.Instant, tenant *tenants.Segment, record *fabric.Binding, formerMAC fabric.MAC) {
	if !record.IsWithdrawn() {
		prober.addresses.resumeLookups(now, tenant, record.MAC)
	}
	if !prober.HasTable || !tenant.HasLocalAddress() {
		return
	}
	owner, _ := tenant.Get(record.MAC)
	if l := prober.links.Find(owner.Location()); l != nil && record.IsWithdrawn() && record.Rack != l.Rack {
		prober.confirmBinding(now, l, tenant, record.MAC, record.IP)
	}
	if indexed, _ := tenant.FindOwner(record.IP.ToIPv4()); formerMAC == 0 {
		formerMAC = indexed.MAC
	}
	if formerMAC == 0 || formerMAC == record.MAC {
		return
	}
	if !record.IsWithdrawn() {
		prober.AnnounceOwner(tenant, record, record.Rack)
	}
	former, _ := tenant.Get(formerMAC)
	if l := prober.links.Find(former.Location()); l != nil {
		prober.reclaimBinding(now, l, tenant, formerMAC, record.IP)
	}
}

// listBindingSegments returns the tenant segments that have bindings and local addresses.
func (prober *Prober) listBindingSegments() []*tenants.Segment {
	if !prober.hasBindings {
		return nil
	}
	return prober.tenants.List(func(tenant *tenants.Segment) bool { return tenant.Bindings != nil && tenant.HasLocalAddress() })
}

// ObserveBinding follows the merge of record. If isApplied, it has replaced one of formerMAC, or zero.
func (prober *Prober) ObserveBinding(now fabric.Instant, record *fabric.Binding, formerMAC fabric.MAC, isApplied bool) {
	if prober.hasBindings = true; isApplied {
		prober.applyBinding(now, prober.tenants.Find(record.VNI), record, formerMAC)
	}
}
