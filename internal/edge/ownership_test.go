package edge

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/learning"
)

func (f *fixture) receiveGuestFrame(input packet.Packet) {
	input.Kind, input.Rack, input.VNI, input.IsFromPort = packet.KindLinkFrame, localRack, testVNI, true
	f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &input))
}

// runServiceGuest plays a guest at localMAC that has serviceIPv4.
func (f *fixture) runServiceGuest(duration time.Duration, isDeclared bool) {
	f.answerProbes(duration, func(frame []byte) []byte {
		if probe, _ := packet.DecodeARP(frame); probe.TargetIP == serviceIPv4 {
			f.receiveGuestFrame(packet.Packet{IsDeclared: isDeclared, Frame: packet.AppendARPReply(nil, &probe, localMAC)})
		}
		return nil
	})
}

func (f *fixture) getServiceBinding() fabric.Binding {
	binding, _ := f.edge.tenants.Find(testVNI).Bindings.Get(serviceIPv4.ToIP())
	return binding
}

func newRemoteOwner(rank fabric.BindingRank, withdrawnAt uint32) *wire.Bindings {
	update := newBindingUpdate(serviceIPv4.ToIP(), remoteMAC, remoteRack, 3)
	update.Records[0].Rank, update.Records[0].WithdrawnAt = rank, withdrawnAt
	return update
}

func TestClaimAgainstRouteIPWaitsForTheOwnersRecord(t *testing.T) {
	announcement := packet.AppendGratuitousARP(nil, localMAC, serviceIPv4)
	for name, test := range map[string]struct {
		record        *wire.Bindings
		expectedOwner fabric.MAC
	}{
		"declared": {newRemoteOwner(fabric.RankDeclared, 0), remoteMAC},
		"learned":  {newRemoteOwner(fabric.RankUse, 0), localMAC},
		"silent":   {newRemoteOwner(fabric.RankUse, 1), localMAC},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConvergedFixture(t)
			f.send(newAddressUpdate(remoteMAC, serviceIPv4, 2))
			f.echoBindings()
			isForwarded := func(to fabric.Endpoint) bool {
				return slices.ContainsFunc(f.takeFrames(to), func(frame []byte) bool { return slices.Equal(frame, announcement) })
			}
			f.receiveGuestFrame(packet.Packet{AwaitsReturn: true, Frame: announcement})
			if f.RunFor(settleTime); isForwarded(rackHost.Address) || isForwarded(remoteSwitch.Address) {
				t.Fatal("the announcement was forwarded before the owner's record")
			}
			f.send(test.record)
			if isExpected := test.expectedOwner == localMAC; isForwarded(rackHost.Address) != isExpected || isForwarded(remoteSwitch.Address) != isExpected {
				t.Errorf("expected the announcement to be returned and flooded: %t", isExpected)
			}
			f.runServiceGuest(2*learning.ClaimLifetime, false)
			if binding := f.getServiceBinding(); binding.MAC != test.expectedOwner {
				t.Errorf("the binding is %+v, expected one of %v", binding, test.expectedOwner)
			}
		})
	}
}

func TestReplyTakesIPOnlyFromOwnerThatIsSilentOrUnreachable(t *testing.T) {
	detached := remoteAttachment
	detached.Sequence, detached.State = 2, fabric.LinkDown
	for name, message := range map[string]wire.Message{"silent": newRemoteOwner(fabric.RankUse, 1), "unreachable": &wire.Attachments{Records: []fabric.Attachment{detached}}} {
		f := newConvergedFixture(t)
		f.send(newRemoteOwner(fabric.RankUse, 0))
		f.echoBindings()
		f.receiveGuestFrame(packet.Packet{Frame: packet.AppendARPReply(nil, &packet.ARP{SenderMAC: remoteMAC, SenderIP: serviceIPv4, TargetIP: serviceIPv4}, localMAC)})
		if f.runServiceGuest(time.Second, false); f.getServiceBinding().MAC != remoteMAC || !f.hasVerificationRequest() {
			t.Fatalf("the binding is %+v, expected %v and its verification", f.getServiceBinding(), remoteMAC)
		}
		f.send(message)
		if f.runServiceGuest(time.Second, false); f.getServiceBinding().MAC != localMAC || f.getServiceBinding().Rank != fabric.RankReply {
			t.Errorf("%s owner: the binding is %+v, expected %v by reply", name, f.getServiceBinding(), localMAC)
		}
	}
}

