package vrf

import (
	"errors"
	"testing"
)

func TestNameNeverSelectsAnotherNetwork(t *testing.T) {
	const blue, impostor, deleted NetworkID = 0xa, 0xb, 0xc
	var table Table
	table.Merge(&Record{Key: GetNetworkKey(blue), Sequence: 1, Value: &Network{Name: "blue", VNI: 1}})
	table.Merge(&Record{Key: GetNetworkKey(deleted), Sequence: 1})
	for _, id := range []NetworkID{blue, deleted} {
		if _, err := table.PlanNetwork(1, &Network{Name: id.String(), VNI: 2}, nil); !errors.Is(err, ErrConflict) {
			t.Errorf("PlanNetwork with the name %v returned %v, expected a conflict", id, err)
		}
	}
	// A store of 0.4 may have such a name.
	table.Merge(&Record{Key: GetNetworkKey(impostor), Sequence: 1, Value: &Network{Name: blue.String(), VNI: 2}})
	if id, err := table.FindNetwork(blue.String()); !errors.Is(err, ErrConflict) {
		t.Errorf("FindNetwork of an ambiguous name returned %v, %v, expected a conflict", id, err)
	}
	nextID := NetworkID(0xd)
	table.Merge(&Record{Key: GetNetworkKey(1), Sequence: 1, Value: &Network{Name: nextID.String(), VNI: 3}})
	record, err := table.PlanNetwork(1, &Network{Name: "red", VNI: 4}, func() uint64 { nextID++; return uint64(nextID - 1) })
	if err != nil || record.Owner != 0xe {
		t.Errorf("PlanNetwork returned %+v, %v, expected the first ID that is no name", record, err)
	}
}
