package edge

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

const (
	coldSwitchCount = 24
	// evictionSize exceeds the last-level cache.
	evictionSize = 128 << 20
	// standbyRatio is the number of an active feed's batches in one batch of a standby feed.
	standbyRatio = 12
)

// generateReferenceTable returns a switch's addresses in the order of a synchronization. The sizes of
// the tenant segments follow Zipf's law with the exponent 0.8.
func generateReferenceTable() (records []fabric.Address) {
	random := rand.New(rand.NewPCG(1, 1))
	for rank := 1; rank <= benchmarkSegments; rank++ {
		tenant := table.NewSegment(fabric.VNI(9 * rank))
		for range int(46_400 / math.Pow(float64(rank), 0.8)) {
			key := fabric.Key{VNI: tenant.VNI(), MAC: 0x0200_0000_0000 + fabric.MAC(random.Uint32())}
			tenant.Merge(&fabric.Address{Key: key, Sequence: 1, Rack: fabric.RackID(2 + random.IntN(benchmarkRacks))})
		}
		var everything table.Difference
		records, _ = everything.AppendNext(&tenant, records, math.MaxInt)
	}
	return records
}

func newLoadedSwitch(records []fabric.Address) *Switch {
	settings := config.Switch{
		Process: config.Process{Listen: self.Address}, Router: config.Router{RouterID: self.RouterID},
		Reflectors: []config.Peer{reflectorPeer}, Links: []config.Link{{Rack: localRack, Address: rackHost.Address}},
	}
	settings.ApplyDefaults()
	s := New(settings, node.Environment{Observer: node.NopObserver{}, Logger: slog.New(slog.DiscardHandler)})
	for rank := 1; rank <= benchmarkSegments; rank++ {
		s.markComplete(0, s.join(0, fabric.VNI(9*rank)))
	}
	s.receiveAddresses(0, s.feeds[0], &wire.Addresses{IsBulk: true, Records: records})
	s.hasTable = true
	return s
}

// BenchmarkColdMoves applies one batch of moves to each of several full-size switches, and then evicts
// the caches and the TLB, as the other processes of a lab do. A switch of the reference fabric gets
// batches of about 8 at 400 moves/s, and of 64 at 4,000. Two standby feeds repeat each move.
func BenchmarkColdMoves(b *testing.B) {
	records, random := generateReferenceTable(), rand.New(rand.NewPCG(2, 2))
	switches, eviction := make([]*Switch, coldSwitchCount), make([]byte, evictionSize)
	for index := range switches {
		switches[index] = newLoadedSwitch(records)
	}
	runtime.GC()
	sequence := fabric.Sequence(1)
	for _, batchSize := range []int{1, 8, 64} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var elapsed time.Duration
			message, standby := wire.Addresses{Records: make([]fabric.Address, batchSize)}, [2]wire.Addresses{}
			for step := 0; b.Loop(); step++ {
				for offset := 0; offset < len(eviction); offset += 64 {
					eviction[offset]++
				}
				for index := range message.Records {
					sequence++
					message.Records[index] = fabric.Address{Key: records[random.IntN(len(records))].Key, Sequence: sequence, Rack: fabric.RackID(2 + random.IntN(benchmarkRacks))}
				}
				due := []*wire.Addresses{&message}
				for index := range standby {
					if standby[index].Records = append(standby[index].Records, message.Records...); step%standbyRatio == index*standbyRatio/2 {
						due, standby[index].Records = append(due, &wire.Addresses{Records: standby[index].Records}), nil
					}
				}
				startedAt := getThreadCPUTime(b)
				for _, s := range switches {
					for _, update := range due {
						s.receiveAddresses(0, s.feeds[0], update)
					}
				}
				elapsed += getThreadCPUTime(b) - startedAt
			}
			last := message.Records[batchSize-1]
			if actual, _ := switches[0].join(0, last.VNI).Get(last.MAC); actual != last {
				b.Fatalf("the table has %+v, expected %+v", actual, last)
			}
			b.ReportMetric(float64(elapsed)/float64(b.N*batchSize*len(switches)), "ns/move")
		})
	}
}

func BenchmarkIdleAdvance(b *testing.B) {
	f := newConvergedFixture(b)
	for b.Loop() {
		f.edge.Advance(f.Now)
	}
}
