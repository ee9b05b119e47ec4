package reflector

import (
	"cmp"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// This overflows at compile time if a peer could send more digests than a table has.
const _ = uint(table.MaxBindingDigestCount - wire.MaxBindingDigestCount)

// bindingScope is the bindings of one tenant segment in a rack, or with a zero vni those of the whole rack.
type bindingScope struct {
	rack fabric.RackID
	vni  fabric.VNI
}

// routeWithdrawalWeight gives the tombstones of IPs in live addresses a larger share than other new bindings.
const routeWithdrawalWeight = 3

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
		r.bindingCounts = map[bindingScope]int{}
	}
	for _, scope := range [...]bindingScope{{rack: record.Rack}, {record.Rack, record.VNI}} {
		if r.bindingCounts[scope] += delta; r.bindingCounts[scope] == 0 {
			delete(r.bindingCounts, scope)
		}
	}
}

// AdmitBinding implements replica.Session. It keeps the session of a switch past the limit, because an IP
// without a binding is still resolved, by flooding.
func (p *peer) AdmitBinding(record *fabric.Binding, isRoute bool) bool {
	r := p.reflector
	_, isKnown := r.server.GetBinding(record.BindingKey)
	isPermitted := p.replica.Racks.Contains(record.Rack) || !isRoute && p.replica.AcceptsCopies(record.VNI)
	if isPermitted && (isKnown || r.hasBindingRoom(record)) {
		return true
	}
	r.counters.RefusedRoutes++
	return false
}

// hasBindingRoom lets a tenant segment have as many bindings in a rack as remain free of twice limits.addresses_per_rack.
// One alone gets the limit, and the next half of that.
func (r *Reflector) hasBindingRoom(record *fabric.Binding) bool {
	share := 2*r.config.Limits.AddressesPerRack - r.bindingCounts[bindingScope{rack: record.Rack}]
	if segment := r.GetTable(record.VNI); segment != nil && record.IsWithdrawn() {
		// Without this tombstone the switches would go on answering from the address.
		if owner, _ := segment.Get(record.MAC); owner.IP.ToIP() == record.IP {
			share *= routeWithdrawalWeight
		}
	}
	return r.bindingCounts[bindingScope{record.Rack, record.VNI}] < share
}
