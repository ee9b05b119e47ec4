package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack/racktest"
)

// newNeighborFixture returns a rack with the ports of makeVM(1) and makeVM(2), whose guests have both sent a frame.
func newNeighborFixture(t *testing.T) (f *fixture, sender config.VM, neighborPort *recordingPort) {
	sender, neighbor := makeVM(1, false), makeVM(2, false)
	f, neighborPort = newPortFixture(t, Arrival{VM: neighbor})
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: sender, Port: &recordingPort{}}))
	for _, vm := range []config.VM{sender, neighbor} {
		f.sendFromPort(vm, packet.AppendRARP(nil, vm.MAC))
	}
	f.acceptFrames(f.TakeOutputs()...)
	f.RunFor(time.Second)
	f.TakeOutputs()
	neighborPort.frames = nil
	return f, sender, neighborPort
}

func TestUndeclaredClaimReachesLocalGuestOnlyThroughSwitch(t *testing.T) {
	for _, frame := range [][]byte{
		packet.AppendGratuitousARP(nil, makeVM(1, false).MAC, serviceIP),
		packet.AppendARPReply(nil, &packet.ARP{SenderMAC: makeVM(2, false).MAC, TargetIP: serviceIP}, makeVM(1, false).MAC),
	} {
		f, sender, port := newNeighborFixture(t)
		f.sendFromPort(sender, frame)
		if outputs := f.takeKind(packet.KindLinkFrame); len(port.frames) != 0 || len(outputs) != 1 || !outputs[0].AwaitsReturn || outputs[0].IsDeclared {
			t.Fatalf("the neighbor got %x and the links %+v, expected only one frame that awaits its return", port.frames, outputs)
		}
		if f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, IsFromPort: true, Frame: frame}); len(port.frames) != 1 {
			t.Errorf("the neighbor got %x after the return, expected %x", port.frames, frame)
		}
	}
}

func TestDeclaredClaimIsFlaggedAndDeliveredAtOnce(t *testing.T) {
	f, sender, port := newNeighborFixture(t)
	f.sendFromPort(sender, packet.AppendGratuitousARP(nil, sender.MAC, sender.IP))
	if outputs := f.takeKind(packet.KindLinkFrame); len(port.frames) != 1 || len(outputs) != 1 || outputs[0].AwaitsReturn || !outputs[0].IsDeclared {
		t.Errorf("the neighbor got %x and the links %+v, expected one declared frame each", port.frames, outputs)
	}
}

func TestRackWithoutLinksDeliversEveryClaim(t *testing.T) {
	f, sender, port := newNeighborFixture(t)
	for _, link := range f.Links {
		link.IsMuted = true
	}
	f.RunFor(time.Second)
	frame := packet.AppendGratuitousARP(nil, sender.MAC, serviceIP)
	if f.sendFromPort(sender, frame); !slices.ContainsFunc(port.frames, func(received []byte) bool { return slices.Equal(received, frame) }) {
		t.Errorf("the neighbor got %x, expected %x", port.frames, frame)
	}
}

func TestDeclaredIPIsClaimedAfterAcceptanceAndAfterRivalAnnouncement(t *testing.T) {
	vm := makeVM(1, false)
	f, port := newPortFixture(t, Arrival{VM: vm, Policy: api.Policy{IPs: []fabric.IP{vm.IP.ToIP(), serviceIP.ToIP()}}})
	expectClaim := func(description string) {
		t.Helper()
		probe, _ := packet.DecodeARP(port.frames[len(port.frames)-1])
		f.TakeOutputs()
		f.sendFromPort(vm, packet.AppendARPReply(nil, &probe, vm.MAC))
		if !slices.ContainsFunc(f.takeKind(packet.KindLinkFrame), func(output racktest.Output) bool {
			return output.IsDeclared && packet.GetClaimedIP(output.Frame) == serviceIP.ToIP() && packet.GetDestination(output.Frame) == packet.GetRackMAC(fabric.NoRack)
		}) {
			t.Errorf("%s: the answer to %+v is no declared claim of %v", description, probe, serviceIP)
		}
	}
	f.sendFromPort(vm, packet.AppendGratuitousARP(nil, vm.MAC, vm.IP))
	f.acceptFrames(f.TakeOutputs()...)
	expectClaim("acceptance")
	f.deliverFrame(0, testVNI, packet.AppendGratuitousARP(nil, serviceMAC, serviceIP))
	expectClaim("announcement")
}
