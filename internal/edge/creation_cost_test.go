package edge

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// BenchmarkCreations merges new addresses, or their deletions, into full-size switches that host every tenant segment. It reports the memory of one.
func BenchmarkCreations(b *testing.B) {
	const batchSize = 64
	records, random := generateReferenceTable(), rand.New(rand.NewPCG(2, 2))
	for index := range records {
		if records[index].IP = fabric.IPv4(1 + index); index == 0 || records[index].VNI != records[index-1].VNI {
			records[index].Rack = localRack
		}
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	switches := make([]*loadedSwitch, coldSwitchCount)
	for index := range switches {
		switches[index] = newLoadedSwitch(b, records)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	message, count := wire.Addresses{Records: make([]fabric.Address, batchSize)}, 0
	for ; b.Loop(); count++ {
		for index := range message.Records {
			record := &message.Records[index]
			if count%2 == 1 {
				record.Withdraw(1, false)
				continue
			}
			key := fabric.Key{VNI: records[random.IntN(len(records))].VNI, MAC: 0x0400_0000_0000 + fabric.MAC(count*batchSize+index)}
			*record = fabric.Address{Key: key, Sequence: 2, Rack: 2, IP: fabric.IPv4(len(records) + 1 + count*batchSize + index)}
		}
		for _, s := range switches {
			deliverMessages(b, s.replicaFeeds[0], &message)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(count*batchSize*len(switches)), "ns/record")
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/coldSwitchCount/1e6, "MB/switch")
	b.ReportMetric(float64(len(records)), "addresses")
}
