package edge

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/learning"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

const otherMAC fabric.MAC = 0x0200_0000_0003

var (
	serviceIPv4                     fabric.IPv4 = 0xc0a80064
	serviceIPv6, guestIP, groupIPv6 fabric.IP   = netip.MustParseAddr("fd00::100").As16(), netip.MustParseAddr("fd00::1").As16(), netip.MustParseAddr("ff02::1:ff00:100").As16()
)

func newBindingUpdate(ip fabric.IP, mac fabric.MAC, rack fabric.RackID, sequence fabric.Sequence) *wire.Bindings {
	return &wire.Bindings{Records: []fabric.Binding{{BindingKey: fabric.BindingKey{VNI: testVNI, IP: ip}, MAC: mac, Rack: rack, Sequence: sequence}}}
}

func newDeclaration(ip fabric.IP, mac fabric.MAC, rack fabric.RackID, sequence fabric.Sequence) *wire.Bindings {
	update := newBindingUpdate(ip, mac, rack, sequence)
	update.Records[0].Rank = fabric.RankDeclared
	return update
}

func newAddressUpdate(mac fabric.MAC, ip fabric.IPv4, sequence fabric.Sequence) *wire.Addresses {
	return &wire.Addresses{Records: []fabric.Address{{Key: fabric.Key{VNI: testVNI, MAC: mac}, Rack: remoteRack, Sequence: sequence, IP: ip}}}
}

// takeFrames returns the frames that the switch has sent to one endpoint since the last call.
func (f *fixture) takeFrames(to fabric.Endpoint) (frames [][]byte) {
	f.output = slices.DeleteFunc(f.output, func(datagram peeringtest.Datagram) bool {
		var sent packet.Packet
		if datagram.To == to && packet.Decode(datagram.Payload, &sent) == nil && sent.Frame != nil {
			frames = append(frames, sent.Frame)
		}
		return datagram.To == to
	})
	return frames
}

// expectAnswer sends request from the rack. An expected MAC of zero means that it is flooded instead.
func (f *fixture) expectAnswer(t *testing.T, description string, request []byte, expected fabric.MAC) {
	t.Helper()
	f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, request))
	var answer fabric.MAC
	for _, frame := range f.takeFrames(rackHost.Address) {
		if _, isProbe := packet.DecodeProbeMAC(packet.GetSource(frame)); !isProbe {
			answer = packet.GetSource(frame)
		}
	}
	isFlooded := slices.ContainsFunc(f.takeFrames(remoteSwitch.Address), func(frame []byte) bool { return packet.GetDestination(frame).IsMulticast() })
	if answer != expected || isFlooded != (expected == 0) {
		t.Errorf("%s: answered with %v and flooded %t, expected %v", description, answer, isFlooded, expected)
	}
}

func newSolicitation(source fabric.IP, linkMAC fabric.MAC) []byte {
	return packet.AppendND(nil, 0x3333_ff00_0100, localMAC, &packet.ND{SourceIP: source, DestinationIP: groupIPv6, TargetIP: serviceIPv6, LinkMAC: linkMAC})
}

func TestSolicitationIsAnsweredOnlyFromACurrentBinding(t *testing.T) {
	f, request := newConvergedFixture(t), newSolicitation(guestIP, localMAC)
	f.expectAnswer(t, "no binding", request, 0)
	f.send(newDeclaration(serviceIPv6, otherMAC, remoteRack, 5))
	f.expectAnswer(t, "unknown owner", request, 0)
	f.send(newDeclaration(serviceIPv6, remoteMAC, remoteRack, 6), newDeclaration(serviceIPv6, otherMAC, remoteRack, 5))
	f.expectAnswer(t, "older binding after a newer one", request, remoteMAC)
	f.expectAnswer(t, "duplicate address detection", newSolicitation(fabric.IP{}, 0), 0)

	status := wire.Status{IsServing: true, HasView: true, Component: []fabric.RouterID{reflectorPeer.RouterID}}
	f.send(&status)
	f.expectAnswer(t, "incomplete mesh", request, 0)
	status.IsMeshComplete = true
	f.send(&status)
	f.expectAnswer(t, "complete mesh", request, remoteMAC)

	withdrawal := newDeclaration(serviceIPv6, remoteMAC, remoteRack, 6)
	withdrawal.Records[0].WithdrawnAt = 1
	f.send(withdrawal, newDeclaration(serviceIPv6, remoteMAC, remoteRack, 6))
	f.expectAnswer(t, "withdrawn binding", request, 0)
}

