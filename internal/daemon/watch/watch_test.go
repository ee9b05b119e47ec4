package watch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/replication/table"
)

// fakeReflector is a Source behind an admin socket. Its mutex stands for the event loop.
type fakeReflector struct {
	mutex       sync.Mutex
	segments    map[fabric.VNI]*table.Segment
	view        fabric.AddressView
	isServing   bool
	switchCount int
	isCutOff    bool
	observer    reflector.TableObserver
	server      *Server
	client      *client.Client
}

func startReflector(t *testing.T, capacity uint64) *fakeReflector {
	fake, path := &fakeReflector{segments: map[fabric.VNI]*table.Segment{}, isServing: true}, filepath.Join(t.TempDir(), "admin.sock")
	fake.server = NewServer(fake, func(function func(fabric.Instant)) error {
		fake.runOnLoop(func() { function(0) })
		return nil
	})
	fake.server.history.capacity, fake.client = capacity, client.NewUnix(path)
	server := admin.NewServer(slog.New(slog.DiscardHandler))
	admin.HandleStream(server, api.WatchAddresses, fake.server.ServeStream)
	admin.Handle(server, api.GetStatus, func(context.Context, api.Empty) (status api.Status, _ error) {
		fake.runOnLoop(func() {
			status = api.Status{Role: api.RoleReflector, IsServing: fake.isServing, Detail: fmt.Appendf(nil, `{"reachable_switches": %d}`, fake.switchCount)}
		})
		return status, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return fake
}

func (fake *fakeReflector) runOnLoop(function func()) {
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	function()
}

func (fake *fakeReflector) VisitSegments(visit func(fabric.VNI, node.SegmentState)) {
	for _, vni := range slices.Sorted(maps.Keys(fake.segments)) {
		visit(vni, node.SegmentComplete)
	}
}

func (fake *fakeReflector) GetTable(vni fabric.VNI) *table.Segment { return fake.segments[vni] }
func (fake *fakeReflector) GetAddressView() fabric.AddressView     { return fake.view }
func (fake *fakeReflector) IsMeshComplete() bool                   { return !fake.isCutOff }
func (fake *fakeReflector) IsVerified() bool                       { return !fake.isCutOff }
func (fake *fakeReflector) SetTableObserver(observer reflector.TableObserver) {
	fake.observer = observer
}

func (fake *fakeReflector) CheckComplete(fabric.VNI) error {
	if !fake.isServing {
		return node.ErrNotReady
	}
	return nil
}

func (fake *fakeReflector) mergeRecords(records ...fabric.Address) {
	fake.runOnLoop(func() {
		for _, record := range records {
			if fake.segments[record.VNI] == nil {
				fake.segments[record.VNI] = new(table.NewSegment(record.VNI))
			}
			if _, isApplied := fake.segments[record.VNI].Merge(&record); isApplied && fake.observer != nil {
				fake.observer.ObserveRecord(record)
			}
		}
	})
}

func newRecord(index int, sequence fabric.Sequence, rack fabric.RackID) fabric.Address {
	return fabric.Address{Key: fabric.Key{VNI: fabric.VNI(1 + index%3), MAC: fabric.MAC(2<<40 | index)}, Sequence: sequence, Rack: rack}
}

// testWatcher records what client.Watch passes on, and fails the test if a version follows a later one.
type testWatcher struct {
	t                 *testing.T
	mutex             sync.Mutex
	states            map[fabric.Key]api.AddressState
	synchronizedIndex int
}

func startWatcher(t *testing.T, options client.WatchOptions, reflectors ...*fakeReflector) *testWatcher {
	watcher := &testWatcher{t: t, states: map[fabric.Key]api.AddressState{}, synchronizedIndex: -1}
	var clients []*client.Client
	for _, fake := range reflectors {
		clients = append(clients, fake.client)
	}
	options.OnSynchronized = func(index int) {
		watcher.mutex.Lock()
		defer watcher.mutex.Unlock()
		watcher.synchronizedIndex = index
	}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		_ = client.Watch(t.Context(), clients, options, func(state api.AddressState) error {
			watcher.mutex.Lock()
			defer watcher.mutex.Unlock()
			if previous := watcher.states[state.Key]; previous.Supersedes(&state.Address) || previous == state {
				t.Errorf("%+v follows %+v", state, previous)
			}
			watcher.states[state.Key] = state
			return nil
		})
	})
	return watcher
}

