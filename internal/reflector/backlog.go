package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
)

// A switch that has restarted or left a tenant segment may have had changes from another feed that an overloaded
// reflector has yet to read from the mesh. An answer to its subscription would take it back to older locations.

// maxRecentLeaves bounds peer.recentLeaves. The oldest are forgotten first.
const maxRecentLeaves = 1024

type leave struct {
	vni fabric.VNI
	at  fabric.Instant
}

// recordLeave keeps the time of an Unsubscribe for as long as the mesh is unread up to it.
func (r *Reflector) recordLeave(now fabric.Instant, p *peer, vni fabric.VNI) {
	for len(p.recentLeaves) >= maxRecentLeaves || len(p.recentLeaves) > 0 && !r.isMeshUnread(now, p.recentLeaves[0].at) {
		p.recentLeaves = p.recentLeaves[1:]
	}
	p.recentLeaves = append(p.recentLeaves, leave{vni, now})
}

// getForgottenAt returns the latest time at which the switch p may have discarded a table of vni.
func (p *peer) getForgottenAt(vni fabric.VNI) fabric.Instant {
	for _, left := range slices.Backward(p.recentLeaves) {
		if left.vni == vni {
			return left.at
		}
	}
	return p.EstablishedAt
}

// isAnswerHeld reports whether the next tenant segment of the switch p must wait for the mesh.
func (r *Reflector) isAnswerHeld(now fabric.Instant, p *peer) bool {
	t := &p.transfers
	return p.neighbor == nil && len(t.segments) > 0 && !t.segments[0].hasRewound && r.isMeshUnread(now, t.segments[0].forgottenAt)
}

// isMeshUnread reports whether changes that other reflectors sent well before until still wait in their streams.
// A stream that waits for the network instead does not count, nor one whose table has not been merged.
func (r *Reflector) isMeshUnread(now, until fabric.Instant) bool {
	if until <= r.meshReadUntil {
		return false
	}
	margin := bfd.DetectMultiplier * r.config.BFDInterval
	isBusy := r.stall.Host != nil && r.stall.Host.HasUnreadInput()
	isUnread := slices.ContainsFunc(r.mesh, func(p *peer) bool {
		return !p.isClosed && !p.isAbsent && p.pull.hasCompleted && p.HasUnreadStream(until.Add(-margin)) && (isBusy || p.GetStreamStall(now) < margin)
	})
	if !isUnread {
		r.meshReadUntil = until
	}
	return isUnread
}
