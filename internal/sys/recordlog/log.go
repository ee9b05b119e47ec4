// Package recordlog is the file in which a switch keeps the records that it must not step back from after a restart. A child process
// accesses the disk, and the loop never waits for it. Nothing is confirmed on the strength of the file, so a switch carries on without it.
package recordlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/sys/diskworker"
)

const (
	// maxPendingSize bounds the addresses that wait for a stalled or failing disk.
	maxPendingSize = 4 << 20
	// The buffer of pending entries is kept up to retainedSize, or retainedFactor times the last batch.
	retainedSize, retainedFactor = 64 << 10, 8
	// Once per checkInterval, a file with entries is verified, and a failed write repeated.
	checkInterval = 10 * time.Second
	// readTimeout bounds the wait of Open for the writer, and stallTimeout each other one.
	readTimeout, stallTimeout = 10 * time.Second, time.Second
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
	child  diskworker.Process[operation, result]

	mutex   sync.Mutex
	pending []byte
	// needsSync means that pending has more than addresses, which must outlast a power loss.
	needsSync, hasDroppedAddress bool
	watermark                    fabric.Timestamp

	// The writer goroutine owns the remaining fields. local takes the place of child on a tmpfs.
	local logFile
	// syncedEntries holds the removals and expiry marks that were read or written. isComplete means that no file had others.
	syncedEntries []byte
	isComplete    bool
	// isUnsynced means that syncedEntries was only read, perhaps from the page cache. The next verification also syncs the file.
	isUnsynced bool
	// hasFailed makes the next write a rewrite, and postpones that to the next check.
	hasFailed  bool
	hasEntries bool
}

// GetPath returns the file of the switch whose configuration is at configPath. systemd sets STATE_DIRECTORY for a unit with StateDirectory.
func GetPath(configPath string) string {
	stateDirectory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	return filepath.Join(cmp.Or(stateDirectory, filepath.Dir(configPath)), filepath.Base(configPath)+".records")
}

func newLog(path string, logger *slog.Logger) *Log {
	if absolutePath, err := filepath.Abs(path); err == nil {
		path = absolutePath
	}
	log := &Log{path: path, logger: logger, wakeup: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{}), probes: make(chan chan struct{})}
	log.child.Worker = &worker
	return log
}

// Open reads the file at path, which is created at the first entry.
func Open(path string, logger *slog.Logger) (*Log, device.LoggedRecords) {
	log, contents := newLog(path, logger), make(chan device.LoggedRecords, 1)
	go func() {
		contents <- log.readRecords()
		log.runWriter()
	}()
	select {
	case records := <-contents:
		return log, records
	case <-time.After(readTimeout):
		logger.Warn("starting without the record log, whose disk does not answer", "path", path, "timeout", readTimeout)
		return log, device.LoggedRecords{}
	}
}

func (log *Log) runOperation(request operation) (result, error) {
	if request.Path = log.path; log.local.isInMemory {
		return log.local.runOperation(&request)
	}
	return log.child.RunOperation(request)
}

func (log *Log) readRecords() device.LoggedRecords {
	var status unix.Statfs_t
	log.local.isInMemory = unix.Statfs(filepath.Dir(log.path), &status) == nil && status.Type == unix.TMPFS_MAGIC
	answer, err := log.runOperation(operation{Kind: readOperation})
	if err != nil || answer.DamagedCount > 0 {
		log.logger.Warn("cannot read all of the record log", "path", log.path, "damaged_entries", answer.DamagedCount, "error", err)
	}
	log.syncedEntries, log.isComplete, log.isUnsynced, log.hasEntries = answer.SyncedEntries, err == nil, len(answer.SyncedEntries) > 0, len(answer.Entries) > 0
	contents, _ := decodeEntries(answer.Entries)
	return contents
}

