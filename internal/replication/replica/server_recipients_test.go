package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/tuning"
)

// recordingSession keeps the changes that a switch is sent.
type recordingSession struct {
	fakeSession
	changes []fabric.Address
}

func (session *recordingSession) Send(message wire.Message) {
	if addresses, isAddresses := message.(*wire.Addresses); isAddresses && !addresses.IsBulk {
		session.changes = append(session.changes, addresses.Records...)
	}
}

// fanOutFixture is a Server with switches that import on demand.
type fanOutFixture struct {
	serverFixture
	random   *rand.Rand
	sessions []*recordingSession
	records  []fabric.Address
}

func newFanOutFixture(switchCount int) *fanOutFixture {
	f := &fanOutFixture{serverFixture: serverFixture{now: testStart}, random: rand.New(rand.NewPCG(1, 2))}
	f.server = NewServer(f.now, ServerConfig{RouterID: 1, TombstoneRetention: testRetention, Parameters: tuning.GetDefaults()}, f)
	for index := range switchCount {
		f.sessions = append(f.sessions, &recordingSession{fakeSession: fakeSession{peer: f.server.AddPeer(f.now, fabric.RouterID(index+2), false)}})
	}
	return f
}

func (f *fanOutFixture) deliver(tb testing.TB, session *recordingSession, messages ...wire.Message) {
	tb.Helper()
	for _, message := range messages {
		if _, err := session.peer.HandleMessage(f.now, message); err != nil {
			tb.Fatal(err)
		}
	}
}

func (f *fanOutFixture) openSession(tb testing.TB, session *recordingSession, threshold uint32) {
	tb.Helper()
	session.peer.OpenSession(session)
	f.deliver(tb, session, &wire.LookupPolicy{Threshold: threshold, IsOnDemand: true}, &wire.Introduction{Incarnation: 1})
}

func (f *fanOutFixture) addAddress(vni fabric.VNI, rack fabric.RackID) {
	f.records = append(f.records, fabric.Address{Key: fabric.Key{VNI: vni, MAC: fabric.MAC(len(f.records) + 2)}, Rack: rack, Sequence: 1})
	f.server.MergeAddress(f.now, &f.records[len(f.records)-1])
}

func (f *fanOutFixture) moveAddress(rackCount int) {
	record := &f.records[f.random.IntN(len(f.records))]
	record.Rack, record.Sequence = fabric.RackID(1+f.random.IntN(rackCount)), record.Sequence+1
	f.server.MergeAddress(f.now, record)
}

func TestMarksOmitNoEagerChange(t *testing.T) {
	const switchCount, rackCount, segmentCount = 70, 12, 4
	f := newFanOutFixture(switchCount)
	for index := range 200 {
		f.addAddress(fabric.VNI(1+index%segmentCount), fabric.RackID(1+index%rackCount))
	}
	for _, session := range f.sessions {
		f.openSession(t, session, 1)
	}
	sentCount := 0
	for step := range 30_000 {
		session, key := f.sessions[f.random.IntN(switchCount)], f.records[f.random.IntN(len(f.records))].Key
		p := session.peer
		switch f.moveAddress(rackCount); f.random.IntN(12) {
		case 0, 1:
			f.deliver(t, session, &wire.Follow{VNIs: []fabric.VNI{key.VNI}})
		case 2:
			f.deliver(t, session, &wire.Unsubscribe{VNIs: []fabric.VNI{key.VNI}})
		case 3:
			p.partial.deleteSelection(key.VNI)
			f.deliver(t, session, &wire.Selection{Keys: wire.Keys{VNI: key.VNI, MACs: []fabric.MAC{key.MAC}}})
			p.server.GetTable(key.VNI).ListHostingRacks()
		case 4:
			p.SetRacks(fabric.RackID(1 + f.random.IntN(rackCount)))
		case 5:
			p.SetImportsAll(f.random.IntN(8) == 0)
		case 6:
			p.CloseSession(f.now)
			f.openSession(t, session, 1)
		default:
			var expected []fabric.Address
			for index := p.stream.eagerIndex; index < f.server.log.count; index++ {
				if entry := f.server.log.get(index); p.stream.isEager(entry) && p.stream.isSendable(index, entry) {
					expected = append(expected, entry.address)
				}
			}
			session.changes = nil
			if p.stream.sendEagerChanges(); !slices.Equal(session.changes, expected) {
				t.Fatalf("step %d sent %d changes, expected %d", step, len(session.changes), len(expected))
			}
			sentCount += len(expected)
		}
	}
	for _, session := range f.sessions {
		session.peer.CloseSession(f.now)
	}
	for recipients := range f.server.recipients.bySegment.Values() {
		if len(recipients.subscribers) > 0 {
			t.Error("a tenant segment has subscribers without a session")
		}
	}
	for _, session := range f.sessions {
		session.peer.Remove(f.now)
	}
	if count := f.server.recipients.bySegment.Count(); count != 0 || f.server.filteredKeys.keyCount != 0 || sentCount == 0 {
		t.Errorf("%d tenant segments have recipients and %d keys are filtered without a peer, expected none; %d changes were sent", count, f.server.filteredKeys.keyCount, sentCount)
	}
}

