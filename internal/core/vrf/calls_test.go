package vrf

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func newSubnetCall(network string, vni fabric.VNI, gateway string) Call {
	return Call{Operation: AddSubnet, Network: network, VNI: vni, Subnet: Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix(gateway)}}}
}

// planCall returns the records of call at the fabric time at, which is also the ID of a new network.
func planCall(t *testing.T, table *Table, at fabric.Timestamp, call Call) []*Record {
	t.Helper()
	record, err := table.PlanCall(at, &call, func() uint64 { return uint64(at) })
	if err != nil {
		t.Fatalf("%+v: %v", call, err)
	}
	return table.AddConsequences(record)
}

func mergeRecords(table *Table, records ...*Record) *Table {
	for _, record := range records {
		table.Merge(record)
	}
	return table
}

// newCalledTable has the network blue, with the subnet 101, and red.
func newCalledTable(t *testing.T) *Table {
	table := &Table{}
	for index, call := range []Call{{Operation: CreateNetwork, Network: "blue", VNI: 9001}, {Operation: CreateNetwork, Network: "red", VNI: 9002}, newSubnetCall("blue", 101, "10.0.1.1/24")} {
		mergeRecords(table, planCall(t, table, fabric.Timestamp(1+index), call)...)
	}
	return table
}

func TestRollbackLeavesNoTrace(t *testing.T) {
	table, expected := newCalledTable(t), newCalledTable(t)
	trial := table.BeginTrial()
	for index, call := range []Call{
		newSubnetCall("blue", 101, "10.0.9.1/24"), {Operation: DeleteNetwork, Network: "blue"}, {Operation: CreateNetwork, Network: "green", VNI: 9001}, newSubnetCall("green", 101, "10.0.2.1/24"),
	} {
		trial.Merge(planCall(t, table, fabric.Timestamp(10+index), call))
		table.FindSubnet(101)
	}
	trial.Rollback()
	describe := func(table *Table) []any {
		return []any{table.GetDigests(), slices.Collect(table.All()), table.GetStatus(), table.FindSubnet(101), len(table.networks), table.DescribeNetworks(api.NetworkFilter{})}
	}
	if !reflect.DeepEqual(describe(table), describe(expected)) {
		t.Errorf("the table is %+v after the rollback, expected %+v", describe(table), describe(expected))
	}
	var empty Table
	trial = empty.BeginTrial()
	trial.Merge(slices.Collect(table.All()))
	if trial.Rollback(); !empty.IsEmpty() {
		t.Error("an empty table is not empty after a rollback")
	}
}

func TestEndOfOverlapRaisesVersionOfOtherSubnet(t *testing.T) {
	for _, call := range []Call{{Operation: RemoveSubnet, Network: "blue", VNI: 102}, newSubnetCall("blue", 102, "10.0.2.1/24")} {
		rival := newSubnetCall("blue", 102, "10.0.1.1/24")
		table := mergeRecords(newCalledTable(t), &Record{Key: GetSubnetKey(1, 102), Sequence: 4, Value: &rival.Subnet})
		known := table.GetSubnetState(101)
		if state := mergeRecords(table, planCall(t, table, 5, call)...).GetSubnetState(101); known.Subnet != nil || state.Subnet == nil || !state.Replaces(&known) {
			t.Errorf("after %+v the state is %+v, expected a routed one that replaces %+v", call, state, known)
		}
	}
}

func TestMergeNeverLowersSubnetVersion(t *testing.T) {
	left, right := newCalledTable(t), newCalledTable(t)
	mergeRecords(left, planCall(t, left, 10, Call{Operation: RemoveSubnet, Network: "blue", VNI: 101})...)
	mergeRecords(left, planCall(t, left, 11, newSubnetCall("red", 101, "10.0.1.1/24"))...)
	known := mergeRecords(right, planCall(t, right, 20, Call{Operation: DeleteNetwork, Network: "blue"})...).GetSubnetState(101)
	if state := mergeRecords(right, slices.Collect(left.All())...).GetSubnetState(101); state.Version < known.Version {
		t.Errorf("the merge has lowered the version from %d to %d", known.Version, state.Version)
	}
}

func TestCallIsValidatedWithoutTable(t *testing.T) {
	for _, test := range []struct {
		call    Call
		isValid bool
	}{
		{newSubnetCall("blue", 101, "10.0.1.1/24"), true}, {Call{Operation: DeleteNetwork, Network: "blue"}, true},
		{newSubnetCall("blue", 0, "10.0.1.1/24"), false}, {newSubnetCall("", 101, "10.0.1.1/24"), false}, {Call{Operation: CreateNetwork, Network: "blue"}, false},
	} {
		if err := test.call.Validate(); (err == nil) != test.isValid {
			t.Errorf("Validate of %+v returned %v", test, err)
		}
	}
}

func TestConflictFilterFindsNetworksBeyondTheLimit(t *testing.T) {
	table := mergeRecords(newCalledTable(t), &Record{Key: GetNetworkKey(9), Sequence: 1, Value: &Network{Name: "yellow", VNI: 9002}})
	for filter, expected := range map[api.NetworkFilter][]string{
		{HasConflict: true, Limit: 1}: {"red"}, {HasConflict: true, VNI: 9002}: {"red", "yellow"}, {HasConflict: true, Network: "blue"}: nil,
	} {
		var names []string
		for _, network := range table.DescribeNetworks(filter) {
			names = append(names, network.Name)
		}
		if !slices.Equal(names, expected) {
			t.Errorf("%+v selects %v, expected %v", filter, names, expected)
		}
	}
}
