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
	const macCount, sharedIP = 2 * maxFilteredCount, 1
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
		if step%5000 == 0 {
			s.AgeIPIndex()
		}
		if step%macCount > 300 && step%1499 != 0 {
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

func TestOnlyFrequentLookupsKeepTheIPIndex(t *testing.T) {
	records := generateDistinctRecords(20_000)
	s := NewSegment(records[0].VNI)
	for index := range records {
		// A switch looks for a rival of each new address.
		records[index].IP = fabric.IPv4(index + 1)
		s.FindIPOwner(records[index].IP.ToIP())
		s.Merge(&records[index])
	}
	requireForm := func(step string, isIndexed bool) {
		t.Helper()
		if hasShards, filterSize := s.byIP.shards != nil, 8*len(s.byIP.filter.words); hasShards != isIndexed || filterSize > 2*len(records) {
			t.Fatalf("%s: the table has the index: %t, and a filter of %d bytes; expected %t and at most 2 bytes a record", step, hasShards, filterSize, isIndexed)
		}
	}
	requireForm("after the creations", false)
	for _, record := range records[:hotScore/hitScore] {
		if owner := s.FindIPOwner(record.IP.ToIP()); owner.MAC != record.MAC {
			t.Fatalf("the owner of %v is %v, expected %v", record.IP, owner.MAC, record.MAC)
		}
	}
	s.AgeIPIndex()
	requireForm("after a period with lookups", true)
	s.AgeIPIndex()
	requireForm("after a period without lookups", false)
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
