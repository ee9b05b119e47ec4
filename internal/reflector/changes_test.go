package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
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