// AppendAddress implements device.RecordLog.
func (log *Log) AppendAddress(address *fabric.Address, watermark fabric.Timestamp) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.watermark = watermark; len(log.pending) < maxPendingSize {
		log.wakeWriter()
		log.pending = appendAddress(log.pending, address)
	} else {
		log.hasDroppedAddress = true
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

// CheckRestart returns ErrStalled unless the disk completes or fails a write. The next process would lack the pending entries.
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

// Close writes the pending entries and verifies the file, unless the disk stalls.
func (log *Log) Close() {
	close(log.closing)
	select {
	case <-log.closed:
	case <-time.After(stallTimeout):
	}
	log.child.Stop()
}

func (log *Log) runWriter() {
	defer close(log.closed)
	defer log.local.closeFile()
	var checks <-chan time.Time
	for isCheckDue, isClosing := false, false; ; {
		if !log.hasFailed || isCheckDue {
			for log.writePending(isCheckDue && log.hasEntries) {
				isCheckDue = false
			}
		}
		if isClosing {
			return
		}
		if isCheckDue = false; checks == nil && log.hasEntries {
			checks = time.Tick(checkInterval)
		}
		select {
		case <-log.wakeup:
		case <-checks:
			isCheckDue = true
		case answered := <-log.probes:
			// The probe writes even without a pending entry, because one may follow before the restart. An error is an answer too.
			_, _ = log.runOperation(operation{Kind: probeOperation})
			close(answered)
		case <-log.closing:
			isCheckDue, isClosing = true, true
		}
	}
}

// writePending reports whether it has had work, and has succeeded. With verifiesFile it also repairs a file that has changed.
func (log *Log) writePending(verifiesFile bool) bool {
	log.mutex.Lock()
	// The loop appends only beyond batch, which stays in pending until it is written.
	batch, needsSync, hasDroppedAddress, watermark := log.pending, log.needsSync, log.hasDroppedAddress, log.watermark
	log.needsSync, log.hasDroppedAddress = false, false
	log.mutex.Unlock()
	if len(batch) == 0 && !verifiesFile && !hasDroppedAddress {
		return false
	}
	log.hasEntries, verifiesFile = true, verifiesFile || needsSync
	err := errRewriteDue
	if !log.hasFailed && !hasDroppedAddress {
		err = log.appendEntries(batch, needsSync || log.isUnsynced && verifiesFile, verifiesFile)
	}
	if errors.Is(err, errChanged) {
		log.logger.Warn("rewriting the record log", "path", log.path, "cause", err)
	}
	if errors.Is(err, errChanged) || errors.Is(err, errRewriteDue) {
		err = log.rewriteFile(batch, watermark, hasDroppedAddress || errors.Is(err, errChanged))
	}
	if err != nil && !log.hasFailed {
		log.logger.Warn("cannot write the record log", "error", err)
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.hasFailed = err != nil; log.hasFailed {
		log.hasDroppedAddress = log.hasDroppedAddress || hasDroppedAddress
		return false
	}
	if log.pending = append(batch[:0], log.pending[len(batch):]...); len(log.pending) == 0 && cap(log.pending) > max(retainedSize, retainedFactor*len(batch)) {
		log.pending = nil
	}
	return true
}

func (log *Log) appendEntries(batch []byte, needsSync, verifiesFile bool) error {
	_, err := log.runOperation(operation{Kind: appendOperation, Entries: batch, NeedsSync: needsSync, VerifiesFile: verifiesFile})
	if err == nil && needsSync {
		log.isUnsynced = false
		for entry := range slices.Chunk(batch, entrySize) {
			if entry[0] != kindAddress {
				log.syncedEntries = append(log.syncedEntries, entry...)
			}
		}
	}
	return err
}

func (log *Log) rewriteFile(batch []byte, watermark fabric.Timestamp, dropsTombstones bool) error {
	answer, err := log.runOperation(operation{
		Kind: rewriteOperation, Entries: slices.Concat(log.syncedEntries, batch), Watermark: watermark, DropsTombstones: dropsTombstones, SkipsUnreadable: log.isComplete,
	})
	if err == nil {
		log.syncedEntries, log.isComplete, log.isUnsynced = answer.SyncedEntries, true, false
	}
	return err
}
