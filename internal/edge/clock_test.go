package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/wire"
)

func TestProbeDoesNotWaitOutALargeClockStep(t *testing.T) {
	f := newConvergedFixture(t)
	f.edge.feeds[0].HandleMessage(f.Now, &wire.ClockStep{Step: 10 * time.Minute})
	announcement := encodeLinkFrame(localRack, packet.AppendGratuitousARP(nil, remoteMAC, remoteAddress.IP))
	if destinations := f.injectDatagram(node.DataChannel, rackHost.Address, announcement); !slices.Contains(destinations, rackHost.Address) {
		t.Errorf("the switch sent frames to %v within %v, expected a probe to the rack", destinations, settleTime)
	}
}

func TestAttachmentFromBeforeFabricTimeWentBackIsReplaced(t *testing.T) {
	f, record := newConvergedFixture(t), remoteAttachment
	f.edge.clock.AdvanceTo(f.Now, f.GetFabricTime().Add(time.Hour))
	record.Sequence, record.State = fabric.Sequence(f.edge.clock.Read(f.Now)), fabric.LinkDown
	f.edge.receiveAttachments(f.Now, []fabric.Attachment{record})
	f.RunFor(3 * time.Second)
	record.Sequence, record.State = fabric.Sequence(f.GetFabricTime()), fabric.LinkUp
	f.send(&wire.Attachments{Records: []fabric.Attachment{record}})
	if !f.edge.topology.racks.Get(remoteRack).members[0].isNextHop {
		t.Error("the attachment is not a next hop, expected the record of the present fabric time to apply")
	}
}
