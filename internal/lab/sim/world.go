package sim

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/lab/topology"
)

// world is the simulated hosts and the network between them. A sender puts its output straight into
// the receiver's queues, stamped with the arrival time, so the only events are process wake-ups.
type world struct {
	layout *topology.Topology
	jitter *jitter
	now    fabric.Instant
	// hosts and wakeTimes are indexed by topology.NodeID.
	hosts     []host
	wakeTimes []fabric.Instant
	// The jitter loses datagrams only from loadStart to loadEnd. Both are zero during the startup.
	loadStart, loadEnd fabric.Instant
	runQueue           runQueue
	underlay           underlay
	spareBuffers       [][]byte
	sendBuffer         [packet.MaxDatagramSize]byte
}

// underlay is one queue that all datagrams share. The zero value delays none.
type underlay struct {
	datagramInterval time.Duration
	idleAt           fabric.Instant
}

// enqueue returns how long a datagram that is sent at now waits.
func (u *underlay) enqueue(now fabric.Instant) time.Duration {
	u.idleAt = max(u.idleAt, now).Add(u.datagramInterval)
	return u.idleAt.Sub(now)
}

// host is what outlives a process.
type host struct {
	// process is nil while the node is killed.
	process    *process
	pauseCount int
}

func newWorld(layout *topology.Topology, seed uint64) *world {
	w := &world{
		layout: layout, jitter: newJitter(seed), now: startInstant,
		hosts: make([]host, len(layout.Nodes)), wakeTimes: make([]fabric.Instant, len(layout.Nodes)),
	}
	for id := range w.wakeTimes {
		w.wakeTimes[id] = fabric.Never
	}
	return w
}

// runUntil runs every wake-up before end, and leaves the time at end.
func (w *world) runUntil(end fabric.Instant) {
	for {
		next, earliest := 0, end
		for id, wakeAt := range w.wakeTimes {
			if wakeAt < earliest {
				next, earliest = id, wakeAt
			}
		}
		if w.now = earliest; earliest == end {
			return
		}
		w.hosts[next].process.runIteration()
	}
}

// findProcess returns nil if nothing listens on endpoint.
func (w *world) findProcess(endpoint fabric.Endpoint) *process {
	if id := w.layout.FindEndpoint(endpoint); id != topology.NoNode {
		return w.hosts[id].process
	}
	return nil
}

func (w *world) pauseNode(id topology.NodeID) {
	w.hosts[id].pauseCount++
	w.wakeTimes[id] = fabric.Never
}

func (w *world) resumeNode(id topology.NodeID) {
	w.hosts[id].pauseCount--
	if running := w.hosts[id].process; running != nil {
		running.runnableAt = 0
		running.wakeUp(w.now)
	}
}

// killNode loses the bytes that the process has queued, and closes its connections as a kernel does.
func (w *world) killNode(id topology.NodeID) {
	killed := w.hosts[id].process
	w.hosts[id].process, w.wakeTimes[id] = nil, fabric.Never
	for _, connection := range killed.connections {
		if connection != nil {
			connection.close()
		}
	}
}

// copyBuffer returns a copy of data, which its receiver passes to releaseBuffer.
func (w *world) copyBuffer(data []byte) []byte {
	const minCapacity = 256
	last := len(w.spareBuffers) - 1
	if last < 0 {
		return append(make([]byte, 0, max(len(data), minCapacity)), data...)
	}
	buffer := w.spareBuffers[last]
	w.spareBuffers = w.spareBuffers[:last]
	return append(buffer, data...)
}

// releaseBuffer overwrites buffer, so that a machine that keeps a reference to its input fails.
func (w *world) releaseBuffer(buffer []byte) {
	clear(buffer)
	w.spareBuffers = append(w.spareBuffers, buffer[:0])
}
