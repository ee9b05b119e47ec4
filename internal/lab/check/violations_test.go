package check

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

var (
	rack1Link2 = history.Link{Rack: 1, Switch: switch2}
	rack2Link3 = history.Link{Rack: 2, Switch: switch3}
	rack2Link4 = history.Link{Rack: 2, Switch: switch4}
)

// violationCase writes two histories that differ in one respect. The clean one must pass, with
// exemption counted if it is set, and the broken one must raise only violation.
type violationCase struct {
	name      string
	violation report.Violation
	exemption string
	write     func(s *script, isBroken bool)
}

var packetCases = []violationCase{
	{"path revisits a switch", report.Loops, "", func(s *script, isBroken bool) {
		frame := s.send(10, 2)
		for hop, id := range list(switch1, switch3, choose(isBroken, switch1, switch4)) {
			s.addStep(milliseconds(11+hop), list(id), func(n *fakeNode, now fabric.Instant) { n.ObserveFrame(now, frame) })
		}
	}},
	{"two links deliver one broadcast during a fault", report.Duplicates, "", func(s *script, isBroken bool) {
		s.isolate(0, 5000, switch3)
		frame := s.send(10, fabric.BroadcastMAC)
		s.receive(11, frame, rack2Link4, testVNI)
		s.receive(4000, choose(isBroken, frame, s.send(20, fabric.BroadcastMAC)), rack2Link3, testVNI)
	}},
	{"broadcast returns to its rack", report.Echoes, "", func(s *script, isBroken bool) {
		s.receive(11, s.send(10, fabric.BroadcastMAC), choose(isBroken, rack1Link2, rack2Link3), testVNI)
	}},
	{"frame changes its tenant segment", report.TenantLeaks, "", func(s *script, isBroken bool) {
		s.receive(11, s.send(10, 2), rack2Link3, choose(isBroken, otherVNI, testVNI))
	}},
	{"broadcast flow stops", report.LateBroadcasts, "", func(s *script, isBroken bool) {
		s.addFlow(fabric.BroadcastMAC, 1000, choose[milliseconds](isBroken, 2010, 1990))
	}},
	{"every background broadcast is dropped", report.LateBroadcasts, "", func(s *script, isBroken bool) {
		s.send(1000, fabric.BroadcastMAC)
		s.send(3000, fabric.BroadcastMAC)
		if frame := s.send(2000, fabric.BroadcastMAC); !isBroken {
			s.receive(2001, frame, rack2Link3, testVNI)
		}
	}},
	{"unicast flow stops after a link failure", report.LateFailovers, "", func(s *script, isBroken bool) {
		s.failLink(1000, 4000, rack2Link3)
		s.setNextHop(1020, allSwitches, rack2Link3, false)
		s.addFlow(2, 1000, choose[milliseconds](isBroken, 1510, 1490))
	}},
	{"unicast flow stays down after its path returns", report.LateFailovers, exemptUnicastGap, func(s *script, isBroken bool) {
		s.addFault(1000, 3000, history.Fault{Action: history.ActionPartition, Plane: "data", Nodes: importers[:2]})
		s.addFlow(2, 1000, choose[milliseconds](isBroken, 3600, 3400))
	}},
	{"failed link stays a next hop", report.LateWithdrawals, "", func(s *script, isBroken bool) {
		s.failLink(1000, 4000, rack2Link3)
		s.setNextHop(1020, exclude(allSwitches, switch5), rack2Link3, false)
		s.setNextHop(choose[milliseconds](isBroken, 1511, 1509), list(switch5), rack2Link3, false)
	}},
	{"failed link stays a next hop after reconnection", report.LateWithdrawals, exemptWithdrawalUnreachable, func(s *script, isBroken bool) {
		s.isolate(900, 2000, switch5)
		s.failLink(1000, 4000, rack2Link3)
		s.setNextHop(1020, exclude(allSwitches, switch5), rack2Link3, false)
		s.setNextHop(choose[milliseconds](isBroken, 2600, 2400), list(switch5), rack2Link3, false)
	}},
	{"switch sends to a withdrawn attachment", report.LateWithdrawals, "", func(s *script, isBroken bool) {
		s.failLink(1000, 4000, rack2Link3)
		s.setNextHop(1020, allSwitches, rack2Link3, false)
		frame := s.send(2000, 2)
		s.addStep(2001, list(switch1), func(n *fakeNode, now fabric.Instant) {
			n.ObserveUnicast(now, frame, 2, choose(isBroken, switch3, switch4))
		})
	}},
	{"nobody detects a paused switch", report.LateWithdrawals, exemptFailureUndetected, func(s *script, isBroken bool) {
		s.addFault(1000, choose[milliseconds](isBroken, 3000, 1100), history.Fault{Action: history.ActionPause, Nodes: list(switch3)})
	}},
	{"cut-off switch drops a packet", report.IsolatedDrops, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1)
		if !isBroken {
			s.addFault(1500, 2500, history.Fault{Action: history.ActionPartition, Plane: "data", Nodes: list(switch1)})
		}
		frame := s.send(2000, 2)
		s.addStep(2001, list(switch1), func(n *fakeNode, now fabric.Instant) { n.ObserveDrop(now, frame, node.DropNoNextHop) })
	}},
	{"final broadcast comes from the wrong switch", report.FinalMismatches, "", func(s *script, isBroken bool) {
		isSwitch3Elected := fabric.ComputeElectionDigest(testVNI, fabric.RackID(2).ESI()).Prefers(switch3, switch4)
		s.receive(settledAt+11, s.send(settledAt+10, fabric.BroadcastMAC), choose(isSwitch3Elected != isBroken, rack2Link3, rack2Link4), testVNI)
	}},
	{"every final broadcast of an ingress comes from a sibling", report.FinalMismatches, exemptFinalBroadcastSteered, func(s *script, isBroken bool) {
		s.sendFinalBroadcasts(steeringMargin, false, !isBroken)
	}},
	{"final broadcast comes from a sibling without steering", report.FinalMismatches, exemptFinalBroadcastSteered, func(s *script, isBroken bool) {
		s.sendFinalBroadcasts(choose(isBroken, noSteering, steeringMargin), true, false)
	}},
	{"final broadcast is steered around a path that is not late", report.FinalMismatches, exemptFinalBroadcastSteered, func(s *script, isBroken bool) {
		s.oracle.SiteRTT, s.oracle.Switches[0].Site = 20*time.Millisecond, 1
		s.sendFinalBroadcasts(choose[milliseconds](isBroken, 44.9, 45).toDuration(), true, false)
	}},
	{"final broadcast is steered in the simulator", report.FinalMismatches, exemptFinalBroadcastSteered, func(s *script, isBroken bool) {
		s.run.IsSimulated = isBroken
		s.sendFinalBroadcasts(steeringMargin, true, false)
	}},
	{"one of two final broadcasts is lost", report.FinalMismatches, "", func(s *script, isBroken bool) {
		if s.sendFinalBroadcasts(steeringMargin, true); isBroken {
			s.send(settledAt+5, fabric.BroadcastMAC)
		}
	}},
}

