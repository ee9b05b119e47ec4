package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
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
		f.host.startFanOut(f.Now, f.host.racksByID[testRack], fanOut{rack: testRack, vni: vni, arrivedAt: f.Now, frame: frame})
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
