package durability

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/replica"
)

const (
	// ClaimWindow bounds the claims that await a replica, and those of one group and of one Advance.
	// Without it a slow replica causes retries whose work makes this reflector slow in turn.
	ClaimWindow = 8192
	// Past these limits a peer gets no acknowledgement, and sends its routes again.
	maxWaiters = 1 << 16
	maxGroups  = 1 << 10
	maxClaims  = 1 << 16
	// maxRepeatedRefusals bounds the refusals of a group beyond one per reflector.
	maxRepeatedRefusals = 16
	// maxOverdueCount requests span over a minute of timeouts.
	maxOverdueCount = 8
	// nearRoundTripMargin is about one commit interval, below which the choice of a replica gains little.
	nearRoundTripMargin = 50 * time.Millisecond
)

// Disk tells which changes are durable. A Writer is one.
type Disk interface {
	AddBarrier() Position
	IsStored(position Position) bool
}

// Session is a reflector's session with a switch or another reflector.
type Session interface {
	comparable
	replica.Transport
	// GetBarrierState returns the same object for the life of the session.
	GetBarrierState() *BarrierState
	GetReplica() *replica.Peer
	GetSessionStatus() SessionStatus
}

// SessionStatus describes a Session now.
type SessionStatus struct {
	IsReflector, IsClosed, IsSuspended bool
	// IsLocal means that the peer is in this reflector's site.
	IsLocal bool
	// RoundTrip is that to a reflector, or zero if it is unknown.
	RoundTrip time.Duration
	// DiskFailedAt is since when a reflector cannot commit, or zero.
	DiskFailedAt fabric.Instant
}

// BarrierState is the part of Barriers that belongs to one session.
type BarrierState struct {
	// claims holds the keys advertised since the last Barrier, and sequences their numbers.
	claims           []fabric.Key
	sequences        []fabric.Sequence
	hasRefusedRoutes bool
	// confirmedAt is a reflector's last BarrierAck.
	confirmedAt fabric.Instant
}

// BarrierConfig holds what is constant for Barriers.
type BarrierConfig struct {
	Disk       Disk
	Observer   node.Observer
	Parameters *tuning.Parameters
	// Seed spreads the reflectors' choices of a replica.
	Seed uint64
}

// Barriers holds the Barrier messages that have not been answered.
type Barriers[S Session] struct {
	config BarrierConfig
	// fromMesh holds those of reflectors, which ask only for the local disk, by ascending position.
	fromMesh []waiter[S]
	// open holds those of switches until they form a group, which shares one request to a replica.
	open        []waiter[S]
	groups      []group[S]
	lastID      uint64
	nextGroupAt fabric.Instant
}

// NewBarriers returns an empty set.
func NewBarriers[S Session](config BarrierConfig) *Barriers[S] { return &Barriers[S]{config: config} }

// CountPending returns the number of groups of switches' barriers, and of reflectors' barriers, that wait.
func (b *Barriers[S]) CountPending() int { return len(b.groups) + len(b.fromMesh) }

type waiter[S Session] struct {
	peer S
	id   uint64
	// position is that at which the local disk has everything before the Barrier.
	position Position
	claims   []fabric.Key
	// sequences has the number of each claim.
	sequences []fabric.Sequence
	// quarantined holds the tenant segments of peer that this reflector ignores.
	quarantined []fabric.VNI
}

type group[S Session] struct {
	waiters    []waiter[S]
	claimCount int
	// replica was asked with the Barrier replicaID, unless that is zero.
	replica      S
	replicaID    uint64
	askedAt      fabric.Instant
	attemptCount int
	refusalCount int
	// asked holds the reflectors that have been asked since each candidate last was.
	asked []S
	// overdue holds the latest unanswered requests before the one of replicaID. While every replica falls further behind, only they are answered.
	overdue      []request[S]
	isReplicated bool
	// excluded holds the tenant segments of the claims that each of the partialCount replicas that have answered ignores.
	excluded     []fabric.VNI
	partialCount int
}

// recordAnswer follows an acknowledgement of a replica, which has stored the claims outside excluded.
func (g *group[S]) recordAnswer(excluded []fabric.VNI) {
	g.excluded = slices.DeleteFunc(slices.Clone(excluded), func(vni fabric.VNI) bool {
		return g.partialCount > 0 && !slices.Contains(g.excluded, vni) || !slices.ContainsFunc(g.waiters, func(w waiter[S]) bool {
			return slices.ContainsFunc(w.claims, func(key fabric.Key) bool { return key.VNI == vni })
		})
	})
	g.isReplicated, g.replicaID, g.partialCount = len(g.excluded) == 0, 0, g.partialCount+1
}

