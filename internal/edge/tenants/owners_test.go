package tenants

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

func newSegment(addressCount int) *Segment {
	tenant := new(Segment)
	tenant.Segment = table.NewSegment(1)
	for index := range addressCount {
		tenant.Merge(&fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(index + 1)}, Sequence: 1, Rack: fabric.RackID(1 + index%100), IP: fabric.IPv4(index + 1)})
	}
	return tenant
}

func TestOwnersOfSmallAndLargeTables(t *testing.T) {
	for _, addressCount := range []int{10, maxScannedCount + 1} {
		tenant := newSegment(addressCount)
		tenant.Merge(&fabric.Address{Key: fabric.Key{VNI: 1, MAC: 4}, Sequence: 2, Rack: 1, IP: 3})
		if owner, isShared := tenant.FindOwner(1); owner.MAC != 1 || isShared {
			t.Errorf("%d addresses: IP 1 has the owner %v, shared %v, expected MAC 1 alone", addressCount, owner.MAC, isShared)
		}
		if _, isShared := tenant.FindOwner(3); !isShared || !tenant.HasOtherOwner(5, 1) || tenant.HasOtherOwner(5, 5) {
			t.Errorf("%d addresses: IP 3 is not shared, or IP 5 has another owner than MAC 5", addressCount)
		}
		rival := fabric.Address{Key: fabric.Key{VNI: 1, MAC: 6}, Sequence: 2, Rack: 1, IP: 2}
		hasNewOwner := tenant.IndexAddress(&rival)
		tenant.Merge(&rival)
		if owner, isShared := tenant.FindOwner(2); owner.MAC != 6 || !isShared || !hasNewOwner {
			t.Errorf("%d addresses: IP 2 has the owner %v, shared %v, new %v, expected MAC 6, true, true", addressCount, owner.MAC, isShared, hasNewOwner)
		}
	}
}

// BenchmarkFirstOwnerLookup measures the stall of the first ARP request in a tenant segment.
func BenchmarkFirstOwnerLookup(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		tenant := newSegment(1_500_000)
		b.StartTimer()
		tenant.FindOwner(1)
	}
}
