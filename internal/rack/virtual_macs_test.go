package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

func TestVirtualMACFollowsItsLastSender(t *testing.T) {
	const virtualMAC fabric.MAC = 0x00005e000107
	f, virtualKey := newFixture(t, nil), fabric.Key{VNI: testVNI, MAC: virtualMAC}
	var ports [3]recordingPort
	for index := range ports {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(1+index, false), Port: &ports[index]}))
	}
	encodeFrame := func(source, destination fabric.MAC) []byte {
		return packet.AppendUDP(nil, &packet.UDP{SourceMAC: source, DestinationMAC: destination})
	}
	expectDelivery := func(description string, senderIndex int, source, destination fabric.MAC, expected [3]int) {
		t.Helper()
		ports = [3]recordingPort{}
		f.host.HandlePortFrame(f.Now, f.Now, testRack, getKey(makeVM(1+senderIndex, false)), encodeFrame(source, destination))
		if counts := [3]int{len(ports[0].frames), len(ports[1].frames), len(ports[2].frames)}; counts != expected {
			t.Errorf("%s: the ports got %v frames, expected %v", description, counts, expected)
		}
	}
	client := makeVM(3, false).MAC
	expectDelivery("MAC outside the VRRP ranges", 0, virtualMAC+0x200, fabric.BroadcastMAC, [3]int{})
	expectDelivery("first advertisement", 0, virtualMAC, fabric.BroadcastMAC, [3]int{0, 1, 1})
	expectDelivery("unicast to the first master", 2, client, virtualMAC, [3]int{1, 0, 0})
	expectDelivery("advertisement of another port", 1, virtualMAC, fabric.BroadcastMAC, [3]int{1, 0, 1})
	expectDelivery("unicast to the second master", 2, client, virtualMAC, [3]int{0, 1, 0})
	f.deliverFrame(0, testVNI, encodeFrame(virtualMAC, fabric.BroadcastMAC))
	expectDelivery("unicast to a master in another rack", 2, client, virtualMAC, [3]int{})

	for _, deleted := range []fabric.Key{virtualKey, getKey(makeVM(1, false))} {
		expectDelivery("advertisement before a deletion", 0, virtualMAC, fabric.BroadcastMAC, [3]int{0, 1, 1})
		if f.requireNoError(f.host.DeleteVM(f.Now, testRack, deleted)); f.host.HasVM(testRack, virtualKey) {
			t.Errorf("the rack hosts the virtual MAC after the deletion of %v", deleted)
		}
	}
}

func TestMACThatMovesWithinRackKeepsItsLocationEpoch(t *testing.T) {
	const sharedMAC fabric.MAC = 2<<40 | 0x20
	f := newFixture(t, nil)
	for index := 1; index <= 2; index++ {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(index, false), Port: &recordingPort{}, MACs: []fabric.MAC{sharedMAC}}))
	}
	f.sendFromPort(makeVM(1, false), newDataFrame(sharedMAC))
	f.acceptFrames(f.TakeOutputs()...)
	f.sendFromPort(makeVM(2, false), newDataFrame(sharedMAC))
	if outputs := f.TakeOutputs(); len(outputs) != 1 || !outputs[0].IsRepeat {
		t.Errorf("got %+v, expected one frame of the accepted stay", outputs)
	}
}

