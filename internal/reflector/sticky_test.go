package reflector

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestRouteDoesNotReplaceStickyAddress(t *testing.T) {
	f := newFixture(t)
	sticky, claim, other := newAddress(100, 1, 9, 1), newAddress(100, 1, 1, 2), newAddress(100, 2, 1, 2)
	sticky.Mobility = fabric.StickyMobility
	f.send(f.Connect(meshPeer, wire.RoleReflector), &wire.Status{IsServing: true}, newUpdate(sticky))
	deletion := claim
	deletion.Withdraw(1, false)
	for _, route := range []fabric.Address{claim, deletion} {
		f.send(f.first, newUpdate(route, other))
		for _, expected := range []fabric.Address{sticky, other} {
			if actual, _ := f.reflector.GetAddress(expected.Key); actual.Address != expected {
				t.Errorf("after the route %+v the reflector has %+v, expected %+v", route, actual.Address, expected)
			}
		}
	}
}
