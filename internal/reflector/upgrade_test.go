package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/wire"
)

func TestOutdatedReflectorIsRefusedUntilItsUpgrade(t *testing.T) {
	f := newFixture(t)
	f.OutdatedPeer = meshPeer.Address
	isReported := func() bool {
		return slices.Contains(f.reflector.GetStatus(f.Now).Reasons, node.Reason{Kind: node.ReasonPeerOutdated, Peer: meshPeer.RouterID})
	}
	outdated, record := f.Connect(meshPeer, wire.RoleReflector), newAddress(1, 1, 1, 1)
	if f.send(f.first, newUpdate(record), &wire.Barrier{ID: 1}); outdated.IsClosed || isReported() {
		t.Fatal("an address without a revision has ended the session")
	}
	record.Revision = f.GetFabricTime()
	f.send(f.first, newUpdate(record), &wire.Barrier{ID: 2})
	if f.RunFor(time.Second); !outdated.IsClosed || !isReported() {
		t.Fatalf("after a revision, closed is %t and reported is %t, expected both", outdated.IsClosed, isReported())
	}
	if f.Connect(meshPeer, wire.RoleReflector).IsEstablished() {
		t.Fatal("the outdated reflector has a new session")
	}
	f.OutdatedPeer = fabric.Endpoint{}
	if f.RunFor(time.Second); !f.Connect(meshPeer, wire.RoleReflector).IsEstablished() || isReported() {
		t.Error("the upgraded reflector is still refused")
	}
}
