package reflector

import (
	"reflect"
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/wire"
)

func TestDelayedRouteIsAcceptedOnlyInItsLeaseEpoch(t *testing.T) {
	for name, hasEpochEnded := range map[string]bool{"same epoch": false, "ended epoch": true} {
		t.Run(name, func(t *testing.T) {
			f, record := newFixture(t), newAddress(100, 1, 1, 5)
			var acknowledgements []wire.BarrierAck
			f.first.OnMessage = func(message wire.Message) {
				if ack, isAck := message.(*wire.BarrierAck); isAck {
					acknowledgements = append(acknowledgements, *ack)
				}
			}
			f.first.IsStreamDelayed = true
			if f.send(f.first, f.first.Lease.GetMessage(false), newUpdate(record), &wire.Barrier{ID: 1}); hasEpochEnded {
				f.first.Lease.SetEpoch(1)
			}
			f.RunFor(time.Second)
			f.first.IsStreamDelayed = false
			f.RunFor(time.Second)
			_, isKnown := f.reflector.GetAddress(record.Key)
			if expected := []wire.BarrierAck{{ID: 1, IsRefused: hasEpochEnded}}; isKnown == hasEpochEnded || !reflect.DeepEqual(acknowledgements, expected) {
				t.Errorf("the route is known: %t; the acknowledgements are %+v, expected %+v", isKnown, acknowledgements, expected)
			}
		})
	}
}
