package sim

import (
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/rack"
)

const (
	// stepLimit is the longest step that a node may take at a documented limit.
	stepLimit = 20 * time.Millisecond
	// readSize is the most that the socket driver passes to one HandleStream.
	readSize = 64 << 10
	// All nodes share one heap, so its collections run between steps, after collectionGrowth bytes.
	collectionGrowth = 1 << 30
)

// stepMeter measures the calls of each machine, in CPU time of their thread.
type stepMeter struct {
	longest map[scenario.Role]time.Duration
	// slowSteps has the longest step past stepLimit for each call chain.
	slowSteps map[string]time.Duration
	// stepNumber is odd during a step.
	stepNumber    atomic.Uint64
	collectedSize uint64
	// mutex guards samples, which holds the stacks of the current step, each from its outermost call.
	mutex   sync.Mutex
	samples [][]string
}

func readThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

func (meter *stepMeter) measureStep(role scenario.Role, step func()) {
	meter.stepNumber.Add(1)
	startedAt := readThreadTime()
	step()
	duration := readThreadTime() - startedAt
	stepNumber := meter.stepNumber.Add(1)
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if meter.longest[role] = max(meter.longest[role], duration); duration > stepLimit {
		chain := fmt.Sprintf("%v: %s", role, findCommonChain(meter.samples))
		meter.slowSteps[chain] = max(meter.slowSteps[chain], duration)
	}
	if meter.samples = nil; stepNumber%1024 == 0 {
		meter.collectGarbage()
	}
}

// findCommonChain returns the longest chain of calls with which half of samples begin.
func findCommonChain(samples [][]string) string {
	counts, common := map[string]int{}, ""
	for _, calls := range samples {
		for depth := range calls {
			chain := strings.Join(calls[:depth+1], " > ")
			if counts[chain]++; 2*counts[chain] >= len(samples) && len(chain) > len(common) {
				common = chain
			}
		}
	}
	return common
}

func (meter *stepMeter) collectGarbage() {
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	if metrics.Read(allocated); allocated[0].Value.Uint64() > meter.collectedSize+collectionGrowth {
		meter.collectedSize = allocated[0].Value.Uint64()
		runtime.GC()
	}
}

var ownFunction = regexp.MustCompile(`(?m)^bilvane.example/evpn/internal/(?:\S*/)?(\S+)\(`)

// sampleStacks stores the stack of a step that lasts from one tick to the next, until isDone is closed.
func (meter *stepMeter) sampleStacks(isDone <-chan struct{}) {
	buffer, ticker := make([]byte, 1<<16), time.NewTicker(stepLimit/5)
	defer ticker.Stop()
	for previous := uint64(0); ; previous = meter.stepNumber.Load() {
		select {
		case <-isDone:
			return
		case <-ticker.C:
		}
		if previous%2 == 0 || previous != meter.stepNumber.Load() {
			continue
		}
		for goroutine := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
			if inner, _, isStep := strings.Cut(goroutine, "/faults.(*Emulator)."); isStep {
				var calls []string
				for _, match := range slices.Backward(ownFunction.FindAllStringSubmatch(inner, -1)) {
					calls = append(calls, match[1])
				}
				meter.mutex.Lock()
				meter.samples = append(meter.samples, calls)
				meter.mutex.Unlock()
			}
		}
	}
}

// stepMachine has each call of its machine measured.
type stepMachine struct {
	node.Machine
	meter *stepMeter
	role  scenario.Role
}

func (m stepMachine) HandleDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	m.meter.measureStep(m.role, func() { m.Machine.HandleDatagram(now, channel, from, payload) })
}

func (m stepMachine) HandleStream(now fabric.Instant, id node.ConnectionID, data []byte) {
	for part := range slices.Chunk(data, readSize) {
		m.meter.measureStep(m.role, func() { m.Machine.HandleStream(now, id, part) })
	}
}

func (m stepMachine) HandleDisconnect(now fabric.Instant, id node.ConnectionID) {
	m.meter.measureStep(m.role, func() { m.Machine.HandleDisconnect(now, id) })
}

func (m stepMachine) Advance(now fabric.Instant) (deadline fabric.Instant) {
	m.meter.measureStep(m.role, func() { deadline = m.Machine.Advance(now) })
	return deadline
}

// limitFaults is what each case of limitCases goes through.
const limitFaults = `
  - {at: 1s, action: link_down, target: {role: link, rack: 0, count: 1}, for: 1s}
  - {at: 3s, action: kill, target: {role: reflector, index: 0}, for: 1s, disk: empty}
  - {at: 12s, action: kill, target: {role: switch, index: 0}, for: 1s}
  - {at: 18s, action: kill, target: {role: reflector, index: 1}, for: 1s}
  - {at: 24s, action: partition, target: {role: switch, index: 1}, plane: control, for: 4s}`

