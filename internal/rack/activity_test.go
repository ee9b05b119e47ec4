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

func newPortFixture(t *testing.T, arrival Arrival) (*fixture, *recordingPort) {
	f, port := newFixture(t, nil), &recordingPort{}
	arrival.Port = port
	f.requireNoError(f.host.AddVM(f.Now, testRack, arrival))
	return f, port
}

func (f *fixture) expectState(vm config.VM, expected api.VMState) {
	f.t.Helper()
	if status, err := f.host.GetVM(testRack, getKey(vm)); err != nil || status.State != expected {
		f.t.Fatalf("the state is %q with error %v, expected %q", status.State, err, expected)
	}
}

func newDataFrame(source fabric.MAC) []byte {
	return packet.AppendUDP(nil, &packet.UDP{SourceMAC: source, DestinationMAC: makeVM(99, false).MAC})
}

func TestPreparedPortWaitsForRARP(t *testing.T) {
	vm := makeVM(1, true)
	f, port := newPortFixture(t, Arrival{VM: vm, Sequence: 10, State: api.VMInactive})
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.deliverFrame(0, testVNI, packet.AppendRARP(nil, 2))
	f.host.AnnounceAll(f.Now)
	f.RunFor(2500 * time.Millisecond)
	// Each link also gets one question for the subnet, which names no address.
	all := f.TakeOutputs()
	outputs := slices.DeleteFunc(slices.Clone(all), func(output racktest.Output) bool { return output.Kind == packet.KindRouting })
	isClaim := func(output racktest.Output) bool {
		return output.Kind != packet.KindMigration || output.Target != testRack
	}
	if len(all) != 6*linkCount || len(outputs) != 5*linkCount || slices.ContainsFunc(outputs, isClaim) || len(port.frames) > 0 {
		t.Fatalf("got %+v and %d frames on the port, expected only one KindMigration per packet.MigrationInterval and link", outputs, len(port.frames))
	}
	f.expectPendingCount(0)
	f.sendFromPort(vm, packet.AppendRARP(nil, vm.MAC))
	f.expectOutputs(0, "0s RARP", "0s #10")
	f.deliverAck(vm, 10, 10, true)
	f.expectState(vm, api.VMDurable)
}

func TestRestoredPreparedPortIsActivatedByRunningGuest(t *testing.T) {
	vm, ip := makeVM(1, true), fabric.IP{0: 0xfe, 1: 0x80, 15: 1}
	newSolicitation := func(source fabric.IP) []byte {
		return packet.AppendND(nil, 0x3333_ff00_0002, vm.MAC, &packet.ND{SourceIP: source, DestinationIP: fabric.IP{0: 0xff, 1: 2, 11: 1, 12: 0xff, 15: 2}, TargetIP: fabric.IP{0: 0xfe, 1: 0x80, 15: 2}})
	}
	for _, test := range []struct {
		frame    []byte
		expected api.VMState
	}{
		{newSolicitation(fabric.IP{}), api.VMInactive},
		{newDataFrame(0x0000_5e00_0101), api.VMInactive},
		{newSolicitation(ip), api.VMPending},
		{packet.AppendARPRequest(nil, vm.MAC, vm.IP, vm.IP+1), api.VMPending},
		{newDataFrame(vm.MAC), api.VMPending},
	} {
		f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 10, State: api.VMInactive, IsRestored: true})
		if isActivating := f.host.IsActivatingFrame(testRack, getKey(vm), test.frame); isActivating != (test.expected == api.VMPending) {
			t.Errorf("IsActivatingFrame returns %t for %x, expected the state %s", isActivating, test.frame, test.expected)
		}
		f.sendFromPort(vm, test.frame)
		f.expectState(vm, test.expected)
	}
}

func TestRestoredGuestStaysDurableAtItsFirstFrame(t *testing.T) {
	vm := makeVM(1, false)
	f, _ := newPortFixture(t, Arrival{VM: vm, IsRestored: true})
	for _, link := range f.Links {
		f.Deliver(link, packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
	}
	f.acceptFrames(f.takeKind(packet.KindLinkFrame)...)
	f.expectState(vm, api.VMDurable)
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.expectState(vm, api.VMDurable)
}

func TestProbeWithoutIPUsesGuestIPAlsoAfterRestart(t *testing.T) {
	vm, ip := makeVM(1, false), makeVM(1, false).IP
	vm.IP = 0
	f, port := newPortFixture(t, Arrival{VM: vm})
	f.sendFromPort(vm, packet.AppendGratuitousARP(nil, vm.MAC, ip))
	status, err := f.host.GetVM(testRack, getKey(vm))
	f.requireNoError(err)
	restarted, restoredPort := newPortFixture(t, Arrival{VM: vm, IsRestored: true, GuestIPs: status.GuestIPs})
	for current, currentPort := range map[*fixture]*recordingPort{f: port, restarted: restoredPort} {
		current.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{Tag: 1}, vm.MAC, 0))
		if len(currentPort.frames) != 1 {
			t.Fatalf("the guest got %d probes, expected 1", len(currentPort.frames))
		}
		if probe, _ := packet.DecodeARP(currentPort.frames[0]); probe.TargetIP != ip {
			t.Errorf("the probe is for %v, expected %v", probe.TargetIP, ip)
		}
	}
}

