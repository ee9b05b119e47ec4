package edge

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/replica"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	coldSwitchCount = 24
	// evictionSize exceeds the last-level cache.
	evictionSize = 128 << 20
	// One batch of a standby feed holds up to maxStandbyRatio of an active feed's, and up to maxStandbyCount records.
	maxStandbyRatio, maxStandbyCount = 12, 2048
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

// discardingTransport is the replica.Transport of a feed without a connection.
type discardingTransport struct{}

func (discardingTransport) Send(wire.Message) {}

func deliverMessages(b *testing.B, f *replica.Feed, messages ...wire.Message) {
	for _, message := range messages {
		if _, err := f.HandleMessage(0, message); err != nil {
			b.Fatal(err)
		}
	}
}

// loadedSwitch has three feeds without sessions.
type loadedSwitch struct {
	*Switch
	replicaFeeds []*replica.Feed
}

// newLoadedSwitch returns a switch with records, whose feeds are subscribed to their tenant segments.
func newLoadedSwitch(b *testing.B, records []fabric.Address) *loadedSwitch {
	settings := config.Switch{
		Process: config.Process{Listen: self.Address}, Router: config.Router{RouterID: self.RouterID},
		Links: []config.Link{{Rack: localRack, Address: rackHost.Address}},
	}
	settings.ApplyDefaults()
	s := &loadedSwitch{Switch: New(settings, node.Environment{Observer: node.NopObserver{}, Logger: slog.New(slog.DiscardHandler)})}
	for _, reflector := range []config.Peer{reflectorPeer, standbyPeer, stranger} {
		s.replicaFeeds = append(s.replicaFeeds, s.client.AddFeed(0, reflector.RouterID))
	}
	var complete wire.SegmentsComplete
	for rank := 1; rank <= benchmarkSegments; rank++ {
		complete.Segments = append(complete.Segments, wire.SegmentDigest{VNI: s.tenants.Join(0, fabric.VNI(9*rank)).VNI()})
	}
	for index, f := range s.replicaFeeds {
		f.OpenSession(0, discardingTransport{})
		deliverMessages(b, f, peeringtest.NewIntroduction(), &wire.Readiness{IsComplete: true})
		s.client.Advance(0)
		if f.Flush(); index == 0 {
			f.SetRank(replica.Active)
			deliverMessages(b, f, &wire.Addresses{IsBulk: true, Records: records})
		}
		deliverMessages(b, f, &complete)
		s.client.Advance(0)
	}
	if s.device.HasTable, s.device.IsLearning, s.device.AreLinksEnabled = true, true, true; s.tenants.CountLive() != len(records) {
		b.Fatalf("the table has %d addresses, expected %d", s.tenants.CountLive(), len(records))
	}
	return s
}

// deliverBatches gives each switch batches[index], unless it is nil, from the feed with that index.
func deliverBatches(b *testing.B, switches []*loadedSwitch, batches [3]*wire.Addresses) {
	for _, s := range switches {
		for index, batch := range batches {
			if batch != nil {
				deliverMessages(b, s.replicaFeeds[index], batch)
			}
		}
	}
}

// BenchmarkColdMoves applies one batch of moves to each of several full-size switches, and then evicts
// the caches and the TLB, as the other processes of a lab do. A switch of the reference fabric gets
// batches of about 8 at 400 moves/s, and of 640 at 10,000. Two standby feeds repeat each move.
func BenchmarkColdMoves(b *testing.B) {
	records, random := generateReferenceTable(), rand.New(rand.NewPCG(2, 2))
	switches, eviction := make([]*loadedSwitch, coldSwitchCount), make([]byte, evictionSize)
	for index := range switches {
		switches[index] = newLoadedSwitch(b, records)
	}
	runtime.GC()
	sequence := fabric.Sequence(1)
	for _, batchSize := range []int{1, 8, 64, 640} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var elapsed time.Duration
			standbyRatio := min(maxStandbyRatio, maxStandbyCount/batchSize)
			message, standby := wire.Addresses{Records: make([]fabric.Address, batchSize)}, [2]wire.Addresses{}
			for step := 0; b.Loop(); step++ {
				for offset := 0; offset < len(eviction); offset += 64 {
					eviction[offset]++
				}
				for index := range message.Records {
					sequence++
					message.Records[index] = fabric.Address{Key: records[random.IntN(len(records))].Key, Sequence: sequence, Rack: fabric.RackID(2 + random.IntN(benchmarkRacks))}
				}
				due := [3]*wire.Addresses{&message}
				for index := range standby {
					if standby[index].Records = append(standby[index].Records, message.Records...); step%standbyRatio == index*standbyRatio/2 {
						due[1+index], standby[index].Records = &wire.Addresses{Records: standby[index].Records}, nil
					}
				}
				startedAt := getThreadCPUTime(b)
				deliverBatches(b, switches, due)
				elapsed += getThreadCPUTime(b) - startedAt
			}
			last := message.Records[batchSize-1]
			if actual, _ := switches[0].tenants.Join(0, last.VNI).Get(last.MAC); actual != last {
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

func TestIdleAdvanceDoesNotAllocate(t *testing.T) {
	f := newConvergedFixture(t)
	if count := testing.AllocsPerRun(10, func() { f.edge.Advance(f.Now) }); count != 0 {
		t.Errorf("Advance allocated %v times, expected 0", count)
	}
}
