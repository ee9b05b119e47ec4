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
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// newLinkDownFixture returns a switch whose record says that the only link of remoteRack is down.
func newLinkDownFixture(t *testing.T) *fixture {
	f, record := newConvergedFixture(t), remoteAttachment
	record.Sequence, record.State = 2, fabric.LinkDown
	f.send(&wire.Attachments{Records: []fabric.Attachment{record}})
	return f
}

func (f *fixture) sendOutboundFrames(count int) {
	for range count {
		f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC)))
	}
}

// injectPathReply returns the kinds of the resulting output.
func (f *fixture) injectPathReply(quality packet.LinkQuality, requestedAt fabric.Instant) (kinds []packet.Kind) {
	reply := packet.Packet{Kind: packet.KindPathReply, Sender: remoteSwitch.RouterID, Ingress: self.RouterID, Rack: remoteRack, Quality: quality, RequestedAt: requestedAt}
	f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &reply))
	for _, datagram := range f.output {
		var sent packet.Packet
		if packet.Decode(datagram.Payload, &sent) == nil {
			kinds = append(kinds, sent.Kind)
		}
	}
	return kinds
}

func TestOnlyACurrentPathReplyOverridesARecord(t *testing.T) {
	for name, test := range map[string]struct {
		quality        packet.LinkQuality
		age            time.Duration
		expectsUnicast bool
	}{
		"good": {packet.LinkGood, 0, true}, "slow": {packet.LinkSlow, 0, true}, "flapping": {packet.LinkFlapping, 0, true},
		"unusable": {packet.LinkUnusable, 0, false}, "expired": {packet.LinkGood, paths.AnswerLifetime, false},
		"expired flapping": {packet.LinkFlapping, paths.AnswerLifetime / 2, false}, "from the future": {packet.LinkGood, -time.Second, false},
	} {
		f := newLinkDownFixture(t)
		f.sendOutboundFrames(1)
		if kinds := f.injectPathReply(test.quality, f.Now.Add(-test.age)); slices.Contains(kinds, packet.KindUnicast) != test.expectsUnicast {
			t.Errorf("%s: sent the kinds %v, expected a unicast: %t", name, kinds, test.expectsUnicast)
		}
	}
}

func TestSearchIsBoundedAndEnds(t *testing.T) {
	f := newLinkDownFixture(t)
	f.sendOutboundFrames(forwarding.MaxHeldPackets + 1)
	status := f.edge.GetStatus(f.Now)
	if status.HeldCount != forwarding.MaxHeldPackets || status.Counters.PathRequests != 1 || status.Drops[node.DropNoNextHop.String()] != 1 {
		t.Errorf("after a burst, expected a full queue, one request and one drop: %+v", status)
	}
	f.RunFor(paths.MaxHoldTime + 2*tuning.PathHoldDown)
	status = f.edge.GetStatus(f.Now)
	if isSearching := f.edge.paths.IsSearching(f.edge.paths.FindRack(remoteRack)); status.HeldCount != 0 || status.Drops[node.DropNoNextHop.String()] != forwarding.MaxHeldPackets+1 || isSearching {
		t.Errorf("after the timeouts, expected no held packet and no search: isSearching is %t, %+v", isSearching, status)
	}
}

func TestHealthyTrafficStartsNoSearch(t *testing.T) {
	f := newConvergedFixture(t)
	for range 10 {
		f.sendOutboundFrames(1)
		f.RunFor(settleTime)
	}
	if counters := f.edge.GetStatus(f.Now).Counters; counters.Tunneled != 10 || counters.PathRequests != 0 {
		t.Errorf("expected 10 tunneled frames and no request: %+v", counters)
	}
}

func TestFrameFollowsTimeoutButNotDeletion(t *testing.T) {
	for _, isTimeout := range []bool{true, false} {
		f, tombstone := newConvergedFixture(t), remoteAddress
		tombstone.Withdraw(f.edge.device.Clock.Read(f.Now), isTimeout)
		f.send(&wire.Addresses{Records: []fabric.Address{tombstone}})
		destinations := f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC)))
		if slices.Contains(destinations, remoteSwitch.Address) != isTimeout {
			t.Errorf("sent to %v after a tombstone with isTimeout %t", destinations, isTimeout)
		}
	}
}

