package reflector

import (
	"syscall"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/durability"
)

func TestLostStoreIsRewrittenBeforeAnyAcknowledgement(t *testing.T) {
	const addressCount = durability.MaxBatchRecords + 100
	f, update := newFixture(t), newUpdate()
	for index := range addressCount {
		update.Records = append(update.Records, newAddress(100+fabric.VNI(index%3), index, 1, 5))
	}
	update.Records[0].WithdrawnAt = 1
	f.send(f.first, update)
	f.RunFor(2 * time.Second)
	f.isDiskHeld = true
	f.send(f.first, newUpdate(newAddress(100, 3, 1, 6)), &wire.Barrier{ID: 1})

	// The store is lost again in the middle of the rewrite, and the disk is full once.
	stored := map[fabric.Key]fabric.Address{}
	for index, step := range []struct {
		hasClear, hasMetadata bool
		result                error
	}{
		{false, true, node.ErrStoreLost}, {true, false, nil}, {false, true, node.ErrStoreLost},
		{true, false, syscall.ENOSPC}, {true, false, nil}, {false, true, nil},
	} {
		batch := f.pending
		if batch == nil || len(f.first.AcknowledgedIDs) > 0 {
			t.Fatalf("commit %d: started %t, acknowledged IDs %v", index, batch != nil, f.first.AcknowledgedIDs)
		}
		if batch.Clear != step.hasClear || (batch.Metadata != node.StoreMetadata{}) != step.hasMetadata {
			t.Fatalf("commit %d has Clear %t and metadata %+v, expected %+v", index, batch.Clear, batch.Metadata, step)
		}
		if batch.Clear {
			clear(stored)
		}
		for _, record := range batch.Addresses {
			stored[record.Key] = record
		}
		f.finishCommit(step.result)
		f.RunFor(time.Second)
	}
	status := f.reflector.GetStatus(f.Now)
	if len(stored) != addressCount || len(f.first.AcknowledgedIDs) != 1 || status.UnsavedCount != 0 || status.Counters.StoreRewrites != 2 {
		t.Errorf("%d of %d records stored, acknowledged IDs %v, status %+v", len(stored), addressCount, f.first.AcknowledgedIDs, status)
	}
}

func TestSilentReplicaIsSentOneWindowOfClaims(t *testing.T) {
	const batchSize, batchCount = 1000, 40
	f := newFixture(t)
	replica, isAnswering, barrierIDs := f.Connect(meshPeer, wire.RoleReflector), false, []uint64(nil)
	replica.OnMessage = func(message wire.Message) {
		if barrier, isBarrier := message.(*wire.Barrier); isBarrier && isAnswering {
			replica.Send(&wire.BarrierAck{ID: barrier.ID})
		} else if isBarrier {
			barrierIDs = append(barrierIDs, barrier.ID)
		}
	}
	for batch := range batchCount {
		update := newUpdate()
		for index := range batchSize {
			update.Records = append(update.Records, newAddress(100, batch*batchSize+index, 1, 5))
		}
		f.first.Send(update)
		f.first.Send(&wire.Barrier{ID: uint64(batch)})
	}
	f.RunFor(f.reflector.parameters.ReplicaTimeout / 2)
	// The replica gets each record once as a change, and once more with a Barrier.
	if requestedCount := len(replica.Addresses) - batchSize*batchCount; requestedCount < durability.ClaimWindow || requestedCount >= 2*durability.ClaimWindow || len(f.first.AcknowledgedIDs) > 0 {
		t.Fatalf("%d claims await the replica with a window of %d; acknowledged IDs %v", requestedCount, durability.ClaimWindow, f.first.AcknowledgedIDs)
	}
	isAnswering = true
	for _, id := range barrierIDs {
		replica.Send(&wire.BarrierAck{ID: id})
	}
	if f.RunFor(f.reflector.parameters.ReplicaTimeout / 2); len(f.first.AcknowledgedIDs) != batchCount {
		t.Errorf("%d of %d batches acknowledged", len(f.first.AcknowledgedIDs), batchCount)
	}
}

func TestRestoredRecordIsAcknowledgedOnlyAfterACommit(t *testing.T) {
	f, record := newStartingFixture(), newAddress(100, 0, 1, 5)
	f.isDiskHeld = true
	f.reflector.BeginRestore(node.StoreMetadata{SavedAt: f.GetFabricTime()})
	f.restore(record)
	f.reflector.FinishRestore(true)
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	f.RunFor(config.DefaultRecoveryTimeout)
	f.send(f.first, newUpdate(record), &wire.Barrier{ID: 1})
	if f.RunFor(time.Second); !f.isServing() || len(f.first.AcknowledgedIDs) > 0 {
		t.Fatalf("serving is %t with the acknowledged IDs %v, expected true with none", f.isServing(), f.first.AcknowledgedIDs)
	}
	f.isDiskHeld = false
	if f.RunFor(time.Second); len(f.first.AcknowledgedIDs) != 1 {
		t.Errorf("the acknowledged IDs are %v after the commit, expected one", f.first.AcknowledgedIDs)
	}
}
