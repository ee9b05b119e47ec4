package faults

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// maxBytesInFlight stands for the congestion window. Delayed bytes beyond it count as backlog.
const maxBytesInFlight = 1 << 20

type eventKind uint8

const (
	// openEvent is a Dial on the way out, and a HandleConnect on the way in.
	openEvent eventKind = iota
	copiedDataEvent
	sharedDataEvent
	closeEvent
)

type streamEvent struct {
	kind eventKind
	// due is zero for an outbound event until the next Advance.
	due  fabric.Instant
	data []byte
	// lossCount is the number of retransmission timeouts that due includes.
	lossCount int
	// hasBackoff means that each of those timeouts is twice the previous one.
	hasBackoff bool
}

// stream is one connection. Events leave its queues strictly in order, so a late one delays the rest.
// The machine bounds outbound through GetBacklog. inbound is bounded because the peer's emulator
// holds its bytes during a partition.
type stream struct {
	id node.ConnectionID
	// transportID is the connection's ID in the network below. It is zero while the Dial is queued.
	transportID node.ConnectionID
	remote      fabric.Endpoint
	peer        *Node

	outbound, inbound []streamEvent
	outboundSize      int
	// hasReportedBacklog means that the machine expects an Advance once the backlog has drained.
	hasReportedBacklog bool
	isQueued           bool
	isDialed           bool
	// isReset means that bytes have arrived after the machine's Close.
	isReset bool
}

type streamTable struct {
	// byID holds the streams that are open for the machine, byTransportID those open in the network.
	byID, byTransportID map[node.ConnectionID]*stream
	lastID              node.ConnectionID
	// queued lists, in a deterministic order, the streams that may have events.
	queued []*stream
	// freeBuffers holds the storage of transmitted copies, which has freeSize bytes.
	freeBuffers [][]byte
	freeSize    int
}

// The bounds of one element of streamTable.freeBuffers, and of all.
const maxFreeBufferSize, maxFreeSize = 64 << 10, 2 << 20

func (table *streamTable) copyData(data []byte) []byte {
	last := len(table.freeBuffers) - 1
	if last < 0 {
		return slices.Clone(data)
	}
	buffer := table.freeBuffers[last]
	table.freeBuffers, table.freeSize = slices.Delete(table.freeBuffers, last, last+1), table.freeSize-cap(buffer)
	return append(buffer[:0], data...)
}

func (table *streamTable) recycleData(data []byte) {
	if size := cap(data); size <= maxFreeBufferSize && table.freeSize+size <= maxFreeSize {
		table.freeBuffers, table.freeSize = append(table.freeBuffers, data), table.freeSize+size
	}
}

func (table *streamTable) addStream(remote fabric.Endpoint, peer *Node) *stream {
	table.lastID++
	added := &stream{id: table.lastID, remote: remote, peer: peer}
	table.byID[added.id] = added
	return added
}

func (table *streamTable) setTransport(connection *stream, transportID node.ConnectionID) {
	connection.transportID = transportID
	table.byTransportID[transportID] = connection
}

func (table *streamTable) markQueued(connection *stream) {
	if !connection.isQueued {
		connection.isQueued = true
		table.queued = append(table.queued, connection)
	}
}

// Dial implements node.Network.
func (emulator *Emulator) Dial(to fabric.Endpoint) node.ConnectionID {
	connection := emulator.streams.addStream(to, emulator.options.Directory.findNode(to))
	connection.isDialed = true
	emulator.sendEvent(connection.id, streamEvent{kind: openEvent})
	return connection.id
}

// SetPeer implements node.Network.
func (emulator *Emulator) SetPeer(id node.ConnectionID, peer fabric.Endpoint) {
	if connection := emulator.streams.byID[id]; connection != nil {
		connection.peer = emulator.options.Directory.findNode(peer)
		emulator.options.Network.SetPeer(connection.transportID, peer)
	}
}

// Write implements node.Network.
func (emulator *Emulator) Write(id node.ConnectionID, data []byte) {
	emulator.sendEvent(id, streamEvent{kind: copiedDataEvent, data: data})
}