func TestSupersededPortNeedsLaterFrameToReclaim(t *testing.T) {
	vm := makeVM(1, true)
	f, port := newPortFixture(t, Arrival{VM: vm, Sequence: 100})
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.expectOutputs(0, "0s #100")
	timeout := f.newAck(vm, 100, 100, false)
	timeout.WinningRevision = timeout.Revision
	f.deliverAcks(timeout)
	f.expectRaisedRevision(100, timeout.Revision)
	f.expectOutputs(time.Millisecond)

	f.deliverAck(vm, 100, 200, false)
	f.host.HandlePortFrame(f.Now, f.Now.Add(-time.Millisecond), testRack, getKey(vm), newDataFrame(vm.MAC))
	f.host.AnnounceAll(f.Now)
	f.expectOutputs(3*time.Second, "1s vacancy query", "2s vacancy query", "3s vacancy query")
	if f.expectState(vm, api.VMSuperseded); len(port.frames) == 0 {
		t.Error("the guest was not probed")
	}
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.expectRaisedRevision(200, timeout.Revision)

	laterLocationEpoch := f.newAck(vm, 200, 300, false)
	laterLocationEpoch.WinningRevision = laterLocationEpoch.Revision + 1
	f.deliverAcks(laterLocationEpoch)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.expectOutputs(time.Second)
}

func TestProbeOfGuestIsNoAddressConflict(t *testing.T) {
	vm := makeVM(1, false)
	f, port := newPortFixture(t, Arrival{VM: vm})
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.RunFor(time.Second)
	f.TakeOutputs()
	for _, destination := range []fabric.MAC{vm.MAC, vm.MAC, fabric.BroadcastMAC} {
		f.deliverFrame(0, testVNI, packet.AppendIPProbe(nil, packet.Probe{Tag: 1, Nonce: uint32(len(port.frames))}, destination, vm.IP.ToIP()))
	}
	for _, frame := range port.frames {
		// RFC 5227 section 2.1.1.
		if arp, _ := packet.DecodeARP(frame); arp.SenderIP == vm.IP || arp.SenderIP == 0 && arp.SenderMAC != vm.MAC {
			t.Errorf("the guest got %+v, which is a conflict", arp)
		}
	}
	first, _ := packet.DecodeARP(port.frames[0])
	f.sendFromPort(vm, packet.AppendARPReply(nil, &first, vm.MAC))
	var nonces []uint32
	for _, output := range f.TakeOutputs() {
		if probe, _ := packet.DecodeProbeMAC(packet.GetDestination(output.Frame)); packet.GetSourceIP(output.Frame) == vm.IP {
			nonces = append(nonces, probe.Nonce)
		}
	}
	if expected := []uint32{0, 1, 3}; !slices.Equal(nonces, expected) {
		t.Errorf("the replies have the nonces %v, expected %v", nonces, expected)
	}
}

func TestAnyFrameOfGuestAnswersProbeOnce(t *testing.T) {
	vm := makeVM(1, false)
	vm.IP = 0
	f, _ := newPortFixture(t, Arrival{VM: vm})
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.RunFor(time.Second)
	probe := packet.Probe{Tag: 1, Nonce: 7}
	f.deliverFrame(0, testVNI, packet.AppendProbe(nil, probe, vm.MAC, 0))
	for frameCount, expectedCount := range []int{0, 1, 0} {
		replies := slices.DeleteFunc(f.TakeOutputs(), func(output racktest.Output) bool {
			if output.Kind == packet.KindRouting {
				return true
			}
			answered, isReply := packet.DecodeProbeMAC(packet.GetDestination(output.Frame))
			return !isReply || answered != probe
		})
		if len(replies) != expectedCount {
			t.Errorf("%d replies after %d frames, expected %d", len(replies), frameCount, expectedCount)
		}
		f.sendFromPort(vm, newDataFrame(vm.MAC))
	}
}

