package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	// connectGrace is how long a catch-up waits for configured peers that have not connected. It
	// covers one dial timeout. Without a serving reflector the wait is twice as long.
	connectGrace = 700 * time.Millisecond
	// resumeGrace replaces connectGrace for a process that has served before. The deadlines of moves
	// and withdrawals apply to it, so it covers only one redial.
	resumeGrace = 200 * time.Millisecond
	// sourceGrace is how long a catch-up waits for a serving reflector whose session failed before its
	// table had been merged. The session may have failed only because of the load of that transfer. The
	// wait only adds a source: after it, the switches' tables are merged as for any unreachable reflector.
	sourceGrace = 4 * time.Second
	// staleRouteIntervals is the wait, in BFD intervals, after which routes are rejected.
	staleRouteIntervals = 8
)

// catchUp tracks whether the table may be served. A reflector cannot know that its disk is current,
// nor its memory after it was stalled or alone.
type catchUp struct {
	isServing  bool
	hasUploads bool
	hasServed  bool
	// isFetchingOffers means that offers are no longer held.
	isFetchingOffers bool
	// startedAt is the first Advance of this catch-up, then the arrival of its first peer.
	startedAt fabric.Instant
	hasPeer   bool
	// switchlessAt is the last time that a part of the mesh was the only contact.
	switchlessAt fabric.Instant
	// hasWholeTable means that a serving reflector's table has been merged.
	hasWholeTable      bool
	sourceAwaitedUntil fabric.Instant
	// stalledAt and meshLossAt are the last times that this process ran again after a stall, and
	// that it lost a reflector.
	stalledAt, meshLossAt fabric.Instant
	// stallStartedAt is the start of that stall, or of the first of several in close succession.
	stallStartedAt fabric.Instant
	// changes holds the first changes of this catch-up, for the peers that connect after them.
	changes []fabric.Address
}

func (c *catchUp) notePeer(now fabric.Instant) {
	if !c.hasPeer {
		c.hasPeer, c.startedAt = true, now
	}
}

// noteMeshLoss gives a reflector whose table has not been merged the time to connect again.
func (c *catchUp) noteMeshLoss(now fabric.Instant, p *peer) {
	if c.meshLossAt = now; p.status.IsServing {
		c.sourceAwaitedUntil = now.Add(sourceGrace)
	} else if !p.isSynchronized() {
		c.sourceAwaitedUntil = max(c.sourceAwaitedUntil, now.Add(connectGrace))
	}
}

func (c *catchUp) noteChange(record *fabric.Address) {
	if len(c.changes) < maxLazyRecords/2 {
		c.changes = append(c.changes, *record)
	}
}

// queueCatchUpChanges gives a new peer the moves that it would otherwise get only by comparing
// digests, after a grace period that an absent peer prolongs. The newest goes first, so that the
// peer applies no intermediate location.
func (r *Reflector) queueCatchUpChanges(p *peer) {
	p.queue.eager = slices.Clone(r.catchUp.changes)
	slices.Reverse(p.queue.eager)
}

// isMeshStarting reports whether this reflector has peers, and none of them serves.
func (r *Reflector) isMeshStarting() bool {
	return len(r.mesh) > 0 && !slices.ContainsFunc(r.mesh, func(p *peer) bool { return p.status.IsServing })
}

func (c *catchUp) noteLateness(now fabric.Instant, lateness, bfdInterval time.Duration) {
	if lateness >= (bfd.DetectMultiplier-1)*bfdInterval {
		if startedAt := now.Add(-lateness); startedAt.Sub(c.stalledAt) > bfd.DetectMultiplier*bfdInterval {
			c.stallStartedAt = startedAt
		}
		c.stalledAt = now
	}
}

// holdAfterStall withholds the topology from a new session until BFD has tested the sessions from
// before a stall. Their peers may have failed meanwhile, and would appear reachable again.
func (r *Reflector) holdAfterStall(now fabric.Instant, p *peer) {
	c := &r.catchUp
	c.noteLateness(now, r.stall.GetLateness(now)-r.feed.slack, r.config.BFDInterval)
	if until := c.stalledAt.Add((bfd.DetectMultiplier + 1) * r.config.BFDInterval); c.isServing && c.stalledAt != 0 && now < until {
		p.heldUntil = until
	}
}

// holdStalledSessions neither lists nor feeds the switches from before a long stall until BFD has
// tested them. They may have failed or been cut off meanwhile. The others have suspended their sessions.
func (r *Reflector) holdStalledSessions(now fabric.Instant) {
	c, interval := &r.catchUp, r.config.BFDInterval
	if c.stalledAt != now || now.Sub(c.stallStartedAt) < staleRouteIntervals*interval || node.IsSaturated(r.stall.Host, now) {
		return
	}
	for _, p := range r.clients {
		if p.EstablishedAt < now {
			p.heldUntil, r.topology.isLocalStale = now.Add((bfd.DetectMultiplier+1)*interval), true
		}
	}
}