const noSteering time.Duration = -1

// sendFinalBroadcasts delivers one broadcast to rack 2 per element of areFromWinner. Unless requestAge is noSteering, the ingress logs each other as steered.
func (s *script) sendFinalBroadcasts(requestAge time.Duration, areFromWinner ...bool) {
	isSwitch3Elected := fabric.ComputeElectionDigest(testVNI, fabric.RackID(2).ESI()).Prefers(switch3, switch4)
	for index, isFromWinner := range areFromWinner {
		sentAt := settledAt + 10 + 10*milliseconds(index)
		frame := s.send(sentAt, fabric.BroadcastMAC)
		if requestAge != noSteering && !isFromWinner {
			s.addStep(sentAt, list(switch1), func(n *fakeNode, now fabric.Instant) {
				n.ObserveSteering(now, frame, 2, choose(isSwitch3Elected, switch3, switch4), requestAge)
			})
		}
		s.receive(sentAt+1, frame, choose(isSwitch3Elected == isFromWinner, rack2Link3, rack2Link4), testVNI)
	}
}

// restartReflectorsSlowly starts both reflectors at 1.1 s. They serve from 7 s.
func (s *script) restartReflectorsSlowly() {
	for _, id := range reflectors {
		s.restart(1000, id, nil)
		s.steps[len(s.steps)-1].at = 7000
	}
}

