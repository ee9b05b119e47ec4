package rack

import (
	"testing"
	"time"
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
