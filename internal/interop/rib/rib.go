// Package rib reflects EVPN routes between standard BGP speakers (RFC 4456), all of which are
// clients. It is a state machine without I/O, clock or goroutines, embedded in the reflector.
//
// The table is three logs, one per priority class, in which each route appears once. A peer is a
// few cursors into them, and all peers are sent slices of one encoding. So neither memory nor
// encoding work grows with the number of peers, and a slow peer is sent only the latest state.
package rib

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"log/slog"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/node"
)

// DefaultMaxPathsPerPeer is the value of an omitted Config.MaxPathsPerPeer.
const DefaultMaxPathsPerPeer = 32 << 20

// Work is counted in units of roughly 10 ns, because a state machine cannot read the clock.
const (
	sendBudget        = 100_000
	maintenanceBudget = 50_000
	// routeCost is for encoding or filtering one route, and changeCost for modifying the table.
	routeCost  = 6
	changeCost = 40
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// idleMaintenanceInterval applies while only the send hold timers need checking.
	idleMaintenanceInterval = 10 * time.Second
	// membershipTimeout bounds the wait for a peer's RT constraint End-of-RIB (RFC 4684 section 6).
	membershipTimeout = 5 * time.Second
)

// Config holds the settings of a RIB.
type Config struct {
	// RouterID is also the cluster ID.
	RouterID fabric.RouterID
	// MaxPathsPerPeer is the number of paths beyond which a peer's session is closed.
	MaxPathsPerPeer int
	// FilterTargets holds each target that Peer.RouteTargets can have, also of a peer that is disconnected.
	FilterTargets map[bgp.ExtendedCommunity]bool
	// Logger, if not nil, is told of malformed UPDATEs.
	Logger *slog.Logger
	// ClosePeer must close a session that the RIB has already removed. notification may be nil.
	ClosePeer func(now fabric.Instant, connection node.ConnectionID, notification *bgp.Notification)
	// OnPathChange, if not nil, is told of each change of any source's path. It must not call the RIB.
	OnPathChange func(PathChange)

	maxRetainedTombstones int
}

// PathChange describes the new path of one source for a route. Its slices are valid only during the call that receives it.
type PathChange struct {
	NLRI bgp.NLRI
	// IsWithdrawn means that the source has no path left. The other fields describe the last one.
	IsWithdrawn bool
	// ReceivedAt is the time of the UPDATE that caused the change. It is zero if the end of a session, or of
	// a graceful restart, did. That says nothing about what the speaker has.
	ReceivedAt fabric.Instant
	// IsStale means that the path has LLGR_STALE.
	IsStale bool
	// Preference is higher for the better path to a prefix. Paths that differ only in the steps after the MED have the same.
	Preference uint64
	// Source is the peer that advertised the path, or Config.RouterID for a local route.
	Source fabric.RouterID
	// Attributes is encoded, and includes ExtendedCommunities.
	NextHop, Attributes []byte
	ExtendedCommunities bgp.ExtendedCommunities
}

// Peer describes an established session.
type Peer struct {
	Connection   node.ConnectionID
	RouterID     fabric.RouterID
	Address      fabric.IPv4
	Capabilities bgp.Capabilities
	// RouteTargets, if not nil, limits the peer to routes that carry one of them, and to the type 4 routes of its Ethernet segments.
	RouteTargets []bgp.ExtendedCommunity
}

type peer struct {
	Peer
	feed
	source    *source
	abilities requirements
	// memberships is nil unless the peer negotiated RT constraint.
	memberships            map[bgp.Constraint]struct{}
	hasReceivedEnd         bool
	establishedAt, heardAt fabric.Instant
	sentBytes              uint64
	probe                  transportProbe
}

// RIB is the table of standard routes, and the state of each peer's feed.
type RIB struct {
	config  Config
	network node.Network
	now     fabric.Instant

	routes        pool[routeID, route]
	paths         pool[pathID, path]
	attributeSets pool[attributesID, attributeSet]
	blocks        arena
	index         hashIndex
	// hashSeed is random, but affects no output: the index is never iterated.
	hashSeed   maphash.Seed
	logs       [classCount]routeLog
	tombstones []tombstone
	// formerTargets has the keys by which a peer with RouteTargets may hold an earlier best path of a route.
	formerTargets map[routeID][]filterKey
	// routeCount excludes tombstones.
	routeCount, peakRouteCount int

	sources     []*source
	peers       []*peer
	connections map[node.ConnectionID]*peer

	sweep sweep
	// round counts the calls of Advance, and budget is the work that the current one may still do.
	round                uint64
	budget               int
	urgentTurn, bulkTurn int
	maintenanceAt        fabric.Instant
	counters             Counters

	update bgp.Update
	// withdrawError is the last reason for which routes of update were treated as withdrawn, or nil.
	withdrawError                              error
	attributeList                              []bgp.Attribute
	candidates                                 map[uint32]pathID
	spanBuffer                                 []span
	attributeBuffer, valueBuffer, outputBuffer []byte
}

// New returns an empty RIB that writes to network.
func New(config Config, network node.Network) *RIB {
	config.MaxPathsPerPeer = cmp.Or(config.MaxPathsPerPeer, DefaultMaxPathsPerPeer)
	config.maxRetainedTombstones = cmp.Or(config.maxRetainedTombstones, maxRetainedTombstones)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	rib := &RIB{
		config: config, network: network, hashSeed: maphash.MakeSeed(), formerTargets: map[routeID][]filterKey{},
		connections: map[node.ConnectionID]*peer{}, candidates: map[uint32]pathID{}, maintenanceAt: fabric.Never,
	}
	rib.sweep.rib = rib
	rib.findSource(config.RouterID)
	return rib
}

