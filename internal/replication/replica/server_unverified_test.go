package replica

import (
	"iter"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/recovery"
	"bilvane.example/evpn/internal/replication/table"
)

// The fabric time of a fixture is its instant. The old records were claimed at oldClaim.
const (
	testRetention = 10 * time.Second
	oldClaim      = fabric.Timestamp(40 * time.Second)
	testWatermark = fabric.Timestamp(80 * time.Second)
	testStart     = fabric.Instant(100 * time.Second)
)

// serverFixture is a Server with one switch and one other reflector, and its host.
type serverFixture struct {
	*testing.T
	server              *Server
	now                 fabric.Instant
	client, neighbor    *fakeSession
	isLinked, isRetired bool
}

func (*serverFixture) ReadClock(at fabric.Instant) fabric.Timestamp { return fabric.Timestamp(at) }
func (*serverFixture) RecordAddress(fabric.Instant, *table.Segment, *fabric.Address, fabric.RackID, bool) {
}
func (*serverFixture) RecordDeletion(fabric.Instant, *fabric.Address, bool) {}
func (*serverFixture) RecordBinding(_, _ *fabric.Binding)                   {}
func (f *serverFixture) IsRackRetired(fabric.RackID) bool                   { return f.isRetired }

func (f *serverFixture) ListLinkedRacks() iter.Seq[fabric.RackID] {
	if f.isLinked {
		return slices.Values([]fabric.RackID{1})
	}
	return slices.Values([]fabric.RackID{})
}

func (f *serverFixture) GetLinkVersion() uint64 {
	if f.isLinked {
		return 1
	}
	return 0
}

func (f *serverFixture) CloseSessions(now fabric.Instant) {
	for _, session := range []*fakeSession{f.client, f.neighbor} {
		if session.peer.session != nil {
			session.peer.CloseSession(now)
		}
	}
}

// fakeSession answers each marker unless isMute, denies the unverified records that history proves withdrawn, and counts the denied records.
type fakeSession struct {
	peer        *Peer
	isMute      bool
	markerIDs   []uint64
	history     history
	denial      wire.Denial
	deniedCount int
}

func (*fakeSession) AdmitAddress(fabric.Instant, *fabric.Address, bool) bool { return true }
func (*fakeSession) AdmitBinding(*fabric.Binding, bool) bool                 { return true }
func (*fakeSession) SendRackSegments()                                       {}

func (session *fakeSession) Send(message wire.Message) {
	switch message := message.(type) {
	case *wire.Marker:
		session.markerIDs = append(session.markerIDs, message.ID)
	case *wire.UnverifiedRecords:
		for record := range listUnverifiedRecords(&message.Records) {
			if session.history.provesWithdrawal(nil, record, message.Held) {
				record.appendTo(&session.denial.Records)
			}
		}
	case *wire.Denial:
		session.deniedCount += len(message.Addresses) + len(message.Bindings)
	}
}

// newServerFixture returns a reflector that has read records from a disk with metadata, and has no session.
func newServerFixture(t *testing.T, metadata node.StoreMetadata, records wire.Records) *serverFixture {
	f := &serverFixture{T: t, now: testStart}
	f.server = NewServer(f.now, ServerConfig{RouterID: 1, TombstoneRetention: testRetention, Parameters: tuning.GetDefaults()}, f)
	f.neighbor, f.client = &fakeSession{peer: f.server.AddPeer(f.now, 2, true)}, &fakeSession{peer: f.server.AddPeer(f.now, 3, false)}
	f.server.BeginRestore(metadata)
	loaded := table.NewSegment(testVNI)
	for index := range records.Addresses {
		loaded.Merge(&records.Addresses[index])
	}
	f.server.RestoreTable(loaded)
	for index := range records.Bindings {
		f.server.RestoreBinding(&records.Bindings[index])
	}
	f.server.FinishRestore(f.now, true)
	return f
}

// connect repeats an Introduction at which the reflector has set its old records aside.
func (f *serverFixture) connect(session *fakeSession, incarnation wire.Incarnation) {
	for session.peer.session == nil {
		session.peer.OpenSession(session)
		f.send(session, &wire.Introduction{Incarnation: incarnation, Watermark: testWatermark})
	}
}