type request[S Session] struct {
	replica S
	id      uint64
}

// AddClaim follows a route that the next Barrier is about.
func (state *BarrierState) AddClaim(route *fabric.Address) {
	if len(state.claims) < maxClaims {
		state.claims, state.sequences = append(state.claims, route.Key), append(state.sequences, route.Sequence)
	}
}

// RefuseRoutes makes the answer to the next Barrier a refusal.
func (state *BarrierState) RefuseRoutes() { state.hasRefusedRoutes = true }

// ReceiveBarrier takes the Barrier id of p.
func (b *Barriers[S]) ReceiveBarrier(p S, id uint64) {
	state, isReflector := p.GetBarrierState(), p.GetSessionStatus().IsReflector
	w := waiter[S]{peer: p, id: id, position: b.config.Disk.AddBarrier(), claims: state.claims, sequences: state.sequences}
	isRefused := p.GetReplica().TakeDropped() || state.hasRefusedRoutes
	state.claims, state.sequences, state.hasRefusedRoutes = nil, nil, false
	switch w.quarantined = p.GetReplica().TakeQuarantined(); {
	case len(w.quarantined) > 0 && !isReflector && (isRefused || len(w.claims) == 0):
		// A switch repeats a refused batch at once. Without an answer it backs off, and tries its other reflectors.
	case isRefused:
		p.Send(&wire.BarrierAck{ID: id, IsRefused: true})
	case !isReflector && len(b.open) < maxWaiters && len(w.claims) < maxClaims:
		b.open = append(b.open, w)
	case isReflector && len(b.fromMesh) < maxWaiters:
		b.fromMesh = append(b.fromMesh, w)
	}
}

// ReceiveAcknowledgement takes the BarrierAck of the reflector p.
func (b *Barriers[S]) ReceiveAcknowledgement(now fabric.Instant, p S, ack *wire.BarrierAck) {
	p.GetBarrierState().confirmedAt = now
	for index := range b.groups {
		g := &b.groups[index]
		if isLatest := g.replica == p && g.replicaID == ack.ID; isLatest && ack.IsRefused {
			g.replicaID, g.refusalCount = 0, g.refusalCount+1
		} else if !ack.IsRefused && (isLatest || slices.Contains(g.overdue, request[S]{p, ack.ID})) {
			g.recordAnswer(ack.ExcludedVNIs)
		}
	}
}

// Answer acknowledges a switch's routes once this disk and another reflector's hold them,
// or this disk alone if no reflector is connected, or each connected one is skipped or cannot commit. It returns now if work remains.
// mesh holds the open sessions with reflectors. isServing means that this one has recovered.
func (b *Barriers[S]) Answer(now fabric.Instant, mesh []S, isServing bool, recoveryTimeout time.Duration) fabric.Instant {
	for ; len(b.fromMesh) > 0 && b.config.Disk.IsStored(b.fromMesh[0].position); b.fromMesh = b.fromMesh[1:] {
		b.fromMesh[0].peer.Send(&wire.BarrierAck{ID: b.fromMesh[0].id, ExcludedVNIs: b.fromMesh[0].quarantined})
	}
	if len(b.open) > 0 && (len(b.groups) == 0 || now >= b.nextGroupAt) {
		b.closeGroups()
		b.nextGroupAt = now.Add(b.config.Parameters.BarrierInterval)
	}
	deadline, replicatingCount, acknowledgedCount := fabric.Never, 0, 0
	// The session with a paused process stays open. A failing disk is awaited for as long as a silent reflector.
	hasReplica := slices.ContainsFunc(mesh, func(p S) bool {
		failedAt := p.GetSessionStatus().DiskFailedAt
		return !p.GetReplica().IsSkipped() && (failedAt == 0 || now.Sub(failedAt) < recoveryTimeout)
	})
	for index := range b.groups {
		g := &b.groups[index]
		switch {
		case g.refusalCount > len(mesh)+maxRepeatedRefusals:
			// A refusal may last. The switches send the routes again, with a backoff.
			g.waiters = nil
		case !g.isReplicated && hasReplica && g.partialCount < len(mesh):
			if replicatingCount < ClaimWindow {
				replicatingCount += g.claimCount
				b.replicate(now, g, mesh)
			}
		case !isServing || !b.config.Disk.IsStored(g.waiters[len(g.waiters)-1].position):
		case acknowledgedCount >= ClaimWindow:
			deadline = now
		default:
			for _, w := range g.waiters {
				b.acknowledge(now, w, slices.Concat(w.quarantined, g.excluded))
			}
			g.waiters, acknowledgedCount = nil, acknowledgedCount+g.claimCount
		}
	}
	b.groups = slices.DeleteFunc(b.groups, func(g group[S]) bool { return g.waiters == nil })
	if len(b.groups) == 0 && len(b.open) > 0 {
		return now
	}
	return deadline
}

