package reflector

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/node"
)

func (f *fixture) expectReasons(t *testing.T, expected ...node.Reason) {
	t.Helper()
	if status := f.reflector.GetStatus(f.Now); !slices.Equal(status.Reasons, expected) || status.IsSettled != (len(expected) == 0) {
		t.Errorf("settled is %t with the reasons %q, expected %q", status.IsSettled, status.Reasons, node.Reasons(expected))
	}
}

func TestUnsettledReflectorNamesItsPeerOrDisk(t *testing.T) {
	meshDown := node.Reason{Kind: node.ReasonSessionDown, Peer: meshPeer.RouterID}
	newStartingFixture().expectReasons(t, node.Reason{Kind: node.ReasonCatchingUp}, node.Reason{Kind: node.ReasonSourceAwaited, Peer: meshPeer.RouterID},
		node.Reason{Kind: node.ReasonSourceAwaited, Peer: firstSwitch.RouterID}, node.Reason{Kind: node.ReasonSourceAwaited, Peer: secondSwitch.RouterID}, meshDown,
		node.Reason{Kind: node.ReasonSessionDown, Peer: firstSwitch.RouterID}, node.Reason{Kind: node.ReasonSessionDown, Peer: secondSwitch.RouterID})

	f, meshSkipped := newFixture(t), node.Reason{Kind: node.ReasonSourceSkipped, Peer: meshPeer.RouterID}
	f.expectReasons(t, meshSkipped, meshDown)
	f.isDiskHeld = true
	f.send(f.first, newUpdate(newAddress(7, 1, 1, 1)))
	f.RunFor(time.Second)
	f.finishCommit(errors.New("no space left on device"))
	f.expectReasons(t, node.Reason{Kind: node.ReasonDiskFailing}, meshSkipped, meshDown)
	f.isDiskHeld = false
	f.RunFor(time.Second)
	f.expectReasons(t, meshSkipped, meshDown)
}
