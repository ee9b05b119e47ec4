package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/wire"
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
	// maxParallelPulls bounds the peers that may send the same differences at the same time.
	maxParallelPulls = 8
	repairInterval   = 30 * time.Second
	// staleRouteIntervals is the wait, in BFD intervals, after which routes are rejected.
	staleRouteIntervals = 8
)

// catchUp tracks whether the table may be served. A reflector cannot know that its disk is current,
// nor its memory after it was stalled or alone.
type catchUp struct {
	isServing  bool
	hasUploads bool
	hasServed  bool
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

type pullState uint8

const (
	pullIdle pullState = iota
	pullReplaying
	pullComparing
)

// pull is the progress of merging a reflector's table into this one.
type pull struct {
	state        pullState
	isNeeded     bool
	hasCompleted bool
	// isPostponed is a pull that waits for the end of a catch-up in which every reflector takes part.
	isPostponed bool
	// status is the peer's at the start of the running or last pull.
	status wire.Status
}

func (r *Reflector) receiveStatus(now fabric.Instant, p *peer, status *wire.Status) {
	previous, wasObsolete := p.status, r.isObsolete(p)
	p.status, p.hasStatus = status.Clone(), true
	if status.HasUploads && !previous.HasUploads || wasObsolete && !r.isObsolete(p) {
		p.pull.isNeeded = true
	} else if status.IsServing && !previous.IsServing {
		// A peer that started with this reflector has merged the tables that this one merges.
		p.pull.isPostponed = true
	}
	r.checkHorizon(now, status.Retention.Horizon)
}

// startPulls pulls from serving reflectors, and then, during a catch-up, from the others.
// The first pull of a catch-up runs alone, because it leaves little for the rest to send.
func (r *Reflector) startPulls(now fabric.Instant) {
	if now >= r.nextRepairAt && len(r.mesh) > 0 {
		if r.repairCount++; r.nextRepairAt != 0 && !r.feed.isBusy {
			r.mesh[r.repairCount%len(r.mesh)].pull.isNeeded = true
		}
		r.nextRepairAt = now.Add(repairInterval + time.Duration(r.seed%uint64(repairInterval/4)))
	}
	capacity, isServingPeerPending := 1, false
	isStartingWithAll := !r.catchUp.isServing && !r.catchUp.hasServed && len(r.mesh) == len(r.neighbors) &&
		!slices.ContainsFunc(r.mesh, func(p *peer) bool { return p.isAbsent })
	for _, p := range r.mesh {
		if p.pull.isPostponed && !isStartingWithAll {
			p.pull.isNeeded, p.pull.isPostponed = true, false
		}
		// A serving peer may have been cut off from the switches whose uploads the others have.
		isServingPeerPending = isServingPeerPending || p.status.IsServing && (r.catchUp.hasServed || !p.pull.hasCompleted)
		if p.pull.hasCompleted || r.catchUp.isServing {
			capacity = maxParallelPulls
		}
	}
	for _, p := range r.mesh {
		if p.pull.state != pullIdle {
			capacity--
		}
	}
	for _, p := range r.mesh {
		isSource := p.status.IsServing || p.status.HasUploads && !isServingPeerPending && !r.catchUp.isServing
		if capacity > 0 && p.pull.isNeeded && p.pull.state == pullIdle && isSource && !r.isObsolete(p) {
			// After the first pull from a side of a partition, the others from it can wait for the host.
			if r.catchUp.isServing && capacity < maxParallelPulls && node.IsSaturated(r.stall.Host, now) {
				return
			}
			capacity--
			r.startPull(p)
		}
	}
}

func (r *Reflector) startPull(p *peer) {
	p.pull.isNeeded, p.pull.isPostponed, p.pull.status = false, false, p.status
	r.counters.Resyncs++
	if !p.pull.hasCompleted && p.neighbor.syncedUntil != 0 {
		p.pull.state = pullReplaying
		p.Send(&wire.Replay{Since: p.neighbor.syncedUntil})
		return
	}
	r.sendDigests(p)
}

func (r *Reflector) sendDigests(p *peer) {
	p.pull.state = pullComparing
	var request wire.Subscribe
	var digests []uint64
	for _, vni := range r.addresses.listVNIs() {
		if s, start := r.addresses.segments[vni], len(digests); !s.IsEmpty() {
			digests = s.AppendDigests(digests, wire.MaxDigestCount)
			request.Subscriptions = append(request.Subscriptions, wire.Subscription{VNI: vni, Digests: digests[start:], BindingDigests: s.Bindings.GetDigests()})
		}
	}
	p.Send(&request)
	p.Send(&wire.SubscribeAll{})
}

func (r *Reflector) continuePull(p *peer, signal wire.SignalKind) {
	switch {
	case signal == wire.ResyncRequired:
		p.pull.isNeeded = true
	case signal == wire.ReplayComplete && p.pull.state == pullReplaying:
		r.sendDigests(p)
	case signal == wire.SyncComplete && p.pull.state == pullComparing:
		p.pull.state, p.pull.hasCompleted, r.topology.isLocalStale = pullIdle, true, true
		r.catchUp.hasWholeTable = r.catchUp.hasWholeTable || p.pull.status.IsServing
		if p.pull.status.IsServing && p.pull.status.IsComplete && !r.recovery.isComplete {
			r.recovery.isComplete = true
			r.announceStatus()
		}
		r.inheritRetention(&p.pull.status)
	}
}

func (p *peer) isSynchronized() bool {
	return p.pull.hasCompleted && p.pull.state == pullIdle && !p.pull.isNeeded && !p.isAbsent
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
	hasRackUploads := c.hasUploads || r.hasAllUploads(now, hasServingPeer)
	if r.updateCopyRequest(now, hasRackUploads || r.recovery.needsCopies); r.isAwaitingCopies() {
		return
	}
	if !c.hasUploads && hasRackUploads {
		c.hasUploads = true
		r.announceStatus()
	}
	isPending := func(p *peer) bool {
		isSource := p.status.IsServing || !p.hasStatus || !c.hasServed || !hasServingPeer && p.status.HasUploads
		return c.mayAwait(p) && isSource && !p.isSynchronized()
	}
	if !r.isAwaitingSwitches(now, hasServingPeer) && c.hasUploads && !slices.ContainsFunc(r.mesh, isPending) && (c.hasWholeTable || c.hasServed || now >= c.sourceAwaitedUntil) {
		c.isServing, c.changes, c.meshLossAt = true, nil, 0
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
