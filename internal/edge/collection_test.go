package edge

import (
	"math"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

func TestStreamBehindTheWatermarkDoesNotRestoreCollectedAddress(t *testing.T) {
	f := newConvergedFixture(t)
	withdrawnAt, tombstone := f.edge.device.Clock.Read(f.Now), remoteAddress
	tombstone.Withdraw(withdrawnAt, false)
	watermark := withdrawnAt.Add(time.Minute)
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}}, &wire.Progress{VerifiedAt: watermark}, &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
	if _, isKnown := f.edge.GetAddress(remoteAddress.Key); isKnown {
		t.Fatal("the tombstone was not collected")
	}

	behind := f.addReflector(t)
	for _, isBulk := range []bool{false, true} {
		behind.Send(&wire.Addresses{IsBulk: isBulk, Records: []fabric.Address{tombstone, remoteAddress}})
		f.RunFor(settleTime)
		if info, _ := f.edge.GetAddress(remoteAddress.Key); info.Location() != fabric.NoRack || behind.IsClosed {
			t.Errorf("with IsBulk %t the deleted address is in rack %d, and the session is closed: %t", isBulk, info.Location(), behind.IsClosed)
		}
	}
}

// No absence removes a record, whatever the reflector has verified and however long the switch waits.
func TestSweepRemovesOnlyWhatAReflectorDenies(t *testing.T) {
	f := newConvergedFixture(t)
	unverifiedRecords := f.serveBehindWatermark(localAddress)
	f.RunFor(time.Minute)
	if _, isKnown := f.edge.GetAddress(remoteAddress.Key); !isKnown || len(*unverifiedRecords) < 2 || slices.ContainsFunc(*unverifiedRecords, func(record fabric.Address) bool { return record != remoteAddress }) {
		t.Errorf("the address is known: %t, and the suspects are %+v; expected repeats of %+v", isKnown, *unverifiedRecords, remoteAddress)
	}
	earlier := remoteAddress
	earlier.Sequence--
	for _, denied := range []fabric.Address{earlier, remoteAddress} {
		f.send(newDenial(denied, localAddress))
		_, isKnown := f.edge.GetAddress(remoteAddress.Key)
		if _, isLocalKnown := f.edge.GetAddress(localAddress.Key); isKnown != (denied == earlier) || !isLocalKnown {
			t.Errorf("after the denial of %+v the address is known: %t, and the one that the copy has: %t", denied, isKnown, isLocalKnown)
		}
	}
}

// The reflector that has accepted the record may have been alone then, and may have lost it since.
func TestUnverifiedRecordsStateTheArrivalOfALateClaim(t *testing.T) {
	f, late := newConvergedFixture(t), remoteAddress
	late.MAC += 8
	verifiedAt := f.edge.device.Clock.Read(f.Now)
	f.send(&wire.Progress{VerifiedAt: verifiedAt})
	f.RunFor(time.Second)
	f.send(&wire.Addresses{Records: []fabric.Address{late}})
	var held fabric.Span
	f.reflector.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.Subscribe:
			f.reflector.Send(newAnswerEnd(testVNI))
		case *wire.UnverifiedRecords:
			held = message.Held
		}
	}
	f.send(&wire.Progress{VerifiedAt: verifiedAt.Add(time.Hour), Watermark: verifiedAt.Add(time.Minute)})
	if f.RunFor(time.Second); held.Start < verifiedAt.Add(time.Second) || held.End != verifiedAt {
		t.Errorf("the suspects were held during %v, expected a start after %d and the end %d", held, verifiedAt.Add(time.Second), verifiedAt)
	}
}

// A reflector that has confirmed the table may lack the changes that another one has sent since.
func TestTableThatFallsBehindIsOfferedAgain(t *testing.T) {
	f, isOffered := newConvergedFixture(t), false
	imported := f.edge.tenants.Find(testVNI)
	f.send(&wire.Offer{Segments: []wire.SegmentDigest{{VNI: testVNI, RecordCount: uint32(imported.CountRecords()), Digest: imported.GetRootDigest()}}})
	f.reflector.OnMessage = func(message wire.Message) {
		_, isOffer := message.(*wire.Offer)
		isOffered = isOffered || isOffer
	}
	if f.send(&wire.Readiness{IsComplete: true, CopyEpoch: 1}); isOffered {
		t.Fatal("the switch has offered a confirmed table")
	}
	watermark := f.edge.device.Clock.Read(f.Now)
	if f.send(&wire.Progress{VerifiedAt: watermark.Add(time.Minute), Watermark: watermark}); !isOffered {
		t.Error("the switch has not offered the table that is behind")
	}
}

