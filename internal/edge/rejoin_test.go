package edge

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/peering/peeringtest"
	"bilvane.example/evpn/internal/wire"
)

func TestJoinAwaitsAnotherSideButNoReflectorThatHasJustCaughtUp(t *testing.T) {
	for _, step := range []struct {
		name                                     string
		wasCatchingUp, isComplete, isJoinAwaited bool
	}{
		{"caught up from a complete table", true, true, false},
		{"caught up without one", true, false, true},
		{"served before the session", false, true, true},
	} {
		f, identity := newFixture(t), peeringtest.NewIdentity(6)
		f.edge.feeds = append(f.edge.feeds, &feed{Peer: identity, edge: f.edge, index: 1, bit: 2})
		f.RunFor(settleTime)
		second, status := f.Connect(identity, wire.RoleReflector), wire.Status{Component: []fabric.RouterID{identity.RouterID}}
		if step.wasCatchingUp {
			second.Send(&status)
			f.RunFor(settleTime)
		}
		status.IsServing, status.IsComplete = true, step.isComplete
		second.Send(&status)
		f.RunFor(settleTime)

		f.send(&wire.RackSegments{VNIs: []fabric.VNI{testVNI + 1}})
		if isJoinAwaited := f.edge.addresses.segments.Get(testVNI+1).staged != nil; isJoinAwaited != step.isJoinAwaited {
			t.Errorf("%s: the join waits for the silent reflector: %v, expected %v", step.name, isJoinAwaited, step.isJoinAwaited)
		}
	}
}
