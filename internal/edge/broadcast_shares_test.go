package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

func TestMulticastStreamStarvesNoOtherSenderAndNoControlProtocol(t *testing.T) {
	const rate, seconds, floodPerStep = 1000, 5, 200
	fixture := newLimitFixture(t, config.SwitchLimits{BroadcastRate: rate})
	flooder, neighbor := makeKey(100, 1).MAC, makeKey(100, 2).MAC
	for range 10 * seconds {
		fixture.sendBroadcasts(100, floodPerStep)
		dropCount := fixture.device.Drops[node.DropRateLimit]
		for _, frame := range [][]byte{
			packet.AppendUDP(nil, &packet.UDP{SourceMAC: neighbor, DestinationMAC: fabric.BroadcastMAC}),
			packet.AppendARPRequest(nil, flooder, 8, 9),
		} {
			fixture.receivePacket(packet.Packet{Kind: packet.KindLinkFrame, VNI: 100, Frame: frame})
		}
		if fixture.device.Drops[node.DropRateLimit] != dropCount {
			t.Fatal("the stream has displaced a frame")
		}
		fixture.now = fixture.now.Add(100 * time.Millisecond)
	}
	// The burst and the rate cover the stream and the neighbor together.
	if admitted := 10*seconds*(floodPerStep+1) - int(fixture.device.Drops[node.DropRateLimit]); admitted > rate*(seconds+1) || admitted < rate*seconds {
		t.Errorf("admitted %d frames of data in %d s", admitted, seconds)
	}
}