func (f *serverFixture) send(session *fakeSession, messages ...wire.Message) {
	f.Helper()
	for _, message := range messages {
		if _, err := session.peer.HandleMessage(f.now, message); err != nil {
			f.Fatal(err)
		}
	}
}

func (f *serverFixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(10 * time.Millisecond) {
		f.server.Advance(f.now)
		for _, session := range []*fakeSession{f.client, f.neighbor} {
			if denial := session.denial; !denial.IsEmpty() {
				session.denial = wire.Denial{}
				f.send(session, &denial)
			}
			for ; !session.isMute && len(session.markerIDs) > 0; session.markerIDs = session.markerIDs[1:] {
				f.send(session, &wire.MarkerAck{ID: session.markerIDs[0]})
			}
		}
	}
}

func newOldRecords() wire.Records {
	return wire.Records{Addresses: []fabric.Address{newAddress(fabric.Sequence(oldClaim), 0)}, Bindings: []fabric.Binding{newBinding(fabric.Sequence(oldClaim))}}
}

// outcome tells which of newOldRecords a table has.
type outcome struct{ hasAddress, hasBinding bool }

func (f *serverFixture) requireOutcome(expected outcome) {
	f.Helper()
	var actual outcome
	address, _ := f.server.GetAddress(newAddress(0, 0).Key)
	binding, isKnown := f.server.GetBinding(newBinding(0).BindingKey)
	actual.hasAddress, actual.hasBinding = address.Location() != fabric.NoRack, isKnown && !binding.IsWithdrawn()
	if actual != expected || f.server.HasUnverifiedRecords() {
		f.Errorf("got %+v, expected %+v; a suspect is undecided: %t", actual, expected, f.server.HasUnverifiedRecords())
	}
}

func (f *serverFixture) stateHistory(h history) {
	f.neighbor.history = h.getProven(testWatermark)
	f.send(f.neighbor, &wire.Gaps{Gaps: h.gaps}, &wire.Progress{Watermark: testWatermark, VerifiedAt: h.verifiedAt})
}

func TestDecisionOnTheOldRecordsOfTheOwnDisk(t *testing.T) {
	const verifiedAt = oldClaim + 1
	current, lost := newHistory(testWatermark+1), newHistory(testWatermark+1, 0, testWatermark)
	for name, step := range map[string]struct {
		history                       history
		savedAt                       fabric.Timestamp
		isBackup, isLinked, isRetired bool
		expected                      outcome
	}{
		"a reflector has had them":        {history: current},
		"a reflector has had a backup":    {history: current, isBackup: true},
		"no reflector has had them":       {history: lost, expected: outcome{true, true}},
		"no reflector is verified":        {history: newHistory(testWatermark), expected: outcome{true, true}},
		"the rack denies the address":     {history: lost, isLinked: true, expected: outcome{hasBinding: true}},
		"no rack denies a backup":         {history: lost, isLinked: true, isBackup: true, expected: outcome{true, true}},
		"the rack of a backup is retired": {history: lost, isRetired: true, isBackup: true, expected: outcome{hasBinding: true}},
		"the disk has served alone": {
			history: newHistory(testWatermark+1, verifiedAt, testWatermark), savedAt: verifiedAt.Add(testRetention), expected: outcome{true, true},
		},
	} {
		t.Run(name, func(t *testing.T) {
			metadata := node.StoreMetadata{SavedAt: max(step.savedAt, verifiedAt), Retention: node.Retention{VerifiedAt: verifiedAt}, IsBackup: step.isBackup}
			f := newServerFixture(t, metadata, newOldRecords())
			f.isLinked, f.isRetired = step.isLinked, step.isRetired
			f.connect(f.neighbor, 1)
			f.connect(f.client, 1)
			f.stateHistory(step.history)
			f.runFor(2 * time.Second)
			f.requireOutcome(step.expected)
		})
	}
}

