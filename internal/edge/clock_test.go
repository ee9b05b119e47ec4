package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

func TestProbeDoesNotWaitOutALargeClockStep(t *testing.T) {
	f := newConvergedFixture(t)
	f.reflector.Send(&wire.ClockStep{Step: 10 * time.Minute})
	f.ExchangeBytes(f.reflector)
	announcement := encodeLinkFrame(localRack, packet.AppendGratuitousARP(nil, remoteMAC, remoteAddress.IP))
	if destinations := f.injectDatagram(node.DataChannel, rackHost.Address, announcement); !slices.Contains(destinations, rackHost.Address) {
		t.Errorf("the switch sent frames to %v within %v, expected a probe to the rack", destinations, settleTime)
	}
}

func TestAttachmentFromBeforeFabricTimeWentBackIsReplaced(t *testing.T) {
	f, record := newConvergedFixture(t), remoteAttachment
	f.edge.device.Clock.AdvanceTo(f.Now, f.GetFabricTime().Add(time.Hour))
	record.Sequence, record.State = fabric.Sequence(f.edge.device.Clock.Read(f.Now)), fabric.LinkDown
	f.edge.paths.ApplyAttachment(f.Now, &record)
	f.RunFor(3 * time.Second)
	record.Sequence, record.State = fabric.Sequence(f.GetFabricTime()), fabric.LinkUp
	f.send(&wire.Attachments{Records: []fabric.Attachment{record}})
	if !f.edge.GetEthernetSegments(remoteRack)[0].Members[0].IsNextHop {
		t.Error("the attachment is not a next hop, expected the record of the present fabric time to apply")
	}
}

func TestFirstEchoWaitsForTheMostDistantSite(t *testing.T) {
	const waitTime = 150 * time.Millisecond
	for farthest, expectedFailureCount := range map[time.Duration]uint64{0: 1, waitTime: 0} {
		f := newConvergedFixture(t)
		f.reflector.Send(&wire.ClockReply{SentAt: f.Now, Time: f.GetFabricTime(), IsEstablished: true, FarthestRoundTrip: farthest})
		f.ExchangeBytes(f.reflector)
		f.edge.paths.ApplyAttachment(f.Now, &fabric.Attachment{Rack: otherRack, Switch: stranger.RouterID, Sequence: 1, Endpoint: stranger.Address, State: fabric.LinkUp})
		f.edge.paths.RequestEcho(f.Now, f.edge.paths.FindRemote(stranger.RouterID), 0)
		for startedAt := f.Now; f.Now.Sub(startedAt) <= waitTime; f.Now = f.Now.Add(time.Millisecond) {
			f.edge.paths.AdvanceEchoes(f.Now, bfd.GracePeriod{})
		}
		if actual := f.edge.device.Counters.TunnelFailures; actual != expectedFailureCount {
			t.Errorf("with a reported round trip of %v, %d tunnels failed within %v, expected %d", farthest, actual, waitTime, expectedFailureCount)
		}
	}
}
