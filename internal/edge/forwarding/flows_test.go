package forwarding

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
)

const firstMAC fabric.MAC = 0x0200_0000_0001

func TestFlowCacheGrowsAndKeepsTheFlowThatCausedIt(t *testing.T) {
	cache, hash := newFlowCache(), flowKey{destination: firstMAC, vni: 1}.computeHash()
	cache.insertionCount = flowGrowthCount - 1
	if slot := cache.claimSlot(0, hash); len(cache.flows) != largeFlowCacheSize || cache.findSlot(hash) != slot {
		t.Errorf("got %d slots, expected %d; the flow is at %p, expected %p", len(cache.flows), largeFlowCacheSize, cache.findSlot(hash), slot)
	}
}

func TestFlowCacheKeepsMostOfAWorkingSetOfHalfItsSize(t *testing.T) {
	const flowCount = largeFlowCacheSize / 2
	var cache flowCache
	cache.allocate(largeFlowCacheSize)
	makeKey := func(index int) flowKey {
		return flowKey{destination: firstMAC + fabric.MAC(index/8), vni: fabric.VNI(1 + index%8)}
	}
	for index := range flowCount {
		cache.claimSlot(0, makeKey(index).computeHash()).digest = uint64(index)
	}
	hitCount := 0
	for index := range flowCount {
		if slot := cache.findSlot(makeKey(index).computeHash()); slot != nil && slot.digest == uint64(index) {
			hitCount++
		}
	}
	// A direct-mapped cache keeps 79%.
	if hitCount < flowCount*97/100 {
		t.Errorf("the cache kept %d of %d flows, expected at least 97%%", hitCount, flowCount)
	}
}
