package vrf

import (
	"net/netip"
	"slices"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func TestRoutesOfIPSkipFaultsAndFilterPrecedesLimit(t *testing.T) {
	var table Table
	table.Merge(&Record{Key: GetNetworkKey(1), Sequence: 1, Value: &Network{Name: "blue", VNI: 5001}})
	table.Merge(&Record{Key: GetSubnetKey(1, 101), Sequence: 1, Value: newSubnet("10.0.1.1/24")})
	for index, prefix := range []string{"203.0.113.9/32", "203.0.113.0/28", "203.0.113.0/24"} {
		declaration := &Declaration{VM: fabric.Key{VNI: 101, MAC: 2<<40 | fabric.MAC(index)}, Prefixes: []netip.Prefix{netip.MustParsePrefix(prefix)}}
		table.Merge(&Record{Key: GetDeclarationKey(fabric.RackID(1+index), 0), Sequence: 1, Value: declaration})
	}
	byIP := api.RouteFilter{IP: netip.MustParseAddr("203.0.113.9")}
	for _, test := range []struct {
		filter api.RouteFilter
		// faults is indexed by the rack ID.
		faults   [4]api.RouteFault
		expected []fabric.RackID
	}{
		{byIP, [4]api.RouteFault{}, []fabric.RackID{1}},
		{byIP, [4]api.RouteFault{1: api.RouteVMAbsent, 2: api.RouteRackUnreachable}, []fabric.RackID{3}},
		{byIP, [4]api.RouteFault{1: api.RouteVMAbsent, 2: api.RouteRackUnreachable, 3: api.RouteRackUnreachable}, []fabric.RackID{2}},
		{byIP, [4]api.RouteFault{1: api.RouteVMAbsent, 2: api.RouteVMAbsent, 3: api.RouteVMAbsent}, nil},
		{api.RouteFilter{NetworkFilter: api.NetworkFilter{Limit: 1}, Rack: 1}, [4]api.RouteFault{}, []fabric.RackID{1}},
	} {
		var racks []fabric.RackID
		for _, route := range listRoutes(&table, test.filter, func(route *api.Route) api.RouteFault { return test.faults[route.Rack] }) {
			racks = append(racks, route.Rack)
		}
		if !slices.Equal(racks, test.expected) {
			t.Errorf("%+v with the faults %q selects the racks %v, expected %v", test.filter, test.faults, racks, test.expected)
		}
	}
}

func TestDescriptionIsSharedUntilTheNextChange(t *testing.T) {
	table := newNetworkTable()
	for subnetCount := 1; subnetCount <= 2; subnetCount++ {
		gateway := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(subnetCount), 1}), 24)
		table.Merge(&Record{Key: GetSubnetKey(1, fabric.VNI(subnetCount)), Sequence: 1, Value: &Subnet{Gateways: []netip.Prefix{gateway}}})
		if first, second := table.DescribeNetwork(1).Subnets, table.DescribeNetwork(1).Subnets; len(first) != subnetCount || &first[0] != &second[0] {
			t.Errorf("got %+v and %+v, expected one slice of %d subnets", first, second, subnetCount)
		}
	}
}
