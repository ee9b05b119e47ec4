package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestAgingOfManyTenantSegmentsSkipsAnAddressThatMovesBetweenItsSteps(t *testing.T) {
	const segmentCount = 5000
	f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}})
	records := make([]fabric.Address, segmentCount)
	for index := range records {
		records[index] = localAddress
		records[index].VNI += fabric.VNI(index)
	}
	f.send(&wire.Addresses{Records: records})
	f.RunFor(time.Second)
	// Only the last two tenant segments keep their local address.
	for index := range segmentCount - 2 {
		records[index].Rack, records[index].Sequence = remoteRack, records[index].Sequence+1
		f.edge.tenants.Find(records[index].VNI).Merge(&records[index])
	}
	// After this stall a whole pass is due.
	learner, now := &f.edge.learner, f.Now.Add(f.edge.device.Config.AddressTimeout/4)
	if deadline := learner.Advance(now); deadline > now || learner.CountTasks() != 0 {
		t.Fatalf("the first step has started %d tasks with the deadline %v, expected none and %v", learner.CountTasks(), deadline, now)
	}
	moved := records[segmentCount-1]
	moved.Rack, moved.Sequence = remoteRack, moved.Sequence+1
	f.edge.tenants.Find(moved.VNI).Merge(&moved)
	if learner.Advance(now); learner.CountTasks() != 1 {
		t.Errorf("the pass has started %d tasks, expected 1", learner.CountTasks())
	}
}
