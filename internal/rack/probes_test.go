package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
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

func TestProbesUseNoIPOfAnotherGuest(t *testing.T) {
	vm := makeVM(1, false)
	for mac, expectedCount := range map[fabric.MAC]int{vm.MAC: 0, serviceMAC: 1} {
		f, port := newPortFixture(t, Arrival{VM: vm, MACs: []fabric.MAC{serviceMAC}})
		probe := packet.AppendProbe(nil, packet.Probe{Tag: 1}, mac, serviceIP)
		request, _ := packet.DecodeARP(probe)
		for range allFormsProbeCount {
			f.deliverFrame(0, testVNI, probe)
		}
		addressProbeCount := 0
		for _, frame := range port.frames {
			if arp, isARP := packet.DecodeARP(frame); !isARP || arp.SenderIP != 0 && arp.SenderIP != request.SenderIP {
				t.Errorf("%v got %x, expected ARP from 0.0.0.0 or %v", mac, frame, request.SenderIP)
			}
			if slices.Equal(frame, packet.AppendAddressProbe(nil, &request, mac)) {
				addressProbeCount++
			}
		}
		if addressProbeCount != expectedCount {
			t.Errorf("%v got %d address probes, expected %d", mac, addressProbeCount, expectedCount)
		}
	}
}
