package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The cases in this file fix what a cut-off switch may advertise, remove and drop.

var isolationCases = []violationCase{
	{"switch advertises after it has detected a short isolation", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.isolate(1000, 1400, switch3)
		s.detectIsolation(1180, switch3, choose(isBroken, reflectors, reflectors[:1]))
		s.moveVM(1200, managedVM, 2)
		s.advertise(1201, switch3, managedVM, 2, false)
		s.setAddress(1410, holders, managedVM, 2)
	}},
	{"route passes a one-way partition that the switch has detected", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1000, 3000, history.Fault{Action: history.ActionPartition, Plane: "control", Nodes: reflectors, From: list(switch3), IsOneWay: true})
		s.detectIsolation(choose[milliseconds](isBroken, 1180, 1220), switch3, reflectors)
		s.moveVM(1200, managedVM, 2)
		s.advertise(1201, switch3, managedVM, 2, false)
		s.setAddress(1210, exclude(holders, switch3), managedVM, 2)
		s.setAddress(3100, list(switch3), managedVM, 2)
	}},
	{"switch removes an address after it has detected an isolation", report.IsolatedDrops, exemptionUndetectedRemoval, func(s *script, isBroken bool) {
		s.isolate(1000, 3000, switch1)
		s.detectIsolation(choose[milliseconds](isBroken, 1180, 1220), switch1, reflectors)
		s.moveVM(990, managedVM, fabric.NoRack)
		s.setAddress(1200, holders, managedVM, fabric.NoRack)
	}},
	{"switch that loses every packet removes an address", report.IsolatedDrops, "", func(s *script, isBroken bool) {
		s.addFault(1000, 3000, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 1, 0.9), Nodes: list(switch1)})
		s.moveVM(1990, managedVM, fabric.NoRack)
		s.setAddress(2000, holders, managedVM, fabric.NoRack)
	}},
	{"route is repeated after a later isolation is detectable", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.isolate(1000, 2000, importers[2:]...)
		s.moveVM(1100, managedVM, 2)
		s.advertise(1110, switch3, managedVM, 2, false)
		s.addFault(2100, 4000, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: importers[2:], IsOneWay: true})
		s.advertise(choose[milliseconds](isBroken, 2610, 2590), switch3, managedVM, 2, false)
		s.setAddress(2620, exclude(holders, switch3, switch4), managedVM, 2)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"withdrawal of a later stay does not precede the removal", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1, switch2)
		s.moveVM(1900, managedVM, fabric.NoRack)
		s.advertise(2000, switch1, managedVM, 1, true)
		s.moveVM(3900, managedVM, 2)
		s.moveVM(3950, managedVM, fabric.NoRack)
		s.advertise(choose[milliseconds](isBroken, 4020, 4000), switch3, managedVM, 2, true)
		s.setAddress(4010, holders, managedVM, fabric.NoRack)
	}},
	{"route passes a one-way partition into a starting reflector", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1100, 4000, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: importers[2:], IsOneWay: true})
		s.recoverSlowly(1000, 1800, reflector1)
		s.moveVM(1140, managedVM, 2)
		s.advertise(1150, switch3, managedVM, 2, false)
		s.addFault(1700, 1750, history.Fault{Action: history.ActionPause, Nodes: list(switch3)})
		s.setAddress(choose[milliseconds](isBroken, 1760, 1210), list(reflector1), managedVM, 2)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"recovering reflector had the location before the route was sent", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.recoverSlowly(500, 4500, reflector1)
		s.moveVM(800, managedVM, 2)
		s.setAddress(810, list(reflector1), managedVM, 2)
		s.moveVM(900, managedVM, 1)
		s.setAddress(910, exclude(holders, reflector1), managedVM, 1)
		if isBroken {
			s.setAddress(910, list(reflector1), managedVM, 1)
			s.setAddress(4010, list(reflector1), managedVM, 2)
		}
		s.isolate(1000, 4000, importers[2:]...)
		s.moveVM(2000, managedVM, 2)
		s.advertise(2010, switch3, managedVM, 2, false)
		s.advertise(4605, switch4, managedVM, 2, false)
		s.setAddress(4610, holders, managedVM, 2)
	}},
	{"recovering reflector gets the route 500 ms after the isolation's start", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.recoverSlowly(500, 5000, reflector1)
		s.isolate(1000, 1450, importers[2:]...)
		s.detectIsolation(1180, switch3, reflectors)
		s.moveVM(1100, managedVM, 2)
		s.advertise(1110, switch3, managedVM, 2, false)
		s.setAddress(choose[milliseconds](isBroken, 1510, 1490), list(reflector1), managedVM, 2)
		s.setAddress(1520, exclude(holders, reflector1, reflector2), managedVM, 2)
		s.setAddress(5010, list(reflector2), managedVM, 2)
	}},
	{"recovering reflector replaces an isolated route before it serves", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.recoverSlowly(500, 5000, reflector1)
		s.isolate(1000, 4000, importers[2:]...)
		s.moveVM(2000, managedVM, 2)
		s.advertise(2010, switch3, managedVM, 2, false)
		s.setAddress(4010, choose(isBroken, list(reflector1), nil), managedVM, 2)
		s.moveVM(4100, managedVM, 1)
		s.setAddress(4110, list(reflector1), managedVM, 1)
	}},
	{"route to a former rack passes through a reflector that replaces it before it serves", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, holders, managedVM, 2)
		s.restart(500, reflector1, map[int]fabric.RackID{managedVM: 2})
		s.steps[len(s.steps)-1].at = 5000
		s.isolate(1000, 1450, switch1, switch2)
		s.detectIsolation(1180, switch1, reflectors)
		s.moveVM(1100, managedVM, 1)
		s.advertise(1110, switch1, managedVM, 1, false)
		s.setAddress(choose[milliseconds](isBroken, 1510, 1490), list(reflector1), managedVM, 1)
		s.setAddress(1600, holders, managedVM, 1)
		s.moveVM(2000, managedVM, 2)
		s.setAddress(2010, holders, managedVM, 2)
	}},
	{"one-way partition whose target includes the sender blocks its route", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1000, 4000, history.Fault{Action: history.ActionPartition, Nodes: holders, From: choose(isBroken, holders, importers[2:]), IsOneWay: true})
		s.addFault(1110, 4000, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
		s.moveVM(1090, managedVM, 2)
		s.advertise(1100, switch3, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"withdrawal of an earlier stay does not precede the removal", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, importers[2:]...)
		s.moveVM(1800, managedVM, 2)
		s.moveVM(1900, managedVM, fabric.NoRack)
		s.advertise(2000, switch3, managedVM, 2, true)
		s.advertise(choose[milliseconds](isBroken, 4020, 4000), switch1, managedVM, 1, true)
		s.setAddress(4010, holders, managedVM, fabric.NoRack)
	}},
	{"route reaches a lagging reflector before the detection, and the other later", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, 2)
		s.advertise(105, switch3, managedVM, 2, false)
		s.setAddress(110, exclude(holders, reflector2), managedVM, 2)
		s.moveVM(200, managedVM, 1)
		s.setAddress(210, exclude(holders, reflector2), managedVM, 1)
		s.addFault(1000, 4000, history.Fault{Action: history.ActionImpair, Loss: 1, Nodes: reflectors})
		s.moveVM(1100, managedVM, 2)
		s.advertise(1110, switch3, managedVM, 2, false)
		s.setAddress(choose[milliseconds](isBroken, 4005, 1111), list(reflector2), managedVM, 2)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"aging continues a timeout from the isolation", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 3 * time.Second
		s.isolate(1000, 4000, switch1)
		s.addStep(2000, list(switch1), func(n *fakeNode, now fabric.Instant) { n.ObserveConfirmation(now, s.oracle.VMs[unmanagedVM].Key, 1) })
		s.moveVM(2100, unmanagedVM, fabric.NoRack)
		s.advertise(choose[milliseconds](isBroken, 6900, 7100), switch1, unmanagedVM, 1, true)
		s.setAddress(7110, holders, unmanagedVM, fabric.NoRack)
	}},
	{"route did not reach the paused reflector's socket", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1000, 4000, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: importers[2:], IsOneWay: !isBroken})
		s.addFault(1110, 4000, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
		s.moveVM(1090, managedVM, 2)
		s.advertise(1100, switch3, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"no sibling's route waits in a paused reflector's socket", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.isolate(1000, 4000, choose(isBroken, importers[2:], list(switch3))...)
		s.addFault(1000, 4000, history.Fault{Action: history.ActionPause, Nodes: reflectors})
		s.moveVM(1090, managedVM, 2)
		s.advertise(1100, switch3, managedVM, 2, false)
		s.advertise(1100, switch4, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"withdrawal from the isolation changes a reflector", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1, switch2)
		s.moveVM(1900, managedVM, fabric.NoRack)
		s.advertise(2000, switch1, managedVM, 1, true)
		s.restart(2500, reflector1, choose(isBroken, nil, map[int]fabric.RackID{managedVM: fabric.NoRack}))
		s.setAddress(3000, choose(isBroken, list(reflector1), nil), managedVM, fabric.NoRack)
		s.advertise(4100, switch2, managedVM, 1, true)
		s.setAddress(4110, holders, managedVM, fabric.NoRack)
	}},
	{"cut-off switch advertises a return to the rack that it holds", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1, switch2)
		if isBroken {
			s.moveVM(1500, managedVM, 2)
			s.moveVM(1900, managedVM, 1)
			s.setAddress(1510, exclude(holders, switch1, switch2), managedVM, 2)
		} else {
			s.restart(2500, reflector1, map[int]fabric.RackID{managedVM: 2})
		}
		s.advertise(2000, switch1, managedVM, 1, false)
		s.setAddress(4010, holders, managedVM, 1)
	}},
	{"cut-off switch drops a packet for a next hop that it uses", report.IsolatedDrops, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1)
		for _, l := range []history.Link{rack2Link3, rack2Link4} {
			s.addFault(1010, 1200, history.Fault{Action: history.ActionLinkDown, Links: []history.Link{l}})
			s.setNextHop(1020, choose(isBroken, nil, list(switch1)), l, false)
			s.setNextHop(4010, list(switch1), l, true)
		}
		frame := s.send(2000, 2)
		s.addStep(2001, list(switch1), func(n *fakeNode, now fabric.Instant) { n.ObserveDrop(now, frame, node.DropNoNextHop) })
	}},
}
