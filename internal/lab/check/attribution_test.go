package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The cases in this file fix which location epoch, route or log record the checker attributes a table change to.

// sendOnFailedLink fails switch 3's own link at 2 s, and makes it send there at 3 s. It is cut off from isolatedAt,
// and has no tunnel to its sibling.
func (s *script) sendOnFailedLink(action string, isolatedAt milliseconds) {
	s.isolate(isolatedAt, 5000, switch3)
	s.failLink(2000, 4000, rack2Link3)
	s.run.Faults[1].Action = action
	s.partition(1000, 4000, "data", list(switch3), list(switch4))
	s.setNextHop(2020, allSwitches, rack2Link3, false)
	frame := s.send(3000, 2)
	s.addStep(3001, list(switch3), func(n *fakeNode, now fabric.Instant) { n.ObserveUnicast(now, frame, 2, switch3) })
}

var attributionCases = []violationCase{
	{"reflector that has stopped serving gets a missing address late", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.partition(0, 12000, "control", list(reflector1), nil)
		s.restartWithLoss(1000, reflector1, "empty")
		s.setServing(12100, reflector1, false)
		s.setAddress(choose[milliseconds](isBroken, 13100, 12900), list(reflector1), vmInRack2, 2)
		s.setServing(15000, reflector1, true)
	}},
	{"old disk's location in the switch's rack has not been replaced", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.oracle.VMs[otherTenantVM].IsManaged = false
		s.moveVM(100, otherTenantVM, 1)
		s.setAddress(110, list(switch5, reflector1, reflector2), otherTenantVM, 1)
		s.setAddress(110, importers[:2], otherTenantVM, 1)
		for _, id := range importers[:2] {
			s.addStep(110, list(id), func(n *fakeNode, now fabric.Instant) { n.ObserveSegment(now, otherVNI, node.SegmentComplete) })
		}
		s.moveVM(1990, otherTenantVM, 3)
		s.setAddress(1995, list(switch5), otherTenantVM, 3)
		s.restartWithOldDisk(2000, reflector1)
		s.setAddress(2250, choose(isBroken, nil, list(reflector1)), otherTenantVM, 1)
		s.restart(2050, switch5, nil)
		s.setAddress(2400, list(switch5, switch1, switch2, reflector1, reflector2), otherTenantVM, 3)
		s.addStep(2400, list(switch5), func(n *fakeNode, now fabric.Instant) { n.ObserveSegment(now, otherVNI, node.SegmentComplete) })
	}},
	{"old disk had the address before the answer", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		for _, id := range exclude(holders, reflector2) {
			s.restartWithLoss(1000, id, "empty")
		}
		s.restartWithLoss(1000, reflector2, "old")
		s.steps[len(s.steps)-1].at = 2000
		if isBroken {
			s.loadAddress(1100, reflector2, vmInRack2, 2)
		}
		s.setAddress(1100, list(reflector2), vmInRack2, 2)
		s.advertise(1400, switch3, vmInRack2, 2, false)
		s.setAddress(1410, holders, vmInRack2, 2)
	}},
	{"timeout of a later stay is sent after the detection of an isolation", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.withdrawInterimLocationEpoch(3210, switch3)
		s.addFault(3100, 3900, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: list(switch3), IsOneWay: true})
		s.detectIsolation(choose[milliseconds](isBroken, 3200, 3220), switch3, reflectors)
		s.advertise(3000, switch4, managedVM, 2, true)
	}},
	{"timeout of a later stay is sent into a two-way partition", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.withdrawInterimLocationEpoch(3210, switch3)
		s.addFault(3100, 3900, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: list(switch3), IsOneWay: !isBroken})
		s.detectIsolation(3220, switch3, reflectors)
		s.advertise(3000, switch4, managedVM, 2, true)
	}},
	{"removal of an old disk's location is the deletion", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = time.Second
		s.addFault(500, 6000, history.Fault{Action: history.ActionPause, Nodes: list(switch2)})
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, holders, managedVM, 2)
		s.moveVM(600, managedVM, fabric.NoRack)
		running := exclude(holders, switch2)
		s.setAddress(610, running, managedVM, fabric.NoRack)
		for _, id := range running {
			s.restartWithOldDisk(2000, id)
		}
		s.advertise(4000, choose(isBroken, switch3, switch1), managedVM, choose[fabric.RackID](isBroken, 2, 1), true)
		s.setAddress(4010, running, managedVM, fabric.NoRack)
		s.setAddress(6010, running, managedVM, 2)
		s.setAddress(6500, holders, managedVM, fabric.NoRack)
		s.setNextHop(600, exclude(allSwitches, switch2), history.Link{Rack: 1, Switch: switch2}, false)
		s.setNextHop(2200, exclude(importers, switch2), history.Link{Rack: 1, Switch: switch2}, false)
		s.setNextHop(6010, allSwitches, history.Link{Rack: 1, Switch: switch2}, true)
	}},
	{"route passes a one-way partition into a reflector that has stopped serving", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, holders, managedVM, 2)
		s.moveVM(200, managedVM, 1)
		s.setAddress(210, holders, managedVM, 1)
		s.setServing(1000, reflector1, false)
		s.addFault(1100, 4000, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: importers[2:], IsOneWay: true})
		s.moveVM(1140, managedVM, 2)
		s.advertise(1150, switch3, managedVM, 2, false)
		s.setAddress(choose[milliseconds](isBroken, 4005, 1151), list(reflector1), managedVM, 2)
		s.setAddress(4010, exclude(holders, reflector1), managedVM, 2)
		s.moveVM(4100, managedVM, 1)
		s.setAddress(4110, holders, managedVM, 1)
		s.setServing(4500, reflector1, true)
	}},
	{"withdrawal of another rack is sent after the detection", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.isolate(1000, 4000, importers[2:]...)
		s.moveVM(1800, managedVM, 2)
		s.moveVM(1900, managedVM, fabric.NoRack)
		s.advertise(2000, switch3, managedVM, 2, true)
		s.addFault(3900, 5000, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: list(switch1), IsOneWay: true})
		s.detectIsolation(choose[milliseconds](isBroken, 3990, 4005), switch1, reflectors)
		s.advertise(4000, switch1, managedVM, 1, true)
		s.setAddress(4010, exclude(holders, switch1), managedVM, fabric.NoRack)
		s.setAddress(5010, list(switch1), managedVM, fabric.NoRack)
	}},
	{"cut-off switch sends on its own link without carrier", report.LateWithdrawals, exemptSendWithoutPath, func(s *script, isBroken bool) {
		s.sendOnFailedLink(choose(isBroken, history.ActionLinkDown, history.ActionLinkBlackhole), 1000)
	}},
	{"switch sends on its own link, whose deadline passed before the isolation", report.LateWithdrawals, "", func(s *script, isBroken bool) {
		s.sendOnFailedLink(history.ActionLinkBlackhole, choose[milliseconds](isBroken, 2520, 2500))
	}},
	{"cut-off switch sends on its own link, although its sibling's works", report.LateWithdrawals, exemptSendWithoutPath, func(s *script, isBroken bool) {
		s.sendOnFailedLink(history.ActionLinkBlackhole, 1000)
		s.run.Faults[2].UndoneAt = choose[milliseconds](isBroken, 2490, 2510).toInstant()
	}},
	{"switch with lossy sessions sends on its own link", report.LateWithdrawals, exemptSendWithoutPath, func(s *script, isBroken bool) {
		s.sendOnFailedLink(history.ActionLinkBlackhole, 4500)
		s.addFault(1000, 4000, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 0.5, 1), Nodes: reflectors})
	}},
	{"dropped copy's packet has not reached the entry's rack", report.IsolatedDrops, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1)
		frame := s.send(2000, 2)
		s.addStep(2010, list(switch1), func(n *fakeNode, now fabric.Instant) { n.ObserveDrop(now, frame, node.DropNoNextHop) })
		s.receive(2001, choose(isBroken, s.send(2000, 2), frame), rack2Link3, testVNI)
	}},
	{"old disk is loaded after the answer", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		for _, id := range exclude(holders, reflector2) {
			s.restartWithLoss(1000, id, "empty")
		}
		s.restartWithLoss(1000, reflector2, "old")
		s.steps[len(s.steps)-1].at = 2000
		s.advertise(1400, switch3, vmInRack2, 2, false)
		if isBroken {
			s.loadAddress(1410, reflector2, vmInRack2, 2)
		}
		s.setAddress(1410, list(reflector2), vmInRack2, 2)
		s.setAddress(1430, holders, vmInRack2, 2)
		s.moveVM(9000, vmInRack2, 1)
		s.setAddress(9010, holders, vmInRack2, 1)
	}},
	{"drop follows a table change of the same instant", report.IsolatedDrops, "", func(s *script, isBroken bool) {
		s.isolate(1900, 4000, switch1)
		s.moveVM(1800, vmInRack2, 1)
		s.setAddress(1810, holders, vmInRack2, 1)
		s.moveVM(1890, vmInRack2, 2)
		s.setAddress(1895, exclude(holders, switch1), vmInRack2, 2)
		s.setAddress(2001, choose(isBroken, list(switch1), nil), vmInRack2, 2)
		s.dropPacket(switch1, node.DropSplitHorizon)
		s.setAddress(2001, choose(isBroken, nil, list(switch1)), vmInRack2, 2)
	}},
}
