package replica

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// A peer's routes and its answers to markers wait behind the records that are in flight. So a recovering reflector
// requests only as many as it has shown to merge in windowTime (journal/restart-of-all-reflectors.md).
const (
	windowTime = 250 * time.Millisecond
	// The window starts at PullWindow over initialWindowDivisor.
	initialWindowDivisor = 8
	// A sample of the merge rate lasts at least rateSampleTime. Answers arrive in bursts, so a short one is not limited by the round trip.
	rateSampleTime = 20 * time.Millisecond
	// maxLoadDeferral counts from the start, and bounds the delay by a peer that replies to probes but answers no marker.
	maxLoadDeferral = 4 * time.Second
)

// pullWindow follows the highest merge rate so far.
type pullWindow struct {
	size int
	// mergedCost is the cost, as in pull.cost, of the answers that have arrived since sampledAt.
	mergedCost int
	sampledAt  fabric.Instant
	// isDeferralOver means that isLoadDeferred stays false.
	isDeferralOver bool
}

// update ends the sample if it is due. An empty one begins again.
func (w *pullWindow) update(now fabric.Instant) {
	if elapsed := now.Sub(w.sampledAt); elapsed >= rateSampleTime || w.mergedCost == 0 {
		w.size = max(w.size, int(time.Duration(w.mergedCost)*windowTime/max(elapsed, rateSampleTime)))
		w.mergedCost, w.sampledAt = 0, now
	}
}

// getPullWindow returns the number of records that may be in flight.
func (s *Server) getPullWindow() int {
	limit := s.config.Parameters.PullWindow
	if s.Tracker.HasRecovered() {
		return limit
	}
	if s.isLoadDeferred() {
		return 0
	}
	return min(limit, max(s.window.size, limit/initialWindowDivisor, 1))
}

// isLoadDeferred lets the first scoped round of an empty reflector precede the load of its backlogs. That round has the joins of the
// whole outage and needs every reflector and switch, which the load would keep busy.
func (s *Server) isLoadDeferred() bool {
	hasBacklog := func(p *Peer) bool { return p.backlog.count > 0 }
	return !s.window.isDeferralOver && slices.ContainsFunc(s.peers, hasBacklog) && slices.ContainsFunc(s.peers, (*Peer).awaitsScopedRound) && !s.Tracker.IsScopeBlocked()
}

// reviewLoadDeferral ends it for good if hasProvenScope. Until then each Advance reviews the requests, because any event may suspend it.
func (s *Server) reviewLoadDeferral(now fabric.Instant, hasProvenScope bool) {
	if w := &s.window; !w.isDeferralOver {
		w.isDeferralOver, s.hasRequests = hasProvenScope || s.Tracker.HasRecovered() || now.Sub(s.retention.startedAt) >= maxLoadDeferral, true
	}
}
