package edge

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

const (
	// maxLeftRecords bounds the records that a switch keeps of the tenant segments that it has left.
	maxLeftRecords = 1 << 14
	// leftSegmentCost is the fixed memory of a leftSegment, in records.
	leftSegmentCost = 16
)

// leftSegment is the last table of a tenant segment that the switch has left. Nothing is forwarded by
// it. It keeps a lagging feed, or a reflector with an old disk, from answering the next join with an
// older location.
type leftSegment struct {
	table.Segment
	// verifiedAt is the switch's node.Retention.VerifiedAt at the leave.
	verifiedAt fabric.Timestamp
}

func (left *leftSegment) getCost() int {
	return leftSegmentCost + left.CountLive() + left.CountTombstones()
}

// rememberSegment keeps the table of tenant, in place of the least recently left ones.
func (s *Switch) rememberSegment(tenant *segment) {
	t, added := &s.addresses, &leftSegment{tenant.Segment, s.sync.retention.VerifiedAt}
	if added.getCost() > maxLeftRecords {
		return
	}
	t.leftCost += added.getCost()
	t.left = append(slices.DeleteFunc(t.left, func(left *leftSegment) bool {
		if left != tenant.previous && t.leftCost <= maxLeftRecords {
			return false
		}
		t.leftCost -= left.getCost()
		if rejoined := t.segments[left.VNI()]; rejoined != nil {
			rejoined.previous = nil
		}
		return true
	}), added)
}

func (t *addressTable) findLeftSegment(vni fabric.VNI) *leftSegment {
	if index := slices.IndexFunc(t.left, func(left *leftSegment) bool { return left.VNI() == vni }); index >= 0 {
		return t.left[index]
	}
	return nil
}

// restoreLaterVersion replaces record by a later version from before the last leave, and returns that to
// the sender. After a collection that the left table has missed, the address may have been created anew.
func (s *Switch) restoreLaterVersion(f *feed, tenant *segment, record *fabric.Address) {
	if tenant.previous.verifiedAt < s.sync.heardHorizon {
		return
	}
	if held, isHeld := tenant.previous.Get(record.MAC); isHeld && held.Supersedes(record) {
		*record, f.copies = held, append(f.copies, held)
	}
}

// completeJoins ends the joins that every active feed has answered. One side of a partition may lack
// addresses that the other has.
func (s *Switch) completeJoins(now fabric.Instant) {
	var awaitedMask uint64
	for _, f := range s.feeds {
		if f.isActive && f.isSynced {
			awaitedMask |= f.bit
		}
	}
	s.addresses.answered = slices.DeleteFunc(s.addresses.answered, func(tenant *segment) bool {
		if tenant.awaited&awaitedMask == 0 {
			s.markComplete(now, tenant)
		}
		return tenant.awaited&awaitedMask == 0
	})
}
