package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/codec/packet"
)

func TestEgressRateHoldsWithinRackAndSparesControlProtocols(t *testing.T) {
	const rate, frameSize, stepCount = 8_000_000, 1000, 1000
	vm, neighbor, neighborPort := makeVM(1, true), makeVM(2, true), new(recordingPort)
	f, _ := newPortFixture(t, Arrival{VM: vm, Policy: api.Policy{EgressRate: rate}})
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: neighbor, Port: neighborPort}))
	f.sendFromPort(neighbor, packet.AppendRARP(nil, neighbor.MAC))
	data := packet.AppendUDP(nil, &packet.UDP{SourceMAC: vm.MAC, DestinationMAC: neighbor.MAC})
	data = append(data, make([]byte, frameSize-len(data))...)
	neighborPort.frames = nil
	for range stepCount {
		for range 3 {
			f.sendFromPort(vm, data)
		}
		f.RunFor(time.Millisecond)
	}
	deliveredCount := len(neighborPort.frames)
	if expected := rate / 8 / frameSize; deliveredCount < expected || deliveredCount > expected*101/100 {
		t.Errorf("delivered %d frames in a second, expected %d", deliveredCount, expected)
	}
	sentCount := f.host.counters.FramesSent
	if f.sendFromPort(vm, packet.AppendRARP(nil, vm.MAC)); f.host.counters.FramesSent != sentCount+1 {
		t.Error("a RARP waits behind the data")
	}

	f.requireNoError(f.host.UpdatePort(f.Now, testRack, &Arrival{VM: vm}))
	f.RunFor(10 * time.Millisecond)
	dataCount := 0
	for _, frame := range neighborPort.frames {
		dataCount += len(frame) / frameSize
	}
	f.expectDrops(vm, api.PortDrops{api.DropEgressRate: uint64(3*stepCount - dataCount)})
}
