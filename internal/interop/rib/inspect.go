package rib

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// Counters counts events since the start.
type Counters struct {
	Updates uint64 `json:"updates"`
	// MalformedUpdates and MalformedRoutes were treated as withdrawn (RFC 7606).
	MalformedUpdates uint64 `json:"malformed_updates"`
	MalformedRoutes  uint64 `json:"malformed_routes"`
	// LoopedUpdates carried the reflector's ID in ORIGINATOR_ID or CLUSTER_LIST.
	LoopedUpdates uint64 `json:"looped_updates"`
	// SkippedRoutes had an unknown type, or a family that was not negotiated.
	SkippedRoutes   uint64 `json:"skipped_routes"`
	SlowPeersClosed uint64 `json:"slow_peers_closed"`
}

// Status summarizes the RIB.
type Status struct {
	PeerCount      int `json:"peer_count"`
	RouteCount     int `json:"route_count"`
	TombstoneCount int `json:"tombstone_count"`
	Counters
}

// GetStatus returns the sizes and counters.
func (rib *RIB) GetStatus() Status {
	return Status{
		PeerCount: len(rib.peers), RouteCount: rib.routeCount,
		TombstoneCount: rib.routes.getCount() - rib.routeCount, Counters: rib.counters,
	}
}

// PeerStatus summarizes one peer.
type PeerStatus struct {
	// PathCount includes StalePathCount, the paths retained from an earlier session.
	PathCount      int `json:"path_count"`
	StalePathCount int `json:"stale_path_count"`
	// IsSynchronized means that the peer has been sent End-of-RIB.
	IsSynchronized bool   `json:"is_synchronized"`
	SentBytes      uint64 `json:"sent_bytes"`
}

// GetPeerStatus returns the zero value for an unknown connection.
func (rib *RIB) GetPeerStatus(connection node.ConnectionID) PeerStatus {
	found := rib.connections[connection]
	if found == nil {
		return PeerStatus{}
	}
	return PeerStatus{
		PathCount: found.source.pathCount, StalePathCount: found.source.pathCount - found.source.currentPathCount,
		IsSynchronized: found.hasSentEnd, SentBytes: found.sentBytes,
	}
}

// SourceState tells how much of a speaker's table the RIB has.
type SourceState uint8

// The states, in ascending order of completeness.
const (
	SourceDisconnected SourceState = iota
	SourceSynchronizing
	SourceSynchronized
)

// endOfRIBTimeout is when the table of a speaker that sends no End-of-RIB is taken to be complete, unless it has retained paths.
const endOfRIBTimeout = 30 * time.Second

// SourceSession describes a speaker's session. It is the zero value if there is none.
type SourceSession struct {
	State SourceState
	// HeardAt is the time of the last message.
	EstablishedAt, HeardAt fabric.Instant
}

// GetSourceSession returns the session of the speaker with routerID.
func (rib *RIB) GetSourceSession(now fabric.Instant, routerID fabric.RouterID) SourceSession {
	switch found := rib.findPeer(routerID); {
	case found == nil:
		return SourceSession{}
	case found.hasReceivedEnd || now.Sub(found.establishedAt) >= endOfRIBTimeout && found.source.pathCount == found.source.currentPathCount:
		return SourceSession{SourceSynchronized, found.establishedAt, found.heardAt}
	default:
		return SourceSession{SourceSynchronizing, found.establishedAt, found.heardAt}
	}
}

// findPeer returns nil if the speaker with routerID has no session.
func (rib *RIB) findPeer(routerID fabric.RouterID) *peer {
	for _, candidate := range rib.peers {
		if candidate.RouterID == routerID {
			return candidate
		}
	}
	return nil
}
