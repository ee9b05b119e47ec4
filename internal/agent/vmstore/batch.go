package vmstore

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

func (store *Store) takeBatch() *batch {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	taken := &batch{store: store, putCount: store.putCount, requests: slices.Collect(maps.Keys(store.requests))}
	for key := range store.unsavedKeys {
		if key != "" {
			taken.puts = appendRecord(taken.puts, key, store.records[key])
		}
	}
	clear(store.requests)
	store.batchStartedAt = time.Now()
	return taken
}

// batch is what one frame commits.
type batch struct {
	store *Store
	// puts has the encoded records of each Put up to putCount.
	puts     []byte
	putCount uint64
	requests []*request
	// committed has the calls of Commit that are in the frame.
	committed []*request
}

// encodePayload omits the requests that have failed meanwhile.
func (current *batch) encodePayload() []byte {
	payload := bytes.Clone(current.puts)
	current.committed = nil
	for _, call := range current.requests {
		if call.key != "" && !call.isDone() {
			payload, current.committed = appendRecord(payload, call.key, call.value), append(current.committed, call)
		}
	}
	return payload
}

// maxAttemptCount lets a batch continue after a rewrite of the files.
const maxAttemptCount = 2

func (current *batch) write() (err error) {
	for range maxAttemptCount {
		if err = current.writeOnce(); !errors.Is(err, ErrChanged) && !errors.Is(err, errAbandoned) {
			break
		}
	}
	return err
}

func (current *batch) writeOnce() error {
	files := &current.store.files
	// A snapshot relies on the file that it overwrites last, and a restart on both.
	if !files.canAppend(len(current.encodePayload())) || slices.ContainsFunc(current.requests, func(call *request) bool { return call.isCheck }) {
		files.checkFiles(true)
	}
	if err := current.reserveCapacity(); err != nil {
		return err
	}
	if !files.canAppend(len(current.encodePayload())) {
		// The snapshot has the puts, and no value of a Commit, which may still fail.
		current.puts = nil
		if err := files.writeSnapshot(current.store.encodeSnapshot()); err != nil {
			return err
		}
	}
	var staged []byte
	for payload := current.encodePayload(); len(payload) != len(staged); payload = current.encodePayload() {
		if err := files.stageFrame(payload); err != nil {
			return err
		}
		if staged = payload; len(staged) == 0 {
			break
		}
		if abandoned := current.beginCommit(); abandoned != nil {
			isRevoked, err := files.commitFrame(staged, abandoned)
			if isRevoked {
				current.endCommit()
			}
			return err
		}
	}
	return nil
}

// beginCommit returns nil if a call of the staged frame has failed. Otherwise the channel is closed when one fails.
func (current *batch) beginCommit() <-chan struct{} {
	current.store.mutex.Lock()
	defer current.store.mutex.Unlock()
	if slices.ContainsFunc(current.committed, (*request).isDone) {
		return nil
	}
	abandoned := make(chan struct{})
	abandon := sync.OnceFunc(func() { close(abandoned) })
	for _, call := range current.committed {
		call.abandon = abandon
	}
	return abandoned
}

// endCommit follows the revocation of the frame.
func (current *batch) endCommit() {
	current.store.mutex.Lock()
	defer current.store.mutex.Unlock()
	for _, call := range current.committed {
		call.abandon = nil
	}
}

// reserveCapacity makes room for a snapshot and the batch. Without space for twice that, it refuses the commits that add a
// record, so that the reserve is left for the existing ones.
func (current *batch) reserveCapacity() error {
	store := current.store
	getRequiredSize := func() int {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		return getFrameSize(storeIDSize+store.recordBytes) + getFrameSize(len(current.encodePayload())-len(current.puts)) + frameHeaderSize
	}
	capacity := minCapacity
	for requiredSize := getRequiredSize(); capacity < 2*requiredSize; {
		capacity *= 2
	}
	err := store.files.reserveCapacity(capacity)
	if err == nil {
		return nil
	}
	store.mutex.Lock()
	for _, call := range current.committed {
		if call.value != nil && store.records[call.key] == nil {
			call.finish(err)
		}
	}
	store.mutex.Unlock()
	return store.files.reserveCapacity(getRequiredSize())
}

func (store *Store) encodeSnapshot() []byte {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	payload := make([]byte, 0, store.recordBytes)
	for key, value := range store.records {
		payload = appendRecord(payload, key, value)
	}
	return payload
}

// finish passes the result of write to the callers.
func (current *batch) finish(err error) {
	store, checkErr := current.store, err
	if err != nil && slices.ContainsFunc(current.requests, func(call *request) bool { return call.isCheck }) {
		checkErr = store.files.checkReadable()
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.batchStartedAt, store.failure = time.Time{}, err
	if err == nil {
		maps.DeleteFunc(store.unsavedKeys, func(_ string, putNumber uint64) bool { return putNumber <= current.putCount })
		for _, call := range current.committed {
			if !call.isDone() {
				store.setRecord(call.key, call.value)
				continue
			}
			// Its caller has got an error, so the next frame reverts it.
			store.putCount++
			store.unsavedKeys[call.key] = store.putCount
			store.wakeWriter()
		}
	}
	for _, call := range current.requests {
		if call.isCheck {
			call.finish(checkErr)
		}
		call.finish(err)
	}
}
