package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// A starting reflector cannot know what its disk lacks. Its table is complete once it has merged a
// complete one, or once it has merged every reflector's after each of them has ended its recovery.
// Until then it serves only after it has merged every table that it can reach, the switches' included.

// updateCompleteness runs while the reflector serves. storedByAll is the lowest published VerifiedAt.
func (r *Reflector) updateCompleteness(storedByAll fabric.Timestamp) {
	if !r.recovery.isComplete && storedByAll > 0 && r.isMeshSynchronized() {
		r.recovery.isComplete = true
		r.announceStatus()
	}
}

func (r *Reflector) isMeshSynchronized() bool {
	return len(r.mesh) == len(r.neighbors) && !slices.ContainsFunc(r.mesh, func(p *peer) bool { return !p.isSynchronized() || p.pull.isPostponed })
}

// updateCopyRequest asks the switches for other racks' addresses if no complete table is within reach.
// It waits for the peers to connect, which saves those uploads when one reflector restarts.
func (r *Reflector) updateCopyRequest(now fabric.Instant, hasPeersConnected bool) {
	maySupplyTable := func(p *peer) bool { return !p.isClosed && (!p.hasStatus || p.status.IsServing && p.status.IsComplete) }
	needsCopies := !r.recovery.isComplete && hasPeersConnected && r.recovery.acceptsCorrections(now) && !slices.ContainsFunc(r.mesh, maySupplyTable)
	if needsCopies != r.recovery.needsCopies {
		r.recovery.needsCopies = needsCopies
		r.announceStatus()
	}
}

func (r *Reflector) isAwaitingCopies() bool {
	return slices.ContainsFunc(r.clients, func(p *peer) bool {
		return p.pendingOfferCount > 0 && r.catchUp.mayAwait(p) || !p.isClosed && r.recovery.needsCopies && !p.hasSentCopies
	})
}

// isAwaitingSwitches holds back a starting reflector that reaches only some other starting ones. It would
// answer its first switch before any copy had arrived, so it waits for one, and then for the others.
// So does one whose disk may be older than a collection that only the switches have heard of.
func (r *Reflector) isAwaitingSwitches(now fabric.Instant, hasServingPeer bool) bool {
	c := &r.catchUp
	if c.hasServed || hasServingPeer || len(r.config.Switches) == 0 {
		return false
	}
	mayBeObsolete := r.addresses.liveCount > 0 && r.retention.VerifiedAt.Add(r.config.TombstoneRetention) < r.clock.Read(now)
	if len(r.clients) == 0 && (len(r.mesh) < len(r.neighbors) || mayBeObsolete) {
		c.switchlessAt = now
	}
	return c.switchlessAt > c.startedAt && (!r.isEveryoneConnected() && now.Sub(c.switchlessAt) < connectGrace || r.isAwaitingUploads())
}
