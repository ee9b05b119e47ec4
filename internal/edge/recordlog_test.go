package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

type memoryLog struct {
	addresses []fabric.Address
	records   []*vrf.Record
	marks     []fabric.Attachment
}

func (log *memoryLog) AppendAddress(address *fabric.Address, _ fabric.Timestamp) {
	log.addresses = append(log.addresses, *address)
}

func (log *memoryLog) AppendNetworkRecord(record *vrf.Record) {
	log.records = append(log.records, record)
}

func (log *memoryLog) AppendAttachment(record *fabric.Attachment) {
	log.marks = append(log.marks, *record)
}

func TestRestartedSwitchTakesNoOlderLocation(t *testing.T) {
	moved := fabric.Address{Key: remoteAddress.Key, Rack: remoteRack + 1, Sequence: 5, Revision: 1000, Mobility: 1}
	deleted, older, recreated := moved, remoteAddress, remoteAddress
	deleted.Withdraw(2000, false)
	older.Revision, recreated.Revision = 500, 3000
	denied := older
	denied.Withdraw(2000, false)
	for name, test := range map[string]struct {
		logged   fabric.Address
		sent     []fabric.Address
		expected fabric.RackID
	}{
		"older location":      {moved, []fabric.Address{older}, moved.Rack},
		"complete mesh":       {moved, []fabric.Address{older}, remoteRack},
		"deleted address":     {deleted, []fabric.Address{older}, fabric.NoRack},
		"older tombstone":     {moved, []fabric.Address{denied}, fabric.NoRack},
		"later VM":            {deleted, []fabric.Address{recreated}, remoteRack},
		"collected meanwhile": {moved, nil, fabric.NoRack},
		"deleted meanwhile":   {moved, []fabric.Address{deleted}, fabric.NoRack},
	} {
		f := newUnconnectedFixture()
		f.edge.RestoreRecords(&memoryLog{}, device.LoggedRecords{Addresses: []fabric.Address{test.logged}})
		f.connectReflector()
		f.RunFor(time.Second)
		status := newServingStatus(reflectorPeer)
		status.IsMeshComplete = name == "complete mesh"
		f.send(status, &wire.Readiness{IsComplete: true, CopyEpoch: 1})
		if len(test.sent) > 0 {
			f.send(&wire.Addresses{Records: test.sent})
		}
		if rack, _ := f.edge.tenants.Find(testVNI).GetLocation(remoteMAC); rack != test.expected {
			t.Errorf("%s: the address is in rack %d, expected %d", name, rack, test.expected)
		}
		if isRaised := name == "older location" || name == "deleted address"; slices.Contains(f.reflector.Addresses, test.logged) != isRaised {
			t.Errorf("%s: the reflector has got %+v", name, f.reflector.Addresses)
		}
	}
}

func TestSwitchLogsMovesAndRemovals(t *testing.T) {
	f, log := newUnconnectedFixture(), &memoryLog{}
	f.edge.RestoreRecords(log, device.LoggedRecords{})
	joined, moved := remoteAddress, remoteAddress
	joined.Mobility, moved.Mobility, moved.Sequence = 1, 2, 2
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	answerSubscriptions(f.reflector)
	f.reflector.Send(&wire.Addresses{Records: []fabric.Address{localAddress, joined}})
	f.send(newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true})
	f.RunFor(time.Second)
	if f.send(&wire.Addresses{Records: []fabric.Address{moved}}); !slices.Equal(log.addresses, []fabric.Address{joined, moved}) {
		t.Errorf("logged %+v, expected the two moves", log.addresses)
	}
	removal := &vrf.Record{Key: vrf.GetSubnetKey(redNetwork, testVNI), Sequence: 2}
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{newSubnetRecord(redNetwork, testVNI, 1), removal, newSubnetRecord(redNetwork, testVNI, 3), newSubnetRecord(redNetwork, testVNI, 4)}})
	if len(log.records) != 2 || log.records[0].Sequence != 2 || log.records[1].Sequence != 3 {
		t.Errorf("logged %+v, expected the removal and its successor", log.records)
	}
	restarted := newUnconnectedFixture()
	restarted.edge.RestoreRecords(log, device.LoggedRecords{Removals: log.records[:1]})
	if restarted.connectReflector(); restarted.edge.GetNetworks().Merge(newSubnetRecord(redNetwork, testVNI, 1)) {
		t.Error("the restarted switch takes the removed subnet")
	}
}