// WriteShared implements node.Network.
func (emulator *Emulator) WriteShared(id node.ConnectionID, data []byte) {
	emulator.sendEvent(id, streamEvent{kind: sharedDataEvent, data: data})
}

// Close implements node.Network. The FIN or reset reaches the peer after the heal, and so do the held
// bytes of an accepted connection, unless further bytes of the peer reset it.
func (emulator *Emulator) Close(id node.ConnectionID) {
	connection := emulator.streams.byID[id]
	if connection == nil {
		return
	}
	if connection.transportID == 0 {
		connection.outbound = nil
	} else {
		emulator.sendEvent(id, streamEvent{kind: closeEvent})
	}
	connection.inbound = nil
	delete(emulator.streams.byID, id)
}

// GetBacklog implements node.Network.
func (emulator *Emulator) GetBacklog(id node.ConnectionID) int {
	connection := emulator.streams.byID[id]
	if connection == nil {
		return 0
	}
	backlog := emulator.getHeldSize(connection)
	connection.hasReportedBacklog = connection.hasReportedBacklog || backlog > 0
	if connection.transportID == 0 {
		return backlog
	}
	if refusedSize := emulator.options.Network.GetBacklog(connection.transportID); refusedSize > 0 {
		// A full transport would not have taken the delayed bytes either.
		return refusedSize + connection.outboundSize
	}
	return backlog
}

// IsAcknowledged implements node.Network. An acknowledgement needs both directions, as a handshake does.
func (emulator *Emulator) IsAcknowledged(id node.ConnectionID) bool {
	connection := emulator.streams.byID[id]
	return connection != nil && len(connection.outbound) == 0 && !emulator.isHeld(connection, openEvent) && emulator.options.Network.IsAcknowledged(connection.transportID)
}

func (emulator *Emulator) getHeldSize(connection *stream) int {
	if connection.outboundSize > 0 && emulator.isHeld(connection, copiedDataEvent) {
		return connection.outboundSize
	}
	return max(connection.outboundSize-maxBytesInFlight, 0)
}

// isHeld reports whether a fault holds an outbound event. A handshake needs both directions.
func (emulator *Emulator) isHeld(connection *stream, kind eventKind) bool {
	blocked := emulator.refreshEffects().getStreamBlockage(connection.peer)
	return blocked.isOutbound || kind == openEvent && blocked.isInbound
}

func (emulator *Emulator) getStreamDelay(connection *stream, kind eventKind) time.Duration {
	delay := emulator.options.Directory.getSiteDelay(emulator.self, connection.peer)
	if kind == openEvent {
		return 2 * delay
	}
	if kind == closeEvent {
		return emulator.getOutboundDelay(connection.peer)
	}
	return delay
}

func (emulator *Emulator) sendEvent(id node.ConnectionID, event streamEvent) {
	connection := emulator.streams.byID[id]
	if connection == nil {
		return
	}
	if len(connection.outbound) == 0 && !emulator.isHeld(connection, event.kind) &&
		len(emulator.current.impairments) == 0 && emulator.getStreamDelay(connection, event.kind) == 0 {
		emulator.transmitEvent(connection, event)
		return
	}
	connection.outboundSize += len(event.data)
	if event.kind == copiedDataEvent {
		last := len(connection.outbound) - 1
		if last >= 0 && connection.outbound[last].kind == copiedDataEvent && connection.outbound[last].due == 0 {
			connection.outbound[last].data = append(connection.outbound[last].data, event.data...)
			return
		}
		event.data = emulator.streams.copyData(event.data)
	}
	connection.outbound = append(connection.outbound, event)
	emulator.streams.markQueued(connection)
}

func (emulator *Emulator) transmitEvent(connection *stream, event streamEvent) {
	network := emulator.options.Network
	switch event.kind {
	case openEvent:
		emulator.streams.setTransport(connection, network.Dial(connection.remote))
	case copiedDataEvent:
		network.Write(connection.transportID, event.data)
	case sharedDataEvent:
		network.WriteShared(connection.transportID, event.data)
	case closeEvent:
		delete(emulator.streams.byTransportID, connection.transportID)
		network.Close(connection.transportID)
	}
}

