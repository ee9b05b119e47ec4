package edge

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

const broadcastMAC fabric.MAC = 0xffff_ffff_ffff

func encodeAnnouncement(rack fabric.RackID) []byte {
	return packet.Append(nil, &packet.Packet{
		Kind: packet.KindAnnouncements, Rack: rack, Announcements: []packet.Announcement{{Key: remoteAddress.Key, Sequence: 2, IP: 2}},
	})
}

func encodeBroadcast(sourceRack, namedRack fabric.RackID) []byte {
	return packet.Append(nil, &packet.Packet{
		Kind: packet.KindBroadcast, VNI: testVNI, Sender: remoteSwitch.RouterID, Ingress: remoteSwitch.RouterID,
		SourceRack: sourceRack, Racks: []fabric.RackID{namedRack}, Frame: newFrame(remoteMAC, broadcastMAC),
	})
}

func encodeRackBFD(rack fabric.RackID) []byte {
	session := bfd.NewSession(bfd.MakeRackDiscriminator(rack, 0), config.DefaultBFDInterval)
	return session.AppendPacket(1, nil)
}

func TestBadDatagramIsCountedAndHasNoEffect(t *testing.T) {
	outbound, remoteID := newFrame(localMAC, remoteMAC), remoteSwitch.RouterID
	for name, test := range map[string]struct {
		channel  node.Channel
		from     config.Peer
		payload  []byte
		expected node.DropReason
	}{
		"empty":                          {node.DataChannel, rackHost, nil, node.DropMalformed},
		"truncated frame":                {node.DataChannel, rackHost, encodeLinkFrame(localRack, outbound[:10]), node.DropMalformed},
		"truncated BFD":                  {node.LivenessChannel, rackHost, encodeRackBFD(localRack)[:10], node.DropMalformed},
		"multicast source":               {node.DataChannel, rackHost, encodeLinkFrame(localRack, newFrame(broadcastMAC, remoteMAC)), node.DropMalformed},
		"oversize frame":                 {node.DataChannel, rackHost, encodeLinkFrame(localRack, slices.Concat(outbound, make([]byte, packet.DefaultMaxFrameSize+1-len(outbound)))), node.DropOversize},
		"frame from unknown source":      {node.DataChannel, stranger, encodeLinkFrame(localRack, outbound), node.DropUnknownSource},
		"frame of another rack":          {node.DataChannel, rackHost, encodeLinkFrame(remoteRack, outbound), node.DropUnknownSource},
		"announcement from a switch":     {node.DataChannel, remoteSwitch, encodeAnnouncement(localRack), node.DropUnknownSource},
		"announcement of another rack":   {node.DataChannel, rackHost, encodeAnnouncement(otherRack), node.DropUnknownSource},
		"BFD from unknown source":        {node.LivenessChannel, stranger, encodeRackBFD(localRack), node.DropUnknownSource},
		"BFD of another rack":            {node.LivenessChannel, rackHost, encodeRackBFD(otherRack), node.DropUnknownSource},
		"tunnel from unknown router ID":  {node.DataChannel, stranger, encodeUnicast(stranger.RouterID, remoteRack, localRack, false), node.DropUnknownSource},
		"tunnel from the wrong endpoint": {node.DataChannel, stranger, encodeUnicast(remoteID, remoteRack, localRack, false), node.DropUnknownSource},
		"unicast into its source rack":   {node.DataChannel, remoteSwitch, encodeUnicast(remoteID, localRack, localRack, false), node.DropSplitHorizon},
		"second redirection":             {node.DataChannel, remoteSwitch, encodeUnicast(remoteID, otherRack, remoteRack, true), node.DropAlreadyRedirected},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConvergedFixture(t)
			destinations := f.injectDatagram(test.channel, test.from.Address, test.payload)
			status := f.edge.GetStatus(f.Now)
			if len(destinations) > 0 || status.Drops[test.expected.String()] != 1 || status.Counters.Advertised > 0 || !status.IsSettled {
				t.Errorf("sent to %v, expected one drop of reason %v; status %+v", destinations, test.expected, status)
			}
		})
	}
}

