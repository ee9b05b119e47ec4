package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// An earlier process of a reflector, or a removed one, may have sent a tombstone only to its switches. A collection would make
// them drop it before their upload, so the watermark waits for them (journal/bugs/deleted-address-overrides-tombstone.md).

// predecessor is what a Server knows of that process.
type predecessor struct {
	// hasAdjacency means that some reflector has outlasted it. That one has the changes up to its last wire.Adjacency.
	hasAdjacency bool
	// It may have served each switch with mayHaveServedAll, and else those of servedSwitches.
	mayHaveServedAll bool
	servedSwitches   []fabric.RouterID
	// awaitsSwitches means that one of them is unheard.
	awaitsSwitches bool
}

// AwaitSwitchesOf precedes the removal of the reflector whose last record is adjacency.
func (s *Server) AwaitSwitchesOf(now fabric.Instant, adjacency *wire.Adjacency) {
	for _, p := range s.peers {
		if !p.isReflector && (adjacency.AwaitsSwitches || fabric.ContainsSorted(adjacency.Switches, p.id)) {
			p.awaitedUntil, s.retention.awaitsOrphans = now.Add(MaxSwitchAbsence), true
		}
	}
	s.retention.reviewOrphans(now)
}

func (retention *retention) reviewOrphans(now fabric.Instant) {
	if !retention.awaitsOrphans {
		return
	}
	retention.awaitsOrphans = false
	for _, p := range retention.server.peers {
		if p.isIntroduced && !p.isSuspended {
			p.awaitedUntil = 0
		}
		retention.awaitsOrphans = retention.awaitsOrphans || now < p.awaitedUntil
	}
}

// RecordPredecessor takes this reflector's own record from a peer. Only the first can be from an earlier process.
func (s *Server) RecordPredecessor(adjacency *wire.Adjacency) {
	if r := &s.retention; !r.hasAdjacency {
		r.predecessor = predecessor{hasAdjacency: true, mayHaveServedAll: adjacency.AwaitsSwitches, servedSwitches: slices.Clone(adjacency.Switches)}
		r.reviewAwaitedSwitches()
	}
}

// AwaitsSwitches is wire.Adjacency.AwaitsSwitches.
func (s *Server) AwaitsSwitches() bool {
	return s.retention.awaitsSwitches || s.retention.awaitsOrphans
}

func (retention *retention) reviewAwaitedSwitches() {
	retention.awaitsSwitches = !retention.hasHeardSwitches && slices.ContainsFunc(retention.server.peers, func(p *Peer) bool {
		return !p.isReflector && !p.source.HasEverBeenFlushed() && (retention.mayHaveServedAll || fabric.ContainsSorted(retention.servedSwitches, p.id))
	})
}

// getCollectableTime returns the verified time of the disk, or zero while this reflector stops the collection.
func (retention *retention) getCollectableTime() fabric.Timestamp {
	if retention.server.AwaitsSwitches() {
		return 0
	}
	return retention.storedAt
}
