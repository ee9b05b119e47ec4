package reflector

import (
	"cmp"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// This overflows at compile time if a peer could send more digests than a table has.
const _ = uint(table.MaxBindingDigestCount - wire.MaxBindingDigestCount)

// RecordBinding implements replica.ServerHost.
func (host replicaHost) RecordBinding(previous, current *fabric.Binding) {
	host.countBinding(previous, -1)
	host.countBinding(current, 1)
	host.disk.RecordBinding(cmp.Or(current, previous).BindingKey)
}

// countBinding does nothing if record is nil.
func (r *Reflector) countBinding(record *fabric.Binding, delta int) {
	if record == nil {
		return
	}
	if r.gateway != nil {
		r.gateway.NoteBinding(record)
	}
	if r.bindingCounts == nil {
		r.bindingCounts = map[fabric.RackID]int{}
	}
	r.bindingCounts[record.Rack] += delta
}

// AdmitBinding implements replica.Session. It keeps the session of a switch past the limit, because an IP
// without a binding is still resolved, by flooding.
func (p *peer) AdmitBinding(record *fabric.Binding, isRoute bool) bool {
	r := p.reflector
	_, isKnown := r.server.GetBinding(record.BindingKey)
	isPermitted := p.replica.Racks.Contains(record.Rack) || !isRoute && p.replica.AcceptsCopies(record.VNI)
	if isPermitted && (isKnown || r.bindingCounts[record.Rack] < r.config.Limits.AddressesPerRack) {
		return true
	}
	r.counters.RefusedRoutes++
	return false
}
