package gateway

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/interop/rib"
)

// An open session may have been broken for up to its hold time, or may lag, while another gateway gets the speaker's changes. So
// this gateway contradicts a record only with what it has heard since that record arrived.

// maxSpeakerLag is how much later than another gateway this one may get an UPDATE on an open session. Only then does the lack of a
// path contradict another node's record. The gateway that wrote it withdraws it at once, so this delay matters only if that one fails.
const maxSpeakerLag = 20 * time.Second

// noteEvidence records what a change of the record of key from previous to location says about its paths.
func (g *Gateway) noteEvidence(now fabric.Instant, key fabric.Key, previous, location fabric.RackID) {
	im, record := &g.importer, fabric.Address{Key: key}
	// A deletion is reported while the table changes.
	if location != fabric.NoRack {
		record = g.getRecord(key)
	}
	for _, candidate := range im.paths[key.VNI][key.MAC] {
		// The speaker of an outranked path withdraws it (RFC 7432 section 15.1).
		if candidate.rack != location && (candidate.getMobility() < record.Mobility || candidate.rack == previous && !im.isWriting) {
			candidate.mayHaveLostTie = im.racks[location] != nil && candidate.getMobility() == record.Mobility && (candidate.mayHaveLostTie || g.isConfirmed(candidate))
			candidate.doubtedAt = now
		}
	}
	if !im.isWriting && im.racks[location] != nil {
		im.overwrittenAt[key] = now
		g.getContradictionTime(&record)
	} else {
		delete(im.overwrittenAt, key)
	}
}

// getContradictionTime returns when another gateway wrote the live record, or zero if none did or the paths explain it.
func (g *Gateway) getContradictionTime(record *fabric.Address) fabric.Instant {
	im := &g.importer
	since := im.overwrittenAt[record.Key]
	if since == 0 {
		return 0
	}
	best := g.selectPath(record, func(candidate *path) bool { return candidate.vtep.session != rib.SourceDisconnected })
	if best == nil || !g.matchesPath(record, best) {
		return since
	}
	delete(im.overwrittenAt, record.Key)
	for _, candidate := range im.paths[record.VNI][record.MAC] {
		// The record confirms it, or it has only lost a tie.
		if candidate.getMobility() == record.Mobility && (candidate.vtep == best.vtep && candidate.rack == best.rack || candidate.mayHaveLostTie && comparePaths(best, candidate) < 0) {
			candidate.doubtedAt, candidate.mayHaveLostTie = 0, false
		}
	}
	return 0
}

// getSessionSince returns the state of the sessions of v, or SourceDisconnected if one that is older than since has had no message from lag after that.
func (g *Gateway) getSessionSince(v *vtep, since fabric.Instant, lag time.Duration) rib.SourceState {
	isSilent := func(speaker fabric.RouterID) bool {
		session := g.speakers.GetSourceSession(g.now, speaker)
		return session.State != rib.SourceDisconnected && session.EstablishedAt < since && session.HeardAt < since.Add(lag)
	}
	if since != 0 && slices.ContainsFunc(v.Speakers, isSilent) {
		return rib.SourceDisconnected
	}
	return v.session
}

// isConfirmed reports whether the speaker of candidate is connected, and has kept it since any doubt. Before its End-of-RIB, the path may be a retained one.
func (g *Gateway) isConfirmed(candidate *path) bool {
	return candidate.vtep.session != rib.SourceDisconnected &&
		(candidate.doubtedAt == 0 || g.getSessionSince(candidate.vtep, candidate.doubtedAt, correctionDelay) == rib.SourceSynchronized)
}

// hasEveryRoute reports whether this reflector would know of any path to rack from the time since. sender, unless it is nil, has just sent an UPDATE for
// the address. An unreachable VTEP may be beyond a partition, so it counts until it is gone, unless the address or the rack has an alternative.
func (g *Gateway) hasEveryRoute(rack *importedRack, since fabric.Instant, sender *vtep, hasOtherPath bool) bool {
	isComplete := func(a *attachment) bool {
		state := g.getSessionSince(a.vtep, since, maxSpeakerLag)
		return state == rib.SourceSynchronized || state == rib.SourceSynchronizing && a.vtep == sender && !sender.lacksSpeaker
	}
	hasAlternative := hasOtherPath || slices.ContainsFunc(rack.attachments, isComplete)
	return !slices.ContainsFunc(rack.attachments, func(a *attachment) bool {
		return !isComplete(a) && !a.vtep.isGone && (a.vtep.isReachable || !hasAlternative)
	})
}

// isAwaitingSpeaker reports whether a speaker's next message may confirm a doubted path of record, or contradict the record from the time since.
func (g *Gateway) isAwaitingSpeaker(record *fabric.Address, since fabric.Instant) bool {
	rack := g.importer.racks[record.Location()]
	return slices.ContainsFunc(g.importer.paths[record.VNI][record.MAC], func(candidate *path) bool {
		return candidate.vtep.session != rib.SourceDisconnected && !g.isConfirmed(candidate)
	}) || since != 0 && rack != nil && slices.ContainsFunc(rack.attachments, func(a *attachment) bool {
		return !a.vtep.isGone && g.getSessionSince(a.vtep, since, maxSpeakerLag) != rib.SourceSynchronized
	})
}
