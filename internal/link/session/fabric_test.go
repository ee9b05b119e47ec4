package session

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestOpenOfAnotherFabricIsRefused(t *testing.T) {
	for _, testCase := range []struct {
		local, remote fabric.Name
		isRefused     bool
	}{{"production", "staging", true}, {"production", "production", false}, {"production", "", false}, {"", "staging", false}} {
		end := &endpoint{}
		end.session = New(Config{ASN: 65000, RouterID: 2, IsPassive: true, Capability: wire.Capability{Fabric: testCase.local}}, end, 1, start)
		err := end.session.Receive(start, encodeOpen(func(open *bgp.Open) {
			open.Unknown[0] = (&wire.Capability{Version: wire.Version, Role: wire.RoleSwitch, Fabric: testCase.remote}).Encode()
		}), end)
		if (err != nil) != testCase.isRefused {
			t.Errorf("%+v: error is %v", testCase, err)
		} else if testCase.isRefused {
			requireNotification(t, end, bgp.ErrorBadPeerAS)
		}
	}
}