func TestDeclaredOwnerReclaimsEveryTime(t *testing.T) {
	f := newConvergedFixture(t)
	f.send(newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 1))
	f.echoBindings()
	for round := range 3 {
		f.send(newBindingUpdate(serviceIPv4.ToIP(), remoteMAC, remoteRack, f.getServiceBinding().Sequence+1))
		if f.runServiceGuest(settleTime, true); f.getServiceBinding().MAC != localMAC || f.getServiceBinding().Rank != fabric.RankDeclared {
			t.Fatalf("round %d: the binding is %+v, expected the declaration of %v", round, f.getServiceBinding(), localMAC)
		}
	}
}

func TestLearnedOwnerDoesNotReclaimFromDeclaration(t *testing.T) {
	f := newConvergedFixture(t)
	f.send(newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 1), newRemoteOwner(fabric.RankDeclared, 0))
	if f.runServiceGuest(time.Second, false); len(f.reflector.Bindings) != 0 {
		t.Errorf("advertised %+v, expected no reclaim", f.reflector.Bindings)
	}
}

func TestRequestForLearnedIPGoesOnlyToItsOwner(t *testing.T) {
	f, request := newConvergedFixture(t), packet.AppendARPRequest(nil, localMAC, localAddress.IP, serviceIPv4)
	f.send(newRemoteOwner(fabric.RankUse, 0))
	f.receiveFrame(request)
	f.RunFor(time.Millisecond)
	frames, directed := f.takeFrames(remoteSwitch.Address), slices.Concat(remoteMAC.AppendTo(nil), request[6:])
	if len(frames) != 2 || !bytes.HasSuffix(frames[0], request) || !slices.Equal(frames[1], directed) || len(f.takeFrames(rackHost.Address)) != 0 {
		t.Errorf("tunneled %x, expected a verification with the request, then %x, and no answer", frames, directed)
	}
	f.send(&wire.Reachability{Removed: []fabric.RouterID{remoteSwitch.RouterID}})
	if f.receiveFrame(request); f.edge.device.Counters.RequestsDirected != 1 {
		t.Errorf("directed %d requests, expected none to an owner that cannot be verified", f.edge.device.Counters.RequestsDirected)
	}
}

func TestRequestIsFloodedOnceIfItsOwnerIsSilent(t *testing.T) {
	for isSilent, expectedCount := range map[bool]int{false: 0, true: 1} {
		f, request := newConvergedFixture(t), packet.AppendARPRequest(nil, otherMAC, serviceIPv4+1, serviceIPv4)
		f.send(newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 1))
		f.edge.HandleDatagram(f.Now, node.DataChannel, remoteSwitch.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindUnicast, VNI: testVNI, Sender: remoteSwitch.RouterID, Ingress: remoteSwitch.RouterID, SourceRack: remoteRack, Rack: localRack,
			Frame: append(packet.AppendIPProbe(nil, packet.GetSearchProbe(), localMAC, serviceIPv4.ToIP()), request...),
		}))
		if !isSilent {
			f.runServiceGuest(settleTime, false)
		}
		f.RunFor(time.Second)
		frames := slices.Concat(f.takeFrames(rackHost.Address), f.takeFrames(remoteSwitch.Address))
		if count := len(slices.DeleteFunc(frames, func(frame []byte) bool { return !slices.Equal(frame, request) })); count != expectedCount {
			t.Errorf("isSilent=%t: sent %d copies of the request, expected %d, none to its own rack", isSilent, count, expectedCount)
		}
	}
}

func TestRepliesOfDuplicateDoNotReclaim(t *testing.T) {
	f, reply := newConvergedFixture(t), packet.AppendARPReply(nil, &packet.ARP{SenderMAC: remoteMAC, TargetIP: serviceIPv4}, localMAC)
	f.send(newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 1))
	f.echoBindings()
	for range 4 {
		f.send(newBindingUpdate(serviceIPv4.ToIP(), remoteMAC, remoteRack, f.getServiceBinding().Sequence+1))
		f.receiveGuestFrame(packet.Packet{Frame: reply})
		f.runServiceGuest(settleTime, false)
	}
	if len(f.reflector.Bindings) != 0 {
		t.Errorf("advertised %+v, expected no reclaim", f.reflector.Bindings)
	}
}

