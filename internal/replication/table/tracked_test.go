package table

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestAppendTrackedEqualsScan(t *testing.T) {
	const vni, rackCount, macCount = 7, 6, 2000
	var racks RackSet
	racks.Add(1)
	s, random := NewSegment(vni), rand.New(rand.NewPCG(1, 2))
	s.TrackRacks(&racks)
	compareWithScan := func(step int) {
		count := s.CountTracked()
		if expected, actual := s.AppendAtRacks(nil, &racks), s.AppendTracked(nil); len(expected) == 0 || !slices.Equal(actual, expected) || count != len(expected) {
			t.Fatalf("step %d: AppendTracked returned %d records and CountTracked %d, expected the %d of AppendAtRacks", step, len(actual), count, len(expected))
		}
	}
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
		if compareWithScan(step); racks.Contains(2) {
			racks = RackSet{}
			racks.Add(1)
		} else {
			racks.Add(2)
		}
		s.TrackRacks(&racks)
		compareWithScan(step)
	}
}