func TestOwnMACFailsOverToPortThatListsIt(t *testing.T) {
	f, primary, backup, stranger := newFixture(t, nil), makeVM(1, false), makeVM(2, false), makeVM(3, false)
	var ports [3]recordingPort
	for index, arrival := range []Arrival{{VM: primary}, {VM: backup, MACs: []fabric.MAC{primary.MAC}}, {VM: stranger}} {
		arrival.Port = &ports[index]
		f.requireNoError(f.host.AddVM(f.Now, testRack, arrival))
	}
	expectDelivery := func(description string, expected [3]int) {
		t.Helper()
		ports = [3]recordingPort{}
		f.deliverFrame(0, testVNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: makeVM(99, false).MAC, DestinationMAC: primary.MAC}))
		if counts := [3]int{len(ports[0].frames), len(ports[1].frames), len(ports[2].frames)}; counts != expected {
			t.Errorf("%s: the ports got %v frames, expected %v", description, counts, expected)
		}
	}
	expectDelivery("no sender yet", [3]int{1, 1, 0})
	f.sendFromPort(backup, newDataFrame(primary.MAC))
	f.sendFromPort(stranger, newDataFrame(primary.MAC))
	expectDelivery("failover", [3]int{0, 1, 0})
	f.sendFromPort(primary, newDataFrame(primary.MAC))
	expectDelivery("failback", [3]int{1, 0, 0})
	f.sendFromPort(backup, newDataFrame(primary.MAC))
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(backup)))
	expectDelivery("deleted backup", [3]int{1, 0, 0})

	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: backup, MACs: []fabric.MAC{primary.MAC}, Port: &ports[1]}))
	hosting := f.host.racksByID[testRack]
	f.host.lifecycle.supersedeVM(f.Now, hosting, hosting.vms.findActive(getKey(primary)))
	f.sendFromPort(backup, newDataFrame(primary.MAC))
	expectDelivery("failover of a superseded port", [3]int{0, 1, 0})
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(primary)))
	expectDelivery("deleted primary", [3]int{0, 1, 0})
}

const serviceMAC, serviceIP = fabric.MAC(2<<40 | 0x20), fabric.IPv4(0xc0a800c8)

var serviceIPv6 = fabric.IP{0: 0xfd, 15: 1}

// newServiceFixture returns a rack with the port of makeVM(1), whose guest has just announced serviceMAC.
func newServiceFixture(t *testing.T) (*fixture, *recordingPort) {
	f, port := newPortFixture(t, Arrival{VM: makeVM(1, false), MACs: []fabric.MAC{serviceMAC}})
	f.sendFromPort(makeVM(1, false), packet.AppendGratuitousARP(nil, serviceMAC, serviceIP))
	f.acceptFrames(f.TakeOutputs()...)
	return f, port
}

func TestProxyFrameKeepsFurtherMACActive(t *testing.T) {
	requester := makeVM(2, false).MAC
	for _, frame := range [][]byte{
		packet.AppendARPReply(nil, &packet.ARP{SenderMAC: requester, TargetIP: serviceIP}, serviceMAC),
		packet.AppendND(nil, requester, serviceMAC, &packet.ND{IsAdvertisement: true, SourceIP: serviceIPv6, DestinationIP: fabric.IP{0: 0xfd, 15: 2}, TargetIP: serviceIPv6}),
	} {
		f, _ := newServiceFixture(t)
		if f.deliverFrame(0, testVNI, frame); !f.host.HasVM(testRack, fabric.Key{VNI: testVNI, MAC: serviceMAC}) {
			t.Errorf("%v is inactive after %x", serviceMAC, frame)
		}
	}
}

// A switch may have sent the announcement, so a guest that has just arrived is probed, and keeps the MAC by its answer.
func TestAnnouncementSupersedesFurtherMACUntilItsGuestAnswers(t *testing.T) {
	key := fabric.Key{VNI: testVNI, MAC: serviceMAC}
	for _, ip := range []fabric.IP{serviceIP.ToIP(), serviceIPv6} {
		f, port := newServiceFixture(t)
		if f.deliverFrame(0, testVNI, packet.AppendBindingAnnouncement(nil, &fabric.Binding{BindingKey: fabric.BindingKey{IP: ip}, MAC: serviceMAC})); f.host.HasVM(testRack, key) {
			t.Fatalf("%v is active after another rack has announced %v", serviceMAC, ip)
		}
		probe, _ := packet.DecodeARP(port.frames[0])
		if f.sendFromPort(makeVM(1, false), packet.AppendARPReply(nil, &probe, serviceMAC)); !f.host.HasVM(testRack, key) {
			t.Errorf("%v is inactive after its answer", serviceMAC)
		}
	}
}

