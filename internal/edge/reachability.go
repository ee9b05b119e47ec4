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

// A late record, or a change of feeds, can list a failed switch again for a few hundred milliseconds. So a withdrawn
// switch counts only once it has been listed for returnDelay, or has answered an echo. More than
// maxHeldReturns at once are the end of a partition, and do not wait.
const returnDelay, maxHeldReturns = 500 * time.Millisecond, 32

type heldReturn struct {
	remote *remote
	dueAt  fabric.Instant
}

func (held heldReturn) isDue(now fabric.Instant) bool {
	return now >= held.dueAt || held.remote.tunnel.isVerified
}

// holdReturns returns heard without the switches that must still wait.
func (t *topology) holdReturns(now fabric.Instant, heard []fabric.RouterID) []fabric.RouterID {
	added, previous := fabric.SubtractSorted(heard, t.reachable), t.returns
	if t.returns = nil; len(added) > maxHeldReturns {
		return heard
	}
	var waiting []fabric.RouterID
	for _, id := range added {
		held := heldReturn{t.getOrCreateRemote(id), now.Add(returnDelay)}
		if index := slices.IndexFunc(previous, func(other heldReturn) bool { return other.remote == held.remote }); index >= 0 {
			held = previous[index]
		}
		if held.remote.wasWithdrawn && !held.isDue(now) {
			t.returns, waiting = append(t.returns, held), append(waiting, id)
		}
	}
	if len(waiting) == 0 {
		return heard
	}
	return fabric.SubtractSorted(heard, waiting)
}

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

// advanceRemovals ends the wait of a mass removal or of a return, and returns the next deadline.
func (s *Switch) advanceRemovals(now fabric.Instant, allowance bfd.Allowance) fabric.Instant {
	if slices.ContainsFunc(s.topology.returns, func(held heldReturn) bool { return held.isDue(now) }) {
		s.updateReachability(now, false)
	}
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
		t.removalsDueAt, t.returns = 0, nil
		return
	}
	var heard []fabric.RouterID
	for _, f := range s.feeds {
		if t.viewMask&f.bit != 0 {
			heard = fabric.MergeSorted(heard, f.heard)
		}
	}
	heard = t.holdReturns(now, heard)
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
	if r.isReachable, r.wasWithdrawn = isReachable, !isReachable; isReachable {
		r.tunnel.forgetFailure()
	} else if r.tunnel.isVerified || r.tunnel.GetUnansweredTime() != 0 && !r.tunnel.isFailed {
		// The switch may have just died, so it must answer a new request.
		r.tunnel.isVerified = false
		r.tunnel.forgetFailure()
		s.requestEcho(now, r, 0)
	}
	s.updateRacksOf(now, r)
}