func TestRequestedRouteIPGetsBindingUnlessItIsDeclared(t *testing.T) {
	for _, isDeclared := range []bool{false, true} {
		f, owner := newConvergedFixture(t), newAddressUpdate(localMAC, serviceIPv4, 5)
		owner.Records[0].Rack = localRack
		f.send(owner)
		f.echoBindings()
		f.receiveFrame(packet.AppendARPRequest(nil, otherMAC, serviceIPv4+1, serviceIPv4))
		if f.runServiceGuest(time.Second, isDeclared); (f.getServiceBinding().MAC == localMAC) == isDeclared {
			t.Errorf("isDeclared=%t: the binding is %+v", isDeclared, f.getServiceBinding())
		}
	}
}

func TestRackLocalFrameIsReviewedAndOnlyReturned(t *testing.T) {
	announcement := packet.AppendGratuitousARP(nil, localMAC, serviceIPv4)
	for rank, expectedCount := range map[fabric.BindingRank]int{fabric.RankUse: 1, fabric.RankDeclared: 0} {
		f := newConvergedFixture(t)
		f.send(newRemoteOwner(rank, 0))
		f.receiveGuestFrame(packet.Packet{AwaitsReturn: true, IsRackLocal: true, Frame: announcement})
		f.RunFor(settleTime)
		countCopies := func(to fabric.Endpoint) int {
			return len(slices.DeleteFunc(f.takeFrames(to), func(frame []byte) bool { return !slices.Equal(frame, announcement) }))
		}
		if returned, flooded := countCopies(rackHost.Address), countCopies(remoteSwitch.Address); returned != expectedCount || flooded != 0 {
			t.Errorf("owner of rank %v: returned %d copies and flooded %d, expected %d and 0", rank, returned, flooded, expectedCount)
		}
	}
}

func TestDeclaredIPsDoNotCountTowardTheLimitOfBindings(t *testing.T) {
	f := newConvergedFixture(t)
	for index := range fabric.IPv4(fabric.MaxBindingsPerMAC) {
		f.send(newBindingUpdate((serviceIPv4 + 1 + index).ToIP(), localMAC, localRack, 1))
	}
	f.echoBindings()
	for _, isDeclared := range []bool{false, true} {
		f.receiveGuestFrame(packet.Packet{IsDeclared: isDeclared, Frame: packet.AppendGratuitousARP(nil, localMAC, serviceIPv4)})
		if f.runServiceGuest(time.Second, isDeclared); (f.getServiceBinding().MAC == localMAC) != isDeclared {
			t.Errorf("isDeclared=%t: the binding is %+v", isDeclared, f.getServiceBinding())
		}
	}
}

func TestAnswerToGatewayTakesNoIPFromOwnerThatAnswers(t *testing.T) {
	for probe, expected := range map[packet.Probe]fabric.MAC{packet.GetSearchProbe(): localMAC, packet.GetGatewayProbe(remoteSwitch.RouterID): remoteMAC} {
		f := newConvergedFixture(t)
		f.send(newRemoteOwner(fabric.RankUse, 0))
		f.echoBindings()
		request, _ := packet.DecodeARP(packet.AppendIPProbe(nil, probe, fabric.BroadcastMAC, serviceIPv4.ToIP()))
		f.receiveGuestFrame(packet.Packet{Frame: packet.AppendARPReply(nil, &request, localMAC)})
		if f.runServiceGuest(time.Second, false); f.getServiceBinding().MAC != expected {
			t.Errorf("after an answer to %+v the binding is %+v, expected one of %v", probe, f.getServiceBinding(), expected)
		}
	}
}

