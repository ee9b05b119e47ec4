package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/core/fabric"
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
	isValid bool
	// stallEndedAt is when the process last ran again after its peers had given up on it, or zero once they have returned.
	stallEndedAt fabric.Instant
}

// recordStall precedes any output. lateness is the time by which the process has missed its deadline.
func (r *Reflector) recordStall(now fabric.Instant, lateness time.Duration) {
	if lateness < bfd.DetectMultiplier*r.config.BFDInterval || !r.view.isValid && r.view.stallEndedAt == 0 || node.IsSaturated(r.stall.Host, now) {
		return
	}
	r.view = view{stallEndedAt: now}
	r.announceStatus()
}

// isReturning reports whether the switch has suspended its session only because of a stall of this reflector.
func (r *Reflector) isReturning(now fabric.Instant, p *peer) bool {
	return r.view.stallEndedAt != 0 && p.neighbor == nil && now < p.GetIdleDeadline().Add(r.feed.slack)
}

func (r *Reflector) advanceView(now fabric.Instant) {
	v, interval := &r.view, r.config.BFDInterval
	hasReturned := v.stallEndedAt != 0 && r.stall.HasElapsed(now, v.stallEndedAt.Add(stallReturnIntervals*interval))
	if hasReturned {
		v.stallEndedAt, r.topology.isLocalStale = 0, true
	}
	switch startedAt := r.recovery.startedAt; {
	case v.isValid:
		return
	case v.stallEndedAt != 0:
		v.isValid = r.stall.HasElapsed(now, v.stallEndedAt.Add(stallTestIntervals*interval)) && !r.isMeshReturning()
	default:
		v.isValid = hasReturned || r.recovery.isServing && r.isMeshComplete() ||
			r.stall.HasElapsed(now, startedAt.Add(r.parameters.SessionDelay)) && (!r.isMeshReturning() || r.stall.HasElapsed(now, startedAt.Add(r.config.RecoveryTimeout)))
	}
	if v.isValid {
		r.announceStatus()
	}
}

// isMeshReturning reports whether some reflector answers, but is not in the component yet.
func (r *Reflector) isMeshReturning() bool {
	return slices.ContainsFunc(r.neighbors, func(n *neighbor) bool {
		return !fabric.ContainsSorted(r.topology.Component, n.RouterID) && n.contact.GetIdleTime() < stallTestIntervals*r.config.BFDInterval+r.feed.slack
	})
}