func TestCutOffSwitchDoesNotHoldRedirectedFrameForItsFailedLink(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		f := newConvergedFixture(t)
		f.reflector.IsClosed = isCutOff
		f.RunFor(time.Second)
		// The rack stops answering, so BFD fails on a link that has carrier.
		f.BeforeStep = func() {}
		f.RunFor(time.Second)
		f.Datagrams = nil
		f.edge.HandleDatagram(f.Now, node.DataChannel, remoteSwitch.Address, encodeUnicast(remoteSwitch.RouterID, remoteRack, localRack, true))
		isSent := slices.ContainsFunc(f.Datagrams, func(datagram peeringtest.Datagram) bool {
			var sent packet.Packet
			return datagram.To == rackHost.Address && packet.Decode(datagram.Payload, &sent) == nil && sent.Kind == packet.KindLinkFrame
		})
		if isHeld := f.edge.GetStatus(f.Now).HeldCount == 1; isSent != isCutOff || isHeld == isCutOff {
			t.Errorf("isSent is %t and isHeld %t while isCutOff is %t", isSent, isHeld, isCutOff)
		}
	}
}

func TestOnlyACutOffSwitchRevertsToItsOwnRecord(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		f := newConvergedFixture(t)
		f.send(&wire.Addresses{Records: []fabric.Address{localAddress}})
		f.reflector.IsClosed = isCutOff
		f.RunFor(time.Second)
		destinations := f.injectDatagram(node.DataChannel, remoteSwitch.Address, encodeUnicast(remoteSwitch.RouterID, remoteRack, otherRack, true))
		if slices.Contains(destinations, rackHost.Address) != isCutOff {
			t.Errorf("sent to %v while isCutOff is %t", destinations, isCutOff)
		}
	}
}

func TestFailureNoticeCountsOnlyWithoutReflector(t *testing.T) {
	f, sibling := newConvergedFixture(t), remoteAttachment
	sibling.Switch, sibling.Endpoint = stranger.RouterID, stranger.Address
	f.send(&wire.Attachments{Records: []fabric.Attachment{sibling}}, &wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}})
	notice := packet.Append(nil, &packet.Packet{Kind: packet.KindFailureNotice, Sender: remoteSwitch.RouterID, Suspect: stranger.RouterID})
	for _, isCutOff := range []bool{false, true} {
		f.reflector.IsClosed = isCutOff
		f.RunFor(500 * time.Millisecond)
		f.injectDatagram(node.LivenessChannel, remoteSwitch.Address, notice)
		if isReachable := f.edge.paths.FindRemote(stranger.RouterID).IsReachable(); isReachable == isCutOff {
			t.Errorf("isReachable is %t while isCutOff is %t", isReachable, isCutOff)
		}
	}
	f.edge.paths.SetView(f.Now, []fabric.RouterID{remoteSwitch.RouterID, stranger.RouterID}, true)
	if f.edge.paths.FindRemote(stranger.RouterID).IsReachable() {
		t.Error("a withdrawn switch counts before returnDelay")
	}
	if f.edge.paths.AdvanceRemovals(f.Now.Add(paths.ReturnDelay), bfd.GracePeriod{}); !f.edge.paths.FindRemote(stranger.RouterID).IsReachable() {
		t.Error("the feed's reachable set has not replaced the notice")
	}
}

func TestFlowLeavesSilentNextHopWhileDetectionIsDeferred(t *testing.T) {
	f, silent := newConvergedFixture(t), remoteAttachment
	silent.Switch, silent.Endpoint = stranger.RouterID, stranger.Address
	f.send(&wire.Attachments{Records: []fabric.Attachment{silent}}, &wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}})
	f.edge.device.Stall.Host = overloadedHost{}
	countSilentFrames := func() (count int) {
		for source := range fabric.MAC(16) {
			f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC+source<<8, remoteMAC)))
		}
		f.output = nil
		f.RunFor(2 * settleTime)
		for _, datagram := range f.output {
			if datagram.To == stranger.Address {
				count++
			}
		}
		return count
	}
	if before, after := countSilentFrames(), countSilentFrames(); before == 0 || after != 0 || f.edge.device.Counters.TunnelFailures != 0 {
		t.Errorf("sent %d and then %d frames to the silent switch, with %d tunnel failures: expected some, 0 and 0", before, after, f.edge.device.Counters.TunnelFailures)
	}
}

