package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

func TestCatchUpWaitsForSourceThatFailedDuringItsPull(t *testing.T) {
	f := newStartingFixture()
	source := f.Connect(meshPeer, wire.RoleReflector)
	f.send(source, &wire.Status{IsServing: true, HasUploads: true, Component: []fabric.RouterID{meshPeer.RouterID}})
	f.connectSwitch(firstSwitch, 1)
	f.connectSwitch(secondSwitch, 2)
	f.send(source, &wire.Addresses{IsBulk: true, Records: []fabric.Address{newAddress(1, 1, 3, 1)}})
	source.Close(nil)
	f.reflector.HandleDisconnect(f.Now, f.reflector.mesh[0].Connection)

	if f.RunFor(sourceGrace - time.Second); f.reflector.GetStatus(f.Now).IsServing {
		t.Fatal("the reflector serves a part of its source's table")
	}
	if f.RunFor(2 * time.Second); !f.reflector.GetStatus(f.Now).IsServing {
		t.Fatalf("the reflector still waits, %v after its source failed", sourceGrace+time.Second)
	}
}

func TestJointStartPullsAgainOnlyAfterServing(t *testing.T) {
	f := newStartingFixture()
	source := f.Connect(meshPeer, wire.RoleReflector)
	f.connectSwitch(firstSwitch, 1)
	f.connectSwitch(secondSwitch, 2)
	f.send(source, &wire.Status{HasUploads: true, Component: []fabric.RouterID{meshPeer.RouterID}})
	f.send(source, &wire.Status{IsServing: true, HasUploads: true, Component: []fabric.RouterID{meshPeer.RouterID}})
	if f.RunFor(2 * time.Second); f.reflector.GetStatus(f.Now).IsServing {
		t.Fatal("the reflector serves before its first pull has ended")
	}
	f.send(source, &wire.Signal{Kind: wire.SyncComplete})
	if f.RunFor(100 * time.Millisecond); !f.reflector.GetStatus(f.Now).IsServing || f.getCounters().Resyncs != 2 {
		t.Fatalf("status is %+v, expected a serving reflector in its second pull", f.reflector.GetStatus(f.Now))
	}
}
