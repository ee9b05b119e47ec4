package recovery

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// Channel is the replication stream of one Source.
type Channel interface {
	// SendMarker sends marker behind everything that the peer must know to answer it.
	SendMarker(marker *wire.Marker)
	// AcknowledgeMarker sends or offers everything that the peer lacks within scope, and then acknowledgement.
	AcknowledgeMarker(acknowledgement *wire.MarkerAck, scope []fabric.VNI)
	// HasSpentOutputBudget reports whether AcknowledgeMarker should wait for the next Advance, which is then due at once.
	HasSpentOutputBudget() bool
	// RevokeAnswers sends a Revocation.
	RevokeAnswers()
	// IsSegmentReconciled reports whether everything that the peer has offered of vni is merged.
	IsSegmentReconciled(vni fabric.VNI) bool
	// IsReconciledUpTo reports whether everything that the peer offered before the MarkerAck of generation is merged.
	IsReconciledUpTo(generation uint64) bool
}

// Source is a configured reflector or switch, which may hold records that this reflector lacks.
type Source struct {
	id          fabric.RouterID
	channel     Channel
	isReflector bool
	// session counts the sessions, of which the last is open if hasSession.
	session                 uint64
	hasSession, isSuspended bool
	sessionAt               fabric.Instant
	absence
	// isOmitted means that an answer of this reflector has omitted the source, or some that are behind it.
	isOmitted bool
	// answer is a reflector's latest in the own round. isRevoked means that its omitted sources may have returned since.
	answer    answer
	isRevoked bool
	// isTimedOut means that the last own round ended with a partial answer of this reflector, which has been away since.
	isTimedOut bool
	// flushedAt is the sending of the latest marker that has taken effect: the table has all that the source had then.
	flushedAt fabric.Instant
	// offeredAt is the same for a switch's marker that is acknowledged: all that it had then is merged or offered.
	offeredAt fabric.Instant
	// coveredAt is flushedAt for a switch, or the start of a later round for which it needed no marker. For a
	// reflector it is the start of the latest own round that it has answered: a direct marker omits its sources.
	coveredAt fabric.Instant
	// flushDueAt is the last instant of FlushSource.
	flushDueAt fabric.Instant
	// isMarkerRequested follows RequestMarker, until the session ends.
	isMarkerRequested bool
	// areCopiesDeferred is from the last Advance.
	areCopiesDeferred bool
	// markers holds those of this session that have not taken effect.
	markers []*marker
}

type answer struct {
	isValid, isPartial bool
	// skipAt is when the omitted sources count as skipped, or zero if they did on arrival.
	skipAt fabric.Instant
}

type marker struct {
	id     uint64
	sentAt fabric.Instant
	// isDirect means that the source flushes no source of its own.
	isDirect bool
	// isScoped means that the answer describes only some tenant segments.
	isScoped bool
	// generation is the channel's number of the MarkerAck, or zero before it.
	generation uint64
	// isAborted, isPartial and wait are from the MarkerAck, which arrived at acknowledgedAt.
	isAborted, isPartial bool
	wait                 time.Duration
	acknowledgedAt       fabric.Instant
	hasEffect            bool
}

// GetID returns the router ID.
func (s *Source) GetID() fabric.RouterID { return s.id }

// IsFirstSession reports whether no session with s has closed yet.
func (s *Source) IsFirstSession() bool { return s.hasSession && s.session == 1 }

// IsFlushed reports whether a marker of the open session has taken effect.
func (s *Source) IsFlushed() bool { return s.hasSession && s.flushedAt >= s.sessionAt }

// IsFlushedSince reports whether a marker that was sent at since or later has taken effect.
func (s *Source) IsFlushedSince(since fabric.Instant) bool { return s.flushedAt >= since }

// FlushSource makes IsFlushedSince(now) become true for the reflector s, if it stays connected.
func (t *Tracker) FlushSource(now fabric.Instant, s *Source) { s.flushDueAt, t.isIdle = now, false }

// HasEverBeenFlushed reports whether a marker of any session has returned since the table was last lost.
func (s *Source) HasEverBeenFlushed() bool { return s.flushedAt != 0 }

func (s *Source) isOpen() bool { return s.hasSession && !s.isExcluded }

func (s *Source) isConnected() bool { return s.isOpen() && !s.isSuspended }

// IsSkipped reports whether s has been silent for the whole timeout, or is excluded.
func (s *Source) IsSkipped() bool { return s.isSkipped }

// hasStandingAnswer reports whether the answer of s holds even if s fails.
func (s *Source) hasStandingAnswer() bool {
	return s.answer.isValid && (!s.answer.isPartial || !s.isRevoked)
}

// applyAcknowledgements puts the acknowledged markers into effect, once the offers before them are merged.
func (s *Source) applyAcknowledgements() {
	s.markers = slices.DeleteFunc(s.markers, func(sent *marker) bool {
		if sent.generation == 0 || sent.isScoped {
			sent.hasEffect = sent.generation != 0
			return sent.hasEffect
		}
		if s.offeredAt = max(s.offeredAt, sent.sentAt); !s.channel.IsReconciledUpTo(sent.generation) {
			return false
		}
		if s.flushedAt = max(s.flushedAt, sent.sentAt); !s.isReflector {
			s.coveredAt = max(s.coveredAt, sent.sentAt)
		}
		sent.hasEffect = true
		return true
	})
}