// limitCases holds the keys of a topology of two sites, and what the racks get before the load.
var limitCases = []struct {
	name, topology string
	prepare        func(s *script)
}{
	{name: "reference_table", topology: "switches: 12, racks: 48, links_per_rack: [1, 1], segments: 9000, vms: 1800000, segment_size_zipf: 0.8"},
	{name: "largest_tenant_segment", topology: "switches: 24, racks: 24, links_per_rack: [1, 1], segments: 1, vms: 1500000"},
	{name: "largest_tenant_segment_on_demand", topology: "switches: 24, racks: 24, links_per_rack: [1, 1], segments: 1, vms: 1500000, import: on_demand"},
	{name: "100000_tenant_segments", topology: "switches: 4, racks: 16, links_per_rack: [2, 2], segments: 100000, vms: 200000, import: all"},
	{name: "65536_addresses_per_rack", topology: "switches: 4, racks: 4, links_per_rack: [2, 2], segments: 4, vms: 70000, large_racks: {count: 1, vms: 65000}"},
	{name: "1024_subnets_per_network", topology: "switches: 4, racks: 16, links_per_rack: [2, 2], segments: 2048, vms: 20000", prepare: createLargestNetworks},
	{name: "16384_prefix_slots_per_rack", topology: "switches: 4, racks: 4, links_per_rack: [2, 2], segments: 2, vms: 100, segments_per_network: [2, 2]", prepare: declareMostPrefixes},
}

// createLargestNetworks puts every tenant segment into a network of vrf.MaxSubnets, each with vrf.MaxGateways.
func createLargestNetworks(s *script) {
	first := s.hosts[0].process
	for index := range s.layout.Segments {
		name, position := fmt.Sprint("network-", index/vrf.MaxSubnets), index%vrf.MaxSubnets
		calls := []vrf.Call{{Operation: vrf.AddSubnet, Network: name, VNI: s.layout.Segments[index].VNI}}
		for number := range vrf.MaxGateways {
			calls[0].Subnet.Gateways = append(calls[0].Subnet.Gateways, netip.PrefixFrom(fabric.IPv4(100<<24+(position*vrf.MaxGateways+number)<<8+1).Addr(), 24))
		}
		if position == 0 {
			calls = slices.Insert(calls, 0, vrf.Call{Operation: vrf.CreateNetwork, Network: name, VNI: fabric.MaxVNI - fabric.VNI(index)})
		}
		for _, call := range calls {
			change := first.store.machine.NewNetworkChange(call, false)
			s.waitUntil(time.Minute, "the network call has succeeded", func() bool {
				first.wakeUp(s.now)
				return change.Advance(first.readClock()) == nil
			})
		}
	}
}

type discardingPort struct{}

func (discardingPort) WriteFrame([]byte) error { return nil }

func declareMostPrefixes(s *script) {
	const vmCount, prefixCount = 1024, 1024
	for index := range vmCount {
		var policy api.Policy
		for number := index * prefixCount; len(policy.Prefixes) < prefixCount; number++ {
			policy.Prefixes = append(policy.Prefixes, netip.PrefixFrom(fabric.IPv4(100<<24+number*7).Addr(), 32))
		}
		vm := newVM(s.layout.VMs[0].VNI, index, true)
		s.requireNoError(s.wakeRackHost(rackA).AddVM(s.now, rackA, rack.Arrival{VM: vm, Port: discardingPort{}, Policy: policy}))
		s.runFor(time.Millisecond)
	}
	s.waitUntil(time.Minute, "the last switch has every prefix", func() bool {
		return s.members[s.layout.Switches[3].ID].table.(*edge.Switch).GetNetworks().GetStatus().Prefixes == vmCount*prefixCount
	})
}

// BenchmarkLongestStep reports the longest call of a machine of each role, through a cold start, a load and faults at each documented limit.
// With -v it logs the calls of each step past stepLimit. It needs -benchtime 1x.
func BenchmarkLongestStep(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for _, limit := range limitCases {
		b.Run(limit.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			load := "duration: 32s, moves_per_second: 100, cross_site_moves: 0.1, churn_per_second: 20, unicast_pps: 200, broadcast_pps: 5"
			if strings.Contains(limit.topology, "segments_per_network") {
				load += ", routed_unicast: 0.5"
			}
			source, err := scenario.Parse(limit.name, fmt.Appendf(nil, `
topology: {sites: 2, reflectors_per_site: 1, unmanaged_vms: 0.5, tombstone_retention: 4s, %s}
load: {%s}
faults: %s`, limit.topology, load, limitFaults))
			if err != nil {
				b.Fatal(err)
			}
			meter, isDone := &stepMeter{longest: map[scenario.Role]time.Duration{}, slowSteps: map[string]time.Duration{}}, make(chan struct{})
			go meter.sampleStacks(isDone)
			defer close(isDone)
			for b.Loop() {
				s := &script{newSimulation(source, nil), b}
				s.jitter.streamBufferSize = 384 << 10
				s.wrapMachine = func(role scenario.Role, machine node.Machine) node.Machine { return stepMachine{machine, meter, role} }
				if s.requireNoError(s.startFabric()); limit.prepare != nil {
					limit.prepare(s)
				}
				s.runLoad()
			}
			for role, duration := range meter.longest {
				b.ReportMetric(duration.Seconds()*1000, fmt.Sprint(role, "-ms"))
			}
			for _, chain := range slices.Sorted(maps.Keys(meter.slowSteps)) {
				b.Logf("%v for a %s", meter.slowSteps[chain].Round(time.Millisecond), chain)
			}
		})
	}
}
