package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/recovery"
)

// A move that needs a join does not wait for the whole table. The joins that have arrived share one scoped round.

// advanceScope releases the joins whose round has ended, and starts the next round.
func (s *Server) advanceScope(now fabric.Instant) (hasStarted bool) {
	state := s.Tracker.TakeScopeState()
	switch s.reviewLoadDeferral(now, state == recovery.ScopeProven); state {
	case recovery.ScopeProven:
		s.moveScopedJoins(provenJoinPriority)
	case recovery.ScopeAbandoned:
		s.moveScopedJoins(shortJoinPriority)
	case recovery.NoScope, recovery.ScopePending:
	}
	if len(s.urgent) > 0 && !s.Tracker.HasScopes() {
		for _, segment := range s.urgent {
			segment.isUrgent = false
		}
		s.urgent = nil
	}
	if !s.hasWaitingJoins || !s.Tracker.CanProveScope() {
		return false
	}
	scope := s.collectScope()
	if len(scope) > 0 {
		s.prioritizeScope(scope)
		s.Tracker.ProveScope(now, scope)
	}
	return len(scope) > 0
}

// awaitsScopedRound reports whether the switch has a join that is in a scoped round, or will be in the next.
func (p *Peer) awaitsScopedRound() bool {
	return !p.isReflector && !p.readiness.IsComplete && len(p.transfers[shortJoinPriority])+len(p.transfers[scopedJoinPriority]) > 0
}

func (s *Server) moveScopedJoins(to priority) {
	for _, p := range s.peers {
		if scoped := p.transfers[scopedJoinPriority]; len(scoped) > 0 {
			p.transfers[to], p.transfers[scopedJoinPriority], s.hasWaitingJoins = append(p.transfers[to], scoped...), nil, true
		}
	}
}

// collectScope moves the short joins that wait for a complete table to scopedJoinPriority, and returns their tenant segments.
func (s *Server) collectScope() (scope []fabric.VNI) {
	s.hasWaitingJoins = false
	for _, p := range s.peers {
		queue := &p.transfers[shortJoinPriority]
		if p.isReflector || p.readiness.IsComplete || len(*queue) == 0 {
			continue
		}
		count := min(len(*queue), wire.MaxScopeLength-len(scope))
		for _, waiting := range (*queue)[:count] {
			// An answer that has begun starts again.
			scope, p.transfers[scopedJoinPriority] = append(scope, waiting.vni), append(p.transfers[scopedJoinPriority], transfer{vni: waiting.vni})
		}
		*queue = (*queue)[count:]
		s.hasWaitingJoins = s.hasWaitingJoins || len(*queue) > 0
	}
	slices.Sort(scope)
	return slices.Compact(scope)
}

// prioritizeScope makes the requests for the tenant segments of scope independent of credit.
func (s *Server) prioritizeScope(scope []fabric.VNI) {
	for _, vni := range scope {
		segment := s.getOrCreate(vni)
		if segment.isUrgent {
			continue
		}
		segment.isUrgent, s.urgent, s.hasRequests = true, append(s.urgent, &segment.Table), true
		for _, p := range s.peers {
			if pulled, isPulling := p.pulls[vni]; isPulling && pulled.sent == noRequest {
				p.enqueuePull(&segment.Table, vni)
			}
			if !p.isReflector {
				p.promoteOffers(vni)
			}
		}
	}
}

func (p *Peer) offerScope(scope []fabric.VNI) {
	var offer wire.Offer
	for _, vni := range scope {
		if segment := p.server.segments.Get(vni); segment != nil && !segment.IsEmpty() {
			offer.Segments = append(offer.Segments, segment.summarize())
		}
	}
	if len(offer.Segments) > 0 {
		p.transport.Send(&offer)
	}
}

// IsSegmentReconciled implements recovery.Channel.
func (p *Peer) IsSegmentReconciled(vni fabric.VNI) bool {
	_, isPulling := p.pulls[vni]
	return !isPulling && !p.isDelegated(vni)
}

// requestScopes gives the tenant segments of the scoped rounds to the peers that owe no answer. A peer answers in order, so
// at any other they would wait for a large table.
func (s *Server) requestScopes() {
	// The first peers take the credit for the other pulls.
	for _, p := range slices.Backward(s.peers) {
		if len(p.urgentQueue) > 0 && p.outstandingCost == 0 && p.hasRequests() {
			p.requestPulls(0)
		}
	}
}
