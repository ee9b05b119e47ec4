package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxTailSize covers the metadata at the end of a commit, so a tail differs from the hole that follows a truncation.
const maxTailSize = 128

// fileState is what one file of a database must hold. Pebble only appends to a file, and never opens it for writing again.
type fileState struct {
	mutex sync.Mutex
	// written follows each write, and checked is its value at the last check, or after the first write.
	written, checked fileContent
	isOpen           bool
	// modifiedAt is set at the close of a table file, and else by the first check after the close.
	modifiedAt time.Time
}

// fileContent describes the first size bytes of a file. It is zero for one that an earlier process has written.
type fileContent struct {
	size     int64
	checksum uint32
	tail     []byte
}

// writeFile appends data to file, whose Write may modify it.
func (state *fileState) writeFile(file vfs.File, data []byte) error {
	// Only this method changes written, on one goroutine at a time.
	previous := state.written
	tail := append(bytes.Clone(previous.tail), data[max(0, len(data)-maxTailSize):]...)
	next := fileContent{previous.size + int64(len(data)), crc32.Update(previous.checksum, crc32.IEEETable, data), tail[max(0, len(tail)-maxTailSize):]}
	_, err := file.Write(data)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.written = next; previous.size == 0 {
		state.checked = next
	}
	return err
}

// recordClose follows the last sync. It verifies a table file, which no check reads, on the goroutine that has written it.
func (state *fileState) recordClose(disk vfs.FS, path string) error {
	var modifiedAt time.Time
	if isTableFile(path) {
		info, err := disk.Stat(path)
		if err != nil {
			return err
		}
		modifiedAt = info.ModTime()
		if isIntact, err := hasChecksum(disk, path, 0, state.written.size, state.written.checksum); err != nil || !isIntact {
			return cmp.Or(err, newChangeError(path))
		}
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.isOpen, state.modifiedAt = false, modifiedAt
	return nil
}

func isTableFile(path string) bool { return strings.HasSuffix(path, ".sst") }

func newChangeError(path string) error {
	return fmt.Errorf("%s has been truncated or overwritten", path)
}

// checkFile returns an error if another process has changed the file at path. Without isWhole it only finds the truncation of a log.
func (state *fileState) checkFile(disk vfs.FS, path string, isWhole bool) (err error) {
	state.mutex.Lock()
	written, checked, isOpen := state.written, state.checked, state.isOpen
	state.checked = written
	state.mutex.Unlock()
	isIntact := true
	switch isLog := isOpen && !isTableFile(path); {
	case isLog && isWhole && written.size > 0:
		isIntact, err = hasChecksum(disk, path, 0, written.size, written.checksum)
	case isLog && written.size > checked.size:
		isIntact, err = hasChecksum(disk, path, checked.size-int64(len(checked.tail)), checked.size, crc32.ChecksumIEEE(checked.tail))
	case !isOpen && isWhole:
		info, err := disk.Stat(path)
		if err != nil {
			return err
		}
		if state.modifiedAt.IsZero() {
			state.modifiedAt = info.ModTime()
		}
		isIntact = info.Size() >= written.size && info.ModTime().Equal(state.modifiedAt)
	}
	if err == nil && !isIntact {
		return newChangeError(path)
	}
	return err
}

func hasChecksum(disk vfs.FS, path string, start, end int64, expected uint32) (bool, error) {
	file, err := disk.Open(path)
	if err != nil {
		return false, err
	}
	actual := crc32.NewIEEE()
	count, err := io.Copy(actual, io.NewSectionReader(file, start, end-start))
	return count == end-start && actual.Sum32() == expected, errors.Join(err, file.Close())
}
