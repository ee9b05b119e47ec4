package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestSecondReplicaIsInAnotherSiteToo(t *testing.T) {
	mesh := []config.Peer{meshPeer, peeringtest.NewIdentity(6), peeringtest.NewIdentity(7)}
	f := newFixtureWithMesh(mesh)
	f.RunFor(100 * time.Millisecond)
	var peers []*peeringtest.Peer
	var asked []int
	for index, identity := range mesh {
		p := f.Connect(identity, wire.RoleReflector)
		p.OnMessage = func(message wire.Message) {
			if _, isBarrier := message.(*wire.Barrier); isBarrier {
				asked = append(asked, index)
			}
		}
		if peers = append(peers, p); index > 0 {
			f.reflector.findNeighbor(identity.RouterID).connection.Peer().Capability.Site = 1
		}
	}
	f.send(f.connectSwitch(firstSwitch, 1), newUpdate(newAddress(100, 1, 1, 5)), &wire.Barrier{ID: 1})
	if len(asked) != 1 {
		t.Fatalf("the reflectors %v were asked, expected one", asked)
	}
	f.Disconnect(peers[asked[0]])
	f.RunFor(100 * time.Millisecond)
	if slices.Sort(asked); !slices.Equal(asked, []int{1, 2}) {
		t.Errorf("the reflectors %v were asked, expected the two of the other site", asked)
	}
}

func TestStalledCommitIsReportedToSwitches(t *testing.T) {
	f, isFailing := newFixture(t), false
	f.first.OnMessage = func(message wire.Message) {
		if status, isStatus := message.(*wire.Status); isStatus {
			isFailing = status.IsDiskFailing
		}
	}
	f.isDiskHeld = true
	f.send(f.first, newUpdate(newAddress(100, 1, 1, 5)))
	if f.RunFor(node.CommitStallTimeout + time.Second); !isFailing {
		t.Fatalf("the switch is not told of a commit of over %v", node.CommitStallTimeout)
	}
	f.isDiskHeld = false
	if f.RunFor(time.Second); isFailing {
		t.Error("the switch is not told that the commit has ended")
	}
}

func TestReflectorWithFailingDiskIsNoReplica(t *testing.T) {
	f := newFixture(t)
	mesh := f.Connect(meshPeer, wire.RoleReflector)
	f.send(mesh, &wire.Status{IsServing: true})
	expectAcknowledgedIDs := func(state string, duration time.Duration, expected ...uint64) {
		t.Helper()
		if f.RunFor(duration); !slices.Equal(f.first.AcknowledgedIDs, expected) {
			t.Fatalf("%s: the acknowledged IDs are %v, expected %v", state, f.first.AcknowledgedIDs, expected)
		}
	}
	timeout := f.reflector.config.RecoveryTimeout
	f.send(mesh, &wire.Status{IsServing: true, IsDiskFailing: true})
	f.send(f.first, newUpdate(newAddress(100, 1, 1, 5)), &wire.Barrier{ID: 1})
	expectAcknowledgedIDs("the other disk has just failed", timeout/2)
	expectAcknowledgedIDs("the other disk has failed for recovery_timeout", timeout, 1)

	f.isDiskHeld = true
	f.send(f.first, newUpdate(newAddress(100, 2, 1, 5)), &wire.Barrier{ID: 2})
	expectAcknowledgedIDs("no disk has the route", time.Second, 1)
	f.send(mesh, &wire.Status{IsServing: true})
	f.isDiskHeld = false
	expectAcknowledgedIDs("the other disk works again, and lacks the route", time.Second, 1)
}
