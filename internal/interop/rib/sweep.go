package rib

import (
	"time"

	"bilvane.example/evpn/internal/codec/bgp"
)

const (
	// tombstoneRetention lets a peer that reconnects with stale routes learn of a withdrawal at
	// once, instead of at End-of-RIB.
	tombstoneRetention = 30 * time.Second
	// maxRetainedTombstones is the queue length beyond which retention is cut short.
	maxRetainedTombstones = 1 << 18
)

// sweep is one pass over all routes, which applies the epoch limits of every source.
type sweep struct {
	rib *RIB
	// segmentRoutes is swept first, so that a mass withdrawal precedes the addresses.
	segmentRoutes []routeID
	isRequested   bool
	// isRunning is true within continueSweep.
	isRunning bool
	// next cycles through the route IDs, of which remainingCount are still to be visited.
	next, limit    routeID
	remainingCount int
}

func (sweeper *sweep) startSweep() { sweeper.isRequested = true }

func (sweeper *sweep) continueSweep() {
	rib := sweeper.rib
	sweeper.isRunning = true
	defer func() { sweeper.isRunning = false }()
	if sweeper.isRequested {
		sweeper.isRequested, sweeper.limit, sweeper.remainingCount = false, rib.routes.last, int(rib.routes.last)
		sweeper.segmentRoutes = sweeper.segmentRoutes[:0]
		for _, page := range rib.logs[classSegment].pages {
			for _, slot := range page.slots {
				sweeper.segmentRoutes = append(sweeper.segmentRoutes, slot.route)
			}
		}
	}
	for ; len(sweeper.segmentRoutes) > 0 && rib.budget > 0; sweeper.segmentRoutes = sweeper.segmentRoutes[1:] {
		sweeper.sweepRoute(sweeper.segmentRoutes[0])
	}
	for ; sweeper.remainingCount > 0 && rib.budget > 0; sweeper.remainingCount-- {
		sweeper.next = sweeper.next%sweeper.limit + 1
		sweeper.sweepRoute(sweeper.next)
	}
}

// sweepRoute accepts an ID that is zero or free, since such a route has no paths.
func (sweeper *sweep) sweepRoute(id routeID) {
	rib := sweeper.rib
	rib.budget--
	for link := &rib.routes.get(id).paths; *link != 0; {
		stored := rib.paths.get(*link)
		from := rib.sources[stored.source]
		switch {
		case stored.epoch < from.deletedBelow:
			rib.replacePath(id, link, 0, classBurst)
		case stored.epoch < from.demotedBelow && rib.getPathAttributes(*link).requirements&requiresLongLived == 0:
			var added pathID
			if attributes := rib.addStaleAttributes(stored.attributes); attributes != 0 {
				added = rib.addPath(from, rib.getNLRI(stored), attributes, stored.epoch)
				rib.releaseAttributes(attributes)
			}
			rib.replacePath(id, link, added, classBurst)
		default:
			link = &stored.next
			continue
		}
		rib.budget -= changeCost
	}
}

// collectTombstones frees the oldest tombstones that every cursor has passed. If the queue has
// outgrown the table, it closes the peer that holds it up, which bounds memory.
func (sweeper *sweep) collectTombstones() {
	rib := sweeper.rib
	for len(rib.tombstones) > 0 && rib.budget > 0 {
		oldest := rib.tombstones[0]
		if rib.isCurrent(oldest) {
			if len(rib.tombstones) <= rib.config.maxRetainedTombstones && rib.now.Sub(oldest.createdAt) < tombstoneRetention {
				return
			}
			if slowPeer := sweeper.findUnsentPeer(oldest); slowPeer != nil {
				if len(rib.tombstones) <= 4*rib.config.maxRetainedTombstones+rib.peakRouteCount {
					return
				}
				rib.closePeer(slowPeer, bgp.NewNotification(bgp.CeaseOutOfResources, "peer has not read %d withdrawals", len(rib.tombstones)))
				continue
			}
			rib.freeTombstone(oldest.route)
		}
		rib.tombstones = rib.tombstones[1:]
		rib.budget -= changeCost + len(rib.peers)/8
	}
}

func (sweeper *sweep) findUnsentPeer(queued tombstone) *peer {
	for _, to := range sweeper.rib.peers {
		if to.isStarted && to.cursors[queued.class] <= queued.position {
			return to
		}
	}
	return nil
}

// evictChunks discards the encodings that no cursor has yet to read.
func (sweeper *sweep) evictChunks() (hasChunks bool) {
	rib := sweeper.rib
	for priority := range classCount {
		limit := rib.logs[priority].end
		for _, to := range rib.peers {
			if to.isStarted {
				limit = min(limit, to.cursors[priority])
			}
			if to.scanCursors[priority] < to.scanEnd[priority] {
				limit = min(limit, to.scanCursors[priority])
			}
		}
		hasChunks = rib.logs[priority].evictChunks(limit) || hasChunks
	}
	return hasChunks
}
