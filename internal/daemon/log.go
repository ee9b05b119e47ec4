package daemon

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes bounds the records that wait for a slow output.
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout bounds the wait of an exiting node for its output.
	logFlushTimeout = time.Second
)

// OpenLog returns a logger that never blocks, although output may, as a full pipe does. Records beyond
// maxQueuedLogBytes are dropped, and counted in a later one. flush waits for the queued records.
func OpenLog(output io.Writer, newHandler func(io.Writer) slog.Handler) (logger *slog.Logger, flush func()) {
	queue := &logQueue{output: output, direct: slog.New(newHandler(output))}
	return slog.New(newHandler(queue)), queue.flush
}

type logQueue struct {
	output io.Writer
	// direct writes to output, and only the writing goroutine uses it.
	direct *slog.Logger

	mutex        sync.Mutex
	records      [][]byte
	queuedBytes  int
	droppedCount int
	// drained is nil unless a goroutine is writing. That one closes it when it ends.
	drained chan struct{}
}

// Write takes one whole record, as a slog handler writes it.
func (queue *logQueue) Write(record []byte) (int, error) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.queuedBytes >= maxQueuedLogBytes {
		queue.droppedCount++
		return len(record), nil
	}
	queue.records, queue.queuedBytes = append(queue.records, append([]byte(nil), record...)), queue.queuedBytes+len(record)
	if queue.drained == nil {
		queue.drained = make(chan struct{})
		go queue.writeRecords()
	}
	return len(record), nil
}

func (queue *logQueue) writeRecords() {
	for {
		queue.mutex.Lock()
		records, droppedCount := queue.records, queue.droppedCount
		if queue.records, queue.queuedBytes, queue.droppedCount = nil, 0, 0; len(records) == 0 {
			close(queue.drained)
			queue.drained = nil
			queue.mutex.Unlock()
			return
		}
		queue.mutex.Unlock()
		// One write per record keeps it whole in a pipe that other processes share. A failure cannot be logged.
		for _, record := range records {
			_, _ = queue.output.Write(record)
		}
		if droppedCount > 0 {
			queue.direct.Error("log records dropped, because the output was blocked", "count", droppedCount)
		}
	}
}

func (queue *logQueue) flush() {
	queue.mutex.Lock()
	drained := queue.drained
	queue.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}
