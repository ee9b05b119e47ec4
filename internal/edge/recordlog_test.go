package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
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
	if restarted.edge.RestoreRecords(log, device.LoggedRecords{Removals: log.records[:1]}); restarted.edge.GetNetworks().Merge(newSubnetRecord(redNetwork, testVNI, 1)) {
		t.Error("the restarted switch takes the removed subnet")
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