var moveCases = []violationCase{
	{"one switch learns a move late", report.LateMoves, "", func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, switch1), managedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 2001, 1999), list(switch1), managedVM, 2)
	}},
	{"deadline restarts when the switch reconnects", report.LateMoves, exemptMoveUnreachable, func(s *script, isBroken bool) {
		s.addFault(500, 3000, history.Fault{Action: history.ActionPartition, Plane: "control", Nodes: list(switch1), IsOneWay: true})
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, switch1), managedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 4100, 3900), list(switch1), managedVM, 2)
	}},
	{"chain of reflectors joins origin and switch", report.LateMoves, exemptMoveUnreachable, func(s *script, isBroken bool) {
		s.addFault(0, 5000, history.Fault{Action: history.ActionPartition, Nodes: list(switch1), From: list(reflector2)})
		s.addFault(0, 5000, history.Fault{Action: history.ActionPartition, Nodes: importers[2:], From: list(reflector1)})
		if !isBroken {
			s.addFault(0, 5000, history.Fault{Action: history.ActionPartition, Nodes: list(reflector1), From: list(reflector2)})
		}
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, switch1), managedVM, 2)
		s.setAddress(5100, list(switch1), managedVM, 2)
	}},
	{"small delay does not exempt", report.LateMoves, exemptionImpairedHop, func(s *script, isBroken bool) {
		delay := choose(isBroken, 20*time.Millisecond, time.Second)
		s.addFault(0, 5000, history.Fault{Action: history.ActionImpair, Nodes: list(switch1), Delay: delay})
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, switch1), managedVM, 2)
		s.setAddress(3000, list(switch1), managedVM, 2)
	}},
	{"destination switch joins late", report.LateMoves, "", func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 3)
		s.setAddress(1010, holders, managedVM, 3)
		s.joinSegment(choose[milliseconds](isBroken, 2100, 1100), switch5, map[int]fabric.RackID{managedVM: 3})
	}},
	{"join is timed from the move only if the rack is attached", report.LateMoves, "", func(s *script, isBroken bool) {
		if l := (history.Link{Rack: 3, Switch: switch5}); !isBroken {
			s.failLink(500, 1900, l)
			s.setNextHop(520, allSwitches, l, false)
		}
		s.moveVM(1000, managedVM, 3)
		s.setAddress(1950, holders, managedVM, 3)
		s.setSegment(1950, switch5, node.SegmentJoining)
		s.setAddress(1951, list(switch5), managedVM, 3)
		s.setAddress(1951, list(switch5), vmInRack1, 1)
		s.setAddress(1951, list(switch5), vmInRack2, 2)
		s.setAddress(1951, list(switch5), unmanagedVM, 1)
		s.setSegment(2100, switch5, node.SegmentComplete)
	}},
	{"restarted reflectors relay a move late", report.LateMoves, "", func(s *script, isBroken bool) {
		s.restartReflectorsSlowly()
		s.moveVM(1500, managedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 4110, 4090), holders, managedVM, 2)
	}},
	{"restarted reflectors answer a join late", report.LateMoves, "", func(s *script, isBroken bool) {
		s.restartReflectorsSlowly()
		s.moveVM(1500, managedVM, 3)
		s.setAddress(7000, holders, managedVM, 3)
		s.joinSegment(choose[milliseconds](isBroken, 7110, 7090), switch5, map[int]fabric.RackID{managedVM: 3})
	}},
	{"restarted reflectors relay a withdrawal late", report.LateWithdrawals, "", func(s *script, isBroken bool) {
		s.restartReflectorsSlowly()
		s.failLink(1500, 9000, rack2Link3)
		s.setNextHop(1520, list(switch3), rack2Link3, false)
		s.setNextHop(choose[milliseconds](isBroken, 3610, 3590), exclude(allSwitches, switch3), rack2Link3, false)
	}},
	{"switch keeps the middle location of a round trip", report.LateMoves, "", func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.moveVM(1020, managedVM, 1)
		s.setAddress(1030, list(switch1), managedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 2100, 1040), list(switch1), managedVM, 1)
	}},
	{"older location returns", report.StaleOverrides, "", func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, holders, managedVM, 2)
		s.setAddress(1020, list(switch1), managedVM, choose[fabric.RackID](isBroken, 1, 2))
		s.setAddress(1021, list(switch1), managedVM, 2)
	}},
	{"unmanaged moves arrive in reverse order", report.StaleOverrides, exemptionUnmanagedOrder, func(s *script, isBroken bool) {
		s.moveVM(1000, unmanagedVM, 3)
		s.moveVM(choose[milliseconds](isBroken, 1003, 1001), unmanagedVM, 2)
		s.setAddress(1010, holders, unmanagedVM, 2)
		s.setAddress(1020, list(switch1), unmanagedVM, 3)
		s.setAddress(1030, list(switch1), unmanagedVM, 2)
	}},
	{"restarted switch loads an older location", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, reflector1), managedVM, 2)
		if !isBroken {
			s.addFault(1500, 3000, history.Fault{Action: history.ActionPartition, Nodes: list(switch1, reflector1)})
		}
		s.restart(2000, switch1, nil)
		s.setAddress(3100, list(switch1, reflector1), managedVM, 2)
	}},
	{"deleted address returns", report.StaleOverrides, "", func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, fabric.NoRack)
		s.setAddress(1010, holders, managedVM, fabric.NoRack)
		s.setAddress(2000, list(switch1), managedVM, choose(isBroken, 1, fabric.NoRack))
		s.setAddress(2001, list(switch1), managedVM, fabric.NoRack)
	}},
}

