package rack

// A vm has one value of each type below, and a claimState (version.go) if it is managed.
// docs/protocol/rack.md has their transitions.

// slotState is the use of one entry of a vmTable.
type slotState uint8

const (
	slotFree slotState = iota
	slotHosted
	// slotDeleting is a managed VM whose deletion has no ack yet.
	slotDeleting
	// slotRetained is an accepted deletion, which is in vmTable.deletions.
	slotRetained
)

func (state slotState) isDeleted() bool { return state == slotDeleting || state == slotRetained }

// activity tells whether a hosted VM sends, receives and is announced.
type activity uint8

const (
	activityActive activity = iota
	// activityPrepared is the destination of a migration, until ActivateVM or a frame for which isActivatedBy holds.
	activityPrepared
	// activitySuperseded has lost its address to another rack, until its guest sends another frame.
	activitySuperseded
	// activityFailed has lost its device while it was active, so its deletion withdraws the address.
	activityFailed
	// activityFailedInactive has lost its device in another activity.
	activityFailedInactive
)

func (current activity) isFailed() bool {
	return current == activityFailed || current == activityFailedInactive
}

// announcementPhase tells whether the rack has more to announce. Only setPending and setInFlight change it, because they keep the counts of vmTable.
type announcementPhase uint8

const (
	phaseIdle announcementPhase = iota
	// phaseScheduled has a round to send: the first, or one that follows an ack.
	phaseScheduled
	// phaseInFlight has been sent, and awaits its first ack.
	phaseInFlight
)

func (entry *vm) isPending() bool { return entry.phase != phaseIdle }

// timerClass names the timerQueue of the latest announcement.
type timerClass uint8

const (
	timerBulk timerClass = iota
	timerUrgent
)

// getRestartClass returns the class in which a repeated announcement starts. Only a running one remains urgent.
func (entry *vm) getRestartClass() timerClass {
	if entry.isPending() {
		return entry.timerClass
	}
	return timerBulk
}

// acceptance is what the switches have answered to the announcements.
type acceptance uint8

const (
	acceptanceNone acceptance = iota
	// acceptanceOutdated is of an earlier version or location epoch, or of a record that a switch lacks.
	acceptanceOutdated
	// acceptanceUnconfirmed precedes an outage in which the switches may have lost the address.
	acceptanceUnconfirmed
	acceptanceCurrent
)

// isAccepted reports whether a switch has accepted an announcement of this location epoch.
func (entry *vm) isAccepted() bool { return entry.acceptance >= acceptanceUnconfirmed }

// lowerAcceptance leaves an acceptance below limit unchanged.
func (entry *vm) lowerAcceptance(limit acceptance) { entry.acceptance = min(entry.acceptance, limit) }

// provenance tells which process has begun the location epoch.
type provenance uint8

const (
	// provenanceLocal is this process's, or a restored one that has been activated or has a duplicate.
	provenanceLocal provenance = iota
	// provenanceRestored is an earlier process's, on which no switch has answered.
	provenanceRestored
	// provenanceVerified is an earlier process's, on which a switch has answered. That switch may be partitioned
	// from a rack to which the VM has moved.
	provenanceVerified
)

func (entry *vm) isLocationEpochRestored() bool { return entry.provenance != provenanceLocal }

// recordVerification follows a switch's acceptance, or its word that the VM has not moved.
func (entry *vm) recordVerification() {
	if entry.provenance == provenanceRestored {
		entry.provenance = provenanceVerified
	}
}

// locationEpochState is what the fabric knows of the location epoch of an unmanaged VM.
type locationEpochState uint8

const (
	locationEpochNew locationEpochState = iota
	// locationEpochKnown has been accepted by a switch, or was begun by an earlier process.
	locationEpochKnown
	// locationEpochContested follows a probe that has reported another rack's claim, until a notice dates that. Meanwhile no frame has a date.
	locationEpochContested
)

// endContest follows a notice, or an activation.
func (entry *vm) endContest() { entry.locationEpoch = min(entry.locationEpoch, locationEpochKnown) }

// presence is what the rack knows of the guest while vm.seenAt is zero.
type presence uint8

const (
	// presenceAwaited has not arrived, so its first frame begins a location epoch.
	presenceAwaited presence = iota
	// presenceUnknown may have been here for long, or be in another rack.
	presenceUnknown
	// presenceRestored was here when the earlier process ended.
	presenceRestored
)

// hasSeenGuest reports whether the guest is known to have been here in this location epoch, and not to have stopped since.
func (entry *vm) hasSeenGuest() bool { return entry.seenAt != 0 || entry.presence == presenceRestored }

// mayPrecedeGuest reports whether the port of entry may be attached ahead of a migration, while the address is in another rack.
// A managed VM takes its address at the attach.
func (entry *vm) mayPrecedeGuest() bool {
	return entry.hasPort && !entry.isManaged && !entry.hasSeenGuest()
}
