package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

// After its start or a stall, a reflector's reachable set lacks the peers that are on their way back, and after a
// stall it has those that have failed meanwhile. Switches get changes, but keep the set that they have.

const (
	// After stallTestIntervals, BFD has tested the sessions from before a stall. By stallReturnIntervals the others have resumed.
	stallTestIntervals, stallReturnIntervals = bfd.DetectMultiplier + 1, 8
)

// view tells whether the reachable set counts, as in wire.Status.
type view struct {
	reflector *Reflector
	isValid   bool
	// stallEndedAt is when the process last ran again after its peers had given up on it, or zero once they have returned.
	stallEndedAt fabric.Instant
}

// recordStall precedes any output. lateness is the time by which the process has missed its deadline.
func (v *view) recordStall(now fabric.Instant, lateness time.Duration) {
	r := v.reflector
	if lateness < bfd.DetectMultiplier*r.config.BFDInterval || !v.isValid && v.stallEndedAt == 0 || node.IsSaturated(r.stall.Host, now) {
		return
	}
	v.isValid, v.stallEndedAt = false, now
	r.feed.announceStatus()
}

// isReturning reports whether the switch has suspended its session only because of a stall of this reflector.
func (v *view) isReturning(now fabric.Instant, p *peer) bool {
	return v.stallEndedAt != 0 && p.neighbor == nil && now < p.GetIdleDeadline().Add(v.reflector.feed.slack)
}

func (v *view) advanceView(now fabric.Instant) {
	r := v.reflector
	interval := r.config.BFDInterval
	hasReturned := v.stallEndedAt != 0 && r.stall.HasElapsed(now, v.stallEndedAt.Add(stallReturnIntervals*interval))
	if hasReturned {
		v.stallEndedAt, r.topology.isLocalStale = 0, true
	}
	switch startedAt := r.recovery.startedAt; {
	case v.isValid:
		return
	case v.stallEndedAt != 0:
		v.isValid = r.stall.HasElapsed(now, v.stallEndedAt.Add(stallTestIntervals*interval)) && !v.isMeshReturning()
	default:
		v.isValid = hasReturned || r.recovery.isServing && r.feed.isMeshComplete() ||
			r.stall.HasElapsed(now, startedAt.Add(r.parameters.SessionDelay)) && (!v.isMeshReturning() || r.stall.HasElapsed(now, startedAt.Add(r.config.RecoveryTimeout)))
	}
	if v.isValid {
		r.feed.announceStatus()
	}
}

// isMeshReturning reports whether some reflector answers, but is not in the component yet.
func (v *view) isMeshReturning() bool {
	r := v.reflector
	return slices.ContainsFunc(r.neighbors, func(n *neighbor) bool {
		return !fabric.ContainsSorted(r.topology.Component, n.RouterID) && n.contact.GetIdleTime() < stallTestIntervals*r.config.BFDInterval+r.feed.slack
	})
}
