package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/topology"
)

// routeLoads holds the loads whose cost per route must be about equal.
var routeLoads = []struct {
	name       string
	routeCount int
	getVM      func(index int) config.VM
}{
	{"10000_macs", 10_000, func(index int) config.VM { return newVM(100, index, true) }},
	{"100000_macs", 100_000, func(index int) config.VM { return newVM(100, index, true) }},
	{"9000_tenant_segments", 9000, func(index int) config.VM { return newVM(fabric.VNI(100+index), 0, true) }},
}

func (s *script) waitForAddressCount(timeout time.Duration, expected int) {
	s.tb.Helper()
	s.waitUntil(timeout, fmt.Sprintf("every node holds %d addresses", expected), func() bool {
		return !slices.ContainsFunc(s.listRouters(), func(target topology.Node) bool {
			return s.members[target.ID].getStatus(s.hosts[target.ID].process.readClock()).addressCount != expected
		})
	})
}

// createVMs spreads vmCount VMs over the racks at 20,000 per second, and waits until every node has them.
func (s *script) createVMs(vmCount int, getVM func(index int) config.VM) {
	s.tb.Helper()
	s.runFor(moveDeadline)
	expected := s.getReflectorStatus(s.layout.Reflectors[0]).AddressCount + vmCount
	for index := range vmCount {
		if s.createVM(getVM(index), rackA+fabric.RackID(index%4)); index%200 == 199 {
			s.runFor(10 * time.Millisecond)
		}
	}
	s.waitForAddressCount(time.Minute, expected)
	s.runFor(time.Second)
}

// byteCounter adds the size of its machine's input to byteCount.
type byteCounter struct {
	node.Machine
	byteCount *int
}

func (c byteCounter) HandleStream(now fabric.Instant, id node.ConnectionID, data []byte) {
	*c.byteCount += len(data)
	c.Machine.HandleStream(now, id, data)
}

func (c byteCounter) HandleDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	*c.byteCount += len(payload)
	c.Machine.HandleDatagram(now, channel, from, payload)
}

func TestBytesPerRouteStayConstant(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	var baseline int
	for _, load := range routeLoads {
		s, byteCount := startScript(t, ""), 0
		for index := range s.hosts {
			running := s.hosts[index].process
			running.machine = byteCounter{running.machine, &byteCount}
		}
		s.createVMs(load.routeCount, load.getVM)
		cost := byteCount / load.routeCount
		if t.Logf("%s: %d bytes per route", load.name, cost); baseline == 0 {
			baseline = cost
		}
		if cost > baseline*3/2 {
			t.Errorf("%s costs %d bytes per route, expected at most 1.5 times %d", load.name, cost, baseline)
		}
	}
}

func BenchmarkRouteCost(b *testing.B) {
	for _, load := range routeLoads {
		b.Run(load.name, func(b *testing.B) {
			for b.Loop() {
				startScript(b, "").createVMs(load.routeCount, load.getVM)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*load.routeCount), "ns/route")
		})
	}
}