// newServingFixture returns a reflector whose gap contains oldClaim. It has skipped the other one.
func newServingFixture(t *testing.T) *serverFixture {
	stored := newHistory(fabric.Timestamp(testStart)-1, oldClaim-1, oldClaim+1)
	f := newServerFixture(t, node.StoreMetadata{Retention: node.Retention{VerifiedAt: stored.verifiedAt, Watermark: testWatermark, Gaps: stored.gaps}}, wire.Records{})
	f.connect(f.neighbor, 1)
	f.send(f.neighbor, &wire.Progress{Watermark: testWatermark, HasHeardSwitches: true})
	f.neighbor.peer.CloseSession(f.now)
	f.neighbor.peer.SetAbsence(f.now, recovery.Absence{IsSilent: true})
	f.connect(f.client, 1)
	f.runFor(time.Second)
	return f
}

func TestDecisionOnTheUnverifiedRecordsOfASwitch(t *testing.T) {
	for name, step := range map[string]struct {
		verifiedAt, lateClaimAt fabric.Timestamp
		// The rack has a link for linkTime before the unverified records arrive, and with isLinked afterwards.
		linkTime                 time.Duration
		isLinked, isMeshComplete bool
		expected                 outcome
		expectedDeniedCount      int
	}{
		"held outside the gap":           {verifiedAt: oldClaim + 2, expectedDeniedCount: 2},
		"held only within the gap":       {verifiedAt: oldClaim, expected: outcome{true, true}},
		"the switch was flushed":         {verifiedAt: oldClaim, isMeshComplete: true, expectedDeniedCount: 2},
		"the rack denies the address":    {verifiedAt: oldClaim, isLinked: true, expected: outcome{hasBinding: true}, expectedDeniedCount: 1},
		"the rack has denied it earlier": {verifiedAt: oldClaim, linkTime: 2 * time.Second, expected: outcome{hasBinding: true}, expectedDeniedCount: 1},
		"the rack's link was earlier":    {verifiedAt: oldClaim, lateClaimAt: fabric.Timestamp(testStart.Add(3 * time.Second)), linkTime: 2 * time.Second, expected: outcome{true, true}},
		"the rack's link was too brief":  {verifiedAt: oldClaim, linkTime: time.Second, expected: outcome{true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newServingFixture(t)
			if step.isMeshComplete {
				f.connect(f.neighbor, 1)
			}
			f.isLinked = true
			f.runFor(step.linkTime)
			f.isLinked = step.isLinked
			f.runFor(300 * time.Millisecond)
			f.send(f.client, &wire.UnverifiedRecords{Origin: wire.Origin{Held: fabric.Span{Start: step.lateClaimAt, End: step.verifiedAt}}, Records: newOldRecords()})
			f.runFor(2 * time.Second)
			if f.requireOutcome(step.expected); f.client.deniedCount != step.expectedDeniedCount {
				t.Errorf("%d records are denied, expected %d", f.client.deniedCount, step.expectedDeniedCount)
			}
		})
	}
}

func TestUnverifiedRecordFromBeforeAPossibleCollectionWaitsForEverySwitch(t *testing.T) {
	for name, step := range map[string]struct {
		history  history
		expected outcome
	}{"the last switch has had it": {newHistory(testWatermark), outcome{}}, "no switch has had it": {history{}, outcome{true, true}}} {
		t.Run(name, func(t *testing.T) {
			f := newServerFixture(t, node.StoreMetadata{}, wire.Records{})
			f.connect(f.neighbor, 1)
			f.connect(f.client, 1)
			f.send(f.client, &wire.UnverifiedRecords{Records: newOldRecords()})
			f.runFor(time.Minute)
			f.requireOutcome(outcome{})
			// The other reflector has heard its last switch, and passes the inquiry on.
			f.neighbor.history = step.history
			f.send(f.neighbor, &wire.Progress{Watermark: testWatermark, HasHeardSwitches: true})
			f.runFor(2 * time.Second)
			if f.requireOutcome(step.expected); len(f.server.unverifiedRecords.byKey) > 0 {
				t.Error("a verdict is still postponed")
			}
		})
	}
}

func TestRackThatHasLongHadALinkGetsTimeToAnswer(t *testing.T) {
	f := newServingFixture(t)
	f.isLinked = true
	f.runFor(5 * time.Second)
	records := newOldRecords()
	f.send(f.client, &wire.UnverifiedRecords{Records: records})
	f.runFor(time.Second)
	f.send(f.client, &wire.Addresses{Records: records.Addresses})
	f.runFor(time.Second)
	if f.requireOutcome(outcome{true, true}); f.client.deniedCount != 0 {
		t.Errorf("%d records are denied, expected none", f.client.deniedCount)
	}
}

