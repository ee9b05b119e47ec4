package forwarding

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/flowcache"
)

const firstMAC fabric.MAC = 0x0200_0000_0001

// makeCacheBeforeGrowth returns a cache that grows at its next insertion.
func makeCacheBeforeGrowth() flowcache.Cache[flow] {
	cache := flowcache.Make[flow](flowCacheSizes)
	for range flowCacheSizes.GrowthCount - 1 {
		cache.ClaimSlot(0, 0)
	}
	return cache
}

func TestFlowCacheGrowsAndKeepsTheFlowThatCausedIt(t *testing.T) {
	cache, hash := makeCacheBeforeGrowth(), flowKey{destination: firstMAC, vni: 1}.computeHash()
	if slot := cache.ClaimSlot(0, hash); !cache.IsLarge() || cache.FindSlot(hash) != slot {
		t.Errorf("IsLarge is %t, expected true; the flow is at %p, expected %p", cache.IsLarge(), cache.FindSlot(hash), slot)
	}
}

func TestFlowCacheKeepsMostOfAWorkingSetOfHalfItsSize(t *testing.T) {
	flowCount, cache := flowCacheSizes.Large/2, makeCacheBeforeGrowth()
	makeKey := func(index int) flowKey {
		return flowKey{destination: firstMAC + fabric.MAC(index/8), vni: fabric.VNI(1 + index%8)}
	}
	for index := range flowCount {
		cache.ClaimSlot(0, makeKey(index).computeHash()).digest = uint64(index)
	}
	hitCount := 0
	for index := range flowCount {
		if slot := cache.FindSlot(makeKey(index).computeHash()); slot != nil && slot.digest == uint64(index) {
			hitCount++
		}
	}
	// A direct-mapped cache keeps 79%.
	if hitCount < flowCount*97/100 {
		t.Errorf("the cache kept %d of %d flows, expected at least 97%%", hitCount, flowCount)
	}
}
