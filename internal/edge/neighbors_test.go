package edge

import (
	"bytes"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

func (f *fixture) receiveFrame(frame []byte) {
	f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, frame))
}

// echoBindings makes the reflector return each binding, as a real one does.
func (f *fixture) echoBindings() {
	f.reflector.OnMessage = func(message wire.Message) {
		if update, isUpdate := message.(*wire.Bindings); isUpdate {
			f.reflector.Send(update)
		}
	}
}

// answerProbes plays a rack whose replies to probes come from makeReply, which may return nil.
func (f *fixture) answerProbes(duration time.Duration, makeReply func(probe []byte) []byte) {
	for end := f.Now.Add(duration); f.Now < end; f.RunFor(10 * time.Millisecond) {
		for _, frame := range f.takeFrames(rackHost.Address) {
			if _, isProbe := packet.DecodeProbeMAC(packet.GetSource(frame)); isProbe {
				if reply := makeReply(frame); reply != nil {
					f.receiveFrame(reply)
				}
			}
		}
	}
}

// hasVerificationRequest reports whether the switch has asked the remote one to probe an IP of remoteMAC.
func (f *fixture) hasVerificationRequest() bool {
	return slices.ContainsFunc(f.takeFrames(remoteSwitch.Address), func(frame []byte) bool {
		return packet.GetSource(frame) == packet.GetRackMAC(fabric.NoRack) && packet.GetDestination(frame) == remoteMAC
	})
}

func TestOwnerThatCannotBeVerifiedIsNotAnswered(t *testing.T) {
	detached := remoteAttachment
	detached.Sequence, detached.State = 2, fabric.LinkDown
	for name, injectFault := range map[string]func(*fixture){
		"detached rack":      func(f *fixture) { f.send(&wire.Attachments{Records: []fabric.Attachment{detached}}) },
		"unreachable switch": func(f *fixture) { f.send(&wire.Reachability{Removed: []fabric.RouterID{remoteSwitch.RouterID}}) },
		"no reflector":       func(f *fixture) { f.Disconnect(f.reflector) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newConvergedFixture(t)
			f.send(newAddressUpdate(remoteMAC, serviceIPv4, 2), newDeclaration(serviceIPv6, remoteMAC, remoteRack, 3))
			requests := [][]byte{packet.AppendARPRequest(nil, localMAC, localAddress.IP, serviceIPv4), newSolicitation(guestIP, localMAC)}
			for _, request := range requests {
				f.expectAnswer(t, "before the fault", request, remoteMAC)
			}
			injectFault(f)
			f.RunFor(time.Second)
			for _, request := range requests {
				f.receiveFrame(request)
			}
			if counters := &f.edge.device.Counters; counters.ARPAnswered != 1 || counters.NDAnswered != 1 {
				t.Errorf("answered %d ARP requests and %d solicitations, expected only one of each, before the fault", counters.ARPAnswered, counters.NDAnswered)
			}
		})
	}
}

func TestEachRequestOfBurstIsAnsweredAndVerified(t *testing.T) {
	const requestCount = 5000
	f := newConvergedFixture(t)
	f.send(newAddressUpdate(remoteMAC, serviceIPv4, 2))
	for range requestCount {
		f.receiveFrame(packet.AppendARPRequest(nil, localMAC, localAddress.IP, serviceIPv4))
	}
	f.RunFor(settleTime)
	var floodCount, verificationCount uint64
	for _, frame := range f.takeFrames(remoteSwitch.Address) {
		if packet.GetDestination(frame).IsMulticast() {
			floodCount++
		} else {
			verificationCount++
		}
	}
	if answerCount := f.edge.device.Counters.ARPAnswered; answerCount != requestCount || verificationCount != requestCount || floodCount != 0 {
		t.Errorf("of %d requests %d were answered, %d verified and %d flooded", requestCount, answerCount, verificationCount, floodCount)
	}
}

// countProbes passes request to the switch every millisecond for duration, and counts the probes that the rack gets for destination.
func (f *fixture) countProbes(request []byte, duration time.Duration, destination fabric.MAC) (probeCount int) {
	for end := f.Now.Add(duration); f.Now < end; f.RunFor(time.Millisecond) {
		f.receiveFrame(request)
	}
	for _, frame := range f.takeFrames(rackHost.Address) {
		if _, isProbe := packet.DecodeProbeMAC(packet.GetSource(frame)); isProbe && packet.GetDestination(frame) == destination {
			probeCount++
		}
	}
	return probeCount
}

