package plan

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

func buildPlan(t rapid.TB, text string) *Plan {
	source, err := scenario.Parse("s.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return Build(topology.Build(source, topology.DefaultBasePort))
}

// replayEvents checks that each event starts where the VM is and spares the VMs of running flows,
// and returns the final rack of each VM.
func replayEvents(t rapid.TB, schedule *Plan) []fabric.RackID {
	locations := make([]fabric.RackID, schedule.CountVMs())
	for id := range locations {
		locations[id] = schedule.GetVM(topology.VMID(id)).Rack
	}
	pinnedUntil := map[topology.VMID]time.Duration{}
	for _, flow := range schedule.Flows {
		if locations[flow.Source] != flow.SourceRack || locations[flow.Destination] != flow.DestinationRack ||
			flow.SourceRack == flow.DestinationRack || schedule.GetVM(flow.Destination).VNI != flow.VNI {
			t.Fatalf("invalid flow %+v", flow)
		}
		for _, id := range []topology.VMID{flow.Source, flow.Destination} {
			pinnedUntil[id] = max(pinnedUntil[id], flow.End+pinMargin)
		}
	}
	previous := time.Duration(-1)
	for _, event := range schedule.Events {
		if event.At <= previous || event.At < pinnedUntil[event.VM] || event.From != locations[event.VM] || event.From == event.To {
			t.Fatalf("invalid event %+v: the VM is in rack %d and pinned until %v", event, locations[event.VM], pinnedUntil[event.VM])
		}
		previous, locations[event.VM] = event.At, event.To
	}
	return locations
}

func TestRandomPlansAreConsistentAndDeterministic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites := rapid.IntRange(1, 3).Draw(t, "sites")
		text := fmt.Sprintf(`
seed: %d
topology: {sites: %d, switches: %d, racks: %d, links_per_rack: [1, 4], segments: %d, vms: %d, segment_size_zipf: 1, site_affinity: 0.5}
load: {duration: 2s, moves_per_second: 50, move_zipf: 1, cross_site_moves: 0.3, racing_moves: 0.3, churn_per_second: 20, unicast_pps: 50, broadcast_pps: 10}
faults:
  - {at: 100ms, action: link_down, target: {rack: 0, df: true}, for: 500ms, repeat: 5, every: 100ms}
  - {at: 300ms, action: kill, target: {count: 1}}
  - {at: 1900ms, action: evacuate, target: {rack: 1}}`,
			rapid.Uint32().Draw(t, "seed"), sites, rapid.IntRange(sites, 9).Draw(t, "switches"), rapid.IntRange(2, 8).Draw(t, "racks"),
			rapid.IntRange(1, 9).Draw(t, "segments"), rapid.IntRange(1, 100).Draw(t, "vms"))
		schedule := buildPlan(t, text)
		if !reflect.DeepEqual(schedule, buildPlan(t, text)) {
			t.Fatal("two builds of one scenario differ")
		}
		if locations := replayEvents(t, schedule); slices.Contains(locations, 2) {
			t.Fatal("a VM remains in the evacuated rack")
		}
		isSent, previous := map[[2]uint32]bool{}, time.Duration(0)
		packets := schedule.IteratePackets(nil)
		for next, hasNext := packets.Next(); hasNext; next, hasNext = packets.Next() {
			id := [2]uint32{uint32(next.Flow), next.Sequence}
			if next.At < previous || next.At >= schedule.End || isSent[id] {
				t.Fatalf("packet %+v is out of order or repeats an ID", next)
			}
			isSent[id], previous = true, next.At
		}
	})
}

func TestForwarderTargetFollowsEarlierFaults(t *testing.T) {
	schedule := buildPlan(t, `
topology: {links_per_rack: [2, 2]}
faults:
  - {at: 1s, action: kill, target: {role: switch, rack: 0, df: true}, for: 4s}
  - {at: 2s, action: link_down, target: {role: link, rack: 0, df: true}, for: 3s}
  - {at: 3s, action: drain, target: {role: switch, rack: 0, df: true}, for: 1s}
  - {at: 5s, action: pause, target: {role: switch, rack: 0, df: true}, for: 1s}`)
	faults := schedule.Faults
	first, second := faults[0].Nodes[0], faults[1].Links[0].Switch
	if first == second || faults[2].Nodes[0] != second || faults[3].Nodes[0] != first {
		t.Errorf("forwarders are %d, %d, %v, %v; expected A, B, B, A", first, second, faults[2].Nodes, faults[3].Nodes)
	}
	if last := schedule.Steps[len(schedule.Steps)-2]; last != (Step{At: 5 * time.Second, Fault: 3}) {
		t.Errorf("step %+v, expected the pause after both undos at 5s", last)
	}
}

func TestFaultOnKilledNodeIsSkipped(t *testing.T) {
	schedule := buildPlan(t, `
load: {duration: 9s}
faults:
  - {at: 1s, action: kill, target: {role: switch, index: 0}}
  - {at: 2s, action: pause, target: {role: switch, index: 0}, for: 1s}
  - {at: 3s, action: pause, target: {role: switch, index: [0, 1]}, for: 1s}`)
	if len(schedule.Faults) != 2 || len(schedule.Faults[1].Nodes) != 1 || len(schedule.SkippedFaults) != 1 {
		t.Errorf("faults %+v, skipped %q", schedule.Faults, schedule.SkippedFaults)
	}
	if schedule.Faults[0].End != 9*time.Second || schedule.SettledAt != 19*time.Second {
		t.Errorf("the kill ends at %v and the fabric settles at %v, expected 9s and 19s", schedule.Faults[0].End, schedule.SettledAt)
	}
}

