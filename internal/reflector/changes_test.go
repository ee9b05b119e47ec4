package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/peering"
	"bilvane.example/evpn/internal/wire"
)

func TestReplaySkipsLocationsFromBeforeTheHorizon(t *testing.T) {
	const horizon = fabric.Timestamp(time.Hour)
	old, recent := newAddress(1, 1, 1, fabric.Sequence(horizon)-1), newAddress(1, 2, 1, fabric.Sequence(horizon))
	var log changeLog
	log.add(&segment{}, &recent, horizon, 0)
	log.add(&segment{}, &old, horizon, 0)
	cursor := log.startReplay(horizon)
	if records := log.appendNext(&cursor, nil, 10, horizon); !slices.Equal(records, []fabric.Address{recent}) {
		t.Errorf("the replay is %v, expected only %v", records, recent)
	}
}

func TestSwitchGetsEveryChangeAfterReplay(t *testing.T) {
	f := newFixture(t)
	var received []fabric.Address
	f.second.OnMessage = func(message wire.Message) {
		if update, isUpdate := message.(*wire.Addresses); isUpdate {
			received = append(received, update.Records...)
		}
	}
	during, after := newAddress(1, 1, 1, 1), newAddress(1, 2, 1, 1)
	f.send(f.second, &wire.Replay{Since: f.GetFabricTime()})
	f.send(f.first, newUpdate(during))
	f.RunFor(peering.UnfilteredPeriod)
	if f.send(f.first, newUpdate(after)); !slices.Equal(received, []fabric.Address{during}) {
		t.Errorf("a switch without subscriptions received %v, expected only %v", received, during)
	}
}
