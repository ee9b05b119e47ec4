package reflector

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// updateSuspension follows the suspension of p's session, and resumes it once p has the current topology.
func (r *Reflector) updateSuspension(now fabric.Instant, p *peer) {
	if p.OwesResumption() {
		if r.holdAfterStall(now, p); p.heldUntil == 0 {
			r.updateTopology(now)
			r.flushPeer(now, p)
			p.SendResumption()
		}
	}
	if p.isAbsent == p.IsSuspended() {
		return
	}
	if p.isAbsent, r.topology.isLocalStale = p.IsSuspended(), true; p.isAbsent {
		r.counters.Suspensions++
		r.logger.Info("session suspended", "peer", p.id)
		r.observer.ObserveDetection(now, node.Detection{Kind: node.SessionFailure, Peer: p.id})
	}
}
