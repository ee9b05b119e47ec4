package rack

import (
	"maps"
	"slices"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
)

func declareIP(ip fabric.IPv4) api.Policy {
	return api.Policy{IPs: []fabric.IP{ip.ToIP()}}
}

func (f *fixture) getVM(vm config.VM) VMStatus {
	f.t.Helper()
	status, err := f.host.GetVM(testRack, getKey(vm))
	f.requireNoError(err)
	return status
}

func (f *fixture) expectDrops(vm config.VM, expected api.PortDrops) {
	f.t.Helper()
	if drops := f.getVM(vm).Drops; !maps.Equal(drops, expected) {
		f.t.Errorf("the drops of %v are %v, expected %v", vm.MAC, drops, expected)
	}
}

func TestDroppedFrameIsCountedAndHasNoEffect(t *testing.T) {
	vm, neighbor, neighborPort := makeVM(1, false), makeVM(2, false), new(recordingPort)
	f, _ := newPortFixture(t, Arrival{VM: vm, Policy: declareIP(vm.IP), State: api.VMInactive, IsRestored: true})
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: neighbor, Port: neighborPort}))
	sendForbiddenFrames := func() {
		for _, frame := range [][]byte{
			packet.AppendGratuitousARP(nil, vm.MAC, neighbor.IP), packet.AppendGratuitousARP(nil, firstVirtualMAC, vm.IP), {1},
			packet.AppendUDP(nil, &packet.UDP{SourceMAC: vm.MAC, DestinationMAC: neighbor.MAC, SourceIP: neighbor.IP}),
			packet.AppendUDP(nil, &packet.UDP{SourceMAC: vm.MAC, DestinationMAC: 0x0180c200000e, SourceIP: vm.IP}),
		} {
			if f.host.IsActivatingFrame(testRack, getKey(vm), frame) {
				t.Errorf("%x activates the port", frame)
			}
			f.sendFromPort(vm, frame)
		}
	}
	sendForbiddenFrames()
	f.expectState(vm, api.VMInactive)
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
	sentCount := f.host.counters.FramesSent
	if sendForbiddenFrames(); f.host.counters.FramesSent != sentCount || len(neighborPort.frames) > 0 || len(f.getVM(vm).GuestIPs) > 0 {
		t.Errorf("the links got %d frames and the neighbor %d; the status is %+v", f.host.counters.FramesSent-sentCount, len(neighborPort.frames), f.getVM(vm))
	}
	f.expectDrops(vm, api.PortDrops{api.DropNeighborClaim: 2, api.DropSourceMAC: 2, api.DropFrameSize: 2, api.DropSourceIP: 2, api.DropLinkConstrained: 2})
	f.expectDrops(neighbor, nil)
}

func TestLinkConstrainedFrameFromLinkReachesNoPort(t *testing.T) {
	f, port := newPortFixture(t, Arrival{VM: makeVM(1, true)})
	for _, destination := range []fabric.MAC{0x0180c2000000, 0x0180c200000f, 0x0180c2000010} {
		f.deliverFrame(0, testVNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: makeVM(2, true).MAC, DestinationMAC: destination}))
	}
	if len(port.frames) != 1 || packet.GetDestination(port.frames[0]) != 0x0180c2000010 {
		t.Errorf("the port got %x, expected only the last frame", port.frames)
	}
}

func TestListedVirtualMACIsReservedForItsPorts(t *testing.T) {
	other, lister, virtualKey := makeVM(1, true), makeVM(2, true), fabric.Key{VNI: testVNI, MAC: firstVirtualMAC}
	f, _ := newPortFixture(t, Arrival{VM: other, VirtualMACs: []fabric.MAC{firstVirtualMAC}})
	expectHolder := func(phase string, expected config.VM) {
		t.Helper()
		f.sendFromPort(other, newDataFrame(firstVirtualMAC))
		if holder := f.host.racksByID[testRack].ports.byKey[virtualKey]; holder == nil || holder.key.MAC != expected.MAC {
			t.Errorf("%s: the virtual MAC is at %+v, expected %v", phase, holder, expected.MAC)
		}
	}
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: lister, Port: new(recordingPort), MACs: []fabric.MAC{firstVirtualMAC}, State: api.VMInactive}))
	expectHolder("before the activation", other)
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(lister)))
	expectHolder("after the activation", lister)
	f.requireNoError(f.host.UpdatePort(f.Now, testRack, &Arrival{VM: lister}))
	expectHolder("after its removal from the list", other)
	f.requireNoError(f.host.UpdatePort(f.Now, testRack, &Arrival{VM: lister, MACs: []fabric.MAC{firstVirtualMAC}}))
	expectHolder("after its return to the list", lister)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(lister)))
	expectHolder("after the deletion", other)
	f.expectDrops(other, api.PortDrops{api.DropSourceMAC: 2})
}

func TestUsedVirtualMACDoesNotBecomeListed(t *testing.T) {
	f := newFixture(t, nil)
	f.attachVRRPMaster(1)
	if status := f.getVM(makeVM(1, false)); len(status.MACs) > 0 || !slices.Equal(status.VirtualMACs, []fabric.MAC{firstVirtualMAC}) {
		t.Errorf("MACs is %v and VirtualMACs %v, expected the virtual MAC only in the second", status.MACs, status.VirtualMACs)
	}
}

func TestUpdateEndsEachUseOfRemovedMAC(t *testing.T) {
	vm, primary, child, primaryPort := makeVM(1, true), makeVM(2, true), makeVM(3, false), new(recordingPort)
	f, port := newPortFixture(t, Arrival{VM: vm, MACs: []fabric.MAC{primary.MAC, child.MAC}})
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: primary, Port: primaryPort}))
	for _, mac := range []fabric.MAC{primary.MAC, child.MAC, firstVirtualMAC} {
		f.sendFromPort(vm, packet.AppendGratuitousARP(nil, mac, child.IP))
	}
	f.requireNoError(f.host.UpdatePort(f.Now, testRack, &Arrival{VM: vm, Policy: declareIP(vm.IP)}))
	port.frames, primaryPort.frames = nil, nil
	for _, mac := range []fabric.MAC{primary.MAC, child.MAC, firstVirtualMAC} {
		f.deliverFrame(0, testVNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: makeVM(9, true).MAC, DestinationMAC: mac}))
	}
	if status := f.getVM(vm); len(port.frames) > 0 || len(primaryPort.frames) != 1 || len(status.MACs)+len(status.VirtualMACs)+len(status.FurtherIPs) > 0 {
		t.Errorf("the port got %d frames and the primary %d, expected 0 and 1; the status is %+v", len(port.frames), len(primaryPort.frames), status)
	}
}
