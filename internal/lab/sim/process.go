package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	// maxLivenessAge and maxDatagramBatch are those of the socket driver.
	maxLivenessAge   = 2 * time.Millisecond
	maxDatagramBatch = 256
	// maxBusyIterations is the number of consecutive expired deadlines that counts as a livelock.
	maxBusyIterations = 20_000
)

// input is a datagram or a connection's event, in flight or unread.
type input struct {
	arrivesAt fabric.Instant
	data      []byte
	// from is set for a datagram, connection and kind for a connection's event.
	from       fabric.Endpoint
	kind       eventKind
	connection *connection
}

// inputQueue is ordered by arrival, then by insertion.
type inputQueue []input

func (queue *inputQueue) insert(added input) {
	inputs := append(*queue, added)
	for index := len(inputs) - 1; index > 0 && inputs[index-1].arrivesAt > added.arrivesAt; index-- {
		inputs[index], inputs[index-1] = inputs[index-1], added
	}
	*queue = inputs
}

func (queue inputQueue) getFirstArrival() fabric.Instant {
	if len(queue) == 0 {
		return fabric.Never
	}
	return queue[0].arrivesAt
}

func (queue inputQueue) countArrived(now fabric.Instant) int {
	count := 0
	for count < len(queue) && queue[count].arrivesAt <= now {
		count++
	}
	return count
}

func (queue *inputQueue) removeFirst(count int) {
	if count > 0 {
		*queue = (*queue)[:copy(*queue, (*queue)[count:])]
	}
}

// process is one incarnation of a node: the driver and the node.Network of its machine.
type process struct {
	world   *world
	node    *topology.Node
	clock   hostClock
	machine node.Machine
	// store is nil except in a reflector.
	store *store

	// sockets is indexed by node.Channel.
	sockets      [2]inputQueue
	streamEvents inputQueue
	// connections[id-1] is nil once the connection is closed.
	connections []*connection
	// unflushed lists the connections with queued output.
	unflushed []*connection

	// deadline is on the host's clock, livenessReadAt in simulated time.
	deadline, livenessReadAt fabric.Instant
	busyIterationCount       int
	// runnableAt is the event for which the process waits for a core, or zero. Later events do not shorten that wait.
	runnableAt, preemptedUntil fabric.Instant
	// laggingUntil is when the process reads the last data that the lag of the mesh has delayed.
	laggingUntil   fabric.Instant
	hasUnreadInput bool
}

var _ node.Network = (*process)(nil)

func (p *process) readClock() fabric.Instant { return p.clock.convertToLocal(p.world.now) }

// wakeUp schedules an iteration for one scheduling delay after at, unless one is due before that.
func (p *process) wakeUp(at fabric.Instant) {
	w := p.world
	if state, wakeAt := &w.hosts[p.node.ID], &w.wakeTimes[p.node.ID]; at < min(*wakeAt, cmp.Or(p.runnableAt, fabric.Never)) && state.process == p && state.pauseCount == 0 {
		readyAt, coreWait := max(at, w.now, p.preemptedUntil), w.drawCoreWait()
		if *wakeAt = min(*wakeAt, readyAt.Add(w.jitter.drawSchedulingDelay()+coreWait)); coreWait > 0 {
			p.runnableAt = at
		}
	}
}

// runIteration is one turn of the event loop. It takes simulated time only if it is preempted.
func (p *process) runIteration() {
	w, now := p.world, p.readClock()
	w.wakeTimes[p.node.ID], p.runnableAt, w.runQueue.outputDelay = fabric.Never, 0, w.drawPreemption()
	p.preemptedUntil = w.now.Add(w.runQueue.outputDelay)
	if len(p.streamEvents) > 0 && w.jitter.drawBool() {
		p.readStreams(now)
	}
	if p.sockets[node.DataChannel].getFirstArrival() <= w.now && w.now.Sub(p.livenessReadAt) > maxLivenessAge {
		p.readLiveness(now)
	}
	p.readDatagrams(now, node.DataChannel, min(maxDatagramBatch, w.getInputLimit()))
	p.readStreams(now)
	if p.store != nil {
		p.store.finishOperation(now)
	}
	if now >= p.deadline || w.now.Sub(p.livenessReadAt) > maxLivenessAge {
		p.readLiveness(now)
	}
	p.deadline = p.machine.Advance(now)
	if p.deadline > now {
		p.busyIterationCount = 0
	} else if p.busyIterationCount++; p.busyIterationCount > maxBusyIterations {
		panic(fmt.Sprintf("livelock: Advance of %s returned %d expired deadlines in a row", p.node.Name, maxBusyIterations))
	}
	next := min(p.clock.convertFromLocal(p.deadline), p.sockets[node.DataChannel].getFirstArrival(), p.streamEvents.getFirstArrival())
	if p.store != nil {
		next = min(next, p.store.finishesAt)
	}
	if p.flushStreams() {
		next = w.now
	}
	w.runQueue.outputDelay = 0
	p.wakeUp(next)
}

func (p *process) readLiveness(now fabric.Instant) {
	p.livenessReadAt = p.world.now
	p.readDatagrams(now, node.LivenessChannel, p.world.jitter.socketCapacity)
}

func (p *process) readDatagrams(now fabric.Instant, channel node.Channel, limit int) {
	socket := &p.sockets[channel]
	count := min(socket.countArrived(p.world.now), limit)
	for index := range count {
		datagram := (*socket)[index]
		p.machine.HandleDatagram(now, channel, datagram.from, datagram.data)
		p.world.releaseBuffer(datagram.data)
	}
	socket.removeFirst(count)
}

// readStreams reads one connection after another in random order, not in the order of arrival.
func (p *process) readStreams(now fabric.Instant) {
	count := p.streamEvents.countArrived(p.world.now)
	if count > 1 {
		mask := node.ConnectionID(p.world.jitter.Uint64())
		slices.SortStableFunc(p.streamEvents[:count], func(first, second input) int {
			return cmp.Compare(first.connection.id^mask, second.connection.id^mask)
		})
	}
	limit := p.world.getInputLimit()
	count, p.hasUnreadInput = min(count, limit), count > limit
	for index := range count {
		event := p.streamEvents[index]
		event.connection.handleEvent(now, event.kind, event.data)
	}
	p.streamEvents.removeFirst(count)
}

// GetSendBuffer implements node.Network.
func (p *process) GetSendBuffer() []byte { return p.world.sendBuffer[:0] }

// Send implements node.Network.
func (p *process) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	w := p.world
	receiver, queueDelay := w.findProcess(to), w.underlay.enqueue(w.now)
	if receiver == nil || len(receiver.sockets[channel]) >= w.jitter.socketCapacity || w.now >= w.loadStart && w.now < w.loadEnd && w.jitter.drawLoss() {
		return
	}
	arrivesAt := w.drawArrival().Add(queueDelay)
	receiver.sockets[channel].insert(input{arrivesAt: arrivesAt, from: p.node.Endpoint, data: w.copyBuffer(payload)})
	if channel == node.DataChannel {
		receiver.wakeUp(arrivesAt)
	}
}
