package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// newRecreatedVM returns the tombstone of a VM with sequence 5 in rack 1, and the record of a later one with that MAC and sequence 1 in rack 2.
func newRecreatedVM(now fabric.Timestamp) (tombstone, recreated fabric.Address) {
	tombstone, recreated = newAddress(100, 0, 1, 5), newAddress(100, 0, 2, 1)
	tombstone.Revision, recreated.Revision = now.Add(-time.Hour), now
	tombstone.Withdraw(now.Add(-time.Hour), false)
	return tombstone, recreated
}

func TestWithdrawalFromBeforeTheWatermarkKeepsALaterVM(t *testing.T) {
	for _, isRoute := range []bool{false, true} {
		f := newFixture(t)
		tombstone, recreated := newRecreatedVM(f.GetFabricTime())
		f.raiseWatermark(f.GetFabricTime().Add(-time.Minute))
		if f.send(f.second, newUpdate(recreated)); isRoute {
			tombstone.Withdraw(f.GetFabricTime(), false)
			f.send(f.first, newUpdate(tombstone))
		} else {
			f.send(f.Connect(meshPeer, wire.RoleReflector), newUpdate(tombstone))
		}
		if rack := f.getLocation(recreated); rack != 2 {
			t.Errorf("isRoute=%t: the later VM is in rack %d, expected 2", isRoute, rack)
		}
	}
}

func TestReflectorRequestsARecordThatACollectedTombstoneHid(t *testing.T) {
	f := newFixture(t)
	tombstone, recreated := newRecreatedVM(f.GetFabricTime())
	watermark, neighbor := f.GetFabricTime().Add(-time.Minute), f.Connect(meshPeer, wire.RoleReflector)
	f.send(neighbor, newUpdate(tombstone), &wire.Progress{VerifiedAt: watermark})
	requested := recordRequests(neighbor)
	f.send(neighbor, newUpdate(recreated), &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
	if !slices.Equal(*requested, []fabric.VNI{recreated.VNI}) {
		t.Fatalf("the reflector has requested %v, expected %d", *requested, recreated.VNI)
	}
	if f.answerRequest(neighbor, recreated); f.getLocation(recreated) != 2 {
		t.Errorf("the later VM is in rack %d, expected 2", f.getLocation(recreated))
	}
}
