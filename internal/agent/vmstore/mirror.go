package vmstore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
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

// ErrChanged means that a file does not have what this process has written.
var ErrChanged = errors.New("a file of the VM store has been changed or replaced")

// Disk holds the files of a store. Its methods may block for any time. Only Close, and WriteFile of the other file, are called
// during another call.
type Disk interface {
	// ReadFile returns nil for a missing file.
	ReadFile(file FileIndex) ([]byte, error)
	// CheckFile fails unless the file is writable, has at least minSize bytes, and its bytes from start to end have the CRC-32C checksum.
	CheckFile(file FileIndex, minSize, start, end int, checksum uint32) error
	// ExtendFile creates the file, and allocates it up to size, so that WriteFile needs no free space. It returns once the
	// whole file is durable.
	ExtendFile(file FileIndex, size int) error
	// WriteFile overwrites a part of an existing file, and returns once that is durable. Unless the file has expected at
	// offset, it returns ErrChanged and writes nothing.
	WriteFile(file FileIndex, offset int, expected, content []byte) error
	// Close does not wait for a running call.
	Close()
}

// mirror writes every frame to both files in turn, so one of them is always complete.
type mirror struct {
	disk Disk
	// Version and offset are the end of the committed frames. offset is zero until this disk has a snapshot.
	Version
	offset int
	// opened is the log that this process has read, without its frames. Its own snapshots have the generations from
	// firstGeneration to lastGeneration.
	opened                          Version
	openedFrameCount                int
	firstGeneration, lastGeneration uint64
	// isVerified means that both files are durable and end at offset, as far as the last operation could tell. checksum is
	// then that of the bytes before offset.
	isVerified bool
	checksum   uint32
	// capacity is the allocated size of both files, or zero if that is unknown.
	capacity int
	// stagedHeader is what firstFile has at offset.
	stagedHeader []byte
}

func (files *mirror) invalidate() { files.capacity, files.isVerified = 0, false }

// checkFiles invalidates the files unless they have the end mark, or with isWhole the entire log. It returns isVerified.
func (files *mirror) checkFiles(isWhole bool) bool {
	start, checksum := files.offset, uint32(0)
	if isWhole {
		start, checksum = 0, files.checksum
	}
	checksum = crc32.Update(checksum, checksumTable, encodeMark(files.Generation, endFlag))
	for file := range fileCount {
		if files.isVerified && files.disk.CheckFile(file, files.capacity, start, files.offset+frameHeaderSize, checksum) != nil {
			files.invalidate()
		}
	}
	return files.isVerified
}

func (files *mirror) canAppend(payloadSize int) bool {
	return files.isVerified && files.offset+getFrameSize(payloadSize)+frameHeaderSize <= files.capacity
}

// reserveCapacity extends both files to at least size.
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

// readLog returns an error for a file that cannot be read only if the other lacks a part of the log.
func readLog(disk Disk) (decodedLog, error) {
	var contents [fileCount][]byte
	var readErrors [fileCount]error
	for file := range fileCount {
		contents[file], readErrors[file] = disk.ReadFile(file)
	}
	log, err := decodeLog(contents)
	if log.frames == nil {
		return log, errors.Join(err, errors.Join(readErrors[:]...))
	}
	return log, nil
}

// checkReadable returns an error unless the next process would read every committed frame.
func (files *mirror) checkReadable() error {
	log, err := readLog(files.disk)
	if err == nil && files.offset > 0 && (log.ID != files.ID || log.Generation < files.Generation || log.Generation == files.Generation && log.size < files.offset) {
		return ErrChanged
	}
	return err
}

// canOverwrite reports whether log has no confirmed change that this process has never known. The child of the previous process may
// have added one frame, or one copy of a snapshot.
func (files *mirror) canOverwrite(log decodedLog) bool {
	switch {
	case log.ID != files.ID:
		return false
	case log.Generation == files.opened.Generation:
		return files.openedFrameCount == 0 || len(log.frames) <= files.openedFrameCount+1
	case log.Generation < files.opened.Generation, files.firstGeneration <= log.Generation && log.Generation <= files.lastGeneration:
		return true
	}
	return files.opened.Generation == 0 && files.offset == 0 || len(log.frames) == 1 && !log.isMirrored
}

