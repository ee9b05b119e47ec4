package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack/racktest"
)

// listAnnounced returns the VMs of outputs, each once and in the order of its first announcement.
func listAnnounced(outputs []racktest.Output) (keys []fabric.Key) {
	isListed := map[fabric.Key]bool{}
	addKey := func(key fabric.Key) {
		if !isListed[key] {
			isListed[key], keys = true, append(keys, key)
		}
	}
	for _, output := range outputs {
		if output.Kind == packet.KindLinkFrame {
			addKey(fabric.Key{VNI: output.VNI, MAC: packet.GetSource(output.Frame)})
		}
		for _, entry := range output.Announcements {
			addKey(entry.Key)
		}
	}
	return keys
}

func (f *fixture) deliverReceipts(link *racktest.Link, keys ...fabric.Key) {
	for _, key := range keys {
		f.Deliver(link, packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{{Key: key, IsReceipt: true}}})
	}
}

// returnOutputs sends a receipt for each announcement since the last call, and returns those.
func (f *fixture) returnOutputs() []racktest.Output {
	outputs := f.TakeOutputs()
	for index, output := range outputs {
		f.deliverReceipts(output.Link, listAnnounced(outputs[index:index+1])...)
	}
	return outputs
}

// addManagedVMs adds count VMs to rack id, from the index first on.
func (f *fixture) addManagedVMs(id fabric.RackID, vni fabric.VNI, first, count int) (added []config.VM) {
	for index := range count {
		vm := makeVM(first+index, true)
		vm.VNI = vni
		f.requireNoError(f.host.AddVM(f.Now, id, Arrival{VM: vm}))
		added = append(added, vm)
	}
	return added
}

// takeNew runs for duration, and returns the announced VMs that are not in seen. It adds them to that.
func (f *fixture) takeNew(duration time.Duration, seen map[fabric.Key]bool) (keys []fabric.Key) {
	f.RunFor(duration)
	for _, key := range listAnnounced(f.TakeOutputs()) {
		if !seen[key] {
			seen[key], keys = true, append(keys, key)
		}
	}
	return keys
}

func TestReceiptAdmitsTheNextChangeAndAcceptsNothing(t *testing.T) {
	f, seen := newFixture(t, nil), map[fabric.Key]bool{}
	f.addManagedVMs(testRack, 100, 0, 1000)
	first := f.takeNew(20*time.Millisecond, seen)
	if len(first) != maxWindowLimit {
		t.Fatalf("%d changes were announced without a return, expected %d", len(first), maxWindowLimit)
	}
	f.deliverReceipts(f.Links[0], first[:10]...)
	if next := f.takeNew(20*time.Millisecond, seen); len(next) != 10 {
		t.Errorf("10 receipts admitted %d changes", len(next))
	}
	f.expectPendingCount(1000)
}

func TestSlotTimesOut(t *testing.T) {
	f, seen := newFixture(t, nil), map[fabric.Key]bool{}
	f.addManagedVMs(testRack, 100, 0, maxWindowLimit+5)
	if f.takeNew(minSlotTimeout-time.Millisecond, seen); len(seen) != maxWindowLimit {
		t.Errorf("%d changes were announced before the timeout, expected %d", len(seen), maxWindowLimit)
	}
	if next := f.takeNew(2*time.Millisecond, seen); len(next) != 5 {
		t.Errorf("the timeout admitted %d changes, expected the other 5", len(next))
	}
}

func TestTenantSegmentsTakeTurnsInTheWindow(t *testing.T) {
	f, seen := newFixture(t, nil), map[fabric.Key]bool{}
	f.addManagedVMs(testRack, 100, 0, 2000)
	first := f.takeNew(20*time.Millisecond, seen)
	other := getKey(f.addManagedVMs(testRack, 200, 2000, 1)[0])
	f.deliverReceipts(f.Links[0], first[:2]...)
	if next := f.takeNew(time.Millisecond, seen); !slices.Contains(next, other) {
		t.Errorf("two receipts admitted %v, expected also %v", next, other)
	}
}

