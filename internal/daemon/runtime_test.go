package daemon

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSwitchGCPercentKeepsTheHeadroomWithinItsBounds(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: defaultGCPercent, 1 << 20: defaultGCPercent, 8 << 20: 25, 1 << 30: 10} {
		if actual := switchHeadroom.computePercent(liveBytes, 0); actual != expected {
			t.Errorf("switchHeadroom.computePercent(%d) = %d, expected %d", liveBytes, actual, expected)
		}
	}
	if actual := switchHeadroom.computePercent(100<<20, 60<<20); actual != 30 {
		t.Errorf("with 60%% of the heap to scan the percentage is %d, expected 30", actual)
	}
}

func TestMemoryIsReleasedOnceAfterTheAllocationsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var garbageBytes, allocatedBytes, releaseCount atomic.Uint64
		releaser := newMemoryReleaser(func() memoryUsage { return memoryUsage{garbageBytes.Load(), allocatedBytes.Load()} }, func() {
			garbageBytes.Store(0)
			releaseCount.Add(1)
		})
		for step := range 600 {
			garbageBytes.Add(releaseThreshold / 4)
			allocatedBytes.Add(releaseThreshold / 4)
			if time.Sleep(releaseDelay / 10); step%200 == 0 {
				releaser.armTimer()
			}
		}
		if count := releaseCount.Load(); count != 0 {
			t.Errorf("%d releases under load, expected none", count)
		}
		for range 2 {
			time.Sleep(2 * (releaseDelay + releaseJitter))
			if count := releaseCount.Load(); count != 1 {
				t.Errorf("%d releases after the load, expected 1", count)
			}
			releaser.armTimer()
		}
	})
}

func TestIdleProcessIsFirstReleasedAfterItsTableIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var releaseCount atomic.Uint64
		newMemoryReleaser(func() memoryUsage { return memoryUsage{} }, func() { releaseCount.Add(1) })
		time.Sleep(5 * time.Second)
		earlyCount := releaseCount.Load()
		if time.Sleep(5 * time.Second); earlyCount != 0 || releaseCount.Load() != 1 {
			t.Errorf("%d releases after 5 s and %d after 10 s, expected 0 and 1", earlyCount, releaseCount.Load())
		}
	})
}