func TestDelayedFrameOfFormerOwnerCausesProbe(t *testing.T) {
	f, port := newServiceFixture(t)
	if f.deliverFrame(0, testVNI, newDataFrame(serviceMAC)); len(port.frames) == 0 {
		t.Fatal("the guest got no probe")
	}
	probe, _ := packet.DecodeARP(port.frames[0])
	if f.sendFromPort(makeVM(1, false), packet.AppendARPReply(nil, &probe, serviceMAC)); !f.host.HasVM(testRack, fabric.Key{VNI: testVNI, MAC: serviceMAC}) {
		t.Errorf("%v is inactive after its answer", serviceMAC)
	}
}

func TestOnlyAnnouncementAfterMissedProbesBeginsLocationEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		probeCount         int
		frame              []byte
		isNewLocationEpoch bool
	}{
		"failback":        {allFormsProbeCount, packet.AppendGratuitousARP(nil, serviceMAC, serviceIP), true},
		"one probe":       {1, packet.AppendGratuitousARP(nil, serviceMAC, serviceIP), false},
		"IP not probed":   {allFormsProbeCount, packet.AppendGratuitousARP(nil, serviceMAC, serviceIP+1), false},
		"no announcement": {allFormsProbeCount, packet.AppendARPRequest(nil, serviceMAC, serviceIP, serviceIP+1), false},
	} {
		f, _ := newServiceFixture(t)
		f.RunFor(2 * time.Second)
		for range test.probeCount {
			f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, IsSuperseded: true, Frame: packet.AppendProbe(nil, packet.Probe{Tag: 1}, serviceMAC, serviceIP)})
		}
		f.RunFor(minProbeAge)
		f.TakeOutputs()
		f.sendFromPort(makeVM(1, false), test.frame)
		if locationEpoch := f.TakeOutputs()[0].LastSeen.LocationEpoch; (locationEpoch == 0) != test.isNewLocationEpoch {
			t.Errorf("%s: Presence.Stay is %v, expected a new location epoch: %t", name, locationEpoch, test.isNewLocationEpoch)
		}
	}
}

func TestReturnAfterMissedProbesContinuesLocationEpoch(t *testing.T) {
	f, port := newServiceFixture(t)
	f.RunFor(2 * time.Second)
	for range 2 * allFormsProbeCount {
		f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, IsSuperseded: true, Frame: packet.AppendProbe(nil, packet.Probe{Tag: 1}, serviceMAC, serviceIP)})
	}
	for _, frame := range port.frames {
		if !packet.HasARPType(frame) {
			t.Errorf("the superseded guest got %x, expected only ARP", frame)
		}
	}
	f.RunFor(minProbeAge)
	f.TakeOutputs()
	if f.sendFromPort(makeVM(1, false), newDataFrame(serviceMAC)); f.TakeOutputs()[0].LastSeen.LocationEpoch == 0 {
		t.Error("Presence.Stay is 0, expected the earlier location epoch, so that the switches count a conflict")
	}
}

func TestSupersededPortGetsBroadcastsForItsFurtherMAC(t *testing.T) {
	f, port := newServiceFixture(t)
	hosting := f.host.racksByID[testRack]
	for _, mac := range []fabric.MAC{makeVM(1, false).MAC, serviceMAC} {
		f.host.lifecycle.supersedeVM(f.Now, hosting, hosting.vms.findActive(fabric.Key{VNI: testVNI, MAC: mac}))
		if f.deliverFrame(0, testVNI, packet.AppendRARP(nil, makeVM(2, false).MAC)); len(port.frames) != 1 {
			t.Errorf("the port has %d frames after %v was superseded, expected only the first broadcast", len(port.frames), mac)
		}
	}
}

func TestRestoredSupersededPortIsProbedForItsFurtherMAC(t *testing.T) {
	f, port := newPortFixture(t, Arrival{VM: makeVM(1, false), MACs: []fabric.MAC{serviceMAC}, State: api.VMSuperseded, IsRestored: true})
	if f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{Tag: 1}, serviceMAC, serviceIP)); len(port.frames) == 0 {
		t.Error("the guest got no probe")
	}
}