func TestTableThatIsBehindSuppliesItsOldRecordsOnlyAsUnverifiedRecords(t *testing.T) {
	f, copyCount, unverifiedCount := newConvergedFixture(t), 0, 0
	watermark := f.edge.device.Clock.Read(f.Now).Add(time.Minute)
	f.reflector.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.Addresses:
			copyCount += len(message.Records)
		case *wire.UnverifiedRecords:
			unverifiedCount += len(message.Addresses)
		}
	}
	f.send(&wire.Progress{VerifiedAt: watermark.Add(time.Minute), Watermark: watermark})
	if f.send(&wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: testVNI}}}); copyCount != 0 || unverifiedCount == 0 {
		t.Errorf("the answer has %d copies and %d suspects, expected only suspects", copyCount, unverifiedCount)
	}
}

func newDenial(records ...fabric.Address) *wire.Denial {
	return &wire.Denial{Records: wire.Records{Addresses: records}}
}

func TestInquiryIsDeniedOnlyByATableThatHasHadTheRecord(t *testing.T) {
	absent := remoteAddress
	absent.MAC += 8
	for name, step := range map[string]struct {
		record   fabric.Address
		gaps     fabric.Gaps
		isDenied bool
	}{"absent": {absent, "", true}, "present": {remoteAddress, "", false}, "in a gap": {absent, fabric.Gaps("").Add(fabric.Span{End: math.MaxInt64}), false}} {
		f, isDenied := newConvergedFixture(t), false
		f.reflector.OnMessage = func(message wire.Message) {
			_, isDenial := message.(*wire.Denial)
			isDenied = isDenied || isDenial
		}
		f.send(&wire.Gaps{Gaps: step.gaps}, &wire.Progress{VerifiedAt: f.edge.device.Clock.Read(f.Now)})
		if f.send(&wire.UnverifiedRecords{Records: wire.Records{Addresses: []fabric.Address{step.record}}}); isDenied != step.isDenied {
			t.Errorf("%s: the suspect is denied: %t, expected %t", name, isDenied, step.isDenied)
		}
	}
}

func TestUnprovenRecordIsRefusedOnlyByATableThatHasHadIt(t *testing.T) {
	unproven := remoteAddress
	unproven.MAC += 8
	for name, step := range map[string]struct {
		gaps     fabric.Gaps
		expected fabric.RackID
	}{"no gap": {"", fabric.NoRack}, "in a gap": {fabric.Gaps("").Add(fabric.Span{End: math.MaxInt64}), unproven.Rack}} {
		f, records := newConvergedFixture(t), []fabric.Address{unproven}
		f.send(&wire.Gaps{Gaps: step.gaps}, &wire.Progress{VerifiedAt: f.edge.device.Clock.Read(f.Now)})
		f.send(&wire.UnverifiedRecords{Origin: wire.Origin{IsMerged: true}, Records: wire.Records{Addresses: records}}, &wire.Addresses{Records: records})
		if record, _ := f.edge.tenants.Find(testVNI).Get(unproven.MAC); record.Location() != step.expected {
			t.Errorf("%s: the address is in rack %d, expected %d", name, record.Location(), step.expected)
		}
	}
}

func TestInquiryProbesAVMOfTheOwnRack(t *testing.T) {
	f := newConvergedFixture(t)
	probeCount := f.edge.device.Counters.Probes
	if f.send(&wire.UnverifiedRecords{Records: wire.Records{Addresses: []fabric.Address{localAddress}}}); f.edge.device.Counters.Probes == probeCount {
		t.Error("the switch has sent no probe")
	}
}

// serveBehindWatermark makes the switch miss a collection, and answers its requests with current. The result collects its unverified records.
func (f *fixture) serveBehindWatermark(current ...fabric.Address) *[]fabric.Address {
	var unverifiedRecords []fabric.Address
	f.reflector.OnMessage = func(message wire.Message) {
		if report, isReport := message.(*wire.UnverifiedRecords); isReport {
			unverifiedRecords = append(unverifiedRecords, report.Addresses...)
		}
		if request, isSubscribe := message.(*wire.Subscribe); isSubscribe {
			f.reflector.Send(&wire.Addresses{IsBulk: true, Records: slices.Clone(current)})
			f.reflector.Send(newAnswerEnd(request.Subscriptions[0].VNI))
		}
	}
	watermark := f.edge.device.Clock.Read(f.Now).Add(time.Minute)
	f.send(&wire.Progress{VerifiedAt: watermark.Add(time.Minute), Watermark: watermark})
	f.RunFor(5 * time.Second)
	return &unverifiedRecords
}

