package reflector

import (
	"syscall"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/wire"
)

func TestLostStoreIsRewrittenBeforeAnyAcknowledgement(t *testing.T) {
	const addressCount = maxBatchRecords + 100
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
