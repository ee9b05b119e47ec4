package reflector

import (
	"maps"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

const (
	// Every reflector relays each record to every other. While sessions flap, that is bounded per peer by
	// adjacencyRelayRate records per second after adjacencyRelayBurst, and later versions replace waiting ones.
	adjacencyRelayRate, adjacencyRelayBurst = 40, 64
	// After topologyUpdateBurst updates of the topology, topologyUpdateRate per second follow.
	topologyUpdateRate, topologyUpdateBurst = 100, 32
)

// topology is the link-state database of the mesh. A record counts only while its reflector is
// connected to this one through adjacencies that both ends report, so no record needs a lifetime.
type topology struct {
	self        fabric.RouterID
	adjacencies map[fabric.RouterID]*wire.Adjacency
	// component and reachable are sorted, and replaced rather than modified.
	component []fabric.RouterID
	reachable []fabric.RouterID
	// missing is the union of the component's Missing lists.
	missing []fabric.RouterID
	// isLocalStale means that this reflector's record must be rebuilt; isStale, the two lists.
	isLocalStale, isStale bool
	// isSuperseded means that the mesh holds a later record of this reflector than its own.
	isSuperseded bool
	// isPartial means that some reflectors of the component have no session with each other.
	isPartial bool
	// hasLag means that some session of the component lags.
	hasLag           bool
	reachableVersion uint64
}

func newTopology(self fabric.RouterID) topology {
	return topology{
		self: self, component: []fabric.RouterID{self},
		adjacencies: map[fabric.RouterID]*wire.Adjacency{self: {Reflector: self}},
	}
}

func (t *topology) hears(reflector, other fabric.RouterID) bool {
	adjacency := t.adjacencies[reflector]
	return adjacency != nil && fabric.ContainsSorted(adjacency.Reflectors, other)
}

// needsRelay reports whether target may not get from source itself what source sent here. Everything
// is relayed in any case, but later.
func (t *topology) needsRelay(source, target *peer) bool {
	return source == nil || source.neighbor == nil || t.isPartial && !t.hears(source.id, target.id)
}

func (t *topology) sendAll(p *peer) {
	for _, id := range slices.Sorted(maps.Keys(t.adjacencies)) {
		p.Send(t.adjacencies[id])
	}
}

// sendChanges sends a reflector the changed records, or a switch the changes of the reachable set.
func (t *topology) sendChanges(now fabric.Instant, p *peer) {
	q := &p.queue
	q.adjacencies = slices.DeleteFunc(q.adjacencies, func(id fabric.RouterID) bool {
		if id != t.self && !p.OwesResumption() {
			remainder, hasToken := q.adjacencyRelays.Take(now, adjacencyRelayRate, adjacencyRelayBurst)
			if !hasToken {
				return false
			}
			q.adjacencyRelays = remainder
		}
		p.Send(t.adjacencies[id])
		return true
	})
	if p.neighbor != nil || p.reachableVersion == t.reachableVersion {
		return
	}
	p.Send(&wire.Reachability{Added: fabric.SubtractSorted(t.reachable, p.reachable), Removed: fabric.SubtractSorted(p.reachable, t.reachable)})
	p.reachable, p.reachableVersion = t.reachable, t.reachableVersion
}

func (r *Reflector) receiveAdjacency(source *peer, received *wire.Adjacency) {
	t := &r.topology
	current := t.adjacencies[received.Reflector]
	switch {
	case current != nil && received.Sequence <= current.Sequence:
	case received.Reflector == t.self:
		// This is from before a restart, so the next record must go above it.
		current.Sequence, t.isLocalStale, t.isSuperseded = received.Sequence, true, true
	case r.findNeighbor(received.Reflector) != nil:
		adjacency := *received
		adjacency.Reflectors, adjacency.Switches = slices.Clone(received.Reflectors), slices.Clone(received.Switches)
		adjacency.Lagging, adjacency.Missing = slices.Clone(received.Lagging), slices.Clone(received.Missing)
		r.floodAdjacency(source, &adjacency)
	}
}

func (r *Reflector) floodAdjacency(source *peer, adjacency *wire.Adjacency) {
	r.topology.adjacencies[adjacency.Reflector], r.topology.isStale = adjacency, true
	for _, p := range r.mesh {
		if p == source || p.id == adjacency.Reflector {
			continue
		}
		if !slices.Contains(p.queue.adjacencies, adjacency.Reflector) {
			p.queue.adjacencies = append(p.queue.adjacencies, adjacency.Reflector)
		}
		p.queue.isUrgent = p.queue.isUrgent || r.topology.needsRelay(source, p)
	}
}

func (r *Reflector) updateTopology(now fabric.Instant) {
	t := &r.topology
	if t.isLocalStale {
		r.updateLocalAdjacency(now)
	}
	if !t.isStale {
		return
	}
	component, edgeCount := []fabric.RouterID{t.self}, 0
	for index := 0; index < len(component); index++ {
		adjacency := t.adjacencies[component[index]]
		for _, other := range adjacency.Reflectors {
			if !t.hears(other, adjacency.Reflector) {
				continue
			}
			if edgeCount++; !slices.Contains(component, other) {
				component = append(component, other)
			}
		}
	}
	slices.Sort(component)
	if !slices.Equal(component, t.component) {
		t.component = component
		r.announceStatus()
	}
	t.isStale, t.isPartial = false, edgeCount < len(component)*(len(component)-1)
	t.hasLag = slices.ContainsFunc(component, func(id fabric.RouterID) bool { return len(t.adjacencies[id].Lagging) > 0 })
	for _, p := range r.mesh {
		p.replica.NeedsRelays = !p.isClosed && t.isPartial && slices.ContainsFunc(component, func(id fabric.RouterID) bool { return id != p.id && id != t.self && !t.hears(id, p.id) })
	}
	if reachable := t.listReachable(); !slices.Equal(reachable, t.reachable) {
		t.reachable = reachable
		t.reachableVersion++
		r.feed.isVisitDue = true
		for _, p := range r.clients {
			p.queue.isUrgent = true
		}
	}
}

// updateLocalAdjacency lists a reflector once it replicates, and a switch once its
// attachment records are current.
func (r *Reflector) updateLocalAdjacency(now fabric.Instant) {
	t := &r.topology
	previous := t.adjacencies[t.self]
	local := &wire.Adjacency{
		Reflector: t.self, Sequence: max(previous.Sequence+1, fabric.Sequence(r.clock.Read(now))),
	}
	for _, p := range r.connections {
		switch {
		case p.isClosed || p.isAbsent || p.isOverdue || p.heldUntil != 0:
			continue
		case p.neighbor != nil && p.IsStarted() && p.replica.IsIntroduced():
			local.Reflectors = append(local.Reflectors, p.id)
		case p.isReady:
			local.Switches = append(local.Switches, p.id)
		default:
			continue
		}
		if p.isLagging && t.shouldReportLag(p) || p.isSuspected {
			local.Lagging = append(local.Lagging, p.id)
		}
	}
	if r.gateway != nil {
		local.Switches = append(local.Switches, r.gateway.heardVTEPs...)
	}
	slices.Sort(local.Reflectors)
	slices.Sort(local.Switches)
	slices.Sort(local.Lagging)
	local.Missing = r.listMissing(previous, local.Switches)
	if t.isSuperseded || !slices.Equal(local.Lagging, previous.Lagging) ||
		!slices.Equal(local.Reflectors, previous.Reflectors) || !slices.Equal(local.Switches, previous.Switches) {
		r.floodAdjacency(nil, local)
	}
	t.isLocalStale, t.isSuperseded = false, false
}