// rejectStaleRoutes closes the session of a switch whose routes may have waited since it was cut off, and
// reports whether it did. The switch checks them again. The stream of a suspended session has waited since
// BFD last passed, and any stream during a stall that BFD has not tested since.
func (r *Reflector) rejectStaleRoutes(now fabric.Instant, p *peer, isBulk bool) bool {
	c, interval := &r.catchUp, r.config.BFDInterval
	c.noteLateness(now, r.stall.GetLateness(now)-r.feed.slack, interval)
	suspendedAt := p.GetSuspendedAt(now)
	isUntested := p.EstablishedAt < c.stalledAt && suspendedAt.Sub(c.stalledAt) <= (bfd.DetectMultiplier+1)*interval
	var wait time.Duration
	switch {
	case isUntested && p.IsSuspended():
		wait = now.Sub(min(c.stallStartedAt, suspendedAt))
	case isUntested:
		wait = c.stalledAt.Sub(c.stallStartedAt)
	case p.IsSuspended() && (!isBulk || !p.HasBeenUp()):
		// Without BFD the switch may not have noticed that only its own direction failed.
		wait = now.Sub(suspendedAt) + p.GetDetectionTime()
	}
	if p.interruption.wasCutOff {
		wait = max(wait, interruptionIntervals*interval)
	} else if p.neighbor != nil || wait < staleRouteIntervals*interval || node.IsSaturated(r.stall.Host, now) {
		return false
	}
	r.closePeer(now, p, p.Fail(bgp.CeaseReset, "routes may have waited for %v", wait))
	return true
}

func (r *Reflector) advanceCatchUp(now fabric.Instant) {
	c := &r.catchUp
	if c.startedAt == 0 {
		c.startedAt = now
		r.clock.AdvanceTo(now, r.disk.metadata.SavedAt)
	}
	isAlone := len(r.byEndpoint) == 0 && len(r.neighbors) > 0
	wasDropped := c.stalledAt != 0 && c.meshLossAt >= c.stalledAt.Add(-r.config.BFDInterval) && c.meshLossAt.Sub(c.stalledAt) < resumeGrace &&
		!slices.ContainsFunc(r.mesh, func(p *peer) bool { return !p.isClosed && p.pull.hasCompleted && p.status.IsServing })
	if c.isServing && (isAlone || wasDropped) {
		r.restartCatchUp(now, "lost contact with the mesh")
	}
	if c.isServing {
		r.updateCopyRequest(now, true)
		return
	}
	if isAlone {
		c.hasPeer = false
		return
	}
	hasServingPeer := slices.ContainsFunc(r.mesh, func(p *peer) bool { return c.mayAwait(p) && p.status.IsServing })
	isUndecided := r.updateHeldOffers(now)
	hasRackUploads := c.hasUploads || r.hasAllUploads(now, hasServingPeer)
	if r.updateCopyRequest(now, hasRackUploads || r.recovery.needsCopies); isUndecided || r.isAwaitingCopies() {
		return
	}
	// A peer that reaches no serving reflector pulls this table once, so it must first hold a serving peer's.
	isUnmerged := func(p *peer) bool { return !p.isClosed && !p.pull.hasCompleted && (!p.hasStatus || p.status.IsServing) }
	if !c.hasUploads && hasRackUploads && (c.hasServed || c.hasWholeTable || !slices.ContainsFunc(r.mesh, isUnmerged)) {
		c.hasUploads = true
		r.announceStatus()
	}
	isPending := func(p *peer) bool {
		isSource := p.status.IsServing || !p.hasStatus || !c.hasServed || !hasServingPeer && p.status.HasUploads
		return c.mayAwait(p) && isSource && !p.isSynchronized()
	}
	if !r.isAwaitingSwitches(now, hasServingPeer) && c.hasUploads && !slices.ContainsFunc(r.mesh, isPending) && (c.hasWholeTable || c.hasServed || now >= c.sourceAwaitedUntil) {
		c.isServing, c.changes, c.meshLossAt = true, nil, 0
		for _, p := range r.clients {
			p.heldOffers = nil
		}
		r.establishClock(now)
		r.updateClockError(false)
		r.announceStatus()
		r.logger.Info("caught up", "addresses", r.addresses.liveCount, "duration", now.Sub(c.startedAt))
		r.observer.ObserveServing(now, true)
	}
}

// mayAwait is false for a suspended peer of a process that has served, to which the deadlines of moves
// and withdrawals apply.
func (c *catchUp) mayAwait(p *peer) bool { return !p.isClosed && (!c.hasServed || !p.isAbsent) }

// hasAllUploads reports whether every peer that can be expected has connected, and every connected
// switch has sent its racks' addresses.
func (r *Reflector) hasAllUploads(now fabric.Instant, hasServingPeer bool) bool {
	grace := 2 * connectGrace
	if r.catchUp.hasServed {
		grace = resumeGrace
	} else if hasServingPeer {
		grace = connectGrace
	}
	return (r.isEveryoneConnected() || r.stall.HasElapsed(now, r.catchUp.startedAt.Add(grace))) && !r.isAwaitingUploads()
}

func (r *Reflector) isEveryoneConnected() bool {
	return len(r.config.Allow) == 0 && len(r.byEndpoint) == len(r.config.Mesh)+len(r.config.Switches)
}

func (r *Reflector) isAwaitingUploads() bool {
	return slices.ContainsFunc(r.clients, func(p *peer) bool { return r.catchUp.mayAwait(p) && !p.hasUploaded })
}

// restartCatchUp stops serving. Every session restarts, so a peer sees one catch-up per session.
func (r *Reflector) restartCatchUp(now fabric.Instant, reason string) {
	r.logger.Warn("catching up again", "reason", reason)
	if r.catchUp.isServing {
		r.observer.ObserveServing(now, false)
	}
	for _, p := range r.connections {
		if p.IsStarted() && !p.isClosed {
			r.closePeer(now, p, p.Fail(bgp.CeaseReset, "catching up again: %s", reason))
		}
	}
	r.recent.endReplays()
	r.catchUp = catchUp{startedAt: now, hasServed: r.catchUp.isServing || r.catchUp.hasServed}
}
