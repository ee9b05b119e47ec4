package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/mtu"
)

// newTwoNextHopFixture gives remoteRack a link to stranger too, which answers no echo. It returns a frame that hashes to remoteSwitch.
func newTwoNextHopFixture(t *testing.T) (f *fixture, datagram []byte) {
	f, second := newConvergedFixture(t), remoteAttachment
	second.Switch, second.Endpoint = stranger.RouterID, stranger.Address
	f.send(&wire.Attachments{Records: []fabric.Attachment{second}}, &wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}})
	for ip := fabric.IPv4(1); ; ip++ {
		frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: localMAC, DestinationMAC: remoteMAC, SourceIP: ip})
		if f.edge.paths.SelectNextHop(f.edge.paths.FindRack(remoteRack), self.RouterID, packet.HashFlow(frame)).ID == remoteSwitch.RouterID {
			return f, encodeLinkFrame(localRack, frame)
		}
	}
}

func TestSparseFlowAvoidsLinkReportedUnusable(t *testing.T) {
	for quality, expected := range map[packet.LinkQuality]fabric.Endpoint{packet.LinkUnusable: stranger.Address, packet.LinkGood: remoteSwitch.Address} {
		f, datagram := newTwoNextHopFixture(t)
		f.injectPathReply(packet.LinkUnusable, 0)
		f.RunFor(2 * tuning.PathHoldDown)
		f.injectPathReply(quality, f.Now)
		f.RunFor(2 * tuning.PathHoldDown)
		f.injectDatagram(node.DataChannel, rackHost.Address, datagram)
		var sent packet.Packet
		if len(f.output) == 0 || packet.Decode(f.output[0].Payload, &sent) != nil || sent.Kind != packet.KindUnicast || f.output[0].To != expected {
			t.Errorf("after a reply with quality %d: sent %v, expected first a unicast to %v", quality, f.output, expected)
		}
	}
}

func TestFailedTunnelIsTheLastResort(t *testing.T) {
	const frameCount = 4
	for kind, destination := range map[packet.Kind]fabric.MAC{packet.KindUnicast: remoteMAC, packet.KindBroadcast: fabric.BroadcastMAC} {
		// The only switch of remoteRack answers no echo.
		attachment := remoteAttachment
		attachment.Switch, attachment.Endpoint = stranger.RouterID, stranger.Address
		f := newFixture(t, &wire.Addresses{Records: []fabric.Address{remoteAddress}},
			&wire.Attachments{Records: []fabric.Attachment{attachment}}, &wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}})
		for range frameCount {
			f.receiveFrame(newFrame(localMAC, destination))
			f.RunFor(tuning.PathHoldDown + time.Second)
		}
		sentCount := 0
		for _, datagram := range f.output {
			var sent packet.Packet
			if packet.Decode(datagram.Payload, &sent) == nil && sent.Kind == kind && datagram.To == stranger.Address {
				sentCount++
			}
		}
		if hasFailed := f.edge.paths.FindRemote(stranger.RouterID).HasFailed(); !hasFailed || sentCount != frameCount {
			t.Errorf("kind %v: sent %d frames while hasFailed is %t, expected %d on a failed tunnel", kind, sentCount, hasFailed, frameCount)
		}
	}
}

func TestProbeFitsLoweredUnderlayMTU(t *testing.T) {
	f := newConvergedFixture(t)
	frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: remoteMAC, DestinationMAC: localMAC, Payload: make([]byte, 1350)})
	f.isRackSilent = true
	f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &packet.Packet{
		Kind: packet.KindUnicast, VNI: testVNI, Sender: remoteSwitch.RouterID, Ingress: remoteSwitch.RouterID, SourceRack: remoteRack, Rack: localRack, Sequence: 1, Frame: frame,
	}))
	const loweredMTU = 1400
	f.edge.device.Config.UnderlayMTU, f.isRackSilent = loweredMTU, false
	var sizes []int
	f.BeforeStep = func() {
		for _, datagram := range f.Datagrams {
			var sent packet.Packet
			if packet.Decode(datagram.Payload, &sent) == nil && sent.Kind == packet.KindLinkProbe {
				sizes = append(sizes, len(datagram.Payload))
			}
		}
		f.answerDatagrams()
	}
	f.RunFor(time.Second)
	if expected := packet.MaxHeaderSize + mtu.GetMaxFrameSize(loweredMTU); len(sizes) == 0 || slices.Max(sizes) != expected {
		t.Errorf("the probes have the sizes %v, expected a maximum of %d", sizes, expected)
	}
}
