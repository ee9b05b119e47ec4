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

func TestJointStartFetchesEachTenantSegmentFromOneSwitch(t *testing.T) {
	for name, hasMeshPeer := range map[string]bool{"every node is present": true, "a reflector is missing": false} {
		t.Run(name, func(t *testing.T) {
			f := newRestartedFixture()
			if hasMeshPeer {
				f.send(f.Connect(meshPeer, wire.RoleReflector), &wire.Status{})
			}
			// Only the switches have the addresses of rack 3.
			records := make([]fabric.Address, 2*f.reflector.parameters.ExclusivePullCount)
			for index := range records {
				records[index] = newAddress(1, index, 3, 1)
			}
			first, second := f.OpenSession(firstSwitch, wire.RoleSwitch), f.OpenSession(secondSwitch, wire.RoleSwitch)
			fromFirst, fromSecond := recordRequests(first), recordRequests(second)
			for index, p := range []*peeringtest.Peer{first, second} {
				f.send(p, &wire.Hello{Racks: []fabric.RackID{fabric.RackID(1 + index)}}, peeringtest.NewIntroduction(), newOffer(records...))
			}
			if f.RunFor(config.DefaultRecoveryTimeout + time.Second); f.isServing() {
				t.Fatal("the reflector serves without the offered tenant segment")
			}
			f.answerRequest(first, records...)
			if status := f.reflector.GetStatus(f.Now); !status.IsServing || status.AddressCount != len(records) || len(*fromFirst) != 1 || len(*fromSecond) != 0 {
				t.Errorf("requested %v and %v, expected one request; status %+v", *fromFirst, *fromSecond, status)
			}
		})
	}
}

func TestServingReflectorFetchesOffersOnlyIfReflectorIsMissing(t *testing.T) {
	f := newFixture(t)
	neighbor, requested := f.Connect(meshPeer, wire.RoleReflector), recordRequests(f.first)
	f.send(neighbor, &wire.Status{IsServing: true})
	if f.send(f.first, newOffer(newAddress(1, 1, 3, 1))); len(*requested) > 0 {
		t.Fatalf("requested %v in a complete mesh, expected nothing", *requested)
	}
	f.Disconnect(neighbor)
	if f.send(f.first, newOffer(newAddress(1, 1, 3, 1))); !slices.Equal(*requested, []fabric.VNI{1}) {
		t.Errorf("requested %v in an incomplete mesh, expected VNI 1", *requested)
	}
}
