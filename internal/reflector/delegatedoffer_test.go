package reflector

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestDelegatedOfferWaitsForALaterFlushOfItsHolder(t *testing.T) {
	record := newAddress(1, 1, 3, 1)
	for _, outcome := range []string{"flushed", "lost", "restarted"} {
		t.Run(outcome, func(t *testing.T) {
			f := newRestartedFixture()
			holder, edge := f.Connect(meshPeer, wire.RoleReflector), f.OpenSession(firstSwitch, wire.RoleSwitch)
			edge.IgnoresMarkers = true
			requested := recordRequests(edge)
			f.send(holder, &wire.Status{IsServing: true})
			f.introduceSwitch(edge, 1, peeringtest.NewIntroduction())
			f.connectSwitch(secondSwitch, 2)

			offer := &wire.DelegatedOffer{Holder: meshPeer.RouterID, Incarnation: peeringtest.NewIntroduction().Incarnation, Offer: *newOffer(record)}
			if holder.IgnoresMarkers = true; outcome == "restarted" {
				offer.Incarnation += 2
			}
			edge.Send(offer)
			edge.AcknowledgeMarkers()
			edge.IgnoresMarkers = false
			if f.send(edge); f.isServing() || (len(*requested) > 0) != (outcome == "restarted") {
				t.Fatalf("before the holder's answer the reflector serves: %t, and has requested %v", f.isServing(), *requested)
			}
			switch outcome {
			case "flushed":
				holder.IgnoresMarkers = false
				holder.AcknowledgeMarkers()
				if f.send(holder); !f.isServing() || len(*requested) > 0 {
					t.Errorf("after the flush the reflector serves: %t, and has requested %v; expected true and nothing", f.isServing(), *requested)
				}
			case "lost":
				f.Disconnect(holder)
				if f.send(edge); !slices.Equal(*requested, []fabric.VNI{record.VNI}) {
					t.Errorf("after the loss of the holder the reflector has requested %v, expected VNI %d", *requested, record.VNI)
				}
			}
		})
	}
}
