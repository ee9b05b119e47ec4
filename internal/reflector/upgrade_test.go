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

func TestRevisionsAreForbiddenBesideOutdatedRack(t *testing.T) {
	f, isForbidden := newFixture(t), false
	f.first.OnMessage = func(message wire.Message) {
		if signal, isSignal := message.(*wire.Signal); isSignal {
			signal.UpdateForbidden(&isForbidden)
		}
	}
	expectForbidden := func(state string, expected bool) {
		t.Helper()
		if f.RunFor(time.Second); isForbidden != expected {
			t.Fatalf("%s: forbidden is %t, expected %t", state, isForbidden, expected)
		}
	}
	f.Disconnect(f.second)
	f.OutdatedPeer = secondSwitch.Address
	outdated := f.connectSwitch(secondSwitch, 2)
	expectForbidden("rack 2 has only an outdated switch", true)
	f.Disconnect(outdated)
	expectForbidden("that switch is down", false)

	mesh := f.Connect(meshPeer, wire.RoleReflector)
	f.send(mesh, &wire.Signal{Kind: wire.RevisionsForbidden})
	expectForbidden("another reflector forbids them", true)
	f.send(mesh, &wire.Signal{Kind: wire.RevisionsPermitted})
	expectForbidden("that reflector permits them", false)

	record := newAddress(1, 1, 1, 1)
	record.Revision = f.GetFabricTime()
	f.send(f.first, newUpdate(record))
	f.connectSwitch(secondSwitch, 2)
	expectForbidden("the outdated switch returns after the first revision", false)
}

func TestRackWithoutOutdatedLinkPermitsRevisions(t *testing.T) {
	for _, test := range []struct {
		state                          fabric.LinkState
		hasUpgradedSwitch, isForbidden bool
	}{{fabric.LinkDown, true, false}, {fabric.LinkStandby, true, true}, {fabric.LinkUp, true, true}, {fabric.LinkDown, false, true}} {
		f := newFixture(t)
		settings := f.reflector.config
		settings.Switches = slices.Clone(settings.Switches)
		settings.Switches[1].Racks = []fabric.RackID{1, 2}
		if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
			t.Fatal(err)
		}
		rack := fabric.RackID(2)
		if test.hasUpgradedSwitch {
			rack = 1
		}
		f.Disconnect(f.second)
		f.OutdatedPeer = secondSwitch.Address
		f.send(f.connectSwitch(secondSwitch, rack), &wire.Attachments{Records: []fabric.Attachment{
			{Rack: rack, Switch: secondSwitch.RouterID, Sequence: 1, Endpoint: secondSwitch.Address, State: test.state},
		}})
		if f.RunFor(time.Second); f.reflector.upgrade.isForbidden != test.isForbidden {
			t.Errorf("%+v: forbidden is %t", test, f.reflector.upgrade.isForbidden)
		}
	}
}
