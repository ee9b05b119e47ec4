package vmstore

import "testing"

// A call can time out between the end of its last write and batch.finish, which no disk fault can arrange.
func TestCallThatFailsAfterItsWriteIsReverted(t *testing.T) {
	store := &Store{records: map[string][]byte{"key": []byte("old")}, unsavedKeys: map[string]uint64{}}
	call := &request{key: "key", value: []byte("new"), done: make(chan struct{})}
	call.finish(ErrStalled)
	(&batch{store: store, requests: []*request{call}, committed: []*request{call}}).finish(nil)
	if puts := string(store.takeBatch().puts); puts != "key old\n" {
		t.Errorf("the next frame is %q, expected the old value", puts)
	}
}
