package rack

import (
	"cmp"
	"time"

	"bilvane.example/evpn/internal/clock"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// The version of a managed VM is its sequence number, then its revision. Only the orchestrator raises the sequence
// number, so whatever a rack does with one stay remains below the next.

// A sequence number dates its claim without a revision only if it is this close to the wall clock, so that it misorders
// no two stays of a guest, and the wall clock is within clock.MaxHoldoverDelay of fabric time.
const maxSequenceSkew = minPortStay / 2

// readFabricTime falls back on the wall clock while no switch has given the rack its time.
func (host *Host) readFabricTime(now fabric.Instant, rack *rack) fabric.Timestamp {
	return cmp.Or(rack.holdover.Read(now), fabric.Timestamp(host.readWallClock(now)))
}

// getFirstRevision returns the revision of a stay with sequence that begins now.
func (host *Host) getFirstRevision(now fabric.Instant, rack *rack, sequence fabric.Sequence) fabric.Timestamp {
	wallClock, fabricTime := host.readWallClock(now), host.readFabricTime(now, rack)
	if time.Duration(sequence-wallClock).Abs() > maxSequenceSkew || time.Duration(fabricTime-fabric.Timestamp(wallClock)).Abs() > clock.MaxHoldoverDelay {
		return fabricTime
	}
	return 0
}

// numberStay sets the version of a VM that becomes active for the first time, above any deletion of it in rack.
func (host *Host) numberStay(now fabric.Instant, rack *rack, entry *vm) {
	entry.sequence = cmp.Or(entry.sequence, host.readWallClock(now))
	entry.revision = host.getFirstRevision(now, rack, entry.sequence)
	if index, isFound := rack.vms.deletedByKey[entry.key]; isFound {
		if deleted := &rack.vms.entries[index]; deleted.sequence >= entry.sequence {
			entry.sequence, entry.revision = deleted.sequence, deleted.revision
			host.raiseRevision(now, rack, entry)
		}
		rack.vms.release(index)
	}
}

// getNextRevision returns the lowest revision above that of entry which still dates its claim.
func (host *Host) getNextRevision(now fabric.Instant, rack *rack, entry *vm) fabric.Timestamp {
	return cmp.Or(entry.revision, min(fabric.Timestamp(entry.sequence), host.readFabricTime(now, rack))) + 1
}

func (host *Host) raiseRevision(now fabric.Instant, rack *rack, entry *vm) {
	entry.revision, entry.isClaimRenewed = max(entry.revision+1, host.readFabricTime(now, rack)), false
}

// renewRevision outranks the target of a migration that has ended here. That may have made its claim a moment ago, by another clock.
func (host *Host) renewRevision(now fabric.Instant, rack *rack, entry *vm) {
	entry.revision, entry.isClaimRenewed = max(entry.revision+1, host.readFabricTime(now, rack).Add(maxSequenceSkew)), true
	entry.hasTargetSequence = false
}

// isLaterClaim reports whether the reclaim or renewed claim of entry was made after that of winner.
func (entry *vm) isLaterClaim(winner *fabric.Address) bool {
	claimedAt := entry.revision
	if entry.isClaimRenewed && winner.Sequence > entry.sequence {
		increment := winner.Sequence - entry.sequence
		if winner.Revision == 0 && increment <= fabric.Sequence(maxSequenceSkew) {
			// A record of 0.2 has no revision, and a number that was incremented does not date its claim.
			return false
		}
		if increment > 1 || entry.hasTargetSequence {
			// The margin of renewRevision applies only to the target's number, because another may be that of the next move.
			claimedAt = claimedAt.Add(-maxSequenceSkew)
		}
	}
	return winner.GetClaimTime() < claimedAt
}

// followsStayOf reports whether a restored VM without a port has begun its stay after the claim of winner, although that has
// a higher number. A backup brings such a record of an earlier VM back, and no frame of a guest would correct it.
func (entry *vm) followsStayOf(winner *fabric.Address) bool {
	// A revision that getNextRevision has derived from a number dates nothing.
	isDated := winner.Revision != 0 && time.Duration(fabric.Sequence(winner.Revision)-winner.Sequence).Abs() > maxSequenceSkew
	return entry.isStayRestored && !entry.hasPort && winner.Sequence > entry.sequence && isDated && winner.Revision.Add(maxSequenceSkew) < entry.restoredRevision
}

// wasConfirmedAfter reports whether verdict names another rack's tombstone with the number of entry, and ActivateVM has followed that claim.
func (entry *vm) wasConfirmedAfter(verdict *packet.Verdict) bool {
	return verdict.IsDeleted && verdict.IsElsewhere && verdict.WinningSequence == entry.sequence &&
		verdict.WinningRevision != 0 && verdict.WinningRevision.Add(maxSequenceSkew) < entry.confirmedAt
}

// getSavedRevision returns VMStatus.Revision. That is the revision of a managed VM, negated while it outranks earlier
// claims under a higher number, and for an unmanaged VM the wall clock at the start of its stay.
func (host *Host) getSavedRevision(entry *vm) fabric.Timestamp {
	switch {
	case !entry.isManaged:
		return fabric.Timestamp(host.readWallClock(entry.presentAt))
	case entry.isReclaiming || entry.isClaimRenewed:
		return -entry.revision
	}
	return entry.revision
}

// StayTimes has the fabric times of a managed VM without a port that its revision does not give. Each may be zero.
type StayTimes struct {
	// RestoredRevision is the revision at the first restart in this stay, if the rack has changed the revision since.
	RestoredRevision fabric.Timestamp `json:"restored_revision,omitempty"`
	// ConfirmedAt is the time of the last ActivateVM that made no claim, because the VM was active.
	ConfirmedAt fabric.Timestamp `json:"confirmed_at,omitempty"`
}

func (entry *vm) getStayTimes() StayTimes {
	times := StayTimes{ConfirmedAt: entry.confirmedAt}
	if entry.isManaged && !entry.hasPort && entry.isStayRestored && entry.restoredRevision != entry.revision {
		// Like 0, the revision 1 follows no claim.
		times.RestoredRevision = max(entry.restoredRevision, 1)
	}
	return times
}

// RestoreStay gives a configured VM the Sequence, Revision and StayTimes of its VMStatus in an earlier process.
// It precedes the VM's first announcement.
func (host *Host) RestoreStay(now fabric.Instant, id fabric.RackID, key fabric.Key, sequence fabric.Sequence, revision fabric.Timestamp, times StayTimes) {
	if rack, index, err := host.findVM(id, key); err == nil {
		entry := &rack.vms.entries[index]
		entry.sequence, entry.isRestored, entry.isStayRestored, entry.isConfigured = cmp.Or(sequence, entry.sequence), true, true, true
		host.restoreRevision(now, entry, revision, times)
	}
}

// restoreRevision continues the stay of an earlier process, so a claim that another rack has made meanwhile is the later one.
func (host *Host) restoreRevision(now fabric.Instant, entry *vm, saved fabric.Timestamp, times StayTimes) {
	if entry.mayHaveExpired, entry.isResumed = true, entry.activity != activityPrepared; entry.isManaged {
		entry.revision, entry.isReclaiming, entry.isClaimRenewed = max(saved, -saved), saved < 0, saved < 0
		entry.restoredRevision, entry.confirmedAt = cmp.Or(times.RestoredRevision, entry.revision), times.ConfirmedAt
	} else {
		entry.presentAt, entry.isStayKnown = now.Add(min(0, time.Duration(saved-fabric.Timestamp(host.readWallClock(now))))), true
	}
}

// handleRejection adopts the version that has beaten a managed VM. That may be the VM's next stay, so a real guest
// must show that it is still here before the rack goes above it.
func (host *Host) handleRejection(now fabric.Instant, rack *rack, index slot, verdict *packet.Verdict) {
	entry := &rack.vms.entries[index]
	winner := fabric.Address{Sequence: verdict.WinningSequence, Revision: verdict.WinningRevision}
	isOtherStay := winner.Sequence > entry.sequence || verdict.IsElsewhere
	if entry.canBeSuperseded() && entry.wasConfirmedAfter(verdict) {
		// The activation would have been a reclaim if the rack had known of the other claim.
		entry.revision, entry.isReclaiming, entry.isClaimRenewed = entry.confirmedAt, true, false
	}
	// A superseded port is not told of further moves, so its reclaim can be too low although it is the latest.
	claimedAt := entry.revision
	entry.isReclaiming = entry.isReclaiming || entry.isClaimRenewed && isOtherStay || entry.followsStayOf(&winner)
	isLatestClaim := entry.isReclaiming && entry.isLaterClaim(&winner)
	entry.hasTargetSequence = entry.hasTargetSequence || winner.Sequence > entry.sequence
	if verdict.IsElsewhere && !verdict.IsDeleted && winner.Sequence == entry.sequence {
		entry.recordDuplicate()
	}
	if entry.isConfigured && !verdict.IsElsewhere {
		// Another process has hosted this rack meanwhile.
		isOtherStay = false
	}
	host.counters.Rejections++
	entry.sequence, entry.revision, entry.mayHaveExpired, entry.isAccepted = winner.Sequence, winner.Revision, false, false
	if isOtherStay && !isLatestClaim && entry.canBeSuperseded() {
		host.supersedeVM(now, rack, entry)
		if port := rack.ports.byKey[entry.key]; port != nil {
			host.probeOwner(now, port, entry)
		}
		return
	}
	switch {
	case entry.isReclaiming && (isLatestClaim || !isOtherStay):
		// The revision goes on dating the evidence, for the next comparison.
		entry.revision = max(claimedAt, winner.Revision) + 1
	case verdict.IsDeleted && !isOtherStay:
		// Nothing has shown the guest, so the claim stays below a reclaim that another rack has made since the last one.
		entry.revision = host.getNextRevision(now, rack, entry)
	default:
		host.raiseRevision(now, rack, entry)
	}
	rack.startTimer(now, index, true)
	host.observeChange(rack.id, entry.key)
}

// canBeSuperseded is false for an emulated VM that is known to be here, because this process has begun its stay.
func (entry *vm) canBeSuperseded() bool {
	return entry.hasPort || entry.isStayRestored || entry.isUnlisted
}

// SetUnlisted records whether the file for the next start lacks the configured VM with key. If so, the VM yields to a later stay.
func (host *Host) SetUnlisted(id fabric.RackID, key fabric.Key, isUnlisted bool) {
	if rack, index, err := host.findVM(id, key); err == nil {
		rack.vms.entries[index].isUnlisted = isUnlisted
	}
}

// recordDuplicate follows a claim of another rack that need not be a later stay. A restored VM that a switch has
// accepted then competes for its address as before the restart, because no frame of a guest would activate it again.
func (entry *vm) recordDuplicate() { entry.isStayRestored = entry.isStayRestored && entry.isRestored }

// hasVersionOf reports whether verdict answers the current version of entry.
func (entry *vm) hasVersionOf(verdict *packet.Verdict) bool {
	return verdict.Sequence == entry.sequence && verdict.Revision == entry.revision
}
