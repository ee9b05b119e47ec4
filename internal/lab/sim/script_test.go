package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/reflector"
)

const (
	moveDeadline       = time.Second
	withdrawalDeadline = 500 * time.Millisecond
	restartDeadline    = 10 * time.Second
	scriptPollInterval = time.Millisecond
	// The racks of a script. rackA and rackC are on switches 0 and 2, rackB and rackD on 1 and 3.
	rackA, rackB, rackC, rackD fabric.RackID = 1, 2, 3, 4
)

var scriptSeed = flag.Uint64("script-seed", 1, "seed of the scripted simulations")

// script drives a converged simulation step by step, for the cases that a scenario cannot express.
// Its fabric has two sites, each with one reflector and two switches that by default import everything.
type script struct {
	*simulation
	tb testing.TB
}

// startScript adds extraTopology, which is empty or starts with a comma, to the topology's keys.
func startScript(tb testing.TB, extraTopology string) *script {
	tb.Helper()
	for _, setting := range []string{"import: all", "links_per_rack: [2, 2]"} {
		if key, _, _ := strings.Cut(setting, " "); !strings.Contains(extraTopology, key) {
			extraTopology += ", " + setting
		}
	}
	return startScenarioScript(tb, fmt.Appendf(nil, `{seed: %d, topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 4,
		segments: 2, vms: 8, site_rtt: 10ms%s}}`, *scriptSeed, extraTopology))
}

// startScenarioScript starts the topology of the scenario in text.
func startScenarioScript(tb testing.TB, text []byte) *script {
	tb.Helper()
	source, err := scenario.Parse("script", text)
	if err != nil {
		tb.Fatal(err)
	}
	s := &script{newSimulation(source, nil), tb}
	if err := s.startFabric(); err != nil {
		tb.Fatal(err)
	}
	s.writeCheckpoints()
	return s
}

// runForBothVMKinds runs test once with managed VMs and once with unmanaged ones.
func runForBothVMKinds(t *testing.T, test func(t *testing.T, isManaged bool)) {
	t.Parallel()
	for _, isManaged := range []bool{true, false} {
		t.Run(fmt.Sprint("managed=", isManaged), func(t *testing.T) { test(t, isManaged) })
	}
}

// newVM returns a VM whose MAC and IP differ from those of the topology's own.
func newVM(vni fabric.VNI, index int, isManaged bool) config.VM {
	id := topology.VMID(1000 + index)
	return config.VM{VNI: vni, MAC: id.MAC(), IP: 10<<24 + 1 + fabric.IPv4(id), IsManaged: isManaged}
}

func getKey(vm config.VM) fabric.Key { return fabric.Key{VNI: vm.VNI, MAC: vm.MAC} }

// startLoad starts the scenario's load, without its faults.
func (s *script) startLoad() {
	start := s.now.Add(loadLead)
	s.callWorkloads(func(state *member) { state.workload.StartLoad(start, getWallClock(start)) })
}

func (s *script) runFor(duration time.Duration) { s.runUntil(s.now.Add(duration)) }

func (s *script) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	s.tb.Helper()
	for deadline := s.now.Add(timeout); !isDone(); s.runFor(scriptPollInterval) {
		if s.now >= deadline {
			s.tb.Fatalf("timeout of %v waiting until %s", timeout, description)
		}
	}
}

// wakeRackHost returns the host of a rack, which runs right after the caller's changes.
func (s *script) wakeRackHost(id fabric.RackID) *rack.Host {
	hostID := s.layout.GetRack(id).Host
	s.hosts[hostID].process.wakeUp(s.now)
	return s.members[hostID].workload.Host
}

func (s *script) requireNoError(err error) {
	s.tb.Helper()
	if err != nil {
		s.tb.Fatal(err)
	}
}

func (s *script) createVM(vm config.VM, id fabric.RackID) {
	s.requireNoError(s.wakeRackHost(id).AddVM(s.now, id, rack.Arrival{VM: vm}))
}

func (s *script) deleteVM(vm config.VM, id fabric.RackID) {
	s.requireNoError(s.wakeRackHost(id).DeleteVM(s.now, id, getKey(vm)))
}

func (s *script) moveVM(vm config.VM, from, to fabric.RackID) {
	_, err := s.wakeRackHost(from).RemoveVM(from, getKey(vm))
	s.requireNoError(err)
	s.requireNoError(s.wakeRackHost(to).AddVM(s.now, to, rack.Arrival{VM: vm, IsMigration: true}))
}

