package rack

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// The version of a managed VM is its sequence number, then its revision. Only the orchestrator raises the sequence
// number, so whatever a rack does with one location epoch remains below the next. journal/migration-claims.md has the reasons for these rules.

const (
	// maxSequenceSkew is the difference of two racks' clocks that misorders no migration. A sequence number dates its claim
	// without a revision only if it is this close to the wall clock, and that is within clock.MaxHoldoverDelay of fabric time.
	maxSequenceSkew = minPortLocationEpoch / 2
	// challengeOffset marks a challenge: a version this far above another rack's, from a rack that cannot tell whether that
	// stay has ended. If the other rack still hosts it, that goes above the challenge, and the challenger yields.
	challengeOffset = time.Microsecond
)

// claimState tells whether a version also outranks the earlier claims that have a higher number.
type claimState uint8

const (
	// claimOrdinary is that of an attach or of a first activation. It yields to every higher number.
	claimOrdinary claimState = iota
	// claimReclaiming lasts from the activation of a superseded VM until a switch accepts it.
	claimReclaiming
	// claimCanceled follows the cancellation or the abort of a migration. It outlasts an acceptance, because the claim
	// of the migration's target may still be on its way.
	claimCanceled
	// claimContested is claimCanceled from another rack's claim, or from a restart, until a switch accepts it.
	claimContested
)

// version is what orders the location epoch of a managed VM among those in other racks.
type version struct {
	sequence fabric.Sequence
	revision fabric.Timestamp
	// claimedAt is the time of the reclaim or the cancellation, unless claim is claimOrdinary.
	claimedAt fabric.Timestamp
	// restoredRevision is the revision at the first restart in this location epoch. A later one may only date a switch's request for the address.
	restoredRevision fabric.Timestamp
	// confirmedAt and abortedSequence are those of LocationEpochTimes.
	confirmedAt     fabric.Timestamp
	abortedSequence fabric.Sequence
	claim           claimState
}

// LocationEpochTimes has what a later process needs of a managed VM's version, besides its number and revision. Each field may be zero.
type LocationEpochTimes struct {
	// RestoredRevision is the revision of a VM without a port at the first restart in this location epoch, if the rack has changed that since.
	RestoredRevision fabric.Timestamp `json:"restored_revision,omitempty"`
	// ConfirmedAt is the time of the last ActivateVM of a VM without a port that made no claim, because the VM was active.
	ConfirmedAt fabric.Timestamp `json:"confirmed_at,omitempty"`
	// AbortedSequence is the number that the target of an aborted migration was offered, until its claim has been seen.
	AbortedSequence fabric.Sequence `json:"aborted_sequence,omitempty,string"`
}

func (v *version) getClaimTime() fabric.Timestamp {
	return cmp.Or(v.revision, fabric.Timestamp(v.sequence))
}

// beginClaim dates the version at fabricTime, or just above its revision if that is later.
func (v *version) beginClaim(state claimState, fabricTime fabric.Timestamp) {
	v.revision = max(v.revision+1, fabricTime)
	v.claim, v.claimedAt, v.abortedSequence = state, v.revision, 0
}

// restore continues the version of an earlier process. saved is the result of getSavedRevision.
func (v *version) restore(saved fabric.Timestamp, times LocationEpochTimes) {
	if v.revision, v.claim = max(saved, -saved), claimOrdinary; saved < 0 {
		v.claim, v.claimedAt = claimContested, v.revision
	}
	v.restoredRevision, v.confirmedAt, v.abortedSequence = cmp.Or(times.RestoredRevision, v.revision), times.ConfirmedAt, times.AbortedSequence
}

// getSavedRevision returns the revision, negated while it outranks earlier claims under a higher number.
func (v *version) getSavedRevision() fabric.Timestamp {
	if v.claim != claimOrdinary {
		return -v.revision
	}
	return v.revision
}

// isReclaiming reports whether the version has yet to be accepted after a reclaim, or after a conflict.
func (v *version) isReclaiming() bool { return v.claim == claimReclaiming || v.claim == claimContested }

func (v *version) recordAcceptance() {
	switch v.claim {
	case claimReclaiming:
		v.claim = claimOrdinary
	case claimContested:
		v.claim = claimCanceled
	case claimOrdinary, claimCanceled:
	}
}

// recordConflict follows a rejection for another location epoch.
func (v *version) recordConflict() {
	if v.claim == claimCanceled {
		v.claim = claimContested
	}
}

// recordDeletion gives the tombstone the time of the last activation, so that it outranks an earlier one in another rack.
func (v *version) recordDeletion() {
	if v.abortedSequence = 0; v.claim == claimOrdinary {
		v.revision = max(v.revision, v.confirmedAt)
	}
}

// outranks reports whether the VM has returned to this rack after the claim of winner.
func (v *version) outranks(winner *fabric.Address) bool {
	switch increment := winner.Sequence - v.sequence; {
	case v.claim == claimOrdinary:
		return false
	case increment == 0 && winner.Revision > v.revision && winner.Revision <= v.revision.Add(challengeOffset/2):
		// The other rack has answered a challenge.
		return false
	case v.claim != claimReclaiming && increment > 0 && increment <= fabric.Sequence(maxSequenceSkew) && winner.Revision == 0:
		// A record of 0.2 has no revision, and a number that was incremented does not date its claim.
		return false
	case winner.Sequence == v.abortedSequence:
		// The target may have made its claim a moment before the abort, by another clock.
		return winner.GetClaimTime() < v.claimedAt.Add(maxSequenceSkew)
	}
	return winner.GetClaimTime() < v.claimedAt
}

// mayPrecede reports whether the clocks leave it open if a cancellation that outranks winner was made before that.
func (v *version) mayPrecede(winner *fabric.Address) bool {
	return v.claim == claimContested && winner.GetClaimTime() >= v.claimedAt.Add(-maxSequenceSkew)
}

// isChallengedBy tolerates revisions that the rack has raised by 1 ns since the challenger read its version.
func (v *version) isChallengedBy(winner *fabric.Address) bool {
	offset := time.Duration(winner.Revision - v.revision)
	return winner.Sequence == v.sequence && offset > challengeOffset/2 && offset <= challengeOffset
}

// adopt takes the version of winner.
func (v *version) adopt(winner *fabric.Address) {
	if v.sequence, v.revision = winner.Sequence, winner.Revision; winner.Sequence >= v.abortedSequence {
		v.abortedSequence = 0
	}
}

// stepAbove raises the revision by offset, so that it still dates the same claim.
func (v *version) stepAbove(offset time.Duration, fabricTime fabric.Timestamp) {
	v.revision = cmp.Or(v.revision, min(fabric.Timestamp(v.sequence), fabricTime)).Add(offset)
}