// closeGroups moves the open waiters into groups.
func (b *Barriers[S]) closeGroups() {
	var next group[S]
	for index, w := range b.open {
		next.waiters, next.claimCount = append(next.waiters, w), next.claimCount+len(w.claims)
		if next.claimCount >= ClaimWindow/2 || index == len(b.open)-1 {
			b.groups, next = append(b.groups, next), group[S]{}
		}
	}
	b.groups, b.open = slices.Delete(b.groups, 0, max(0, len(b.groups)-maxGroups)), nil
}

// acknowledge first sends the records that won.
func (b *Barriers[S]) acknowledge(now fabric.Instant, w waiter[S], excluded []fabric.VNI) {
	if w.peer.GetSessionStatus().IsClosed {
		return
	}
	index := 0
	for _, record := range w.peer.GetReplica().SendRecords(w.claims) {
		// The records are in the order of the claims. One that came after the Barrier may not be stored yet.
		index += slices.Index(w.claims[index:], record.Key) + 1
		if !record.IsWithdrawn() && record.Sequence == w.sequences[index-1] && w.peer.GetReplica().Racks.Contains(record.Rack) && !slices.Contains(excluded, record.VNI) {
			b.config.Observer.ObserveAcknowledgement(now, record.Key, record.Rack)
		}
	}
	w.peer.Send(&wire.BarrierAck{ID: w.id, ExcludedVNIs: excluded})
}

// sortByDistance moves the reflectors to the front that are about as near as the nearest, and otherwise keeps the order.
// ClaimWindow permits one window per round trip, so a distant replica limits the rate of acknowledgements.
func sortByDistance[S Session](reflectors []S) []S {
	shortest := tuning.MaxRoundTrip
	for _, p := range reflectors {
		shortest = min(shortest, cmp.Or(p.GetSessionStatus().RoundTrip, shortest))
	}
	var near, distant []S
	for _, p := range reflectors {
		if p.GetSessionStatus().RoundTrip <= shortest+nearRoundTripMargin {
			near = append(near, p)
		} else {
			distant = append(distant, p)
		}
	}
	return append(near, distant...)
}

// replicate asks a reflector to store g's routes, unless one has been asked recently or is working
// through earlier groups. It tries the other sites first, the nearest before the rest, and last a reflector that is silent or cannot commit.
func (b *Barriers[S]) replicate(now fabric.Instant, g *group[S], mesh []S) {
	isUsable := func(p S) bool {
		status := p.GetSessionStatus()
		return !status.IsSuspended && status.DiskFailedAt == 0 && !p.GetReplica().IsSkipped()
	}
	var remote, local, unusable []S
	isAwaited := g.replicaID != 0 && !g.replica.GetSessionStatus().IsClosed &&
		now.Sub(max(g.askedAt, g.replica.GetBarrierState().confirmedAt)) < b.config.Parameters.ReplicaTimeout<<min(g.attemptCount-1, 4)
	if isAwaited && (isUsable(g.replica) || !slices.ContainsFunc(mesh, isUsable)) {
		return
	}
	for index := range mesh {
		switch p := mesh[(index+int(b.config.Seed%uint64(len(mesh))))%len(mesh)]; {
		case !p.GetReplica().IsIntroduced():
		case !isUsable(p):
			unusable = append(unusable, p)
		case p.GetSessionStatus().IsLocal:
			local = append(local, p)
		default:
			remote = append(remote, p)
		}
	}
	candidates := slices.Concat(sortByDistance(remote), local)
	if len(candidates) == 0 && !isAwaited {
		candidates = unusable
	}
	if len(candidates) == 0 {
		return
	}
	if g.replicaID != 0 {
		g.overdue = append(g.overdue[max(0, len(g.overdue)+1-maxOverdueCount):], request[S]{g.replica, g.replicaID})
	}
	b.lastID++
	index := slices.IndexFunc(candidates, func(p S) bool { return !slices.Contains(g.asked, p) })
	if index < 0 {
		index, g.asked = 0, nil
	}
	g.replica, g.replicaID, g.askedAt = candidates[index], b.lastID, now
	g.attemptCount, g.asked = g.attemptCount+1, append(g.asked, g.replica)
	var claims []fabric.Key
	for _, w := range g.waiters {
		if !w.peer.GetSessionStatus().IsClosed {
			claims = append(claims, w.claims...)
		}
	}
	g.replica.GetReplica().SendRecords(claims)
	g.replica.Send(&wire.Barrier{ID: g.replicaID})
}
