package gateway

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/rib"
)

// An open session may have been broken for up to its hold time, while another gateway gets the speaker's changes. So
// this gateway contradicts another node's record only with what it has heard since that record arrived.

// getContradictionTime returns when another node wrote record, or zero if none did or the paths explain it.
func (g *Gateway) getContradictionTime(record *fabric.Address) fabric.Instant {
	since := g.importer.overwrittenAt[record.Key]
	if since == 0 {
		return 0
	}
	if best := g.selectPath(record, 0); best != nil && g.matchesPath(record, best) {
		delete(g.importer.overwrittenAt, record.Key)
		return 0
	}
	return since
}

// getSessionSince returns the state of the sessions of v, or SourceDisconnected if one has had no message from the time since.
func (g *Gateway) getSessionSince(v *vtep, since fabric.Instant) rib.SourceState {
	isSilent := func(speaker fabric.RouterID) bool {
		state, heardAt := g.speakers.GetSourceState(g.now, speaker)
		return state != rib.SourceDisconnected && heardAt < since
	}
	if since != 0 && slices.ContainsFunc(v.Speakers, isSilent) {
		return rib.SourceDisconnected
	}
	return v.session
}

// isConfirmed reports whether a speaker had candidate at some time from since. Before its End-of-RIB, the path may be a retained one.
func (g *Gateway) isConfirmed(candidate *path, since fabric.Instant) bool {
	return candidate.vtep.session != rib.SourceDisconnected &&
		(candidate.receivedAt >= since || g.getSessionSince(candidate.vtep, since) == rib.SourceSynchronized)
}

// hasEveryRoute reports whether this reflector would know of any path to rack from the time since. sender, unless it is nil, has just sent an UPDATE for
// the address. An unreachable VTEP may be beyond a partition, so it counts until it is gone, unless the address or the rack has an alternative.
func (g *Gateway) hasEveryRoute(rack *importedRack, since fabric.Instant, sender *vtep, hasOtherPath bool) bool {
	isComplete := func(a *attachment) bool {
		state := g.getSessionSince(a.vtep, since)
		return state == rib.SourceSynchronized || state == rib.SourceSynchronizing && a.vtep == sender
	}
	hasAlternative := hasOtherPath || slices.ContainsFunc(rack.attachments, isComplete)
	return !slices.ContainsFunc(rack.attachments, func(a *attachment) bool {
		return !isComplete(a) && !a.vtep.isGone && (a.vtep.isReachable || !hasAlternative)
	})
}

// isAwaitingSpeaker reports whether a VTEP that has a path of record, or is attached to its rack, has yet to confirm its table from the time since.
func (g *Gateway) isAwaitingSpeaker(record *fabric.Address, since fabric.Instant) bool {
	isAwaited := func(v *vtep) bool { return !v.isGone && g.getSessionSince(v, since) != rib.SourceSynchronized }
	rack := g.importer.racks[record.Location()]
	return slices.ContainsFunc(g.importer.paths[record.VNI][record.MAC], func(candidate *path) bool { return isAwaited(candidate.vtep) }) ||
		rack != nil && slices.ContainsFunc(rack.attachments, func(a *attachment) bool { return isAwaited(a.vtep) })
}
