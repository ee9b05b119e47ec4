package vmstore

import (
	"errors"
	"fmt"
)

// FileIndex names one of the two files of a store.
type FileIndex uint8

const (
	firstFile FileIndex = iota
	secondFile
	fileCount
)

// minCapacity holds about 100 VMs.
const minCapacity = 64 << 10

// Disk holds the files of a store. Its methods may block for any time, and only Close is called during another call.
type Disk interface {
	// ReadFile returns nil for a missing file.
	ReadFile(file FileIndex) ([]byte, error)
	// GetFileSize returns 0 for a file that is missing or cannot be accessed.
	GetFileSize(file FileIndex) int
	// ExtendFile creates the file, and appends zeros up to size, so that WriteFile needs no free space. It returns once the
	// whole file is durable.
	ExtendFile(file FileIndex, size int) error
	// WriteFile overwrites a part of an existing file, and returns once that is durable.
	WriteFile(file FileIndex, offset int, content []byte) error
	// Close does not wait for a running call.
	Close()
}

// mirror writes every frame to both files in turn, so one of them is always complete.
type mirror struct {
	disk       Disk
	generation uint64
	// completeFile has every committed frame. The other file is overwritten first.
	completeFile FileIndex
	// capacity is the size of both files, and offset the end of their frames. Both are zero until the next snapshot if
	// the files may differ.
	capacity, offset int
}

func (files *mirror) invalidate() { files.capacity, files.offset = 0, 0 }

// checkFiles invalidates the files if one has been deleted or truncated, and reports whether the next frame can be appended.
func (files *mirror) checkFiles() bool {
	for file := range fileCount {
		if files.disk.GetFileSize(file) < files.capacity {
			files.invalidate()
		}
	}
	return files.offset > 0
}

func (files *mirror) canAppend(payloadSize int) bool {
	return files.offset > 0 && files.offset+frameHeaderSize+payloadSize <= files.capacity
}

// reserveCapacity extends both files to at least size. The first call also syncs what an earlier process has written.
func (files *mirror) reserveCapacity(size int) error {
	if size <= files.capacity {
		return nil
	}
	for file := range fileCount {
		if err := files.disk.ExtendFile(file, size); err != nil {
			return fmt.Errorf("reserve %d bytes: %w", size, err)
		}
	}
	files.capacity = size
	return nil
}

// writeSnapshot starts a generation.
func (files *mirror) writeSnapshot(payload []byte) error {
	files.generation++
	frame := encodeFrame(files.generation, payload)
	for range fileCount {
		target := firstFile + secondFile - files.completeFile
		if err := files.disk.WriteFile(target, 0, frame); err != nil {
			files.invalidate()
			return err
		}
		files.completeFile = target
	}
	files.offset = len(frame)
	return nil
}

// stageFrame has no effect on the records that the next process reads. A further call replaces the frame.
func (files *mirror) stageFrame(payload []byte) error {
	files.completeFile = secondFile
	err := files.disk.WriteFile(firstFile, files.offset, encodeFrame(files.generation, payload))
	if err != nil {
		files.invalidate()
	}
	return err
}

// commitFrame follows stageFrame with the same payload.
func (files *mirror) commitFrame(payload []byte) error {
	frame := encodeFrame(files.generation, payload)
	if err := files.disk.WriteFile(secondFile, files.offset, frame); err != nil {
		// If only the sync has failed, the next process would read the frame from the page cache.
		err = errors.Join(err, files.disk.WriteFile(secondFile, files.offset, make([]byte, frameHeaderSize)))
		files.invalidate()
		return err
	}
	files.offset += len(frame)
	return nil
}
