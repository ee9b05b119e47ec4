package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

// Every reflector relays each change to every other, in case its origin fails or is cut off while sending it.
// In a mesh of 24 that is 22 repeats per change, and at a high rate most of a reflector's input. There a
// relay is withheld for as long as its target reports that it hears the origin (journal/high-move-rates.md).

const (
	// Relays are withheld above withholdingChangeCount changes per peering.LazyInterval, with at least minWithholdingMesh peers.
	withholdingChangeCount = 200
	minWithholdingMesh     = 8
	// A withheld change is kept for two generations, each of which ends after generationTime or generationSize changes.
	generationTime = 2 * time.Second
	generationSize = maxLazyRecords * 3 / 8
	// adjacencyWait is the time for the Adjacency of a reflector that has begun to serve.
	adjacencyWait = 500 * time.Millisecond
)

// withheldRelays holds the latest changes that one neighbor has sent to every reflector itself.
type withheldRelays struct {
	previous, current []fabric.Address
	startedAt         fabric.Instant
	// targets holds the peers that may not get them, and so get relays as usual.
	targets []*peer
}

func (w *withheldRelays) startGeneration(now fabric.Instant) {
	w.previous, w.current, w.startedAt = w.current, nil, now
}

// selectRelayTargets returns the peers that a change from source goes to, and keeps it for the others.
func (r *Reflector) selectRelayTargets(now fabric.Instant, source *peer, record *fabric.Address, isBulk bool) []*peer {
	if !r.feed.isWithholding || isBulk || source == nil || source.neighbor == nil {
		return r.mesh
	}
	w := &source.neighbor.relays
	if len(w.current) == generationSize {
		w.startGeneration(now)
	}
	w.current = append(w.current, *record)
	return w.targets
}

func (t *topology) hearsPromptly(reflector, other fabric.RouterID) bool {
	return t.hears(reflector, other) && !fabric.ContainsSorted(t.adjacencies[reflector].Lagging, other)
}

// reviewRelays sends the withheld changes of each neighbor to the peers that have stopped hearing it. It follows
// each update of the topology and of feed.isWithholding.
func (r *Reflector) reviewRelays(now fabric.Instant) {
	t := &r.topology
	for _, p := range r.mesh {
		if r.feed.isWithholding && !p.status.IsServing {
			p.catchingUpAt = now
		}
	}
	// A reflector that is catching up pulls from every peer that it reaches, and relays would starve those pulls.
	isSettled := func(p *peer) bool { return p.catchingUpAt == 0 || now.Sub(p.catchingUpAt) > adjacencyWait }
	for _, n := range r.neighbors {
		w := &n.relays
		if now.Sub(w.startedAt) > generationTime {
			w.startGeneration(now)
		}
		if !r.feed.isWithholding && len(w.previous)+len(w.current) == 0 {
			w.targets = nil
			continue
		}
		var targets []*peer
		for _, p := range r.mesh {
			isDirect := t.hearsPromptly(t.self, n.RouterID) && t.hearsPromptly(p.id, n.RouterID)
			if p.isClosed || p.neighbor == n || isDirect || !isSettled(p) {
				continue
			}
			if targets = append(targets, p); !slices.Contains(w.targets, p) {
				r.releaseRelays(now, p, n)
			}
		}
		w.targets = targets
	}
	for _, p := range r.mesh {
		if isSettled(p) {
			p.catchingUpAt = 0
		}
	}
}

// releaseRelays queues the withheld changes of origin for p. A catch-up without origin may have missed older ones too.
func (r *Reflector) releaseRelays(now fabric.Instant, p *peer, origin *neighbor) {
	q := &p.queue
	if p.catchingUpAt != 0 && q.overflowedAt == 0 && r.topology.hears(r.topology.self, origin.RouterID) {
		q.overflowedAt = now
	}
	// The newest go first, so that p applies no intermediate location.
	for _, generation := range [...][]fabric.Address{origin.relays.current, origin.relays.previous} {
		for index := range slices.Backward(generation) {
			enqueueRecord(r, now, p, &q.relayed, &generation[index], maxRelayedRecords)
		}
	}
	q.lazyAt = 0
}
