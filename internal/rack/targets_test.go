package rack

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

func newDHCPRequest(mac fabric.MAC, ip fabric.IPv4) []byte {
	message := append(mac.AppendTo(make([]byte, 28)), make([]byte, 202)...)
	message = append(append(message, "\x63\x82\x53\x63\x35\x01\x03\x00\x32\x04"...), ip.Addr().AsSlice()...)
	return packet.AppendUDP(nil, &packet.UDP{SourceMAC: mac, DestinationMAC: fabric.BroadcastMAC, SourcePort: 68, DestinationPort: 67, Payload: message})
}

func TestGuestWithoutUntaggedARPIsProbed(t *testing.T) {
	vm, ipv4, ipv6 := makeVM(1, false), makeVM(1, false).IP, fabric.IP{0: 0xfd, 15: 1}
	vm.IP = 0
	advertisement := packet.AppendBindingAnnouncement(nil, &fabric.Binding{BindingKey: fabric.BindingKey{IP: ipv6}, MAC: vm.MAC})
	for name, test := range map[string]struct {
		frame []byte
		ip    fabric.IP
		tags  api.VLANTags
	}{
		"VLAN":           {packet.AppendGratuitousARP(nil, vm.MAC, ipv4), ipv4.ToIP(), api.VLANTags{0x8100_0007}},
		"IPv6":           {advertisement, ipv6, api.VLANTags{}},
		"IPv6, two tags": {advertisement, ipv6, api.VLANTags{0x88a8_0007, 0x8100_0008}},
		"DHCP":           {newDHCPRequest(vm.MAC, ipv4), ipv4.ToIP(), api.VLANTags{}},
	} {
		t.Run(name, func(t *testing.T) {
			expected := packet.InsertVLANTags(packet.AppendIPProbe(nil, packet.Probe{}, vm.MAC, test.ip), test.tags)
			hasProbe := func(port *recordingPort) bool {
				return slices.ContainsFunc(port.frames, func(frame []byte) bool { return slices.Equal(frame, expected) })
			}
			f, port := newPortFixture(t, Arrival{VM: vm})
			f.sendFromPort(vm, packet.InsertVLANTags(slices.Clone(test.frame), test.tags))
			f.RunFor(time.Second)
			for range allFormsProbeCount {
				f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{Tag: 1}, vm.MAC, 0))
			}
			if !hasProbe(port) {
				t.Errorf("the guest got %x, expected %x", port.frames, expected)
			}
			status, err := f.host.GetVM(testRack, getKey(vm))
			f.requireNoError(err)
			f, port = newPortFixture(t, Arrival{VM: vm, ProbeTargets: status.ProbeTargets})
			if f.RunFor(3 * time.Second); !hasProbe(port) {
				t.Errorf("the next process wrote %x, expected %x", port.frames, expected)
			}
		})
	}
}

func TestAlternatingDHCPAndARPAreSavedOnce(t *testing.T) {
	vm, changeCount := makeVM(1, false), 0
	f, _ := newPortFixture(t, Arrival{VM: vm})
	for range 100 {
		f.sendFromPort(vm, newDHCPRequest(vm.MAC, vm.IP))
		f.sendFromPort(vm, packet.AppendGratuitousARP(nil, vm.MAC, vm.IP))
		f.host.SetChangeObserver(func(fabric.RackID, fabric.Key) { changeCount++ })
	}
	if changeCount != 0 {
		t.Errorf("changeCount is %d after the first pair of frames, expected 0", changeCount)
	}
}

func TestUntaggedIPKeepsVLANTarget(t *testing.T) {
	vm, tags := makeVM(1, false), api.VLANTags{0x8100_0007}
	for _, mac := range []fabric.MAC{vm.MAC, serviceMAC} {
		f, _ := newPortFixture(t, Arrival{VM: vm, MACs: []fabric.MAC{serviceMAC}})
		f.sendFromPort(vm, packet.AppendGratuitousARP(nil, mac, vm.IP))
		f.sendFromPort(vm, packet.InsertVLANTags(packet.AppendGratuitousARP(nil, mac, serviceIP), tags))
		expected := []api.ProbeTarget{{MAC: mac, IP: serviceIP.ToIP(), Tags: tags}}
		if status, _ := f.host.GetVM(testRack, getKey(vm)); !slices.Equal(status.ProbeTargets, expected) {
			t.Errorf("ProbeTargets is %v, expected %v", status.ProbeTargets, expected)
		}
	}
}

func TestProbeTargetOfAnotherMACIsRefused(t *testing.T) {
	f, other := newFixture(t, nil), makeVM(2, false)
	arrival := Arrival{VM: makeVM(1, false), ProbeTargets: []api.ProbeTarget{{MAC: other.MAC, IP: other.IP.ToIP()}}}
	if err := f.host.AddVM(f.Now, testRack, arrival); !errors.Is(err, ErrProbeTargets) {
		t.Errorf("AddVM returned %v, expected %v", err, ErrProbeTargets)
	}
}

func TestTruncatedFrameHasNoProbeTarget(t *testing.T) {
	vm := makeVM(1, false)
	frame := packet.InsertVLANTags(newDHCPRequest(vm.MAC, vm.IP), api.VLANTags{0x88a8_0007, 0x8100_0008})
	for size := packet.EthernetHeaderSize; size <= len(frame); size++ {
		var isFound bool
		// The count covers the whole process, so only the mean of many runs excludes the runtime's own allocations.
		allocationCount := testing.AllocsPerRun(100, func() { _, isFound = packet.DecodeProbeTarget(frame[:size:size]) })
		if isFound != (size == len(frame)) || allocationCount != 0 {
			t.Errorf("%d of %d bytes: isFound is %t after %v allocations", size, len(frame), isFound, allocationCount)
		}
	}
}
