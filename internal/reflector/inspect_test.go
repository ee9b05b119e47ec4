package reflector

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
)

func (f *fixture) expectReasons(t *testing.T, expected ...api.Reason) {
	t.Helper()
	if status := f.reflector.GetStatus(f.Now); !slices.Equal(status.Reasons, expected) || status.IsSettled != (len(expected) == 0) {
		t.Errorf("settled is %t with the reasons %q, expected %q", status.IsSettled, status.Reasons, api.Reasons(expected))
	}
}

func TestUnsettledReflectorNamesItsPeerOrDisk(t *testing.T) {
	meshDown := api.Reason{Kind: api.ReasonSessionDown, Peer: meshPeer.RouterID}
	unconfirmed := api.Reason{Kind: api.ReasonMeshUnconfirmed, Peer: meshPeer.RouterID}
	newStartingFixture().expectReasons(t, api.Reason{Kind: api.ReasonCatchingUp}, api.Reason{Kind: api.ReasonSourceAwaited, Peer: meshPeer.RouterID},
		api.Reason{Kind: api.ReasonSourceAwaited, Peer: firstSwitch.RouterID}, api.Reason{Kind: api.ReasonSourceAwaited, Peer: secondSwitch.RouterID}, meshDown, unconfirmed,
		api.Reason{Kind: api.ReasonSessionDown, Peer: firstSwitch.RouterID}, api.Reason{Kind: api.ReasonSessionDown, Peer: secondSwitch.RouterID})

	f, meshSkipped := newFixture(t), api.Reason{Kind: api.ReasonSourceSkipped, Peer: meshPeer.RouterID}
	f.expectReasons(t, meshSkipped, meshDown, unconfirmed)
	f.isDiskHeld = true
	f.send(f.first, newUpdate(newAddress(7, 1, 1, 1)))
	f.RunFor(time.Second)
	f.finishCommit(errors.New("no space left on device"))
	f.expectReasons(t, api.Reason{Kind: api.ReasonDiskFailing}, meshSkipped, meshDown, unconfirmed)
	f.isDiskHeld = false
	f.RunFor(time.Second)
	f.expectReasons(t, meshSkipped, meshDown, unconfirmed)
}
