package check

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

func TestLostPacketsAreCountedUntilTheRecovery(t *testing.T) {
	for _, action := range []string{history.ActionPause, history.ActionFullDisk} {
		s := newScript()
		s.addFault(1000, 2000, history.Fault{Action: action, Nodes: reflectors})
		s.moveVM(1500, managedVM, 2)
		s.setAddress(5000, holders, managedVM, 2)
		s.send(4900, 3)
		s.send(5100, 3)
		if actual := s.check(t).Faults[0].LostPackets; actual != 1 {
			t.Errorf("%s lost %d packets, expected 1", action, actual)
		}
	}
}

func TestEvacuationLosesThePacketsOfItsMoves(t *testing.T) {
	s := newScript()
	s.addFault(1000, 2000, history.Fault{Action: history.ActionEvacuate, Racks: []fabric.RackID{2}})
	s.moveVM(1500, vmInRack2, 1)
	s.moveVM(1500, managedVM, 2)
	s.setAddress(1510, holders, vmInRack2, 1)
	s.setAddress(1510, holders, managedVM, 2)
	s.send(1505, 2)
	s.send(1505, 3)
	if actual := s.check(t).Faults[0].LostPackets; actual != 1 {
		t.Errorf("the evacuation lost %d packets, expected 1", actual)
	}
}

func TestLostPacketsBelongToTheFaultsThatTouchThem(t *testing.T) {
	s := newScript()
	s.failLink(1000, 4000, rack2Link3)
	s.failLink(1000, 4000, history.Link{Rack: 3, Switch: switch5})
	s.addFlow(2, 1000, 1040)
	s.send(1020, 2)
	s.addFault(10_000, 12_000, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
	s.send(11_000, 2)
	// A move that meets its deadline explains this loss, and no fault the last.
	s.moveVM(11_000, managedVM, 2)
	s.setAddress(11_020, holders, managedVM, 2)
	s.send(11_010, 3)
	s.send(20_000, 2)
	for index, entry := range s.check(t).Faults {
		if expected := []int{9, 0, 1}[index]; entry.LostPackets != expected {
			t.Errorf("fault %d lost %d packets, expected %d", index, entry.LostPackets, expected)
		}
	}
}

func TestReorderingAndMoveBlackout(t *testing.T) {
	s := newScript()
	// Packets 2 and 3 overtake packet 1.
	for index, at := range []milliseconds{101, 117, 111, 116, 121} {
		frame := s.sendPacket(milliseconds(100+5*index), history.Packet{ID: history.PacketID{Flow: 1, Index: uint32(index)}, IsProbe: true, Destination: 2})
		s.receive(at, frame, rack2Link3, testVNI)
	}
	// The first flow resumes after 8 lost packets, and the second never does.
	s.oracle.MoveFlows = map[uint32]bool{2: true, 3: true}
	for flow, lossEnd := range map[uint32]int{2: 28, 3: 100} {
		for index := range 100 {
			frame := s.sendPacket(milliseconds(1000+index), history.Packet{ID: history.PacketID{Flow: flow, Index: uint32(index)}, Destination: 2})
			if index < 20 || index >= lossEnd {
				s.receive(milliseconds(1010+index), frame, rack2Link3, testVNI)
			}
		}
	}
	result := s.check(t)
	if result.Packets != (report.Packets{UnicastSent: 5, UnicastDelivered: 5, UnicastReordered: 2}) || result.MoveBlackout != report.NewDistribution([]float64{9, 70}) {
		t.Errorf("packets are %+v and blackouts %+v, expected 2 of 5 reordered, and 9 ms and 70 ms", result.Packets, result.MoveBlackout)
	}
}

func TestReorderingCountsEveryFlowButBackgroundTraffic(t *testing.T) {
	s := newScript()
	s.oracle.MoveFlows, s.oracle.RestartFlows = map[uint32]bool{1: true}, map[uint32]fabric.RouterID{2: switch1}
	for flow := range uint32(3) {
		for index, at := range []milliseconds{120, 110} {
			s.receive(at, s.sendPacket(milliseconds(100+index), history.Packet{ID: history.PacketID{Flow: flow, Index: uint32(index)}, Destination: 2}), rack2Link3, testVNI)
		}
	}
	if actual, expected := s.check(t).Packets, (report.Packets{UnicastSent: 2, UnicastDelivered: 2, UnicastReordered: 2}); actual != expected {
		t.Errorf("packets are %+v, expected %+v", actual, expected)
	}
}

func TestPreparedMoveCountsItsLossesAndDuplicates(t *testing.T) {
	s := newScript()
	s.moveVM(2000, unmanagedVM, 2)
	s.oracle.Events[0].IsPrepared = true
	s.setAddress(2010, holders, unmanagedVM, 2)
	destination := s.oracle.VMs[unmanagedVM].Key.MAC
	s.receive(2006, s.send(2005, destination), rack2Link3, testVNI)
	s.send(2001, destination)
	s.failLink(2500, 4000, history.Link{Rack: 1, Switch: switch1})
	s.send(2600, destination)
	// The move explains neither of these losses.
	s.send(1000, destination)
	s.send(3100, destination)
	repeated := s.send(1990, destination)
	s.receive(1991, repeated, history.Link{Rack: 3, Switch: switch5}, testVNI)
	s.receive(2002, repeated, rack2Link3, testVNI)
	result, expected := s.check(t), report.PreparedMoves{Count: 1, Packets: 4, Lost: 1, LostInFaults: 1}
	if result.PreparedMoves == nil || *result.PreparedMoves != expected || result.Violations[report.Duplicates] != 1 {
		t.Errorf("prepared moves are %+v with %d duplicates, expected %+v with 1", result.PreparedMoves, result.Violations[report.Duplicates], expected)
	}
}
