package edge

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

func TestFrameFromStickyMACIsCountedAndStartsNoTask(t *testing.T) {
	f := newVXLANFixture(t)
	f.send(&wire.Addresses{Records: []fabric.Address{{Key: fabric.Key{VNI: testVNI, MAC: thirdPartyMAC}, Rack: segmentRack, Sequence: 2, Mobility: fabric.StickyMobility}}})
	f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(thirdPartyMAC, remoteMAC)))
	if taskCount, dropCount := f.edge.learner.CountTasks(), f.edge.device.Drops[node.DropStickyAddress]; taskCount != 0 || dropCount != 1 {
		t.Errorf("the switch has %d tasks and %d refusals, expected 0 and 1", taskCount, dropCount)
	}
}
