package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

// takeSelfProbes returns the self probes of ip among the frames of port, and clears those.
func (port *recordingPort) takeSelfProbes(ip fabric.IPv4) (probes []packet.ARP) {
	for _, frame := range port.frames {
		if probe, _ := packet.DecodeARP(frame); probe.TargetIP == ip && probe.SenderIP == 0 {
			probes = append(probes, probe)
		}
	}
	port.frames = nil
	return probes
}

func TestDeclaredIPIsProbedUntilItsGuestAnswers(t *testing.T) {
	vm := makeVM(1, false)
	f, port := newPortFixture(t, Arrival{VM: vm, Policy: api.Policy{IPs: []fabric.IP{vm.IP.ToIP(), serviceIP.ToIP()}}})
	expectProbes := func(duration time.Duration, minCount, maxCount int) []packet.ARP {
		t.Helper()
		f.RunFor(duration)
		probes := port.takeSelfProbes(serviceIP)
		if len(probes) < minCount || len(probes) > maxCount {
			t.Fatalf("the guest got %d probes in %v, expected %d to %d", len(probes), duration, minCount, maxCount)
		}
		return probes
	}
	answer := packet.AppendARPReply(nil, &expectProbes(time.Minute, 50, 61)[0], vm.MAC)
	f.TakeOutputs()
	f.sendFromPort(vm, answer)
	if !slices.ContainsFunc(f.takeKind(packet.KindLinkFrame), func(output racktest.Output) bool {
		return output.IsDeclared && packet.GetClaimedIP(output.Frame) == serviceIP.ToIP()
	}) {
		t.Errorf("the late answer is no declared claim of %v", serviceIP)
	}
	expectProbes(answeredClaimInterval-time.Second, 0, 0)
	expectProbes(3*time.Second, 1, 3)
	f.sendFromPort(vm, answer)
	f.deliverFrame(0, testVNI, packet.AppendGratuitousARP(nil, serviceMAC, serviceIP))
	expectProbes(3*time.Second, 3, 4)
	f.requireNoError(f.host.UpdatePort(f.Now, testRack, &Arrival{VM: vm}))
	expectProbes(time.Minute, 0, 0)
}

func TestPeriodicProbesOfOneRackArePaced(t *testing.T) {
	const portCount, duration = 60, 4 * time.Second
	var policy api.Policy
	for index := range fabric.IPv4(api.MaxIPs) {
		policy.IPs = append(policy.IPs, (serviceIP + index).ToIP())
	}
	f, _ := newPortFixture(t, Arrival{VM: makeVM(1, false)})
	var ports [portCount]recordingPort
	for index := range ports {
		vm := makeVM(2+index, false)
		vm.IP = 0
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Port: &ports[index], Policy: policy}))
	}
	f.RunFor(duration)
	probeCount := 0
	for index := range ports {
		roundCount := len(ports[index].takeSelfProbes(serviceIP))
		if probeCount += roundCount * api.MaxIPs; roundCount == 0 {
			t.Errorf("port %d got no probe in %v", index, duration)
		}
	}
	if limit := int((duration+declaredProbeBurst)/declaredProbeCost) + api.MaxIPs; probeCount > limit {
		t.Errorf("the guests got %d probes, expected at most %d", probeCount, limit)
	}
}

func TestRouteIPIsPolledAfterMissedProbesOfSwitch(t *testing.T) {
	vm := makeVM(1, true)
	f, port := newPortFixture(t, Arrival{VM: vm})
	if f.RunFor(5 * time.Second); len(port.takeSelfProbes(vm.IP)) != 0 {
		t.Fatal("the guest was probed at an uncontested IP")
	}
	for range 2 {
		f.deliverFrame(0, testVNI, packet.AppendIPProbe(nil, packet.Probe{Tag: 1}, vm.MAC, vm.IP.ToIP()))
		f.RunFor(missedProbeTime)
	}
	port.frames = nil
	if f.RunFor(time.Minute); len(port.takeSelfProbes(vm.IP)) < 50 {
		t.Error("the silent guest was not probed each second")
	}
}
