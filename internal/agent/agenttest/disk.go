// Package agenttest has the fakes on which tests run the VM agent and its store, in a testing/synctest bubble.
package agenttest

import (
	"bytes"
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
	// bootCount invalidates the writes that a power loss has interrupted.
	bootCount int
	// pendingWrite is closed when the running write ends, also if its process has ended. It is nil without one.
	pendingWrite chan struct{}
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
	disk.bootCount++
	keptShare := [...]float64{0, 0.5, 1}[random.IntN(3)]
	for index := range disk.files {
		file := &disk.files[index]
		for offset := 0; offset < len(file.durable); offset += sectorSize {
			end := min(offset+sectorSize, len(file.durable))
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
	content := edit(disk.files[file].cached)
	disk.files[file] = diskFile{cached: content, durable: bytes.Clone(content)}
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

func (disk *openDisk) GetFileSize(file vmstore.FileIndex) int {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return len(disk.files[file].cached)
}

func (disk *openDisk) ExtendFile(file vmstore.FileIndex, size int) error {
	return disk.changeFile(file, size, func([]byte) {})
}

func (disk *openDisk) WriteFile(file vmstore.FileIndex, offset int, content []byte) error {
	return disk.changeFile(file, offset+len(content), func(cached []byte) { copy(cached[offset:], content) })
}

// waitUnlocked needs the mutex.
func (disk *Disk) waitUnlocked(event chan struct{}) {
	disk.mutex.Unlock()
	<-event
	disk.mutex.Lock()
}

// changeFile returns at Close, which does not end a write that has begun.
func (disk *openDisk) changeFile(index vmstore.FileIndex, minSize int, change func(cached []byte)) error {
	result := make(chan error, 1)
	go func() { result <- disk.runWrite(index, minSize, change) }()
	select {
	case err := <-result:
		return err
	case <-disk.closed:
		return vmstore.ErrClosed
	}
}

func (disk *openDisk) runWrite(index vmstore.FileIndex, minSize int, change func(cached []byte)) error {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	for disk.pendingWrite != nil {
		disk.waitUnlocked(disk.pendingWrite)
	}
	if disk.isClosed {
		return vmstore.ErrClosed
	}
	disk.pendingWrite = make(chan struct{})
	defer func() {
		close(disk.pendingWrite)
		disk.pendingWrite = nil
	}()
	file, fault, bootCount := &disk.files[index], disk.fault, disk.bootCount
	if disk.healthyWriteCount > 0 {
		disk.healthyWriteCount, fault = disk.healthyWriteCount-1, Healthy
	}
	if fault == Frozen {
		disk.waitUnlocked(disk.faultEnded)
	}
	switch {
	case bootCount != disk.bootCount:
		return syscall.EIO
	case fault == ReadOnly:
		return syscall.EROFS
	case fault == Full && minSize > len(file.cached):
		return syscall.ENOSPC
	}
	file.cached = append(file.cached, make([]byte, max(0, minSize-len(file.cached)))...)
	if change(file.cached); fault == StalledSync {
		disk.waitUnlocked(disk.faultEnded)
	}
	if fault == FailingSync || bootCount != disk.bootCount {
		return syscall.EIO
	}
	file.durable = append(file.durable[:0], file.cached...)
	return nil
}
