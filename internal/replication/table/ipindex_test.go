package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

// The table grows through each form of the index and shrinks again. One IP has more owners than maxOwnerCount.
func TestIPIndexEqualsAScanAtEverySize(t *testing.T) {
	const macCount, sharedIP = 3 * maxUnshardedCount, 1
	random, s := rand.New(rand.NewPCG(1, 2)), NewSegment(1)
	for step := range 4 * macCount {
		record := fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(random.IntN(macCount))}, Sequence: fabric.Sequence(step), Rack: 1, IP: fabric.IPv4(random.IntN(macCount))}
		switch random.IntN(50) {
		case 0:
			record.IP = sharedIP
		case 1, 2, 3, 4, 5:
			record.Withdraw(1, false)
		}
		if s.Merge(&record); step%macCount == macCount-1 {
			s.DeleteFunc(func(*fabric.Address, bool) bool { return random.IntN(2+step/macCount*100) > 0 })
		}
		if step%macCount > 300 && step%499 != 0 {
			continue
		}
		var everything Difference
		all, _ := everything.AppendNext(&s, nil, 1<<30)
		for _, ip := range []fabric.IPv4{sharedIP, max(1, record.IP), max(1, all[random.IntN(len(all))].IP)} {
			expected := slices.DeleteFunc(slices.Clone(all), func(other fabric.Address) bool { return other.IP != ip })
			if actual := s.AppendOwners(nil, ip); !slices.Equal(actual, expected[:min(len(expected), maxOwnerCount)]) {
				t.Fatalf("step %d: %v has the owners %v, expected %v", step, ip, actual, expected)
			}
		}
	}
}

func TestMigrationOfFormerOwnerOnlyDisputesBinding(t *testing.T) {
	const ip fabric.IPv4 = 0x0a000001
	s := NewSegment(1)
	s.Merge(&fabric.Address{Key: fabric.Key{VNI: 1, MAC: 1}, Sequence: 1, Rack: 1, IP: ip})
	s.Merge(&fabric.Address{Key: fabric.Key{VNI: 1, MAC: 2}, Sequence: 2, Rack: 1, IP: ip})
	s.MergeBinding(&fabric.Binding{BindingKey: fabric.BindingKey{VNI: 1, IP: ip.ToIP()}, MAC: 2, Sequence: 3})
	s.Merge(&fabric.Address{Key: fabric.Key{VNI: 1, MAC: 1}, Sequence: 4, Rack: 2, IP: ip})
	if owner := s.FindIPOwner(ip.ToIP()); owner.MAC != 2 || owner.IsUndisputed || owner.IsLatestClaim() {
		t.Errorf("the owner is %+v, expected the disputed MAC 2", owner)
	}
}

func BenchmarkFindIPOwner(b *testing.B) {
	for _, count := range []int{maxScannedCount, 20_000, 1_500_000} {
		records := generateDistinctRecords(count)
		segment := buildSegment(records)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				segment.FindIPOwner(records[index%count].IP.ToIP())
			}
		})
	}
}
