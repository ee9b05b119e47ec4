package check

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

func TestRecoveryEndsWithTheLastDelayedMove(t *testing.T) {
	s := newScript()
	// The first move is delayed by the partition, and the second only starts after its undo.
	s.isolate(1000, 4000, switch1)
	s.moveVM(2000, managedVM, 2)
	s.setAddress(2010, exclude(holders, switch1), managedVM, 2)
	s.setAddress(4300, list(switch1), managedVM, 2)
	s.moveVM(4200, unmanagedVM, 2)
	s.setAddress(5400, holders, unmanagedVM, 2)
	// A switch that is down during a move gets it with its table, 200 ms after its restart.
	s.restart(10_000, switch3, map[int]fabric.RackID{managedVM: 1, unmanagedVM: 2})
	s.run.Faults[1].StartedAt = milliseconds(8000).toInstant()
	s.moveVM(9000, managedVM, 1)
	s.setAddress(9010, exclude(holders, switch3), managedVM, 1)
	// This fault delays a move by less than 1 s.
	s.isolate(22_000, 22_500, switch1)
	s.moveVM(22_100, managedVM, 2)
	s.setAddress(22_900, holders, managedVM, 2)
	for index, entry := range s.check(t).Faults {
		if expected := []float64{1.4, 0.2, 0}[index]; entry.Recovery == nil || *entry.Recovery != expected {
			t.Errorf("fault %d is %+v, expected a recovery of %v s", index, entry, expected)
		}
	}
}

func TestRecoveryIsTakenOverOnlyByALaterFault(t *testing.T) {
	for name, test := range map[string]struct {
		action     string
		start, end milliseconds
		expected   float64
	}{
		"fault throughout":           {history.ActionImpair, 0, 20_000, 3},
		"fault that is undone later": {history.ActionImpair, 1000, 1200, 3},
		"later clock skew":           {history.ActionClockSkew, 1500, 20_000, 3},
		"later impairment":           {history.ActionImpair, 1500, 20_000, 0},
	} {
		s := newScript()
		s.restart(1000, reflector1, nil)
		s.addFault(test.start, test.end, history.Fault{Action: test.action, Nodes: list(switch5)})
		s.moveVM(2000, managedVM, 2)
		s.setAddress(4100, holders, managedVM, 2)
		if actual := *s.check(t).Faults[0].Recovery; actual != test.expected {
			t.Errorf("%s: the kill has a recovery of %v s, expected %v s", name, actual, test.expected)
		}
	}
}

func TestForwardingEndsWithTheLaterDirection(t *testing.T) {
	s := newScript()
	s.restart(1000, switch1, nil)
	s.oracle.RestartFlows = map[uint32]fabric.RouterID{100: switch1}
	for index, at := range []milliseconds{1150, 1400, 1500} {
		frame := s.sendPacket(at, history.Packet{ID: history.PacketID{Flow: 100, Index: uint32(index)}, Destination: 2})
		if index > 0 {
			s.receive(at+1, frame, rack2Link3, testVNI)
		}
	}
	// A packet that reaches rack 1 through switch 2 does not show that switch 1 forwards.
	for index, owner := range list(switch2, switch1) {
		inbound := history.Packet{ID: history.PacketID{Flow: 101, Index: uint32(index)}, SourceRack: 2, VNI: testVNI, Destination: 1}
		frame, at := inbound.AppendPayload(nil), milliseconds(1600+100*index)
		s.addStep(at, list(rackProcess), func(n *fakeNode, now fabric.Instant) { n.ObserveSent(now, frame, switch3) })
		s.receive(at+1, frame, history.Link{Rack: 1, Switch: owner}, testVNI)
	}
	result := s.check(t)
	if entry := result.Faults[0]; entry.Forwarding == nil || *entry.Forwarding != 0.601 || entry.LostPackets != 0 || result.Packets.UnicastSent != 2 {
		t.Errorf("fault is %+v with packets %+v, expected forwarding after 0.601 s, and no count of the restart flow", entry, result.Packets)
	}
}

func TestBackgroundTrafficShowsForwardingOnlyAfterTheRestartFlows(t *testing.T) {
	s := newScript()
	s.restart(1000, switch1, nil)
	s.oracle.RestartFlows = map[uint32]fabric.RouterID{100: switch1}
	for index, at := range []milliseconds{1150, 2000} {
		s.sendPacket(at, history.Packet{ID: history.PacketID{Flow: 100, Index: uint32(index)}, Destination: 2})
	}
	for _, at := range []milliseconds{1500, 2500} {
		s.receive(at+1, s.send(at, 1), history.Link{Rack: 1, Switch: switch1}, testVNI)
	}
	if actual := *s.check(t).Faults[0].Forwarding; actual != 1.401 {
		t.Errorf("forwarding starts after %v s, expected 1.401 s", actual)
	}
}
