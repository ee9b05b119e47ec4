package reflector

import (
	"cmp"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// This overflows at compile time if a peer could send more digests than a table has.
const _ = uint(table.MaxBindingDigestCount - wire.MaxBindingDigestCount)

// bindingState is what a reflector keeps about bindings besides the records, which are in their
// tenant segments.
type bindingState struct {
	// dirty holds each key that differs from the disk once, and isDirty is its set.
	dirty   []fabric.BindingKey
	isDirty map[fabric.BindingKey]bool
	// rackCounts includes tombstones.
	rackCounts map[fabric.RackID]int
}

func (b *bindingState) markDirty(key fabric.BindingKey) {
	if b.isDirty == nil {
		b.isDirty = map[fabric.BindingKey]bool{}
	}
	if !b.isDirty[key] {
		b.isDirty[key], b.dirty = true, append(b.dirty, key)
	}
}

// RecordBinding implements replica.ServerHost.
func (host replicaHost) RecordBinding(previous, current *fabric.Binding) {
	host.countBinding(previous, -1)
	host.countBinding(current, 1)
	host.bindings.markDirty(cmp.Or(current, previous).BindingKey)
}

// countBinding does nothing if record is nil.
func (r *Reflector) countBinding(record *fabric.Binding, delta int) {
	if record == nil {
		return
	}
	if r.gateway != nil {
		r.gateway.NoteBinding(record)
	}
	if r.bindings.rackCounts == nil {
		r.bindings.rackCounts = map[fabric.RackID]int{}
	}
	r.bindings.rackCounts[record.Rack] += delta
}

// RestoreBindings loads records from the disk.
func (r *Reflector) RestoreBindings(records []fabric.Binding) {
	for index := range records {
		r.server.RestoreBinding(&records[index])
		r.countBinding(&records[index], 1)
	}
}

func (r *Reflector) getBinding(key fabric.BindingKey) (record fabric.Binding, isKnown bool) {
	if s := r.server.GetTable(key.VNI); s != nil {
		return s.Bindings.Get(key.IP)
	}
	return fabric.Binding{}, false
}

// AdmitBinding implements replica.Session. It keeps the session of a switch past the limit, because an IP
// without a binding is still resolved, by flooding.
func (p *peer) AdmitBinding(record *fabric.Binding, isRoute bool) bool {
	r := p.reflector
	_, isKnown := r.getBinding(record.BindingKey)
	isPermitted := p.replica.Racks.Contains(record.Rack) || !isRoute && p.replica.AcceptsCopies(record.VNI)
	if isPermitted && (isKnown || r.bindings.rackCounts[record.Rack] < r.config.Limits.AddressesPerRack) {
		return true
	}
	r.counters.RefusedRoutes++
	return false
}

// addDirtyBindings moves up to maxBatchRecords changes into batch.
func (r *Reflector) addDirtyBindings(batch *node.StoreBatch) {
	b := &r.bindings
	count := min(len(b.dirty), maxBatchRecords)
	for _, key := range b.dirty[:count] {
		delete(b.isDirty, key)
		if record, isKnown := r.getBinding(key); isKnown {
			batch.Bindings = append(batch.Bindings, record)
		} else {
			batch.DeletedBindings = append(batch.DeletedBindings, key)
		}
	}
	if b.dirty = b.dirty[count:]; len(b.dirty) == 0 {
		b.dirty, b.isDirty = nil, nil
	}
}

// countUnsaved returns the number of changed addresses and bindings that are not durable yet.
func (r *Reflector) countUnsaved() int {
	count := int(r.disk.enqueuedCount-r.disk.storedCount) + len(r.bindings.dirty)
	if r.disk.isCommitting || r.disk.hasFailed {
		count += len(r.disk.batch.Bindings) + len(r.disk.batch.DeletedBindings)
	}
	return count
}
