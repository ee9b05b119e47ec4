package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// windowSize bounds a log's share of the process's RSS. It holds 16,384 slots per remapping.
	windowSize        = 256 << 10
	initialMemorySize = 2 << 10
)

// writer appends records to a file through a shared mapping, which survives SIGKILL, or to memory.
// The slot at offset is always inside window and zero, so a reader can tell the end from truncation.
type writer struct {
	window []byte
	offset int
	time   fabric.Instant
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
	w.offset, w.time = headerSize, header.StartedAt
}

// prepare makes room for one record and writes a time record if needed. It returns false if the
// writer has stopped.
func (w *writer) prepare(now fabric.Instant) bool {
	if w.isStopped || len(w.window)-w.offset < maxRecordSize+2*slotSize && !w.grow() {
		return false
	}
	if now != w.time {
		w.time = now
		w.storeSlot(uint64(kindTime), uint64(now), slotSize)
	}
	return true
}

func (w *writer) storeSlot(first, second uint64, recordSize int) {
	slot := w.window[w.offset : w.offset+slotSize]
	binary.LittleEndian.PutUint64(slot[8:], second)
	binary.LittleEndian.PutUint64(slot, first)
	w.offset += recordSize
}

func (w *writer) writeShort(now fabric.Instant, kind Kind, flag uint8, mac fabric.MAC, subject uint32, rack fabric.RackID) {
	if w.prepare(now) {
		w.storeSlot(packHead(kind, flag, mac), packPair(subject, uint32(rack)), slotSize)
	}
}

func (w *writer) writeLong(record *Record) {
	if !w.prepare(record.Time) {
		return
	}
	third, fourth := packPair(record.Packet.Flow, record.Packet.Index), packPair(uint32(record.Node), uint32(record.SourceRack))
	if record.Kind <= KindCheckpoint {
		third, fourth = record.Digest.Checksum, packPair(0, record.Digest.Count)
	}
	binary.LittleEndian.PutUint64(w.window[w.offset+16:], third)
	binary.LittleEndian.PutUint64(w.window[w.offset+24:], fourth)
	w.storeSlot(packHead(record.Kind, record.Flag, record.Key.MAC), packPair(uint32(record.Key.VNI), uint32(record.Rack)), maxRecordSize)
}

func packHead(kind Kind, flag uint8, mac fabric.MAC) uint64 {
	return uint64(kind) | uint64(flag)<<8 | uint64(mac)<<16
}

func packPair(low, high uint32) uint64 { return uint64(low) | uint64(high)<<32 }

func (w *writer) grow() bool {
	if w.file == nil {
		w.window = append(w.window, make([]byte, len(w.window))...)
		return true
	}
	next, err := mapWindow(w.file, w.fileOffset+windowSize)
	if err != nil {
		w.storeSlot(uint64(kindOverflow), 0, slotSize)
		w.isStopped, w.err = true, err
		return false
	}
	for w.offset < len(w.window) {
		w.storeSlot(uint64(kindPadding), 0, slotSize)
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
		w.storeSlot(uint64(kindClose), 0, slotSize)
		w.isStopped = true
	}
	if w.file != nil {
		w.err = errors.Join(w.err, unix.Munmap(w.window), w.file.Truncate(w.fileOffset+int64(w.offset)), w.file.Close())
		w.file, w.window = nil, nil
	}
	return w.err
}
