package paths

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/linkstate"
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

// holdReturns returns added without the switches that must still wait.
func (topology *topology) holdReturns(now fabric.Instant, added []*Remote) []*Remote {
	previous := topology.returns
	if topology.returns = nil; len(added) > maxHeldReturns {
		return added
	}
	return slices.DeleteFunc(added, func(r *Remote) bool {
		held := heldReturn{r, now.Add(ReturnDelay)}
		if index := slices.IndexFunc(previous, func(other heldReturn) bool { return other.remote == r }); index >= 0 {
			held = previous[index]
		}
		isHeld := r.reachability == withdrawn && !held.isDue(now)
		if isHeld {
			topology.returns = append(topology.returns, held)
		}
		return isHeld
	})
}

// HasView reports whether some reflector's reachable set counts.
func (s *Selector) HasView() bool { return s.topology.hasView }

// SetView takes the sorted list of the switches that the reflectors hear. Without HasView the last known reachability stays.
func (s *Selector) SetView(now fabric.Instant, heard []fabric.RouterID, hasView bool) {
	var added, removed []fabric.RouterID
	if s.topology.hasView = hasView; hasView {
		added, removed = fabric.SubtractSorted(heard, s.topology.heard), fabric.SubtractSorted(s.topology.heard, heard)
	}
	s.ChangeView(now, added, slices.Clone(removed))
}

// ChangeView adds and removes switches of the last SetView. Both lists are sorted.
func (s *Selector) ChangeView(now fabric.Instant, added, removed []fabric.RouterID) {
	t := &s.topology
	t.heard, t.unsettled = linkstate.UpdateSorted(t.heard, added, removed), append(append(t.unsettled, added...), removed...)
	t.updateReachability(now, false)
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
	var added, removed []*Remote
	slices.Sort(topology.unsettled)
	for _, id := range slices.Compact(topology.unsettled) {
		switch r, isHeard := topology.getOrCreateRemote(id), fabric.ContainsSorted(topology.heard, id); {
		case r == topology.self || r.IsReachable() == isHeard:
		case isHeard:
			added = append(added, r)
		default:
			removed = append(removed, r)
		}
	}
	topology.unsettled = nil
	for _, r := range topology.holdReturns(now, added) {
		topology.setReachable(now, r, true)
	}
	for _, held := range topology.returns {
		topology.unsettled = append(topology.unsettled, held.remote.ID)
	}
	if !areRemovalsDue && (len(removed) > MassRemovalCount || len(removed) > residualRemovalCount && topology.removalsDueAt != 0) {
		topology.removalsDueAt = cmp.Or(topology.removalsDueAt, now.Add(MassRemovalDelay))
		for _, r := range removed {
			topology.unsettled = append(topology.unsettled, r.ID)
		}
		return
	}
	topology.removalsDueAt = 0
	for _, r := range removed {
		topology.setReachable(now, r, false)
	}
}

func (topology *topology) setReachable(now fabric.Instant, r *Remote, isReachable bool) {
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
