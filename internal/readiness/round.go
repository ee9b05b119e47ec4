package readiness

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// round flushes every source that this reflector is responsible for. Each marker lists the reflectors that
// are asked already, so in a full mesh nobody forwards one, and along any chain the list grows: no cycle waits.
type round struct {
	requestedAt fabric.Instant
	// requester is nil for this reflector's own round. markerID and asked are from its marker.
	requester *Source
	markerID  uint64
	asked     []fabric.RouterID
	// targets holds the reflectors of the current attempt. The other ones rely on their being asked, so the
	// round starts again whenever one is skipped, returns or loses its session.
	targets []target
	// skipCount is the tracker's at the start of the attempt.
	skipCount uint64
	// scope is nil for the whole table. Its first reconciledCount tenant segments have no offer left.
	scope           []fabric.VNI
	reconciledCount int
}

type target struct {
	source   *Source
	session  uint64
	markerID uint64
}

// advanceRound reports whether r is finished.
func (t *Tracker) advanceRound(now fabric.Instant, r *round) bool {
	var reachable []target
	for _, s := range t.reflectors {
		switch {
		case s.isSkipped || fabric.ContainsSorted(r.asked, s.id):
		case !s.hasSession:
			return false
		default:
			reachable = append(reachable, target{source: s, session: s.session})
		}
	}
	if r.skipCount != t.skipCount || !slices.EqualFunc(reachable, r.targets, func(left, right target) bool { return left.source == right.source && left.session == right.session }) {
		t.startAttempt(now, r, reachable)
	}
	isPending := func(asked target) bool { return asked.source.hasMarker(asked.markerID) }
	if r.scope != nil {
		return t.advanceScope(r, slices.ContainsFunc(r.targets, isPending))
	}
	isAwaited := func(s *Source) bool { return !s.isSkipped && s.flushedAt < t.getSwitchFlushTime(r.requestedAt) }
	return !slices.ContainsFunc(r.targets, isPending) && !slices.ContainsFunc(t.switches, isAwaited)
}

func (t *Tracker) startAttempt(now fabric.Instant, r *round, targets []target) {
	asked := append(slices.Clone(r.asked), t.self)
	for _, next := range targets {
		asked = append(asked, next.source.id)
	}
	slices.Sort(asked)
	asked = slices.Compact(asked)
	for index := range targets {
		targets[index].markerID = t.sendMarker(now, targets[index].source, wire.Marker{Asked: asked, Scope: r.scope})
	}
	r.targets, r.skipCount = targets, t.skipCount
}

func (t *Tracker) sendMarker(now fabric.Instant, s *Source, sent wire.Marker) (id uint64) {
	t.lastMarkerID++
	sent.ID = t.lastMarkerID
	s.markers = append(s.markers, marker{id: sent.ID, sentAt: now, isDirect: len(sent.Asked) == 0 || !s.isReflector, isScoped: sent.Scope != nil})
	s.channel.SendMarker(&sent)
	return sent.ID
}

func (t *Tracker) finishRound(r *round) {
	if r.requester != nil {
		r.requester.channel.AcknowledgeMarker(r.markerID, r.scope)
		return
	}
	if r.scope != nil {
		t.scopeState = ScopeProven
		return
	}
	t.completedAt = r.requestedAt
	for _, answered := range r.targets {
		answered.source.coveredAt = r.requestedAt
	}
	for _, s := range t.switches {
		if !s.isSkipped || !t.NeedsCopies(s) {
			s.coveredAt = max(s.coveredAt, r.requestedAt)
		}
	}
}
