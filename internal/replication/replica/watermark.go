package replica

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

// Tombstones below the collection watermark may be gone. So a live record below it is trusted only from a table
// that has had every one of them, and such a table's stream says so by stating the watermark.

// isOldAddress reports whether a tombstone below watermark may have withdrawn record.
func isOldAddress(record *fabric.Address, watermark fabric.Timestamp) bool {
	return !record.IsWithdrawn() && record.GetClaimTime() < watermark
}

func isOldBinding(record *fabric.Binding, watermark fabric.Timestamp) bool {
	return !record.IsWithdrawn() && record.Sequence < fabric.Sequence(watermark)
}

// admitAddress reports whether record may be merged into s. If the stream is behind watermark and may bring back a
// deleted address, the tenant segment is requested again behind this replica's own statement of watermark.
func (l *link) admitAddress(s *table.Segment, record *fabric.Address, watermark fabric.Timestamp) bool {
	isUnverified := l.watermark < watermark && isOldAddress(record, watermark)
	if !isUnverified && !record.IsCollectable(watermark) {
		return true
	}
	// A rack can repeat an earlier deletion after the last one has been collected, so a tombstone proves no record live.
	current, isKnown := s.Get(record.MAC)
	if isUnverified && (current.Location() == fabric.NoRack || current.GetClaimTime() > record.GetClaimTime()) && (!isKnown || record.Supersedes(&current)) {
		l.repeatPull(record.VNI)
		return false
	}
	return isKnown && !isEarlierWithdrawal(record, &current, watermark)
}

// admitBinding is admitAddress for a binding.
func (l *link) admitBinding(s *table.Segment, record *fabric.Binding, watermark fabric.Timestamp) bool {
	isUnverified := l.watermark < watermark && isOldBinding(record, watermark)
	if !isUnverified && (!record.IsWithdrawn() || !s.IsBindingCollectable(record, watermark)) {
		return true
	}
	_, isKnown := s.Bindings.Get(record.IP)
	if !isKnown && isUnverified {
		l.repeatPull(record.VNI)
	}
	return isKnown
}

// collection is a pass over the tenant segments that deletes the tombstones below watermark.
type collection struct {
	watermark fabric.Timestamp
	remaining []fabric.VNI
	// position is within the first of remaining.
	position table.Position
}

// advance runs one step, and reports whether another is due. collect scans about budget records from start on. It returns
// the size of the table, and the start of its next call or else zero.
func (c *collection) advance(watermark fabric.Timestamp, budget int, listVNIs func() []fabric.VNI, collect func(vni fabric.VNI, start table.Position, budget int) (int, table.Position)) bool {
	if len(c.remaining) == 0 && c.watermark < watermark {
		c.watermark, c.remaining = watermark, listVNIs()
	}
	for unspent := budget; len(c.remaining) > 0 && unspent > 0; c.remaining = c.remaining[1:] {
		var cost int
		if cost, c.position = collect(c.remaining[0], c.position, budget); c.position != 0 {
			break
		}
		unspent -= segmentCost + cost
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
