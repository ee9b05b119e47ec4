package rib

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/bgp/malformed"
)

type sourceID uint32

// localSource is the reflector itself.
const localSource sourceID = 0

// source is a speaker whose paths are stored. It outlives its sessions.
type source struct {
	id       sourceID
	routerID fabric.RouterID
	address  fabric.IPv4
	// peer is nil while the source has no session.
	peer *peer

	// epoch rises at the end of each session, which makes all paths stale in constant time.
	// The sweep deletes paths below deletedBelow, and adds LLGR_STALE to those below demotedBelow.
	epoch, deletedBelow, demotedBelow uint32
	pathCount, currentPathCount       int
	attributeSetCount                 int
	// segmentTargetCounts counts the attribute sets with each result of bgp.ExtendedCommunities.FindSegmentTarget.
	segmentTargetCounts map[bgp.ExtendedCommunity]int

	restart      restartTimers
	malformedLog malformed.Log

	// changeCount counts the changes since the Advance numbered changeRound.
	changeRound uint64
	changeCount int
}

func (from *source) countPath(epoch uint32, delta int) {
	from.pathCount += delta
	if epoch == from.epoch {
		from.currentPathCount += delta
	}
}

// countAttributeSet adds delta for a set with communities. It requests a scan if that changes the peer's filter.
func (from *source) countAttributeSet(communities bgp.ExtendedCommunities, delta int) {
	from.attributeSetCount += delta
	target, isFound := communities.FindSegmentTarget()
	if !isFound {
		return
	}
	counts, previousLength := from.segmentTargetCounts, len(from.segmentTargetCounts)
	if counts[target] += delta; counts[target] == 0 {
		delete(counts, target)
	}
	if from.peer != nil && from.peer.RouteTargets != nil && len(counts) != previousLength {
		from.peer.needsScan = true
	}
}

// findSource returns the source with routerID, after creating it if needed.
func (rib *RIB) findSource(routerID fabric.RouterID) *source {
	id := len(rib.sources)
	for index, candidate := range rib.sources {
		if candidate.routerID == routerID {
			return candidate
		}
		if candidate.id != localSource && candidate.peer == nil && candidate.attributeSetCount == 0 {
			id = index
		}
	}
	if id == len(rib.sources) {
		rib.sources = append(rib.sources, nil)
	}
	rib.sources[id] = &source{id: sourceID(id), routerID: routerID, restart: stoppedTimers, segmentTargetCounts: map[bgp.ExtendedCommunity]int{}}
	return rib.sources[id]
}
