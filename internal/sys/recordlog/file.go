package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/sys/atomicfile"
	"bilvane.example/evpn/internal/sys/diskworker"
)

// The file is rewritten once it has growthFactor times its size after the last rewrite, plus one to three times minGrowth.
// All switches log at about the same rate, and on one host their rewrites must not coincide.
const growthFactor, minGrowth = 3, 4 << 20

var (
	errChanged    = errors.New("the file has been deleted, replaced or truncated")
	errRewriteDue = errors.New("the file needs a rewrite")
)

var worker = diskworker.Worker[operation, result]{Name: "evpn-record-log", Run: new(logFile).runOperation, RelayedErrors: []error{errChanged, errRewriteDue}}

func init() { worker.ServeIfChild() }

type operationKind uint8

const (
	readOperation operationKind = iota
	appendOperation
	rewriteOperation
	// probeOperation returns once the disk has completed or failed a write.
	probeOperation
)

type operation struct {
	Kind    operationKind
	Path    string
	Entries []byte
	// NeedsSync and VerifiesFile belong to an appendOperation, whose Entries may be empty.
	NeedsSync, VerifiesFile bool

	// The remaining fields belong to a rewriteOperation.
	Watermark fabric.Timestamp
	// DropsTombstones omits the withdrawn addresses, because an entry that replaces one may be missing.
	DropsTombstones bool
	// SkipsUnreadable means that Entries has every removal and expiry mark, so the former file is not their only copy.
	SkipsUnreadable bool
}

// result is that of a readOperation or a rewriteOperation.
type result struct {
	// SyncedEntries has the removals and expiry marks. Only a readOperation sets DamagedCount, and Entries, which has the addresses too.
	SyncedEntries, Entries []byte
	DamagedCount           int
}

// logFile makes every access to the file, one operation at a time. A new one appends only after a read or a rewrite.
type logFile struct {
	// isInMemory means that the file system is a tmpfs, on which no call waits for a disk.
	isInMemory bool
	// file is the one that was last read or written, or nil. It keeps its entries if another program deletes or replaces it.
	file              *os.File
	size, rewriteSize int
}

func (f *logFile) runOperation(request *operation) (answer result, err error) {
	switch request.Kind {
	case readOperation:
		answer, err = f.readFile(request.Path)
	case appendOperation:
		if err = f.appendEntries(request); errors.Is(err, errChanged) || errors.Is(err, errRewriteDue) {
			return answer, err
		}
	case rewriteOperation:
		answer, err = f.rewriteFile(request)
	case probeOperation:
		if probe, err := atomicfile.Create(request.Path, 0o600); err == nil {
			probe.Discard()
			// An error shows that the disk answers.
			_ = atomicfile.SyncParent(request.Path)
		}
	}
	if err != nil {
		// An open file would keep a failed file system from being unmounted.
		if f.closeFile(); request.Kind != readOperation {
			markIncomplete(request.Path)
		}
	}
	return answer, err
}

// markIncomplete ends the file at path with a part of an entry, so that a start knows that entries are missing. That needs no free block.
func markIncomplete(path string) {
	if info, err := os.Stat(path); err == nil && info.Size()%entrySize == 0 {
		// The caller reports the failure of the disk.
		_ = os.Truncate(path, info.Size()+1)
	}
}

func drawRewriteSize(size int) int { return growthFactor*size + minGrowth + rand.IntN(2*minGrowth) }

func (f *logFile) readFile(path string) (result, error) {
	var compacted bytes.Buffer
	c := newCompaction(&compacted, math.MinInt64)
	size, err := f.addFileAtPath(c, path)
	if err = errors.Join(err, c.finish()); err == nil && c.damagedCount == 0 {
		f.size, f.rewriteSize = size, drawRewriteSize(c.size)
	}
	return result{SyncedEntries: c.syncedEntries, Entries: compacted.Bytes(), DamagedCount: c.damagedCount}, err
}

