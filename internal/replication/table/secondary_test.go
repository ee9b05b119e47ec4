package table

import (
	"math/rand/v2"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func TestSecondaryIndexesEqualAScan(t *testing.T) {
	const macCount, rackCount, ipCount = 600, 150, 400
	random, s := rand.New(rand.NewPCG(1, 2)), NewSegment(1)
	var previousRacks []fabric.RackID
	vacatedCount := 0
	for step := range 20_000 {
		record := fabric.Address{
			Key: fabric.Key{VNI: 1, MAC: fabric.MAC(random.IntN(macCount))}, Sequence: fabric.Sequence(step),
			Rack: fabric.RackID(1 + random.IntN(rackCount)), IP: fabric.IPv4(random.IntN(ipCount)),
		}
		if random.IntN(3) == 0 {
			record.IP, record.WithdrawnAt = 0, 1
		}
		s.Merge(&record)
		if step%3000 == 2999 {
			s.DeleteFunc(func(*fabric.Address, bool) bool { return random.IntN(10) > 0 })
		}
		if step%37 != 0 {
			continue
		}
		var everything Difference
		all, _ := everything.AppendNext(&s, nil, 1<<30)
		filterRecords := func(isMatch func(fabric.Address) bool) []fabric.Address {
			return slices.DeleteFunc(slices.Clone(all), func(other fabric.Address) bool { return !isMatch(other) })
		}
		if actual, expected := s.AppendAtRack(nil, record.Rack), filterRecords(func(other fabric.Address) bool { return other.Rack == record.Rack }); !slices.Equal(actual, expected) {
			t.Fatalf("step %d: rack %d has %v, expected %v", step, record.Rack, actual, expected)
		}
		ip := fabric.IPv4(1 + random.IntN(ipCount))
		if actual, expected := s.AppendOwners(nil, ip), filterRecords(func(other fabric.Address) bool { return other.IP == ip }); !slices.Equal(actual, expected) {
			t.Fatalf("step %d: %v has the owners %v, expected %v", step, ip, actual, expected)
		}
		var racks []fabric.RackID
		s.VisitLive(func(_ fabric.MAC, rack fabric.RackID) { racks = append(racks, rack) })
		slices.Sort(racks)
		racks = slices.Compact(racks)
		if actual := s.ListHostingRacks(); !slices.Equal(actual, racks) {
			t.Fatalf("step %d: the hosting racks are %v, expected %v", step, actual, racks)
		}
		vacated := s.TakeVacatedRacks()
		for _, rack := range slices.Concat(previousRacks, racks) {
			if slices.Contains(vacated, rack) == slices.Contains(racks, rack) {
				t.Fatalf("step %d: rack %d is in both or neither of the vacated racks %v and the hosting racks %v", step, rack, vacated, racks)
			}
		}
		previousRacks, vacatedCount = racks, vacatedCount+len(vacated)
	}
	if vacatedCount == 0 {
		t.Error("no rack was vacated")
	}
}

func TestRackIndexFollowsChangesDuringItsBuild(t *testing.T) {
	const macCount, rackCount, budget = 20_000, 8, 1000
	random, s, sequence := rand.New(rand.NewPCG(3, 4)), NewSegment(1), fabric.Sequence(0)
	mergeRecords := func(count int) {
		for range count {
			sequence++
			s.Merge(&fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(random.IntN(macCount))}, Sequence: sequence, Rack: fabric.RackID(1 + random.IntN(rackCount))})
		}
	}
	mergeRecords(macCount / 2)
	stepCount := 0
	for ; !s.ContinueRackIndex(budget); stepCount++ {
		mergeRecords(3 * budget)
	}
	for rack := fabric.RackID(1); rack <= rackCount; rack++ {
		var racks RackSet
		racks.Add(rack)
		if actual, expected := s.AppendAtRack(nil, rack), s.AppendAtRacks(nil, &racks); !slices.Equal(actual, expected) || stepCount < 10 {
			t.Fatalf("after %d steps rack %d has %d records, expected %d after at least 10", stepCount, rack, len(actual), len(expected))
		}
	}
}

// BenchmarkListHostingRacks moves one address of a tenant segment in 12,000 racks before each call.
func BenchmarkListHostingRacks(b *testing.B) {
	const addressCount, rackCount = 20_000, 12_000
	s, random := NewSegment(1), rand.New(rand.NewPCG(1, 2))
	moveAddress := func(step int) {
		s.Merge(&fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(step % addressCount)}, Sequence: fabric.Sequence(step), Rack: fabric.RackID(1 + random.IntN(rackCount))})
	}
	for step := range addressCount {
		moveAddress(step)
	}
	for step := addressCount; b.Loop(); step++ {
		moveAddress(step)
		s.ListHostingRacks()
	}
}
