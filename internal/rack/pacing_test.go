package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/rack/racktest"
)

func TestLargeRackAnnouncesBesideTheSmallOnes(t *testing.T) {
	const smallCount, smallSize, largeSize = 40, 200, 2000
	racks := makeUnmanagedRacks(smallCount+1, largeSize)
	for index := range smallCount {
		racks[index] = racks[index][:smallSize]
	}
	f := newFixture(t, racks...)
	f.host.AnnounceAll(f.Now)
	large := &f.host.racks[smallCount]
	countUnsent := func(r *rack) (count int) {
		for _, next := range r.bulk {
			if r.vms.entries[next.slot].round == firstBulkRetryRound {
				count++
			}
		}
		return count
	}
	for end := f.Now.Add(time.Second); countUnsent(&f.host.racks[smallCount-1]) > 0 && f.Now < end; {
		f.RunFor(bulkStepInterval)
		f.acceptFrames(f.TakeOutputs()...)
	}
	if small, remaining := countUnsent(&f.host.racks[smallCount-1]), countUnsent(large); small > 0 || remaining > largeSize/2 {
		t.Errorf("the last small rack has %d VMs left and the large one %d, expected none and at most %d", small, remaining, largeSize/2)
	}
}

func TestBulkWindowFollowsTheRateOfAcks(t *testing.T) {
	// The fabric acknowledges ackCount announcements per step, in their order.
	measureInFlight := func(ackCount int) int {
		f := newFixture(t, makeUnmanagedRacks(20, 2000)...)
		f.host.AnnounceAll(f.Now)
		var queue []racktest.Output
		for range 400 {
			f.RunFor(bulkStepInterval)
			queue = append(queue, f.TakeOutputs()...)
			count := min(ackCount, len(queue))
			f.acceptFrames(queue[:count]...)
			queue = queue[count:]
		}
		return f.host.announcer.countInFlight()
	}
	for _, ackCount := range []int{2, 20} {
		acksPerSecond := ackCount * int(time.Second/bulkStepInterval)
		if count := measureInFlight(ackCount); count < minInFlight+acksPerSecond/4 || count > minInFlight+acksPerSecond {
			t.Errorf("%d announcements are in flight at %d acks a second, expected %d plus those of 250 ms to 1 s", count, acksPerSecond, minInFlight)
		}
	}
}

func TestLostAnnouncementsDoNotFillTheWindow(t *testing.T) {
	const rackCount, vmCount = 4, 10_000
	f := newFixture(t, makeUnmanagedRacks(rackCount, vmCount)...)
	f.host.AnnounceAll(f.Now)
	// The fabric loses one second of announcements at its full rate, and acknowledges every other at once.
	for step := range int(12 * time.Second / bulkStepInterval) {
		f.RunFor(bulkStepInterval)
		if outputs := f.TakeOutputs(); step < 100 || step >= 300 {
			f.acceptFrames(outputs...)
		}
	}
	if _, count := f.host.announcer.countSent(); count < rackCount*vmCount {
		t.Errorf("%d announcements have an ack, expected %d", count, rackCount*vmCount)
	}
}