func TestSweepKeepsTheLocationOfARecordWithALowerMobility(t *testing.T) {
	moved := localAddress
	moved.Mobility = 3
	f := newFixture(t, &wire.Addresses{Records: []fabric.Address{moved}})
	removals := &removalCounter{Observer: f.edge.device.Observer}
	f.edge.device.Observer = removals
	f.serveBehindWatermark(localAddress)
	f.send(newDenial(moved))
	if info, _ := f.edge.GetAddress(localAddress.Key); info.Address != localAddress || removals.count != 0 {
		t.Errorf("the switch has %+v after %d removals, expected %+v and no removal", info.Address, removals.count, localAddress)
	}
}

type removalCounter struct {
	node.Observer
	count int
}

func (counter *removalCounter) ObserveAddress(_ fabric.Instant, _ fabric.Key, rack fabric.RackID) {
	if rack == fabric.NoRack {
		counter.count++
	}
}

// The reflectors have collected the tombstone, and have accepted the same number again.
func TestTombstoneBelowTheWatermarkDoesNotHideACurrentRecord(t *testing.T) {
	f, tombstone := newConvergedFixture(t), remoteAddress
	tombstone.Withdraw(f.edge.device.Clock.Read(f.Now), true)
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}})
	f.serveBehindWatermark(localAddress, remoteAddress)
	if info, _ := f.edge.GetAddress(remoteAddress.Key); info.Address != remoteAddress {
		t.Errorf("the switch has %+v, expected %+v", info.Address, remoteAddress)
	}
}

// A rack that repeats an earlier deletion creates a tombstone below the location epochs that a collected one has withdrawn.
func TestStreamBehindTheWatermarkDoesNotReplaceATombstone(t *testing.T) {
	f, tombstone, later := newConvergedFixture(t), remoteAddress, remoteAddress
	watermark := f.edge.device.Clock.Read(f.Now)
	tombstone.Withdraw(watermark.Add(time.Minute), false)
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}}, &wire.Progress{VerifiedAt: watermark}, &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
	later.Sequence++
	f.addReflector(t).Send(&wire.Addresses{Records: []fabric.Address{later}})
	f.RunFor(settleTime)
	if info, _ := f.edge.GetAddress(later.Key); info.Location() != fabric.NoRack {
		t.Errorf("the deleted address is in rack %d", info.Location())
	}
}

func TestStartingSwitchAdvertisesItsRackBeforeItAnswersAMarkerThatNeedsRoutes(t *testing.T) {
	for _, needsRoutes := range []bool{false, true} {
		f, routeCount := newUnconnectedFixture(), -1
		f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
		f.reflector.OnMessage = func(message wire.Message) {
			if _, isAnswer := message.(*wire.MarkerAck); isAnswer {
				routeCount = len(f.reflector.Addresses)
			}
		}
		f.send(&wire.Status{Component: []fabric.RouterID{reflectorPeer.RouterID}}, &wire.Marker{ID: 1, NeedsRoutes: needsRoutes})
		f.RunFor(settleTime)
		f.announceVM()
		if f.RunFor(time.Second); (routeCount == 1) != needsRoutes || routeCount < 0 {
			t.Errorf("with NeedsRoutes %t, %d routes precede the MarkerAck", needsRoutes, routeCount)
		}
		if state := f.edge.links.List()[0].GetAttachment().State; needsRoutes && (state != fabric.LinkStandby || f.control.Diagnostic != bfd.MisconnectivityDefect) {
			t.Errorf("without a table the link is %v with diagnostic %v, expected standby with the lowest rank", state, f.control.Diagnostic)
		}
	}
}

func TestStartingSwitchLearnsOnceItIsAskedAboutItsRack(t *testing.T) {
	for _, record := range []fabric.Address{remoteAddress, localAddress} {
		f := newUnconnectedFixture()
		f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
		f.send(&wire.Status{Component: []fabric.RouterID{reflectorPeer.RouterID}}, &wire.UnverifiedRecords{Records: wire.Records{Addresses: []fabric.Address{record}}})
		f.RunFor(settleTime)
		f.announceVM()
		if f.RunFor(time.Second); (len(f.reflector.Addresses) > 0) != (record == localAddress) {
			t.Errorf("after an inquiry about rack %d the switch has sent %d routes", record.Rack, len(f.reflector.Addresses))
		}
	}
}

