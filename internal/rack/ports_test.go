package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
)

type recordingPort struct{ frames [][]byte }

func (port *recordingPort) WriteFrame(frame []byte) error {
	port.frames = append(port.frames, slices.Clone(frame))
	return nil
}

func (f *fixture) sendFromPort(vm config.VM, frame []byte) {
	f.host.HandlePortFrame(f.Now, f.Now, testRack, getKey(vm), frame)
}

func TestPortsAreSwitchedInsideTheRack(t *testing.T) {
	sender, neighbor, managed, otherTenant, emulated := makeVM(1, false), makeVM(2, false), makeVM(3, true), makeVM(4, false), makeVM(5, false)
	otherTenant.VNI++
	f := newFixture(t, []config.VM{emulated})
	var ports [4]recordingPort
	for index, vm := range []config.VM{sender, neighbor, managed, otherTenant} {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Port: &ports[index]}))
		f.sendFromPort(vm, packet.AppendRARP(nil, vm.MAC))
	}
	f.RunFor(time.Second)
	expectDelivery := func(description string, expectedCounts [4]int, expectedUplinkCount uint64, send func()) {
		t.Helper()
		ports = [4]recordingPort{}
		sentBefore := f.host.counters.FramesSent
		send()
		counts := [4]int{len(ports[0].frames), len(ports[1].frames), len(ports[2].frames), len(ports[3].frames)}
		if uplinkCount := f.host.counters.FramesSent - sentBefore; counts != expectedCounts || uplinkCount != expectedUplinkCount {
			t.Errorf("%s: ports got %v frames and links %d, expected %v and %d", description, counts, uplinkCount, expectedCounts, expectedUplinkCount)
		}
	}
	sendUDP := func(source, destination fabric.MAC) func() {
		return func() {
			f.host.HandlePortFrame(f.Now, f.Now, testRack, getKey(sender), packet.AppendUDP(nil, &packet.UDP{SourceMAC: source, DestinationMAC: destination}))
		}
	}
	sendProbe := func(vm config.VM) func() {
		return func() { f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{Tag: 1}, vm.MAC, vm.IP)) }
	}
	expectDelivery("local unicast", [4]int{0, 1, 0, 0}, 0, sendUDP(sender.MAC, neighbor.MAC))
	expectDelivery("unicast to another tenant's MAC", [4]int{}, 1, sendUDP(sender.MAC, otherTenant.MAC))
	expectDelivery("broadcast", [4]int{0, 1, 1, 0}, 1, sendUDP(sender.MAC, fabric.BroadcastMAC))
	expectDelivery("another VM's source", [4]int{}, 0, sendUDP(neighbor.MAC, fabric.BroadcastMAC))
	expectDelivery("probe of an unmanaged VM", [4]int{0, 1, 0, 0}, 0, sendProbe(neighbor))
	expectDelivery("probe of a managed VM", [4]int{}, 0, sendProbe(managed))
	expectDelivery("ARP for a VM without a port", [4]int{1, 0, 0, 0}, 0, func() {
		request := packet.AppendProbe(nil, packet.Probe{}, emulated.MAC, emulated.IP)
		sender.MAC.AppendTo(request[6:6])
		sender.MAC.AppendTo(request[22:22])
		f.host.HandlePortFrame(f.Now, f.Now, testRack, getKey(sender), request)
	})
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(neighbor)))
	expectDelivery("broadcast after a deletion", [4]int{0, 0, 1, 0}, 1, sendUDP(sender.MAC, fabric.BroadcastMAC))
}

func TestLocalFrameAlsoTakesLinkOnlyWhileGuestMayBeElsewhere(t *testing.T) {
	sender, unmanaged, managed := makeVM(1, true), makeVM(2, false), makeVM(2, true)
	for name, test := range map[string]struct {
		arrival           Arrival
		expectedLinkCount uint64
	}{
		"attached ahead":           {Arrival{VM: unmanaged}, 1},
		"restored ahead":           {Arrival{VM: unmanaged, IsRestored: true}, 1},
		"restored after its guest": {Arrival{VM: unmanaged, IsRestored: true, HasSeenGuest: true}, 0},
		"restored and managed":     {Arrival{VM: managed, Sequence: 10, IsRestored: true}, 0},
	} {
		f, port := newPortFixture(t, test.arrival)
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: sender, Port: new(recordingPort)}))
		port.frames = nil
		sentBefore := f.host.counters.FramesSent
		f.sendFromPort(sender, packet.AppendUDP(nil, &packet.UDP{SourceMAC: sender.MAC, DestinationMAC: unmanaged.MAC}))
		if linkCount := f.host.counters.FramesSent - sentBefore; len(port.frames) != 1 || linkCount != test.expectedLinkCount {
			t.Errorf("%s: the port got %d frames and the links %d, expected 1 and %d", name, len(port.frames), linkCount, test.expectedLinkCount)
		}
	}
}