func TestEveryKindFromUnknownSourceIsDropped(t *testing.T) {
	for _, kind := range []packet.Kind{
		packet.KindBroadcast, packet.KindEchoRequest, packet.KindEchoReply, packet.KindProbeRelay,
		packet.KindPathRequest, packet.KindPathReply, packet.KindRouteRelay, packet.KindFailureNotice,
	} {
		f := newConvergedFixture(t)
		destinations := f.injectDatagram(node.DataChannel, stranger.Address, packet.Append(nil, &packet.Packet{
			Kind: kind, Sender: remoteSwitch.RouterID, Ingress: remoteSwitch.RouterID, EchoToken: 1, VNI: testVNI,
			SourceRack: remoteRack, Rack: localRack, Racks: []fabric.RackID{localRack}, Frame: newFrame(remoteMAC, broadcastMAC),
			Announcements: []packet.Announcement{{Key: remoteAddress.Key, Sequence: 2, IP: 2}},
		}))
		if drops := f.edge.GetStatus(f.Now).Drops; len(destinations) > 0 || drops[node.DropUnknownSource.String()] != 1 {
			t.Errorf("kind %d: sent to %v, drops %v, expected one of reason %v", kind, destinations, drops, node.DropUnknownSource)
		}
	}
}

func TestFrameOfRetiredSwitchIsDropped(t *testing.T) {
	f, attachment := newConvergedFixture(t), remoteAttachment
	for _, isRemoved := range []bool{true, false} {
		attachment.Sequence, attachment.State, attachment.IsRemoved = attachment.Sequence+1, fabric.LinkDown, isRemoved
		f.send(&wire.Attachments{Records: []fabric.Attachment{attachment}})
		if destinations := f.injectDatagram(node.DataChannel, remoteSwitch.Address, encodeBroadcast(remoteRack, localRack)); (len(destinations) == 0) != isRemoved {
			t.Errorf("sent to %v, with IsRemoved %t for the sender's only link", destinations, isRemoved)
		}
	}
}

func TestBroadcastEntersOnlyANamedRackThatIsNotItsSource(t *testing.T) {
	for _, test := range []struct {
		sourceRack, namedRack fabric.RackID
		expected              []fabric.Endpoint
	}{{remoteRack, localRack, []fabric.Endpoint{rackHost.Address}}, {remoteRack, otherRack, nil}, {localRack, localRack, nil}} {
		destinations := newConvergedFixture(t).injectDatagram(node.DataChannel, remoteSwitch.Address, encodeBroadcast(test.sourceRack, test.namedRack))
		if !slices.Equal(destinations, test.expected) {
			t.Errorf("%+v: sent to %v", test, destinations)
		}
	}
}

func TestUnexpectedReflectorIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		identity config.Peer
		role     wire.Role
	}{
		"another router ID":  {config.Peer{RouterID: stranger.RouterID, Address: reflectorPeer.Address}, wire.RoleReflector},
		"switch role":        {reflectorPeer, wire.RoleSwitch},
		"inbound connection": {stranger, wire.RoleReflector},
	} {
		if p := newUnconnectedFixture().Connect(test.identity, test.role); !p.IsClosed {
			t.Errorf("%s: the connection is open", name)
		}
	}
}

func TestSwitchWithoutTableForwardsNothing(t *testing.T) {
	f := newUnconnectedFixture()
	destinations := f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, broadcastMAC)))
	if drops := f.edge.GetStatus(f.Now).Drops; len(destinations) > 0 || drops[node.DropNoTable.String()] != 1 || f.rackBFD.IsUp() {
		t.Errorf("sent to %v, drops %v, link up: %t", destinations, drops, f.rackBFD.IsUp())
	}
}

