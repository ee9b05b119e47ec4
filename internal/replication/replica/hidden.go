package replica

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

// Replicas collect a tombstone at different times. One that has collected it accepts a new VM with that MAC under any
// sequence number, and its record loses to the tombstone of the others. They request it again after their own collection.

// hidingTombstones holds the tombstones to which a later claim from one peer has lost.
type hidingTombstones struct {
	byKey map[fabric.Key]fabric.Address
	// checkedWatermark is a watermark at which none of them is collectable.
	checkedWatermark fabric.Timestamp
}

// recordLoser follows a record of the peer that s has not applied.
func (l *link) recordLoser(s *table.Segment, record *fabric.Address) {
	if record.IsWithdrawn() || s.CountTombstones() == 0 {
		return
	}
	if current, _ := s.Get(record.MAC); current.IsWithdrawn() && current.GetClaimTime() < record.GetClaimTime() {
		if l.hiding.byKey == nil {
			l.hiding.byKey = map[fabric.Key]fabric.Address{}
		}
		l.hiding.byKey[record.Key], l.hiding.checkedWatermark = current, 0
	}
}

// requestHidden collects and compares each tenant segment with a hiding tombstone below watermark. It reports whether there is one.
func (l *link) requestHidden(watermark fabric.Timestamp, collect func(fabric.VNI)) (hasRequests bool) {
	if len(l.hiding.byKey) == 0 || l.hiding.checkedWatermark == watermark {
		return false
	}
	isDue := map[fabric.VNI]bool{}
	for key, tombstone := range l.hiding.byKey {
		if tombstone.IsCollectable(watermark) {
			isDue[key.VNI] = true
			delete(l.hiding.byKey, key)
		}
	}
	l.hiding.checkedWatermark = watermark
	for _, vni := range slices.Sorted(maps.Keys(isDue)) {
		if l.owner.findSegment(vni) != nil {
			l.repeatPull(vni)
			collect(vni)
			hasRequests = true
		}
	}
	return hasRequests
}

// isEarlierWithdrawal reports whether tombstone is of a VM from before watermark, and current of a later one in another rack.
// The sequence numbers of the two are unrelated.
func isEarlierWithdrawal(tombstone, current *fabric.Address, watermark fabric.Timestamp) bool {
	return tombstone.IsWithdrawn() && current.Location() != fabric.NoRack && current.Rack != tombstone.Rack &&
		tombstone.GetClaimTime() < min(watermark, current.GetClaimTime())
}
