package replica

import (
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

// Tombstones below the collection floor may be gone. So a live record below it is trusted only from a table
// that has had every one of them, and such a table's stream says so by stating the floor.

// isOldAddress reports whether a tombstone below floor may have withdrawn record.
func isOldAddress(record *fabric.Address, floor fabric.Timestamp) bool {
	return !record.IsWithdrawn() && record.GetClaimTime() < floor
}

func isOldBinding(record *fabric.Binding, floor fabric.Timestamp) bool {
	return !record.IsWithdrawn() && record.Sequence < fabric.Sequence(floor)
}

// admitAddress reports whether record may be merged into s. If the stream is behind floor and may bring back a
// deleted address, the tenant segment is requested again behind this replica's own statement of floor.
func (l *link) admitAddress(s *table.Segment, record *fabric.Address, floor fabric.Timestamp) bool {
	isSuspect := l.floor < floor && isOldAddress(record, floor)
	if !isSuspect && !record.IsCollectable(floor) {
		return true
	}
	// A rack can repeat an earlier deletion after the last one has been collected, so a tombstone proves no record live.
	current, isKnown := s.Get(record.MAC)
	if isSuspect && (current.Location() == fabric.NoRack || current.GetClaimTime() > record.GetClaimTime()) && (!isKnown || record.Supersedes(&current)) {
		l.repeatPull(record.VNI)
		return false
	}
	return isKnown && !isEarlierWithdrawal(record, &current, floor)
}

// admitBinding is admitAddress for a binding.
func (l *link) admitBinding(s *table.Segment, record *fabric.Binding, floor fabric.Timestamp) bool {
	isSuspect := l.floor < floor && isOldBinding(record, floor)
	if !isSuspect && (!record.IsWithdrawn() || !s.IsBindingCollectable(record, floor)) {
		return true
	}
	_, isKnown := s.Bindings.Get(record.IP)
	if !isKnown && isSuspect {
		l.repeatPull(record.VNI)
	}
	return isKnown
}

// collection is a pass over the tenant segments that deletes the tombstones below floor.
type collection struct {
	floor     fabric.Timestamp
	remaining []fabric.VNI
}

// advance runs one step, and reports whether another is due. collect returns the size of the table that it scanned.
func (c *collection) advance(floor fabric.Timestamp, budget int, listVNIs func() []fabric.VNI, collect func(fabric.VNI) int) bool {
	if len(c.remaining) == 0 && c.floor < floor {
		c.floor, c.remaining = floor, listVNIs()
	}
	for ; len(c.remaining) > 0 && budget > 0; c.remaining = c.remaining[1:] {
		budget -= segmentCost + collect(c.remaining[0])
	}
	return len(c.remaining) > 0
}

// getScanCost returns the number of records that a collection of s examines.
func getScanCost(s *table.Segment) int {
	if s.CountTombstones() == 0 {
		return len(s.Bindings.List())
	}
	return s.CountRecords()
}