func TestIPv4WithTwoClaimantsGetsNoStaleAnswer(t *testing.T) {
	f, request := newConvergedFixture(t), packet.AppendARPRequest(nil, localMAC, localAddress.IP, serviceIPv4)
	f.send(newAddressUpdate(remoteMAC, serviceIPv4, 2))
	f.expectAnswer(t, "one claimant", request, remoteMAC)
	f.expectAnswer(t, "ARP probe", packet.AppendARPRequest(nil, localMAC, 0, serviceIPv4), 0)
	f.send(newAddressUpdate(otherMAC, serviceIPv4, 3))
	if frames := f.takeFrames(rackHost.Address); len(frames) != 1 || !slices.Equal(frames[0], packet.AppendGratuitousARP(nil, otherMAC, serviceIPv4)) {
		t.Errorf("the rack got %x, expected one gratuitous ARP of the new owner", frames)
	}
	f.expectAnswer(t, "two claimants", request, 0)
	f.send(newDeclaration(serviceIPv4.ToIP(), remoteMAC, remoteRack, 4))
	if f.receiveFrame(request); f.edge.device.Counters.RequestsDirected != 1 {
		t.Errorf("binding of the first claimant: directed %d requests, expected 1", f.edge.device.Counters.RequestsDirected)
	}
	f.send(newAddressUpdate(otherMAC, serviceIPv4, 5))
	f.expectAnswer(t, "address that is newer than the binding", request, 0)
}

// runGuest plays a guest at localMAC that has serviceIPv6, and returns its replies. It sends them if isDelivered.
func (f *fixture) runGuest(duration time.Duration, isOverride, isDelivered bool) (replies [][]byte) {
	for end := f.Now.Add(duration); f.Now < end; f.RunFor(10 * time.Millisecond) {
		for _, frame := range f.takeFrames(rackHost.Address) {
			if probe, isND := packet.DecodeND(frame); isND && !probe.IsAdvertisement && probe.TargetIP == serviceIPv6 {
				reply := encodeLinkFrame(localRack, packet.AppendND(nil, probe.LinkMAC, localMAC, &packet.ND{
					IsAdvertisement: true, IsSolicited: true, IsOverride: isOverride, SourceIP: serviceIPv6, DestinationIP: probe.SourceIP, TargetIP: serviceIPv6,
				}))
				if replies = append(replies, reply); isDelivered {
					f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, reply)
				}
			}
		}
	}
	return replies
}

func (f *fixture) announceServiceIP() {
	frame := packet.AppendBindingAnnouncement(nil, &newBindingUpdate(serviceIPv6, localMAC, localRack, 0).Records[0])
	f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, frame))
}

func TestBindingNeedsAnAnswerToACurrentProbe(t *testing.T) {
	f := newConvergedFixture(t)
	const rivalSequence = fabric.Sequence(2 * peeringtest.WallClock)
	f.send(newBindingUpdate(serviceIPv6, remoteMAC, remoteRack, rivalSequence))
	f.announceServiceIP()
	oldReplies := f.runGuest(100*time.Millisecond, true, false)
	f.runGuest(time.Second, true, false)
	f.injectDatagram(node.DataChannel, rackHost.Address, oldReplies[0])
	if len(f.reflector.Bindings) > 0 {
		t.Fatalf("advertised %+v without a current answer", f.reflector.Bindings)
	}
	f.runGuest(time.Second, true, true)
	if expected := newBindingUpdate(serviceIPv6, localMAC, localRack, rivalSequence+1).Records[0]; len(f.reflector.Bindings) == 0 || f.reflector.Bindings[0] != expected {
		t.Errorf("advertised %+v, expected %+v", f.reflector.Bindings, expected)
	}
}

