package edge

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/edge/paths"
)

func TestMassRemovalWaits(t *testing.T) {
	others := make([]fabric.RouterID, paths.MassRemovalCount)
	for index := range others {
		others[index] = remoteSwitch.RouterID + 100 + fabric.RouterID(index)
	}
	all := append([]fabric.RouterID{remoteSwitch.RouterID}, others...)
	for name, test := range map[string]struct {
		changes             []wire.Reachability
		isReachableExpected bool
	}{
		"removal within the limit": {[]wire.Reachability{{Removed: all[:paths.MassRemovalCount]}}, false},
		"mass removal":             {[]wire.Reachability{{Removed: all}}, true},
		"half of them return":      {[]wire.Reachability{{Removed: all}, {Added: others[:paths.MassRemovalCount/2]}}, true},
		"the others return":        {[]wire.Reachability{{Removed: all}, {Added: others}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConvergedFixture(t)
			f.send(&wire.Reachability{Added: others})
			for _, change := range test.changes {
				f.reflector.Send(&change)
			}
			f.RunFor(settleTime)
			r := f.edge.paths.FindRemote(remoteSwitch.RouterID)
			if r.IsReachable() != test.isReachableExpected {
				t.Errorf("isReachable is %t before massRemovalDelay, expected %t", r.IsReachable(), test.isReachableExpected)
			}
			if f.RunFor(paths.MassRemovalDelay - settleTime/2); r.IsReachable() {
				t.Error("isReachable is true after massRemovalDelay")
			}
		})
	}
}
