package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
)

func TestRecoveringReflectorKeepsNoFailedSwitchReachable(t *testing.T) {
	for name, test := range map[string]struct {
		isServing, isReachable bool
		age                    time.Duration
	}{
		"serving":             {true, true, time.Second},
		"recovering":          {false, false, time.Second},
		"recovering for long": {false, true, maxRecoveryProbation},
	} {
		f := newFixtureWithMesh([]config.Peer{meshPeer})
		other := f.Connect(meshPeer, wire.RoleReflector)
		f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
		f.send(other, &wire.Status{IsServing: test.isServing},
			&wire.Adjacency{Reflector: meshPeer.RouterID, Sequence: 1, Reflectors: []fabric.RouterID{self.RouterID}, Switches: []fabric.RouterID{secondSwitch.RouterID}})
		f.RunFor(test.age)
		f.Disconnect(f.second)
		f.RunFor(100 * time.Millisecond)
		if isReachable := fabric.ContainsSorted(f.reflector.topology.Reachable, secondSwitch.RouterID); !f.isServing() || isReachable != test.isReachable {
			t.Errorf("%s: the switch is reachable: %t, expected %t; this reflector serves: %t", name, isReachable, test.isReachable, f.isServing())
		}
	}
}
