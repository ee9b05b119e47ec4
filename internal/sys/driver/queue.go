package driver

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxWriteVectors and maxWriteBytes bound one write. The last vector may exceed the bytes.
	maxWriteVectors = 512
	maxWriteBytes   = 1 << 20
	// maxCopyChunk is the size beyond which copied data starts a new chunk instead of growing one.
	maxCopyChunk = 64 << 10
	// An empty queue retains at most this much memory.
	maxRetainedBytes  = 8 << 10
	maxRetainedChunks = 16
)

// largeChunks recycles the buffers of a bulk transfer, whose garbage would otherwise be as large as the transfer.
var largeChunks = sync.Pool{New: func() any { return new([maxCopyChunk]byte) }}

type chunk struct {
	data     []byte
	isShared bool
}

// outputQueue holds a connection's unwritten bytes. Queued bytes are never modified, so a writer
// goroutine may read them while the loop appends.
type outputQueue struct {
	chunks []chunk
	// offset is the number of written bytes of the first chunk.
	offset int
	size   int
	spare  []byte
}

func (queue *outputQueue) appendCopy(data []byte) {
	last := len(queue.chunks) - 1
	if last < 0 || queue.chunks[last].isShared || len(queue.chunks[last].data)+len(data) > maxCopyChunk {
		queue.chunks = append(queue.chunks, chunk{data: queue.spare})
		queue.spare = nil
		last++
	}
	if tail := &queue.chunks[last]; cap(tail.data) < maxCopyChunk && len(tail.data)+len(data) > maxRetainedBytes && len(data) <= maxCopyChunk {
		tail.data = append(largeChunks.Get().(*[maxCopyChunk]byte)[:0], tail.data...) //nolint:forcetypeassert // The pool holds one type.
	}
	queue.chunks[last].data = append(queue.chunks[last].data, data...)
	queue.size += len(data)
}

func (queue *outputQueue) appendShared(data []byte) {
	queue.chunks = append(queue.chunks, chunk{data: data, isShared: true})
	queue.size += len(data)
}

// appendVectors describes the next write, and returns its size.
func (queue *outputQueue) appendVectors(vectors []unix.Iovec) ([]unix.Iovec, int) {
	size, offset := 0, queue.offset
	for _, next := range queue.chunks[:min(len(queue.chunks), maxWriteVectors)] {
		vectors = append(vectors, makeVector(next.data[offset:]))
		if size += len(next.data) - offset; size >= maxWriteBytes {
			break
		}
		offset = 0
	}
	return vectors, size
}

// consumeBytes removes the first count bytes.
func (queue *outputQueue) consumeBytes(count int) {
	queue.size -= count
	queue.offset += count
	writtenCount := 0
	for _, next := range queue.chunks {
		if queue.offset < len(next.data) {
			break
		}
		queue.offset -= len(next.data)
		writtenCount++
		if !next.isShared && cap(next.data) <= maxRetainedBytes {
			queue.spare = next.data[:0]
		} else if !next.isShared && cap(next.data) == maxCopyChunk {
			largeChunks.Put((*[maxCopyChunk]byte)(next.data[:maxCopyChunk]))
		}
	}
	queue.chunks = slices.Delete(queue.chunks, 0, writtenCount)
	if queue.size == 0 && cap(queue.chunks) > maxRetainedChunks {
		queue.chunks = nil
	}
}
