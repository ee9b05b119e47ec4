package multihost

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/rendezvous"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

func buildLayout(t testing.TB, text string) *topology.Topology {
	source, err := scenario.Parse("scenario.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return topology.Build(source, topology.DefaultBasePort)
}

func placeOnHosts(t *testing.T, layout *topology.Topology, text string) (*File, Placement) {
	file, err := Parse("hosts.yaml", []byte(text), len(layout.SiteRacks))
	if err != nil {
		t.Fatal(err)
	}
	placement, err := file.PlaceNodes(layout)
	if err != nil {
		t.Fatal(err)
	}
	return file, placement
}

func TestPlacementSeparatesSiblingsWithinTheirSite(t *testing.T) {
	layout := buildLayout(t, "topology: {sites: 12, switches: 1500, racks: 3000, vms: 9000}")
	for _, hostCount := range []int{96, 1000} {
		text := "hosts:\n"
		for index := range hostCount {
			text += fmt.Sprintf("- name: host-%d\n", index)
		}
		file, placement := placeOnHosts(t, layout, text)
		for _, node := range layout.Nodes {
			if host := placement[node.ID]; *file.Hosts[host].Site != int(node.Site) || node.Role == scenario.RoleReflector && placement.countSiblings(layout, &node)[host] > 1 {
				t.Fatalf("%d hosts: %s is on host %d", hostCount, node.Name, host)
			}
		}
		for _, rack := range layout.Racks {
			hosts := map[int]bool{}
			for _, id := range rack.Switches {
				hosts[placement[id]] = true
			}
			if len(hosts) < 2 || hostCount == 1000 && len(hosts) < len(rack.Switches) {
				t.Fatalf("%d hosts: the %d switches of rack %d are on hosts %v", hostCount, len(rack.Switches), rack.ID, hosts)
			}
		}
		for host := range hostCount {
			if !slices.Contains(placement, host) {
				t.Fatalf("host %d of %d has no node", host, hostCount)
			}
		}
	}
}

func TestPlacementFollowsWeightsRolesAndPorts(t *testing.T) {
	layout := buildLayout(t, "topology: {sites: 3, switches: 120, links_per_rack: [1, 1]}")
	file, placement := placeOnHosts(t, layout, `ports: [5000, 5182]
hosts: [{name: a, site: 1, roles: [switch]}, {name: b, site: 1, roles: [switch], weight: 3}, {name: c, roles: [reflector, rack]}]`)
	counts := make([]int, len(file.Hosts))
	for _, host := range placement {
		counts[host]++
	}
	if !slices.Equal(counts, []int{30, 90, 9}) {
		t.Errorf("hosts have %v nodes", counts)
	}
	addresses := []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("127.0.0.4")}
	if err := file.AssignEndpoints(layout, placement, addresses); err != nil || layout.Reflectors[1].Endpoint.String() != "127.0.0.4:5004" {
		t.Errorf("error %v, endpoint %v", err, layout.Reflectors[1].Endpoint)
	}
	file.Ports[1] = 5100
	if err := file.AssignEndpoints(layout, placement, addresses); err == nil || !strings.Contains(err.Error(), "hosts.yaml:1: ports: host b needs 182 ports") {
		t.Errorf("error is %v, expected too few ports", err)
	}
}

