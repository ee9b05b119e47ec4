package edge

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

func TestMassRemovalWaits(t *testing.T) {
	others := make([]fabric.RouterID, massRemovalCount)
	for index := range others {
		others[index] = remoteSwitch.RouterID + 100 + fabric.RouterID(index)
	}
	all := append([]fabric.RouterID{remoteSwitch.RouterID}, others...)
	for name, test := range map[string]struct {
		changes             []wire.Reachability
		isReachableExpected bool
	}{
		"removal within the limit": {[]wire.Reachability{{Removed: all[:massRemovalCount]}}, false},
		"mass removal":             {[]wire.Reachability{{Removed: all}}, true},
		"half of them return":      {[]wire.Reachability{{Removed: all}, {Added: others[:massRemovalCount/2]}}, true},
		"the others return":        {[]wire.Reachability{{Removed: all}, {Added: others}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConvergedFixture(t)
			f.send(&wire.Reachability{Added: others})
			for _, change := range test.changes {
				f.reflector.Send(&change)
			}
			f.RunFor(settleTime)
			r := f.edge.topology.remotes.Get(remoteSwitch.RouterID)
			if r.isReachable != test.isReachableExpected {
				t.Errorf("isReachable is %t before massRemovalDelay, expected %t", r.isReachable, test.isReachableExpected)
			}
			if f.RunFor(massRemovalDelay - settleTime/2); r.isReachable {
				t.Error("isReachable is true after massRemovalDelay")
			}
		})
	}
}