func TestStoppedGuestEndsItsAnnouncement(t *testing.T) {
	vm := makeVM(1, false)
	f, _ := newPortFixture(t, Arrival{VM: vm})
	f.RunFor(3 * time.Second)
	f.expectPendingCount(0)
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.RunFor(3 * time.Second)
	f.expectPendingCount(1)
	for range maxUnansweredProbes {
		f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP))
	}
	f.RunFor(maxRetryDelay)
	f.expectPendingCount(0)
}

func TestVRRPAdvertisementSuggestsItsVirtualMAC(t *testing.T) {
	const virtualMAC fabric.MAC = 0x00005e000107
	encodeAdvertisement := func(source fabric.MAC) []byte {
		// The source port takes the position of the version, the type and the router's ID.
		frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: source, DestinationMAC: 0x01005e000012, SourcePort: 0x3107})
		frame[packet.EthernetHeaderSize+9] = 112
		return frame
	}
	vm, key := makeVM(1, false), fabric.Key{VNI: testVNI, MAC: virtualMAC}
	f, _ := newPortFixture(t, Arrival{VM: vm})
	f.sendFromPort(vm, encodeAdvertisement(vm.MAC))
	f.RunFor(0)
	if !slices.ContainsFunc(f.TakeOutputs(), func(output racktest.Output) bool {
		return packet.GetSource(output.Frame) == virtualMAC && output.LastSeen.SeenAt == 0
	}) {
		t.Error("the virtual MAC has no announcement without a date")
	}
	if f.deliverFrame(0, testVNI, encodeAdvertisement(makeVM(2, false).MAC)); f.host.HasVM(testRack, key) {
		t.Error("the virtual MAC is active after the advertisement of a master in another rack")
	}
}

func TestRefusedDeletionIsDropped(t *testing.T) {
	f, vm := newManagedFixture(t)
	refuse := func() {
		for _, link := range f.Links {
			f.Deliver(link, packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{{Key: getKey(vm), Refusal: packet.RefusedSegment}}})
		}
	}
	refuse()
	if f.expectState(vm, api.VMRefused); f.getStatus().Reasons[0].Kind != api.ReasonVMsRefused {
		t.Errorf("the reasons are %v, expected the refusal first", f.getStatus().Reasons)
	}
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	if refuse(); !f.getStatus().IsSettled {
		t.Errorf("the rack is not settled: %v", f.getStatus().Reasons)
	}
}

func TestProbeWithoutIPUsesFirstAndLatestGuestIPs(t *testing.T) {
	vm, firstIP := makeVM(1, false), makeVM(1, false).IP
	vm.IP = 0
	f, port := newPortFixture(t, Arrival{VM: vm})
	for offset := range fabric.IPv4(6) {
		f.sendFromPort(vm, packet.AppendGratuitousARP(nil, vm.MAC, firstIP+offset))
		f.RunFor(minGuestIPInterval)
	}
	f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{Tag: 1}, vm.MAC, 0))
	var actual []fabric.IPv4
	for _, frame := range port.frames {
		probe, _ := packet.DecodeARP(frame)
		actual = append(actual, probe.TargetIP)
	}
	if expected := []fabric.IPv4{firstIP, firstIP + 3, firstIP + 4, firstIP + 5}; !slices.Equal(actual, expected) {
		t.Errorf("the probes are for %v, expected %v", actual, expected)
	}
}

// The first frame after a restart does not show when the guest has arrived, and so not how long it stays.
func TestOnlyRARPDatesRestoredPreparedPortAhead(t *testing.T) {
	vm := makeVM(1, false)
	for expectedLead, frame := range map[time.Duration][]byte{0: newDataFrame(vm.MAC), minPortLocationEpoch: packet.AppendRARP(nil, vm.MAC)} {
		f, _ := newPortFixture(t, Arrival{VM: vm, State: api.VMInactive, IsRestored: true})
		f.sendFromPort(vm, frame)
		if lead := f.host.racksByID[testRack].vms.findActive(getKey(vm)).seenAt.Sub(f.Now); lead != expectedLead {
			t.Errorf("the frame %x dates the guest %v ahead, expected %v", frame, lead, expectedLead)
		}
	}
}

func TestActivationVersionIsThatOfActivateVM(t *testing.T) {
	vm := makeVM(1, true)
	for _, state := range []api.VMState{api.VMInactive, api.VMSuperseded} {
		f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 20})
		f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 10, State: state, Port: new(recordingPort)}))
		f.RunFor(time.Second)
		sequence, revision := f.host.GetActivationVersion(f.Now, testRack, getKey(vm))
		f.expectState(vm, state)
		f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
		if status, _ := f.host.GetVM(testRack, getKey(vm)); status.Sequence != sequence || status.Revision != revision {
			t.Errorf("%s: the version is %d, %d, expected the predicted %d, %d", state, status.Sequence, status.Revision, sequence, revision)
		}
	}
}
