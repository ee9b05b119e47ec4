package recovery

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// When a partition heals, one reflector's replay has what each of many switches would send as copies. A copy that arrives first
// also counts as this reflector's own change, which goes to the whole mesh. So the switches wait for that replay
// (journal/returning-sessions.md). No round waits for it.

const (
	// replayTimeout bounds that wait, from a reflector's return. Its handshake and replay take four round trips.
	replayTimeout = 900 * time.Millisecond
	// contactDelay is the time by which a switch's new session may precede a reflector's answer to a probe.
	contactDelay = 100 * time.Millisecond
)

// AreCopiesDeferred reports whether the switch gets no marker, no request and no new copy epoch for now.
func (s *Source) AreCopiesDeferred() bool { return s.areCopiesDeferred }

// deferCopies follows the start and end of rounds.
func (t *Tracker) deferCopies(now fabric.Instant) {
	isUnflushed := func(s *Source) bool { return !s.IsFlushed() }
	isReturning := func(s *Source) bool {
		return isUnflushed(s) && !s.isAway && now.Sub(s.timing.returnedAt) < replayTimeout
	}
	hasReplayed := func(s *Source) bool { return s.IsFlushed() && now.Sub(s.sessionAt) < replayTimeout }
	mayDefer := len(t.rounds) == 0 && t.HasRecovered() && slices.ContainsFunc(t.reflectors, isUnflushed) && !slices.ContainsFunc(t.reflectors, hasReplayed)
	isReplayDue := mayDefer && slices.ContainsFunc(t.reflectors, isReturning)
	for _, s := range t.switches {
		s.areCopiesDeferred = mayDefer && s.hasSession && s.coveredAt >= t.completedAt && (isReplayDue || now.Sub(s.sessionAt) < contactDelay)
		t.isIdle = t.isIdle && !s.areCopiesDeferred
	}
}
