package edge

import (
	"math"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

func TestSwitchDeniesOnlyWhatItsRackHasNotAnnounced(t *testing.T) {
	absent := localAddress
	absent.MAC += 8
	for name, step := range map[string]struct {
		record fabric.Address
		// The record was held until heldAge before the link's failure. The link has worked for linkTime.
		heldAge, linkTime  time.Duration
		isBackup, isDenied bool
	}{
		"absent":              {record: absent, heldAge: 3 * time.Second, linkTime: 5 * time.Second, isDenied: true},
		"present":             {record: localAddress, heldAge: 3 * time.Second, linkTime: 5 * time.Second},
		"held after the link": {record: absent, heldAge: -time.Second, linkTime: 5 * time.Second},
		"brief link":          {record: absent, heldAge: 3 * time.Second},
		"backup":              {record: absent, heldAge: 3 * time.Second, linkTime: 5 * time.Second, isBackup: true},
	} {
		f, isDenied := newConvergedFixture(t), false
		f.reflector.OnMessage = func(message wire.Message) {
			_, isDenial := message.(*wire.RackDenial)
			isDenied = isDenied || isDenial
		}
		f.RunFor(step.linkTime)
		origin := wire.Origin{Held: fabric.Span{End: f.GetFabricTime().Add(-step.heldAge)}, IsBackup: step.isBackup}
		f.edge.SetCarrier(f.Now, localRack, false)
		f.RunFor(5 * time.Second)
		f.send(&wire.Gaps{Gaps: fabric.Gaps("").Add(fabric.Span{End: math.MaxInt64})}, &wire.Progress{VerifiedAt: f.GetFabricTime()})
		if f.send(&wire.UnverifiedRecords{Origin: origin, Records: wire.Records{Addresses: []fabric.Address{step.record}}}); isDenied != step.isDenied {
			t.Errorf("%s: the record is denied: %t, expected %t", name, isDenied, step.isDenied)
		}
	}
}

func TestRestoredVMTakesNoAddressBeforeItsRackAnswersANotice(t *testing.T) {
	f := newConvergedFixture(t)
	sendAnnouncement := func() {
		f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Frame: packet.AppendGratuitousARP(nil, remoteMAC, remoteAddress.IP),
			LastSeen: packet.LastSeen{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now), LocationEpoch: packet.RestoredLocationEpoch, Announcement: 1},
		}))
	}
	if sendAnnouncement(); f.edge.device.Counters.Advertised != 0 {
		t.Fatalf("%d routes before a notice, expected 0", f.edge.device.Counters.Advertised)
	}
	f.RunFor(200 * time.Millisecond)
	if sendAnnouncement(); f.edge.device.Counters.Advertised != 1 {
		t.Errorf("%d routes after the answer to a notice, expected 1", f.edge.device.Counters.Advertised)
	}
}
