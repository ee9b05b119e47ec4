package recovery

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A recovering reflector can flush its switches only after it has loaded the table. Every round of the mesh would wait for that,
// and with it each switch that starts meanwhile. So it leaves a switch to a serving reflector that the same marker lists as asked.
// If that one loses the switch first, its answer is partial or missing, and the origin of the round starts another attempt.

// Delegates tells which switches another reflector can flush.
type Delegates interface {
	// CanFlush reports whether reflector serves, and has heard edge too lately to have skipped it.
	CanFlush(reflector, edge fabric.RouterID) bool
}

// SetDelegates lets the forwarded rounds leave switches to other reflectors until the first own round has ended.
func (t *Tracker) SetDelegates(delegates Delegates) { t.delegates = delegates }

// isDelegated reports whether another reflector flushes the switch s for the forwarded round r. A round from before the last
// change of the mesh may list a reflector as asked that has answered while s was out of its reach.
func (t *Tracker) isDelegated(s *Source, r *round) bool {
	if t.delegates == nil || t.HasRecovered() || !r.mesh.isComplete || r.requestedAt <= r.mesh.changedAt {
		return false
	}
	return slices.ContainsFunc(t.reflectors, func(other *Source) bool { return r.isAsked(other) && t.delegates.CanFlush(other.id, s.id) })
}

// awaitsSwitch reports whether the forwarded round r lacks some switch.
func (t *Tracker) awaitsSwitch(r *round) bool {
	return r.findSwitch(t.switches, func(s *Source) bool { return !t.isFlushed(s, r) && !s.isSilent && !t.isDelegated(s, r) })
}