// addFileAtPath adds the file at path to c, unless it is absent or f.file, and returns the size that it has added.
func (f *logFile) addFileAtPath(c *compaction, path string) (size int, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || f.isOpenFile(info) {
		return 0, err
	}
	return int(info.Size()), c.addFile(file, int(info.Size()))
}

func (f *logFile) isOpenFile(info fs.FileInfo) bool {
	if f.file == nil {
		return false
	}
	own, err := f.file.Stat()
	return err == nil && os.SameFile(own, info)
}

// verifyFile returns errChanged unless a start would read each entry that was written. Appends leave no hole, so a truncation shows in the size.
func (f *logFile) verifyFile(path string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && f.size == 0 && f.file == nil:
		return nil
	case err != nil:
		return fmt.Errorf("%w: %w", errChanged, err)
	case int(info.Size()) != f.size || f.file != nil && !f.isOpenFile(info):
		return fmt.Errorf("%w: it has %d bytes, and %d were written", errChanged, info.Size(), f.size)
	}
	return nil
}

func (f *logFile) appendEntries(request *operation) (err error) {
	if f.rewriteSize == 0 || f.size+len(request.Entries) > f.rewriteSize {
		return errRewriteDue
	}
	if request.VerifiesFile || f.file == nil {
		if err := f.verifyFile(request.Path); err != nil || len(request.Entries) == 0 && !request.NeedsSync {
			return err
		}
	}
	if f.file == nil {
		if err := f.openFile(request.Path); err != nil {
			return err
		}
	}
	if err = f.writeData(request.Entries); err == nil && request.NeedsSync {
		err = errors.Join(f.file.Sync(), atomicfile.SyncParent(request.Path))
	}
	f.size += len(request.Entries)
	return err
}

func (f *logFile) openFile(path string) (err error) {
	f.file, err = os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	return err
}

// writeData bypasses the scheduler if the write cannot block. Otherwise each one wakes the runtime's monitor thread, which costs
// more than the write (journal/switch-record-log.md).
func (f *logFile) writeData(data []byte) error {
	if f.isInMemory && len(data) > 0 {
		if count, _, errno := unix.RawSyscall(unix.SYS_WRITE, f.file.Fd(), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data))); errno == 0 {
			data = data[count:]
		}
	}
	if len(data) == 0 {
		return nil
	}
	_, err := f.file.Write(data)
	return err
}

// rewriteFile merges request.Entries, the open file, and another one that now has the path, as after a late mount. The first has the latest entries.
func (f *logFile) rewriteFile(request *operation) (result, error) {
	replacement, err := atomicfile.Create(request.Path, 0o600)
	if err != nil {
		return result{}, err
	}
	defer replacement.Discard()
	c := newCompaction(replacement, request.Watermark)
	c.dropsTombstones = request.DropsTombstones
	if c.addEntries(request.Entries); f.file != nil {
		var info fs.FileInfo
		if info, err = f.file.Stat(); err == nil {
			err = c.addFile(f.file, int(info.Size()))
		}
	}
	// An entry that replaces a tombstone may be in what cannot be read.
	c.dropsTombstones = c.dropsTombstones || err != nil
	if _, pathErr := f.addFileAtPath(c, request.Path); !request.SkipsUnreadable && (err != nil || pathErr != nil) {
		return result{}, errors.Join(err, pathErr)
	}
	if err := c.finish(); err != nil {
		return result{}, err
	}
	if err := replacement.Commit(); err != nil {
		return result{}, err
	}
	f.closeFile()
	f.size, f.rewriteSize = c.size, drawRewriteSize(c.size)
	return result{SyncedEntries: c.syncedEntries}, f.openFile(request.Path)
}

func (f *logFile) closeFile() {
	if f.file != nil {
		// Each write has reported its error.
		_ = f.file.Close()
	}
	f.file, f.rewriteSize = nil, 0
}
