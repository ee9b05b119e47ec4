package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
)

func TestFlowsAvoidSilentLinksUnlessAllAre(t *testing.T) {
	source := makeVM(1, true)
	f := newFixture(t, []config.VM{source})
	f.Links[1].IsMuted = true
	before, _ := f.sendFlows(source)
	f.RunFor(30 * time.Millisecond)
	f.Links[0].IsMuted, f.Links[2].IsMuted = true, true
	after, _ := f.sendFlows(source)
	for flow := range after {
		if after[flow] == 101 || before[flow] != 101 && after[flow] != before[flow] {
			t.Fatalf("flow %d moved from %v to %v, expected only those of 101 to move", flow, before[flow], after[flow])
		}
	}
	f.RunFor(30 * time.Millisecond)
	if unsteered, _ := f.sendFlows(source); !slices.Equal(unsteered, before) {
		t.Error("flows avoid a link although all are silent")
	}
	if len(f.Detections) > 0 {
		t.Errorf("got %+v, expected steering to be no detection", f.Detections)
	}
}
