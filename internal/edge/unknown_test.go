package edge

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/paths"
)

func TestUnknownUnicastIsDroppedAfterItsHold(t *testing.T) {
	f := newConvergedFixture(t)
	f.receiveFrame(newFrame(localMAC, otherMAC))
	f.RunFor(paths.MaxHoldTime + settleTime)
	status := f.edge.GetStatus(f.Now)
	if len(f.output) > 0 || status.Drops[node.DropUnknownAddress.String()] != 1 || status.Counters.Advertised > 0 || !status.IsSettled || status.HeldCount != 0 {
		t.Errorf("sent %v, expected one drop of reason %v; status %+v", f.output, node.DropUnknownAddress, status)
	}
}

func TestReplyToNewVMWaitsForItsRoute(t *testing.T) {
	f := newConvergedFixture(t)
	// Neither one busy destination nor many others take the whole queue.
	for index := range 10000 {
		f.receiveFrame(newFrame(localMAC, otherMAC+1+fabric.MAC(index%20)))
	}
	f.receiveFrame(newFrame(localMAC, otherMAC))
	f.RunFor(2 * settleTime)
	f.send(newAddressUpdate(otherMAC, 0, 1))
	if frames := f.takeFrames(remoteSwitch.Address); len(frames) != 1 {
		t.Errorf("tunneled %d frames after the route, expected 1", len(frames))
	}
	for index := range 10000 {
		f.receiveFrame(newFrame(localMAC, otherMAC+1+fabric.MAC(index)))
	}
	if count := f.edge.forwarder.CountHeld(); count > 256 {
		t.Errorf("holds %d frames for unknown destinations of one tenant segment, expected at most 256", count)
	}
}
