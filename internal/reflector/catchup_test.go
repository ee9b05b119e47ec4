package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestCatchUpWaitsForSourceThatFailedDuringItsPull(t *testing.T) {
	f, records := newRestartedFixture(), []fabric.Address{newAddress(1, 1, 3, 1), newAddress(1, 2, 3, 1)}
	// The source acknowledges each marker behind its offer.
	source := f.OpenSession(meshPeer, wire.RoleReflector)
	f.send(source, peeringtest.NewIntroduction(), newOffer(records...), &wire.Status{IsServing: true, Component: []fabric.RouterID{meshPeer.RouterID}})
	f.connectSwitch(firstSwitch, 1)
	f.connectSwitch(secondSwitch, 2)
	f.send(source, newCopy(records[0]))
	f.Disconnect(source)

	if f.RunFor(config.DefaultRecoveryTimeout - time.Second); f.isServing() {
		t.Fatal("the reflector serves a part of its source's table")
	}
	if f.RunFor(2 * time.Second); !f.isServing() {
		t.Fatalf("the reflector still waits, %v after its source failed", config.DefaultRecoveryTimeout+time.Second)
	}
}

func TestCatchUpEndsWithTheFirstPullAndMarker(t *testing.T) {
	for name, isMarkerLast := range map[string]bool{"marker last": true, "answer last": false} {
		t.Run(name, func(t *testing.T) {
			f, record := newStartingFixture(), newAddress(1, 1, 3, 1)
			source := f.OpenSession(meshPeer, wire.RoleReflector)
			requested := recordRequests(source)
			source.IgnoresMarkers = isMarkerLast
			f.send(source, peeringtest.NewIntroduction(), newOffer(record), &wire.Status{Component: []fabric.RouterID{meshPeer.RouterID}})
			f.connectSwitch(firstSwitch, 1)
			f.connectSwitch(secondSwitch, 2)
			if isMarkerLast {
				f.answerRequest(source, record)
			}
			if f.RunFor(2 * config.DefaultRecoveryTimeout); f.isServing() {
				t.Fatal("the reflector serves before its source is flushed")
			}
			if source.IgnoresMarkers = false; isMarkerLast {
				source.AcknowledgeMarkers()
			} else {
				f.answerRequest(source, record)
			}
			f.send(source)
			if f.send(source, newOffer(newAddress(2, 1, 3, 1))); !f.isServing() || !slices.Equal(*requested, []fabric.VNI{1, 2}) {
				t.Errorf("serving is %t after requests for %v, expected a serving reflector in its second pull", f.isServing(), *requested)
			}
		})
	}
}

func TestCatchUpDoesNotWaitForOfferBehindTheMarker(t *testing.T) {
	f, record := newStartingFixture(), newAddress(1, 1, 3, 1)
	source := f.OpenSession(meshPeer, wire.RoleReflector)
	f.send(source, peeringtest.NewIntroduction(), newOffer(record), &wire.Status{Component: []fabric.RouterID{meshPeer.RouterID}})
	f.connectSwitch(firstSwitch, 1)
	f.connectSwitch(secondSwitch, 2)
	f.send(source, newOffer(newAddress(2, 1, 3, 1)))
	if f.answerRequest(source, record); !f.isServing() {
		t.Errorf("the reasons are %q, expected a serving reflector in its second pull", f.reflector.GetStatus(f.Now).Reasons)
	}
}

func TestCatchUpWaitsForTheSessionsThatFollowTheFirst(t *testing.T) {
	f := newRestartedFixture()
	f.RunFor(2 * config.DefaultRecoveryTimeout)
	f.connectSwitch(firstSwitch, 1)
	if f.isServing() {
		t.Fatal("the reflector has skipped its other sources at its first session")
	}
	if f.RunFor(time.Second); !f.isServing() {
		t.Error("the reflector waits for sources that stay silent")
	}
}

func TestCatchUpSkipsNoSourceThatAnswersContactProbes(t *testing.T) {
	f := newFirstStartFixture()
	source := f.OpenSession(meshPeer, wire.RoleReflector)
	f.connectSwitch(firstSwitch, 1)
	f.connectSwitch(secondSwitch, 2)
	if f.RunFor(3 * config.DefaultRecoveryTimeout); f.isServing() {
		t.Fatal("the reflector serves without a source that it reaches")
	}
	source.DropsDatagrams = true
	if f.RunFor(config.DefaultRecoveryTimeout + time.Second); !f.isServing() {
		t.Error("the reflector waits for a source that its datagrams do not reach")
	}
}
