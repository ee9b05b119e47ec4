package reflector

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// updateSuspension follows the suspension of p's session.
func (p *peer) updateSuspension(now fabric.Instant) {
	r := p.reflector
	if p.OwesResumption() {
		r.feed.isResumptionDue = true
	}
	if p.isAbsent == p.IsSuspended() {
		return
	}
	p.replica.SetSuspended(now, p.IsSuspended())
	if p.isAbsent, r.topology.isLocalStale = p.IsSuspended(), true; p.isAbsent {
		r.counters.Suspensions++
		r.logger.Info("session suspended", "peer", p.id)
		r.observer.ObserveDetection(now, node.Detection{Kind: node.SessionFailure, Peer: p.id})
	}
}

// answerResumptions sends the topology, which must be current, to the peers that wait to resume.
func (f *feed) answerResumptions(now fabric.Instant) {
	if !f.isResumptionDue {
		return
	}
	f.isResumptionDue = false
	for _, p := range f.reflector.connections {
		if !p.isClosed && p.OwesResumption() {
			f.flushPeer(now, p)
			p.SendResumption()
		}
	}
}
