// Package agenttest has the fakes on which tests run the VM agent and its store, in a testing/synctest bubble.
package agenttest

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"syscall"

	"bilvane.example/evpn/internal/agent/vmstore"
)

// DiskFault is how a Disk treats a write.
type DiskFault uint8

const (
	// Healthy completes each write.
	Healthy DiskFault = iota
	// Full extends no file.
	Full
	// ReadOnly refuses each write.
	ReadOnly
	// FailingSync puts a write into the page cache, and returns an error.
	FailingSync
	// Frozen blocks a write before the page cache.
	Frozen
	// StalledSync blocks a write after the page cache.
	StalledSync
	// DiskFaultCount is the number of values.
	DiskFaultCount
)

func (fault DiskFault) String() string {
	return [...]string{"healthy", "full", "read-only", "failing sync", "frozen", "stalled sync"}[fault]
}

// sectorSize is the unit that a power loss does not tear. It is small, so that most frames span several.
const sectorSize = 64

// Disk holds the files of a store, in a page cache and on the medium. The zero value is an empty, healthy disk.
type Disk struct {
	mutex sync.Mutex
	files [2]diskFile
	fault DiskFault
	// healthyWriteCount is the number of writes that fault still exempts.
	healthyWriteCount int
	// faultEnded is closed when fault changes.
	faultEnded chan struct{}
	// mountCount invalidates the writes that a power loss or ReplaceFiles has interrupted.
	mountCount int
	// pendingWrites has a channel that is closed when the running write of each file ends, also if its process has ended, or nil.
	pendingWrites [2]chan struct{}
}

type diskFile struct{ cached, durable []byte }

// SetFault applies fault to each write after the next healthyWriteCount, and continues a blocked one.
func (disk *Disk) SetFault(fault DiskFault, healthyWriteCount int) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if disk.faultEnded != nil {
		close(disk.faultEnded)
	}
	disk.fault, disk.healthyWriteCount, disk.faultEnded = fault, healthyWriteCount, make(chan struct{})
}

// LosePower keeps a random subset of the sectors that are not durable. No process may have the disk open.
func (disk *Disk) LosePower(random *rand.Rand) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.mountCount++
	keptShare := [...]float64{0, 0.5, 1}[random.IntN(3)]
	for index := range disk.files {
		file := &disk.files[index]
		for offset := 0; offset < min(len(file.durable), len(file.cached)); offset += sectorSize {
			end := min(offset+sectorSize, len(file.durable), len(file.cached))
			if !bytes.Equal(file.durable[offset:end], file.cached[offset:end]) && random.Float64() < keptShare {
				copy(file.durable[offset:end], file.cached[offset:end])
			}
		}
		file.cached = bytes.Clone(file.durable)
	}
}

// EditFile replaces the content of file by the result of edit.
func (disk *Disk) EditFile(file vmstore.FileIndex, edit func(content []byte) []byte) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	cached, durable := edit(disk.files[file].cached), edit(disk.files[file].durable)
	disk.files[file] = diskFile{cached: cached, durable: durable}
}

// CopyFiles returns what the medium holds.
func (disk *Disk) CopyFiles() [2][]byte {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return [2][]byte{bytes.Clone(disk.files[0].durable), bytes.Clone(disk.files[1].durable)}
}

// ReplaceFiles mounts a disk with a result of CopyFiles.
func (disk *Disk) ReplaceFiles(contents [2][]byte) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.mountCount++
	for index, content := range contents {
		disk.files[index] = diskFile{cached: bytes.Clone(content), durable: bytes.Clone(content)}
	}
}

// Open returns the access of one process. Its Close ends that process, whose blocked write may still complete.
func (disk *Disk) Open() vmstore.Disk { return &openDisk{Disk: disk, closed: make(chan struct{})} }

type openDisk struct {
	*Disk
	closed   chan struct{}
	isClosed bool
}

func (disk *openDisk) Close() {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if !disk.isClosed {
		disk.isClosed = true
		close(disk.closed)
	}
}

func (disk *openDisk) ReadFile(file vmstore.FileIndex) ([]byte, error) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return bytes.Clone(disk.files[file].cached), nil
}

func (disk *openDisk) CheckFile(file vmstore.FileIndex, minSize, start, end int, checksum uint32) error {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if content := disk.files[file].cached; len(content) < max(minSize, end) || crc32.Checksum(content[start:end], crc32.MakeTable(crc32.Castagnoli)) != checksum {
		return vmstore.ErrChanged
	}
	return nil
}

// diskWrite extends file to at least minSize, and writes content at offset.
type diskWrite struct {
	file              vmstore.FileIndex
	minSize, offset   int
	expected, content []byte
}

func (disk *openDisk) ExtendFile(file vmstore.FileIndex, size int) error {
	return disk.changeFile(diskWrite{file: file, minSize: size})
}

func (disk *openDisk) WriteFile(file vmstore.FileIndex, offset int, expected, content []byte) error {
	return disk.changeFile(diskWrite{file: file, minSize: offset + len(content), offset: offset, expected: expected, content: content})
}

// waitUnlocked needs the mutex.
func (disk *Disk) waitUnlocked(event chan struct{}) {
	disk.mutex.Unlock()
	<-event
	disk.mutex.Lock()
}

// changeFile returns at Close, which does not end a write that has begun.
func (disk *openDisk) changeFile(write diskWrite) error {
	result := make(chan error, 1)
	go func() { result <- disk.runWrite(write) }()
	select {
	case err := <-result:
		return err
	case <-disk.closed:
		return vmstore.ErrClosed
	}
}

func (disk *openDisk) runWrite(write diskWrite) error {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	pending := &disk.pendingWrites[write.file]
	for *pending != nil {
		disk.waitUnlocked(*pending)
	}
	if disk.isClosed {
		return vmstore.ErrClosed
	}
	*pending = make(chan struct{})
	defer func() {
		close(*pending)
		*pending = nil
	}()
	file, fault, mountCount := &disk.files[write.file], disk.fault, disk.mountCount
	if disk.healthyWriteCount > 0 {
		disk.healthyWriteCount, fault = disk.healthyWriteCount-1, Healthy
	}
	if fault == Frozen {
		disk.waitUnlocked(disk.faultEnded)
	}
	switch {
	case mountCount != disk.mountCount:
		return syscall.EIO
	case fault == ReadOnly:
		return syscall.EROFS
	case !bytes.HasPrefix(file.cached[min(write.offset, len(file.cached)):], write.expected):
		return vmstore.ErrChanged
	case fault == Full && write.minSize > len(file.cached):
		return syscall.ENOSPC
	}
	file.cached = append(file.cached, make([]byte, max(0, write.minSize-len(file.cached)))...)
	if copy(file.cached[write.offset:], write.content); fault == StalledSync {
		disk.waitUnlocked(disk.faultEnded)
	}
	if fault == FailingSync || mountCount != disk.mountCount {
		return syscall.EIO
	}
	// Linux marks the pages of a failed sync as clean, so no later sync writes them.
	file.durable = append(file.durable, make([]byte, max(0, len(file.cached)-len(file.durable)))...)
	if end := write.offset + len(write.content); end <= len(file.cached) {
		copy(file.durable[write.offset:end], file.cached[write.offset:end])
	}
	return nil
}
