package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

func TestPendingAnnouncementRepeatsOnlyProvenIP(t *testing.T) {
	vm, ip := makeVM(1, false), makeVM(1, false).IP
	vm.IP = 0
	f, port := newPortFixture(t, Arrival{VM: vm})
	f.sendFromPort(vm, packet.AppendGratuitousARP(nil, vm.MAC, ip))
	f.TakeOutputs()
	usedAt := f.Now
	f.RunFor(3 * time.Second)
	outputs := f.takeKind(packet.KindLinkFrame)
	for _, output := range outputs {
		age := output.At.Sub(usedAt)
		if arp, _ := packet.DecodeARP(output.Frame); arp.Operation != packet.RARPRequest || (arp.SenderIP == ip) != (age <= senderIPLifetime) {
			t.Errorf("got %+v after %v, expected RARP that has the IP only within senderIPLifetime", arp, age)
		}
	}
	if f.acceptFrames(outputs...); len(port.frames) != 1 {
		t.Fatalf("the guest got %d probes after the acceptance, expected 1", len(port.frames))
	}
	probe, _ := packet.DecodeARP(port.frames[0])
	f.sendFromPort(vm, packet.AppendARPReply(nil, &probe, vm.MAC))
	if !slices.ContainsFunc(f.takeKind(packet.KindLinkFrame), func(output racktest.Output) bool { return packet.GetClaimedIP(output.Frame) == ip.ToIP() }) {
		t.Error("no frame has the IP after the guest's answer")
	}
}

func TestUnseenGuestIsProbedUntilItAnswers(t *testing.T) {
	for _, hasConfiguredIP := range []bool{true, false} {
		vm, ip := makeVM(1, false), makeVM(1, false).IP
		if !hasConfiguredIP {
			vm.IP = 0
		}
		f, port := newPortFixture(t, Arrival{VM: vm})
		if !hasConfiguredIP {
			f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{Tag: 1}, vm.MAC, ip))
		}
		f.RunFor(time.Minute)
		f.TakeOutputs()
		port.frames = nil
		if f.expectOutputs(maxRetryDelay); len(port.frames) == 0 {
			t.Fatalf("hasConfiguredIP=%t: the guest got no probe in maxRetryDelay", hasConfiguredIP)
		}
		probe, _ := packet.DecodeARP(port.frames[0])
		f.sendFromPort(vm, packet.AppendARPReply(nil, &probe, vm.MAC))
		f.expectPendingCount(1)
		port.frames = nil
		if f.RunFor(3 * time.Second); probe.TargetIP != ip || len(port.frames) != 0 {
			t.Errorf("got a probe for %v and %d after the answer, expected %v and 0", probe.TargetIP, len(port.frames), ip)
		}
	}
}

func TestFurtherMACThatIgnoresARPIsProbedFromItsSubnet(t *testing.T) {
	const furtherMAC fabric.MAC = 2<<40 | 0x20
	for ip, expected := range map[fabric.IPv4]fabric.IPv4{0x0a000001: 0x0a000002, 0x0a000004: 0x0a000005, 0x0a0000fe: 0x0a0000fd} {
		f, port := newPortFixture(t, Arrival{VM: makeVM(1, false), MACs: []fabric.MAC{furtherMAC}})
		for range arpProbeFormCount + 1 {
			f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{Tag: 1}, furtherMAC, ip))
		}
		var sources []fabric.IPv4
		for _, frame := range port.frames {
			if udp, isUDP := packet.DecodeUDP(frame); isUDP && udp.DestinationMAC == furtherMAC && udp.DestinationIP == ip {
				sources = append(sources, udp.SourceIP)
			}
		}
		if !slices.Equal(sources, []fabric.IPv4{expected}) {
			t.Errorf("%v got datagrams from %v, expected one from %v", ip, sources, expected)
		}
	}
}