func TestLoggedRemovalIsOfferedToAReflectorWithoutNetworks(t *testing.T) {
	f, hasDigests := newUnconnectedFixture(), false
	f.edge.RestoreRecords(&memoryLog{}, device.LoggedRecords{Removals: []*vrf.Record{{Key: vrf.GetSubnetKey(redNetwork, testVNI), Sequence: 2}}})
	f.reflector = f.OpenSession(reflectorPeer, wire.RoleReflector)
	f.reflector.OnMessage = func(message wire.Message) {
		if digests, isDigests := message.(*wire.NetworkDigests); isDigests {
			hasDigests = slices.ContainsFunc(digests.Digests, func(digest uint64) bool { return digest != 0 })
		}
	}
	if f.send(peeringtest.NewIntroduction()); !hasDigests {
		t.Error("the switch has sent no NetworkDigests with its logged removal after the Introduction")
	}
}

func TestSwitchLogsTheSuccessorOfADeletion(t *testing.T) {
	deleted, recreated := remoteAddress, remoteAddress
	deleted.Withdraw(1, false)
	recreated.Sequence++
	for name, logged := range map[string][]fabric.Address{"in the table": nil, "in the previous process": {deleted}} {
		f, log := newUnconnectedFixture(), &memoryLog{addresses: logged}
		f.edge.RestoreRecords(log, device.LoggedRecords{Addresses: logged})
		f.connectReflector()
		f.send(newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true})
		if f.RunFor(time.Second); logged == nil {
			f.send(&wire.Addresses{Records: []fabric.Address{deleted}})
		}
		if f.send(&wire.Addresses{Records: []fabric.Address{recreated}}); !slices.Equal(log.addresses, []fabric.Address{deleted, recreated}) {
			t.Errorf("deletion %s: logged %+v, expected the deletion and its successor", name, log.addresses)
		}
	}
}

func TestRestartedSwitchUploadsExpiryMarks(t *testing.T) {
	f, log, mark := newConvergedFixture(t), &memoryLog{}, remoteAttachment
	f.edge.RestoreRecords(log, device.LoggedRecords{})
	mark.Sequence, mark.State, mark.IsExpired = 2, fabric.LinkDown, true
	if f.send(&wire.Attachments{Records: []fabric.Attachment{mark}}); !slices.Equal(log.marks, []fabric.Attachment{mark}) {
		t.Fatalf("logged %+v, expected the mark", log.marks)
	}
	f, isUploaded := newUnconnectedFixture(), false
	f.edge.RestoreRecords(log, device.LoggedRecords{ExpiryMarks: log.marks})
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	f.reflector.OnMessage = func(message wire.Message) {
		uploaded, isUpload := message.(*wire.Attachments)
		isUploaded = isUploaded || isUpload && slices.Contains(uploaded.Records, mark)
	}
	// The rack has returned meanwhile.
	f.send(newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true})
	if f.RunFor(time.Second); !isUploaded || len(log.marks) != 2 || log.marks[1].IsExpired {
		t.Errorf("the mark is uploaded: %v, and the log has %+v; expected the mark and its end", isUploaded, log.marks)
	}
}

// getLastEntry returns the entry that the next process would restore for key.
func (log *memoryLog) getLastEntry(key fabric.Key) (last fabric.Address) {
	for _, address := range log.addresses {
		if address.Key == key {
			last = address
		}
	}
	return last
}