func TestAnycastAddressIsNotBound(t *testing.T) {
	f := newConvergedFixture(t)
	f.announceServiceIP()
	if replies := f.runGuest(time.Second, false, true); len(replies) == 0 || len(f.reflector.Bindings) > 0 {
		t.Errorf("advertised %+v after %d answers without the O flag", f.reflector.Bindings, len(replies))
	}
}

func TestIsolatedSwitchNeitherAdvertisesNorExpiresBindings(t *testing.T) {
	f := newConvergedFixture(t)
	f.send(newBindingUpdate(guestIP, localMAC, localRack, 1))
	f.announceServiceIP()
	oldReplies := f.runGuest(100*time.Millisecond, true, false)
	f.Disconnect(f.reflector)
	f.runGuest(2*f.edge.device.Config.AddressTimeout, true, true)

	f.connectReflector()
	f.injectDatagram(node.DataChannel, rackHost.Address, oldReplies[0])
	if len(f.reflector.Bindings) > 0 {
		t.Fatalf("advertised %+v after reconnection", f.reflector.Bindings)
	}
	f.send(&wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: testVNI}}})
	if expected := newBindingUpdate(guestIP, localMAC, localRack, 1).Records; !slices.Equal(f.reflector.Bindings, expected) {
		t.Fatalf("sent %+v after reconnection, expected only the copy of %+v", f.reflector.Bindings, expected)
	}
	if f.runGuest(2*time.Second, true, true); f.reflector.Bindings[len(f.reflector.Bindings)-1].IP != serviceIPv6 {
		t.Errorf("sent %+v, expected the IP that was announced before the isolation", f.reflector.Bindings)
	}
}

func TestFormerOwnerOfEqualRankReclaimsOnlyFromSilentOwner(t *testing.T) {
	for isSilent, expectedCount := range map[bool]int{false: 0, true: 1} {
		f, rival := newConvergedFixture(t), newBindingUpdate(serviceIPv6, remoteMAC, remoteRack, 2)
		f.echoBindings()
		f.send(newBindingUpdate(serviceIPv6, localMAC, localRack, 1), rival)
		f.runGuest(3*time.Second, true, true)
		f.takeFrames(remoteSwitch.Address)
		if f.runGuest(time.Second, true, true); !f.hasVerificationRequest() {
			t.Error("the new owner was not verified in the fourth second")
		}
		if isSilent {
			rival.Records[0].WithdrawnAt = 1
			f.send(rival)
		}
		if f.runGuest(2*learning.ClaimLifetime, true, true); len(f.reflector.Bindings) != expectedCount || !isSilent && f.edge.neighborCache.CountBindingTasks() != 0 {
			t.Errorf("isSilent=%t: advertised %+v with %d tasks left, expected %d reclaims", isSilent, f.reflector.Bindings, f.edge.neighborCache.CountBindingTasks(), expectedCount)
		}
	}
}

func TestIPv4OnlyVMsGetNoBinding(t *testing.T) {
	f := newConvergedFixture(t)
	for mac, ip := range map[fabric.MAC]fabric.IPv4{localMAC: localAddress.IP, otherMAC: serviceIPv4} {
		if destinations := f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, packet.AppendGratuitousARP(nil, mac, ip))); slices.Contains(destinations, remoteSwitch.Address) {
			t.Errorf("the announcement of %v was flooded", mac)
		}
	}
	if f.edge.tenants.Find(testVNI).Bindings != nil || f.edge.neighborCache.CountBindingTasks() != 0 {
		t.Error("announcements allocated a binding")
	}
}

func TestMigratedIPv6OnlyVMIsProbedOnceItsBindingsArrive(t *testing.T) {
	f := newConvergedFixture(t)
	f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, packet.AppendRARP(nil, otherMAC)))
	f.send(newAddressUpdate(otherMAC, 0, 1), newBindingUpdate(serviceIPv6, otherMAC, remoteRack, 1))
	if !f.takeIPv6Probe(otherMAC) {
		t.Error("the VM was not probed at its IPv6 address")
	}
}

