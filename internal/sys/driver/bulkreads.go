package driver

import (
	"slices"
	"time"
)

// backlogReadSize limits the first read of a connection while the loop is behind. A handshake, a marker or a batch of routes then
// does not wait for the longer messages of hundreds of other connections (journal/restart-of-all-reflectors.md).
const backlogReadSize = 4 << 10

// bulkReadQueue holds the connections whose last read filled the buffer. They are read in rounds, for
// a bounded time between two polls, so a short message on another connection does not wait for a
// whole round.
type bulkReadQueue struct {
	connections []*connection
	// roundLength is the number of leading connections that the current round has yet to read.
	roundLength int
}

func (queue *bulkReadQueue) addConnection(stream *connection) {
	stream.isBulk = true
	queue.connections = append(queue.connections, stream)
}

// continueRound starts a round if the last one has ended.
func (queue *bulkReadQueue) continueRound() {
	if queue.roundLength == 0 {
		queue.roundLength = len(queue.connections)
	}
}

// getReadQueue keeps the replay of another reflector from getting one read per round of hundreds of returning switches.
func (table *streamTable) getReadQueue(stream *connection) *bulkReadQueue {
	if stream.isPriority {
		return &table.priorityReads
	}
	return &table.bulkReads
}

// readBulkConnections reads until the round of queue has ended or duration has passed.
func (driver *Driver) readBulkConnections(queue *bulkReadQueue, duration time.Duration) {
	if queue.roundLength == 0 {
		return
	}
	// The end of a stream may follow a short read, and only another poll reports it.
	driver.loop.hasPendingWork = true
	readCount := 0
	for deadline := Now().Add(duration); readCount < queue.roundLength && (readCount == 0 || Now() < deadline); readCount++ {
		stream := queue.connections[readCount]
		if stream.isBulk = false; !stream.isClosed {
			driver.readConnection(stream, maxReadSize)
		}
	}
	queue.connections, queue.roundLength = slices.Delete(queue.connections, 0, readCount), queue.roundLength-readCount
}
