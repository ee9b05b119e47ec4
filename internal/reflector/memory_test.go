package reflector

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestRackIndexFollowsItsTenantSegments(t *testing.T) {
	const addressCount, segmentCount = 600, 9000
	random := rand.New(rand.NewPCG(1, 1))
	var index rackIndex
	var hosted []fabric.VNI
	for step := range 40 * addressCount {
		if step < 39*addressCount {
			hosted = append(hosted, fabric.VNI(1+random.IntN(segmentCount)))
			index.add(hosted[len(hosted)-1], 1)
		}
		if step >= addressCount {
			index.add(hosted[0], -1)
			hosted = hosted[1:]
		}
		if step%100 != 99 {
			continue
		}
		var listed []fabric.VNI
		for _, total := range index.listCounts() {
			listed = append(listed, slices.Repeat([]fabric.VNI{total.vni}, int(total.count))...)
		}
		if !slices.Equal(listed, slices.Sorted(slices.Values(hosted))) {
			t.Fatalf("after step %d the index lists %d addresses, expected the %d hosted ones", step, len(listed), len(hosted))
		}
		if limit := min(2*len(hosted)+2*minSpareCounts, addressCount*3/2); cap(index.counts) > limit {
			t.Fatalf("after step %d the capacity is %d for %d addresses, expected at most %d", step, cap(index.counts), len(hosted), limit)
		}
	}
}

func TestCollectionDeletesUnusedTenantSegments(t *testing.T) {
	const left, subscribed, hosted = 1, 2, 3
	f := newFixture(t)
	f.send(f.first, &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: left}, {VNI: subscribed}}}, &wire.Unsubscribe{VNIs: []fabric.VNI{left}},
		newUpdate(newAddress(hosted, 1, 1, 1)))
	f.raiseWatermark(peeringtest.WallClock)
	f.RunFor(time.Second)
	if vnis := f.reflector.server.ListVNIs(); !slices.Equal(vnis, []fabric.VNI{subscribed, hosted}) {
		t.Errorf("the tenant segments are %v, expected %d and %d", vnis, subscribed, hosted)
	}
}