func TestUnacknowledgedRouteIsNotResentBehindTheWatermark(t *testing.T) {
	f := newConvergedFixture(t)
	f.announceVM()
	f.RunFor(time.Second)
	watermark := f.edge.device.Clock.Read(f.Now)
	f.send(&wire.Progress{VerifiedAt: watermark}, &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
	route := f.reflector.Addresses[0]
	f.reflector.Addresses = nil
	if f.RunFor(20 * time.Second); slices.Contains(f.reflector.Addresses, route) {
		t.Errorf("the route %+v was sent again after the watermark had passed it", route)
	}
}

// The tombstone of the later claim would have replaced the reflector's record too, so the reflectors have lost that claim.
func TestSweepDoesNotStepBackToAnEarlierClaim(t *testing.T) {
	later := remoteAddress
	later.Rack, later.Sequence = remoteAddress.Rack+1, remoteAddress.Sequence+1
	f := newConvergedFixture(t)
	f.send(&wire.Addresses{Records: []fabric.Address{later}})
	f.serveBehindWatermark(localAddress, remoteAddress)
	if info, _ := f.edge.GetAddress(later.Key); info.Location() != later.Rack {
		t.Errorf("the address is in rack %d, expected %d", info.Location(), later.Rack)
	}
	f.send(newDenial(later))
	if info, _ := f.edge.GetAddress(later.Key); info.Location() != remoteAddress.Rack {
		t.Errorf("the address is in rack %d after the denial of the later claim, expected %d", info.Location(), remoteAddress.Rack)
	}
}

func TestDeletionOfACollectedAddressIsAcceptedWithoutARoute(t *testing.T) {
	unknownKey := fabric.Key{VNI: testVNI, MAC: localMAC + 8}
	for name, step := range map[string]struct {
		key                          fabric.Key
		mayHaveExpired, isAdvertised bool
	}{"collected": {unknownKey, true, false}, "no outage": {unknownKey, false, true}, "live": {localAddress.Key, true, true}} {
		f := newConvergedFixture(t)
		watermark := f.edge.device.Clock.Read(f.Now)
		f.send(&wire.Progress{VerifiedAt: watermark}, &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
		advertisedCount, ackCount := f.edge.device.Counters.Advertised, len(f.listSentPackets(packet.KindAcks))
		deletion := packet.Announcement{Key: step.key, Sequence: 1, IsDeleted: true, MayHaveExpired: step.mayHaveExpired}
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{deletion},
		}))
		if isAdvertised := f.edge.device.Counters.Advertised > advertisedCount; isAdvertised != step.isAdvertised {
			t.Errorf("%s: the deletion is advertised: %t, expected %t", name, isAdvertised, step.isAdvertised)
		}
		if sent := f.listSentPackets(packet.KindAcks)[ackCount:]; !step.isAdvertised && (len(sent) != 1 || !sent[0].Acks[0].IsAccepted) {
			t.Errorf("%s: the verdicts are %+v, expected one acceptance", name, sent)
		}
	}
}

// A paused switch may read a change of an old session after the watermark of a new one.
func TestTableThatIsBehindSendsNoLateChangeAsACopy(t *testing.T) {
	f, moved := newConvergedFixture(t), remoteAddress
	delayed := f.addReflector(t)
	moved.Rack, moved.Sequence = localRack, fabric.Sequence(f.edge.device.Clock.Read(f.Now))
	watermark, isCopied := f.edge.device.Clock.Read(f.Now).Add(time.Minute), false
	f.reflector.OnMessage = func(message wire.Message) {
		addresses, isAddresses := message.(*wire.Addresses)
		isCopied = isCopied || isAddresses && len(addresses.Records) > 0
	}
	f.send(&wire.Readiness{IsComplete: true, CopyEpoch: 1}, &wire.Progress{VerifiedAt: watermark.Add(time.Minute), Watermark: watermark})
	delayed.Send(&wire.Addresses{Records: []fabric.Address{moved}})
	f.RunFor(time.Second)
	if info, _ := f.edge.GetAddress(moved.Key); info.Location() != localRack || isCopied {
		t.Errorf("the address is in rack %d, and is copied: %t; expected rack %d and no copy", info.Location(), isCopied, localRack)
	}
}
