package recovery

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A suspended session keeps its stream and its markers, so for a round it is only a delay. A round that gets the answer of
// such a reflector needs neither another attempt nor another flush of the switches (journal/flapping-reflectors.md).

// meshState tells since when the switches may hold records that no reflector of the mesh has.
type meshState struct {
	// While the mesh is incomplete, a switch may get such records at any time.
	isComplete bool
	changedAt  fabric.Instant
}

// update reports whether changedAt has moved.
func (m *meshState) update(now fabric.Instant, isComplete, hasLostReflector bool) (hasChanged bool) {
	isComplete = isComplete && !hasLostReflector
	if hasChanged = hasLostReflector || isComplete != m.isComplete; hasChanged {
		m.isComplete, m.changedAt = isComplete, now
	}
	return hasChanged
}

// getSwitchFlushTime returns the instant after which a switch must answer a marker, for a round requested at requestedAt.
func (m meshState) getSwitchFlushTime(requestedAt fabric.Instant) fabric.Instant {
	if m.isComplete {
		return m.changedAt
	}
	return max(m.changedAt, requestedAt)
}

// updateMesh follows any change of a session. hasLostReflector means that one with a reflector is about to end, or to be excluded.
func (t *Tracker) updateMesh(now fabric.Instant, hasLostReflector bool) {
	t.workingMesh.update(now, !slices.ContainsFunc(t.reflectors, func(s *Source) bool { return !s.isConnected() }), hasLostReflector)
	if t.openMesh.update(now, !slices.ContainsFunc(t.reflectors, func(s *Source) bool { return !s.isOpen() }), hasLostReflector) {
		t.workingMesh.changedAt = now
	}
}

// repeatSwitchFlushes makes every round wait for another answer of each switch.
func (t *Tracker) repeatSwitchFlushes(now fabric.Instant) {
	t.workingMesh.changedAt, t.openMesh.changedAt = now, now
}

// isReachable reports whether r asks the reflector s and waits for its answer. A first suspension may be a failure, so r goes on
// without s. While s flaps in the same session, r outlasts its suspensions until it is skipped, or is silent and has answered.
func (t *Tracker) isReachable(s *Source, r *round) bool {
	isFlapping := !s.isFirstSuspension && s.timing.returnedAt > max(s.sessionAt, r.requestedAt.Add(-t.skipTimeout))
	return s.isConnected() || s.isOpen() && isFlapping && !s.isSkipped && (!s.isSilent || !r.hasAnswered(s))
}

// selectMesh returns openMesh if each suspended reflector answers for its own records in r.
func (t *Tracker) selectMesh(r *round) meshState {
	if slices.ContainsFunc(t.reflectors, func(s *Source) bool { return s.isOpen() && !r.isAsked(s) && !t.isReachable(s, r) }) {
		return t.workingMesh
	}
	return t.openMesh
}
