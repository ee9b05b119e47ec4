package edge

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/node/nodetest"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/sys/driver"
)

const (
	benchmarkSegments, benchmarkAddresses = 1000, 718_000
	benchmarkRacks, benchmarkWindow       = 3000, 256
	benchmarkSwitches                     = 1500
	shortCycle, longCycle                 = 1 << 15, 1 << 19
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
	input               packet.Packet
	answeredAllAt       fabric.Instant
}

// HandleDatagram also acknowledges what steering asks for, as the rack or as the frame's next hop.
func (source *trafficSource) HandleDatagram(now fabric.Instant, _ node.Channel, _ fabric.Endpoint, payload []byte) {
	p := &source.input
	switch {
	case packet.Decode(payload, p) != nil:
		return
	case p.Stamp != 0:
		source.sendReply(&packet.Packet{Kind: packet.KindLinkAck, Rack: p.Rack, Stamp: p.Stamp})
	case p.Kind == packet.KindUnicast && p.EchoToken != 0:
		members, flow := listBenchmarkMembers(p.Rack), packet.HashFlow(p.Frame)
		nextHop := slices.MaxFunc(members[:], func(a, b fabric.RouterID) int {
			return cmp.Compare(paths.ComputeFlowWeight(flow, a), paths.ComputeFlowWeight(flow, b))
		})
		source.sendReply(&packet.Packet{Kind: packet.KindEchoReply, Sender: nextHop, EchoToken: p.EchoToken})
	case p.Kind == packet.KindEchoRequest && now.Sub(source.answeredAllAt) > 20*time.Millisecond:
		// The source has been descheduled, and the request does not name the switch that is avoided.
		for id := range fabric.RouterID(benchmarkSwitches) {
			source.sendReply(&packet.Packet{Kind: packet.KindEchoReply, Sender: 2 + id, EchoToken: p.EchoToken})
		}
		source.answeredAllAt = now
	}
	if p.Frame == nil {
		return
	}
	if source.received++; source.received == source.end {
		source.stop()
	}
}

func (source *trafficSource) sendReply(reply *packet.Packet) {
	source.network.Send(node.LivenessChannel, source.target, packet.Append(source.network.GetSendBuffer(), reply))
}

