package vrf

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func listRoutes(table *Table, filter api.RouteFilter, findFault FaultFinder) []api.Route {
	query := table.StartRouteQuery(filter)
	for isComplete := false; !isComplete; {
		isComplete = table.ContinueRouteQuery(query, findFault)
	}
	return query.ListRoutes()
}

func findNoFault(*api.Route) api.RouteFault { return "" }

// newPrefixTable returns network 1 with slotCount full declarations of nested prefixes of both families, and network 2 without any.
func newPrefixTable(slotCount int) *Table {
	table, random := &Table{}, rand.New(rand.NewPCG(1, 2))
	for id, name := range map[NetworkID]string{1: "red", 2: "blue"} {
		table.Merge(&Record{Key: GetNetworkKey(id), Sequence: 1, Value: &Network{Name: name, VNI: fabric.VNI(9000 + id)}})
		table.Merge(&Record{Key: GetSubnetKey(id, fabric.VNI(100*id)), Sequence: 1, Value: &Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix("10.0.0.1/24")}}})
	}
	for slot := range slotCount {
		declaration := &Declaration{VM: fabric.Key{VNI: 100, MAC: fabric.MAC(slot + 1)}}
		for range MaxPrefixesPerSlot / 2 {
			address := fabric.IPv4(random.Uint32()).Addr()
			bytes := address.As4()
			ipv6 := netip.AddrFrom16([16]byte{0xfd, bytes[0], bytes[1], 7: bytes[2], 15: bytes[3]})
			declaration.Prefixes = append(declaration.Prefixes, netip.PrefixFrom(address, 12+random.IntN(21)).Masked(), netip.PrefixFrom(ipv6, 20+random.IntN(109)).Masked())
		}
		table.Merge(&Record{Key: GetDeclarationKey(1, slot), Sequence: 1, Value: declaration})
	}
	return table
}

func TestStepsOfRouteQueryAreBoundedAndListEveryRouteInOrder(t *testing.T) {
	table := newPrefixTable(1024)
	query, visitCount := table.StartRouteQuery(api.RouteFilter{NetworkFilter: api.NetworkFilter{Network: "red"}}), 0
	for isComplete := false; !isComplete; visitCount = 0 {
		isComplete = table.ContinueRouteQuery(query, func(*api.Route) api.RouteFault {
			visitCount++
			return ""
		})
		if visitCount > 2*queryBudget {
			t.Fatalf("a step has visited %d routes, expected about %d", visitCount, queryBudget)
		}
	}
	var expected []api.Route
	for prefix, records := range table.getRoutes(1).AllSorted() {
		expected = append(expected, table.describePrefix(1, prefix, records)...)
	}
	if actual := query.ListRoutes(); !slices.Equal(actual, expected) || len(expected) < 8*queryBudget {
		t.Errorf("the query has %d routes, expected the %d of the tree in its order", len(actual), len(expected))
	}
	if actual := listRoutes(table, api.RouteFilter{NetworkFilter: api.NetworkFilter{Network: "red", Limit: 5000}}, findNoFault); !slices.Equal(actual, expected[:5000]) {
		t.Errorf("the limited query has %d routes, expected the first 5000", len(actual))
	}
}

func TestPrefixChangesOnlyTheVersionOfItsNetwork(t *testing.T) {
	table := newPrefixTable(1)
	red, blue := table.GetVersion(1), table.GetVersion(2)
	table.Merge(&Record{Key: GetDeclarationKey(1, 0), Sequence: 2})
	if table.GetVersion(1) == red || table.GetVersion(2) != blue {
		t.Errorf("the versions have gone from %d and %d to %d and %d, expected a change of the first only", red, blue, table.GetVersion(1), table.GetVersion(2))
	}
}

// BenchmarkLongestRouteQueryStep filters the most prefixes of one rack, of which no tree exists yet.
func BenchmarkLongestRouteQueryStep(b *testing.B) {
	var longest time.Duration
	for b.Loop() {
		table := newPrefixTable(MaxRackSlots)
		query := table.StartRouteQuery(api.RouteFilter{MAC: 1})
		for isComplete := false; !isComplete; {
			startedAt := time.Now()
			isComplete = table.ContinueRouteQuery(query, findNoFault)
			longest = max(longest, time.Since(startedAt))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "step-ms")
}