func TestRoutesResolveInAnyOrder(t *testing.T) {
	routes, outbound := listRemoteRoutes(), encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC))
	expected, _ := newConvergedFixture(t).edge.GetAddress(remoteAddress.Key)
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		f := newFixture(t, routes[order[0]], routes[order[1]], routes[order[2]])
		info, _ := f.edge.GetAddress(remoteAddress.Key)
		destinations := f.injectDatagram(node.DataChannel, rackHost.Address, outbound)
		if !slices.Equal(info.Members, expected.Members) || !slices.Equal(destinations, []fabric.Endpoint{remoteSwitch.Address}) {
			t.Errorf("order %v: entry %+v, sent to %v", order, info, destinations)
		}
	}
	f := newFixture(t, routes[0], routes[2])
	f.injectDatagram(node.DataChannel, rackHost.Address, outbound)
	info, isKnown := f.edge.GetAddress(remoteAddress.Key)
	// The frame is held during the search for a relay.
	f.RunFor(paths.MaxHoldTime + settleTime)
	if drops := f.edge.GetStatus(f.Now).Drops; !isKnown || len(info.Members) > 0 || len(f.output) > 0 || drops[node.DropNoNextHop.String()] != 1 {
		t.Errorf("without the attachment: entry %+v, sent %v, drops %v", info, f.output, drops)
	}
}

func FuzzSwitchInput(f *testing.F) {
	const fromRack, fromSwitch = 0, 1
	var all peeringtest.Program
	addSeed := func(program peeringtest.Program) {
		f.Add([]byte(program))
		all = append(all, program...)
	}
	var empty peeringtest.Program
	for _, frame := range [][]byte{
		newFrame(localMAC, remoteMAC), newFrame(localMAC, broadcastMAC), packet.AppendRARP(nil, remoteMAC),
		packet.AppendGratuitousARP(nil, remoteMAC, 2), packet.AppendARPRequest(nil, localMAC, 1, 2),
	} {
		addSeed(empty.AppendDatagram(fromRack, node.DataChannel, encodeLinkFrame(localRack, frame)))
		relay := packet.Packet{Kind: packet.KindProbeRelay, Sender: remoteSwitch.RouterID, Rack: localRack, VNI: testVNI, Frame: frame}
		addSeed(empty.AppendDatagram(fromSwitch, node.DataChannel, packet.Append(nil, &relay)))
	}
	addSeed(empty.AppendDatagram(fromRack, node.DataChannel, encodeAnnouncement(localRack)))
	addSeed(empty.AppendDatagram(fromRack, node.LivenessChannel, encodeRackBFD(localRack)))
	addSeed(empty.AppendDatagram(fromSwitch, node.DataChannel, encodeBroadcast(remoteRack, localRack)))
	for _, rack := range []fabric.RackID{localRack, remoteRack} {
		addSeed(empty.AppendDatagram(fromSwitch, node.DataChannel, encodeUnicast(remoteSwitch.RouterID, otherRack, rack, false)))
	}
	for _, message := range peeringtest.ListSampleMessages(localAddress, remoteAttachment) {
		addSeed(empty.AppendMessages(0, reflectorPeer.RouterID, message))
	}
	f.Add([]byte(all))
	f.Fuzz(func(t *testing.T, program []byte) {
		running, sibling := newConvergedFixture(t), remoteAttachment
		sibling.Rack = localRack
		running.send(&wire.Attachments{Records: []fabric.Attachment{sibling}})
		sources := []fabric.Endpoint{rackHost.Address, remoteSwitch.Address, reflectorPeer.Address, stranger.Address}
		running.RunProgram(program, sources, []*peeringtest.Peer{running.reflector})
		s, liveCount := running.edge, 0
		s.VisitSegments(func(vni fabric.VNI, _ node.SegmentState) {
			s.VisitAddresses(vni, func(fabric.MAC, fabric.RackID) { liveCount++ })
		})
		if status := s.GetStatus(running.Now); status.AddressCount != liveCount || len(s.GetEthernetSegments()) < 2 {
			t.Errorf("the table has %d addresses, and the status is %+v", liveCount, status)
		}
	})
}

func TestMalformedUpdateOfReflectorIsLogged(t *testing.T) {
	f := newFixture(t)
	f.ExpectMalformedMessagesLogged(t, f.reflector)
}
