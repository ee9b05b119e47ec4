package replica

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/table"
)

// BenchmarkEmptyReflector loads the tenant segments of the target, with a tenth of its addresses, from 47 reflectors that share one table.
// The metric empty-ms is the time of the empty one alone.
func BenchmarkEmptyReflector(b *testing.B) {
	const segmentCount, largestCount, peerCount = 100_000, 150_000, 47
	random, tables := rand.New(rand.NewPCG(1, 2)), make([]table.Segment, segmentCount)
	for index := range tables {
		tables[index] = table.NewSegment(fabric.VNI(1 + index))
		for range 1 + int(largestCount/math.Pow(float64(1+index), 1.13)) {
			tables[index].Merge(&fabric.Address{Key: fabric.Key{VNI: fabric.VNI(1 + index), MAC: fabric.MAC(2<<40 | random.Uint64N(1<<40))}, Rack: 1, Sequence: 1})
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
