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
	"sync"
	"time"
)

const (
	// Timeout bounds each wait for the disk.
	Timeout = 2 * time.Second
	// checkInterval is how soon an idle store repeats a failed write, or replaces a deleted file.
	checkInterval = time.Second
)

// The errors of Commit and Flush, besides those of the Disk.
var (
	ErrStalled = fmt.Errorf("the disk has not completed a write within %v", Timeout)
	ErrClosed  = errors.New("the VM store is closed")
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
}

// request is a call of Commit, or of Flush if key is "".
type request struct {
	key   string
	value []byte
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
	if !call.isDone() {
		call.err = err
		close(call.done)
	}
}

// Read returns the records on disk, or nil if that has no store.
func Read(disk Disk) (map[string][]byte, error) {
	_, records, err := readMirror(disk)
	return records, err
}

func readMirror(disk Disk) (files mirror, records map[string][]byte, err error) {
	var contents [fileCount][]byte
	var readErrors [fileCount]error
	for file := range fileCount {
		contents[file], readErrors[file] = disk.ReadFile(file)
	}
	completeFile, decoded, err := selectFile(contents)
	if decoded.generation == 0 {
		return mirror{disk: disk, completeFile: completeFile}, nil, errors.Join(err, errors.Join(readErrors[:]...))
	}
	return mirror{disk: disk, generation: decoded.generation, completeFile: completeFile}, decoded.decodeRecords(), nil
}

// Open reads the store on disk, and returns it with a copy of its records. If disk has none, it starts with the result of
// importRecords. It does not wait for a write.
func Open(disk Disk, importRecords func() (map[string][]byte, error), logger *slog.Logger) (*Store, map[string][]byte, error) {
	files, records, err := readMirror(disk)
	store := &Store{
		logger: logger, files: files, wakeup: make(chan struct{}, 1), closed: make(chan struct{}),
		records: map[string][]byte{}, unsavedKeys: map[string]uint64{}, requests: map[*request]struct{}{},
	}
	if err == nil && records == nil {
		// No record has the empty key, which makes Flush wait for the first snapshot.
		store.unsavedKeys[""] = 0
		records, err = importRecords()
	}
	if err != nil {
		return nil, nil, err
	}
	for key, value := range records {
		store.setRecord(key, value)
	}
	// The first snapshot repairs a damaged file, and outranks a write that the previous process has abandoned.
	store.wakeWriter()
	go store.runWriter()
	return store, records, nil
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

// Commit returns once value is durable. After an error the record is unchanged. Only if the disk stalls during the second
// of the two writes, and the process ends before the stall, can the next process read value.
func (store *Store) Commit(key string, value []byte) error {
	return store.waitForBatch(context.Background(), &request{key: key, value: value}, func() bool { return true })
}

// Flush returns once each earlier Put of keys is durable. Without keys, it waits for all.
func (store *Store) Flush(ctx context.Context, keys ...string) error {
	return store.waitForBatch(ctx, &request{}, func() bool {
		for _, key := range keys {
			if _, isUnsaved := store.unsavedKeys[key]; isUnsaved {
				return true
			}
		}
		return len(keys) == 0 && len(store.unsavedKeys) > 0
	})
}

// IsStalled reports whether the running write has exceeded Timeout. Meanwhile Commit and Flush fail at once.
func (store *Store) IsStalled() bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.isStalledLocked()
}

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

func (store *Store) runWriter() {
	var lastErr error
	for {
		select {
		case <-store.wakeup:
		case <-time.After(checkInterval):
			if lastErr == nil && store.files.checkFiles() {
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
