package rib

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

const (
	// A class is queued while the peer's backlog is below its window, so an urgent route waits
	// behind at most bulkWindow and one chunk, and a peer that stops reading holds about
	// segmentWindow.
	bulkWindow    = 256 << 10
	changeWindow  = 512 << 10
	segmentWindow = 768 << 10

	// minSharedLength is the size from which sharing a slice is cheaper than copying it.
	minSharedLength = 2 << 10
	// sendHoldTime is the default of RFC 9687.
	sendHoldTime = 8 * time.Minute
)

// feed is everything that the RIB knows of what a peer has been sent.
type feed struct {
	// cursors follow the ends of the logs. Earlier routes were sent, or are left to the scan.
	cursors [classCount]position
	filter  *filter

	// A scan reads the logs from the beginning to where they ended at its start. It follows the
	// establishment, a route refresh or a change of the filter.
	isScanning           bool
	scanCursors, scanEnd [classCount]position
	// previousFilter accepts whatever the peer may hold. It equals filter outside a scan.
	previousFilter *filter
	// isFullScan also repeats the routes that previousFilter accepts.
	isFullScan bool

	needsScan, needsFullScan bool
	// startAt delays the first scan until the peer's RT constraint routes have arrived.
	startAt    fabric.Instant
	isStarted  bool
	hasSentEnd bool
	// takenBytes is the output that had left the backlog at the last check.
	takenBytes int64
	progressAt fabric.Instant
}

// sendRoutes serves the urgent classes of all peers before the bulk of any.
func (rib *RIB) sendRoutes() {
	if len(rib.peers) == 0 {
		return
	}
	rib.visitPeers(&rib.urgentTurn, func(to *peer) {
		if rib.startScan(to); to.isStarted {
			_ = rib.sendLog(to, classSegment, false, segmentWindow) &&
				rib.sendLog(to, classSegment, true, segmentWindow) && !to.isProbed() &&
				rib.sendLog(to, classChange, false, changeWindow)
		}
	})
	rib.visitPeers(&rib.bulkTurn, func(to *peer) {
		if to.isStarted && !to.isProbed() && rib.sendLog(to, classBurst, false, bulkWindow) && rib.sendLog(to, classBulk, false, bulkWindow) &&
			rib.sendLog(to, classChange, true, bulkWindow) && rib.sendLog(to, classBurst, true, bulkWindow) && rib.sendLog(to, classBulk, true, bulkWindow) {
			rib.finishScan(to)
		}
	})
}

// visitPeers visits peers in a cycle while there is budget. turn is where the next call resumes.
func (rib *RIB) visitPeers(turn *int, visit func(*peer)) {
	for range rib.peers {
		if rib.budget <= 0 {
			return
		}
		*turn = (*turn + 1) % len(rib.peers)
		visit(rib.peers[*turn])
	}
}

func (rib *RIB) startScan(to *peer) {
	if !to.needsScan || to.isScanning || rib.now < to.startAt {
		return
	}
	to.filter = buildFilter(to)
	rib.budget -= routeCost * (len(to.memberships) + len(to.source.segmentTargetCounts))
	for priority := range classCount {
		to.scanCursors[priority], to.scanEnd[priority] = 0, rib.logs[priority].end
	}
	if !to.isStarted {
		to.isStarted, to.cursors, to.previousFilter = true, to.scanEnd, to.filter
	}
	to.isScanning, to.isFullScan = true, to.needsFullScan
	to.needsScan, to.needsFullScan = false, false
}

// finishScan waits for the cursors as well, because a route that changed during the scan has moved
// out of the scanned range.
func (rib *RIB) finishScan(to *peer) {
	if !to.isScanning {
		return
	}
	for priority := range classCount {
		if to.cursors[priority] < rib.logs[priority].end || to.scanCursors[priority] < to.scanEnd[priority] {
			return
		}
	}
	to.isScanning, to.previousFilter = false, to.filter
	if to.needsScan {
		rib.budget = 0 // The next Advance starts the scan.
	}
	if !to.hasSentEnd {
		to.hasSentEnd = true
		rib.network.Write(to.Connection, bgp.AppendEndOfRIB(rib.outputBuffer[:0], bgp.FamilyEVPN))
	}
}

// sendLog advances one cursor, and reports whether it has reached its end.
func (rib *RIB) sendLog(to *peer, priority class, isScan bool, window int) bool {
	log := &rib.logs[priority]
	cursor, end := &to.cursors[priority], log.end
	if isScan {
		cursor, end = &to.scanCursors[priority], to.scanEnd[priority]
	}
	for *cursor < end {
		if rib.budget <= 0 || rib.network.GetBacklog(to.Connection) >= window {
			return false
		}
		encoded := rib.getChunk(log, *cursor)
		rib.sendChunk(to, encoded, isScan && !to.isFullScan)
		*cursor = encoded.end
	}
	return true
}

type action uint8

const (
	actionSkip action = iota
	actionSend
	actionWithdraw
)

// sendChunk writes each maximal range of spans that have the same action. isDelta omits the
// routes that the previous filter accepted too.
func (rib *RIB) sendChunk(to *peer, encoded *chunk, isDelta bool) {
	spans, spanCost := encoded.runs, 1
	if to.filter != nil || to.previousFilter != nil {
		spans, spanCost = encoded.messages, to.filter.getCost()+to.previousFilter.getCost()
	}
	rib.budget -= routeCost + spanCost*len(spans)
	var start, end uint32
	pending := actionSkip
	for index := range spans {
		if next := rib.chooseAction(to, &spans[index], isDelta); next != pending {
			rib.applyAction(to, pending, encoded.data[start:end])
			start, pending = end, next
		}
		end = spans[index].end
	}
	rib.applyAction(to, pending, encoded.data[start:end])
}

func (rib *RIB) chooseAction(to *peer, routes *span, isDelta bool) action {
	isAccepted := routes.source != to.source.id && routes.requirements&^to.abilities == 0
	wasAccepted := isAccepted
	if isAccepted && (to.filter != nil || to.previousFilter != nil) {
		communities := rib.getCommunities(rib.attributeSets.get(routes.attributes))
		isAccepted = to.filter.acceptsRoute(communities)
		if wasAccepted = isAccepted; to.previousFilter != to.filter {
			wasAccepted = to.previousFilter.acceptsRoute(communities)
		}
	}
	switch {
	case isDelta && isAccepted == wasAccepted:
		return actionSkip
	case isAccepted:
		return actionSend
	case wasAccepted || routes.hasLostReceivers && rib.mayDisclose(to, routes):
		return actionWithdraw
	}
	return actionSkip
}

func (rib *RIB) applyAction(to *peer, chosen action, messages []byte) {
	switch chosen {
	case actionSkip:
		return
	case actionWithdraw:
		rib.outputBuffer = rib.appendWithdrawals(rib.outputBuffer[:0], messages)
		messages = rib.outputBuffer
	}
	if chosen == actionSend && len(messages) >= minSharedLength {
		rib.network.WriteShared(to.Connection, messages)
	} else {
		rib.network.Write(to.Connection, messages)
	}
	to.sentBytes += uint64(len(messages))
}

// isStalled reports whether the peer has taken no output for sendHoldTime.
func (rib *RIB) isStalled(to *peer) bool {
	backlog := rib.network.GetBacklog(to.Connection)
	takenBytes := int64(to.sentBytes) - int64(backlog)
	if backlog == 0 || takenBytes > to.takenBytes {
		to.progressAt = rib.now
	}
	to.takenBytes = takenBytes
	return rib.now.Sub(to.progressAt) >= sendHoldTime
}
