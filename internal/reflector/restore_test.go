package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

func newRestoringFixture(stored node.Retention) *fixture {
	f := newStartingFixture()
	f.reflector.BeginRestore(node.StoreMetadata{Retention: stored})
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	return f
}

// restore delivers records, which are of one tenant segment.
func (f *fixture) restore(records ...fabric.Address) {
	var loader table.Loader
	for index := range records {
		loader.Add(&records[index])
	}
	f.reflector.Restore(loader.Finish(), nil)
	f.RunFor(100 * time.Millisecond)
}

func (f *fixture) getLocation(record fabric.Address) fabric.RackID {
	current, _ := f.reflector.server.GetAddress(record.Key)
	return current.Location()
}

// collectCommits returns the disk that the later commits write.
func (f *fixture) collectCommits() (stored map[fabric.Key]fabric.Address, writeCount *int) {
	stored, writeCount = map[fabric.Key]fabric.Address{}, new(int)
	f.BeforeStep = func() {
		if f.pending == nil {
			return
		}
		for _, record := range f.pending.Addresses {
			stored[record.Key] = record
		}
		for _, key := range f.pending.Deleted {
			stored[key] = fabric.Address{}
		}
		*writeCount += len(f.pending.Addresses)
		f.finishCommit(nil)
	}
	return stored, writeCount
}

func TestRestoringReflectorRelaysChangesButAnswersNothing(t *testing.T) {
	f := newRestoringFixture(node.Retention{})
	mesh, ackCount := f.Connect(meshPeer, wire.RoleReflector), 0
	mesh.OnMessage = func(message wire.Message) {
		if _, isAck := message.(*wire.MarkerAck); isAck {
			ackCount++
		}
	}
	stored, _ := f.collectCommits()
	moved, stale := newAddress(100, 0, 1, 20), newAddress(100, 1, 1, 20)
	f.send(mesh, &wire.Marker{ID: 1})
	f.send(f.second, newJoin(100))
	f.send(f.first, newUpdate(moved, stale))
	if f.RunFor(2 * config.DefaultRecoveryTimeout); !slices.Contains(f.second.Addresses, moved) || !slices.Contains(mesh.Addresses, moved) {
		t.Errorf("the switch has %v and the reflector %v, expected %v", f.second.Addresses, mesh.Addresses, moved)
	}
	if f.isServing() || ackCount != 0 || len(stored) != 0 {
		t.Fatalf("before the store is read: serving %t, %d answers to markers, %d committed addresses", f.isServing(), ackCount, len(stored))
	}

	unchanged := newAddress(100, 2, 2, 10)
	f.restore(newAddress(100, 0, 2, 10), newAddress(100, 1, 2, 30), unchanged)
	f.reflector.FinishRestore(true)
	if f.RunFor(time.Second); !f.isServing() || ackCount != 1 || !slices.Contains(f.second.Addresses, unchanged) || stored[moved.Key] != moved {
		t.Errorf("afterwards: serving %t, %d answers to markers, the switch has %v, the disk %v", f.isServing(), ackCount, f.second.Addresses, stored)
	}
	index := &f.reflector.addresses
	if f.getLocation(moved) != 1 || f.getLocation(stale) != 2 || index.getRack(1).addressCount != 1 || index.getRack(2).addressCount != 2 || index.liveCount != 3 {
		t.Errorf("racks %d and %d with %d and %d addresses, expected racks 1 and 2 with 1 and 2",
			f.getLocation(moved), f.getLocation(stale), index.getRack(1).addressCount, index.getRack(2).addressCount)
	}
}

func TestRecordsRestoredBehindTheWatermarkAreDiscarded(t *testing.T) {
	f := newRestoringFixture(node.Retention{VerifiedAt: 50})
	stored, _ := f.collectCommits()
	f.send(f.first, &wire.Progress{Watermark: 100})
	old, recent, routed := newAddress(100, 0, 2, 90), newAddress(100, 1, 2, 110), newAddress(100, 2, 1, 5)
	routed.Revision = 95
	f.send(f.first, newUpdate(routed))
	f.restore(old, recent, newAddress(100, 2, 2, 90))
	f.reflector.FinishRestore(true)
	f.attachSecondRack()
	f.Connect(meshPeer, wire.RoleReflector)
	f.RunFor(2500 * time.Millisecond)
	if _, isDeleted := stored[old.Key]; !isDeleted || f.getLocation(old) != fabric.NoRack || f.getLocation(recent) != 2 || f.getLocation(routed) != 1 {
		t.Errorf("racks %d, %d and %d, expected none, 2 and 1; the commits hold %v", f.getLocation(old), f.getLocation(recent), f.getLocation(routed), stored)
	}
}

func TestPartOfCorruptStoreIsRewrittenAndProvesNothing(t *testing.T) {
	f := newRestoringFixture(node.Retention{VerifiedAt: 50})
	stored, _ := f.collectCommits()
	record := newAddress(100, 0, 2, 40)
	f.restore(record)
	f.reflector.FinishRestore(false)
	if f.RunFor(time.Second); stored[record.Key] != record || f.reflector.server.GetRetention().VerifiedAt != 0 {
		t.Errorf("the commits hold %v, expected %v; retention %+v", stored, record, f.reflector.server.GetRetention())
	}
}

func TestPulledTableIsCommittedOnce(t *testing.T) {
	const addressCount = 10_000
	f := newStartingFixture()
	stored, writeCount := f.collectCommits()
	source := table.NewSegment(100)
	for index := range addressCount {
		source.Merge(new(newAddress(100, index, 1, 5)))
	}
	var everything table.Difference
	records, _ := everything.AppendNext(&source, nil, addressCount)
	mesh := f.Connect(meshPeer, wire.RoleReflector)
	f.send(mesh, newOffer(records...))
	f.answerRequest(mesh, slices.Clone(records)...)
	f.RunFor(time.Second)
	if slices.ContainsFunc(records, func(record fabric.Address) bool { return stored[record.Key] != record }) || *writeCount != addressCount {
		t.Errorf("%d addresses are stored by %d writes, expected %d", len(stored), *writeCount, addressCount)
	}
}

func TestAddressIndexAppliesBufferedChanges(t *testing.T) {
	const rackCount, segmentCount = 40, maxBufferedCount / 16
	var index addressIndex
	for _, vni := range listVNIs(segmentCount) {
		for rack := range fabric.RackID(rackCount) {
			index.addToCount(rack+1, fabric.Key{VNI: vni}, 1)
		}
	}
	index.addToCount(7, fabric.Key{VNI: 1}, -1)
	if vnis := index.listRackSegments(7); !slices.Equal(vnis, listVNIs(segmentCount)[1:]) || index.getRack(7).addressCount != segmentCount-1 {
		t.Errorf("rack 7 has %d addresses in %d tenant segments, expected %d", index.getRack(7).addressCount, len(vnis), segmentCount-1)
	}
}
