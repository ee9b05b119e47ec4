package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

// When all reflectors start together, fetching the switches' tables costs each of them several times its
// own. That adds nothing if every reflector and every switch is present, because each rack's switches then
// upload its addresses. So the offers wait until it is clear that some node is missing.

// loadTimePerAddress lengthens the wait for the other reflectors, which may still be reading their disks.
const loadTimePerAddress = 2 * time.Microsecond

// shouldHoldOffers is true in a first catch-up without a serving peer, until updateHeldOffers gives up.
func (r *Reflector) shouldHoldOffers() bool {
	c := &r.catchUp
	return !c.isServing && !c.hasServed && !c.isFetchingOffers && !slices.ContainsFunc(r.mesh, func(p *peer) bool { return p.status.IsServing && p.status.IsComplete })
}

// isSwitchMissing reports whether some switch is unconnected, or has shown no table by a working link.
func (r *Reflector) isSwitchMissing() bool {
	return len(r.config.Allow) > 0 || len(r.clients) != len(r.config.Switches) ||
		slices.ContainsFunc(r.clients, func(p *peer) bool { return p.isClosed || !p.hasWorkingLink })
}

// updateHeldOffers fetches the held offers if they are needed, and reports whether that is still undecided.
func (r *Reflector) updateHeldOffers(now fabric.Instant) (isUndecided bool) {
	c := &r.catchUp
	if isMissing := r.isSwitchMissing(); isMissing != r.recovery.isSwitchMissing {
		r.recovery.isSwitchMissing = isMissing
		r.announceStatus()
	}
	if !slices.ContainsFunc(r.clients, func(p *peer) bool { return len(p.heldOffers) > 0 }) {
		return false
	}
	if r.shouldHoldOffers() {
		if !r.recovery.isSwitchMissing && len(r.mesh) == len(r.neighbors) &&
			!slices.ContainsFunc(r.mesh, func(p *peer) bool { return p.isClosed || p.isAbsent || !p.hasStatus || p.status.NeedsCopies }) {
			return false
		}
		if !r.stall.HasElapsed(now, c.startedAt.Add(2*connectGrace+time.Duration(r.addresses.liveCount)*loadTimePerAddress)) {
			return true
		}
	}
	c.isFetchingOffers = true
	for _, p := range r.clients {
		if !p.isClosed {
			r.receiveOffers(now, p, p.heldOffers)
		}
		p.heldOffers = nil
	}
	return false
}