func TestFrameWithoutPathTakesTheLastKnownOne(t *testing.T) {
	silent := remoteAttachment
	silent.Switch, silent.Endpoint = stranger.RouterID, stranger.Address
	for name, test := range map[string]struct{ isWithdrawnBefore, isCutOff, isWithdrawnAfter, expectsFrame bool }{
		"not withdrawn":                  {isCutOff: true, expectsFrame: true},
		"withdrawn":                      {isWithdrawnBefore: true},
		"withdrawn before the isolation": {isWithdrawnBefore: true, isCutOff: true},
		"withdrawn during the isolation": {isCutOff: true, isWithdrawnAfter: true, expectsFrame: true},
	} {
		f := newFixture(t, &wire.Addresses{Records: []fabric.Address{remoteAddress}}, &wire.Attachments{Records: []fabric.Attachment{silent}},
			&wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}})
		if test.isWithdrawnBefore {
			f.send(&wire.Reachability{Removed: []fabric.RouterID{stranger.RouterID}})
		}
		f.RunFor(time.Second)
		f.reflector.IsClosed = test.isCutOff
		if f.RunFor(time.Second); test.isWithdrawnAfter {
			f.edge.paths.ReceiveControl(f.Now, nil, &packet.Packet{Kind: packet.KindFailureNotice, Suspect: stranger.RouterID})
		}
		for range 2 * paths.MaxHoldTime / settleTime {
			f.sendOutboundFrames(1)
			f.RunFor(settleTime)
		}
		if dropCount := f.edge.device.Drops[node.DropNoNextHop]; (dropCount == 0) != test.expectsFrame {
			t.Errorf("%s: dropped %d frames, expected none: %t", name, dropCount, test.expectsFrame)
		}
	}
}

// Reflectors that restart while a rack's switches are cut off have its addresses, but not its attachments.
func TestFrameForRackWithoutAttachmentsTakesARelay(t *testing.T) {
	f, moved := newConvergedFixture(t), remoteAddress
	moved.Rack, moved.Sequence = 99, moved.Sequence+1
	f.send(&wire.Addresses{Records: []fabric.Address{moved}})
	f.sendOutboundFrames(1)
	reply := packet.Packet{
		Kind: packet.KindPathReply, Sender: remoteSwitch.RouterID, Ingress: self.RouterID, Rack: moved.Rack,
		Quality: packet.LinkGood, RequestedAt: f.Now, IsRelayed: true,
	}
	f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &reply))
	if status := f.edge.GetStatus(f.Now); status.Counters.PathRequests == 0 || status.Counters.Detours != 1 {
		t.Errorf("expected a path request, and one frame through the relay: %+v", status)
	}
}

func TestRelayedAnswerEndsWithTheLinkThatItMayHaveReported(t *testing.T) {
	for lastQuality, expectedDetourCount := range map[packet.LinkQuality]uint64{packet.LinkFlapping: 1, packet.LinkUnusable: 0} {
		f, withdrawn := newLinkDownFixture(t), remoteAttachment
		withdrawn.Switch, withdrawn.Endpoint, withdrawn.State = stranger.RouterID, stranger.Address, fabric.LinkDown
		f.send(&wire.Attachments{Records: []fabric.Attachment{withdrawn}}, &wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}})
		f.injectPathReply(packet.LinkFlapping, f.Now)
		relayed := packet.Packet{
			Kind: packet.KindPathReply, Sender: stranger.RouterID, Ingress: self.RouterID, Rack: remoteRack, Quality: packet.LinkGood, RequestedAt: f.Now, IsRelayed: true,
		}
		f.injectDatagram(node.DataChannel, stranger.Address, packet.Append(nil, &relayed))
		f.RunFor(10 * time.Millisecond)
		f.injectPathReply(lastQuality, f.Now)
		f.sendOutboundFrames(1)
		if detourCount := f.edge.GetStatus(f.Now).Counters.Detours; detourCount != expectedDetourCount {
			t.Errorf("after the quality %v, %d frames took the relay, expected %d", lastQuality, detourCount, expectedDetourCount)
		}
	}
}
