package vrf

import (
	"reflect"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func newDefinition(id NetworkID, name string, l3VNI, vni fabric.VNI, gateway string) Definition {
	call := newSubnetCall(name, vni, gateway)
	return Definition{&Record{Key: GetNetworkKey(id), Sequence: 50, Value: &Network{Name: name, VNI: l3VNI}}, &Record{Key: GetSubnetKey(id, vni), Sequence: 51, Value: &call.Subnet}}
}

func TestRackRecoversOnlyWhatHarmsNoOtherSubnet(t *testing.T) {
	for name, test := range map[string]struct {
		definition    Definition
		expectedCount int
	}{
		"lost network":            {newDefinition(7, "green", 9007, 107, "10.0.1.1/24"), 2},
		"lost subnet":             {newDefinition(1, "renamed", 9009, 102, "10.0.2.1/24"), 1},
		"later settings":          {newDefinition(1, "blue", 9001, 101, "10.0.9.1/24"), 1},
		"removed subnet":          {newDefinition(1, "blue", 9001, 103, "10.0.3.1/24"), 0},
		"name of another":         {newDefinition(7, "red", 9007, 107, "10.0.1.1/24"), 0},
		"ID of another as name":   {newDefinition(7, NetworkID(2).String(), 9007, 107, "10.0.1.1/24"), 0},
		"L3 VNI in use":           {newDefinition(7, "green", 101, 107, "10.0.1.1/24"), 0},
		"subnet of another":       {newDefinition(2, "red", 9002, 101, "10.0.1.1/24"), 0},
		"own L3 VNI as subnet":    {newDefinition(1, "blue", 9009, 9001, "10.0.2.1/24"), 0},
		"overlap with own subnet": {newDefinition(1, "blue", 9001, 102, "10.0.1.2/24"), 0},
	} {
		table := mergeRecords(newCalledTable(t), &Record{Key: GetSubnetKey(1, 103), Sequence: 51})
		if records := table.ListRecoverable(test.definition); len(records) != test.expectedCount {
			t.Errorf("%s: %d records are recoverable, expected %d", name, len(records), test.expectedCount)
		}
	}
}

func TestDefinitionsRoundTrip(t *testing.T) {
	definition := newDefinition(7, "green", 9007, 107, "10.0.1.1/24")
	entries := []LinkEntry{definition, DefinitionRequest{VNI: 107}}
	if decoded, err := DecodeLinkEntries(EncodeLinkEntries(entries)[0]); !reflect.DeepEqual(decoded, entries) {
		t.Errorf("the entries were decoded as %+v, with %v", decoded, err)
	}
	other := newDefinition(8, "red", 9008, 108, "10.0.1.1/24")
	for _, invalid := range []Definition{{definition.Network, other.Subnet}, {definition.Subnet, definition.Network}, {definition.Network, &Record{Key: definition.Subnet.Key, Sequence: 1}}} {
		if _, err := DecodeLinkEntries(EncodeLinkEntries([]LinkEntry{invalid})[0]); err == nil {
			t.Errorf("the definition with %+v and %+v was decoded", invalid.Network, invalid.Subnet)
		}
	}
}

func TestDeletionOfFormerNetworkHidesNoLostSubnet(t *testing.T) {
	const former, present, next, vni = 1, 2, 3, 100
	for name, testCase := range map[string]struct {
		version   fabric.Sequence
		tombstone *Record
	}{
		"the rack has had the deletion":      {9, nil},
		"the rack has missed the deletion":   {6, nil},
		"the subnet is revoked":              {9, &Record{Key: GetSubnetKey(present, vni), Sequence: 6}},
		"a later network has had the subnet": {6, &Record{Key: GetSubnetKey(next, vni), Sequence: 8}},
	} {
		var table Table
		table.Merge(&Record{Key: GetSubnetKey(former, vni), Sequence: 5})
		table.Merge(&Record{Key: GetNetworkKey(former), Sequence: 9})
		if testCase.tombstone != nil {
			table.Merge(testCase.tombstone)
		}
		if isLost := table.LacksSubnet(&SubnetState{VNI: vni, Version: testCase.version, Network: present, Subnet: &Subnet{}}); isLost != (testCase.tombstone == nil) {
			t.Errorf("%s: LacksSubnet is %t", name, isLost)
		}
	}
}
