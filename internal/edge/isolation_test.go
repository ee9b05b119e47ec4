package edge

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
)

func TestHeldFrameDoesNotOutliveItsSender(t *testing.T) {
	f := newConvergedFixture(t)
	f.receiveFrame(newFrame(localMAC, otherMAC))
	deletion := fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: localMAC}, Rack: localRack, Sequence: 2}
	deletion.Withdraw(f.GetFabricTime(), false)
	f.send(&wire.Addresses{Records: []fabric.Address{deletion}})
	// The next tenant of testVNI uses the MAC that the frame waits for.
	f.send(newAddressUpdate(otherMAC, 0, 1))
	if frames := f.takeFrames(remoteSwitch.Address); len(frames) != 0 || f.edge.forwarder.CountHeld() != 0 {
		t.Errorf("tunneled %d frames of a deleted VM and holds %d, expected none", len(frames), f.edge.forwarder.CountHeld())
	}
}

func TestHeldRoutedFrameDoesNotOutliveItsSubnet(t *testing.T) {
	f := newRoutingFixture(t, remoteRack)
	frame := newFrame(redNetwork.GetTag(), otherMAC)
	f.edge.forwarder.RouteUnicast(f.Now, f.edge.tenants.Find(testVNI), &packet.Packet{VNI: testVNI, Ingress: self.RouterID, Frame: frame}, f.Now)
	f.output = nil
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{{Key: vrf.GetSubnetKey(redNetwork, testVNI), Sequence: 2}}}, newAddressUpdate(otherMAC, 0, 1))
	if frames := f.takeFrames(remoteSwitch.Address); len(frames) != 0 {
		t.Errorf("tunneled %d frames of red into its former subnet, expected none", len(frames))
	}
}

// drawTracedPacket returns a packet whose frame ends with payload. Its fields are mostly those that the fixture knows.
func drawTracedPacket(property *rapid.T, payload []byte) *packet.Packet {
	drawMAC := rapid.SampledFrom([]fabric.MAC{
		localMAC, remoteMAC, otherMAC, fabric.BroadcastMAC, vrf.GatewayMAC, redNetwork.GetTag(), packet.GetRackMAC(fabric.NoRack),
	}).Draw
	drawRack := rapid.SampledFrom([]fabric.RackID{localRack, remoteRack, fabric.NoRack}).Draw
	drawSwitch := rapid.SampledFrom([]fabric.RouterID{self.RouterID, remoteSwitch.RouterID}).Draw
	source, destination := drawMAC(property, "source"), drawMAC(property, "destination")
	ip := rapid.SampledFrom([]fabric.IPv4{senderIP, receiverIP, receiverIP + 1, 0x0a000001}).Draw(property, "ip")
	frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: source, DestinationMAC: destination, SourceIP: senderIP, DestinationIP: ip, Payload: payload})
	if rapid.Bool().Draw(property, "isProbe") {
		frame = append(packet.AppendIPProbe(nil, packet.GetSearchProbe(), destination, ip.ToIP()), frame...)
	}
	p := &packet.Packet{
		Kind: rapid.SampledFrom([]packet.Kind{packet.KindLinkFrame, packet.KindUnicast, packet.KindBroadcast}).Draw(property, "kind"),
		VNI:  rapid.SampledFrom([]fabric.VNI{testVNI, routedVNI}).Draw(property, "vni"), Rack: drawRack(property, "rack"), SourceRack: drawRack(property, "sourceRack"),
		Sender: remoteSwitch.RouterID, Ingress: drawSwitch(property, "ingress"), Sequence: rapid.SampledFrom([]fabric.Sequence{1, fabric.MaxSequence}).Draw(property, "sequence"),
		IsRedirected: rapid.Bool().Draw(property, "isRedirected"), Frame: frame,
	}
	if p.Kind == packet.KindBroadcast {
		p.Racks = []fabric.RackID{p.Rack}
	} else if rapid.Bool().Draw(property, "hasCopy") {
		p.CopyID = packet.CopyID{Switch: drawSwitch(property, "holder"), Rack: drawRack(property, "copyRack"), Number: 1}
	}
	return p
}

func TestTraceHasNoEffect(t *testing.T) {
	payload := []byte("from the reader")
	rapid.Check(t, func(property *rapid.T) {
		f := newRoutingFixture(t, remoteRack)
		migration := packet.Packet{Kind: packet.KindMigration, Rack: localRack, Key: fabric.Key{VNI: testVNI, MAC: localMAC}, Target: remoteRack}
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &migration))
		f.output, f.Datagrams = nil, nil
		for range 200 {
			_, _ = f.edge.Trace(f.Now, packet.Append(nil, drawTracedPacket(property, payload)))
		}
		for _, datagram := range f.Datagrams {
			var sent packet.Packet
			if packet.Decode(datagram.Payload, &sent) != nil || sent.Kind.HasFrame() || sent.Kind == packet.KindNack {
				property.Fatalf("a trace has sent %+v", sent)
			}
		}
		for _, rack := range []fabric.RackID{localRack, remoteRack} {
			f.edge.forwarder.RouteNack(f.Now, 0, packet.CopyID{Switch: self.RouterID, Rack: rack, Number: 1}, localRack+remoteRack-rack, fabric.NoRack)
		}
		f.send(newAddressUpdate(otherMAC, 0, 1))
		f.RunFor(4 * time.Second)
		for _, datagram := range f.output {
			if bytes.Contains(datagram.Payload, payload) {
				property.Fatalf("the switch has sent a traced frame to %v", datagram.To)
			}
		}
		if status := f.edge.GetStatus(f.Now); status.Counters.HostSearches+status.Counters.Advertised+status.Counters.CopiesReleased > 0 {
			property.Fatalf("the traces have changed the counters: %+v", status.Counters)
		}
	})
}
