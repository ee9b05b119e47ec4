package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
)

// receiveDelayedPacket passes a UDP packet of a guest that has been on its way for delay.
func (f *fixture) receiveDelayedPacket(destination fabric.MAC, delay time.Duration) {
	f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
		Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, IsFromPort: true, LastSeen: packet.LastSeen{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now.Add(-delay))},
		Frame: packet.AppendUDP(nil, &packet.UDP{SourceMAC: localMAC, DestinationMAC: destination, SourceIP: senderIP, DestinationIP: receiverIP}),
	}))
}

func TestTunneledUnicastHasTheTimeOfItsSender(t *testing.T) {
	f := newConvergedFixture(t)
	f.RunFor(3 * time.Second)
	f.receiveDelayedPacket(remoteMAC, 2*time.Second)
	if sent := f.findOutput(testVNI); sent == nil || sent.SendTime.GetAge(f.edge.device.Clock.Read(f.Now)).Round(time.Second) != 2*time.Second {
		t.Errorf("tunneled %+v, expected a frame that is 2 s old", sent)
	}
	f.Now = f.Now.Add(2 * packet.MaxSendTimeAge)
	if f.receiveDelayedPacket(remoteMAC, 2*packet.MaxSendTimeAge); f.findOutput(testVNI) != nil {
		t.Error("tunneled a frame whose age no SendTime can express")
	}
	if f.receiveDelayedPacket(remoteMAC, 0); f.edge.device.Drops[node.DropFloodQueue] != 1 {
		t.Error("dropped a frame that was sent after the pause")
	}
}

func TestGatewayRoutesNoFrameFromBeforeItsSubnet(t *testing.T) {
	f := newRoutingFixture(t, remoteRack)
	f.RunFor(2 * time.Second)
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{newSubnetRecord(redNetwork, testVNI, fabric.Sequence(f.GetFabricTime()))}})
	f.RunFor(time.Second)
	for delay, expected := range map[time.Duration]bool{0: true, time.Second: true, 2 * time.Second: false} {
		if f.receiveDelayedPacket(vrf.GatewayMAC, delay); (f.findOutput(routedVNI) != nil) != expected {
			t.Errorf("a frame that is %v old, in a subnet of 1 s: routed is %v", delay, !expected)
		}
	}
}
