package edge

import (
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
	massRemovalDelay                       = 250 * time.Millisecond
)

func (s *Switch) receiveReachability(now fabric.Instant, f *feed, change *wire.Reachability) {
	changed := make([]*remote, 0, len(change.Added)+len(change.Removed))
	for _, id := range change.Added {
		r := s.topology.getOrCreateRemote(id)
		r.heardBy, changed = r.heardBy|f.bit, append(changed, r)
	}
	for _, id := range change.Removed {
		r := s.topology.getOrCreateRemote(id)
		r.heardBy, changed = r.heardBy&^f.bit, append(changed, r)
	}
	if s.topology.viewMask&f.bit != 0 {
		s.updateReachability(now, changed)
	}
}

func (s *Switch) setViewMask(now fabric.Instant, mask uint64) {
	if mask != s.topology.viewMask {
		s.topology.viewMask = mask
		s.updateReachability(now, s.topology.remoteList)
	}
}

// updateReachability applies the reachable sets of viewMask to changed.
func (s *Switch) updateReachability(now fabric.Instant, changed []*remote) {
	t := &s.topology
	if t.viewMask == 0 {
		t.removalsDueAt = 0
		return
	}
	limit := massRemovalCount
	if t.removalsDueAt != 0 {
		changed, limit = t.remoteList, residualRemovalCount
	}
	removalCount := 0
	for _, r := range changed {
		if isHeard := r.heardBy&t.viewMask != 0; isHeard && !r.isReachable {
			r.isReachable = true
			r.tunnel.forgetFailure()
			s.updateRacksOf(now, r)
		} else if !isHeard && r.isReachable {
			removalCount++
		}
	}
	if removalCount <= limit {
		s.removeUnheard(now, changed)
	} else if t.removalsDueAt == 0 {
		t.removalsDueAt = now.Add(massRemovalDelay)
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
		s.removeUnheard(now, s.topology.remoteList)
	}
	return fabric.Never
}

func (s *Switch) removeUnheard(now fabric.Instant, candidates []*remote) {
	s.topology.removalsDueAt = 0
	for _, r := range candidates {
		if !r.isReachable || r.heardBy&s.topology.viewMask != 0 || r == s.topology.self {
			continue
		}
		if r.isReachable = false; r.tunnel.isVerified || r.tunnel.unansweredAt != 0 && !r.tunnel.isFailed {
			// The switch may have just died, so it must answer a new request.
			r.tunnel.isVerified = false
			r.tunnel.forgetFailure()
			s.requestEcho(now, r, 0)
		}
		s.updateRacksOf(now, r)
	}
}