func (watcher *testWatcher) waitUntil(description string, isDone func() bool) {
	watcher.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		watcher.mutex.Lock()
		hasSucceeded := isDone()
		if watcher.mutex.Unlock(); hasSucceeded {
			return
		}
	}
	watcher.t.Fatalf("timed out before %s", description)
}

func (watcher *testWatcher) waitForReflector(index int) {
	watcher.t.Helper()
	watcher.waitUntil(fmt.Sprint("the listing of reflector ", index), func() bool { return watcher.synchronizedIndex == index })
}

func (watcher *testWatcher) waitForLocation(key fabric.Key, expected fabric.RackID) {
	watcher.t.Helper()
	watcher.waitUntil(fmt.Sprintf("%v is in rack %d", key.MAC, expected), func() bool {
		state, isKnown := watcher.states[key]
		return isKnown && state.IsWithdrawn == (expected == fabric.NoRack) && (state.IsWithdrawn || state.Rack == expected)
	})
}

func TestWatcherFollowsLaggingReflectorsWithoutGoingBack(t *testing.T) {
	t.Parallel()
	const addressCount, roundCount, changesPerRound = 6000, 4, 1500
	reflectors := []*fakeReflector{startReflector(t, 512), startReflector(t, 512)}
	var records []fabric.Address
	for index := range addressCount {
		records = append(records, newRecord(index, 1, 1))
	}
	reflectors[0].mergeRecords(records...)
	reflectors[1].mergeRecords(records...)
	reflectors[1].runOnLoop(func() { reflectors[1].isServing = false })
	watcher, random := startWatcher(t, client.WatchOptions{ShouldList: true}, reflectors...), rand.New(rand.NewPCG(1, 2))
	for round := range roundCount {
		present, next := reflectors[round%2], reflectors[1-round%2]
		watcher.waitForReflector(round % 2)
		present.mergeRecords(records...)
		for range changesPerRound {
			index := random.IntN(addressCount)
			// Consecutive versions have different racks, so each is a change.
			records[index] = newRecord(index, records[index].Sequence+1, records[index].Rack+1)
			if random.IntN(5) == 0 {
				records[index].Withdraw(fabric.Timestamp(time.Hour), false)
			}
			present.mergeRecords(records[index])
		}
		// The next reflector has none of this round's changes.
		next.runOnLoop(func() { next.isServing = true })
		present.runOnLoop(func() { present.isServing = false })
	}
	reflectors[roundCount%2].mergeRecords(records...)
	for _, record := range records {
		watcher.waitForLocation(record.Key, record.Location())
	}
}

func TestAbsenceIsWithdrawalOnlyBelowWatermark(t *testing.T) {
	t.Parallel()
	first, second := startReflector(t, 16), startReflector(t, 16)
	old, recent, marker := newRecord(1, fabric.Sequence(time.Hour), 1), newRecord(2, fabric.Sequence(3*time.Hour), 1), newRecord(3, 1, 1)
	first.mergeRecords(old, recent)
	first.runOnLoop(func() { first.switchCount = 1 })
	second.runOnLoop(func() { second.isServing, second.view.Watermark = false, fabric.Timestamp(2*time.Hour) })
	watcher := startWatcher(t, client.WatchOptions{ShouldList: true}, first, second)
	watcher.waitForReflector(0)
	// The first still serves, so only the comparison of reachable switches moves the watcher.
	second.runOnLoop(func() { second.isServing, second.switchCount = true, 2 })
	first.runOnLoop(func() { first.isCutOff = true })
	watcher.waitForReflector(1)
	second.mergeRecords(marker)
	watcher.waitForLocation(marker.Key, 1)
	watcher.waitForLocation(old.Key, fabric.NoRack)
	watcher.waitForLocation(recent.Key, 1)
}

