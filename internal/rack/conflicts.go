package rack

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/link/clock"
)

// readFabricTime falls back on the wall clock while no switch has given the rack its time.
func (host *Host) readFabricTime(now fabric.Instant, rack *rack) fabric.Timestamp {
	return cmp.Or(rack.holdover.Read(now), fabric.Timestamp(host.readWallClock(now)))
}

// getFirstRevision returns the revision of a location epoch with sequence that begins now.
func (host *Host) getFirstRevision(now fabric.Instant, rack *rack, sequence fabric.Sequence) fabric.Timestamp {
	wallClock, fabricTime := host.readWallClock(now), host.readFabricTime(now, rack)
	if time.Duration(sequence-wallClock).Abs() > maxSequenceSkew || time.Duration(fabricTime-fabric.Timestamp(wallClock)).Abs() > clock.MaxHoldoverDelay {
		return fabricTime
	}
	return 0
}

// getLocationEpochRevision returns the revision of entry if its location epoch begins now. The activation of a prepared port is dated
// early, so that a cancellation which follows it is later by any rack's clock. It is never dated before the port's attach,
// which may itself follow a cancellation.
func (host *Host) getLocationEpochRevision(now fabric.Instant, rack *rack, entry *vm) fabric.Timestamp {
	if entry.activity != activityPrepared {
		return host.getFirstRevision(now, rack, entry.sequence)
	}
	margin := maxSequenceSkew
	if entry.provenance != provenanceRestored {
		margin = min(margin, now.Sub(entry.arrivedAt))
	}
	return host.readFabricTime(now, rack).Add(-margin)
}

// numberLocationEpoch sets the version of a VM that becomes active for the first time, above any deletion of it in rack.
func (announcer *announcer) numberLocationEpoch(now fabric.Instant, rack *rack, entry *vm) {
	entry.sequence = cmp.Or(entry.sequence, announcer.host.readWallClock(now))
	entry.revision = announcer.host.getLocationEpochRevision(now, rack, entry)
	if index, isFound := rack.vms.deletedByKey[entry.key]; isFound {
		if deleted := &rack.vms.entries[index]; deleted.sequence >= entry.sequence {
			entry.sequence, entry.revision = deleted.sequence, deleted.revision
			entry.beginClaim(claimOrdinary, announcer.host.readFabricTime(now, rack))
		}
	}
}

// setActivationVersion gives entry the version of its activation. It changes nothing else, so entry may be a copy.
func (announcer *announcer) setActivationVersion(now fabric.Instant, rack *rack, entry *vm) {
	switch entry.activity {
	case activitySuperseded:
		entry.beginClaim(claimReclaiming, announcer.host.readFabricTime(now, rack))
	case activityPrepared:
		announcer.numberLocationEpoch(now, rack, entry)
	case activityActive, activityFailed, activityFailedInactive:
	}
}

// followsLocationEpochOf reports whether a restored VM without a port has begun its location epoch after the claim of winner, although that has
// a higher number. A backup brings such a record of an earlier VM back, and no frame of a guest would correct it.
func (entry *vm) followsLocationEpochOf(winner *fabric.Address) bool {
	// A revision that stepAbove has derived from a number dates nothing.
	isDated := winner.Revision != 0 && time.Duration(fabric.Sequence(winner.Revision)-winner.Sequence).Abs() > maxSequenceSkew
	return entry.isLocationEpochRestored() && !entry.hasPort && winner.Sequence > entry.sequence && isDated && winner.Revision.Add(maxSequenceSkew) < entry.restoredRevision
}

// hasMadeClaim reports whether winner, a version of the VM's own rack, dates the claim that entry continues. An earlier process
// has then adopted its number, and has ended before that was saved.
func (entry *vm) hasMadeClaim(winner *fabric.Address) bool {
	return entry.isLocationEpochRestored() && winner.Revision != 0 && time.Duration(winner.Revision-entry.getClaimTime()).Abs() <= maxSequenceSkew
}