func TestStaticSegmentIsAdvertisedUntilItIsRemoved(t *testing.T) {
	f, rackMAC := newConvergedFixture(t), packet.GetRackMAC(localRack)
	f.edge.device.Config.AddressTimeout = 3 * time.Second
	f.reflector.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.Addresses:
			f.reflector.Send(message)
		case *wire.Barrier:
			f.reflector.Send(&wire.BarrierAck{ID: message.ID})
		}
	}
	for _, step := range []struct {
		segments []config.VNIRange
		expected fabric.RackID
	}{{[]config.VNIRange{{First: testVNI, Last: testVNI}}, localRack}, {nil, fabric.NoRack}} {
		f.edge.links.List()[0].StaticSegments, f.reflector.Addresses = step.segments, nil
		f.RunFor(3 * f.edge.device.Config.AddressTimeout)
		sent := slices.DeleteFunc(f.reflector.Addresses, func(record fabric.Address) bool { return record.MAC != rackMAC })
		if len(sent) != 1 || sent[0].Location() != step.expected {
			t.Errorf("with static segments %v the switch sent %+v, expected one record with rack %d", step.segments, sent, step.expected)
		}
	}
}

func TestMigratedIPv6OnlyVMIsProbedOnceItsTenantSegmentIsJoined(t *testing.T) {
	const vni = testVNI + 1
	f, address, binding := newConvergedFixture(t), newAddressUpdate(otherMAC, 0, 1), newBindingUpdate(serviceIPv6, otherMAC, remoteRack, 1)
	f.reflector.OnMessage, address.IsBulk, binding.IsBulk, address.Records[0].VNI, binding.Records[0].VNI = nil, true, true, vni, vni
	f.injectDatagram(node.DataChannel, rackHost.Address,
		packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: localRack, VNI: vni, Frame: packet.AppendRARP(nil, otherMAC)}))
	f.reflector.Send(address)
	f.reflector.Send(binding)
	if f.send(newAnswerEnd(vni)); !f.takeIPv6Probe(otherMAC) {
		t.Error("the VM was not probed at its IPv6 address")
	}
}

// takeIPv6Probe reports whether the rack was sent a solicitation of serviceIPv6 for mac.
func (f *fixture) takeIPv6Probe(mac fabric.MAC) bool {
	return slices.ContainsFunc(f.takeFrames(rackHost.Address), func(frame []byte) bool {
		probe, _ := packet.DecodeND(frame)
		return probe.TargetIP == serviceIPv6 && packet.GetDestination(frame) == mac
	})
}

// observeWithdrawal returns a flag that is set once the switch has sent a tombstone of ip.
func (f *fixture) observeWithdrawal(ip fabric.IP) *bool {
	isWithdrawn, previous := false, f.reflector.OnMessage
	f.reflector.OnMessage = func(message wire.Message) {
		if update, isUpdate := message.(*wire.Bindings); isUpdate && update.Records[0].IP == ip && update.Records[0].IsWithdrawn() {
			isWithdrawn = true
		}
		previous(message)
	}
	return &isWithdrawn
}

func TestSearchWithdrawsIPv6UnlessItIsTheLastProbeTarget(t *testing.T) {
	for _, test := range []struct {
		ipv4                     fabric.IPv4
		hasLinkLocal, isExpected bool
	}{{serviceIPv4, false, true}, {0, true, true}, {0, false, false}} {
		f, owner := newConvergedFixture(t), newAddressUpdate(otherMAC, test.ipv4, 5)
		owner.Records[0].Rack = localRack
		if f.send(owner, newBindingUpdate(serviceIPv6, otherMAC, localRack, 5)); test.hasLinkLocal {
			f.send(newBindingUpdate(netip.MustParseAddr("fe80::3").As16(), otherMAC, localRack, 5))
		}
		isWithdrawn := f.observeWithdrawal(serviceIPv6)
		f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newSolicitation(guestIP, localMAC)))
		if f.RunFor(time.Second); *isWithdrawn != test.isExpected {
			t.Errorf("%+v: the binding is withdrawn: %t", test, *isWithdrawn)
		}
	}
}
