package edge

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/node/nodetest"
	"bilvane.example/evpn/internal/packet"
)

const (
	benchmarkSegments, benchmarkAddresses = 1000, 718_000
	benchmarkRacks, benchmarkWindow       = 3000, 256
	benchmarkSource                       = fabric.MAC(0x020100000000)
)

// trafficSource keeps benchmarkWindow datagrams circulating through the device under test.
type trafficSource struct {
	*nodetest.Relay
	network             node.Network
	target              fabric.Endpoint
	datagrams           [][]byte
	sent, received, end int
	stop                context.CancelFunc
}

func (source *trafficSource) HandleDatagram(_ fabric.Instant, channel node.Channel, _ fabric.Endpoint, _ []byte) {
	if channel != node.DataChannel {
		return
	}
	if source.received++; source.received == source.end {
		source.stop()
	}
}

func (source *trafficSource) Advance(fabric.Instant) fabric.Instant {
	for ; source.sent < min(source.end, source.received+benchmarkWindow); source.sent++ {
		source.network.Send(node.DataChannel, source.target, source.datagrams[source.sent%len(source.datagrams)])
	}
	return fabric.Never
}

func openBenchmarkDriver(b *testing.B) (*driver.Driver, fabric.Endpoint) {
	b.Helper()
	for range 20 {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			b.Fatal(err)
		}
		var endpoint fabric.Endpoint
		if err := endpoint.UnmarshalText([]byte(socket.LocalAddr().String())); err != nil || socket.Close() != nil {
			continue
		}
		if opened, err := driver.Open(driver.Options{Listen: endpoint}); err == nil {
			b.Cleanup(opened.Release)
			return opened, endpoint
		}
	}
	b.Fatal("no pair of free UDP ports")
	return nil, fabric.Endpoint{}
}

// newIngressSwitch has a full-size table. peer is both its rack and every other switch, and its
// intervals are too long to expire.
func newIngressSwitch(network node.Network, local, peer fabric.Endpoint) *Switch {
	now := driver.Now()
	settings := config.Switch{
		Process: config.Process{Listen: local, BFDInterval: time.Hour}, Router: config.Router{RouterID: 1},
		Links: []config.Link{{Rack: 1, Address: peer}},
	}
	settings.ApplyDefaults()
	s := New(settings, node.Environment{Network: network, Observer: node.NopObserver{}, Logger: slog.New(slog.DiscardHandler), Now: now})
	for rack := range fabric.RackID(benchmarkRacks) {
		for member := range fabric.RouterID(3) {
			id := 2 + (fabric.RouterID(rack)+500*member)%1500
			s.topology.getOrCreateRemote(id).isReachable = true
			s.applyAttachment(now, &fabric.Attachment{Rack: rack + 2, Switch: id, Sequence: 1, Endpoint: peer, State: fabric.LinkUp})
		}
	}
	for index := range benchmarkAddresses {
		key := fabric.Key{VNI: fabric.VNI(1 + index%benchmarkSegments), MAC: fabric.MAC(0x020000000000 + index)}
		tenant := s.join(now, key.VNI)
		tenant.Merge(&fabric.Address{Key: key, Sequence: 1, Rack: fabric.RackID(2 + index%2999)})
		tenant.Merge(&fabric.Address{Key: fabric.Key{VNI: key.VNI, MAC: benchmarkSource}, Sequence: 1, Rack: 1})
	}
	s.hasTable = true
	return s
}

// generateLinkFrames draws Zipf-distributed destinations. Datagrams of one size are coalesced by the
// driver, and those of sizeCount > 1 sizes mostly are not.
func generateLinkFrames(minPayloadSize, sizeCount int) (datagrams [][]byte) {
	random := rand.New(rand.NewPCG(1, 1))
	destinations := rand.NewZipf(random, 1.1, 1, benchmarkAddresses-1)
	for range 1 << 15 {
		index := int(destinations.Uint64())
		frame := packet.AppendUDP(nil, &packet.UDP{
			DestinationMAC: fabric.MAC(0x020000000000 + index), SourceMAC: benchmarkSource, Payload: make([]byte, minPayloadSize+random.IntN(sizeCount)),
		})
		datagrams = append(datagrams, packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: 1, VNI: fabric.VNI(1 + index%benchmarkSegments), Frame: frame}))
	}
	return datagrams
}

func getThreadCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var elapsed unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed); err != nil {
		b.Fatal(err)
	}
	return time.Duration(elapsed.Nano())
}

// BenchmarkForwarding reports packets per CPU second of a switch's ingress path, and of a bare relay
// on the same driver. Every packet must come back, or the benchmark fails.
func BenchmarkForwarding(b *testing.B) {
	for _, variant := range []struct {
		name                      string
		minPayloadSize, sizeCount int
		isSwitch                  bool
	}{
		{"mixed/relay", 64, 256, false}, {"mixed/switch", 64, 256, true},
		{"small/relay", 64, 1, false}, {"small/switch", 64, 1, true},
		{"large/relay", 1350, 1, false}, {"large/switch", 1350, 1, true},
	} {
		b.Run(variant.name, func(b *testing.B) {
			device, local := openBenchmarkDriver(b)
			generator, peer := openBenchmarkDriver(b)
			var machine node.Machine = nodetest.NewRelay(device, peer)
			if variant.isSwitch {
				ingress := newIngressSwitch(device, local, peer)
				machine, device.Prefetcher = ingress, ingress
			}
			ctx, stop := context.WithTimeout(b.Context(), time.Minute)
			defer stop()
			source := &trafficSource{network: generator, target: local, datagrams: generateLinkFrames(variant.minPayloadSize, variant.sizeCount), end: b.N, stop: stop}
			results := make(chan error)
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			b.ReportAllocs()
			b.ResetTimer()
			go func() { results <- generator.Run(ctx, source) }()
			startedAt := getThreadCPUTime(b)
			if deviceErr, sourceErr := device.Run(ctx, machine), <-results; deviceErr != nil || sourceErr != nil || source.received < b.N {
				b.Fatalf("%d of %d packets came back; errors: %v, %v", source.received, b.N, deviceErr, sourceErr)
			}
			b.ReportMetric(float64(b.N)/max(getThreadCPUTime(b)-startedAt, 1).Seconds(), "packets/cpu-s")
		})
	}
}