func TestWatcherReportsOnlyChangesOfItsSegmentAndExpiries(t *testing.T) {
	t.Parallel()
	fake, expiring, idle, foreign := startReflector(t, 16), newRecord(0, 1, 7), newRecord(3, 1, 8), newRecord(1, 1, 7)
	fake.mergeRecords(expiring, idle, foreign)
	watcher := startWatcher(t, client.WatchOptions{VNI: expiring.VNI}, fake)
	watcher.waitForReflector(0)
	fake.mergeRecords(newRecord(1, 2, 9))
	for _, step := range []struct {
		expired  fabric.ExpiredRacks
		expected fabric.RackID
	}{{fabric.ExpiredRacks{7: 1}, fabric.NoRack}, {nil, 7}} {
		fake.runOnLoop(func() {
			fake.view.Expired = step.expired
			fake.observer.ObserveExpiry(7)
		})
		watcher.waitForLocation(expiring.Key, step.expected)
	}
	watcher.waitUntil("only one address has changed", func() bool { return len(watcher.states) == 1 })
}

func TestCursorContinuesUntilTheHistoryHasPassedIt(t *testing.T) {
	t.Parallel()
	fake, errDone := startReflector(t, 4), errors.New("done")
	readUntilProgress := func(cursor string) (changeCount int, next string, _ api.ErrorCode) {
		err := fake.client.StreamAddresses(t.Context(), api.WatchRequest{Cursor: cursor}, func(event *api.WatchEvent) error {
			if next = event.Cursor; event.Kind == api.EventProgress {
				return errDone
			}
			changeCount++
			return nil
		})
		return changeCount, next, api.GetErrorCode(err)
	}
	_, cursor, _ := readUntilProgress("")
	for index := range 4 {
		fake.mergeRecords(newRecord(index, 1, 1))
	}
	if count, _, code := readUntilProgress(cursor); count != 4 || code != "" {
		t.Errorf("the stream has %d changes and the code %q, expected 4 changes", count, code)
	}
	fake.mergeRecords(newRecord(4, 1, 1))
	for cursor, expected := range map[string]api.ErrorCode{cursor: api.CodeCursorExpired, "1-0": api.CodeCursorExpired, "x": api.CodeInvalid, cursor + "9": api.CodeInvalid} {
		if _, _, code := readUntilProgress(cursor); code != expected {
			t.Errorf("cursor %q has the code %q, expected %q", cursor, code, expected)
		}
	}
}

func TestBlockedStreamDelaysNoOther(t *testing.T) {
	t.Parallel()
	fake, isBlocked, unblocked, result := startReflector(t, 4), make(chan struct{}), make(chan struct{}), make(chan error)
	blockOnce := sync.OnceFunc(func() {
		close(isBlocked)
		<-unblocked
	})
	go func() {
		result <- fake.server.ServeStream(t.Context(), api.WatchRequest{}, func([]api.WatchEvent) error {
			blockOnce()
			return nil
		})
	}()
	<-isBlocked
	watcher := startWatcher(t, client.WatchOptions{ShouldList: true}, fake)
	for index := range 8 {
		record := newRecord(index, 1, 1)
		fake.mergeRecords(record)
		watcher.waitForLocation(record.Key, 1)
	}
	close(unblocked)
	if err := <-result; api.GetErrorCode(err) != api.CodeCursorExpired {
		t.Errorf("the blocked stream has ended with %v, expected an expired cursor", err)
	}
}
