package reflector

import (
	"net/netip"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
)

func TestAllowDoesNotAdmitRemovedSwitch(t *testing.T) {
	f := newFixture(t)
	settings := f.reflector.config
	settings.Allow = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	settings.Switches = []config.Client{{Peer: firstSwitch, Racks: []fabric.RackID{1}}}
	if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	if !f.second.IsClosed {
		t.Error("the removed switch kept its session")
	}
	if p := f.Connect(secondSwitch, wire.RoleSwitch); !p.IsClosed || f.first.IsClosed {
		t.Errorf("closed: removed switch %t, configured switch %t", p.IsClosed, f.first.IsClosed)
	}
}

func TestIdleConnectionsDoNotLockOutSwitch(t *testing.T) {
	f := newFixture(t)
	for range maxHandshakeCount + 100 {
		f.reflector.HandleConnect(f.Now, f.Dial(secondSwitch.Address), secondSwitch.Address)
	}
	if p := f.Connect(firstSwitch, wire.RoleSwitch); p.IsClosed || !p.IsEstablished() || f.second.IsClosed {
		t.Errorf("closed: restarted switch %t, established switch %t", p.IsClosed, f.second.IsClosed)
	}
	pending := slices.DeleteFunc(slices.Clone(f.reflector.connections), func(p *peer) bool { return p.isClosed || p.IsEstablished() })
	if len(pending) > maxHandshakeCount {
		t.Errorf("%d connections are in their handshake, expected at most %d", len(pending), maxHandshakeCount)
	}
}
