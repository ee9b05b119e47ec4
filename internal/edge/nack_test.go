package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

func TestCopyForItsSourceRackFollowsNewerRecord(t *testing.T) {
	const nextRack = remoteRack + 100
	f, attachment, moved := newConvergedFixture(t), remoteAttachment, remoteAddress
	attachment.Rack, moved.Rack, moved.Sequence = nextRack, nextRack, remoteAddress.Sequence+1
	f.send(&wire.Attachments{Records: []fabric.Attachment{attachment}})
	f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindMigration, Rack: localRack, Target: localRack, Key: moved.Key}))
	f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC)))
	sent := f.listSentPackets(packet.KindUnicast)
	if len(sent) != 1 || sent[0].CopyID.Switch != self.RouterID {
		t.Fatalf("sent %+v, expected one frame with a retained copy", sent)
	}
	f.send(&wire.Addresses{Records: []fabric.Address{moved}})
	nack := packet.Append(nil, &packet.Packet{Kind: packet.KindNack, Sender: remoteSwitch.RouterID, CopyID: sent[0].CopyID, Target: localRack, ExcludedRack: remoteRack})
	f.injectDatagram(node.DataChannel, remoteSwitch.Address, nack)
	if sent = f.listSentPackets(packet.KindUnicast); len(sent) != 1 || sent[0].Rack != nextRack {
		t.Errorf("sent %+v, expected the copy for rack %d", sent, nextRack)
	}
	if destinations := f.injectDatagram(node.DataChannel, remoteSwitch.Address, nack); len(destinations) > 0 {
		t.Errorf("a repeated Nack sent to %v, expected nothing", destinations)
	}
}

func TestRecordOfSourceRackReleasesOnlyThatRacksCopy(t *testing.T) {
	for holderRack, expectedNackCount := range map[fabric.RackID]int{fabric.NoRack: 0, remoteRack: 1} {
		f := newConvergedFixture(t)
		f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindUnicast, Sender: remoteSwitch.RouterID, Ingress: remoteSwitch.RouterID, VNI: testVNI, SourceRack: remoteRack, Rack: localRack,
			Sequence: remoteAddress.Sequence - 1, CopyID: packet.CopyID{Switch: remoteSwitch.RouterID, Rack: holderRack, Number: 1}, Frame: newFrame(otherMAC, remoteMAC),
		}))
		nackCount, frameCount := len(f.listSentPackets(packet.KindNack)), len(f.takeFrames(rackHost.Address))
		if nackCount != expectedNackCount || nackCount+frameCount != 1 {
			t.Errorf("CopyID.Rack %d: sent %d Nacks and %d frames, expected %d and %d", holderRack, nackCount, frameCount, expectedNackCount, 1-expectedNackCount)
		}
	}
}

func TestCopyIsNotTunneledToTheRackOfItsOriginal(t *testing.T) {
	const nextRack = remoteRack + 100
	for target, expectedCount := range map[fabric.RackID]int{nextRack: 1, remoteRack: 0} {
		f, attachment := newConvergedFixture(t), remoteAttachment
		attachment.Rack = nextRack
		f.send(&wire.Attachments{Records: []fabric.Attachment{attachment}})
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindMigration, Rack: localRack, Target: localRack, Key: remoteAddress.Key}))
		f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC)))
		id := f.listSentPackets(packet.KindUnicast)[0].CopyID
		f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindNack, Sender: remoteSwitch.RouterID, CopyID: id, Target: target, ExcludedRack: nextRack + 1,
		}))
		if sent := f.listSentPackets(packet.KindUnicast); len(sent) != expectedCount {
			t.Errorf("tunneled %+v for the target %d, expected %d frames", sent, target, expectedCount)
		}
	}
}

func TestCopyForRackOfItsOriginalTakesAnotherSwitch(t *testing.T) {
	const unreachableRack, redirectedRack = remoteRack + 100, remoteRack + 101
	// The second target makes the cut-off switch fall back on its own record.
	for _, target := range []fabric.RackID{remoteRack, unreachableRack} {
		f, original := newTwoNextHopFixture(t)
		f.edge.HandleDisconnect(f.Now, f.reflector.Connection)
		f.RunFor(5 * time.Second)
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindMigration, Rack: localRack, Target: localRack, Key: remoteAddress.Key}))
		f.injectDatagram(node.DataChannel, rackHost.Address, original)
		id := f.listSentPackets(packet.KindUnicast)[0].CopyID
		hops := f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindNack, Sender: remoteSwitch.RouterID, CopyID: id, Target: target, ExcludedRack: redirectedRack,
		}))
		if sent := f.listSentPackets(packet.KindUnicast); len(sent) != 1 || !sent[0].IsRedirected || !slices.Contains(hops, stranger.Address) {
			t.Errorf("target %d: the switch sent %+v to %v, expected one redirected frame to %v", target, sent, hops, stranger.Address)
		}
	}
}

// This is an expected failure: the only switch of the copy's last known path has had the original.
func TestKnownReversionOfCopyToThePathOfItsOriginal(t *testing.T) {
	const unreachableRack, redirectedRack = remoteRack + 100, remoteRack + 101
	f := newConvergedFixture(t)
	f.edge.HandleDisconnect(f.Now, f.reflector.Connection)
	f.RunFor(5 * time.Second)
	f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindMigration, Rack: localRack, Target: localRack, Key: remoteAddress.Key}))
	originalHops := f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC)))
	sent := f.listSentPackets(packet.KindUnicast)
	if f.edge.device.IsOnline || len(sent) != 1 || sent[0].CopyID.Switch != self.RouterID || !slices.Contains(originalHops, remoteSwitch.Address) {
		t.Fatalf("IsOnline is %t and the switch sent %+v to %v, expected false and one frame with a retained copy to %v", f.edge.device.IsOnline, sent, originalHops, remoteSwitch.Address)
	}
	copyHops := f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &packet.Packet{
		Kind: packet.KindNack, Sender: remoteSwitch.RouterID, CopyID: sent[0].CopyID, Target: unreachableRack, ExcludedRack: redirectedRack,
	}))
	if sent = f.listSentPackets(packet.KindUnicast); len(sent) != 1 || !slices.Contains(copyHops, remoteSwitch.Address) {
		t.Errorf("the switch sent %+v to %v, so the bug is fixed: require that here, and remove its entry from docs/known-issues.md", sent, copyHops)
	}
}

// A sibling has steered the frame to this switch, whose newer record names a rack that it may not tunnel to.
func TestRedirectedFrameForMovedVMReleasesItsCopy(t *testing.T) {
	const ingressRack = remoteRack + 100
	for sourceRack, description := range map[fabric.RackID]string{ingressRack: "bridged", fabric.NoRack: "routed"} {
		f, id := newConvergedFixture(t), packet.CopyID{Switch: remoteSwitch.RouterID, Number: 1}
		f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindUnicast, Sender: remoteSwitch.RouterID, Ingress: remoteSwitch.RouterID + 100, VNI: testVNI, SourceRack: sourceRack, Rack: localRack,
			Sequence: remoteAddress.Sequence - 1, IsRedirected: true, CopyID: id, Frame: newFrame(otherMAC, remoteMAC),
		}))
		nacks := f.listSentPackets(packet.KindNack)
		if len(nacks) != 1 || nacks[0].CopyID != id || nacks[0].Target != remoteRack || nacks[0].ExcludedRack != localRack {
			t.Errorf("%s frame: sent the Nacks %+v, expected one for %+v with Target %d and ExcludedRack %d", description, nacks, id, remoteRack, localRack)
		}
	}
}
