package edge

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/paths"
)

// addDeadRacks gives each of count racks one VM, and a link to a switch that no reflector hears. It returns the MACs.
func (f *fixture) addDeadRacks(count int) (macs []fabric.MAC) {
	for index := range count {
		address, attachment := remoteAddress, remoteAttachment
		address.MAC, address.Rack, address.IP = remoteMAC+0x1000+fabric.MAC(index), 1000+fabric.RackID(index), 0
		attachment.Rack, attachment.Switch, attachment.Endpoint = address.Rack, stranger.RouterID, stranger.Address
		f.reflector.Send(&wire.Attachments{Records: []fabric.Attachment{attachment}})
		f.reflector.Send(&wire.Addresses{Records: []fabric.Address{address}})
		macs = append(macs, address.MAC)
	}
	f.RunFor(settleTime)
	return macs
}

func (f *fixture) sendFramesTo(macs []fabric.MAC) {
	for _, mac := range macs {
		f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, mac)))
	}
}

// listSentPackets returns the packets of kind in f.output.
func (f *fixture) listSentPackets(kind packet.Kind) (packets []packet.Packet) {
	for _, datagram := range f.output {
		var sent packet.Packet
		if packet.Decode(datagram.Payload, &sent) == nil && sent.Kind == kind {
			packets = append(packets, sent)
		}
	}
	return packets
}

func TestSearchesOfOtherRacksDoNotStarveOne(t *testing.T) {
	f := newLinkDownFixture(t)
	deadMACs, interval := f.addDeadRacks(600), f.edge.device.Config.BFDInterval
	// The first pass meets new searches, and the last ones that have failed.
	for elapsed := 0 * interval; elapsed < 2*paths.MaxHoldTime; elapsed += 4 * interval {
		f.output = nil
		for range 4 {
			f.sendFramesTo(deadMACs)
			f.sendOutboundFrames(1)
			f.RunFor(interval)
		}
		if !slices.ContainsFunc(f.listSentPackets(packet.KindPathRequest), func(p packet.Packet) bool { return p.Rack == remoteRack }) {
			t.Errorf("no path request for rack %d within %v from %v", remoteRack, 4*interval, elapsed)
		}
	}
}

func TestHoldQueueKeepsRoomForOtherRacks(t *testing.T) {
	f := newLinkDownFixture(t)
	deadMACs := f.addDeadRacks(20)
	for range forwarding.MaxHeldPackets {
		f.sendFramesTo(deadMACs)
	}
	f.sendOutboundFrames(10)
	f.injectPathReply(packet.LinkGood, f.Now)
	if count := len(f.listSentPackets(packet.KindUnicast)); count != 10 {
		t.Errorf("sent %d frames to the rack that has answered, expected 10", count)
	}
}

func TestHeldBroadcastNamesEachRackOnce(t *testing.T) {
	f := newConvergedFixture(t)
	const rackCount = 300
	f.addDeadRacks(rackCount)
	f.output = nil
	f.sendFramesTo([]fabric.MAC{fabric.BroadcastMAC})
	f.RunFor(settleTime)
	f.send(&wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}})
	f.RunFor(2 * paths.MaxHoldTime)
	var racks []fabric.RackID
	for _, p := range f.listSentPackets(packet.KindBroadcast) {
		racks = append(racks, p.Racks...)
	}
	slices.Sort(racks)
	if namedCount, distinctCount := len(racks), len(slices.Compact(racks)); namedCount != rackCount+1 || distinctCount != namedCount {
		t.Errorf("the copies have %d names of %d racks, expected %d of each", namedCount, distinctCount, rackCount+1)
	}
}
