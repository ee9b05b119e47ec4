package plan

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

func TestBurstCreatesVMsOfOneTenantSegmentInItsRacks(t *testing.T) {
	source, err := scenario.Parse("burst", []byte(`{topology: {sites: 2, switches: 8, racks: 16, segments: 4, vms: 100},
		load: {duration: 5s, moves_per_second: 0, churn_per_second: 0},
		faults: [{at: 1s, action: burst, target: {role: rack, count: 3}, creations_per_second: 500, segment: 2, for: 2s}]}`))
	if err != nil {
		t.Fatal(err)
	}
	schedule := Build(topology.Build(source, 10_000))
	burst, vni := schedule.Faults[0], schedule.Topology.Segments[2].VNI
	if len(schedule.Events) != 1000 {
		t.Fatalf("the plan has %d events, expected 1000", len(schedule.Events))
	}
	for _, event := range schedule.Events {
		if event.From != fabric.NoRack || !slices.Contains(burst.Racks, event.To) || schedule.GetVM(event.VM).VNI != vni || event.At < burst.Start || event.At >= burst.End {
			t.Fatalf("%+v is no creation in VNI %d, in the racks %v, from %v to %v", event, vni, burst.Racks, burst.Start, burst.End)
		}
	}
}