// scheduleOutbound gives the events of one Advance one due time, as if they were one TCP segment.
func (emulator *Emulator) scheduleOutbound(now fabric.Instant, connection *stream) {
	first := len(connection.outbound)
	for first > 0 && connection.outbound[first-1].due == 0 {
		first--
	}
	events := connection.outbound[first:]
	if len(events) == 0 {
		return
	}
	delay, lossCount := drawStreamDelay(emulator.random, emulator.current.impairments)
	due := now.Add(emulator.getStreamDelay(connection, events[0].kind) + delay)
	hasBackoff := lossCount > 1 && !isThinStream(connection.outbound)
	for attempt := 1; attempt <= lossCount; attempt++ {
		due = due.Add(getRetransmissionTimeout(attempt, hasBackoff))
	}
	for index := range events {
		events[index].due, events[index].lossCount, events[index].hasBackoff = due, lossCount, hasBackoff
	}
}

// isThinStream is Linux's condition for TCP_THIN_LINEAR_TIMEOUTS: fewer than thinStreamSegments
// segments in flight. Events with one due time share segments.
func isThinStream(events []streamEvent) bool {
	segmentCount, size := 0, 0
	for index, event := range events {
		if index == 0 || event.due != events[index-1].due {
			segmentCount++
		}
		size += len(event.data)
	}
	return segmentCount < thinStreamSegments && size <= (thinStreamSegments-1)*maxSegmentSize
}

// getRetransmissionTimeout returns the timeout after the given lost attempt, counted from 1.
func getRetransmissionTimeout(attempt int, hasBackoff bool) time.Duration {
	if hasBackoff {
		return retransmissionTimeout << (attempt - 1)
	}
	return retransmissionTimeout
}

// discardUnacknowledged drops the bytes that a reset connection would have to retransmit.
func (emulator *Emulator) discardUnacknowledged(connection *stream) {
	last := len(connection.outbound) - 1
	if !connection.isDialed && !connection.isReset || last < 1 || connection.outbound[last].kind != closeEvent {
		return
	}
	first := slices.IndexFunc(connection.outbound[:last], func(event streamEvent) bool {
		return event.lossCount > 0 || emulator.isHeld(connection, event.kind)
	})
	if first < 0 {
		return
	}
	for _, event := range connection.outbound[first:last] {
		connection.outboundSize -= len(event.data)
	}
	connection.outbound = slices.Delete(connection.outbound, first, last)
}

// releaseOutbound transmits the due events, and returns the stream's next deadline. Held events set
// none: the first Advance after the heal releases them.
func (emulator *Emulator) releaseOutbound(now fabric.Instant, connection *stream) fabric.Instant {
	emulator.scheduleOutbound(now, connection)
	emulator.discardUnacknowledged(connection)
	deadline, releasedCount := fabric.Never, 0
	for index := range connection.outbound {
		event := &connection.outbound[index]
		if emulator.isHeld(connection, event.kind) {
			break
		}
		// Once the loss has ended, the next retransmission succeeds.
		for event.lossCount > 0 && !emulator.current.hasLoss() {
			previousAttempt := event.due.Add(-getRetransmissionTimeout(event.lossCount, event.hasBackoff))
			if previousAttempt <= now {
				break
			}
			event.due, event.lossCount = previousAttempt, event.lossCount-1
		}
		if event.due > now {
			deadline = roundDeadline(event.due, streamGranularity)
			break
		}
		if emulator.transmitEvent(connection, *event); event.kind == copiedDataEvent {
			emulator.streams.recycleData(event.data)
		}
		connection.outboundSize -= len(event.data)
		releasedCount++
	}
	connection.outbound = slices.Delete(connection.outbound, 0, releasedCount)
	if connection.hasReportedBacklog && emulator.getHeldSize(connection) == 0 {
		connection.hasReportedBacklog = false
		return now
	}
	return deadline
}

