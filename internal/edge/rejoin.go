package edge

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/peering"
	"bilvane.example/evpn/internal/table"
)

const (
	// maxLeftRecords bounds the records that a switch keeps of the tenant segments that it has left.
	maxLeftRecords = 1 << 14
	// leftSegmentCost is the fixed memory of a leftSegment, in records.
	leftSegmentCost = 16
	// maxLaggingJoinWait is how long a staged join waits for a side whose feed lags.
	maxLaggingJoinWait = 600 * time.Millisecond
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
		if rejoined := t.segments.Get(left.VNI()); rejoined != nil {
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

// getAnsweringMask returns the bits of the feeds that answer a join, one per side of a partition.
func (s *Switch) getAnsweringMask() (mask uint64) {
	for _, f := range s.feeds {
		if f.isActive && f.status.IsServing && !s.isRejoiningMesh(f) {
			mask |= f.bit
		}
	}
	return mask
}

// isRejoiningMesh reports whether f has just caught up from a complete table, while another feed serves. It is
// a component of its own until a reflector has pulled from it, but no other side, and it is busy.
func (s *Switch) isRejoiningMesh(f *feed) bool {
	return s.sync.caughtUpMask&f.bit != 0 && !f.isSynced && f.status.IsComplete && len(f.status.Component) == 1 &&
		slices.ContainsFunc(s.feeds, func(other *feed) bool { return other.isActive && other.isSynced })
}

// isAwaitingOtherSide reports whether a reflector has just begun to serve a table that may be incomplete,
// while another is still catching up and may have the rest.
func (s *Switch) isAwaitingOtherSide(now fabric.Instant) bool {
	isIncomplete := func(f *feed) bool {
		return f.isActive && f.status.IsServing && f.status.NeedsCopies && now.Sub(f.servingAt) < catchUpGrace
	}
	return slices.ContainsFunc(s.feeds, isIncomplete) && slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.hasStatus && !f.status.IsServing })
}

// stagedSegment holds the answers to a join since startedAt.
type stagedSegment struct {
	table.Segment
	startedAt fabric.Instant
}

// stageJoin withholds the records of tenant if several sides answer. One of them may lack an address, or
// have an older location than the switch held before a restart.
func (s *Switch) stageJoin(now fabric.Instant, tenant *segment) {
	if tenant.state == node.SegmentJoining && tenant.staged == nil && tenant.IsEmpty() && s.hasTable &&
		(bits.OnesCount64(s.getAnsweringMask()) > 1 || s.isAwaitingOtherSide(now)) {
		tenant.staged = &stagedSegment{table.NewSegment(tenant.VNI()), now}
	}
}

// completeJoins puts the staged tenant segments into effect that every side has answered.
func (s *Switch) completeJoins(now fabric.Instant) {
	s.addresses.answered = slices.DeleteFunc(s.addresses.answered, func(tenant *segment) bool {
		unanswered, isOverdue := s.getAnsweringMask()&^(tenant.subscribed&^tenant.awaited), now.Sub(tenant.staged.startedAt) > maxLaggingJoinWait
		if s.isAwaitingOtherSide(now) || slices.ContainsFunc(s.feeds, func(f *feed) bool { return unanswered&f.bit != 0 && (!isOverdue || f.lag == peering.NoLag) }) {
			return false
		}
		var everything table.Difference
		records, _ := everything.AppendNext(&tenant.staged.Segment, nil, math.MaxInt)
		tenant.staged = nil
		for index := range records {
			s.mergeRecord(now, tenant, &records[index])
		}
		s.markComplete(now, tenant)
		for _, f := range s.feeds {
			if f.isActive && f.status.NeedsCopies && !slices.Contains(f.unsubscribed, tenant) {
				// The digests show which of the other side's addresses the reflector lacks.
				f.unsubscribed = append(f.unsubscribed, tenant)
			}
		}
		return true
	})
}