// wasConfirmedAfter reports whether ack names another rack's tombstone with the number of entry, and ActivateVM has followed that claim.
func (entry *vm) wasConfirmedAfter(ack *packet.Ack) bool {
	return ack.IsDeleted && ack.IsElsewhere && ack.WinningSequence == entry.sequence &&
		ack.WinningRevision != 0 && ack.WinningRevision.Add(maxSequenceSkew) < entry.confirmedAt
}

// getSavedRevision returns VMStatus.Revision. For an unmanaged VM that is the wall clock at the start of its location epoch.
func (host *Host) getSavedRevision(entry *vm) fabric.Timestamp {
	if !entry.isManaged {
		return fabric.Timestamp(host.readWallClock(entry.presentAt))
	}
	return entry.getSavedRevision()
}

func (entry *vm) getLocationEpochTimes() LocationEpochTimes {
	times := LocationEpochTimes{ConfirmedAt: entry.confirmedAt, AbortedSequence: entry.abortedSequence}
	if entry.isManaged && !entry.hasPort && entry.isLocationEpochRestored() && entry.restoredRevision != entry.revision {
		// Like 0, the revision 1 follows no claim.
		times.RestoredRevision = max(entry.restoredRevision, 1)
	}
	return times
}

// RestoreLocationEpoch gives a configured VM the Sequence, Revision and LocationEpochTimes of its VMStatus in an earlier process.
// It precedes the VM's first announcement.
func (host *Host) RestoreLocationEpoch(now fabric.Instant, id fabric.RackID, key fabric.Key, sequence fabric.Sequence, revision fabric.Timestamp, times LocationEpochTimes) {
	if rack, index, err := host.findVM(id, key); err == nil {
		entry := &rack.vms.entries[index]
		entry.sequence, entry.provenance, entry.isConfigured = cmp.Or(sequence, entry.sequence), provenanceRestored, true
		host.announcer.restoreRevision(now, entry, revision, times)
	}
}

// restoreRevision continues the location epoch of an earlier process, so a claim that another rack has made meanwhile is the later one.
func (announcer *announcer) restoreRevision(now fabric.Instant, entry *vm, saved fabric.Timestamp, times LocationEpochTimes) {
	if entry.activity != activityPrepared {
		entry.presence = presenceUnknown
	}
	if entry.mayHaveExpired = true; entry.isManaged {
		entry.restore(saved, times)
	} else {
		entry.presentAt, entry.locationEpoch = now.Add(min(0, time.Duration(saved-fabric.Timestamp(announcer.host.readWallClock(now))))), locationEpochKnown
	}
}

// resolution is what a managed VM does about the version that has beaten it.
type resolution uint8

const (
	// resolutionYield supersedes the VM.
	resolutionYield resolution = iota
	// resolutionRepeat goes 1 ns above the winner, and so stays below any later claim of another rack.
	resolutionRepeat
	// resolutionChallenge goes challengeOffset above it, and leaves the decision to its rack.
	resolutionChallenge
	// resolutionReclaim goes above it with the time of the reclaim or cancellation, for the next comparison.
	resolutionReclaim
	// resolutionRenew goes above it with the current time.
	resolutionRenew
)

