package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestOnlyLateStepsDuringBulkInputLengthenTheDetection(t *testing.T) {
	const interval = 50 * time.Millisecond
	var busy busyPeriod
	now := fabric.Instant(time.Hour)
	for index, step := range []struct {
		elapsed, lateness    time.Duration
		hasBulkInput, isBusy bool
	}{
		{time.Second, time.Second, false, false},
		{time.Second, 0, true, false},
		{time.Second, interval, true, true},
		{2 * time.Second, 0, true, true},
		{2 * time.Second, interval, false, true},
		{2 * time.Second, 0, false, true},
		{2 * time.Second, interval, false, false},
	} {
		now = now.Add(step.elapsed)
		if busy.update(now, step.lateness, interval, step.hasBulkInput); (busy.requested > 0) != step.isBusy {
			t.Errorf("step %d requests %v, expected a longer detection time: %t", index, busy.requested, step.isBusy)
		}
	}
}

func TestRecoveringReflectorPullsAnOfferOfSeveralPeersOnce(t *testing.T) {
	for name, hasRestarted := range map[string]bool{"the first peer answers": false, "its next process answers": true} {
		t.Run(name, func(t *testing.T) {
			otherPeer := peeringtest.NewIdentity(0)
			f := newFixtureWithMesh([]config.Peer{meshPeer, otherPeer})
			offered, later := newAddress(1, 1, 3, 1), newAddress(1, 2, 3, 1)
			first, second := f.Connect(meshPeer, wire.RoleReflector), f.Connect(otherPeer, wire.RoleReflector)
			f.send(first, newOffer(offered))
			if hasRestarted {
				f.Disconnect(first)
				first = f.OpenSession(meshPeer, wire.RoleReflector)
				f.send(first, &wire.Introduction{Incarnation: 2}, newOffer(offered))
			}
			f.answerRequest(first, later, offered)
			requested := recordRequests(second)
			if f.send(second, newOffer(offered)); (len(*requested) > 0) != hasRestarted {
				t.Errorf("requested %v from the second peer, expected a request: %t", *requested, hasRestarted)
			}
		})
	}
}
