package vmstore

import (
	"bytes"
	"maps"
	"slices"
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

func (current *batch) write() error {
	files := &current.store.files
	files.checkFiles()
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
	for payload := current.encodePayload(); len(payload) > 0; {
		if err := files.stageFrame(payload); err != nil {
			return err
		}
		stagedSize := len(payload)
		if payload = current.encodePayload(); len(payload) == stagedSize {
			return files.commitFrame(payload)
		}
	}
	return nil
}

// reserveCapacity makes room for a snapshot and the batch. Without space for twice that, it refuses the commits that add a
// record, so that the reserve is left for the existing ones.
func (current *batch) reserveCapacity() error {
	store := current.store
	getRequiredSize := func() int {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		return 2*frameHeaderSize + store.recordBytes + len(current.encodePayload()) - len(current.puts)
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
	store := current.store
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.batchStartedAt = time.Time{}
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
		call.finish(err)
	}
}
