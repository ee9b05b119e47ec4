package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// windowSize bounds a log's share of the process's RSS.
	windowSize        = 256 << 10
	initialMemorySize = 2 << 10
)

// writer appends records to a file through a shared mapping, which survives SIGKILL, or to memory.
// The byte at offset is always inside window and zero, so a reader can tell the end from truncation.
type writer struct {
	window []byte
	offset int
	coder  deltaCoder
	// file is nil for a log in memory.
	file       *os.File
	fileOffset int64
	// isStopped is set by close and by an error. Later records are discarded.
	isStopped bool
	err       error
}

func (w *writer) writeHeader(header Header) {
	w.window[8] = formatVersion
	w.window[9] = byte(header.Role)
	binary.LittleEndian.PutUint32(w.window[16:], uint32(header.Node))
	binary.LittleEndian.PutUint32(w.window[20:], header.Incarnation)
	binary.LittleEndian.PutUint64(w.window[24:], uint64(header.StartedAt))
	copy(w.window, formatMagic)
	w.offset, w.coder.time = headerSize, header.StartedAt
}

// Append adds a record. Its time must not precede that of the previous one.
func (w *writer) Append(record *Record) {
	if w.reserveRecord() {
		w.finishRecord(record.Kind, w.coder.encodeBody(w.window[w.offset+1:], record))
	}
}

// reserveRecord reports whether the window has room. The end of the log needs two more bytes: a marker, and the zero after it.
func (w *writer) reserveRecord() bool {
	return !w.isStopped && (len(w.window)-w.offset >= maxRecordSize+2 || w.grow())
}

func (w *writer) finishRecord(kind Kind, bodySize int) {
	w.storeKind(kind)
	w.offset += bodySize
}

func (w *writer) storeKind(kind Kind) {
	w.window[w.offset] = byte(kind)
	w.offset++
}

func (w *writer) grow() bool {
	if w.file == nil {
		w.window = append(w.window, make([]byte, len(w.window))...)
		return true
	}
	next, err := mapWindow(w.file, w.fileOffset+windowSize)
	if err != nil {
		w.storeKind(kindOverflow)
		w.isStopped, w.err = true, err
		return false
	}
	for w.offset < len(w.window) {
		w.storeKind(kindPadding)
	}
	w.err = errors.Join(w.err, unix.Munmap(w.window))
	w.window, w.offset = next, 0
	w.fileOffset += windowSize
	return true
}

// mapWindow allocates the blocks first: on a full disk, a store into a sparse file is a SIGBUS.
func mapWindow(file *os.File, offset int64) ([]byte, error) {
	err := unix.Fallocate(int(file.Fd()), 0, offset, windowSize)
	if err != nil {
		_, err = file.WriteAt(make([]byte, windowSize), offset)
	}
	if err != nil {
		return nil, fmt.Errorf("extend history log: %w", err)
	}
	window, err := unix.Mmap(int(file.Fd()), offset, windowSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map history log %s at offset %d: %w", file.Name(), offset, err)
	}
	return window, nil
}

func (w *writer) close() error {
	if !w.isStopped {
		w.storeKind(kindClose)
		w.isStopped = true
	}
	if w.file != nil {
		w.err = errors.Join(w.err, unix.Munmap(w.window), w.file.Truncate(w.fileOffset+int64(w.offset)), w.file.Close())
		w.file, w.window = nil, nil
	}
	return w.err
}
