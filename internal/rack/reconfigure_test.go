package rack

import (
	"testing"

	"bilvane.example/evpn/internal/config"
)

func TestRackWithPortIsNotRemoved(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Port: &recordingPort{}}))
	if err := f.host.Reconfigure(f.Now, config.RackHost{}); err == nil || len(f.host.GetLinks()) == 0 {
		t.Fatalf("the rack was removed (error: %v)", err)
	}
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.requireNoError(f.host.Reconfigure(f.Now, config.RackHost{}))
	for _, link := range f.Links {
		if link.Session.IsUp() {
			t.Errorf("switch %v was not told that its link is removed", link.RouterID)
		}
	}
}