func TestLogKeepsNoTombstoneOfAnAddressThatTheTableHasAsLive(t *testing.T) {
	const watermark = fabric.Timestamp(time.Hour)
	deleted, timedOut, recreated := remoteAddress, remoteAddress, remoteAddress
	deleted.Withdraw(1, false)
	timedOut.Withdraw(2*watermark, true)
	// A rack raises the revision of a VM that has timed out by 1 ns.
	recreated.Revision = 2
	sendRecord := func(f *fixture, record fabric.Address) { f.send(&wire.Addresses{Records: []fabric.Address{record}}) }
	raiseWatermark := func(f *fixture) {
		f.send(&wire.Progress{VerifiedAt: watermark}, &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
	}
	for name, runHistory := range map[string]func(*memoryLog) *fixture{
		"timeout of a claim below the watermark": func(log *memoryLog) *fixture {
			f := newConvergedFixture(t)
			f.edge.RestoreRecords(log, device.LoggedRecords{})
			raiseWatermark(f)
			sendRecord(f, timedOut)
			sendRecord(f, recreated)
			return f
		},
		"collection": func(log *memoryLog) *fixture {
			f, later := newConvergedFixture(t), recreated
			f.edge.RestoreRecords(log, device.LoggedRecords{})
			sendRecord(f, deleted)
			raiseWatermark(f)
			later.Revision = 2 * watermark
			sendRecord(f, later)
			return f
		},
		"leave and join": func(log *memoryLog) *fixture {
			f := newUnconnectedFixture()
			f.edge.RestoreRecords(log, device.LoggedRecords{})
			f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
			answerSubscriptions(f.reflector)
			f.send(newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true})
			f.edge.tenants.Join(f.Now, testVNI)
			f.RunFor(time.Second)
			sendRecord(f, deleted)
			f.reflector.OnMessage = func(message wire.Message) {
				if _, isSubscribe := message.(*wire.Subscribe); isSubscribe {
					held := f.edge.tenants.Find(testVNI)
					f.reflector.Send(&wire.SegmentsComplete{Segments: []wire.SegmentDigest{{VNI: testVNI, RecordCount: uint32(held.CountRecords()), Digest: held.GetRootDigest()}}})
				}
			}
			if f.RunFor(2 * f.edge.device.Config.SegmentHoldDown); f.edge.tenants.Find(testVNI) != nil {
				t.Fatal("the switch has not left the tenant segment")
			}
			f.reflector.OnMessage = nil
			f.edge.tenants.Join(f.Now, testVNI)
			f.RunFor(settleTime)
			f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{recreated}}, newAnswerEnd(testVNI))
			return f
		},
		"fill": func(log *memoryLog) *fixture {
			f := newFillingFixture()
			f.edge.RestoreRecords(log, device.LoggedRecords{})
			f.edge.logAddress(&deleted)
			f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{recreated}}, newAnswerEnd(testVNI))
			return f
		},
		"lookup": func(log *memoryLog) *fixture {
			f := newPartialFixture(config.ImportOnDemand)
			f.edge.RestoreRecords(log, device.LoggedRecords{})
			f.edge.logAddress(&deleted)
			f.reflector.OnMessage = func(message wire.Message) {
				if request, isLookup := message.(*wire.Lookup); isLookup {
					f.reflector.Send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{recreated}})
					f.reflector.Send(&wire.LookupComplete{Keys: request.Keys})
				}
			}
			f.edge.tenants.LookUpAddress(f.Now, f.edge.tenants.Find(testVNI), remoteMAC)
			f.RunFor(time.Second)
			return f
		},
	} {
		log := &memoryLog{}
		record, _ := runHistory(log).edge.tenants.Find(testVNI).Get(remoteMAC)
		if record.Location() != remoteRack {
			t.Errorf("%s: the table has %+v, expected a live record", name, record)
		} else if last := log.getLastEntry(record.Key); last != record {
			t.Errorf("%s: the last entry is %+v, expected %+v", name, last, record)
		}
	}
}

