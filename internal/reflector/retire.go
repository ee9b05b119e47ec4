package reflector

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

// An operator's removals are ordinary records, which take the same merge path as any other.

// WithdrawAddress merges the tombstone of the location epoch in record. It keeps the sequence number, so every later
// stay supersedes it. It is a timeout, because the VM may still exist.
func (r *Reflector) WithdrawAddress(now fabric.Instant, record fabric.Address) {
	record.Withdraw(r.server.GetWithdrawalTime(now), true)
	r.server.MergeAddress(now, &record)
}

// WithdrawUnusedBindings merges the tombstone of each binding in segment that isSelected accepts, unless its MAC has
// a live address. A binding keeps its rack when the VM moves.
func (r *Reflector) WithdrawUnusedBindings(now fabric.Instant, segment *table.Segment, isSelected func(*fabric.Binding) bool) {
	for _, binding := range slices.Clone(segment.Bindings.List()) {
		if rack, _ := segment.GetLocation(binding.MAC); rack == fabric.NoRack && !binding.IsWithdrawn() && isSelected(&binding) {
			binding.WithdrawnAt = max(1, r.server.GetWithdrawalTime(now).Seconds())
			r.server.MergeBinding(now, &binding)
		}
	}
}

// HasAttachment reports whether this reflector has a record, which may be a removal, of the link between rack and the switch id.
func (r *Reflector) HasAttachment(rack fabric.RackID, id fabric.RouterID) bool {
	return slices.ContainsFunc(r.attachments.byRack[rack], func(known fabric.Attachment) bool { return known.Switch == id })
}

// RemoveAttachment merges the removal of the link between rack and the switch id. Its sequence number is
// fabric time, so it also supersedes a record of the dead switch that has not arrived here.
func (r *Reflector) RemoveAttachment(now fabric.Instant, rack fabric.RackID, id fabric.RouterID) {
	removal := fabric.Attachment{Rack: rack, Switch: id}
	if index := slices.IndexFunc(r.attachments.byRack[rack], func(known fabric.Attachment) bool { return known.Switch == id }); index >= 0 {
		removal = r.attachments.byRack[rack][index]
	}
	if !removal.IsRemoved {
		removal.Sequence = max(removal.Sequence+1, fabric.Sequence(r.clock.Read(now)))
		removal.State, removal.IsRemoved = fabric.LinkDown, true
		r.attachments.applyAttachment(nil, &removal)
	}
}

// IsSwitchReachable reports whether a reflector hears the switch id.
func (r *Reflector) IsSwitchReachable(id fabric.RouterID) bool {
	return fabric.ContainsSorted(r.topology.Reachable, id)
}
