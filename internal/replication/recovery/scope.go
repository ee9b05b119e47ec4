package recovery

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A round over the whole table takes as long as the slowest reflector needs to load it. A scoped round proves the same
// for the few tenant segments that joins wait for. It skips no reflector, so its result needs no list of them.

// ScopeState is the state of a reflector's own scoped round. It has at most one.
type ScopeState uint8

// The states.
const (
	NoScope ScopeState = iota
	ScopePending
	ScopeProven
	// ScopeAbandoned follows the skipping of a reflector.
	ScopeAbandoned
)

// CanProveScope reports whether ProveScope may be called.
func (t *Tracker) CanProveScope() bool {
	return t.scopeState == NoScope && !slices.ContainsFunc(t.reflectors, func(s *Source) bool { return !s.hasSession || s.isSkipped })
}

// IsScopeBlocked reports whether a scoped round would wait for more than the answers of open sessions. On a busy host some of those are briefly silent.
func (t *Tracker) IsScopeBlocked() bool {
	isAbsent := func(s *Source) bool { return s.isSilent && !s.hasSession || s.isSkipped }
	return t.isHeld || t.lacksRequiredSwitch() || slices.ContainsFunc(t.reflectors, isAbsent) || slices.ContainsFunc(t.switches, isAbsent)
}

// ProveScope starts a round for the tenant segments of scope, which must not be empty.
func (t *Tracker) ProveScope(now fabric.Instant, scope []fabric.VNI) {
	t.rounds, t.scopeState, t.isIdle = append(t.rounds, &round{requestedAt: now, scope: scope}), ScopePending, false
}

// TakeScopeState returns the state of the last ProveScope, and a final one only once.
func (t *Tracker) TakeScopeState() ScopeState {
	state := t.scopeState
	if state != ScopePending {
		t.scopeState = NoScope
	}
	return state
}

// HasScopes reports whether any scoped round is open, of this reflector or of another.
func (t *Tracker) HasScopes() bool {
	return slices.ContainsFunc(t.rounds, func(r *round) bool { return r.scope != nil })
}

// abandonScope reports whether r is an own scoped round that cannot finish.
func (t *Tracker) abandonScope(r *round) bool {
	if r.scope == nil || r.kind != ownRound || !slices.ContainsFunc(t.reflectors, func(s *Source) bool { return s.isSkipped }) {
		return false
	}
	t.scopeState = ScopeAbandoned
	return true
}

// advanceScope reports whether every source has answered, and has no unmerged offer in the scope of r.
func (t *Tracker) advanceScope(r *round, awaitsReflector bool) bool {
	flushAt := r.mesh.getSwitchFlushTime(r.requestedAt)
	if awaitsReflector || slices.ContainsFunc(t.switches, func(s *Source) bool { return !s.isSkipped && s.offeredAt < flushAt }) {
		r.reconciledCount = 0
		return false
	}
	for ; r.reconciledCount < len(r.scope); r.reconciledCount++ {
		hasOffer := func(s *Source) bool {
			return !s.isSkipped && !s.channel.IsSegmentReconciled(r.scope[r.reconciledCount])
		}
		if r.findSwitch(t.switches, hasOffer) || slices.ContainsFunc(r.targets, func(asked target) bool { return hasOffer(asked.source) }) {
			return false
		}
	}
	return true
}