func TestRequestsForSilentOwnerShareItsProbes(t *testing.T) {
	f := newConvergedFixture(t)
	f.send(newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 1))
	request := packet.AppendARPRequest(nil, otherMAC, serviceIPv4+1, serviceIPv4)
	if probeCount := f.countProbes(request, 3*time.Second, fabric.BroadcastMAC); probeCount == 0 || probeCount > 60 {
		t.Errorf("3,000 requests in 3 s caused %d broadcast probes, expected 1 to 60", probeCount)
	}
}

func TestClaimDoesNotPreventVerification(t *testing.T) {
	ip := serviceIPv4.ToIP()
	for name, startClaim := range map[string]func(*fixture){
		"unanswered reclaim": func(f *fixture) {
			f.send(newBindingUpdate(ip, remoteMAC, remoteRack, 2))
			f.send(newBindingUpdate(ip, localMAC, localRack, 3))
		},
		"unanswered announcement": func(f *fixture) { f.receiveFrame(packet.AppendGratuitousARP(nil, localMAC, serviceIPv4)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newConvergedFixture(t)
			f.send(newBindingUpdate(ip, localMAC, localRack, 1))
			f.echoBindings()
			startClaim(f)
			bindings := f.edge.tenants.Find(testVNI).Bindings
			if binding, _ := bindings.Get(ip); binding.MAC != localMAC || binding.IsWithdrawn() || f.edge.neighborCache.CountBindingTasks() != 1 {
				t.Fatalf("the binding is %+v with %d tasks, expected a live one of %v with 1", binding, f.edge.neighborCache.CountBindingTasks(), localMAC)
			}
			f.receiveFrame(packet.AppendARPRequest(nil, otherMAC, serviceIPv4+1, serviceIPv4))
			f.RunFor(time.Second)
			if binding, _ := bindings.Get(ip); !binding.IsWithdrawn() {
				t.Errorf("1 s after a request the binding of a silent owner is %+v, expected a tombstone", binding)
			}
		})
	}
}

func TestClaimWithoutProbeVerifiesTheOwner(t *testing.T) {
	t.Run("learning rate", func(t *testing.T) {
		f := newConvergedFixture(t)
		f.send(newAddressUpdate(remoteMAC, serviceIPv4, 2))
		f.edge.device.Config.Limits.LearningRate, f.edge.device.Config.Limits.AddressesPerRack = 1, 1
		for _, ip := range []fabric.IPv4{serviceIPv4 + 1, serviceIPv4 + 2, serviceIPv4} {
			f.receiveFrame(packet.AppendGratuitousARP(nil, localMAC, ip))
		}
		if f.RunFor(settleTime); !f.hasVerificationRequest() {
			t.Error("a refused announcement did not verify the former owner")
		}
	})
	t.Run("other sender MAC", func(t *testing.T) {
		f := newConvergedFixture(t)
		f.send(newAddressUpdate(remoteMAC, serviceIPv4, 2))
		frame := packet.AppendGratuitousARP(nil, otherMAC, serviceIPv4)
		localMAC.AppendTo(frame[6:6])
		f.receiveFrame(frame)
		if f.RunFor(settleTime); !f.hasVerificationRequest() || f.edge.neighborCache.CountBindingTasks() != 0 {
			t.Errorf("expected a verification of the former owner and no binding task, got %d tasks", f.edge.neighborCache.CountBindingTasks())
		}
	})
}

