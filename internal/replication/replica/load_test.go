package replica

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/table"
)

func TestEndOfARecoveryAnswersTheMarkersWithinTheOutputBudget(t *testing.T) {
	const segmentCount, peerCount = 100, 8
	tables := make([]table.Segment, segmentCount)
	for index := range tables {
		tables[index] = table.NewSegment(fabric.VNI(1 + index))
		tables[index].Merge(&fabric.Address{Key: fabric.Key{VNI: fabric.VNI(1 + index), MAC: 2 << 40}, Rack: 1, Sequence: 1})
	}
	f, parameters := &meshFixture{TB: t, now: testStart}, *tuning.GetDefaults()
	parameters.OutputBudget = segmentCount
	empty := f.addServer(&parameters)
	for range peerCount {
		f.connect(f.addServer(tuning.GetDefaults(), tables...), empty)
	}
	for range 1000 {
		if f.runStep(64); empty.outputCost >= 2*parameters.OutputBudget {
			t.Fatalf("one step has offered %d tenant segments, expected under %d", empty.outputCost, 2*parameters.OutputBudget)
		}
	}
	for index, s := range f.servers {
		if !s.Tracker.HasRecovered() {
			t.Errorf("server %d has not recovered", index)
		}
	}
	f.requireEqualTables(tables...)
}

// BenchmarkEmptyReflector loads the tenant segments of the target, with a tenth of its addresses, from 47 reflectors that share one table.
// The metric empty-ms is the time of the empty one alone.
func BenchmarkEmptyReflector(b *testing.B) {
	const segmentCount, largestCount, peerCount = 100_000, 150_000, 47
	random, tables := rand.New(rand.NewPCG(1, 2)), make([]table.Segment, segmentCount)
	for index := range tables {
		tables[index] = table.NewSegment(fabric.VNI(1 + index))
		for range 1 + int(largestCount/math.Pow(float64(1+index), 1.13)) {
			key := fabric.Key{VNI: fabric.VNI(1 + index), MAC: fabric.MAC(2<<40 | random.Uint64N(1<<40))}
			tables[index].Merge(&fabric.Address{Key: key, IP: fabric.IPv4(random.Uint32()), Rack: 1, Sequence: 1})
		}
	}
	for range b.N {
		f := &meshFixture{TB: b, now: testStart}
		empty := f.addServer(tuning.GetDefaults())
		for range peerCount {
			f.connect(f.addServer(tuning.GetDefaults(), tables...), empty)
		}
		runtime.GC()
		for !empty.Tracker.HasRecovered() {
			f.runStep(64)
		}
		f.runUntilIdle()
		f.requireEqualTables(tables...)
		b.ReportMetric(float64(f.firstTime.Milliseconds()), "empty-ms")
		b.ReportMetric(float64(f.longestCall.Milliseconds()), "longest-ms")
	}
}

// BenchmarkColdStart streams half of the target's addresses from another reflector, in random order.
func BenchmarkColdStart(b *testing.B) {
	const segmentCount, addressCount, batchSize = 50_000, 5_000_000, 300
	random, scale := rand.New(rand.NewPCG(1, 2)), math.Pow(segmentCount+1, -0.13)-1
	records := make([]fabric.Address, addressCount)
	for index := range records {
		vni := fabric.VNI(math.Pow(1+scale*random.Float64(), -1/0.13))
		records[index] = fabric.Address{Key: fabric.Key{VNI: vni, MAC: fabric.MAC(2<<40 | random.Uint64N(1<<40))}, IP: fabric.IPv4(1 + index), Rack: fabric.RackID(1 + index/batchSize%6000), Sequence: 1}
	}
	for b.Loop() {
		f := &meshFixture{TB: b, now: testStart}
		peer := f.connect(f.addServer(tuning.GetDefaults()), f.addServer(tuning.GetDefaults())).peer
		f.runUntilIdle()
		for first := 0; first < addressCount; first += batchSize {
			batch := records[first:min(addressCount, first+batchSize)]
			f.now = f.now.Add(time.Millisecond)
			for _, message := range []wire.Message{&wire.Numbering{First: uint64(first), Count: uint32(len(batch))}, &wire.Addresses{Records: batch}} {
				if _, err := peer.HandleMessage(f.now, message); err != nil {
					b.Fatal(err)
				}
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/addressCount, "ns/address")
}
