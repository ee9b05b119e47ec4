package topology

import (
	"fmt"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
)

func loadReference(t testing.TB) *scenario.Scenario {
	source, err := scenario.LoadFile("../../../scenarios/bilvane.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func TestReferencePlacement(t *testing.T) {
	layout := Build(loadReference(t), DefaultBasePort)
	if len(layout.Reflectors) != 24 || len(layout.Switches) != 1500 || len(layout.RackHosts) != 24 {
		t.Fatalf("got %d reflectors, %d switches, %d rack hosts", len(layout.Reflectors), len(layout.Switches), len(layout.RackHosts))
	}
	counts := slices.Sorted(slices.Values(layout.CountAddresses()[24:1524]))
	t.Logf("addresses per switch: minimum %d, median %d, maximum %d", counts[0], counts[750], counts[1499])
	if median := counts[750]; median < 680_000 || median > 760_000 {
		t.Errorf("median switch holds %d addresses, expected about 718,000", median)
	}
	vmCounts := map[fabric.RackID]int{}
	for _, vm := range layout.VMs {
		vmCounts[vm.Rack]++
	}
	if vmCounts[1] != 20_000 || vmCounts[3] != 20_000 || vmCounts[4] > 2000 {
		t.Errorf("racks 1, 3 and 4 have %d, %d and %d VMs", vmCounts[1], vmCounts[3], vmCounts[4])
	}

	firstChoices, remoteChoices := make([]int, 24), make([]int, 24)
	var rackCounts []int
	for _, node := range layout.Switches {
		first, second, remote := layout.Nodes[node.Reflectors[0]], layout.Nodes[node.Reflectors[1]], layout.Nodes[node.Reflectors[2]]
		if first.Site != node.Site || second.Site != node.Site || first.ID == second.ID || remote.Site == node.Site {
			t.Fatalf("%s of site %d has the reflectors %v", node.Name, node.Site, node.Reflectors)
		}
		firstChoices[first.ID]++
		remoteChoices[remote.ID]++
		rackCounts = append(rackCounts, len(node.Racks))
	}
	for name, shares := range map[string][]int{"first choices": firstChoices, "remote choices": remoteChoices, "racks per switch": rackCounts} {
		if slices.Max(shares)-slices.Min(shares) > 2 {
			t.Errorf("%s range from %d to %d", name, slices.Min(shares), slices.Max(shares))
		}
	}
	for index, rack := range layout.Racks {
		isElsewhere := func(id NodeID) bool { return int(layout.Nodes[id].Site) != index%12 }
		if len(rack.Switches) < 2 || len(rack.Switches) > 4 || slices.ContainsFunc(rack.Switches, isElsewhere) || isElsewhere(rack.Host) {
			t.Fatalf("rack %d is %+v", index, rack)
		}
	}
}

func TestConfigsAreValidAndLookupsInvert(t *testing.T) {
	layout := Build(scenario.NewBuiltIn(), DefaultBasePort)
	newError := func(path, format string, arguments ...any) error { return fmt.Errorf(path+": "+format, arguments...) }
	for _, node := range layout.Nodes {
		var err error
		switch node.Role {
		case scenario.RoleReflector:
			settings := layout.BuildReflectorConfig(node.ID)
			settings.DataDir = "store"
			err = settings.Validate(newError)
		case scenario.RoleSwitch:
			err = new(layout.BuildSwitchConfig(node.ID)).Validate(newError)
		default:
			err = new(layout.BuildRackHostConfig(node.ID)).Validate(newError)
		}
		if err != nil {
			t.Errorf("%s: %v", node.Name, err)
		}
		if layout.FindName(node.Name) != node.ID || node.RouterID != 0 && layout.FindRouter(node.RouterID) != node.ID {
			t.Errorf("%s is not found by its name or router ID", node.Name)
		}
	}
	for text, isValid := range map[string]bool{"7": true, "10.0.0.8": true, "02:00:00:00:00:08": true, "2000": false, "9.0.0.1": false, "x": false} {
		if id, err := layout.ParseVM(text); (err == nil) != isValid || isValid && id != 7 {
			t.Errorf("ParseVM(%q) = %d, %v", text, id, err)
		}
	}
}

func BenchmarkBuildReference(b *testing.B) {
	source := loadReference(b)
	for b.Loop() {
		Build(source, DefaultBasePort)
	}
}

func TestSwitchesUseThreeReflectorsOfTheirRegion(t *testing.T) {
	for _, perSite := range []int{1, 2} {
		source := loadReference(t)
		size := &source.Topology
		size.Regions, size.ReflectorsPerSite, size.VMs, size.LargeRacks.Count = 3, perSite, 20_000, 0
		layout := Build(source, DefaultBasePort)
		sessionCounts := make([]int, len(layout.Reflectors))
		for _, node := range layout.Switches {
			if distinct := slices.Compact(slices.Sorted(slices.Values(node.Reflectors))); len(distinct) != 3 {
				t.Fatalf("%s has the reflectors %v, expected three different ones", node.Name, node.Reflectors)
			}
			for rank, id := range node.Reflectors {
				if reflector := layout.Nodes[id]; reflector.Region != node.Region || (reflector.Site == node.Site) != (rank < perSite) {
					t.Fatalf("%s of site %d has %s of site %d at rank %d", node.Name, node.Site, reflector.Name, reflector.Site, rank)
				}
				sessionCounts[id]++
			}
		}
		if slices.Max(sessionCounts)-slices.Min(sessionCounts) > 4 {
			t.Errorf("with %d reflectors per site, the session counts are %v", perSite, sessionCounts)
		}
	}
}
