package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The cases in this file fix what a node owes across further restarts, and while its sources are impaired.

// omitSegmentAfterRestart starts the given incarnation of switch 5 at startAt. It serves at servingAt without testVNI.
func (s *script) omitSegmentAfterRestart(incarnation uint32, startAt, servingAt milliseconds) {
	s.addFault(startAt-80, startAt, history.Fault{Action: history.ActionKill, Nodes: list(switch5)})
	s.addStep(startAt, list(switch5), func(n *fakeNode, now fabric.Instant) {
		*n = *s.startNode(switch5, incarnation, now)
		n.setAddress(now, s.oracle.VMs[otherTenantVM].Key, 3)
		n.ObserveSegment(now, otherVNI, node.SegmentComplete)
	})
	s.setServing(servingAt, switch5, true)
}

// joinWithImpairedSource restarts both reflectors while switch 1 loses the share loss of its packets, and completes a join at joinedAt.
func (s *script) joinWithImpairedSource(loss float64, impairedUntil, joinedAt milliseconds) {
	s.addFault(500, impairedUntil, history.Fault{Action: history.ActionImpair, Loss: loss, Nodes: list(switch1)})
	for _, id := range reflectors {
		s.recoverSlowly(1000, joinedAt-10, id)
	}
	s.moveVM(1500, managedVM, 3)
	s.setAddress(1510, holders, managedVM, 3)
	s.joinSegment(joinedAt, switch5, map[int]fabric.RackID{managedVM: 3})
}

var restartCases = []violationCase{
	{"switch that lacks an address serves again after another restart", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.moveManagedVMToRack3()
		s.isolate(500, 4900, switch5)
		s.omitSegmentAfterRestart(1, 1000, 1500)
		s.omitSegmentAfterRestart(2, 1800, 4990)
		s.joinSegment(choose[milliseconds](isBroken, 6000, 5980), switch5, map[int]fabric.RackID{managedVM: 3})
	}},
	{"reflector that has stopped serving gets a missing address late, and then its deletion", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.partition(0, 12000, "control", list(reflector1), nil)
		s.restartWithLoss(1000, reflector1, "empty")
		s.setServing(12100, reflector1, false)
		s.setAddress(choose[milliseconds](isBroken, 13100, 12900), list(reflector1), vmInRack2, 2)
		s.moveVM(14000, vmInRack2, fabric.NoRack)
		s.setAddress(14010, holders, vmInRack2, fabric.NoRack)
		s.setServing(15000, reflector1, true)
	}},
	{"old disk's location is removed, and then the stay after that deletion has ended", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, fabric.NoRack)
		s.setAddress(110, holders, managedVM, fabric.NoRack)
		s.moveVM(200, managedVM, 2)
		s.moveVM(300, managedVM, fabric.NoRack)
		for _, id := range holders {
			s.restartWithOldDisk(500, id)
		}
		s.setAddress(900, holders, managedVM, fabric.NoRack)
		s.setAddress(950, holders, managedVM, choose[fabric.RackID](isBroken, 1, 2))
		s.setAddress(960, holders, managedVM, fabric.NoRack)
	}},
	{"kept disk has an acknowledged record that has not timed out there", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 2 * time.Second
		s.acknowledge(50, reflector1, vmInRack2, 2)
		for _, l := range []history.Link{rack2Link3, rack2Link4} {
			s.failLink(100, 3000, l)
			s.setNextHop(120, allSwitches, l, false)
		}
		s.advertise(2200, switch3, vmInRack2, 2, true)
		s.setAddress(2210, choose(isBroken, exclude(holders, reflector1), holders), vmInRack2, fabric.NoRack)
		s.setAddress(3100, exclude(holders, reflector1), vmInRack2, 2)
		s.acknowledge(3110, reflector2, vmInRack2, 2)
		for _, id := range holders {
			s.restartWithLoss(5000, id, choose(id == reflector1, "keep", "empty"))
		}
		s.addFault(3000, 4950, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
		s.setAddress(5500, holders, vmInRack2, 2)
	}},
	{"no stored timeout replaces the record of an old disk", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 2 * time.Second
		for _, l := range []history.Link{rack2Link3, rack2Link4} {
			s.failLink(100, 3000, l)
			s.setNextHop(120, allSwitches, l, false)
		}
		s.advertise(2200, switch3, vmInRack2, 2, true)
		s.setAddress(2210, holders, vmInRack2, fabric.NoRack)
		s.addFault(3000, 4950, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
		s.setAddress(3100, exclude(holders, reflector1), vmInRack2, 2)
		s.acknowledge(3110, reflector2, vmInRack2, 2)
		for _, id := range exclude(holders, reflector2) {
			s.restartWithLoss(5000, id, choose(isBroken, "empty", "keep"))
		}
		s.restartWithOldDisk(5000, reflector2)
		if !isBroken {
			s.acceptRoute(5250, reflector2, reflector1, s.newRoute(2200, vmInRack2, 2, true), node.SourceMesh)
		}
		s.changeTables(5250, list(reflector2), vmInRack2, fabric.NoRack)
		s.setAddress(5500, holders, vmInRack2, 2)
	}},
	{"restarted reflectors answer a join late without a heavily impaired source", report.LateMoves, exemptionImpairedHop, func(s *script, isBroken bool) {
		s.joinWithImpairedSource(choose(isBroken, 0.05, 0.2), 9000, 9000)
	}},
	{"restarted reflectors answer a join over 5 s after the impairment of a source", report.LateMoves, exemptionImpairedHop, func(s *script, isBroken bool) {
		s.joinWithImpairedSource(0.2, 3000, choose[milliseconds](isBroken, 9020, 8990))
	}},
	{"restarted reflectors with an impaired source answer a join after 10 s", report.LateMoves, exemptionImpairedHop, func(s *script, isBroken bool) {
		s.joinWithImpairedSource(0.2, 20_000, choose[milliseconds](isBroken, 12_120, 12_090))
	}},
}
