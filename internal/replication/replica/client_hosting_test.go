package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

func TestHostingVersionFollowsOnlyTheListedRacks(t *testing.T) {
	var h hostingRacks
	for index, step := range []struct {
		isAdded  bool
		bit      feedMask
		rack     fabric.RackID
		expected []fabric.RackID
	}{
		{true, 1, 7, []fabric.RackID{7}},
		{true, 2, 7, []fabric.RackID{7}},
		{true, 1, 5, []fabric.RackID{5, 7}},
		{false, 1, 7, []fabric.RackID{5, 7}},
		{false, 2, 7, []fabric.RackID{5}},
		{false, 2, 7, []fabric.RackID{5}},
		{false, 1, 6, []fabric.RackID{5}},
		{true, 1, 7, []fabric.RackID{5, 7}},
	} {
		previous, previousVersion := h.appendListed(nil), h.version
		if step.isAdded {
			h.add(step.bit, step.rack)
		} else {
			h.remove(step.bit, []fabric.RackID{step.rack})
		}
		if actual := h.appendListed(nil); !slices.Equal(actual, step.expected) || slices.Equal(actual, previous) != (h.version == previousVersion) {
			t.Fatalf("step %d gives %v and the version %d after %d, expected %v", index, actual, h.version, previousVersion, step.expected)
		}
	}
}

func TestOnlyACompleteReflectorRemovesHostingRacks(t *testing.T) {
	for _, message := range []wire.HostingRacks{{Racks: []fabric.RackID{5}, Last: fabric.MaxRackID}, {Racks: []fabric.RackID{7}, IsVacated: true}} {
		for isComplete, expected := range map[bool][]fabric.RackID{false: {5, 7}, true: {5}} {
			imported := &Import{isComplete: true}
			imported.Segment = table.NewSegment(testVNI)
			client := &Client{config: ClientConfig{Partial: passivePartialHost{}, Policy: wire.LookupPolicy{Threshold: 1, IsOnDemand: true}}, host: singleImportHost{imported: imported}}
			feed := client.AddFeed(testStart, 1)
			feed.receiveHostingRacks(testStart, &wire.HostingRacks{VNI: testVNI, Racks: []fabric.RackID{5, 7}, Last: fabric.MaxRackID})
			feed.readiness.IsComplete, message.VNI = isComplete, testVNI
			feed.receiveHostingRacks(testStart, &message)
			if actual := imported.partial.hosting.appendListed(nil); !slices.Equal(actual, expected) {
				t.Errorf("with IsComplete %t, %+v leaves the racks %v, expected %v", isComplete, message, actual, expected)
			}
		}
	}
}
