package paths

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/bfd"
)

// A reflector that is regaining its sessions reports most of the fabric as unreachable. If every switch
// dropped and restored all of its next hops, that work would delay the sessions. So more than
// MassRemovalCount removals wait until at most residualRemovalCount are left, or for MassRemovalDelay.
const (
	MassRemovalCount, residualRemovalCount = 160, 32
	MassRemovalDelay                       = 150 * time.Millisecond
)

// A late record, or a change of feeds, can list a failed switch again for a few hundred milliseconds. So a withdrawn
// switch counts only once it has been listed for ReturnDelay, or has answered an echo. More than
// maxHeldReturns at once are the end of a partition, and do not wait.
const ReturnDelay, maxHeldReturns = 500 * time.Millisecond, 32

type heldReturn struct {
	remote *Remote
	dueAt  fabric.Instant
}

func (held heldReturn) isDue(now fabric.Instant) bool {
	return now >= held.dueAt || held.remote.tunnel.isVerified
}

// holdReturns returns heard without the switches that must still wait.
func (topology *topology) holdReturns(now fabric.Instant, heard []fabric.RouterID) []fabric.RouterID {
	added, previous := fabric.SubtractSorted(heard, topology.reachable), topology.returns
	if topology.returns = nil; len(added) > maxHeldReturns {
		return heard
	}
	var waiting []fabric.RouterID
	for _, id := range added {
		held := heldReturn{topology.getOrCreateRemote(id), now.Add(ReturnDelay)}
		if index := slices.IndexFunc(previous, func(other heldReturn) bool { return other.remote == held.remote }); index >= 0 {
			held = previous[index]
		}
		if held.remote.reachability == withdrawn && !held.isDue(now) {
			topology.returns, waiting = append(topology.returns, held), append(waiting, id)
		}
	}
	if len(waiting) == 0 {
		return heard
	}
	return fabric.SubtractSorted(heard, waiting)
}

// HasView reports whether some reflector's reachable set counts.
func (s *Selector) HasView() bool { return s.topology.hasView }

// SetView takes the sorted list of the switches that the reflectors hear, which the caller must not modify
// afterwards. Without HasView the last known reachability stays.
func (s *Selector) SetView(now fabric.Instant, heard []fabric.RouterID, hasView bool) {
	s.topology.heard, s.topology.hasView = heard, hasView
	s.topology.updateReachability(now, false)
}

// AdvanceRemovals ends the wait of a mass removal or of a return, and returns the next deadline.
func (s *Selector) AdvanceRemovals(now fabric.Instant, gracePeriod bfd.GracePeriod) fabric.Instant {
	if slices.ContainsFunc(s.topology.returns, func(held heldReturn) bool { return held.isDue(now) }) {
		s.topology.updateReachability(now, false)
	}
	switch dueAt := s.topology.removalsDueAt; {
	case dueAt == 0:
	case now < dueAt:
		return dueAt
	case gracePeriod.ShouldDefer(now, dueAt):
		return gracePeriod.GetReviewAt(now, dueAt)
	default:
		s.topology.updateReachability(now, true)
	}
	return fabric.Never
}

// updateReachability applies topology.heard. It visits only the switches that change.
func (topology *topology) updateReachability(now fabric.Instant, areRemovalsDue bool) {
	if !topology.hasView {
		topology.removalsDueAt, topology.returns = 0, nil
		return
	}
	heard := topology.holdReturns(now, topology.heard)
	added, removed := fabric.SubtractSorted(heard, topology.reachable), fabric.SubtractSorted(topology.reachable, heard)
	for _, id := range added {
		topology.setReachable(now, topology.getOrCreateRemote(id), true)
	}
	if !areRemovalsDue && (len(removed) > MassRemovalCount || len(removed) > residualRemovalCount && topology.removalsDueAt != 0) {
		topology.reachable, topology.removalsDueAt = fabric.MergeSorted(topology.reachable, added), cmp.Or(topology.removalsDueAt, now.Add(MassRemovalDelay))
		return
	}
	topology.reachable, topology.removalsDueAt = heard, 0
	for _, id := range removed {
		topology.setReachable(now, topology.getOrCreateRemote(id), false)
	}
}

func (topology *topology) setReachable(now fabric.Instant, r *Remote, isReachable bool) {
	if r == topology.self {
		return
	}
	t := &r.tunnel
	r.reachability, t.isVerified = withdrawn, false
	if isReachable {
		r.reachability = reachable
		t.forgetFailure()
	} else if isInUse := t.GetUnansweredTime() != 0 || t.verifiedAt != 0 && now.Sub(t.verifiedAt) < AnswerLifetime; isInUse && !t.hasFailed() {
		// The switch may have just died, so it must answer a new request.
		t.forgetFailure()
		topology.selector.RequestEcho(now, r, 0)
	}
	topology.updateRacksOf(now, r)
}