// secureOneFile makes one file a durable copy of whatever log the disk has, so that the other can be overwritten. It writes
// the bytes that it has read, because the page cache also has those whose sync has failed.
func (files *mirror) secureOneFile() (FileIndex, error) {
	log, err := readLog(files.disk)
	switch {
	case log.frames == nil && err == nil && files.offset == 0:
		return secondFile, files.disk.WriteFile(secondFile, 0, nil, fmt.Appendf(nil, creationMark+storeIDFormat, files.ID))
	case log.frames == nil:
		// The snapshot repairs the damage.
		return secondFile, nil
	case !files.canOverwrite(log):
		return 0, errors.New("data_dir now has another or a later VM store: move its files away to keep the running VMs, or stop the process and start it with them")
	}
	files.lastGeneration = max(files.lastGeneration, log.Generation)
	content, flag := slices.Concat(append(log.frames, make([]byte, frameHeaderSize))...)[:log.size], uint64(endFlag)
	if log.Generation == files.Generation && files.offset > 0 {
		// A further frame is that of calls that have failed.
		content = content[:min(len(content), files.offset)]
	}
	if log.snapshotFile == firstFile {
		flag = revocationFlag
	}
	return log.snapshotFile, files.disk.WriteFile(log.snapshotFile, 0, nil, append(content, encodeMark(log.Generation, flag)...))
}

// writeSnapshot starts a generation. It follows reserveCapacity.
func (files *mirror) writeSnapshot(records []byte) (err error) {
	completeFile := secondFile
	if !files.isVerified {
		completeFile, err = files.secureOneFile()
	}
	files.lastGeneration++
	frame := encodeFrame(files.lastGeneration, append(fmt.Appendf(nil, storeIDFormat, files.ID), records...))
	endMark := encodeMark(files.lastGeneration, endFlag)
	for _, file := range []FileIndex{firstFile + secondFile - completeFile, completeFile} {
		if err == nil {
			err = files.disk.WriteFile(file, 0, nil, append(frame, endMark...))
		}
	}
	if err != nil {
		files.invalidate()
		return err
	}
	files.Generation, files.offset, files.checksum = files.lastGeneration, len(frame), crc32.Checksum(frame, checksumTable)
	files.isVerified, files.stagedHeader = true, endMark
	return nil
}

// encodeTail returns the frame of payload, unless that is empty, and the end mark.
func (files *mirror) encodeTail(payload []byte) []byte {
	if len(payload) == 0 {
		return encodeMark(files.Generation, endFlag)
	}
	return slices.Concat(encodeFrame(files.Generation, payload), encodeMark(files.Generation, endFlag))
}

// stageFrame has no effect on the records that the next process reads, unless secondFile is damaged. A further call replaces
// the frame, and one without a payload removes it.
func (files *mirror) stageFrame(payload []byte) error {
	tail := files.encodeTail(payload)
	err := files.disk.WriteFile(firstFile, files.offset, files.stagedHeader, tail)
	if files.stagedHeader = tail[:frameHeaderSize]; err != nil {
		// The frame may be in the page cache. secondFile voids it in any case.
		_ = files.revokeFrame()
		files.invalidate()
	}
	return err
}

func (files *mirror) revokeFrame() error {
	return files.disk.WriteFile(firstFile, files.offset, files.stagedHeader, encodeMark(files.Generation, revocationFlag))
}

// errAbandoned means that commitFrame has revoked its frame, because one of its calls has failed meanwhile.
var errAbandoned = errors.New("the frame has a call that has failed")

// commitFrame follows stageFrame with the same payload. If abandoned is closed first, it revokes the frame without waiting for
// the stalled write, which the process may not outlast. isRevoked means that no later process reads the frame.
func (files *mirror) commitFrame(payload []byte, abandoned <-chan struct{}) (isRevoked bool, err error) {
	tail, endMark, result := files.encodeTail(payload), files.encodeTail(nil), make(chan error, 1)
	go func() { result <- files.disk.WriteFile(secondFile, files.offset, endMark, tail) }()
	select {
	case err = <-result:
		if err == nil {
			frame := tail[:len(tail)-frameHeaderSize]
			files.offset, files.checksum, files.stagedHeader = files.offset+len(frame), crc32.Update(files.checksum, checksumTable, frame), endMark
			return false, nil
		}
		isRevoked = files.revokeFrame() == nil
	case <-abandoned:
		isRevoked = files.revokeFrame() == nil
		err = errors.Join(errAbandoned, <-result)
	}
	// Either mark suffices while its file is intact.
	isRevoked = files.disk.WriteFile(secondFile, files.offset, tail[:frameHeaderSize], endMark) == nil || isRevoked
	files.invalidate()
	return isRevoked, err
}
