// Package recordlog is the file in which a switch keeps the records that it must not step back from after a restart. One goroutine
// writes, and the loop never waits for it. Nothing is confirmed on the strength of the file, so a switch carries on without it.
package recordlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/sys/atomicfile"
)

const (
	// The file is rewritten once it has growthFactor times its size after the last rewrite, plus one to three times minGrowth.
	// All switches log at about the same rate, and on one host their rewrites must not coincide.
	growthFactor, minGrowth = 3, 4 << 20
	// maxPendingSize bounds the addresses that wait for a stalled or failing disk.
	maxPendingSize = 4 << 20
	// The buffer of pending entries is kept up to retainedSize, or retainedFactor times the last batch.
	retainedSize, retainedFactor = 64 << 10, 8
	// retryInterval follows a failed write, and stallTimeout bounds each wait for the writer.
	retryInterval, stallTimeout = 10 * time.Second, time.Second
)

// ErrStalled is the error of CheckRestart.
var ErrStalled = fmt.Errorf("the disk of the record log has not completed a write within %v", stallTimeout)

// Log implements device.RecordLog.
type Log struct {
	path                    string
	logger                  *slog.Logger
	wakeup, closing, closed chan struct{}
	// probes carries a channel that the writer closes once the disk has answered.
	probes chan chan struct{}

	mutex   sync.Mutex
	pending []byte
	// needsSync means that pending has more than addresses, which must outlast a power loss.
	needsSync bool
	watermark fabric.Timestamp

	// The writer owns the remaining fields. file is nil before its first write, and after an error.
	file              *appendFile
	size, rewriteSize int
	hasFailed         bool
}

// GetPath returns the file of the switch whose configuration is at configPath. systemd sets STATE_DIRECTORY for a unit with StateDirectory.
func GetPath(configPath string) string {
	stateDirectory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	return filepath.Join(cmp.Or(stateDirectory, filepath.Dir(configPath)), filepath.Base(configPath)+".records")
}

// Open reads the file at path, which is created at the first entry.
func Open(path string, logger *slog.Logger) (*Log, device.LoggedRecords) {
	log := &Log{path: path, logger: logger, wakeup: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{}), probes: make(chan chan struct{})}
	var compacted bytes.Buffer
	c := newCompaction(&compacted, math.MinInt64)
	size, err := log.compactFile(c)
	contents, _ := decodeEntries(compacted.Bytes())
	if err != nil || c.damagedCount > 0 {
		logger.Warn("cannot read all of the record log", "path", path, "damaged_entries", c.damagedCount, "error", err)
	}
	if log.size = size; size%entrySize == 0 {
		log.rewriteSize = drawRewriteSize(c.size)
	}
	go log.runWriter()
	return log, contents
}

func drawRewriteSize(size int) int { return growthFactor*size + minGrowth + rand.IntN(2*minGrowth) }

// compactFile adds the file to c, if it exists, finishes c, and returns the file's size.
func (log *Log) compactFile(c *compaction) (size int, err error) {
	file, err := os.Open(log.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, c.finish()
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return int(info.Size()), errors.Join(c.addFile(file, int(info.Size())), c.finish())
}

// AppendAddress implements device.RecordLog.
func (log *Log) AppendAddress(address *fabric.Address, watermark fabric.Timestamp) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.watermark = watermark; len(log.pending) < maxPendingSize {
		log.wakeWriter()
		log.pending = appendAddress(log.pending, address)
	}
}

// AppendNetworkRecord implements device.RecordLog.
func (log *Log) AppendNetworkRecord(record *vrf.Record) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	var kind byte = kindDefinition
	if record.IsWithdrawn() {
		kind = kindRemoval
	}
	log.wakeWriter()
	log.pending, log.needsSync = appendNetworkRecord(log.pending, kind, record), true
}

// AppendAttachment implements device.RecordLog.
func (log *Log) AppendAttachment(record *fabric.Attachment) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.wakeWriter()
	log.pending, log.needsSync = appendAttachment(log.pending, record), true
}