func TestRecordThatARackHasDeniedDoesNotReturnFromACurrentTable(t *testing.T) {
	f, records := newServingFixture(t), newOldRecords()
	f.isLinked = true
	f.send(f.client, &wire.UnverifiedRecords{Records: records})
	f.runFor(2 * time.Second)
	f.connect(f.neighbor, 1)
	f.send(f.neighbor, &wire.Addresses{IsBulk: true, Records: records.Addresses})
	f.requireOutcome(outcome{hasBinding: true})
}

func TestHolderLearnsOfARacksDenialOnceEverySwitchIsHeard(t *testing.T) {
	f := newServingFixture(t)
	f.connect(f.neighbor, 1)
	f.send(f.neighbor, &wire.Progress{Watermark: testWatermark})
	f.isLinked = true
	f.send(f.client, &wire.UnverifiedRecords{Records: wire.Records{Addresses: newOldRecords().Addresses}})
	for expected, hasHeardSwitches := range []bool{false, true} {
		f.send(f.neighbor, &wire.Progress{Watermark: testWatermark, HasHeardSwitches: hasHeardSwitches})
		f.runFor(5 * time.Second)
		if !hasHeardSwitches {
			f.send(f.client, &wire.UnverifiedRecords{Records: wire.Records{Addresses: newOldRecords().Addresses}})
		}
		if f.requireOutcome(outcome{}); f.client.deniedCount != expected {
			t.Errorf("with HasHeardSwitches %t, %d records are denied, expected %d", hasHeardSwitches, f.client.deniedCount, expected)
		}
	}
}

func TestNoDecisionByTimeBeforeEverySourceIsFlushed(t *testing.T) {
	for _, isLinked := range []bool{false, true} {
		f := newServerFixture(t, node.StoreMetadata{}, newOldRecords())
		f.isLinked, f.client.isMute = isLinked, true
		f.connect(f.neighbor, 1)
		f.connect(f.client, 1)
		if f.runFor(time.Minute); len(f.server.unverifiedRecords.byKey) != 2 || f.server.IsWhole() {
			t.Errorf("with isLinked %t, %d suspects remain, expected 2; the table is whole: %t", isLinked, len(f.server.unverifiedRecords.byKey), f.server.IsWhole())
		}
		f.send(f.client, &wire.Denial{Records: newOldRecords()})
		if f.requireOutcome(outcome{}); f.neighbor.deniedCount != 2 {
			t.Errorf("the mesh has got %d denied records, expected 2", f.neighbor.deniedCount)
		}
	}
}

func TestEachPossibleLossOfADiskLeavesAGap(t *testing.T) {
	for name, step := range map[string]struct {
		act    func(*serverFixture)
		hasGap bool
	}{
		"reconnection": {func(f *serverFixture) { f.connect(f.neighbor, 1) }, false},
		"restart":      {func(f *serverFixture) { f.connect(f.neighbor, 3) }, true},
		"removal":      {func(f *serverFixture) { f.neighbor.peer.Remove(f.now) }, true},
	} {
		f := newServingFixture(t)
		f.connect(f.neighbor, 1)
		f.runFor(testRetention)
		f.neighbor.peer.CloseSession(f.now)
		absentAt := fabric.Timestamp(f.now)
		f.runFor(testRetention / 2)
		step.act(f)
		f.runFor(testRetention)
		stored := f.server.GetRetention()
		if hasGap := stored.Gaps.Contains(fabric.Span{Start: absentAt, End: absentAt.Add(testRetention / 2)}); hasGap != step.hasGap || stored.VerifiedAt < absentAt.Add(testRetention) {
			t.Errorf("%s: verified up to %d with the gaps %v, expected a gap from %d: %t", name, stored.VerifiedAt, slices.Collect(stored.Gaps.All()), absentAt, step.hasGap)
		}
	}
}

