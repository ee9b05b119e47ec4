package sim

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/scenario"
)

const (
	// One segment in splitPeriod is split at a random offset.
	splitPeriod = 8
	// ephemeralPort is the source port of every dialed connection.
	ephemeralPort = 1
)

type eventKind uint8

const (
	connectEvent eventKind = iota
	dataEvent
	disconnectEvent
)

// connection is one end of a TCP connection.
type connection struct {
	owner    *process
	id       node.ConnectionID
	remote   fabric.Endpoint
	openedAt fabric.Instant
	// peer is nil if the Dial was refused.
	peer *connection
	// output holds the bytes that the transport has not taken, and unreadSize counts those that it
	// has taken and the peer has not read.
	output     []byte
	unreadSize int
	// lastArrival keeps the events of this end in order.
	lastArrival        fabric.Instant
	hasReportedBacklog bool
	isClosed           bool
}

func (p *process) addConnection(remote fabric.Endpoint) *connection {
	added := &connection{owner: p, id: node.ConnectionID(len(p.connections) + 1), remote: remote, openedAt: p.world.now}
	p.connections = append(p.connections, added)
	return added
}

// findConnection returns nil for a closed connection.
func (p *process) findConnection(id node.ConnectionID) *connection { return p.connections[id-1] }

// Dial implements node.Network. The kernel of a paused reflector still accepts the connection.
func (p *process) Dial(to fabric.Endpoint) node.ConnectionID {
	dialed := p.addConnection(to)
	listener := p.world.findProcess(to)
	if listener == nil || listener.node.Role != scenario.RoleReflector {
		dialed.queueEvent(disconnectEvent, nil)
		return dialed.id
	}
	dialed.peer = listener.addConnection(fabric.Endpoint{IP: p.node.Endpoint.IP, Port: ephemeralPort})
	dialed.peer.peer = dialed
	dialed.queueEvent(connectEvent, nil)
	dialed.peer.lastArrival = dialed.lastArrival
	dialed.peer.queueEvent(connectEvent, nil)
	return dialed.id
}

// SetPeer implements node.Network. Only the fault hooks above use it.
func (p *process) SetPeer(node.ConnectionID, fabric.Endpoint) {}

// Write implements node.Network.
func (p *process) Write(id node.ConnectionID, data []byte) {
	if c := p.findConnection(id); c != nil && len(data) > 0 {
		if len(c.output) == 0 {
			p.unflushed = append(p.unflushed, c)
		}
		c.output = append(c.output, data...)
	}
}

// WriteShared implements node.Network.
func (p *process) WriteShared(id node.ConnectionID, data []byte) { p.Write(id, data) }

// GetBacklog implements node.Network.
func (p *process) GetBacklog(id node.ConnectionID) int {
	c := p.findConnection(id)
	if c == nil || len(c.output) == 0 {
		return 0
	}
	c.hasReportedBacklog = true
	return len(c.output)
}

// IsAcknowledged implements node.Network. The kernel of a paused process acknowledges.
func (p *process) IsAcknowledged(id node.ConnectionID) bool {
	c := p.findConnection(id)
	return c != nil && len(c.output) == 0 && c.peer != nil && !c.peer.isClosed
}

// Close implements node.Network.
func (p *process) Close(id node.ConnectionID) {
	if c := p.findConnection(id); c != nil {
		c.transmitOutput()
		c.close()
	}
}

// flushStreams reports whether a backlog that the machine has seen is now empty.
func (p *process) flushStreams() (hasDrainedBacklog bool) {
	if len(p.unflushed) == 0 {
		return false
	}
	p.unflushed = slices.DeleteFunc(p.unflushed, func(c *connection) bool {
		if c.transmitOutput(); len(c.output) > 0 {
			return false
		}
		hasDrainedBacklog = hasDrainedBacklog || c.hasReportedBacklog
		c.hasReportedBacklog = false
		return true
	})
	return hasDrainedBacklog
}

// queueEvent delivers an event to this end after the network delay.
func (c *connection) queueEvent(kind eventKind, data []byte) {
	w := c.owner.world
	c.lastArrival = max(c.lastArrival, w.drawArrival())
	if kind == dataEvent && c.getMeshLag() > 0 {
		c.lastArrival = max(c.lastArrival, w.now.Add(c.getMeshLag()))
		c.owner.laggingUntil = max(c.owner.laggingUntil, c.lastArrival)
	}
	c.owner.streamEvents.insert(input{arrivesAt: c.lastArrival, kind: kind, connection: c, data: data})
	c.owner.wakeUp(c.lastArrival)
}

func (c *connection) transmitOutput() {
	if c.peer == nil || c.peer.isClosed {
		c.output = nil
		return
	}
	w := c.owner.world
	sentSize := min(len(c.output), w.jitter.streamBufferSize-c.unreadSize)
	for remainder := c.output[:sentSize]; len(remainder) > 0; {
		size := len(remainder)
		if w.jitter.IntN(splitPeriod) == 0 {
			size = 1 + w.jitter.IntN(size)
		}
		c.peer.queueEvent(dataEvent, w.copyBuffer(remainder[:size]))
		remainder = remainder[size:]
	}
	c.unreadSize += sentSize
	if sentSize == len(c.output) {
		c.output = c.output[:0]
	} else {
		c.output = c.output[sentSize:]
	}
}

// close discards the queued output. With unread input a kernel sends a reset, which may also discard
// the end of what is in flight.
func (c *connection) close() {
	c.isClosed, c.output, c.owner.connections[c.id-1] = true, nil, nil
	if c.peer == nil || c.peer.isClosed {
		return
	}
	if w := c.owner.world; c.peer.unreadSize > 0 && w.jitter.drawBool() {
		events := &c.peer.owner.streamEvents
		*events = slices.DeleteFunc(*events, func(event input) bool {
			return event.connection == c.peer && event.kind == dataEvent && event.arrivesAt > w.now
		})
	}
	c.peer.queueEvent(disconnectEvent, nil)
}

func (c *connection) handleEvent(now fabric.Instant, kind eventKind, data []byte) {
	switch p := c.owner; {
	case c.isClosed:
	case kind == connectEvent:
		p.machine.HandleConnect(now, c.id, c.remote)
	case kind == dataEvent:
		if c.peer.unreadSize -= len(data); len(c.peer.output) > 0 {
			c.peer.owner.wakeUp(p.world.now.Add(p.world.jitter.drawNetworkDelay()))
		}
		p.machine.HandleStream(now, c.id, data)
		p.world.releaseBuffer(data)
	default:
		c.close()
		p.machine.HandleDisconnect(now, c.id)
	}
}