func listBenchmarkMembers(rack fabric.RackID) (members [3]fabric.RouterID) {
	for index := range members {
		members[index] = 2 + (fabric.RouterID(rack-2)+500*fabric.RouterID(index))%benchmarkSwitches
	}
	return members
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

// newBenchmarkSwitch has a full-size table. peer is both its rack and every other switch, and its
// intervals are too long to expire.
func newBenchmarkSwitch(network node.Network, local, peer fabric.Endpoint) *Switch {
	now := driver.Now()
	settings := config.Switch{
		Process: config.Process{Listen: local, BFDInterval: time.Hour}, Router: config.Router{RouterID: 1},
		Links: []config.Link{{Rack: 1, Address: peer}},
	}
	settings.ApplyDefaults()
	s := New(settings, node.Environment{Network: network, Observer: node.NopObserver{}, Logger: slog.New(slog.DiscardHandler), Now: now})
	var heard []fabric.RouterID
	for rack := range fabric.RackID(benchmarkRacks) {
		for _, id := range listBenchmarkMembers(rack + 2) {
			heard = append(heard, id)
			s.paths.ApplyAttachment(now, &fabric.Attachment{Rack: rack + 2, Switch: id, Sequence: 1, Endpoint: peer, State: fabric.LinkUp})
		}
	}
	slices.Sort(heard)
	s.paths.SetView(now, slices.Compact(heard), true)
	for index := range benchmarkAddresses {
		key := fabric.Key{VNI: fabric.VNI(1 + index%benchmarkSegments), MAC: fabric.MAC(0x020000000000 + index)}
		tenant := s.tenants.Join(now, key.VNI)
		tenant.Merge(&fabric.Address{Key: key, Sequence: 1, Rack: fabric.RackID(2 + index%2999)})
		tenant.Merge(&fabric.Address{Key: fabric.Key{VNI: key.VNI, MAC: benchmarkSource}, Sequence: 1, Rack: 1})
	}
	s.device.HasTable, s.device.IsLearning, s.device.AreLinksEnabled = true, true, true
	// The link comes up, and its delay is measured. No reflector serves the switch, which does not change the link's state.
	l := s.links.List()[0]
	s.device.Network = discardNetwork{}
	s.links.Signal(now, bfd.GracePeriod{})
	s.links.ReceiveBFD(now, l, &bfd.Packet{State: bfd.Init, DetectMultiplier: bfd.DetectMultiplier})
	s.links.Signal(now, bfd.GracePeriod{})
	s.links.ReceiveControl(now, l, &packet.Packet{Kind: packet.KindPathReply, RequestedAt: now})
	s.device.Network = network
	return s
}

// traffic describes the datagrams that reach the device under test.
type traffic struct {
	name string
	// payloadSizes are drawn uniformly. The driver coalesces a series of one size.
	payloadSizes []int
	// count is the number of datagrams, which are sent in a cycle. Those of longCycle have more MAC pairs than the flow cache holds.
	count int
	// isUniform replaces the Zipf distribution of the destinations, so that almost no frame hits the flow cache.
	isUniform bool
	// isEgress makes them tunneled frames for the switch's rack.
	isEgress bool
	// isRouted sends each frame from another subnet of its destination's network. The switch needs addBenchmarkNetworks.
	isRouted bool
}

func listTraffic() []traffic {
	var mixedSizes []int
	for size := range 256 {
		mixedSizes = append(mixedSizes, 64+size)
	}
	small, imix := []int{64}, slices.Concat(slices.Repeat([]int{18}, 7), slices.Repeat([]int{548}, 4), []int{1350})
	return []traffic{
		{name: "mixed", payloadSizes: mixedSizes, count: shortCycle},
		{name: "imix", payloadSizes: imix, count: shortCycle},
		{name: "large", payloadSizes: []int{1350}, count: shortCycle},
		{name: "small", payloadSizes: small, count: shortCycle},
		{name: "longtail", payloadSizes: small, count: longCycle},
		{name: "uniform", payloadSizes: small, count: longCycle, isUniform: true},
		{name: "egress", payloadSizes: small, count: longCycle, isEgress: true},
	}
}

func (load traffic) generateDatagrams() (datagrams [][]byte) {
	random := rand.New(rand.NewPCG(1, 1))
	drawIndex := rand.NewZipf(random, 1.1, 1, benchmarkAddresses-1).Uint64
	if load.isUniform {
		drawIndex = func() uint64 { return random.Uint64N(benchmarkAddresses) }
	}
	for range load.count {
		index := int(drawIndex())
		udp := packet.UDP{
			DestinationMAC: fabric.MAC(0x020000000000 + index), SourceMAC: benchmarkSource, Payload: make([]byte, load.payloadSizes[random.IntN(len(load.payloadSizes))]),
		}
		p := packet.Packet{Kind: packet.KindLinkFrame, Rack: 1, VNI: fabric.VNI(1 + index%benchmarkSegments)}
		if load.isEgress {
			udp.DestinationMAC, udp.SourceMAC = udp.SourceMAC, udp.DestinationMAC
			p.Kind, p.SourceRack, p.Sequence = packet.KindUnicast, fabric.RackID(2+index%2999), 1
			p.Ingress = listBenchmarkMembers(p.SourceRack)[0]
			p.Sender = p.Ingress
		}
		if load.isRouted {
			routeBenchmarkFrame(index, &udp, &p)
		}
		p.Frame = packet.AppendUDP(nil, &udp)
		datagrams = append(datagrams, packet.Append(nil, &p))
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

// BenchmarkForwarding reports packets per CPU second of a switch, and of a bare relay on the same driver.
// Every packet must come back, or the benchmark fails.
func BenchmarkForwarding(b *testing.B) {
	for _, load := range listTraffic() {
		b.Run(load.name+"/relay", func(b *testing.B) { measureForwarding(b, load, false) })
		b.Run(load.name+"/switch", func(b *testing.B) { measureForwarding(b, load, true) })
	}
}

func measureForwarding(b *testing.B, load traffic, isSwitch bool) {
	device, local := openBenchmarkDriver(b)
	generator, peer := openBenchmarkDriver(b)
	var machine node.Machine = nodetest.NewRelay(device, peer)
	if isSwitch {
		edge := newBenchmarkSwitch(device, local, peer)
		machine, device.Prefetcher = edge, edge
		if load.isRouted {
			addBenchmarkNetworks(b, edge)
		}
	}
	ctx, stop := context.WithTimeout(b.Context(), time.Minute)
	defer stop()
	source := &trafficSource{network: generator, target: local, datagrams: load.generateDatagrams(), end: b.N, stop: stop}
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
}