// addCondition returns the function that undoes condition.
func (s *script) addCondition(condition faults.Fault, targets ...topology.Node) func() {
	for _, target := range targets {
		condition.Nodes = append(condition.Nodes, target.RouterID)
	}
	id := s.conditions.Add(condition)
	s.wakeAffectedNodes(condition)
	return func() {
		s.conditions.Remove(id)
		s.wakeAffectedNodes(condition)
	}
}

// killNodes is a power loss that drops every commit in progress, and a switch's record log.
func (s *script) killNodes(targets ...topology.Node) {
	for _, target := range targets {
		s.killNode(target.ID)
		s.members[target.ID].recordLog = recordLog{}
	}
}

func (s *script) startNodes(targets ...topology.Node) {
	for _, target := range targets {
		s.startNode(target.ID)
	}
}

func (s *script) listRouters() []topology.Node {
	return slices.Concat(s.layout.Reflectors, s.layout.Switches)
}

func (s *script) getSwitchStatus(target topology.Node) edge.Status {
	return s.members[target.ID].getStatus(s.hosts[target.ID].process.readClock()).detail.(edge.Status)
}

func (s *script) getReflectorStatus(target topology.Node) reflector.Status {
	return s.members[target.ID].getStatus(s.hosts[target.ID].process.readClock()).detail.(reflector.Status)
}

func (s *script) getRecord(target topology.Node, vm config.VM) (fabric.Address, bool) {
	info, isKnown := s.members[target.ID].table.(interface {
		GetAddress(fabric.Key) (api.AddressInfo, bool)
	}).GetAddress(getKey(vm))
	return info.Address, isKnown
}

// waitForLocation waits until each of targets, or without any, every switch and reflector, has vm in
// the rack expected.
func (s *script) waitForLocation(timeout time.Duration, vm config.VM, expected fabric.RackID, targets ...topology.Node) {
	s.tb.Helper()
	if len(targets) == 0 {
		targets = s.listRouters()
	}
	s.waitUntil(timeout, fmt.Sprintf("%v has rack ID %d", getKey(vm), expected), func() bool {
		return !slices.ContainsFunc(targets, func(target topology.Node) bool {
			record, _ := s.getRecord(target, vm)
			return record.Location() != expected
		})
	})
}

// listRecords returns the history records of one kind that target has logged, across its restarts.
func (s *script) listRecords(target topology.Node, kind history.Kind) (records []history.Record) {
	for _, recorder := range s.members[target.ID].recorders {
		log := recorder.GetLog()
		s.requireNoError(log.Visit(func(record *history.Record) {
			if record.Kind == kind {
				records = append(records, *record)
			}
		}))
	}
	return records
}

// listLocations returns the locations that target has held for vm, without consecutive repetitions.
func (s *script) listLocations(target topology.Node, vm config.VM) (locations []fabric.RackID) {
	for _, record := range s.listRecords(target, history.KindAddress) {
		if record.Key == getKey(vm) {
			locations = append(locations, record.Rack)
		}
	}
	return slices.Compact(locations)
}

// checkLocations requires that every switch has held exactly the expected locations for vm.
func (s *script) checkLocations(vm config.VM, expected ...fabric.RackID) {
	s.tb.Helper()
	for _, target := range s.layout.Switches {
		if locations := s.listLocations(target, vm); !slices.Equal(locations, expected) {
			s.tb.Errorf("%s held %v in rack IDs %v, expected %v", target.Name, getKey(vm), locations, expected)
		}
	}
}

// stopReading closes the TCP window of each connection to target, whose BFD keeps running. It
// returns the function that opens the windows again.
func (s *script) stopReading(target topology.Node) func() {
	var senders []*connection
	for _, c := range s.hosts[target.ID].process.connections {
		if c != nil && c.peer != nil {
			s.waitUntil(time.Second, "a connection is idle", func() bool { return c.peer.unreadSize == 0 })
			c.peer.unreadSize, senders = s.jitter.streamBufferSize, append(senders, c.peer)
		}
	}
	return func() {
		for _, sender := range senders {
			sender.unreadSize = 0
			sender.owner.wakeUp(s.now)
		}
	}
}