// A table that is verified only up to the watermark proves nothing.
func TestAbsentReflectorStopsTheWatermarkBelowTheVerifiedTime(t *testing.T) {
	f := newServingFixture(t)
	f.connect(f.neighbor, 1)
	f.runFor(testRetention)
	stored := f.server.GetRetention()
	f.server.RecordStored(stored)
	f.send(f.neighbor, &wire.Progress{Watermark: testWatermark, StoredAt: stored.VerifiedAt})
	f.neighbor.peer.CloseSession(f.now)
	f.runFor(3 * testRetention)
	if actual := f.server.GetRetention(); actual.VerifiedAt != stored.VerifiedAt || actual.Watermark != stored.VerifiedAt-1 {
		t.Errorf("verified up to %d with the watermark %d, expected %d and 1 less", actual.VerifiedAt, actual.Watermark, stored.VerifiedAt)
	}
}

func TestRackDenialCountsOnlyFromASwitchOfThatRack(t *testing.T) {
	for _, hasRack := range []bool{false, true} {
		f, records := newServingFixture(t), newOldRecords()
		if hasRack {
			f.client.peer.SetRacks(records.Addresses[0].Rack)
		}
		f.send(f.client, &wire.UnverifiedRecords{Origin: wire.Origin{Held: fabric.Span{End: oldClaim}}, Records: records})
		f.send(f.client, &wire.RackDenial{Records: wire.Records{Addresses: records.Addresses}})
		f.runFor(2 * time.Second)
		f.requireOutcome(outcome{hasAddress: !hasRack, hasBinding: true})
	}
}

func TestInquiryIsRepeatedForASourceThatHasLostItsSession(t *testing.T) {
	f := newServerFixture(t, node.StoreMetadata{Retention: node.Retention{VerifiedAt: oldClaim + 1}}, newOldRecords())
	f.connect(f.neighbor, 1)
	f.connect(f.client, 1)
	f.runFor(inquiryTime / 2)
	f.client.peer.CloseSession(f.now)
	if f.runFor(2 * inquiryTime); !f.server.HasUnverifiedRecords() {
		t.Fatal("the records are decided without a source that is not skipped")
	}
	f.client.history = newHistory(testWatermark + 1)
	f.connect(f.client, 1)
	f.client.peer.SetRacks(1)
	f.runFor(2 * inquiryTime)
	f.requireOutcome(outcome{})
}

// The other reflector has copied the records from this one's disk, and knows nothing of when they were held.
func TestDenialAnswersALaterInquiryWithoutAnOrigin(t *testing.T) {
	const verifiedAt = oldClaim + 10
	current := newHistory(testWatermark+1, 0, oldClaim+5)
	f := newServerFixture(t, node.StoreMetadata{SavedAt: verifiedAt, Retention: node.Retention{VerifiedAt: verifiedAt, Gaps: current.gaps}}, newOldRecords())
	f.client.history = current
	f.connect(f.neighbor, 1)
	f.connect(f.client, 1)
	f.client.peer.ImportsAll = true
	f.runFor(2 * time.Second)
	f.requireOutcome(outcome{})
	f.neighbor.deniedCount = 0
	later := newOldRecords()
	later.Addresses[0].Sequence, later.Bindings[0].Sequence = later.Addresses[0].Sequence+1, later.Bindings[0].Sequence+1
	if f.send(f.neighbor, &wire.UnverifiedRecords{Records: later}); f.neighbor.deniedCount != 0 {
		t.Errorf("deniedCount is %d for later claims, expected 0", f.neighbor.deniedCount)
	}
	if f.send(f.neighbor, &wire.UnverifiedRecords{Records: newOldRecords()}); f.neighbor.deniedCount != 2 {
		t.Errorf("deniedCount is %d, expected 2", f.neighbor.deniedCount)
	}
}

func TestDenialDecidesARecordThatIsSetAsideLater(t *testing.T) {
	f := newServerFixture(t, node.StoreMetadata{}, wire.Records{})
	f.connect(f.neighbor, 1)
	f.connect(f.client, 1)
	records := newOldRecords()
	f.send(f.neighbor, &wire.Denial{Records: records})
	for record := range listUnverifiedRecords(&records) {
		f.server.unverifiedRecords.addOwnUnverifiedRecord(record)
	}
	f.runFor(2 * time.Second)
	f.requireOutcome(outcome{})
}
