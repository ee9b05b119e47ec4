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
		targets[index].markerID = t.sendMarker(now, targets[index].source, asked)
	}
	r.targets, r.skipCount = targets, t.skipCount
}

func (t *Tracker) sendMarker(now fabric.Instant, s *Source, asked []fabric.RouterID) (id uint64) {
	t.lastMarkerID++
	s.markers = append(s.markers, marker{id: t.lastMarkerID, sentAt: now, isDirect: len(asked) == 0 || !s.isReflector})
	s.channel.SendMarker(&wire.Marker{ID: t.lastMarkerID, Asked: asked})
	return t.lastMarkerID
}

func (t *Tracker) finishRound(r *round) {
	if r.requester != nil {
		r.requester.channel.AcknowledgeMarker(r.markerID)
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
