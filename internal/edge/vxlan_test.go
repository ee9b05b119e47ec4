package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
)

const (
	vtepID                fabric.RouterID = 0xc0000214
	vtepRack, segmentRack fabric.RackID   = 900, 910
	thirdPartyMAC         fabric.MAC      = 0x0200_0000_0009
)

var vtepEndpoint = fabric.Endpoint{IP: fabric.IPv4(vtepID), Port: fabric.VXLANPort}

// newVXLANFixture adds a third-party switch, with thirdPartyMAC on an Ethernet segment of its own.
func newVXLANFixture(t *testing.T) *fixture {
	f := newConvergedFixture(t)
	f.edge.device.Config.HasVXLAN = true
	attachment := fabric.Attachment{Rack: segmentRack, Switch: vtepID, Sequence: 1, Endpoint: fabric.NewThirdPartyEndpoint(vtepID), State: fabric.LinkUp}
	own := attachment
	own.Rack = vtepRack
	f.send(&wire.Attachments{Records: []fabric.Attachment{attachment, own}}, &wire.Reachability{Added: []fabric.RouterID{vtepID}},
		&wire.Addresses{Records: []fabric.Address{
			{Key: fabric.Key{VNI: testVNI, MAC: packet.GetRackMAC(vtepRack)}, Rack: vtepRack, Sequence: 1},
			{Key: fabric.Key{VNI: testVNI, MAC: thirdPartyMAC}, Rack: segmentRack, Sequence: 1},
		}})
	f.RunFor(links.FloodGuardInterval)
	return f
}

func encodeVXLAN(destination fabric.MAC) []byte {
	return packet.AppendVXLAN(nil, testVNI, newFrame(thirdPartyMAC, destination))
}

func TestBadVXLANIsCountedAndHasNoEffect(t *testing.T) {
	valid := encodeVXLAN(localMAC)
	for name, test := range map[string]struct {
		channel  node.Channel
		from     fabric.Endpoint
		payload  []byte
		expected node.DropReason
	}{
		"unknown source":              {node.VXLANChannel, stranger.Address, valid, node.DropUnknownSource},
		"router ID of a fabric peer":  {node.VXLANChannel, fabric.Endpoint{IP: fabric.IPv4(remoteSwitch.RouterID), Port: 1}, valid, node.DropUnknownSource},
		"Geneve from a third party":   {node.DataChannel, fabric.NewThirdPartyEndpoint(vtepID), encodeUnicast(vtepID, vtepRack, localRack, false), node.DropUnknownSource},
		"truncated":                   {node.VXLANChannel, vtepEndpoint, valid[:21], node.DropMalformed},
		"no I flag":                   {node.VXLANChannel, vtepEndpoint, slices.Concat([]byte{0}, valid[1:]), node.DropMalformed},
		"oversize":                    {node.VXLANChannel, vtepEndpoint, slices.Concat(valid, make([]byte, packet.DefaultMaxFrameSize)), node.DropOversize},
		"no type 3 route in the VNI":  {node.VXLANChannel, vtepEndpoint, packet.AppendVXLAN(nil, testVNI+1, newFrame(thirdPartyMAC, localMAC)), node.DropSegmentDenied},
		"unicast for another switch":  {node.VXLANChannel, vtepEndpoint, encodeVXLAN(remoteMAC), node.DropUnknownAddress},
		"unicast for the third party": {node.VXLANChannel, vtepEndpoint, encodeVXLAN(thirdPartyMAC), node.DropUnknownAddress},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVXLANFixture(t)
			destinations := f.injectDatagram(test.channel, test.from, test.payload)
			if drops := f.edge.GetStatus(f.Now).Drops; len(destinations) > 0 || drops[test.expected.String()] != 1 {
				t.Errorf("sent to %v, expected one drop of reason %v; drops %v", destinations, test.expected, drops)
			}
		})
	}
}

func TestVXLANReachesOnlyLocalRacksAndSiblings(t *testing.T) {
	f := newVXLANFixture(t)
	expectDestinations := func(destination fabric.MAC, expected ...fabric.Endpoint) {
		t.Helper()
		if destinations := f.injectDatagram(node.VXLANChannel, vtepEndpoint, encodeVXLAN(destination)); !slices.Equal(destinations, expected) {
			t.Errorf("a frame for %v went to %v, expected %v", destination, destinations, expected)
		}
	}
	expectDestinations(localMAC, rackHost.Address)
	expectDestinations(broadcastMAC, rackHost.Address)

	sibling := remoteAttachment
	sibling.Rack = localRack
	f.send(&wire.Attachments{Records: []fabric.Attachment{sibling}})
	f.edge.SetDrained(f.Now, true)
	f.RunFor(packet.FloodLeaseDuration)
	expectDestinations(localMAC, rackHost.Address)
	expectDestinations(broadcastMAC)
	f.edge.SetCarrier(f.Now, localRack, false)
	expectDestinations(localMAC, remoteSwitch.Address)
}