// releaseStreams returns the earliest deadline of all streams, in both directions.
func (emulator *Emulator) releaseStreams(now fabric.Instant) fabric.Instant {
	deadline := fabric.Never
	emulator.streams.queued = slices.DeleteFunc(emulator.streams.queued, func(connection *stream) bool {
		deadline = min(deadline, emulator.releaseOutbound(now, connection), roundDeadline(emulator.getInboundDeadline(connection), streamGranularity))
		connection.isQueued = len(connection.outbound) > 0 || len(connection.inbound) > 0
		return !connection.isQueued
	})
	return deadline
}

// HandleConnect implements node.Machine.
func (emulator *Emulator) HandleConnect(now fabric.Instant, transportID node.ConnectionID, remote fabric.Endpoint) {
	if emulator.streams.byTransportID[transportID] == nil {
		emulator.streams.setTransport(emulator.streams.addStream(remote, foreignNode), transportID)
	}
	emulator.receiveEvent(now, transportID, streamEvent{kind: openEvent})
}

// HandleStream implements node.Machine.
func (emulator *Emulator) HandleStream(now fabric.Instant, transportID node.ConnectionID, data []byte) {
	emulator.receiveEvent(now, transportID, streamEvent{kind: copiedDataEvent, data: data})
}

// HandleDisconnect implements node.Machine. The kernel closes the sockets of a killed process
// without its emulator, so the receiver must hold the disconnect during a partition.
func (emulator *Emulator) HandleDisconnect(now fabric.Instant, transportID node.ConnectionID) {
	emulator.receiveEvent(now, transportID, streamEvent{kind: closeEvent})
	delete(emulator.streams.byTransportID, transportID)
}

func (emulator *Emulator) receiveEvent(now fabric.Instant, transportID node.ConnectionID, event streamEvent) {
	emulator.reportChanges(now)
	connection := emulator.streams.byTransportID[transportID]
	if connection == nil {
		return
	}
	if emulator.streams.byID[connection.id] == nil {
		if event.kind == copiedDataEvent && !emulator.current.partitioned[connection.peer].isInbound {
			connection.reset()
		}
		return
	}
	var delay time.Duration
	if event.kind == closeEvent {
		// The kernel closes the sockets of a killed switch without its emulator.
		delay = emulator.getInboundDelay(connection.peer)
	}
	if delay == 0 && len(connection.inbound) == 0 && !emulator.current.partitioned[connection.peer].isInbound {
		emulator.deliverEvent(now, connection, event)
		return
	}
	event.due, event.data = now.Add(delay), slices.Clone(event.data)
	connection.inbound = append(connection.inbound, event)
	emulator.streams.markQueued(connection)
}

// reset follows bytes that arrive on a closed connection. Linux answers each such segment with a reset,
// which waits for no retransmission.
func (connection *stream) reset() {
	connection.isReset = true
	if last := len(connection.outbound) - 1; last >= 0 && connection.outbound[last].lossCount > 0 {
		connection.outbound[last] = streamEvent{kind: closeEvent}
	}
}

func (emulator *Emulator) getInboundDeadline(connection *stream) fabric.Instant {
	if len(connection.inbound) == 0 || emulator.current.partitioned[connection.peer].isInbound {
		return fabric.Never
	}
	return connection.inbound[0].due
}

func (emulator *Emulator) deliverStreams(now fabric.Instant) {
	for _, connection := range emulator.streams.queued {
		for emulator.getInboundDeadline(connection) <= now {
			event := connection.inbound[0]
			connection.inbound[0] = streamEvent{}
			connection.inbound = connection.inbound[1:]
			emulator.deliverEvent(now, connection, event)
		}
	}
}

func (emulator *Emulator) deliverEvent(now fabric.Instant, connection *stream, event streamEvent) {
	switch event.kind {
	case openEvent:
		emulator.machine.HandleConnect(now, connection.id, connection.remote)
	case copiedDataEvent, sharedDataEvent:
		emulator.machine.HandleStream(now, connection.id, event.data)
	case closeEvent:
		connection.outbound, connection.outboundSize = nil, 0
		delete(emulator.streams.byID, connection.id)
		emulator.machine.HandleDisconnect(now, connection.id)
	}
}
