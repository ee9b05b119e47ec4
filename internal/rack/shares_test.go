package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack/racktest"
)

const burstVNI, quietVNI = 100, 200

// queuedFabric returns the announced changes of a fixture in the order of their announcements, at a constant rate.
type queuedFabric struct {
	*fixture
	queue      []queuedChange
	isQueued   map[fabric.Key]bool
	returnedAt map[fabric.Key]fabric.Instant
}

type queuedChange struct {
	key  fabric.Key
	link *racktest.Link
}

func newQueuedFabric(t *testing.T, rackCount, runQueueDepth int) *queuedFabric {
	f := newFixture(t, make([][]config.VM, rackCount)...)
	f.host.environment.Host = &variableHost{runQueueDepth}
	return &queuedFabric{fixture: f, isQueued: map[fabric.Key]bool{}, returnedAt: map[fabric.Key]fabric.Instant{}}
}

// runStep runs for duration, and then returns up to returnCount changes.
func (f *queuedFabric) runStep(duration time.Duration, returnCount int) {
	f.RunFor(duration)
	for _, output := range f.TakeOutputs() {
		for _, entry := range output.Announcements {
			if !f.isQueued[entry.Key] {
				f.isQueued[entry.Key], f.queue = true, append(f.queue, queuedChange{entry.Key, output.Link})
			}
		}
	}
	returnCount = min(returnCount, len(f.queue))
	for _, change := range f.queue[:returnCount] {
		f.deliverReceipts(change.link, change.key)
		f.returnedAt[change.key] = f.Now
	}
	f.queue = f.queue[returnCount:]
}

// One tenant creates 2,000 VMs a second in 50 racks, and the fabric carries 400 changes a second.
func TestBurstInManyRacksDoesNotDelayAnotherTenant(t *testing.T) {
	const rackCount, step, burstStepCount, stepCount, returnsPerStep = 50, 25 * time.Millisecond, 40, 240, 10
	const maxDelay = 2 * shareReturnTime
	f, addedAt := newQueuedFabric(t, rackCount, 100), map[fabric.Key]fabric.Instant{}
	for stepIndex := range stepCount {
		for index := 0; stepIndex < burstStepCount && index < rackCount; index++ {
			f.addManagedVMs(f.host.racks[index].id, burstVNI, stepIndex*rackCount+index, 1)
		}
		if stepIndex < stepCount-int(maxDelay/step) {
			addedAt[getKey(f.addManagedVMs(f.host.racks[stepIndex%rackCount].id, quietVNI, stepIndex, 1)[0])] = f.Now
		}
		f.runStep(step, returnsPerStep)
	}
	for key, at := range addedAt {
		if returnedAt, hasReturned := f.returnedAt[key]; !hasReturned || returnedAt.Sub(at) > maxDelay {
			t.Fatalf("the change of %v has returned: %t, after %v; expected at most %v", key, hasReturned, returnedAt.Sub(at), maxDelay)
		}
	}
	if count, expected := len(f.returnedAt)-len(addedAt), burstStepCount*rackCount; count != expected {
		t.Errorf("%d changes of the burst have returned, expected all %d: the fabric had the capacity", count, expected)
	}
}

func TestShareLimitsOnlyOnCrowdedHost(t *testing.T) {
	for runQueueDepth, expected := range map[int]int{0: 400, 100: minShareLimit} {
		f := newQueuedFabric(t, 1, runQueueDepth)
		f.addManagedVMs(testRack, burstVNI, 0, 400)
		if f.runStep(20*time.Millisecond, 0); len(f.queue) != expected {
			t.Errorf("with a run queue of %d, %d changes were announced without a return, expected %d", runQueueDepth, len(f.queue), expected)
		}
	}
}

// Other work may keep the run queue long.
func TestShareGrowsWhileChangesReturnInTime(t *testing.T) {
	const count, step, stepCount = 2000, 25 * time.Millisecond, 12
	f := newQueuedFabric(t, 1, 100)
	f.addManagedVMs(testRack, burstVNI, 0, count)
	for range stepCount {
		f.runStep(step, count)
	}
	if len(f.returnedAt) != count {
		t.Errorf("%d changes have returned after %d round trips, expected %d", len(f.returnedAt), stepCount, count)
	}
}

// A host is idle while the reflectors are absent, so the limit must not depend on its run queue.
func TestProcessHasSameSlotsOnIdleAndCrowdedHost(t *testing.T) {
	const rackCount, segmentCount = 8, 64
	for _, runQueueDepth := range []int{0, 100} {
		f := newQueuedFabric(t, rackCount, runQueueDepth)
		for index := range rackCount * segmentCount {
			f.addManagedVMs(f.host.racks[index%rackCount].id, fabric.VNI(1+index), 0, 4)
		}
		if f.runStep(20*time.Millisecond, 0); len(f.queue) > maxHostSlots || len(f.queue) < maxHostSlots*3/4 {
			t.Errorf("with a run queue of %d, %d changes were announced without a return, expected just up to %d", runQueueDepth, len(f.queue), maxHostSlots)
		}
	}
}
