package rack

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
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
		frame       []byte
		ip          fabric.IP
		tags        packet.VLANTags
		isMigrating bool
	}{
		"VLAN":           {packet.AppendGratuitousARP(nil, vm.MAC, ipv4), ipv4.ToIP(), packet.VLANTags{0x8100_0007}, true},
		"IPv6":           {advertisement, ipv6, packet.VLANTags{}, false},
		"IPv6, two tags": {advertisement, ipv6, packet.VLANTags{0x88a8_0007, 0x8100_0008}, true},
		"DHCP":           {newDHCPRequest(vm.MAC, ipv4), ipv4.ToIP(), packet.VLANTags{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			expected := packet.InsertVLANTags(packet.AppendIPProbe(nil, packet.Probe{}, vm.MAC, test.ip), test.tags)
			hasProbe := func(port *recordingPort) bool {
				return slices.ContainsFunc(port.frames, func(frame []byte) bool { return slices.Equal(frame, expected) })
			}
			f, port := newPortFixture(t, Arrival{VM: vm})
			f.sendFromPort(vm, packet.InsertVLANTags(slices.Clone(test.frame), test.tags))
			f.RunFor(time.Second)
			for range arpProbeFormCount {
				f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{Tag: 1}, vm.MAC, 0))
			}
			if !hasProbe(port) {
				t.Errorf("the guest got %x, expected %x", port.frames, expected)
			}
			status, err := f.host.GetVM(testRack, getKey(vm))
			if f.requireNoError(err); slices.Equal(status.MigratingTargets, status.ProbeTargets) != test.isMigrating {
				t.Errorf("MigratingTargets is %v, expected equality with %v to be %t", status.MigratingTargets, status.ProbeTargets, test.isMigrating)
			}
			f, port = newPortFixture(t, Arrival{VM: vm, ProbeTargets: status.ProbeTargets})
			if f.RunFor(3 * time.Second); !hasProbe(port) {
				t.Errorf("the next process wrote %x, expected %x", port.frames, expected)
			}
		})
	}
}

func TestDHCPAddressMigratesUntilASwitchSeesIt(t *testing.T) {
	vm, ip := makeVM(1, false), makeVM(1, false).IP
	vm.IP = 0
	f, _ := newPortFixture(t, Arrival{VM: vm})
	frames := [][]byte{newDHCPRequest(vm.MAC, ip), packet.AppendARPReply(nil, &packet.ARP{SenderMAC: vm.MAC, TargetIP: ip}, vm.MAC), packet.AppendGratuitousARP(nil, vm.MAC, ip)}
	for index, expectedCount := range []int{1, 1, 0} {
		f.sendFromPort(vm, frames[index])
		if status, _ := f.host.GetVM(testRack, getKey(vm)); len(status.MigratingTargets) != expectedCount {
			t.Errorf("MigratingTargets is %v after frame %d, expected %d entries", status.MigratingTargets, index, expectedCount)
		}
	}
}

func TestProbeTargetOfAnotherMACIsRefused(t *testing.T) {
	f, other := newFixture(t, nil), makeVM(2, false)
	arrival := Arrival{VM: makeVM(1, false), ProbeTargets: []packet.ProbeTarget{{MAC: other.MAC, IP: other.IP.ToIP()}}}
	if err := f.host.AddVM(f.Now, testRack, arrival); !errors.Is(err, ErrProbeTargets) {
		t.Errorf("AddVM returned %v, expected %v", err, ErrProbeTargets)
	}
}

func TestTruncatedFrameHasNoProbeTarget(t *testing.T) {
	vm := makeVM(1, false)
	frame := packet.InsertVLANTags(newDHCPRequest(vm.MAC, vm.IP), packet.VLANTags{0x88a8_0007, 0x8100_0008})
	for size := packet.EthernetHeaderSize; size <= len(frame); size++ {
		var isFound bool
		allocationCount := testing.AllocsPerRun(1, func() { _, isFound = packet.DecodeProbeTarget(frame[:size:size]) })
		if isFound != (size == len(frame)) || allocationCount != 0 {
			t.Errorf("%d of %d bytes: isFound is %t after %v allocations", size, len(frame), isFound, allocationCount)
		}
	}
}
