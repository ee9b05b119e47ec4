package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/edge/tenants"
)

func TestCollectionIsDelayedInProportionToTheTable(t *testing.T) {
	const horizon = fabric.Timestamp(time.Hour)
	for _, step := range []struct {
		addressCount  int
		expectedDelay time.Duration
	}{{100, 0}, {200_000, time.Second}} {
		records := make([]fabric.Address, step.addressCount)
		for index := range records {
			records[index] = fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: remoteMAC + fabric.MAC(index)}, Rack: remoteRack, Sequence: 1}
		}
		records[0].Withdraw(horizon/2, false)
		f := newFixture(t, &wire.Addresses{IsBulk: true, Records: records}, &wire.Progress{VerifiedAt: horizon})
		f.edge.device.Phase = 0.5
		f.reflector.Send(&wire.Progress{VerifiedAt: horizon, Watermark: horizon})

		startedAt, tenant := f.Now, f.edge.tenants.Find(testVNI)
		if tenant.CountTombstones() != 1 && step.expectedDelay > 0 {
			t.Fatalf("%d addresses: %d tombstones before the collection, expected 1", step.addressCount, tenant.CountTombstones())
		}
		for tenant.CountTombstones() > 0 && f.Now.Sub(startedAt) < tenants.MaxCollectionDelay {
			f.RunFor(settleTime)
		}
		if delay := f.Now.Sub(startedAt); (delay - step.expectedDelay).Abs() > 2*settleTime {
			t.Errorf("%d addresses: the tombstone was collected after %v, expected %v", step.addressCount, delay, step.expectedDelay)
		}
		if tenant.CountLive() != step.addressCount {
			t.Errorf("%d live addresses remain, expected %d", tenant.CountLive(), step.addressCount)
		}
	}
}
