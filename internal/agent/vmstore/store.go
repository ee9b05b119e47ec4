// Package vmstore is the key-value store of a rack process. It is a log in two mirrored files with reserved space, so it
// survives a power loss and the loss of either file, and accepts changes on a full disk. One goroutine writes, and no caller
// waits for it longer than Timeout.
package vmstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// Timeout bounds each wait for the disk.
	Timeout = 2 * time.Second
	// checkInterval is how soon an idle store repeats a failed write, or replaces a deleted file.
	checkInterval = time.Second
	// scrubRate is the number of bytes per checkInterval at which an idle store verifies its whole log.
	scrubRate = 1 << 20
	// maxGenerationStep separates two processes whose clocks are behind their store.
	maxGenerationStep = 1 << 24
)

// The errors of Commit and Flush, besides those of the Disk.
var (
	ErrStalled = fmt.Errorf("the disk has not completed a write within %v", Timeout)
	ErrClosed  = errors.New("the VM store is closed")
	// ErrUnknownOutcome accompanies the error of a Commit whose value a later process may read.
	ErrUnknownOutcome = errors.New("the change may take effect if the process ends before the disk recovers, and the call can be repeated")
)

// Store maps keys to values. Neither contains a newline, a key contains no space, and a nil value stands for no record.
// Callers order the changes of each key, and do not modify a value.
type Store struct {
	logger *slog.Logger
	// files belongs to runWriter, which wakeup starts and closed ends.
	files          mirror
	wakeup, closed chan struct{}

	mutex sync.Mutex
	// records has the results of Put and of each successful Commit. recordBytes is their encoded size.
	records     map[string][]byte
	recordBytes int
	// unsavedKeys has the number of the last Put of each key whose record is not durable.
	unsavedKeys map[string]uint64
	putCount    uint64
	// requests has the waiting calls that runWriter has not taken yet.
	requests map[*request]struct{}
	// batchStartedAt is zero while runWriter is idle.
	batchStartedAt time.Time
	// failure is the result of the last batch.
	failure error
}

// request is a call of Commit, or of Flush or CheckReadable if key is "".
type request struct {
	key     string
	value   []byte
	isCheck bool
	// abandon is set under the store's mutex while secondFile may have the value.
	abandon func()
	// done is closed under the store's mutex, once err is final.
	done chan struct{}
	err  error
}

func (call *request) isDone() bool { return isClosed(call.done) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// finish needs the store's mutex. Only its first call has an effect.
func (call *request) finish(err error) {
	if call.isDone() {
		return
	}
	if call.err = err; err != nil && call.abandon != nil {
		call.err = fmt.Errorf("%w: %w", err, ErrUnknownOutcome)
		call.abandon()
	}
	close(call.done)
}

// Contents is the result of Read.
type Contents struct {
	// Records is nil if the disk has no store.
	Records map[string][]byte
	Version
	// log is zero unless the records are on the disk that is opened.
	log decodedLog
}

// Read returns the store on disk.
func Read(disk Disk) (Contents, error) {
	log, err := readLog(disk)
	if log.frames == nil {
		return Contents{Version: log.Version}, err
	}
	contents := Contents{Records: map[string][]byte{}, Version: log.Version, log: log}
	visitRecords(log.frames, func(key string, value []byte) {
		if contents.Records[key] = value; value == nil {
			delete(contents.Records, key)
		}
	})
	return contents, nil
}

// CopyForOtherDisk returns the argument with which Open moves the store.
func (contents Contents) CopyForOtherDisk() Contents {
	return Contents{Records: contents.Records, Version: contents.Version}
}

// Open continues the result of Read, or creates a store with the records of contents. It does not wait for a write.
func Open(disk Disk, contents Contents, logger *slog.Logger) *Store {
	store := &Store{
		logger: logger, wakeup: make(chan struct{}, 1), closed: make(chan struct{}),
		files:   mirror{disk: disk, Version: contents.Version, offset: contents.log.size, opened: contents.Version, openedFrameCount: len(contents.log.frames)},
		records: map[string][]byte{}, unsavedKeys: map[string]uint64{}, requests: map[*request]struct{}{},
	}
	// The generations of any two processes differ, also if both have read the same copy, so an end mark identifies its history.
	// The wall clock puts the later of the two ahead.
	store.files.lastGeneration = max(contents.Generation, MinGeneration, uint64(max(0, time.Now().UnixNano()))) + rand.Uint64N(maxGenerationStep)
	store.files.firstGeneration = store.files.lastGeneration + 1
	for key, value := range contents.Records {
		store.setRecord(key, value)
	}
	// What was read may be only in the page cache, unless a later write shows that its sync has completed.
	markUnsaved := func(key string, _ []byte) { store.unsavedKeys[key] = 0 }
	switch log := contents.log; {
	case log.frames == nil:
		if contents.Version == (Version{}) {
			store.files.ID = rand.Uint64() | 1
		}
		// No record has the empty key, which makes each Flush wait for the first snapshot.
		markUnsaved("", nil)
	case !log.isMirrored:
		logger.Warn("one file of the VM store is damaged or behind, and is repaired from the other")
		fallthrough
	case len(log.frames) > 1:
		visitRecords(log.frames[len(log.frames)-1:], markUnsaved)
	}
	if contents.log.isRevoked {
		// The mark may be only in the page cache, and it hides the keys of its frame.
		markUnsaved("", nil)
	}
	if staged := contents.log.staged; staged != nil {
		// The previous process's child may still commit it.
		visitRecords([][]byte{staged}, markUnsaved)
	}
	// The first snapshot repairs a damaged file, and outranks a write that the previous process has abandoned.
	store.wakeWriter()
	go store.runWriter()
	return store
}

// GetID returns Version.ID.
func (store *Store) GetID() uint64 { return store.files.ID }

// CopyRecords returns the records whose key isSelected accepts.
func (store *Store) CopyRecords(isSelected func(key string) bool) map[string][]byte {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	records := maps.Clone(store.records)
	maps.DeleteFunc(records, func(key string, _ []byte) bool { return !isSelected(key) })
	return records
}

// setRecord needs the mutex.
func (store *Store) setRecord(key string, value []byte) {
	store.recordBytes += getRecordSize(key, value) - getRecordSize(key, store.records[key])
	if store.records[key] = value; value == nil {
		delete(store.records, key)
	}
}

func (store *Store) wakeWriter() {
	select {
	case store.wakeup <- struct{}{}:
	default:
	}
}

// Put records a change that has taken effect. It does not wait, and the write is repeated until it succeeds.
func (store *Store) Put(key string, value []byte) { store.PutAll(map[string][]byte{key: value}) }

// PutAll is Put for each of records, which share one write.
func (store *Store) PutAll(records map[string][]byte) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for key, value := range records {
		if !bytes.Equal(store.records[key], value) {
			store.setRecord(key, value)
			store.putCount++
			store.unsavedKeys[key] = store.putCount
			store.wakeWriter()
		}
	}
}

