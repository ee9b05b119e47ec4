package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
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
