package driver

import (
	"errors"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	readEvents = unix.EPOLLIN | unix.EPOLLRDHUP
	// listenerEvents is edge-triggered, so that the loop does not spin while accept fails for lack
	// of descriptors. The next arrival retries.
	listenerEvents    = unix.EPOLLIN | unix.EPOLLET
	maxAcceptsPerPoll = 64
	// maxReadSize bounds the input of one connection per iteration.
	maxReadSize = 64 << 10
)

type connection struct {
	id     node.ConnectionID
	socket int
	remote fabric.Endpoint
	output outputQueue
	// job is owned by the writer pool while isWriting is set.
	job          writeJob
	isWriting    bool
	isConnecting bool
	// isBlocked means that EPOLLOUT is armed, and that no write is attempted until it fires.
	isBlocked bool
	// isDirty means that the connection is in streamTable.dirty.
	isDirty bool
	// isBulk means that the connection is in streamTable.bulkReads, or with isPriority in priorityReads.
	isPriority bool
	isBulk     bool
	isClosed   bool
}

type streamTable struct {
	connections map[node.ConnectionID]*connection
	lastID      node.ConnectionID
	// dirty lists the connections that the next flush writes.
	dirty []*connection
	// failed lists the connections whose failure could not be reported from where it was seen.
	failed                   []*connection
	bulkReads, priorityReads bulkReadQueue
	hasDrainedBacklog        bool
	vectors                  []unix.Iovec
}

func (table *streamTable) hasUnfinishedWork() bool {
	return table.hasDrainedBacklog || len(table.dirty) > 0 || len(table.failed) > 0
}

func (table *streamTable) addConnection(remote fabric.Endpoint) *connection {
	table.lastID++
	added := &connection{id: table.lastID, socket: noDescriptor, remote: remote}
	table.connections[added.id] = added
	return added
}

// Dial implements node.Network.
func (driver *Driver) Dial(to fabric.Endpoint) node.ConnectionID {
	stream := driver.streams.addConnection(to)
	stream.isConnecting, stream.isBlocked = true, true
	driver.SetPeer(stream.id, to)
	if err := driver.startConnect(stream); err != nil {
		driver.failConnection(stream)
	}
	return stream.id
}

func (driver *Driver) startConnect(stream *connection) (err error) {
	if stream.socket, err = openBoundSocket(unix.SOCK_STREAM, streamOptions, fabric.Endpoint{IP: driver.local.IP}); err != nil {
		return err
	}
	// A zero linger time makes close, and the end of the process, discard the unacknowledged bytes.
	if err = unix.SetsockoptLinger(stream.socket, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}); err != nil {
		return err
	}
	if err = unix.Connect(stream.socket, convertEndpoint(stream.remote)); err != nil && !errors.Is(err, unix.EINPROGRESS) {
		return err
	}
	return driver.controlPoller(unix.EPOLL_CTL_ADD, stream.socket, readEvents|unix.EPOLLOUT, uint64(stream.id))
}

// SetPeer implements node.Network.
func (driver *Driver) SetPeer(id node.ConnectionID, peer fabric.Endpoint) {
	if stream := driver.streams.connections[id]; stream != nil && driver.IsPriorityPeer != nil {
		stream.isPriority = driver.IsPriorityPeer(peer)
	}
}

