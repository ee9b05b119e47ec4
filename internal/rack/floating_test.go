package rack

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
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

func TestMACThatMovesWithinRackKeepsItsStay(t *testing.T) {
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
	f.host.supersedeVM(f.Now, hosting, hosting.vms.findActive(getKey(primary)))
	f.sendFromPort(backup, newDataFrame(primary.MAC))
	expectDelivery("failover of a superseded port", [3]int{0, 1, 0})
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(primary)))
	expectDelivery("deleted primary", [3]int{0, 1, 0})
}