// Commit returns once value is durable. After an error the record is unchanged, also for the next process unless the error is
// ErrUnknownOutcome.
func (store *Store) Commit(key string, value []byte) error {
	return store.waitForBatch(context.Background(), &request{key: key, value: value}, func() bool { return true })
}

// Flush returns once each earlier Put of keys is durable. Without keys, it waits for all.
func (store *Store) Flush(ctx context.Context, keys ...string) error {
	return store.waitForBatch(ctx, &request{}, func() bool {
		isUnsaved := func(key string) bool {
			_, isListed := store.unsavedKeys[key]
			return isListed
		}
		return isUnsaved("") || slices.ContainsFunc(keys, isUnsaved) || len(keys) == 0 && len(store.unsavedKeys) > 0
	})
}

// CheckReadable repairs the files if it can. It fails unless the next process would then read every confirmed record.
func (store *Store) CheckReadable() error {
	return store.waitForBatch(context.Background(), &request{isCheck: true}, func() bool { return true })
}

// GetFailure returns ErrStalled, or the error of the last write.
func (store *Store) GetFailure() error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isStalledLocked() {
		return ErrStalled
	}
	return store.failure
}

// isStalledLocked reports whether the running operation has exceeded Timeout. Meanwhile each call fails at once.
func (store *Store) isStalledLocked() bool {
	return !store.batchStartedAt.IsZero() && time.Since(store.batchStartedAt) >= Timeout
}

// waitForBatch calls needsWrite with the mutex.
func (store *Store) waitForBatch(ctx context.Context, call *request, needsWrite func() bool) error {
	call.done = make(chan struct{})
	store.mutex.Lock()
	switch {
	case !needsWrite():
		call.finish(nil)
	case store.isStalledLocked():
		call.finish(ErrStalled)
	default:
		store.requests[call] = struct{}{}
		store.wakeWriter()
	}
	store.mutex.Unlock()
	err := ErrStalled
	select {
	case <-call.done:
	case <-time.After(Timeout):
	case <-ctx.Done():
		err = ctx.Err()
	case <-store.closed:
		err = ErrClosed
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	delete(store.requests, call)
	call.finish(err)
	return call.err
}

// Close waits for no write. It must be called once.
func (store *Store) Close() {
	close(store.closed)
	store.files.disk.Close()
}

// checkIdleFiles reports whether the files are intact. It counts as a batch, so that a stall is noticed.
func (store *Store) checkIdleFiles(checkCount int) bool {
	setStartTime := func(startedAt time.Time) {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		store.batchStartedAt = startedAt
	}
	setStartTime(time.Now())
	defer setStartTime(time.Time{})
	return store.files.checkFiles(checkCount%(1+store.files.offset/scrubRate) == 0)
}

func (store *Store) runWriter() {
	var lastErr error
	for checkCount := 0; ; {
		select {
		case <-store.wakeup:
		case <-time.After(checkInterval):
			if checkCount++; lastErr == nil && store.checkIdleFiles(checkCount) {
				continue
			}
		case <-store.closed:
			return
		}
		current := store.takeBatch()
		err := current.write()
		current.finish(err)
		switch {
		case isClosed(store.closed):
			return
		case err != nil && lastErr == nil:
			store.logger.Error("cannot write the VM store", "error", err)
		case err == nil && lastErr != nil:
			store.logger.Info("the VM store is writable again")
		}
		lastErr = err
	}
}