func TestVerificationReplyUpdatesBinding(t *testing.T) {
	for name, testCase := range map[string]struct {
		wasRouter, isWithdrawn bool
		reply                  packet.ND
	}{
		"forwarding enabled":  {reply: packet.ND{IsOverride: true, IsRouter: true}},
		"forwarding disabled": {wasRouter: true, reply: packet.ND{IsOverride: true}},
		"anycast":             {isWithdrawn: true},
		"other MAC":           {isWithdrawn: true, reply: packet.ND{IsOverride: true, LinkMAC: remoteMAC}},
	} {
		t.Run(name, func(t *testing.T) {
			f, update := newConvergedFixture(t), newBindingUpdate(serviceIPv6, localMAC, localRack, 1)
			update.Records[0].IsRouter = testCase.wasRouter
			f.send(update)
			f.echoBindings()
			f.receiveFrame(packet.AppendND(nil, 0x3333_ff00_0100, otherMAC, &packet.ND{SourceIP: guestIP, DestinationIP: groupIPv6, TargetIP: serviceIPv6, LinkMAC: otherMAC}))
			f.answerProbes(time.Second, func(frame []byte) []byte {
				probe, _ := packet.DecodeND(frame)
				if probe.TargetIP != serviceIPv6 {
					return nil
				}
				reply := testCase.reply
				reply.IsAdvertisement, reply.IsSolicited, reply.SourceIP, reply.DestinationIP, reply.TargetIP = true, true, serviceIPv6, probe.SourceIP, serviceIPv6
				return packet.AppendND(nil, probe.LinkMAC, localMAC, &reply)
			})
			if binding, _ := f.edge.tenants.Find(testVNI).Bindings.Get(serviceIPv6); binding.IsRouter != testCase.reply.IsRouter || binding.IsWithdrawn() != testCase.isWithdrawn {
				t.Errorf("the binding is %+v, expected router %t and withdrawn %t", binding, testCase.reply.IsRouter, testCase.isWithdrawn)
			}
		})
	}
}

func TestChangedBindingOfOneMACIsAnnounced(t *testing.T) {
	for name, modify := range map[string]func(*fabric.Binding){
		"Router flag":       func(previous *fabric.Binding) { previous.IsRouter = true },
		"handed-over claim": func(previous *fabric.Binding) { previous.WithdrawnAt = 1 },
	} {
		f, previous, current := newConvergedFixture(t), newBindingUpdate(serviceIPv6, remoteMAC, remoteRack, 1), newBindingUpdate(serviceIPv6, remoteMAC, remoteRack, 2)
		modify(&previous.Records[0])
		f.send(previous, current)
		if frames := f.takeFrames(rackHost.Address); len(frames) != 1 || !slices.Equal(frames[0], packet.AppendBindingAnnouncement(nil, &current.Records[0])) {
			t.Errorf("%s: the rack got %x, expected one announcement", name, frames)
		}
	}
}

func TestRefusedBindingEndsAnswersForFormerOwner(t *testing.T) {
	f := newConvergedFixture(t)
	f.send(newAddressUpdate(remoteMAC, serviceIPv4, 2))
	f.receiveFrame(packet.AppendGratuitousARP(nil, localMAC, serviceIPv4))
	f.answerProbes(4*time.Second, func(frame []byte) []byte {
		probe, _ := packet.DecodeARP(frame)
		return packet.AppendARPReply(nil, &probe, localMAC)
	})
	if !slices.ContainsFunc(f.reflector.Bindings, func(binding fabric.Binding) bool { return binding.MAC == remoteMAC && binding.IsWithdrawn() }) {
		t.Errorf("sent %+v to a reflector that returns no binding, expected a tombstone for %v", f.reflector.Bindings, remoteMAC)
	}
}

func TestDuplicateIPsAreLoggedOncePerInterval(t *testing.T) {
	f := newConvergedFixture(t)
	var log bytes.Buffer
	f.edge.device.Logger = slog.New(slog.NewTextHandler(&log, nil))
	for _, text := range []string{"10.0.0.1", "10.0.0.2", "10.0.0.3"} {
		ip := fabric.IP(netip.MustParseAddr(text).As16())
		f.send(newBindingUpdate(ip, localMAC, localRack, 1), newBindingUpdate(ip, remoteMAC, remoteRack, 2))
	}
	f.answerProbes(2*time.Second, func(frame []byte) []byte {
		probe, _ := packet.DecodeARP(frame)
		return packet.AppendARPReply(nil, &probe, localMAC)
	})
	reclaims := slices.DeleteFunc(f.reflector.Bindings, func(binding fabric.Binding) bool { return binding.IP == localAddress.IP.ToIP() })
	if count := strings.Count(log.String(), "duplicate IP address"); count != 1 || len(reclaims) != 0 {
		t.Errorf("logged %d duplicates after %d reclaims, expected 1 after 0", count, len(reclaims))
	}
}
