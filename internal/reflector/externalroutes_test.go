package reflector

import (
	"net/netip"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

func newExternalRoute(gateway fabric.RouterID, slot int) *vrf.Record {
	prefix := netip.PrefixFrom(fabric.IPv4(0xc6330000+slot).Addr(), 32)
	return &vrf.Record{
		Key: vrf.Key{Kind: vrf.KindExternalRoute, Owner: uint64(gateway), Index: uint32(slot)}, Sequence: 1,
		Value: &vrf.ExternalRoute{VNI: 5001, Prefix: prefix, VTEP: 0xc0000214, RouterMAC: 2},
	}
}

func TestRoutesOfFormerGatewayAreWithdrawn(t *testing.T) {
	const routeCount = 3 * orphanBudget
	for name, test := range map[string]struct {
		gateway       fabric.RouterID
		isRetired     bool
		expectedCount int
	}{
		"this reflector":                        {gateway: self.RouterID},
		"retired":                               {gateway: meshPeer.RouterID, isRetired: true},
		"absent":                                {gateway: meshPeer.RouterID, expectedCount: routeCount},
		"unknown, while the mesh is incomplete": {gateway: meshPeer.RouterID + 100, expectedCount: routeCount},
	} {
		f := newFixture(t)
		for slot := range routeCount {
			f.reflector.networks.applyRecord(newExternalRoute(test.gateway, slot))
		}
		if settings := f.reflector.config; test.isRetired {
			settings.Mesh = nil
			if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
				t.Fatal(err)
			}
		}
		f.RunFor(time.Second)
		if count := f.reflector.GetNetworks().GetStatus().ExternalRoutes; count != test.expectedCount {
			t.Errorf("%s: %d routes are live, expected %d", name, count, test.expectedCount)
		}
	}
}
