package recovery

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Absence is what the owner's probes show of a source without a working session. The zero value is no evidence.
type Absence struct {
	// HasReplied means that a path exists, although no session works yet.
	HasReplied bool
	// IsSilent means that the latest probes are unanswered. The source is skipped if that lasts for Wait.
	IsSilent bool
	Wait     time.Duration
}

// IsSkipped reports whether the source has been silent for the whole timeout.
func (evidence Absence) IsSkipped() bool { return evidence.IsSilent && evidence.Wait == 0 }

// Progress is what a working session has contributed to a recovery. The owner bounds the wait for one that contributes nothing.
type Progress uint8

// The values.
const (
	// Transferring means that the peer's records are on their way, or have not been requested yet.
	Transferring Progress = iota
	// Unanswered means that the peer has not begun to answer.
	Unanswered
	// Delivered means that the session has delivered what the peer had, or that nothing is needed of it.
	Delivered
)

// GetProgress returns the progress of the session with s.
func (t *Tracker) GetProgress(s *Source) Progress {
	switch {
	case !s.isReflector && !t.NeedsCopies(s):
		return Delivered
	case slices.ContainsFunc(s.markers, func(sent *marker) bool { return sent.isDirect && sent.generation == 0 }):
		return Unanswered
	case s.IsFlushed():
		return Delivered
	}
	return Transferring
}

// absence is the state of a source's contact with this reflector.
type absence struct {
	isSilent, isSkipped bool
	// isAway means that nothing has been heard since the session stopped working.
	isAway bool
	// isFirstSuspension means that the present absence has followed tuning.PathHoldDown without any.
	isFirstSuspension bool
	// isExcluded means that the source counts as skipped whatever its probes and its session show.
	isExcluded bool
	timing     absenceTiming
}

type absenceTiming struct {
	// wait is that of the last Absence.
	wait time.Duration
	// skipAt is when the latest absence had, or would have, reached the timeout. returnedAt is the end of the latest.
	skipAt, returnedAt fabric.Instant
	// priorSkipAt is when the chains through this source that existed before returnedAt count as timed out for the own round.
	priorSkipAt fabric.Instant
}

// omissionTiming holds the wait for the sources that a returnRound has omitted. The own round has skipped them by this reflector's
// probes, while a switch may have reached them through the reflector that has returned.
type omissionTiming struct {
	// skipAt is when they count as skipped. limitAt, a timeout after the end of the last own round, bounds it.
	skipAt, limitAt fabric.Instant
}

// recordOmissions follows the end of the returnRound r. If the own round has covered every other source, nothing is left to wait for.
func (t *Tracker) recordOmissions(r *round) {
	isUncovered := func(s *Source) bool { return !s.isConnected() && s.coveredAt < r.requestedAt }
	if !slices.ContainsFunc(t.reflectors, isUncovered) && !slices.ContainsFunc(t.switches, isUncovered) {
		return
	}
	for _, asked := range r.targets {
		if timing, answered := &t.omissions, asked.marker; answered.wait > 0 {
			timing.skipAt = max(timing.skipAt, min(answered.acknowledgedAt.Add(answered.wait), timing.limitAt))
		}
	}
}

// GetReturnTime returns the instant since which each source has had a working session, or fabric.Never. It omits those that
// are out of reach as in HasFlushedSources.
func (t *Tracker) GetReturnTime() (returnedAt fabric.Instant) {
	for _, s := range slices.Concat(t.reflectors, t.switches) {
		if s.isConnected() {
			returnedAt = max(returnedAt, s.sessionAt, s.timing.returnedAt)
		} else if !s.isSkipped && (!s.isSilent || !t.HasRecovered()) {
			return fabric.Never
		}
	}
	return returnedAt
}

// SetAbsence records the evidence on s, unless its session works.
func (t *Tracker) SetAbsence(now fabric.Instant, s *Source, evidence Absence) {
	if s.isConnected() {
		return
	}
	if s.isExcluded {
		evidence = Absence{IsSilent: true}
	}
	isSkipped := evidence.IsSkipped()
	if isSkipped && !s.isSkipped {
		if t.skipCount++; s.isReflector && !t.HasRecovered() {
			// The switches that reach s may have got its records since their last flush.
			t.repeatSwitchFlushes(now)
		}
	}
	t.isIdle = t.isIdle && isSkipped == s.isSkipped && evidence.IsSilent == s.isSilent
	s.isSilent, s.isSkipped, s.timing.wait = evidence.IsSilent, isSkipped, evidence.Wait
	if evidence.HasReplied {
		t.recordReturn(now, s)
	} else if !s.isAway {
		s.isAway, s.timing.skipAt = true, now.Add(evidence.Wait)
	}
}

// SetExcluded records whether the bound on the wait for s has passed. An excluded source still gets direct
// markers, so its records are merged if it delivers them.
func (t *Tracker) SetExcluded(now fabric.Instant, s *Source, isExcluded bool) {
	if isExcluded == s.isExcluded {
		return
	}
	t.updateMesh(now, s.isReflector && s.isOpen())
	if s.isExcluded, t.isIdle = isExcluded, false; isExcluded {
		t.SetAbsence(now, s, Absence{})
	} else if s.isConnected() {
		t.recordReturn(now, s)
	}
}

// recordReturn follows any sign of a path to s.
func (t *Tracker) recordReturn(now fabric.Instant, s *Source) {
	if s.isExcluded {
		return
	}
	if s.isSilent, s.isSkipped = false, false; !s.isAway {
		return
	}
	s.isAway, s.isFirstSuspension, s.isTimedOut, t.isIdle = false, false, false, false
	if s.timing.returnedAt, s.timing.priorSkipAt = now, s.timing.skipAt; s.hasStandingAnswer() {
		s.timing.priorSkipAt = s.answer.skipAt
	}
	t.ReceiveRevocation(s)
}

// ReceiveRevocation records that the sources which s has omitted from its answers may be in reach again.
func (t *Tracker) ReceiveRevocation(s *Source) {
	if s.isRevoked, t.isIdle = s.isReflector, false; !s.isOmitted {
		return
	}
	for _, other := range slices.Concat(t.reflectors, t.switches) {
		if other.isOmitted = false; other.isReflector && other.hasSession {
			other.channel.RevokeAnswers()
		}
	}
}

// getSkipTime returns when the sources that the answer of s has omitted count as skipped, or zero if they do already.
// No chain led through s while it was away during r. So a source that s has not heard since its return needs only a third
// of the timeout there, and a reflector that restarts during a round does not start the timeout again.
func (t *Tracker) getSkipTime(r *round, s *Source, answered *marker) fabric.Instant {
	skipAt := answered.acknowledgedAt.Add(answered.wait)
	// The probes of s, and its answer, show the last contact later than it was.
	if slack := t.skipTimeout / 32; skipAt <= s.timing.returnedAt.Add(t.skipTimeout+slack) {
		// Before r, a chain may have led to s through others, and nobody has flushed its sources for that.
		priorSkipAt := max(s.timing.priorSkipAt, r.openedAt.Add(t.skipTimeout))
		skipAt = max(min(skipAt, priorSkipAt), skipAt.Add(-t.skipTimeout*2/3))
	}
	if skipAt <= answered.acknowledgedAt {
		return 0
	}
	return skipAt
}