func TestPartitionInsideItsTargetCutsEveryPair(t *testing.T) {
	schedule := buildPlan(t, `
faults:
  - {at: 1s, action: partition, target: {role: reflector}, from: {role: reflector}, for: 1s}
  - {at: 3s, action: partition, target: {role: switch, index: 0}, from: {role: switch, index: 0}, for: 1s}`)
	if faults := schedule.Faults; len(faults) != 1 || len(faults[0].Nodes) != 4 || len(faults[0].FromNodes) != 4 {
		t.Errorf("the faults are %+v, expected one with 4 reflectors on both sides", faults)
	}
}

func TestPartitionOfEveryNodeCutsEveryPair(t *testing.T) {
	faults := buildPlan(t, "faults: [{at: 1s, action: partition, target: {role: any}, for: 1s}]").Faults
	if len(faults) != 1 || len(faults[0].Nodes) < 2 || len(faults[0].FromNodes) != len(faults[0].Nodes) {
		t.Errorf("the faults are %+v, expected one with every node on both sides", faults)
	}
}

func loadReference(t testing.TB) *topology.Topology {
	source, err := scenario.LoadFile("../../../scenarios/bilvane.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return topology.Build(source, topology.DefaultBasePort)
}

func TestReferenceLoad(t *testing.T) {
	schedule := Build(loadReference(t))
	replayEvents(t, schedule)
	moveCount, crossSiteCount := 0, 0
	for _, event := range schedule.Events {
		if event.IsMove() {
			moveCount++
			if schedule.Topology.GetRack(event.From).Site != schedule.Topology.GetRack(event.To).Site {
				crossSiteCount++
			}
		}
	}
	if moveCount < 25_000 || moveCount > 25_400 || crossSiteCount < 2300 || crossSiteCount > 2700 {
		t.Errorf("%d moves, %d across sites; expected about 25,200 and 2,520", moveCount, crossSiteCount)
	}
	for _, fault := range schedule.Faults {
		var unicastCount, broadcastCount, runningCount int
		for _, flow := range schedule.Flows {
			if flow.Start <= fault.Start && fault.Start < flow.End {
				runningCount++
			}
			if flow.Fault == fault.ID && flow.IsBroadcast {
				broadcastCount++
			} else if flow.Fault == fault.ID {
				unicastCount++
			}
		}
		if unicastCount < 6 || broadcastCount == 0 || runningCount > maxFlowBudget+6 {
			t.Errorf("fault %d has %d unicast and %d broadcast flows, and %d run at its start", fault.ID, unicastCount, broadcastCount, runningCount)
		}
	}
}

func TestMeasurementFlowsCoverMovesAndRestartedSwitches(t *testing.T) {
	source := scenario.NewBuiltIn()
	source.Topology.Switches, source.Topology.Racks = 16, 32
	source.Faults = []scenario.Fault{{At: time.Second, For: time.Second, Action: scenario.ActionKill, Target: scenario.Target{Role: scenario.RoleSwitch, Site: new(1)}}}
	schedule := Build(topology.Build(source, topology.DefaultBasePort))
	flowCounts := map[topology.NodeID]int{}
	for _, flow := range schedule.RestartFlows {
		flowCounts[flow.Switch]++
	}
	for _, id := range schedule.Faults[0].Nodes {
		if flowCounts[id] != 2 {
			t.Errorf("restarted switch %d has %d flows, expected one in each direction", id, flowCounts[id])
		}
	}
	for _, flow := range schedule.MoveFlows {
		events := slices.DeleteFunc(slices.Clone(schedule.Events), func(event Event) bool {
			return event.VM != flow.Source && (event.VM != flow.Destination || event.At < flow.Start || event.At >= flow.End)
		})
		if len(events) != 1 || !events[0].IsMove() || flow.SourceRack == events[0].From || flow.SourceRack == events[0].To || flow.Interval != time.Millisecond {
			t.Errorf("flow %+v has the events %+v, expected one move between two other racks", flow, events)
		}
	}
	if len(schedule.MoveFlows) < 8 {
		t.Errorf("%d of %d events have a flow, expected at least 8", len(schedule.MoveFlows), len(schedule.Events))
	}
}

func BenchmarkBuildReference(b *testing.B) {
	layout := loadReference(b)
	for b.Loop() {
		Build(layout)
	}
}

func BenchmarkBuildBuiltIn(b *testing.B) {
	source := scenario.NewBuiltIn()
	for b.Loop() {
		Build(topology.Build(source, topology.DefaultBasePort))
	}
}

func TestSurgeAddsMovesOnlyInItsPeriod(t *testing.T) {
	source := scenario.NewBuiltIn()
	source.Faults = nil
	source.Load = scenario.Load{Duration: 3 * time.Second, MovesPerSecond: 10, Surge: scenario.Surge{At: time.Second, For: time.Second, MovesPerSecond: 200}}
	var countBySecond [3]int
	for _, event := range Build(topology.Build(source, topology.DefaultBasePort)).Events {
		countBySecond[event.At/time.Second]++
	}
	if expected := [3]int{10, 210, 10}; countBySecond != expected {
		t.Errorf("the moves per second are %v, expected %v", countBySecond, expected)
	}
}
