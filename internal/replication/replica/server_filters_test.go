package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

const filteredVNI fabric.VNI = 1

// returnFixture has one switch whose filter holds records[0]. Racks 1 and 2 have two addresses each.
type returnFixture struct {
	*fanOutFixture
	session *recordingSession
}

func newReturnFixture(t *testing.T) *returnFixture {
	f := &returnFixture{fanOutFixture: newFanOutFixture(1)}
	f.session = f.sessions[0]
	for index := range 4 {
		f.addAddress(filteredVNI, fabric.RackID(1+index%2))
	}
	f.openSession(t, f.session, 1)
	f.deliver(t, f.session, &wire.Selection{Keys: wire.Keys{VNI: filteredVNI, MACs: []fabric.MAC{f.records[0].MAC}}}, newRepairRequest())
	f.session.peer.SendAnswers()
	return f
}

func newRepairRequest() *wire.Subscribe {
	return &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: filteredVNI, Digests: []uint64{0}}}}
}

func (f *returnFixture) moveRecord(index int, rack fabric.RackID) {
	record := &f.records[index]
	record.Rack, record.Sequence = rack, record.Sequence+1
	f.server.MergeAddress(f.now, record)
}

// replayAbsence returns what a new session of incarnation gets of the changes that makeChanges makes without a session.
func (f *returnFixture) replayAbsence(t *testing.T, incarnation wire.Incarnation, makeChanges func()) []fabric.Address {
	cursor := wire.Cursor{Incarnation: f.server.incarnation, Index: f.server.log.count, OfferedCount: f.server.unlogged.count}
	f.session.peer.CloseSession(f.now)
	makeChanges()
	f.session.changes = nil
	f.session.peer.OpenSession(f.session)
	f.deliver(t, f.session, &wire.Follow{VNIs: []fabric.VNI{filteredVNI}}, &wire.LookupPolicy{Threshold: 1, IsOnDemand: true},
		&wire.Introduction{Incarnation: incarnation, Cursor: cursor})
	return f.session.changes
}

func TestOnlyTheSameProcessKeepsItsFilters(t *testing.T) {
	for incarnation, expectedCount := range map[wire.Incarnation]int{1: 1, 2: 2} {
		f := newReturnFixture(t)
		replay := f.replayAbsence(t, incarnation, func() { f.moveRecord(0, 2); f.moveRecord(1, 1) })
		if !slices.Equal(replay, f.records[:expectedCount]) {
			t.Errorf("incarnation %d got the replay %v, expected %v", incarnation, replay, f.records[:expectedCount])
		}
	}
}

// The switch has left the tenant segment, and its Unsubscribe was lost.
func TestFilterEndsUnlessItsTenantSegmentIsFollowed(t *testing.T) {
	f := newReturnFixture(t)
	f.session.peer.CloseSession(f.now)
	if f.openSession(t, f.session, 1); f.server.filteredKeys.keyCount != 0 {
		t.Errorf("%d keys are filtered, expected none", f.server.filteredKeys.keyCount)
	}
}

func TestFilteredReplayShowsARackWhoseFirstAddressHasLeft(t *testing.T) {
	f := newReturnFixture(t)
	replay := f.replayAbsence(t, 1, func() { f.moveRecord(1, 3); f.moveRecord(2, 3); f.moveRecord(1, 2) })
	if expected := f.records[2:3]; !slices.Equal(replay, expected) {
		t.Errorf("the replay is %v, expected %v", replay, expected)
	}
}

// The session ended before the switch had the partial answer, and the table is below the threshold when the request is repeated.
func TestWholeAnswerEndsTheFilter(t *testing.T) {
	f := newReturnFixture(t)
	f.replayAbsence(t, 1, func() {})
	f.deliver(t, f.session, &wire.LookupPolicy{Threshold: 100, IsOnDemand: true}, newRepairRequest())
	f.session.peer.SendAnswers()
	f.moveRecord(1, 1)
	if f.session.peer.SendChanges(f.now, false, false); !slices.Equal(f.session.changes, f.records[1:2]) {
		t.Errorf("the switch got %v, expected %v", f.session.changes, f.records[1:2])
	}
}

func TestLookupFlushesNoOtherChange(t *testing.T) {
	f := newReturnFixture(t)
	f.moveRecord(0, 2)
	f.session.changes = nil
	f.deliver(t, f.session, &wire.Lookup{Keys: wire.Keys{VNI: filteredVNI, MACs: []fabric.MAC{f.records[1].MAC}}})
	if !slices.Equal(f.session.changes, f.records[1:2]) {
		t.Errorf("the answer is %v, expected %v", f.session.changes, f.records[1:2])
	}
}

func TestUrgentFillsShareAHigherRate(t *testing.T) {
	f := newFanOutFixture(2 * urgentFillFactor)
	first, fillRate := &f.sessions[0].peer.partial, f.server.config.Parameters.FillRate
	expectedRates := map[int]int{1: urgentFillFactor * fillRate, 2: urgentFillFactor * fillRate / 2, len(f.sessions): fillRate}
	for index, session := range f.sessions {
		f.openSession(t, session, 1)
		f.deliver(t, session, &wire.Selection{Keys: wire.Keys{VNI: filteredVNI}, IsFill: true, IsUrgent: true}, &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: filteredVNI}}})
		if expected, isListed := expectedRates[index+1]; isListed && first.getFillRate() != expected {
			t.Errorf("with %d urgent fills the rate is %d, expected %d", index+1, first.getFillRate(), expected)
		}
	}
}

func TestFilteredKeysMissNoKeyWhileTheirCellsGrow(t *testing.T) {
	f := newReturnFixture(t)
	partial, shared := &f.session.peer.partial, &f.server.filteredKeys
	lastMAC, preparedStepCount := fabric.MAC(1<<20), 0
	for len(shared.cells) < maxCellCount {
		keys := wire.Keys{VNI: filteredVNI}
		for range 4096 {
			lastMAC++
			keys.MACs = append(keys.MACs, lastMAC)
		}
		if partial.addToFilter(&keys, &foundRecords{}); shared.prepared != nil {
			preparedStepCount++
		}
		for mac := lastMAC; mac > 1<<20; mac -= min(97, mac-1<<20) {
			if !shared.findGroups(&fabric.Address{Key: fabric.Key{VNI: filteredVNI, MAC: mac}}).contains(f.session.peer.slot) {
				t.Fatalf("%d cells lack the key %v", len(shared.cells), mac)
			}
		}
	}
	if partial.deleteFilter(filteredVNI); preparedStepCount < 10 || shared.keyCount != 0 {
		t.Errorf("the growth took %d steps and %d keys remain, expected at least 10 and none", preparedStepCount, shared.keyCount)
	}
}
