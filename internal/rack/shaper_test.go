package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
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

func TestQueuedFramesOutlastMigrationAndPlannedRestart(t *testing.T) {
	const frameCount = 20
	vm := makeVM(1, true)
	arrival, frame := Arrival{VM: vm, Sequence: 10, Policy: api.Policy{EgressRate: 100_000}}, newDataFrame(vm.MAC)
	for name, interrupt := range map[string]func(f *fixture) *fixture{
		"detach": func(f *fixture) *fixture {
			_, err := f.host.RemoveVM(testRack, getKey(vm))
			f.requireNoError(err)
			return f
		},
		"supersession": func(f *fixture) *fixture {
			f.deliverAck(vm, 10, 20, false)
			f.RunFor(time.Second)
			f.expectState(vm, api.VMSuperseded)
			return f
		},
		"restart": func(f *fixture) *fixture { return f.handOver(t, arrival) },
	} {
		f, _ := newPortFixture(t, arrival)
		f.RunFor(time.Millisecond)
		for range frameCount {
			f.sendFromPort(vm, frame)
		}
		sentCount := len(f.takeKind(packet.KindLinkFrame))
		if sentCount == frameCount {
			t.Fatal("no frame waits")
		}
		f = interrupt(f)
		f.RunFor(time.Second)
		if sentCount += len(f.takeKind(packet.KindLinkFrame)); sentCount != frameCount {
			t.Errorf("%s: sent %d frames, expected %d", name, sentCount, frameCount)
		}
	}
}

func TestInactivePortSendsNoQueuedFrameAfterItsDetach(t *testing.T) {
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm, State: api.VMInactive, Policy: api.Policy{EgressRate: 100_000}})
	for range 20 {
		f.sendFromPort(vm, newDataFrame(vm.MAC))
	}
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	if f.RunFor(time.Second); f.host.counters.FramesSent != 0 {
		t.Errorf("sent %d frames, expected none", f.host.counters.FramesSent)
	}
}

func TestDetachEmptiesTheQueueAtOnce(t *testing.T) {
	const frameCount = 20
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm, Policy: api.Policy{EgressRate: 100_000}})
	for range frameCount {
		f.sendFromPort(vm, newDataFrame(vm.MAC))
	}
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	if f.host.Advance(f.Now); len(f.host.bridge.shaper.waiting) > 0 || f.host.counters.FramesSent < frameCount {
		t.Errorf("sent %d frames by the first Advance after the detach, expected %d", f.host.counters.FramesSent, frameCount)
	}
}

func TestQueuedFrameKeepsItsNetwork(t *testing.T) {
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm, Policy: api.Policy{EgressRate: 100_000}})
	rack := f.host.racksByID[testRack]
	rack.setSubnetState(vrf.SubnetState{VNI: getKey(vm).VNI, Version: 1, Network: 1, Subnet: &vrf.Subnet{}})
	for range 20 {
		f.sendFromPort(vm, newDataFrame(vm.MAC))
	}
	queuedCount := len(rack.ports.byKey[getKey(vm)].egress.frames)
	rack.setSubnetState(vrf.SubnetState{VNI: getKey(vm).VNI, Version: 2, Network: 2, Subnet: &vrf.Subnet{}})
	if f.RunFor(time.Second); queuedCount == 0 || f.host.counters.WrongNetwork != uint64(queuedCount) {
		t.Errorf("dropped %d of %d frames of the former network", f.host.counters.WrongNetwork, queuedCount)
	}
}

func TestLowRateBoundsTheQueueAndSparesControlProtocols(t *testing.T) {
	const lowRate = 100_000
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm, Policy: api.Policy{EgressRate: 1000 * lowRate}})
	data := append(newDataFrame(vm.MAC), make([]byte, 1300)...)
	for range 1000 {
		f.sendFromPort(vm, data)
	}
	f.requireNoError(f.host.UpdatePort(f.Now, testRack, &Arrival{VM: vm, Policy: api.Policy{EgressRate: lowRate}}))
	f.RunFor(time.Millisecond)
	if byteCount := f.host.racksByID[testRack].ports.byKey[getKey(vm)].egress.byteCount; byteCount > minShaperBytes+len(data) {
		t.Errorf("the queue has %d bytes, expected about %d", byteCount, minShaperBytes)
	}
	for step := range 100 {
		sentCount := f.host.counters.FramesSent
		if f.sendFromPort(vm, packet.AppendRARP(nil, vm.MAC)); f.host.counters.FramesSent != sentCount+1 {
			t.Fatalf("RARP %d waits behind the data", step)
		}
		f.RunFor(13 * time.Millisecond)
	}
}