func TestDeletionReplacesWaitingArrival(t *testing.T) {
	f, seen := newFixture(t, nil), map[fabric.Key]bool{}
	f.addManagedVMs(testRack, 100, 0, maxWindowLimit)
	first := f.takeNew(20*time.Millisecond, seen)
	deleted := getKey(f.addManagedVMs(testRack, 100, maxWindowLimit, 1)[0])
	f.RunFor(time.Millisecond)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, deleted))
	if f.RunFor(time.Millisecond); f.host.racks[0].window.waiting.Count() != 1 {
		t.Errorf("%d changes wait, expected 1", f.host.racks[0].window.waiting.Count())
	}
	f.deliverReceipts(f.Links[0], first...)
	f.RunFor(time.Millisecond)
	outputs := f.TakeOutputs()
	for _, output := range outputs {
		if len(output.Announcements) != 1 || output.Announcements[0].Key != deleted || !output.Announcements[0].IsDeleted {
			t.Errorf("the rack announced %+v, expected only the deletion of %v", output.Announcements, deleted)
		}
	}
	if len(outputs) != len(f.Links) {
		t.Errorf("the deletion was sent on %d links, expected %d", len(outputs), len(f.Links))
	}
}

func TestDepartureFreesItsSlot(t *testing.T) {
	f, seen := newFixture(t, nil), map[fabric.Key]bool{}
	f.addManagedVMs(testRack, 100, 0, maxWindowLimit+5)
	_, err := f.host.RemoveVM(testRack, f.takeNew(20*time.Millisecond, seen)[0])
	f.requireNoError(err)
	if next := f.takeNew(firstRetryDelay, seen); len(next) != 1 {
		t.Errorf("one departure admitted %d changes", len(next))
	}
}

func TestRacksWithoutReturnsLeaveSlotsToAnother(t *testing.T) {
	const stuckCount = 7
	f, seen := newFixture(t, make([][]config.VM, stuckCount+1)...), map[fabric.Key]bool{}
	for index := range stuckCount {
		f.addManagedVMs(f.host.racks[index].id, 100, 1000*index, 1000)
	}
	if f.takeNew(20*time.Millisecond, seen); len(seen) > maxHostSlots {
		t.Errorf("%d changes were announced without a return, expected at most %d", len(seen), maxHostSlots)
	}
	f.addManagedVMs(f.host.racks[stuckCount].id, 100, 1000*stuckCount, 1000)
	if next := f.takeNew(20*time.Millisecond, seen); len(next) <= minWindowLimit {
		t.Errorf("the last rack announced %d changes, expected more than %d", len(next), minWindowLimit)
	}
}

type saturatedHost struct{}

func (saturatedHost) GetRunQueueDepth(fabric.Instant) int { return 100 }
func (saturatedHost) HasUnreadInput() bool                { return false }

// The fabric is one queue that returns capacity changes a second.
func TestLimitFollowsTheCapacityOfTheFabric(t *testing.T) {
	for _, capacity := range []int{20, 100, 500} {
		w, now, interval := makeWindow(), racktest.Start, time.Second/time.Duration(capacity)
		var queue []slot
		for index := range 100 * capacity {
			w.push(now, 1, timer{slot: slot(index)}, nil)
		}
		for step := range 40 * capacity {
			for w.expireSlots(now, true); w.canPop(w.heldCount); {
				due := w.waiting.pop(false, nil)
				w.admit(now, due)
				queue = append(queue, due.slot)
			}
			if delay := time.Duration(len(queue)) * interval; step > 35*capacity && (delay > 2*targetReturnTime || delay < targetReturnTime/4) {
				t.Fatalf("at %d changes/s the fabric has a queue of %v, expected about %v", capacity, delay, targetReturnTime)
			}
			now = now.Add(interval)
			w.recordReturn(now, queue[0], saturatedHost{})
			queue = queue[1:]
		}
	}
}