func TestSlotGroupsOfOneSlotHaveEvery256thSlot(t *testing.T) {
	const slotCount = 640
	for added := range uint32(slotCount) {
		groups := getSlotGroup(added)
		for slot := range uint32(slotCount) {
			isInWord, expected := groups.getSlots(int(slot/64))>>(slot%64)&1 != 0, slot%256 == added%256
			if isInWord != expected || groups.contains(slot) != expected {
				t.Fatalf("groups of slot %d: getSlots has slot %d: %t, contains: %t, expected %t", added, slot, isInWord, groups.contains(slot), expected)
			}
		}
	}
}

// BenchmarkFanOut has the sessions of one reflector of scenarios/target.yaml with import on demand, and a fifth of its table.
// An operation is one move.
func BenchmarkFanOut(b *testing.B) {
	const switchCount, rackCount, segmentCount, addressCount, threshold, batchSize = 375, 12_000, 20_000, 2_000_000, 4096 / 5, 200
	f := newFanOutFixture(switchCount)
	byRack, scale := map[fabric.RackID][]fabric.Key{}, math.Pow(segmentCount+1, -0.13)-1
	for range addressCount {
		rack := fabric.RackID(1 + f.random.IntN(rackCount))
		f.addAddress(fabric.VNI(math.Pow(1+scale*f.random.Float64(), -1/0.13)), rack)
		byRack[rack] = append(byRack[rack], f.records[len(f.records)-1].Key)
	}
	for index, session := range f.sessions {
		f.openSession(b, session, threshold)
		racks := []fabric.RackID{1, 2, 3, 4, 5, 6}
		var request wire.Subscribe
		for position := range racks {
			racks[position] += fabric.RackID(2 * index)
			for _, key := range byRack[racks[position]] {
				request.Subscriptions = append(request.Subscriptions, wire.Subscription{VNI: key.VNI, Digests: []uint64{0}})
			}
		}
		slices.SortFunc(request.Subscriptions, func(left, right wire.Subscription) int { return int(left.VNI) - int(right.VNI) })
		request.Subscriptions = slices.CompactFunc(request.Subscriptions, func(left, right wire.Subscription) bool { return left.VNI == right.VNI })
		session.peer.SetRacks(racks...)
		for f.deliver(b, session, &request); session.peer.HasRequests(); {
			session.peer.SendAnswers()
		}
	}
	// The filters of the target have five times as many keys.
	for _, session := range f.sessions {
		keys := wire.Keys{VNI: 1}
		for range 6000 {
			keys.MACs = append(keys.MACs, fabric.MAC(1<<40|f.random.Uint64N(1<<40)))
		}
		f.deliver(b, session, &wire.Lookup{Keys: keys})
	}
	sentCount := 0
	for index := 1; b.Loop(); index++ {
		if f.moveAddress(rackCount); index%batchSize != 0 {
			continue
		}
		for _, session := range f.sessions {
			session.changes = session.changes[:0]
			session.peer.SendChanges(f.now, false, false)
			sentCount += len(session.changes)
		}
	}
	b.ReportMetric(float64(sentCount)/float64(b.N), "deliveries/op")
}

func TestLoadingReflectorPostponesOnlyStandbyFeeds(t *testing.T) {
	f := newFanOutFixture(2)
	active, standby := f.sessions[0], f.sessions[1]
	for _, session := range f.sessions {
		f.openSession(t, session, 100)
		f.deliver(t, session, &wire.Follow{VNIs: []fabric.VNI{1}})
		session.peer.stream.sendOffers(f.server.unlogged.count)
	}
	active.peer.SetActive(true)
	f.server.pullCount = f.server.config.Parameters.JoinWindow + 1
	f.addAddress(1, 1)
	for _, session := range f.sessions {
		session.peer.SendChanges(f.now, false, session == standby)
	}
	if len(active.changes) != 1 || !active.peer.IsStreamCurrent() || len(standby.changes) != 0 || standby.peer.IsStreamCurrent() {
		t.Errorf("the active feed got %v and the standby one %v, expected one change and a pending offer", active.changes, standby.changes)
	}
}

func TestNewOnDemandSessionGetsOnlyAShortReplay(t *testing.T) {
	f := newFanOutFixture(1)
	session, maxCount := f.sessions[0], f.server.config.Parameters.LogSize/onDemandReplayDivisor
	for index := range 2 * maxCount {
		f.now = f.now.Add(10 * time.Millisecond)
		f.addAddress(1, fabric.RackID(1+index))
	}
	session.peer.OpenSession(session)
	f.deliver(t, session, &wire.Follow{VNIs: []fabric.VNI{1}}, &wire.LookupPolicy{Threshold: 1, IsOnDemand: true},
		&wire.Introduction{Incarnation: 1, Cursor: wire.Cursor{Incarnation: f.server.incarnation, OfferedCount: 1}})
	if count := len(session.changes); count != maxCount || session.peer.IsStreamCurrent() {
		t.Errorf("the replay has %d changes, expected %d and a pending offer", count, maxCount)
	}
}

func TestJoinTestsOnlyTheUnsentChangesOfItsTenantSegment(t *testing.T) {
	f := newFanOutFixture(1)
	session := f.sessions[0]
	f.openSession(t, session, 1000)
	for index := range 500 {
		f.addAddress(fabric.VNI(1+index%100), 1)
	}
	f.deliver(t, session, &wire.Follow{VNIs: []fabric.VNI{1}})
	previousCost := f.server.outputCost
	if session.peer.stream.sendEagerChanges(); len(session.changes) != 5 || f.server.outputCost-previousCost != 5 {
		t.Errorf("the stream tested %d changes and sent %d, expected 5 and 5", f.server.outputCost-previousCost, len(session.changes))
	}
}
