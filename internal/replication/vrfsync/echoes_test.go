package vrfsync

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

func TestOnlyUnechoedRecordsOfUnreachableReflectorsAreSent(t *testing.T) {
	const peerID, lostID, reachedID fabric.RouterID = 1, 2, 3
	var own, reflector endpoint
	echoed, outdated, unechoed, reached := own.addNetwork(1), own.addNetwork(2), own.addNetwork(3), own.addNetwork(4)
	own.ExpectEchoes([]*vrf.Record{echoed, outdated, unechoed}, lostID)
	own.ExpectEchoes([]*vrf.Record{reached}, reachedID)
	own.NoteEcho(echoed)
	own.NoteEcho(&vrf.Record{Key: outdated.Key})
	for index, step := range []struct {
		component     []fabric.RouterID
		expectedCount int
	}{{[]fabric.RouterID{peerID, lostID, reachedID}, 0}, {[]fabric.RouterID{peerID, reachedID}, 2}, {[]fabric.RouterID{peerID, reachedID}, 0}} {
		own.SendUnechoed(&own, step.component, testWindow)
		if count := own.deliverOutput(&reflector); count != step.expectedCount {
			t.Errorf("step %d sent %d records, expected %d", index, count, step.expectedCount)
		}
	}
	if reflector.table.Get(outdated.Key) != outdated || reflector.table.Get(unechoed.Key) != unechoed {
		t.Errorf("the reflector has %+v, expected the records of networks 2 and 3", reflector.table.GetStatus())
	}
}
