package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

const (
	// groupInterval is the least time between two requests to a replica.
	groupInterval = 20 * time.Millisecond
	// replicaTimeout is how long a group waits for one reflector before it asks the next.
	replicaTimeout = time.Second
	// Past these limits a peer gets no acknowledgement, and sends its routes again.
	maxWaiters = 1 << 16
	maxGroups  = 1 << 10
	maxClaims  = 1 << 16
)

// barriers holds the Barrier messages that have not been answered.
type barriers struct {
	// fromMesh holds those of reflectors, which ask only for the local disk, by ascending position.
	fromMesh []waiter
	// open holds those of switches until they form a group, which shares one request to a replica.
	open   []waiter
	groups []group
	// position is that of the latest waiter.
	position    uint64
	lastID      uint64
	nextGroupAt fabric.Instant
}

type waiter struct {
	peer *peer
	id   uint64
	// position is the storedCount at which the local disk has everything before the Barrier.
	position uint64
	claims   []fabric.Key
}

type group struct {
	waiters      []waiter
	replica      *peer
	replicaID    uint64
	askedAt      fabric.Instant
	attemptCount int
	isReplicated bool
}

func (p *peer) addClaim(key fabric.Key) {
	if len(p.claims) < maxClaims {
		p.claims = append(p.claims, key)
	}
}

func (r *Reflector) receiveBarrier(p *peer, id uint64) {
	b, w := &r.barriers, waiter{peer: p, id: id, position: r.disk.enqueuedCount, claims: p.claims}
	p.claims, b.position = nil, w.position
	if p.neighbor == nil && len(b.open) < maxWaiters && len(w.claims) < maxClaims {
		b.open = append(b.open, w)
	} else if p.neighbor != nil && len(b.fromMesh) < maxWaiters && !r.isObsolete(p) {
		b.fromMesh = append(b.fromMesh, w)
	}
}

func (b *barriers) confirmReplica(now fabric.Instant, p *peer, id uint64) {
	p.confirmedAt = now
	for index := range b.groups {
		if g := &b.groups[index]; g.replica == p && g.replicaID == id {
			g.isReplicated = true
		}
	}
}

// answerBarriers acknowledges a switch's routes once this disk and another reflector's hold them,
// or this disk alone if no reflector is connected.
func (r *Reflector) answerBarriers(now fabric.Instant) {
	b := &r.barriers
	for ; len(b.fromMesh) > 0 && r.disk.isStored(b.fromMesh[0].position); b.fromMesh = b.fromMesh[1:] {
		b.fromMesh[0].peer.Send(&wire.BarrierAck{ID: b.fromMesh[0].id})
	}
	if len(b.open) > 0 && now >= b.nextGroupAt {
		if len(b.groups) == maxGroups {
			b.groups = slices.Delete(b.groups, 0, 1)
		}
		b.groups, b.open, b.nextGroupAt = append(b.groups, group{waiters: b.open}), nil, now.Add(groupInterval)
	}
	for index := range b.groups {
		g := &b.groups[index]
		switch {
		case !g.isReplicated && len(r.mesh) > 0:
			r.replicate(now, g)
		case r.catchUp.isServing && r.disk.isStored(g.waiters[len(g.waiters)-1].position):
			for _, w := range g.waiters {
				r.acknowledge(now, w)
			}
			g.waiters = nil
		}
	}
	b.groups = slices.DeleteFunc(b.groups, func(g group) bool { return g.waiters == nil })
}

// acknowledge first sends the records that won.
func (r *Reflector) acknowledge(now fabric.Instant, w waiter) {
	if w.peer.isClosed {
		return
	}
	r.sendCurrentRecords(w.peer, w.claims)
	for index := range r.scratch.Records {
		if record := &r.scratch.Records[index]; !record.IsWithdrawn() && w.peer.racks.Contains(record.Rack) {
			r.observer.ObserveAcknowledgement(now, record.Key, record.Rack)
		}
	}
	w.peer.Send(&wire.BarrierAck{ID: w.id})
}

// replicate asks a reflector to store g's routes, unless one has been asked recently or is working
// through earlier groups. It tries the other sites first.
func (r *Reflector) replicate(now fabric.Instant, g *group) {
	if g.replica != nil && !g.replica.isClosed && now.Sub(max(g.askedAt, g.replica.confirmedAt)) < replicaTimeout<<min(g.attemptCount-1, 4) {
		return
	}
	var remote, local []*peer
	for index := range r.mesh {
		p := r.mesh[(index+int(r.seed%uint64(len(r.mesh))))%len(r.mesh)]
		if p.Peer().Capability.Site != r.config.Site {
			remote = append(remote, p)
		} else {
			local = append(local, p)
		}
	}
	r.barriers.lastID++
	g.replica, g.replicaID, g.askedAt = append(remote, local...)[g.attemptCount%len(r.mesh)], r.barriers.lastID, now
	g.attemptCount++
	var claims []fabric.Key
	for _, w := range g.waiters {
		claims = append(claims, w.claims...)
	}
	r.sendCurrentRecords(g.replica, claims)
	g.replica.Send(&wire.Barrier{ID: g.replicaID})
}
