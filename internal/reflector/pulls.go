package reflector

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/wire"
)

const (
	// maxParallelPulls bounds the peers that may send the same differences at the same time.
	maxParallelPulls = 8
	repairInterval   = 30 * time.Second
	// When a partition heals, every reflector compares with every one of the other side, and the first pair
	// joins the sides. So a serving reflector spaces its comparisons by spacingPerAddress for each address. It
	// waits one spacing more for each reflector of its component with a lower ID, beyond promptRankCount.
	spacingPerAddress, maxPullSpacing = 50 * time.Nanosecond, 200 * time.Millisecond
	promptRankCount                   = 2
)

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
	hasReplayed  bool
	// queuedAt is when a serving reflector first found the comparison due, or zero.
	queuedAt fabric.Instant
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
	r.revokeVerification(status.DiscardedHorizon)
	r.checkHorizon(now, status.Retention.Horizon)
}

// startPulls pulls from serving reflectors, and then, during a catch-up, from the others.
// The first pull of a catch-up runs alone, because it leaves little for the rest to send. It returns the next deadline.
func (r *Reflector) startPulls(now fabric.Instant) fabric.Instant {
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
	var due []*peer
	for _, p := range r.mesh {
		isSource := p.status.IsServing || p.status.HasUploads && !isServingPeerPending && !r.catchUp.isServing
		switch {
		case p.pull.state == pullComparing || p.pull.state == pullReplaying && !r.catchUp.isServing:
			capacity--
		case p.pull.state != pullIdle || !p.pull.isNeeded || !isSource || r.isObsolete(p):
		case r.catchUp.isServing && p.needsReplay():
			// The replay has the changes whose deadline runs, so it waits for nothing.
			r.startPull(p)
		default:
			due = append(due, p)
		}
	}
	if r.catchUp.isServing {
		return r.startSpacedPull(now, due, capacity)
	}
	for _, p := range due[:max(0, min(len(due), capacity))] {
		r.startPull(p)
	}
	return fabric.Never
}

// startSpacedPull starts at most one of due: first those of other components, in the order of their IDs.
func (r *Reflector) startSpacedPull(now fabric.Instant, due []*peer, capacity int) fabric.Instant {
	if len(due) == 0 || capacity <= 0 || capacity < maxParallelPulls && node.IsSaturated(r.stall.Host, now) {
		return fabric.Never
	}
	getPriority := func(p *peer) uint64 {
		if fabric.ContainsSorted(r.topology.component, p.id) {
			return 1<<32 | uint64(p.id)
		}
		return uint64(p.id)
	}
	for _, p := range due {
		p.pull.queuedAt = cmp.Or(p.pull.queuedAt, now)
	}
	first := slices.MinFunc(due, func(left, right *peer) int { return cmp.Compare(getPriority(left), getPriority(right)) })
	spacing := min(time.Duration(r.addresses.liveCount)*spacingPerAddress, maxPullSpacing)
	rank := max(0, slices.Index(r.topology.component, r.config.RouterID)-promptRankCount)
	if startAt := max(r.nextPullAt, first.pull.queuedAt.Add(time.Duration(rank)*spacing)); now < startAt {
		return startAt
	}
	r.startPull(first)
	r.nextPullAt = now.Add(spacing)
	return r.nextPullAt
}

func (p *peer) needsReplay() bool {
	return !p.pull.hasCompleted && !p.pull.hasReplayed && p.neighbor.syncedUntil != 0
}

func (r *Reflector) startPull(p *peer) {
	p.pull.isNeeded, p.pull.isPostponed, p.pull.queuedAt, p.pull.status = false, false, 0, p.status
	if p.needsReplay() {
		p.pull.state = pullReplaying
		p.Send(&wire.Replay{Since: p.neighbor.syncedUntil})
		return
	}
	r.sendDigests(p)
}

func (r *Reflector) sendDigests(p *peer) {
	p.pull.state = pullComparing
	r.counters.Resyncs++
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
		if p.pull.hasReplayed = true; r.catchUp.isServing {
			p.pull.state, p.pull.isNeeded = pullIdle, true
		} else {
			r.sendDigests(p)
		}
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
