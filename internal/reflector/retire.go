package reflector

import "bilvane.example/evpn/internal/fabric"

// An operator's removals are ordinary records, which take the same merge path as any other.

// WithdrawAddress merges the tombstone of the stay in record. It keeps the sequence number, so every later
// stay supersedes it. It is a timeout, because the VM may still exist.
func (r *Reflector) WithdrawAddress(now fabric.Instant, record fabric.Address) {
	record.Withdraw(r.server.GetWithdrawalTime(now), true)
	r.server.MergeAddress(now, &record)
}

// RemoveAttachment merges the removal of the link between rack and the switch id. Its sequence number is
// fabric time, so it also supersedes a record of the dead switch that has not arrived here.
func (r *Reflector) RemoveAttachment(now fabric.Instant, rack fabric.RackID, id fabric.RouterID) {
	for _, removal := range r.attachments[rack] {
		if removal.Switch == id && !removal.IsRemoved {
			removal.Sequence = max(removal.Sequence+1, fabric.Sequence(r.clock.Read(now)))
			removal.State, removal.IsRemoved = fabric.LinkDown, true
			r.applyAttachment(nil, &removal)
			return
		}
	}
}

// IsSwitchReachable reports whether a reflector hears the switch id.
func (r *Reflector) IsSwitchReachable(id fabric.RouterID) bool {
	return fabric.ContainsSorted(r.topology.Reachable, id)
}