func TestInvalidHostsFileNamesLineAndKey(t *testing.T) {
	for text, expected := range map[string]string{
		"hosts: []":                             ":1: hosts: expected 1 to",
		"ports: [9, 8]":                         ":1: ports:",
		"hosts:\n- name: a\n- name: a":          ":3: hosts[1].name: a is listed twice",
		"hosts:\n- name: ../a":                  ":2: hosts[0].name:",
		"hosts:\n- {name: a, weight: 0}":        ":2: hosts[0].weight:",
		"hosts:\n- {name: a, roles: [link]}":    ":2: hosts[0].roles:",
		"hosts:\n- {name: a, address: 0.0.0.0}": ":2: hosts[0].address: 0.0.0.0 is not a unicast",
		"hosts:\n- {name: a, address: 127.0.0.2}\n- {name: b, address: 127.0.0.2}": ":3: hosts[1].address: 127.0.0.2 is already",
	} {
		file, err := Parse("hosts.yaml", []byte(text), 2)
		if err == nil {
			_, err = file.ResolveAddresses(t.Context())
		}
		if err == nil || !strings.Contains(err.Error(), "hosts.yaml"+expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}

func TestDriftIsInterpolated(t *testing.T) {
	record := &Record{
		Run:         history.Run{LoadStart: 10e9},
		ClockBefore: rendezvous.ClockEstimate{At: 0, Offset: time.Hour},
		ClockAfter:  &rendezvous.ClockEstimate{At: 100e9, Offset: time.Hour + 10*time.Millisecond},
	}
	if actual := convertElapsed(record, 40*time.Second).Sub(mergedLoadStart); actual != 40005*time.Millisecond {
		t.Errorf("40 s became %v", actual)
	}
}

func newTestMerger(t testing.TB) *merger {
	layout := buildLayout(t, "topology: {sites: 1, reflectors_per_site: 1, switches: 2, racks: 1}")
	file, err := Parse("hosts.yaml", []byte("hosts: [{name: a}, {name: b}]"), 1)
	if err != nil {
		t.Fatal(err)
	}
	// Host b has the second switch and the rack process.
	m := &merger{schedule: plan.Build(layout), file: file, placement: Placement{0, 0, 1, 1}, records: make([]*Record, 2)}
	m.mergeRuns()
	return m
}

func TestQueuedExchangesGiveNoDrift(t *testing.T) {
	for roundTrip, isExpected := range map[time.Duration]bool{time.Millisecond: true, 5 * time.Millisecond: true, 20 * time.Millisecond: false, 4 * time.Second: false} {
		record := Record{ClockBefore: rendezvous.ClockEstimate{RoundTrip: 2 * time.Millisecond}}
		err := record.SetClockAfter(rendezvous.ClockEstimate{At: 100e9, Offset: roundTrip / 2, RoundTrip: roundTrip})
		if drift, _ := record.getDrift(); (err == nil) != isExpected || (drift != 0) != isExpected {
			t.Errorf("a round trip of %v gives the drift %v and the error %v", roundTrip, drift, err)
		}
	}
}

func TestFaultSpansHostsAndClockError(t *testing.T) {
	const second = fabric.Instant(time.Second)
	m := newTestMerger(t)
	m.clockError = 10 * time.Millisecond
	for host, offset := range []fabric.Instant{second, 2 * second} {
		m.records[host] = &Record{Run: history.Run{Faults: []history.Fault{{StartedAt: offset, AppliedAt: offset, UndoneAt: 5 * offset, RestoredAt: 5 * offset}}}}
	}
	merged := m.mergeFault(&plan.Fault{Nodes: []topology.NodeID{1, 2}})
	actual := fmt.Sprint(merged.StartedAt.Sub(mergedLoadStart), merged.AppliedAt.Sub(mergedLoadStart), merged.UndoneAt.Sub(mergedLoadStart), merged.UndoMargin, merged.RestoredAt.Sub(mergedLoadStart))
	if expected := "980ms 2.0201s 5s 20ms 10.0201s"; actual != expected {
		t.Errorf("instants are %s, expected %s", actual, expected)
	}
}

func TestExternalFaultsAffectNodesAndLinks(t *testing.T) {
	for text, expected := range map[string]string{
		"action: cut_off, for: 2s":   "partition [172.17.0.2] [] true;link_blackhole [] [{1 172.17.0.1}] true;",
		"action: impair, loss: 0.01": "impair [172.17.0.2] [] false;impair [] [{1 172.17.0.1}] false;",
		"action: destroy":            "kill [172.17.0.2] [] false;link_blackhole [] [{1 172.17.0.1} {1 172.17.0.2}] false;",
	} {
		m, actual := newTestMerger(t), ""
		if err := m.addExternalFaults("faults.yaml", []byte("faults: [{hosts: [b], at: 1s, "+text+"}]")); err != nil {
			t.Fatal(err)
		}
		for _, fault := range m.run.Faults {
			slices.SortFunc(fault.Links, func(a, b history.Link) int { return int(a.Switch) - int(b.Switch) })
			actual += fmt.Sprintf("%s %v %v %t;", fault.Action, fault.Nodes, fault.Links, fault.UndoneAt != 0)
		}
		if actual != expected {
			t.Errorf("%s: got %s, expected %s", text, actual, expected)
		}
	}
}

func FuzzParseHostsAndFaults(f *testing.F) {
	f.Add("hosts: [{name: a, weight: 2, roles: [rack]}]")
	f.Add("faults: [{action: cut_off, site: 0, at: 1s, for: 1ms}]")
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := Parse("hosts.yaml", []byte(text), 2); err == nil && file.FindHost(file.Hosts[0].Name) != 0 {
			t.Error("the first host is not found")
		}
		m := newTestMerger(t)
		if m.addExternalFaults("faults.yaml", []byte(text)) == nil && slices.ContainsFunc(m.run.Faults, func(fault history.Fault) bool {
			return fault.StartedAt > fault.AppliedAt || fault.UndoneAt > fault.RestoredAt
		}) {
			t.Errorf("instants are out of order: %+v", m.run.Faults)
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	path, _, err := (&Record{Host: "a", Logs: []ReducedLog{{Size: 1, Data: []byte{7}}}}).WriteFile(f.TempDir())
	if err != nil {
		f.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := parseRecord(data); err == nil && slices.ContainsFunc(record.Logs, func(log ReducedLog) bool { return len(log.Data) != log.Size }) {
			t.Errorf("accepted %+v", record)
		}
	})
}
