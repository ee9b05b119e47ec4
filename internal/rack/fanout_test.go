package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

func TestBurstOfBroadcastsIsPacedAndTakesTurns(t *testing.T) {
	const portCount, burstSize = 100, 300
	f, ports, otherPort := newFixture(t, nil), make([]recordingPort, portCount), &recordingPort{}
	for index := range ports {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(1+index, true), Port: &ports[index]}))
	}
	other := makeVM(1+portCount, true)
	other.VNI++
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: other, Port: otherPort}))
	f.RunFor(time.Second)
	sendBroadcast := func(vni fabric.VNI, number int) {
		frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: 2<<40 | 0xffff, DestinationMAC: fabric.BroadcastMAC, Payload: []byte{byte(number)}})
		f.host.bridge.startFanOut(f.Now, f.host.racksByID[testRack], fanOut{rack: testRack, vni: vni, sentAt: f.Now, frame: frame})
	}
	for number := range burstSize {
		sendBroadcast(testVNI, number)
	}
	sendBroadcast(other.VNI, 0)
	deadline := f.host.Advance(f.Now)
	if writeCount := portCount * len(ports[0].frames); writeCount > 2*(fanOutBudget+portCount) || len(otherPort.frames) != 1 || deadline > f.Now {
		t.Errorf("after one Advance: %d writes, %d frames of the other tenant segment and a deadline in %v; expected two budgets, 1 and 0",
			writeCount, len(otherPort.frames), deadline.Sub(f.Now))
	}
	for f.host.Advance(f.Now) <= f.Now {
	}
	for index := range ports {
		if count := len(ports[index].frames); count != burstSize {
			t.Fatalf("port %d got %d frames, expected %d", index, count, burstSize)
		}
	}
}

func TestGuestGetsNoBroadcastFromBeforeItsArrival(t *testing.T) {
	vm := makeVM(1, true)
	for name, test := range map[string]struct {
		arrival       Arrival
		expectedCount int
	}{
		"prepared": {Arrival{VM: vm, State: api.VMInactive}, 2},
		"moved":    {Arrival{VM: vm, IsMigration: true}, 2},
		"booted":   {Arrival{VM: vm}, 2},
		"crashed":  {Arrival{VM: vm, IsRestored: true}, 2},
		"resumed":  {Arrival{VM: vm, IsRestored: true}, 3},
	} {
		f, port := newPortFixture(t, test.arrival)
		if name == "resumed" {
			f.host.ResumeHandover(f.Now, Handover{ExportedAt: f.Now, Racks: []RackHandover{{ID: testRack}}})
		}
		f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindHoldover, ReceivedAt: racktest.WallClock})
		f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
		f.RunFor(time.Second)
		// The first frame of the guest begins no further migration.
		f.sendFromPort(vm, packet.AppendRARP(nil, vm.MAC))
		port.frames = nil
		for _, sentAt := range []fabric.Timestamp{racktest.WallClock.Add(-2 * time.Millisecond), racktest.WallClock, 0} {
			lastSeen := packet.LastSeen{Epoch: 1, SeenAt: fabric.Timestamp(packet.NewSendTime(sentAt))}
			f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, LastSeen: lastSeen, Frame: packet.AppendRARP(nil, 2)})
		}
		if len(port.frames) != test.expectedCount {
			t.Errorf("%s: the port got %d broadcasts, expected %d", name, len(port.frames), test.expectedCount)
		}
	}
}

func TestRackDatesBroadcastOfPort(t *testing.T) {
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm})
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindHoldover, ReceivedAt: racktest.WallClock})
	for index, expected := range []packet.SendTime{packet.NewSendTime(racktest.WallClock), packet.NewSendTime(racktest.WallClock)} {
		f.sendFromPort(vm, packet.AppendRARP(nil, vm.MAC))
		if sent := f.takeKind(packet.KindLinkFrame); len(sent) != 1 || sent[0].SendTime != expected {
			t.Errorf("with %d other ports the rack has sent %+v, expected one frame with the SendTime %d", index, sent, expected)
		}
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(2+index, true), Port: &recordingPort{}}))
	}
}