// wakeWriter needs the mutex, and precedes an append.
func (log *Log) wakeWriter() {
	if len(log.pending) == 0 {
		select {
		case log.wakeup <- struct{}{}:
		default:
		}
	}
}

// CheckRestart returns ErrStalled unless the disk completes or fails a write. A thread that waits for it would block execve.
func (log *Log) CheckRestart() error {
	answered, timeout := make(chan struct{}), time.After(stallTimeout)
	for probes := log.probes; ; probes = nil {
		select {
		case probes <- answered:
		case <-answered:
			return nil
		case <-timeout:
			return ErrStalled
		}
	}
}

// probeDisk writes even without a pending entry, because one may follow before the restart. An error shows that the disk answers.
func (log *Log) probeDisk() {
	if probe, err := atomicfile.Create(log.path, 0o600); err == nil {
		probe.Discard()
		_ = atomicfile.SyncParent(log.path)
	}
}

// Close writes the pending entries, unless the disk stalls.
func (log *Log) Close() {
	close(log.closing)
	select {
	case <-log.closed:
	case <-time.After(stallTimeout):
	}
}

func (log *Log) runWriter() {
	defer close(log.closed)
	defer log.closeFile()
	for isClosing := false; !isClosing; {
		wakeup, retry := log.wakeup, (<-chan time.Time)(nil)
		if log.hasFailed {
			wakeup, retry = nil, time.After(retryInterval)
		}
		select {
		case <-wakeup:
		case <-retry:
		case answered := <-log.probes:
			log.probeDisk()
			close(answered)
		case <-log.closing:
			isClosing = true
		}
		for log.writePending() {
		}
	}
}

// writePending reports whether it has written something.
func (log *Log) writePending() bool {
	log.mutex.Lock()
	// The loop appends only beyond batch, which stays in pending until it is written.
	batch, needsSync, watermark := log.pending, log.needsSync, log.watermark
	log.needsSync = false
	log.mutex.Unlock()
	if len(batch) == 0 {
		return false
	}
	var err error
	if log.hasFailed || log.size+len(batch) > log.rewriteSize || needsSync && log.isFileChanged() {
		err = log.rewriteFile(batch, watermark)
	} else {
		err = log.appendToFile(batch, needsSync)
	}
	if err != nil && !log.hasFailed {
		log.logger.Warn("cannot write the record log", "error", err)
	}
	if log.hasFailed = err != nil; log.hasFailed {
		return false
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.pending = append(batch[:0], log.pending[len(batch):]...); len(log.pending) == 0 && cap(log.pending) > max(retainedSize, retainedFactor*len(batch)) {
		log.pending = nil
	}
	return true
}

// isFileChanged reports whether another program has deleted or truncated the file, so that no start could read a further entry.
func (log *Log) isFileChanged() bool {
	var size int
	if info, err := os.Stat(log.path); err == nil {
		size = int(info.Size())
	}
	if size != log.size {
		log.logger.Warn("the record log has been changed, and may lack entries", "path", log.path, "size", size, "expected_size", log.size)
	}
	return size != log.size
}

func (log *Log) appendToFile(batch []byte, needsSync bool) (err error) {
	if log.file == nil {
		if log.file, err = openAppendFile(log.path); err != nil {
			return err
		}
	}
	if err = log.file.appendData(batch); err == nil && needsSync {
		err = errors.Join(log.file.Sync(), atomicfile.SyncParent(log.path))
	}
	log.size += len(batch)
	return err
}

// rewriteFile also follows an error, after which the file may end in a part of an entry.
func (log *Log) rewriteFile(batch []byte, watermark fabric.Timestamp) error {
	log.closeFile()
	replacement, err := atomicfile.Create(log.path, 0o600)
	if err != nil {
		return err
	}
	defer replacement.Discard()
	c := newCompaction(replacement, watermark)
	c.addEntries(batch)
	if _, err := log.compactFile(c); err != nil {
		return err
	}
	log.size, log.rewriteSize = c.size, drawRewriteSize(c.size)
	return replacement.Commit()
}

func (log *Log) closeFile() {
	if log.file != nil {
		// Each write has reported its error.
		_ = log.file.Close()
		log.file = nil
	}
}
