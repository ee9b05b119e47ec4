package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The cases in this file fix the limits of reachability, and of exemptions 5 and 6.

// splitRack2 leaves switch 3 alone with reflector 1 from 0 to 5 s.
func (s *script) splitRack2() { s.partition(0, 5000, "all", list(switch3, reflector1), nil) }

// requireRelays cuts every tunnel between racks 1 and 2 from 1 s to 3 s. Switch 5 joins them. Without
// isOneRelay, only the path through switches 1, 5, 3 and 4 remains.
func (s *script) requireRelays(isOneRelay bool) {
	s.partition(1000, 3000, "data", importers[:2], importers[2:])
	if !isOneRelay {
		s.partition(1000, 3000, "data", list(switch5), list(switch4))
		s.failLink(900, 3000, rack2Link3)
		s.setNextHop(920, allSwitches, rack2Link3, false)
	}
}

var reachabilityCases = []violationCase{
	{"move is late in a distant site", report.LateMoves, "", func(s *script, isBroken bool) {
		s.oracle.SiteRTT = 300 * time.Millisecond
		s.oracle.Switches[0].Site = 1
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, switch1), managedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 2100, 1900), list(switch1), managedVM, 2)
		s.moveVM(3000, managedVM, fabric.NoRack)
		s.setAddress(3200, holders, managedVM, fabric.NoRack)
	}},
	{"broadcasts are lost over a hop with 5% loss", report.LateBroadcasts, exemptionImpairedHop, func(s *script, isBroken bool) {
		s.addFault(0, 9000, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 0.05, 0.06), Nodes: importers[:2]})
		s.send(2000, fabric.BroadcastMAC)
		s.send(3100, fabric.BroadcastMAC)
	}},
	{"only peer of a dead end loses every packet", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", list(switch1), importers[1:])
		s.partition(1000, 3000, "data", list(switch2), list(switch4))
		s.addFault(1000, 3000, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 1, 0.2), Nodes: list(switch5)})
		s.addFlow(2, 1000, 3000)
	}},
	{"failed link returns earlier than the clock error explains", report.LateWithdrawals, "", func(s *script, isBroken bool) {
		s.failLink(1000, 4000, rack2Link3)
		s.run.Faults[0].UndoMargin = 10 * time.Millisecond
		s.setNextHop(1020, allSwitches, rack2Link3, false)
		s.setNextHop(choose[milliseconds](isBroken, 3989, 3991), list(switch1), rack2Link3, true)
	}},
	{"ingress has a relay to the destination", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", choose(isBroken, list(switch1), list(switch1, switch5)), choose(isBroken, importers[2:], importers[1:]))
		s.addFlow(2, 1000, 3000)
	}},
	{"every ingress has a relay to the destination", report.LateFailovers, exemptionMultipleRelays, func(s *script, isBroken bool) {
		s.requireRelays(isBroken)
		s.addFlow(2, 1000, 3000)
	}},
	{"every ingress of a broadcast has a relay", report.LateBroadcasts, exemptionMultipleRelays, func(s *script, isBroken bool) {
		s.requireRelays(isBroken)
		s.addFlow(fabric.BroadcastMAC, 1000, 3000)
	}},
	{"switch without a rack is a relay", report.LateFailovers, exemptionMultipleRelays, func(s *script, isBroken bool) {
		if isBroken {
			s.oracle.Switches = append(s.oracle.Switches, Node{ID: switch6, Name: "switch-6", Reflectors: reflectors})
			s.setNextHop(920, list(switch6), rack2Link3, false)
			s.setNextHop(3010, list(switch6), rack2Link3, true)
		}
		s.requireRelays(false)
		s.addFlow(2, 1000, 3000)
	}},
	{"sibling reaches only a switch without a table", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.oracle.Racks[1].Switches = list(switch2, switch3, switch4)
		s.restart(900, switch5, nil)
		s.steps[len(s.steps)-1].at = choose[milliseconds](isBroken, 1200, 3000)
		s.setAddress(1100, list(switch5), otherTenantVM, 3)
		s.addStep(1100, list(switch5), func(n *fakeNode, now fabric.Instant) { n.ObserveSegment(now, otherVNI, node.SegmentComplete) })
		s.partition(1000, 3000, "data", list(switch1), nil)
		s.partition(1000, 3000, "data", list(switch2), importers[2:])
		s.addFlow(2, 1000, 3000)
	}},
	{"ingress has imported the tenant segment of a broadcast", report.LateBroadcasts, exemptionLAGChoice, func(s *script, isBroken bool) {
		for _, vm := range []int{vmInRack1, managedVM, unmanagedVM} {
			s.moveVM(100, vm, 2)
			s.setAddress(120, holders, vm, 2)
		}
		s.moveVM(1000, vmInRack1, 1)
		s.setAddress(1020, holders, vmInRack1, 1)
		s.isolate(choose[milliseconds](isBroken, 2100, 1100), 8000, switch1)
		s.send(4000, fabric.BroadcastMAC)
		s.send(6000, fabric.BroadcastMAC)
	}},
	{"rack keeps using a lossy link that has a path", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.oracle.Racks[1].Switches = list(switch1, switch3, switch4)
		s.addFault(1000, 3000, history.Fault{Action: history.ActionImpair, Loss: 0.2, Links: []history.Link{{Rack: 1, Switch: switch2}}})
		s.partition(1000, 3000, "data", list(switch1), nil)
		s.partition(1000, 3000, "data", choose(isBroken, list(switch5), list(switch2, switch5)), importers[2:])
		s.changeIngress(1000)
		s.addFlow(2, 1000, 3000)
	}},
	{"rack keeps using a switch without tunnels", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", choose(isBroken, list(switch1), list(switch1, switch5)), nil)
		s.addFlow(2, 1000, 3000)
	}},
	{"flow stays down after the rack has left a dead end", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", list(switch1, switch5), nil)
		s.changeIngress(choose[milliseconds](isBroken, 2400, 2600))
		s.addFlow(2, 1000, 3000)
	}},
	{"flow stays down after the rack has left a cut-off ingress", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.isolate(0, 5000, switch1)
		s.moveVM(100, managedVM, 2)
		s.setAddress(120, exclude(holders, switch1), managedVM, 2)
		s.setAddress(5100, list(switch1), managedVM, 2)
		s.changeIngress(3000)
		s.addFlow(3, 0, choose[milliseconds](isBroken, 3600, 3400))
	}},
	{"background broadcasts are lost by the sibling of a dead end", report.LateBroadcasts, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.partition(0, 5000, "data", list(switch1, switch5), nil)
		s.changeIngress(choose[milliseconds](isBroken, 0, 5000))
		s.send(2000, fabric.BroadcastMAC)
		s.send(4000, fabric.BroadcastMAC)
	}},
	{"flow stays down after a dead end", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", list(switch1, switch5), nil)
		s.addFlow(2, 1000, choose[milliseconds](isBroken, 3600, 3400))
	}},
	{"flow to a VM that has moved into a split rack fails", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		vm := choose(isBroken, managedVM, unmanagedVM)
		s.partition(0, 5000, "all", list(switch3, reflector1), nil)
		s.moveVM(1000, vm, 2)
		s.setAddress(1020, choose(isBroken, holders, list(switch3, reflector1)), vm, 2)
		s.setAddress(5100, holders, vm, 2)
		s.addFlow(s.oracle.VMs[vm].Key.MAC, 0, 5000)
	}},
	{"flow fails although a joined switch of the split rack has confirmed the move", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.partition(0, 5000, "all", list(switch3, reflector1), nil)
		s.moveVM(1000, unmanagedVM, 2)
		s.addStep(1010, list(choose(isBroken, switch4, switch3)), func(n *fakeNode, now fabric.Instant) {
			n.ObserveConfirmation(now, s.oracle.VMs[unmanagedVM].Key, 2)
		})
		s.setAddress(1020, holders, unmanagedVM, 2)
		s.addFlow(s.oracle.VMs[unmanagedVM].Key.MAC, 0, 5000)
	}},
	{"flow stays down after its cut-off ingress has stopped", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.isolate(0, 5000, switch1)
		s.moveVM(100, managedVM, 2)
		s.setAddress(120, exclude(holders, switch1), managedVM, 2)
		s.setAddress(5100, list(switch1), managedVM, 2)
		s.failLink(3000, 8000, history.Link{Rack: 1, Switch: switch1})
		s.setNextHop(3020, allSwitches, history.Link{Rack: 1, Switch: switch1}, false)
		s.addFlow(3, 0, choose[milliseconds](isBroken, 3600, 3400))
	}},
	{"flow fails before a switch that knows no path restarts", report.LateFailovers, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.isolate(0, 5000, switch3, switch4)
		s.restart(2000, switch1, nil)
		s.addFlow(2, choose[milliseconds](isBroken, 1700, 2200), 4000)
	}},
	{"far link of a split rack loses packets", report.LateMoves, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.addFault(500, 5000, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 1, 0.2), Links: []history.Link{rack2Link3}})
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"managed move into a split rack is late", report.LateMoves, exemptionLAGChoice, func(s *script, isBroken bool) {
		vm := choose(isBroken, managedVM, unmanagedVM)
		s.splitRack2()
		s.moveVM(1000, vm, 2)
		s.setAddress(5100, holders, vm, 2)
	}},
	{"confirmed unmanaged move into a split rack is late", report.LateMoves, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.moveVM(1000, unmanagedVM, 2)
		s.addStep(1010, list(choose(isBroken, switch4, switch3)), func(n *fakeNode, now fabric.Instant) {
			n.ObserveConfirmation(now, s.oracle.VMs[unmanagedVM].Key, 2)
		})
		s.setAddress(1020, list(switch3, reflector1), unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"move into a split rack is confirmed only while cut off", report.LateMoves, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.isolate(choose[milliseconds](isBroken, 1020, 1005), 1200, switch4)
		s.moveVM(1000, unmanagedVM, 2)
		s.addStep(1010, list(switch4), func(n *fakeNode, now fabric.Instant) { n.ObserveConfirmation(now, s.oracle.VMs[unmanagedVM].Key, 2) })
		s.setAddress(1020, list(switch3, reflector1), unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"announcement goes to a switch whose reflector has just restarted", report.LateMoves, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.restart(0, reflector1, nil)
		s.partition(500, 5000, "all", choose(isBroken, list(switch3), list(switch3, reflector1)), nil)
		s.partition(500, 5000, "data", list(switch4), nil)
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"move stays unknown after the far link of a split rack fails", report.LateMoves, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(1020, list(switch3, reflector1), unmanagedVM, 2)
		s.failLink(3000, 8000, rack2Link3)
		s.setNextHop(3020, allSwitches, rack2Link3, false)
		s.setAddress(choose[milliseconds](isBroken, 4100, 3900), holders, unmanagedVM, 2)
	}},
	{"acknowledged move precedes a move into a split rack", report.LateMoves, exemptionLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.moveVM(1000, unmanagedVM, 3)
		s.moveVM(1012, unmanagedVM, 2)
		s.addStep(1010, choose(isBroken, list(switch5), nil), func(n *fakeNode, now fabric.Instant) {
			n.ObserveAcknowledgement(now, s.oracle.VMs[unmanagedVM].Key, 3)
		})
		s.setAddress(1020, list(switch3, reflector1), unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"acknowledgement of an earlier stay arrives during a short return", report.LateMoves, exemptMoveSuperseded, func(s *script, isBroken bool) {
		s.moveVM(1000, unmanagedVM, 2)
		s.advertise(1005, switch3, unmanagedVM, 2, false)
		s.setAddress(1010, holders, unmanagedVM, 2)
		s.moveVM(1020, unmanagedVM, 1)
		s.setAddress(1030, holders, unmanagedVM, 1)
		s.moveVM(1100, unmanagedVM, 2)
		if isBroken {
			s.advertise(1101, switch3, unmanagedVM, 2, false)
		}
		s.moveVM(1102, unmanagedVM, fabric.NoRack)
		s.addStep(1110, list(reflector1), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.oracle.VMs[unmanagedVM].Key, 2) })
		s.setAddress(3000, holders, unmanagedVM, fabric.NoRack)
	}},
	{"announcement goes to an avoidable switch without reflectors", report.LateMoves, exemptMoveUnreachable, func(s *script, isBroken bool) {
		s.isolate(0, 5000, switch4)
		s.partition(0, 5000, "data", list(switch3), choose(isBroken, list(switch4), nil))
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"announcement goes to a better connected switch that has just restarted", report.LateMoves, exemptMoveUnreachable, func(s *script, isBroken bool) {
		s.restart(0, switch4, nil)
		s.isolate(500, 5000, switch4)
		s.partition(500, 5000, "data", list(switch3), choose(isBroken, list(switch4), nil))
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"acknowledged move has not timed out", report.LateMoves, exemptMoveUnreachable, func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = choose(isBroken, time.Minute, 2*time.Second)
		s.moveVM(100, managedVM, 2)
		s.addStep(110, list(switch3), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.oracle.VMs[managedVM].Key, 2) })
		for _, l := range []history.Link{rack2Link3, rack2Link4} {
			s.failLink(200, 3000, l)
			s.setNextHop(220, allSwitches, l, false)
		}
		s.isolate(3000, 6000, switch5)
		s.moveVM(3035, managedVM, 3)
		s.joinSegment(6100, switch5, map[int]fabric.RackID{managedVM: 3})
		s.setAddress(6100, holders, managedVM, 3)
	}},
}