// AddPeer starts a peer's feed. A session with the same router ID is replaced if it has the same
// address, since that peer has restarted. Otherwise the error is a *bgp.Notification.
func (rib *RIB) AddPeer(now fabric.Instant, description Peer) error {
	rib.now = now
	from := rib.findSource(description.RouterID)
	if from.id == localSource || (from.peer != nil && from.peer.Address != description.Address) {
		return bgp.NewNotification(bgp.ErrorBadIdentifier, "router ID %s is in use at another address", description.RouterID)
	}
	if replaced := from.peer; replaced != nil {
		rib.RemovePeer(now, replaced.Connection, nil)
		// A NOTIFICATION would end the graceful restart (RFC 4724 section 4.2).
		var notification *bgp.Notification
		if replaced.Capabilities.GracefulRestart == nil {
			notification = bgp.NewNotification(bgp.CeaseCollision, "peer %s opened another session", description.RouterID)
		}
		rib.config.ClosePeer(now, replaced.Connection, notification)
	}
	capabilities := &description.Capabilities
	added := &peer{Peer: description, source: from, establishedAt: now, heardAt: now, feed: feed{needsScan: true, needsFullScan: true, progressAt: now}}
	if capabilities.HasLongLived && capabilities.GracefulRestart != nil {
		added.abilities |= requiresLongLived
	}
	if capabilities.HasExtendedMessage {
		added.abilities |= requiresExtendedMessage
	}
	if slices.Contains(capabilities.Families, bgp.FamilyConstraint) {
		added.memberships, added.startAt = map[bgp.Constraint]struct{}{}, now.Add(membershipTimeout)
		rib.sendDefaultMembership(added)
		rib.network.Write(added.Connection, bgp.AppendEndOfRIB(nil, bgp.FamilyConstraint))
	}
	from.peer, rib.connections[added.Connection], rib.peers = added, added, append(rib.peers, added)
	from.address = description.Address
	rib.resumePaths(from, capabilities)
	rib.scheduleMaintenance()
	return nil
}

// sendDefaultMembership asks the peer for all of its routes. Memberships are not reflected.
func (rib *RIB) sendDefaultMembership(to *peer) {
	nextHop := binary.BigEndian.AppendUint32(nil, uint32(rib.config.RouterID))
	nlri := bgp.Constraint{}.AppendTo(nil)
	rib.network.Write(to.Connection, bgp.AppendReach(nil, bgp.FamilyConstraint, nextHop, nlri, bgp.AppendInternalAttributes(nil)))
}

// RemovePeer ends a peer's feed, and retains or withdraws its paths. notification is the one that
// was sent or received, or nil if the connection was lost. An unknown connection is ignored.
func (rib *RIB) RemovePeer(now fabric.Instant, connection node.ConnectionID, notification *bgp.Notification) {
	removed := rib.connections[connection]
	if removed == nil {
		return
	}
	rib.now, removed.source.peer = now, nil
	delete(rib.connections, connection)
	rib.peers = slices.DeleteFunc(rib.peers, func(other *peer) bool { return other == removed })
	rib.retainPaths(removed.source, &removed.Capabilities, notification)
}

func (rib *RIB) closePeer(closed *peer, notification *bgp.Notification) {
	rib.counters.SlowPeersClosed++
	rib.RemovePeer(rib.now, closed.Connection, notification)
	rib.config.ClosePeer(rib.now, closed.Connection, notification)
}

// Advance does a bounded amount of work and returns its next deadline, as node.Machine.Advance.
func (rib *RIB) Advance(now fabric.Instant) fabric.Instant {
	rib.now, rib.peakRouteCount = now, max(rib.peakRouteCount, rib.routeCount)
	rib.round++
	if now >= rib.maintenanceAt {
		rib.runMaintenance()
	}
	rib.budget = maintenanceBudget
	rib.sweep.continueSweep()
	hasWork := rib.budget <= 0
	rib.budget = maintenanceBudget
	rib.sweep.collectTombstones()
	hasWork = hasWork || rib.budget <= 0 || rib.sweep.isRequested
	rib.budget = sendBudget
	rib.sendRoutes()
	if hasWork || rib.budget <= 0 {
		return now
	}
	if len(rib.tombstones) > 0 {
		rib.scheduleMaintenance()
	}
	return rib.maintenanceAt
}

func (rib *RIB) scheduleMaintenance() {
	rib.maintenanceAt = min(rib.maintenanceAt, rib.now.Add(maintenanceInterval))
}

func (rib *RIB) runMaintenance() {
	rib.maintenanceAt = fabric.Never
	for _, to := range slices.Clone(rib.peers) {
		rib.maintenanceAt = min(rib.maintenanceAt, rib.now.Add(idleMaintenanceInterval))
		if rib.pollProbe(to); rib.isStalled(to) {
			rib.closePeer(to, bgp.NewNotification(bgp.ErrorSendHoldTimerExpired, "peer has read nothing for %s", sendHoldTime))
		} else if to.startAt > rib.now {
			rib.maintenanceAt = min(rib.maintenanceAt, to.startAt)
		}
	}
	for _, from := range rib.sources {
		rib.runRestartTimers(from)
	}
	if rib.sweep.evictChunks() {
		rib.scheduleMaintenance()
	}
}