func TestFrameForThirdPartyIsSentOnce(t *testing.T) {
	f := newVXLANFixture(t)
	sendFrame := func(destination fabric.MAC) uint64 {
		previousCount := f.edge.device.Counters.VXLANSent
		f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, destination)))
		return f.edge.device.Counters.VXLANSent - previousCount
	}
	if unicastCount, broadcastCount := sendFrame(thirdPartyMAC), sendFrame(broadcastMAC); unicastCount != 1 || broadcastCount != 1 {
		t.Errorf("sent %d copies of a unicast and %d of a broadcast, expected one each", unicastCount, broadcastCount)
	}
	if f.edge.device.Config.HasVXLAN = false; sendFrame(thirdPartyMAC) != 0 || f.edge.device.Drops[node.DropVXLANDisabled] != 1 {
		t.Errorf("without the vxlan setting the drops are %v", f.edge.device.Drops)
	}
	f.edge.device.Config.HasVXLAN = true
	f.send(&wire.Reachability{Removed: []fabric.RouterID{vtepID}})
	if count := sendFrame(thirdPartyMAC) + sendFrame(broadcastMAC); count != 0 || f.edge.device.Drops[node.DropNoNextHop] != 1 {
		t.Errorf("sent %d frames to an unreachable VTEP; drops %v", count, f.edge.device.Drops)
	}
	if destinations := f.injectDatagram(node.VXLANChannel, vtepEndpoint, encodeVXLAN(localMAC)); len(destinations) > 0 {
		t.Errorf("a frame of an unreachable VTEP went to %v", destinations)
	}
}

func TestPathRequestOfGatewayIsRelayed(t *testing.T) {
	f := newConvergedFixture(t)
	request := packet.Packet{Kind: packet.KindPathRequest, Sender: reflectorPeer.RouterID, Ingress: reflectorPeer.RouterID, Rack: remoteRack, RequestedAt: 7, IsRelayed: true}
	relayPacket := func(from, expected fabric.Endpoint, input *packet.Packet) (output packet.Packet) {
		t.Helper()
		if destinations := f.injectDatagram(node.DataChannel, from, packet.Append(nil, input)); !slices.Equal(destinations, []fabric.Endpoint{expected}) {
			t.Fatalf("the packet from %v went to %v, expected %v", from, destinations, expected)
		}
		if err := packet.Decode(f.output[0].Payload, &output); err != nil {
			t.Fatal(err)
		}
		return output
	}
	if destinations := f.injectDatagram(node.DataChannel, stranger.Address, packet.Append(nil, &request)); destinations != nil {
		t.Fatalf("a request from an unknown source went to %v", destinations)
	}
	reply := relayPacket(reflectorPeer.Address, remoteSwitch.Address, &request)
	if reply.Sender != self.RouterID || reply.IsRelayed {
		t.Fatalf("the relayed request is %+v, expected this switch as Sender and no further relay", reply)
	}
	reply.Kind, reply.Sender, reply.Quality = packet.KindPathReply, remoteSwitch.RouterID, packet.LinkGood
	if relayed := relayPacket(remoteSwitch.Address, reflectorPeer.Address, &reply); relayed.Sender != reply.Sender || relayed.RequestedAt != request.RequestedAt || relayed.Quality != reply.Quality {
		t.Fatalf("the relayed reply is %+v, expected the fields of %+v", relayed, reply)
	}
}

func TestThirdPartyClaimWithdrawsBindingOfAbsentMAC(t *testing.T) {
	const claimant = thirdPartyMAC + 1
	for owner, isExpected := range map[fabric.MAC]bool{otherMAC: true, thirdPartyMAC: true, localMAC: true, remoteMAC: false, claimant: false} {
		f := newVXLANFixture(t)
		f.send(newBindingUpdate(serviceIPv6, owner, remoteRack, 5))
		isWithdrawn := f.observeWithdrawal(serviceIPv6)
		frame := packet.AppendBindingAnnouncement(nil, &fabric.Binding{BindingKey: fabric.BindingKey{IP: serviceIPv6}, MAC: claimant})
		f.injectDatagram(node.VXLANChannel, vtepEndpoint, packet.AppendVXLAN(nil, testVNI, frame))
		if f.RunFor(settleTime); *isWithdrawn != isExpected {
			t.Errorf("the binding of %v is withdrawn: %t, expected %t", owner, *isWithdrawn, isExpected)
		}
	}
}

func TestThirdPartyPacketVerifiesItsDestination(t *testing.T) {
	f := newVXLANFixture(t)
	f.send(newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 5))
	isWithdrawn := f.observeWithdrawal(serviceIPv4.ToIP())
	frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: thirdPartyMAC, DestinationMAC: localMAC, DestinationIP: serviceIPv4})
	f.injectDatagram(node.VXLANChannel, vtepEndpoint, packet.AppendVXLAN(nil, testVNI, frame))
	if f.RunFor(time.Second); !*isWithdrawn {
		t.Error("the binding is live 1 s after a packet to an owner that answers no probe")
	}
}

func TestThirdPartyPacketsRestoreWithdrawnIP(t *testing.T) {
	f := newVXLANFixture(t)
	f.send(newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 5))
	f.echoBindings()
	datagram := packet.AppendVXLAN(nil, testVNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: thirdPartyMAC, DestinationMAC: localMAC, DestinationIP: serviceIPv4}))
	for _, isRunning := range []bool{false, true} {
		probeCount := 0
		for range 150 {
			f.edge.HandleDatagram(f.Now, node.VXLANChannel, vtepEndpoint, datagram)
			f.answerProbes(10*time.Millisecond, func(probe []byte) []byte {
				probeCount++
				if request, _ := packet.DecodeARP(probe); isRunning && request.TargetIP == serviceIPv4 {
					return packet.AppendARPReply(nil, &request, localMAC)
				}
				return nil
			})
		}
		if _, location := f.edge.tenants.Find(testVNI).ResolveIP(serviceIPv4.ToIP()); (location == localRack) != isRunning || probeCount > 60 {
			t.Fatalf("isRunning %t: the IP is in rack %d after 1.5 s and %d probes", isRunning, location, probeCount)
		}
	}
}
