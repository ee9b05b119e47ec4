package edge

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// A reflector that is regaining its sessions reports most of the fabric as unreachable. If every switch
// dropped and restored all of its next hops, that work would delay the sessions. So more than
// massRemovalCount removals wait until at most residualRemovalCount are left, or for massRemovalDelay.
const (
	massRemovalCount, residualRemovalCount = 160, 32
	massRemovalDelay                       = 150 * time.Millisecond
)

// hasView reports whether some feed's reachable set counts.
func (t *topology) hasView() bool { return t.viewMask != 0 }

func (s *Switch) receiveReachability(now fabric.Instant, f *feed, change *wire.Reachability) {
	added, removed := slices.Clone(change.Added), slices.Clone(change.Removed)
	slices.Sort(added)
	slices.Sort(removed)
	if f.heard = fabric.SubtractSorted(fabric.MergeSorted(f.heard, slices.Compact(added)), removed); s.topology.viewMask&f.bit != 0 {
		s.updateReachability(now, false)
	}
}

func (s *Switch) setViewMask(now fabric.Instant, mask uint64) {
	if mask != s.topology.viewMask {
		s.topology.viewMask = mask
		s.updateReachability(now, false)
	}
}

// advanceRemovals ends the wait of a mass removal, and returns the next deadline.
func (s *Switch) advanceRemovals(now fabric.Instant, allowance bfd.Allowance) fabric.Instant {
	switch dueAt := s.topology.removalsDueAt; {
	case dueAt == 0:
	case now < dueAt:
		return dueAt
	case allowance.ShouldDefer(now, dueAt):
		return allowance.GetReviewAt(now, dueAt)
	default:
		s.updateReachability(now, true)
	}
	return fabric.Never
}

// updateReachability applies the reachable sets of viewMask. It visits only the switches that change.
func (s *Switch) updateReachability(now fabric.Instant, areRemovalsDue bool) {
	t := &s.topology
	if !t.hasView() {
		t.removalsDueAt = 0
		return
	}
	var heard []fabric.RouterID
	for _, f := range s.feeds {
		if t.viewMask&f.bit != 0 {
			heard = fabric.MergeSorted(heard, f.heard)
		}
	}
	added, removed := fabric.SubtractSorted(heard, t.reachable), fabric.SubtractSorted(t.reachable, heard)
	for _, id := range added {
		s.setReachable(now, t.getOrCreateRemote(id), true)
	}
	if !areRemovalsDue && (len(removed) > massRemovalCount || len(removed) > residualRemovalCount && t.removalsDueAt != 0) {
		t.reachable, t.removalsDueAt = fabric.MergeSorted(t.reachable, added), cmp.Or(t.removalsDueAt, now.Add(massRemovalDelay))
		return
	}
	t.reachable, t.removalsDueAt = heard, 0
	for _, id := range removed {
		s.setReachable(now, t.getOrCreateRemote(id), false)
	}
}

func (s *Switch) setReachable(now fabric.Instant, r *remote, isReachable bool) {
	if r == s.topology.self {
		return
	}
	if r.isReachable = isReachable; isReachable {
		r.tunnel.forgetFailure()
	} else if r.tunnel.isVerified || r.tunnel.unansweredAt != 0 && !r.tunnel.isFailed {
		// The switch may have just died, so it must answer a new request.
		r.tunnel.isVerified = false
		r.tunnel.forgetFailure()
		s.requestEcho(now, r, 0)
	}
	s.updateRacksOf(now, r)
}