var tableCases = []violationCase{
	{"address disappears briefly", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.setAddress(1000, list(reflector1), vmInRack2, choose(isBroken, fabric.NoRack, 2))
		s.setAddress(1000.001, list(reflector1), vmInRack2, 2)
	}},
	{"restarted reflector serves without an address", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		if !isBroken {
			s.isolate(500, 2000, reflector1)
		}
		s.restartWithLoss(1000, reflector1, "empty")
		s.setAddress(2100, list(reflector1), vmInRack2, 2)
	}},
	{"switch leaves a tenant segment that it needs", report.LostAddresses, "", func(s *script, isBroken bool) {
		if !isBroken {
			s.moveVM(500, vmInRack2, 1)
			s.setAddress(510, holders, vmInRack2, 1)
		}
		s.setSegment(1000, switch3, node.SegmentLeft)
		s.joinSegment(1100, switch3, map[int]fabric.RackID{vmInRack2: choose[fabric.RackID](isBroken, 2, 1)})
	}},
	{"unattached rack times out early", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 3 * time.Second
		for _, l := range []history.Link{rack2Link3, rack2Link4} {
			s.failLink(1000, 6000, l)
			s.setNextHop(1020, allSwitches, l, false)
		}
		s.setAddress(choose[milliseconds](isBroken, 3900, 4100), holders, vmInRack2, fabric.NoRack)
		s.setAddress(6100, holders, vmInRack2, 2)
	}},
	{"cut-off switch expires an entry", report.IsolatedDrops, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1)
		s.moveVM(1500, managedVM, fabric.NoRack)
		s.setAddress(1510, exclude(holders, switch1), managedVM, fabric.NoRack)
		s.setAddress(choose[milliseconds](isBroken, 3000, 4100), list(switch1), managedVM, fabric.NoRack)
	}},
	{"route from the isolation is advertised unchecked", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch3, switch4)
		s.moveVM(2000, managedVM, 2)
		key := s.oracle.VMs[managedVM].Key
		s.addStep(choose[milliseconds](isBroken, 2001, 4050), list(switch3), func(n *fakeNode, now fabric.Instant) { n.ObserveConfirmation(now, key, 2) })
		s.advertise(4100, switch3, managedVM, 2, false)
		s.setAddress(4110, holders, managedVM, 2)
	}},
	{"route originated in isolation reaches a reflector", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch3, switch4)
		s.moveVM(2000, managedVM, 2)
		s.advertise(choose[milliseconds](isBroken, 2001, 4100), switch3, managedVM, 2, false)
		s.setAddress(4110, holders, managedVM, 2)
	}},
	{"reflector never learns a move", report.FinalMismatches, "", func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, choose(isBroken, exclude(holders, reflector2), holders), managedVM, 2)
	}},
	{"table changes without a record", report.FinalMismatches, "", func(s *script, isBroken bool) {
		s.addStep(1000, list(switch1), func(n *fakeNode, _ fabric.Instant) { n.segments[testVNI][2] = choose[fabric.RackID](isBroken, 3, 2) })
	}},
	{"initial table is wrong", report.FinalMismatches, "", func(s *script, isBroken bool) {
		s.setAddress(-1500, list(switch1), vmInRack2, choose[fabric.RackID](isBroken, 3, 2))
		s.setAddress(-500, list(switch1), vmInRack2, 2)
	}},
	{"deleted unmanaged VM never ages out", report.FinalMismatches, exemptionAging, func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = choose(isBroken, 21*time.Second, 23*time.Second)
		s.moveVM(1000, unmanagedVM, fabric.NoRack)
	}},
	{"attachment stays unused", report.FinalMismatches, "", func(s *script, isBroken bool) {
		s.setNextHop(1000, list(switch1), rack2Link3, !isBroken)
	}},
}

func TestEachViolationFiresAlone(t *testing.T) {
	untested := report.New().Violations
	for _, current := range slices.Concat(packetCases, moveCases, tableCases, reachabilityCases, copyCases, isolationCases, exemptionCases, attributionCases, restartCases, acceptanceCases, chainCases, expiryCases, ownerCases) {
		delete(untested, current.violation)
		t.Run(current.name, func(t *testing.T) {
			clean, broken := newScript(), newScript()
			current.write(clean, false)
			current.write(broken, true)
			result := clean.check(t)
			if result.CountViolations() != 0 || current.exemption != "" && result.Exempted[current.exemption] == 0 {
				t.Errorf("clean history: expected no violation, and exemption %q:\n%s", current.exemption, result.FormatVerdict())
			}
			result = broken.check(t)
			if count := result.Violations[current.violation]; count == 0 || count != result.CountViolations() || len(result.Examples[current.violation]) == 0 {
				t.Errorf("broken history: expected only %s, with an example:\n%s", current.violation, result.FormatVerdict())
			}
		})
	}
	if len(untested) > 0 {
		t.Errorf("no case for the counters %v", untested)
	}
}