func (driver *Driver) acceptConnections() {
	for range maxAcceptsPerPoll {
		socket, address, err := unix.Accept4(driver.listenerFD, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		switch {
		case err == nil:
			driver.adoptSocket(socket, address)
		case errors.Is(err, unix.EAGAIN):
			return
		case !errors.Is(err, unix.ECONNABORTED):
			driver.counters.acceptErrors.Add(1)
			return
		}
	}
	// Modifying the registration makes epoll report the connections that are still waiting.
	if driver.controlPoller(unix.EPOLL_CTL_MOD, driver.listenerFD, listenerEvents, listenerToken) != nil {
		driver.counters.acceptErrors.Add(1)
	}
}

func (driver *Driver) adoptSocket(socket int, address unix.Sockaddr) {
	var remote fabric.Endpoint
	if inet, isInet := address.(*unix.SockaddrInet4); isInet {
		remote = makeEndpoint(inet.Addr, uint16(inet.Port))
	}
	stream := driver.streams.addConnection(remote)
	stream.socket = socket
	if driver.controlPoller(unix.EPOLL_CTL_ADD, socket, readEvents, uint64(stream.id)) != nil {
		driver.counters.acceptErrors.Add(1)
		driver.Close(stream.id)
		return
	}
	driver.machine.HandleConnect(Now(), stream.id, remote)
}

func (driver *Driver) handleStreamEvent(id node.ConnectionID, events uint32) {
	stream := driver.streams.connections[id]
	if stream == nil {
		return
	}
	if stream.isConnecting && events&unix.EPOLLERR != 0 {
		driver.failConnection(stream)
		return
	}
	if events&unix.EPOLLOUT != 0 {
		driver.setBlocked(stream, false)
		driver.markDirty(stream)
		if stream.isConnecting {
			stream.isConnecting = false
			driver.machine.HandleConnect(Now(), id, stream.remote)
		}
	}
	if events&^unix.EPOLLOUT != 0 && !stream.isClosed && !stream.isBulk {
		size := maxReadSize
		if driver.loop.hasPendingWork {
			size = backlogReadSize
		}
		// A short read empties the socket, unless the end of the stream is still to be read.
		if events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0 {
			driver.loop.hasPendingWork = true
		}
		driver.readConnection(stream, size)
	}
}

// readConnection leaves what exceeds size to the rounds of bulk reads.
func (driver *Driver) readConnection(stream *connection, size int) {
	buffer := driver.receiver.getSlot(0)[:size]
	count, errno := readStream(stream.socket, buffer)
	switch {
	case errno == unix.EAGAIN:
	case errno != 0:
		driver.failConnection(stream)
	case count == 0:
		driver.reportDisconnect(stream)
	default:
		if count == size {
			driver.streams.getReadQueue(stream).addConnection(stream)
			driver.loop.hasPendingWork = true
		}
		driver.counters.streamBytesReceived.Add(uint64(count))
		driver.machine.HandleStream(Now(), stream.id, buffer[:count])
	}
}

// failConnection schedules HandleDisconnect, which must not be called from a Network method.
func (driver *Driver) failConnection(stream *connection) {
	driver.counters.connectionErrors.Add(1)
	driver.streams.failed = append(driver.streams.failed, stream)
}

func (driver *Driver) reportFailures() {
	failed := driver.streams.failed
	driver.streams.failed = nil
	for _, stream := range failed {
		if !stream.isClosed {
			driver.reportDisconnect(stream)
		}
	}
}

func (driver *Driver) reportDisconnect(stream *connection) {
	driver.Close(stream.id)
	driver.machine.HandleDisconnect(Now(), stream.id)
}

// Close implements node.Network.
func (driver *Driver) Close(id node.ConnectionID) {
	stream := driver.streams.connections[id]
	if stream == nil {
		return
	}
	delete(driver.streams.connections, id)
	stream.isClosed = true
	// While a writer holds the descriptor, closing it could send its bytes to another connection.
	if !stream.isWriting {
		driver.finishClose(stream)
	}
}

func (driver *Driver) finishClose(stream *connection) {
	if stream.socket == noDescriptor {
		return
	}
	if stream.output.size > 0 && !stream.isConnecting {
		driver.writeInline(stream)
	}
	// A child process between fork and exec would keep the socket registered after close.
	_ = driver.controlPoller(unix.EPOLL_CTL_DEL, stream.socket, 0, 0)
	closeDescriptor(stream.socket)
}

func (driver *Driver) closeConnections() {
	for id := range driver.streams.connections {
		driver.Close(id)
	}
}