func TestRenewalOfBindingLosesToConcurrentAnnouncement(t *testing.T) {
	for name, ownerRecords := range map[string][]fabric.Binding{
		"refresh after a migration": newDeclaration(serviceIPv4.ToIP(), localMAC, remoteRack, 3).Records,
		"higher rank":               newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 3).Records,
	} {
		t.Run(name, func(t *testing.T) {
			f := newConvergedFixture(t)
			f.send(&wire.Bindings{Records: ownerRecords})
			f.echoBindings()
			announced := newDeclaration(serviceIPv4.ToIP(), remoteMAC, remoteRack, fabric.Sequence(f.edge.device.Clock.Read(f.Now))).Records[0]
			f.runServiceGuest(f.edge.device.Config.AddressTimeout/3, true)
			if renewed := f.getServiceBinding(); renewed.Rack != localRack || renewed.Rank != fabric.RankDeclared || !announced.Supersedes(&renewed) {
				t.Errorf("the binding is %+v, expected a declaration in rack %d that %+v supersedes", renewed, localRack, announced)
			}
		})
	}
}

func TestAnnouncementSchedulesItsProbe(t *testing.T) {
	const maxDelay = 40 * time.Millisecond
	for _, deferralDuration := range []time.Duration{0, 2 * time.Second} {
		f := newConvergedFixture(t)
		f.send(newRemoteOwner(fabric.RankDeclared, 0))
		if deferralDuration > 0 {
			f.receiveGuestFrame(packet.Packet{IsDeclared: true, Frame: packet.AppendARPRequest(nil, localMAC, serviceIPv4, serviceIPv4+1)})
			f.RunFor(deferralDuration)
		}
		f.receiveGuestFrame(packet.Packet{IsDeclared: true, Frame: packet.AppendGratuitousARP(nil, localMAC, serviceIPv4)})
		announcedAt, probeCount := f.Now, f.edge.device.Counters.Probes
		for deadline := f.edge.Advance(f.Now); f.edge.device.Counters.Probes == probeCount && f.Now.Sub(announcedAt) <= maxDelay; deadline = f.edge.Advance(f.Now) {
			f.Now = deadline
		}
		if delay := f.Now.Sub(announcedAt); delay > maxDelay {
			t.Errorf("after a deferral of %v no deadline within %v of the announcement sent a probe", deferralDuration, delay)
		}
	}
}

func TestUsedRouteIPGetsBindingUnlessItIsDeclared(t *testing.T) {
	for _, isDeclared := range []bool{false, true} {
		f, owner := newConvergedFixture(t), newAddressUpdate(localMAC, serviceIPv4, 5)
		owner.Records[0].Rack = localRack
		f.send(owner)
		f.echoBindings()
		f.receiveGuestFrame(packet.Packet{IsDeclared: isDeclared, Frame: packet.AppendARPRequest(nil, localMAC, serviceIPv4, serviceIPv4+1)})
		if f.runServiceGuest(time.Second, isDeclared); (f.getServiceBinding().MAC == localMAC) == isDeclared {
			t.Errorf("isDeclared=%t: the binding is %+v", isDeclared, f.getServiceBinding())
		}
	}
}

func TestBindingsBeyondTheLimitOfTasksAge(t *testing.T) {
	const macCount, ipCount = 520, 64
	f := newConvergedFixture(t)
	var lastIP fabric.IPv4
	for number := range macCount {
		owner, bindings := newAddressUpdate(otherMAC+fabric.MAC(number), serviceIPv4-1-fabric.IPv4(number), 5), &wire.Bindings{}
		owner.Records[0].Rack = localRack
		for index := range ipCount {
			lastIP = serviceIPv4 + fabric.IPv4(number*ipCount+index)
			bindings.Records = append(bindings.Records, newDeclaration(lastIP.ToIP(), owner.Records[0].MAC, localRack, 5).Records[0])
		}
		f.reflector.Send(owner)
		f.reflector.Send(bindings)
	}
	isProbed := false
	f.answerProbes(30*time.Second, func(frame []byte) []byte {
		probe, _ := packet.DecodeARP(frame)
		isProbed = isProbed || probe.TargetIP == lastIP
		f.receiveGuestFrame(packet.Packet{IsDeclared: true, Frame: packet.AppendARPReply(nil, &probe, packet.GetDestination(frame))})
		return nil
	})
	if !isProbed {
		t.Errorf("the last of %d bindings was not probed in the first pass", macCount*ipCount)
	}
}