func TestSwitchLogsTheMovesAndDeletionsOfAFill(t *testing.T) {
	moved, deleted := remoteAddress, remoteAddress
	moved.Mobility = 1
	deleted.Withdraw(1, false)
	for filled, expected := range map[fabric.Address]fabric.Address{moved: moved, deleted: deleted, remoteAddress: {}} {
		f, log := newFillingFixture(), &memoryLog{}
		f.edge.RestoreRecords(log, device.LoggedRecords{})
		f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{filled}}, newAnswerEnd(testVNI))
		if last := log.getLastEntry(filled.Key); last != expected {
			t.Errorf("the last entry is %+v, expected %+v", last, expected)
		}
	}
}

func TestPrunedTombstoneIsCanceledInTheLog(t *testing.T) {
	const watermark = fabric.Timestamp(time.Hour)
	f, log, deleted := newConvergedFixture(t), &memoryLog{}, remoteAddress
	f.edge.RestoreRecords(log, device.LoggedRecords{})
	deleted.Withdraw(1, false)
	f.send(&wire.Addresses{Records: []fabric.Address{deleted}}, &wire.Progress{VerifiedAt: watermark}, &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
	recent := make([]fabric.Address, minLoggedKeyGrowth)
	for index := range recent {
		recent[index] = fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: remoteMAC + 1 + fabric.MAC(index)}, Rack: remoteRack, Sequence: 1}
		recent[index].Withdraw(2*watermark, false)
	}
	f.send(&wire.Addresses{Records: recent})
	if last := log.getLastEntry(deleted.Key); last.Supersedes(&remoteAddress) || f.edge.loggedKeys.keyCount != len(recent) {
		t.Errorf("the last entry is %+v, and %d keys remain; expected no floor and %d keys", last, f.edge.loggedKeys.keyCount, len(recent))
	}
	if last := log.getLastEntry(recent[0].Key); last != recent[0] {
		t.Errorf("the last entry of a tombstone above the watermark is %+v, expected %+v", last, recent[0])
	}
}

func TestSupersededFloorIsNotSentAsACopy(t *testing.T) {
	f, deleted, moved := newUnconnectedFixture(), remoteAddress, remoteAddress
	deleted.Withdraw(1, false)
	moved.Rack, moved.Sequence, moved.Mobility = otherRack, 2, 1
	f.edge.RestoreRecords(&memoryLog{}, device.LoggedRecords{Addresses: []fabric.Address{deleted}})
	f.connectReflector()
	f.RunFor(time.Second)
	status := newServingStatus(reflectorPeer)
	status.IsMeshComplete = false
	f.send(&wire.Addresses{Records: []fabric.Address{moved}}, status, &wire.Readiness{IsComplete: true, CopyEpoch: 1}, &wire.Addresses{Records: []fabric.Address{remoteAddress}})
	if slices.Contains(f.reflector.Addresses, deleted) {
		t.Errorf("the reflector has got the tombstone %+v, which %+v supersedes", deleted, moved)
	}
}

func TestRemovalIsCanceledIfAnEarlierReleaseHasRunSince(t *testing.T) {
	removal, restored := &vrf.Record{Key: vrf.GetSubnetKey(redNetwork, testVNI), Sequence: 20}, newSubnetRecord(redNetwork, testVNI, 5)
	for unloggedUntil, isRemoved := range map[fabric.Timestamp]bool{0: true, 10: true, 30: false} {
		f, log := newUnconnectedFixture(), &memoryLog{}
		f.edge.RestoreRecords(log, device.LoggedRecords{Removals: []*vrf.Record{removal}})
		f.reflector = f.OpenSession(reflectorPeer, wire.RoleReflector)
		f.send(&wire.NetworkDigests{UnloggedUntil: unloggedUntil}, peeringtest.NewIntroduction(), &wire.NetworkRecords{Records: []*vrf.Record{restored}, IsFinal: true})
		if record := f.edge.GetNetworks().Get(removal.Key); record.IsWithdrawn() != isRemoved {
			t.Errorf("UnloggedUntil %d: the table has %+v, expected a removal: %t", unloggedUntil, record, isRemoved)
		}
		if isCanceled := len(log.records) == 1 && !log.records[0].IsWithdrawn(); isCanceled == isRemoved {
			t.Errorf("UnloggedUntil %d: logged %+v, expected a cancellation: %t", unloggedUntil, log.records, !isRemoved)
		}
	}
}

