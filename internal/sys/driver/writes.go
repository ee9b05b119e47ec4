package driver

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/core/node"
)

const (
	maxWriterCount = 8
	// minPooledWrite is the backlog from which a writer goroutine, not the loop, makes the write.
	minPooledWrite = 16 << 10
	// maxQueuedJobs bounds the pool's queue. Beyond it the loop makes the write.
	maxQueuedJobs = 1024
)

// Write implements node.Network.
func (driver *Driver) Write(id node.ConnectionID, data []byte) {
	if stream := driver.streams.connections[id]; stream != nil && len(data) > 0 {
		stream.output.appendCopy(data)
		driver.markDirty(stream)
	}
}

// WriteShared implements node.Network.
func (driver *Driver) WriteShared(id node.ConnectionID, data []byte) {
	if stream := driver.streams.connections[id]; stream != nil && len(data) > 0 {
		stream.output.appendShared(data)
		driver.markDirty(stream)
	}
}

// GetBacklog implements node.Network.
func (driver *Driver) GetBacklog(id node.ConnectionID) int {
	if stream := driver.streams.connections[id]; stream != nil {
		return stream.output.size
	}
	return 0
}

// IsAcknowledged implements node.Network.
func (driver *Driver) IsAcknowledged(id node.ConnectionID) bool {
	stream := driver.streams.connections[id]
	if stream == nil || stream.output.size > 0 {
		return false
	}
	size, err := unix.IoctlGetInt(stream.socket, unix.SIOCOUTQ)
	return err == nil && size == 0
}

func (driver *Driver) markDirty(stream *connection) {
	if stream.output.size > 0 && !stream.isDirty && !stream.isBlocked && !stream.isWriting {
		stream.isDirty = true
		driver.streams.dirty = append(driver.streams.dirty, stream)
	}
}

func (driver *Driver) setBlocked(stream *connection, isBlocked bool) {
	stream.isBlocked = isBlocked
	events := uint32(readEvents)
	if isBlocked {
		events |= unix.EPOLLOUT
		// If the socket is already writable again and still on epoll's ready list from the last
		// poll, the modification notifies nobody. Only another poll finds it.
		driver.loop.hasPendingWork = true
	}
	if driver.controlPoller(unix.EPOLL_CTL_MOD, stream.socket, events, uint64(stream.id)) != nil {
		driver.failConnection(stream)
	}
}

// flushStreams makes one write per dirty connection. A connection that can take more is appended
// to the list again, for the next flush.
func (driver *Driver) flushStreams() {
	dirtyCount := len(driver.streams.dirty)
	for _, stream := range driver.streams.dirty {
		stream.isDirty = false
		if !stream.isClosed && (stream.output.size < minPooledWrite || !driver.submitWrite(stream)) {
			driver.writeInline(stream)
		}
	}
	driver.streams.dirty = slices.Delete(driver.streams.dirty, 0, dirtyCount)
}

func (driver *Driver) writeInline(stream *connection) {
	var job writeJob
	job.vectors, job.size = stream.output.appendVectors(driver.streams.vectors[:0])
	job.writtenCount, job.errno = writeStream(stream.socket, job.vectors)
	driver.streams.vectors = job.vectors
	driver.completeWrite(stream, &job)
}

func (driver *Driver) completeWrite(stream *connection, job *writeJob) {
	clear(job.vectors)
	driver.counters.streamBytesSent.Add(uint64(job.writtenCount))
	stream.output.consumeBytes(job.writtenCount)
	switch {
	case stream.isClosed:
	case job.errno != 0:
		// The peer's last bytes, such as a NOTIFICATION, may be unread. epoll reports the broken
		// connection, and the read path delivers them before it reports the disconnect.
		driver.counters.connectionErrors.Add(1)
		_ = unix.Shutdown(stream.socket, unix.SHUT_RDWR) // It fails if the kernel has already closed it.
	case stream.output.size == 0:
		driver.streams.hasDrainedBacklog = true
	case job.writtenCount < job.size:
		driver.setBlocked(stream, true)
	default:
		driver.markDirty(stream)
	}
}

// writeJob is one write and its result.
type writeJob struct {
	vectors      []unix.Iovec
	size         int
	writtenCount int
	errno        unix.Errno
}

// writerPool spreads the kernel's copying of large writes over several threads. A connection has at
// most one job at a time, which keeps its bytes in order, and a job never waits for a slow peer.
type writerPool struct {
	isStarted bool
	// jobs is nil if the process has no processor to spare.
	jobs    chan *connection
	workers sync.WaitGroup

	mutex     sync.Mutex
	completed []*connection
}

func (pool *writerPool) start(wakeFD int) {
	pool.isStarted = true
	// One processor stays free for the loop.
	workerCount := min(runtime.GOMAXPROCS(0)-1, maxWriterCount)
	if workerCount > 0 {
		pool.jobs = make(chan *connection, maxQueuedJobs)
	}
	for range workerCount {
		pool.workers.Go(func() { pool.runWorker(wakeFD) })
	}
}

func (pool *writerPool) runWorker(wakeFD int) {
	for stream := range pool.jobs {
		stream.job.writtenCount, stream.job.errno = writeStream(stream.socket, stream.job.vectors)
		pool.mutex.Lock()
		pool.completed = append(pool.completed, stream)
		isFirst := len(pool.completed) == 1
		pool.mutex.Unlock()
		if isFirst {
			signalEventFD(wakeFD)
		}
	}
}

func (pool *writerPool) stop() {
	if pool.jobs != nil {
		close(pool.jobs)
		pool.workers.Wait()
	}
}

// submitWrite reports whether the pool took the write.
func (driver *Driver) submitWrite(stream *connection) bool {
	pool := &driver.writers
	if !pool.isStarted {
		pool.start(driver.wakeFD)
	}
	if len(pool.jobs) == cap(pool.jobs) {
		return false
	}
	stream.isWriting = true
	stream.job.vectors, stream.job.size = stream.output.appendVectors(stream.job.vectors[:0])
	pool.jobs <- stream
	return true
}

func (driver *Driver) collectWrites() {
	pool := &driver.writers
	pool.mutex.Lock()
	completed := pool.completed
	pool.completed = nil
	pool.mutex.Unlock()
	for _, stream := range completed {
		stream.isWriting = false
		driver.completeWrite(stream, &stream.job)
		if stream.isClosed {
			driver.finishClose(stream)
		}
	}
}