// resolveRejection also updates the claim of entry by what ack shows. winner is the version in ack.
func (entry *vm) resolveRejection(ack *packet.Ack, winner *fabric.Address) resolution {
	isOwnClaim := !ack.IsElsewhere && winner.Sequence > entry.sequence && entry.hasMadeClaim(winner)
	isOtherLocationEpoch, isChallenge := winner.Sequence > entry.sequence && !isOwnClaim || ack.IsElsewhere, ack.IsElsewhere && entry.isChallengedBy(winner)
	switch {
	case entry.canBeSuperseded() && entry.wasConfirmedAfter(ack):
		// The activation would have been a reclaim if the rack had known of the other claim.
		entry.claim, entry.claimedAt = claimReclaiming, entry.confirmedAt
	case entry.claim == claimOrdinary && entry.followsLocationEpochOf(winner):
		entry.claim, entry.claimedAt = claimReclaiming, entry.revision
	case isOtherLocationEpoch:
		entry.recordConflict()
	}
	if ack.IsElsewhere && !ack.IsDeleted && winner.Sequence == entry.sequence && (isChallenge || entry.revision == 0) {
		if entry.revision == 0 && entry.provenance == provenanceVerified && !entry.hasPort {
			// An ack on a version without a revision does not have the winner's, which tells a duplicate from an aborted migration.
			return resolutionRepeat
		}
		entry.recordDuplicate()
	}
	if entry.isConfigured && !ack.IsElsewhere {
		// Another process has hosted this rack meanwhile.
		isOtherLocationEpoch = false
	}
	switch {
	case !isOtherLocationEpoch && entry.isReclaiming():
		return resolutionReclaim
	case !isOtherLocationEpoch && (ack.IsDeleted || isOwnClaim || winner.Sequence == entry.sequence && winner.Revision > entry.revision):
		// The location epoch has timed out, or an earlier process has not saved its last version.
		return resolutionRepeat
	case !isOtherLocationEpoch:
		return resolutionRenew
	case isChallenge && entry.hasPort && (ack.IsDeleted || !entry.isLocationEpochRestored()):
		// A restored port may be the target whose crash has made the challenger return.
		return resolutionRepeat
	case entry.outranks(winner) && entry.hasPort && entry.mayPrecede(winner):
		return resolutionChallenge
	case entry.outranks(winner):
		return resolutionReclaim
	case entry.canBeSuperseded():
		return resolutionYield
	case !ack.IsDeleted && winner.GetClaimTime() > entry.getClaimTime():
		// An emulated VM always competes for its address, but has nothing to show against a later claim.
		return resolutionChallenge
	}
	return resolutionRenew
}

// handleRejection adopts the version that has beaten a managed VM. That may be the VM's next location epoch, so a real guest
// must show that it is still here before the rack goes above it.
func (announcer *announcer) handleRejection(now fabric.Instant, rack *rack, index slot, ack *packet.Ack) {
	entry, fabricTime := &rack.vms.entries[index], announcer.host.readFabricTime(now, rack)
	winner := fabric.Address{Sequence: ack.WinningSequence, Revision: ack.WinningRevision}
	result := entry.resolveRejection(ack, &winner)
	announcer.host.counters.Rejections++
	entry.adopt(&winner)
	entry.mayHaveExpired = false
	entry.lowerAcceptance(acceptanceOutdated)
	switch result {
	case resolutionYield:
		announcer.host.lifecycle.supersedeVM(now, rack, entry)
		if port := rack.ports.byKey[entry.key]; port != nil {
			announcer.host.prober.probeOwner(now, port, entry)
		}
		return
	case resolutionRepeat:
		entry.stepAbove(time.Nanosecond, fabricTime)
	case resolutionChallenge:
		entry.stepAbove(challengeOffset, fabricTime)
	case resolutionReclaim:
		entry.revision = max(entry.claimedAt, entry.revision) + 1
	case resolutionRenew:
		entry.beginClaim(claimOrdinary, fabricTime)
	}
	rack.startTimer(now, index, timerUrgent)
	announcer.host.observeChange(rack.id, entry.key)
}

// canBeSuperseded is false for an emulated VM that is known to be here, because this process has begun its location epoch.
func (entry *vm) canBeSuperseded() bool {
	return entry.hasPort || entry.isLocationEpochRestored() || entry.isUnlisted
}

// SetUnlisted records whether the file for the next start lacks the configured VM with key. If so, the VM yields to a later location epoch.
func (host *Host) SetUnlisted(id fabric.RackID, key fabric.Key, isUnlisted bool) {
	if rack, index, err := host.findVM(id, key); err == nil {
		rack.vms.entries[index].isUnlisted = isUnlisted
	}
}

// recordDuplicate follows a claim of another rack that need not be a later location epoch. A restored VM that a switch has
// accepted then competes for its address as before the restart, because no frame of a guest would activate it again.
func (entry *vm) recordDuplicate() {
	if entry.provenance == provenanceVerified {
		entry.provenance = provenanceLocal
	}
}

// hasVersionOf reports whether ack answers the current version of entry.
func (entry *vm) hasVersionOf(ack *packet.Ack) bool {
	return ack.Sequence == entry.sequence && ack.Revision == entry.revision
}