func TestRestartedSwitchInheritsTheLoggedMarkOfItsRack(t *testing.T) {
	for name, test := range map[string]struct {
		writer    config.Peer
		later     []fabric.Attachment
		isExpired bool
	}{
		"own mark":          {self, nil, true},
		"mark of a sibling": {remoteSwitch, nil, true},
		"rack has returned": {self, []fabric.Attachment{{Rack: localRack, Switch: remoteSwitch.RouterID, Sequence: 100, Endpoint: remoteSwitch.Address}}, false},
	} {
		f := newUnconnectedFixture()
		f.BeforeStep = nil
		f.RunFor(time.Second)
		mark := fabric.Attachment{Rack: localRack, Switch: test.writer.RouterID, Sequence: 50, Endpoint: test.writer.Address, IsExpired: true}
		f.edge.RestoreRecords(&memoryLog{}, device.LoggedRecords{ExpiryMarks: []fabric.Attachment{mark}})
		f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
		f.send(&wire.Attachments{Records: test.later}, newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true})
		if f.RunFor(2 * time.Second); f.edge.links.Find(localRack).GetAttachment().IsExpired != test.isExpired {
			t.Errorf("%s: the link is %+v, expected IsExpired %t", name, f.edge.links.Find(localRack).GetAttachment(), test.isExpired)
		}
	}
}

// After a restore the mesh is complete, so the reflector takes no floor.
func TestRackIsAskedAtOnceForAnAddressThatTheLogHasAsWithdrawn(t *testing.T) {
	tombstone := localAddress
	tombstone.Withdraw(2000, true)
	for _, test := range []struct{ isLogged, isAbsent bool }{{true, true}, {true, false}, {false, true}} {
		f, logged := newUnconnectedFixture(), device.LoggedRecords{}
		if f.idleDuration, f.isAbsent = time.Nanosecond, test.isAbsent; test.isLogged {
			logged.Addresses = []fabric.Address{tombstone}
		}
		f.edge.RestoreRecords(&memoryLog{}, logged)
		f.connectReflector()
		f.RunFor(time.Second)
		status := newServingStatus(reflectorPeer)
		status.IsMeshComplete = true
		f.send(status, &wire.Readiness{IsComplete: true}, &wire.Addresses{Records: []fabric.Address{localAddress}})
		f.RunFor(time.Second)
		if _, isSent := f.findTimeout(); isSent != (test.isLogged && test.isAbsent) {
			t.Errorf("%+v: a timeout is sent: %t", test, isSent)
		}
	}
}

func TestRackIsAskedAtOnceAfterItRepeatsAnExpiredIdleTime(t *testing.T) {
	for _, hasExpired := range []bool{true, false} {
		f := newFixture(t)
		f.idleDuration, f.isAbsent = time.Nanosecond, true
		answer := packet.IdleQuery{Key: localAddress.Key, Duration: f.edge.device.Config.AddressTimeout - 1, IsAbsent: true}
		if hasExpired {
			answer.Duration++
		}
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindIdleQuery, Rack: localRack, IdleQuery: answer}))
		f.RunFor(time.Second)
		if _, isSent := f.findTimeout(); isSent != hasExpired {
			t.Errorf("a timeout is sent: %t, after %+v", isSent, answer)
		}
	}
}
