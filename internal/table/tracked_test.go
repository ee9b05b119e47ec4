package table

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

func TestRackDigestsDependOnlyOnContents(t *testing.T) {
	const vni, rack, otherRack = 65, 1, 2
	newRecord := func(mac fabric.MAC, sequence fabric.Sequence, id fabric.RackID) *fabric.Address {
		return &fabric.Address{Key: fabric.Key{VNI: vni, MAC: mac}, Sequence: sequence, Rack: id}
	}
	var incremental RackDigests
	changed := incremental.NewSegment(vni)
	for _, record := range []*fabric.Address{newRecord(1, 1, rack), newRecord(1, 2, otherRack), newRecord(2, 1, rack), newRecord(3, 1, rack)} {
		changed.Merge(record)
	}
	changed.DeleteFunc(func(record *fabric.Address, _ bool) bool { return record.MAC == 3 })

	untracked := RackDigests{Tracked: &RackSet{}}
	copied := untracked.NewSegment(vni)
	copied.Merge(newRecord(2, 1, rack))
	expected, actual := incremental.Get(rack), untracked.Get(rack)
	if groups := actual.FindDifferingGroups(&expected); groups != 1<<1 {
		t.Errorf("before AccountRack the differing groups are %#x, expected only group 1", groups)
	}
	if untracked.AccountRack(&copied, rack, 1); untracked.Get(rack) != expected {
		t.Errorf("after AccountRack the digest is %v, expected %v", untracked.Get(rack), expected)
	}
}

func TestAppendTrackedEqualsScan(t *testing.T) {
	const vni, rackCount, macCount = 7, 6, 2000
	var racks RackSet
	racks.Add(1)
	digests := RackDigests{Tracked: &racks}
	s, random := digests.NewSegment(vni), rand.New(rand.NewPCG(1, 2))
	for step := range 20000 {
		record := fabric.Address{
			Key: fabric.Key{VNI: vni, MAC: fabric.MAC(1 + random.IntN(macCount))}, Sequence: fabric.Sequence(1 + step), Rack: fabric.RackID(1 + random.IntN(rackCount)),
		}
		if step%5 == 0 {
			record.Withdraw(fabric.Timestamp(time.Hour), false)
		}
		if s.Merge(&record); step%1000 != 999 {
			continue
		}
		s.DeleteFunc(func(*fabric.Address, bool) bool { return random.IntN(10) == 0 })
		if racks.Contains(2) {
			racks = RackSet{}
			racks.Add(1)
			digests.AccountRack(&s, 2, -1)
		} else {
			racks.Add(2)
			digests.AccountRack(&s, 2, 1)
		}
		if expected, actual := s.AppendAtRacks(nil, &racks), s.AppendTracked(nil); len(expected) == 0 || !slices.Equal(actual, expected) {
			t.Fatalf("step %d: AppendTracked returned %d records, expected the %d of AppendAtRacks", step, len(actual), len(expected))
		}
	}
}
