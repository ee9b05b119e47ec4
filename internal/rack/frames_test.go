package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

func TestGuestGetsNoUnicastFromBeforeItsAttach(t *testing.T) {
	vm := makeVM(1, true)
	for name, expectedCount := range map[string]int{"attached": 3, "crashed": 3, "resumed after its attach": 3, "resumed": 4} {
		f, port := newPortFixture(t, Arrival{VM: vm, IsRestored: name != "attached"})
		switch name {
		case "resumed after its attach":
			f.host.ResumeHandover(f.Now, f.host.ExportHandover(f.Now))
		case "resumed":
			f.host.ResumeHandover(f.Now, Handover{ExportedAt: f.Now, Racks: []RackHandover{{ID: testRack}}})
		}
		f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindHoldover, ReceivedAt: racktest.WallClock})
		f.RunFor(2 * time.Second)
		port.frames = nil
		for _, sentAt := range []fabric.Timestamp{racktest.WallClock.Add(-time.Second), racktest.WallClock.Add(-packet.MaxSendTimeError / 2), racktest.WallClock, 0} {
			lastSeen := packet.LastSeen{Epoch: 1, SeenAt: fabric.Timestamp(packet.NewSendTime(sentAt))}
			f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, LastSeen: lastSeen, Frame: packet.AppendUDP(nil, &packet.UDP{SourceMAC: 2, DestinationMAC: vm.MAC})})
		}
		if len(port.frames) != expectedCount {
			t.Errorf("%s: the port got %d unicasts, expected %d", name, len(port.frames), expectedCount)
		}
	}
}

func TestRackWithoutFabricTimeTakesThatOfTheSwitch(t *testing.T) {
	vm := makeVM(1, true)
	for _, isReturned := range []bool{false, true} {
		for destination, ages := range map[fabric.MAC][]time.Duration{vm.MAC: {3 * time.Second, 2 * time.Second}, fabric.BroadcastMAC: {3 * time.Second, time.Second}} {
			f, port := newPortFixture(t, Arrival{VM: vm, IsRestored: true})
			sender := f.addManagedVMs(testRack, testVNI, 2, 1)[0]
			f.RunFor(2 * time.Second)
			for index, age := range ages {
				port.frames = nil
				lastSeen := packet.LastSeen{Epoch: 1, SeenAt: packet.EncodeSendTimes(packet.NewSendTime(racktest.WallClock.Add(-age)), packet.NewSendTime(racktest.WallClock))}
				frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: sender.MAC, DestinationMAC: destination})
				f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, IsFromPort: isReturned, LastSeen: lastSeen, Frame: frame})
				if len(port.frames) != index {
					t.Errorf("returned: %t, destination %v, age %v: the port got %d frames, expected %d", isReturned, destination, age, len(port.frames), index)
				}
			}
		}
	}
}

func TestRackDatesUnicastOfDeviceWithBacklog(t *testing.T) {
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm})
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindHoldover, ReceivedAt: racktest.WallClock})
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	backlogSince := f.Now
	f.RunFor(time.Second)
	for _, sentAfter := range []fabric.Instant{backlogSince, f.Now} {
		f.takeKind(packet.KindLinkFrame)
		f.host.HandlePortFrame(f.Now, sentAfter, testRack, getKey(vm), packet.AppendUDP(nil, &packet.UDP{SourceMAC: vm.MAC, DestinationMAC: 2}))
		if sent := f.takeKind(packet.KindLinkFrame); len(sent) != 1 || (sent[0].SendTime != 0) != (sentAfter == backlogSince) {
			t.Errorf("with a backlog of %v the rack has sent %+v", f.Now.Sub(sentAfter), sent)
		}
	}
}