func TestReturnedChangesAreRepeatedAtAConstantRate(t *testing.T) {
	f := newFixture(t, nil)
	f.addManagedVMs(testRack, 100, 0, 400)
	f.RunFor(20 * time.Millisecond)
	f.returnOutputs()
	f.RunFor(5 * time.Second)
	f.TakeOutputs()
	f.RunFor(2 * time.Second)
	if count, expected := len(listAnnounced(f.TakeOutputs())), int(2*time.Second/repeatInterval); count != expected {
		t.Errorf("%d of 400 returned changes were repeated in 2 s, expected %d", count, expected)
	}
}

func TestRejectedAnnouncementNeedsNoSlot(t *testing.T) {
	f := newFixture(t, nil)
	rejected := f.addManagedVMs(testRack, 100, 0, 1)[0]
	f.RunFor(time.Millisecond)
	sequence := f.TakeOutputs()[0].Announcements[0].Sequence
	f.addManagedVMs(testRack, 100, 1, 2*maxWindowLimit)
	f.RunFor(20 * time.Millisecond)
	f.TakeOutputs()
	f.deliverAck(rejected, sequence, sequence, false)
	if f.RunFor(time.Millisecond); !slices.Contains(listAnnounced(f.TakeOutputs()), getKey(rejected)) {
		t.Errorf("the correction of %v waits behind the backlog", rejected.MAC)
	}
}

// variableHost has a run queue of depth threads per core.
type variableHost struct{ depth int }

func (host *variableHost) GetRunQueueDepth(fabric.Instant) int { return host.depth }
func (*variableHost) HasUnreadInput() bool                     { return false }

func TestThrottleFindsTheRateAtWhichChangesReturnInTime(t *testing.T) {
	const capacity, demand = 400, 2000
	var limiter throttle
	host, now, rate := &variableHost{}, fabric.Instant(time.Minute), float64(demand)
	// Above capacity the host is saturated, and its changes return late.
	runInterval := func(hasBacklog bool) {
		now, host.depth = now.Add(throttleInterval), int(4*rate/capacity)
		if limiter.recordReturn(now, time.Duration(rate/capacity*float64(throttledReturnTime))); hasBacklog {
			limiter.limitedAt = now
		}
		if limiter.reviewRate(now, int(rate), host); limiter.isActive() {
			rate = limiter.rate
		}
	}
	for index := range 100 {
		if runInterval(true); index >= 60 && (rate < congestedFactor*capacity || rate > idleFactor*capacity) {
			t.Fatalf("after %d intervals the rate is %.0f, expected about %d", index, rate, capacity)
		}
	}
	limiter.rate = minThrottleRate
	for range congestionLifetime/throttleInterval + 1 {
		rate = minThrottleRate
		runInterval(false)
	}
	if limiter.isActive() {
		t.Errorf("the rate is limited to %.0f after the end of the backlog", limiter.rate)
	}
}

func TestLateReturnsAloneThrottleNothing(t *testing.T) {
	for name, test := range map[string]struct{ depth, rate int }{"idle host": {0, 2000}, "few changes": {20, minThrottleRate}} {
		var limiter throttle
		limiter.recordReturn(fabric.Instant(time.Minute), time.Second)
		if limiter.reviewRate(fabric.Instant(time.Minute), test.rate, &variableHost{test.depth}); limiter.isActive() {
			t.Errorf("%s: the rate is limited to %.0f", name, limiter.rate)
		}
	}
}

func TestCanceledRepeatFreesItsSlot(t *testing.T) {
	w, canceled := makeWindow(), timer{at: racktest.Start, generation: 1}
	w.admit(racktest.Start, canceled)
	var queue repeatQueue
	queue.push(canceled)
	if _, isDue := queue.popDue(racktest.Start, []vm{{generation: 2}}, &w); isDue || w.heldCount != 0 {
		t.Errorf("the canceled timer is due: %t, and %d slots are held; expected false and 0", isDue, w.heldCount)
	}
}
