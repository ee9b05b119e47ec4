package check

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/node"
)

// The cases in this file fix the boundary of each outcome that no design can avoid.

func (s *script) partition(start, end milliseconds, plane string, targets, from []fabric.RouterID) {
	s.addFault(start, end, history.Fault{Action: history.ActionPartition, Plane: plane, Nodes: targets, From: from})
}

func (s *script) advertise(at milliseconds, target fabric.RouterID, vm int, rack fabric.RackID, isWithdrawal bool) {
	s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) {
		n.ObserveAdvertisement(now, s.truth.VMs[vm].Key, rack, isWithdrawal)
	})
}

// detectIsolation makes target declare its sessions to the given reflectors down.
func (s *script) detectIsolation(at milliseconds, target fabric.RouterID, peers []fabric.RouterID) {
	for _, peer := range peers {
		s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) {
			n.ObserveDetection(now, node.Detection{Kind: node.SessionFailure, Peer: peer})
		})
	}
}

// restartWithOldDisk is restart for a reflector, whose table then has the initial locations.
func (s *script) restartWithOldDisk(at milliseconds, target fabric.RouterID) {
	s.restart(at, target, nil)
	s.run.Faults[len(s.run.Faults)-1].Disk = "old"
}

// recoverSlowly is restart, with a process that serves only from servingAt.
func (s *script) recoverSlowly(at, servingAt milliseconds, target fabric.RouterID) {
	s.restart(at, target, nil)
	s.steps[len(s.steps)-1].at = servingAt
}

// restartWithLoss is restart with the given disk, and a table that lacks vmInRack2.
func (s *script) restartWithLoss(at milliseconds, target fabric.RouterID, disk string) {
	s.restart(at, target, map[int]fabric.RackID{vmInRack2: fabric.NoRack})
	s.run.Faults[len(s.run.Faults)-1].Disk = disk
}

// advertiseAroundRestart restarts switch 1 at 1.6 s with an older location than the one that switch 3
// advertises at advertisedAt, while the reflectors lose the share loss of their packets.
func (s *script) advertiseAroundRestart(advertisedAt milliseconds, loss float64) {
	s.addFault(1000, 2000, history.Fault{Action: history.ActionImpair, Loss: loss, Nodes: reflectors})
	s.moveVM(1000, managedVM, 2)
	s.setAddress(1010, importers[:1], managedVM, 2)
	s.restart(1500, switch1, nil)
	s.advertise(advertisedAt, switch3, managedVM, 2, false)
	s.setAddress(advertisedAt+1, exclude(holders, switch1), managedVM, 2)
	s.setAddress(1900, list(switch1), managedVM, 2)
}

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
		s.truth.SiteRTT = 300 * time.Millisecond
		s.truth.Switches[0].Site = 1
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, switch1), managedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 2100, 1900), list(switch1), managedVM, 2)
		s.moveVM(3000, managedVM, fabric.NoRack)
		s.setAddress(3200, holders, managedVM, fabric.NoRack)
	}},
	{"broadcasts are lost over a hop with 5% loss", report.LateBroadcasts, excuseImpairedHop, func(s *script, isBroken bool) {
		s.addFault(0, 9000, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 0.05, 0.06), Nodes: importers[:2]})
		s.send(2000, fabric.BroadcastMAC)
		s.send(3100, fabric.BroadcastMAC)
	}},
	{"only peer of a dead end loses every packet", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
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
	{"ingress has a relay to the destination", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", choose(isBroken, list(switch1), list(switch1, switch5)), choose(isBroken, importers[2:], importers[1:]))
		s.addFlow(2, 1000, 3000)
	}},
	{"every ingress has a relay to the destination", report.LateFailovers, excuseMultipleRelays, func(s *script, isBroken bool) {
		s.requireRelays(isBroken)
		s.addFlow(2, 1000, 3000)
	}},
	{"every ingress of a broadcast has a relay", report.LateBroadcasts, excuseMultipleRelays, func(s *script, isBroken bool) {
		s.requireRelays(isBroken)
		s.addFlow(fabric.BroadcastMAC, 1000, 3000)
	}},
	{"switch without a rack is a relay", report.LateFailovers, excuseMultipleRelays, func(s *script, isBroken bool) {
		if isBroken {
			s.truth.Switches = append(s.truth.Switches, Node{ID: switch6, Name: "switch-6", Reflectors: reflectors})
			s.setNextHop(920, list(switch6), rack2Link3, false)
			s.setNextHop(3010, list(switch6), rack2Link3, true)
		}
		s.requireRelays(false)
		s.addFlow(2, 1000, 3000)
	}},
	{"sibling reaches only a switch without a table", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.truth.Racks[1].Switches = list(switch2, switch3, switch4)
		s.restart(900, switch5, nil)
		s.steps[len(s.steps)-1].at = choose[milliseconds](isBroken, 1200, 3000)
		s.setAddress(1100, list(switch5), otherTenantVM, 3)
		s.addStep(1100, list(switch5), func(n *fakeNode, now fabric.Instant) { n.ObserveSegment(now, otherVNI, node.SegmentComplete) })
		s.partition(1000, 3000, "data", list(switch1), nil)
		s.partition(1000, 3000, "data", list(switch2), importers[2:])
		s.addFlow(2, 1000, 3000)
	}},
	{"ingress has imported the tenant segment of a broadcast", report.LateBroadcasts, excuseLAGChoice, func(s *script, isBroken bool) {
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
	{"rack keeps using a lossy link that has a path", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.truth.Racks[1].Switches = list(switch1, switch3, switch4)
		s.addFault(1000, 3000, history.Fault{Action: history.ActionImpair, Loss: 0.2, Links: []history.Link{{Rack: 1, Switch: switch2}}})
		s.partition(1000, 3000, "data", list(switch1), nil)
		s.partition(1000, 3000, "data", choose(isBroken, list(switch5), list(switch2, switch5)), importers[2:])
		s.changeIngress(1000)
		s.addFlow(2, 1000, 3000)
	}},
	{"rack keeps using a switch without tunnels", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", choose(isBroken, list(switch1), list(switch1, switch5)), nil)
		s.addFlow(2, 1000, 3000)
	}},
	{"flow stays down after the rack has left a dead end", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", list(switch1, switch5), nil)
		s.changeIngress(choose[milliseconds](isBroken, 2400, 2600))
		s.addFlow(2, 1000, 3000)
	}},
	{"flow stays down after the rack has left a cut-off ingress", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.isolate(0, 5000, switch1)
		s.moveVM(100, managedVM, 2)
		s.setAddress(120, exclude(holders, switch1), managedVM, 2)
		s.setAddress(5100, list(switch1), managedVM, 2)
		s.changeIngress(3000)
		s.addFlow(3, 0, choose[milliseconds](isBroken, 3600, 3400))
	}},
	{"background broadcasts are lost by the sibling of a dead end", report.LateBroadcasts, excuseLAGChoice, func(s *script, isBroken bool) {
		s.partition(0, 5000, "data", list(switch1, switch5), nil)
		s.changeIngress(choose[milliseconds](isBroken, 0, 5000))
		s.send(2000, fabric.BroadcastMAC)
		s.send(4000, fabric.BroadcastMAC)
	}},
	{"flow stays down after a dead end", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.partition(1000, 3000, "data", list(switch1, switch5), nil)
		s.addFlow(2, 1000, choose[milliseconds](isBroken, 3600, 3400))
	}},
	{"flow to a VM that has moved into a split rack fails", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		vm := choose(isBroken, managedVM, unmanagedVM)
		s.partition(0, 5000, "all", list(switch3, reflector1), nil)
		s.moveVM(1000, vm, 2)
		s.setAddress(1020, choose(isBroken, holders, list(switch3, reflector1)), vm, 2)
		s.setAddress(5100, holders, vm, 2)
		s.addFlow(s.truth.VMs[vm].Key.MAC, 0, 5000)
	}},
	{"flow fails although a joined switch of the split rack has confirmed the move", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.partition(0, 5000, "all", list(switch3, reflector1), nil)
		s.moveVM(1000, unmanagedVM, 2)
		s.addStep(1010, list(choose(isBroken, switch4, switch3)), func(n *fakeNode, now fabric.Instant) {
			n.ObserveConfirmation(now, s.truth.VMs[unmanagedVM].Key, 2)
		})
		s.setAddress(1020, holders, unmanagedVM, 2)
		s.addFlow(s.truth.VMs[unmanagedVM].Key.MAC, 0, 5000)
	}},
	{"flow stays down after its cut-off ingress has stopped", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.isolate(0, 5000, switch1)
		s.moveVM(100, managedVM, 2)
		s.setAddress(120, exclude(holders, switch1), managedVM, 2)
		s.setAddress(5100, list(switch1), managedVM, 2)
		s.failLink(3000, 8000, history.Link{Rack: 1, Switch: switch1})
		s.setNextHop(3020, allSwitches, history.Link{Rack: 1, Switch: switch1}, false)
		s.addFlow(3, 0, choose[milliseconds](isBroken, 3600, 3400))
	}},
	{"flow fails before a switch that knows no path restarts", report.LateFailovers, excuseLAGChoice, func(s *script, isBroken bool) {
		s.isolate(0, 5000, switch3, switch4)
		s.restart(2000, switch1, nil)
		s.addFlow(2, choose[milliseconds](isBroken, 1700, 2200), 4000)
	}},
	{"far link of a split rack loses packets", report.LateMoves, excuseLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.addFault(500, 5000, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 1, 0.2), Links: []history.Link{rack2Link3}})
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"managed move into a split rack is late", report.LateMoves, excuseLAGChoice, func(s *script, isBroken bool) {
		vm := choose(isBroken, managedVM, unmanagedVM)
		s.splitRack2()
		s.moveVM(1000, vm, 2)
		s.setAddress(5100, holders, vm, 2)
	}},
	{"confirmed unmanaged move into a split rack is late", report.LateMoves, excuseLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.moveVM(1000, unmanagedVM, 2)
		s.addStep(1010, list(choose(isBroken, switch4, switch3)), func(n *fakeNode, now fabric.Instant) {
			n.ObserveConfirmation(now, s.truth.VMs[unmanagedVM].Key, 2)
		})
		s.setAddress(1020, list(switch3, reflector1), unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"move into a split rack is confirmed only while cut off", report.LateMoves, excuseLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.isolate(choose[milliseconds](isBroken, 1020, 1005), 1200, switch4)
		s.moveVM(1000, unmanagedVM, 2)
		s.addStep(1010, list(switch4), func(n *fakeNode, now fabric.Instant) { n.ObserveConfirmation(now, s.truth.VMs[unmanagedVM].Key, 2) })
		s.setAddress(1020, list(switch3, reflector1), unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"announcement goes to a switch whose reflector has just restarted", report.LateMoves, excuseLAGChoice, func(s *script, isBroken bool) {
		s.restart(0, reflector1, nil)
		s.partition(500, 5000, "all", choose(isBroken, list(switch3), list(switch3, reflector1)), nil)
		s.partition(500, 5000, "data", list(switch4), nil)
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"move stays unknown after the far link of a split rack fails", report.LateMoves, excuseLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(1020, list(switch3, reflector1), unmanagedVM, 2)
		s.failLink(3000, 8000, rack2Link3)
		s.setNextHop(3020, allSwitches, rack2Link3, false)
		s.setAddress(choose[milliseconds](isBroken, 4100, 3900), holders, unmanagedVM, 2)
	}},
	{"acknowledged move precedes a move into a split rack", report.LateMoves, excuseLAGChoice, func(s *script, isBroken bool) {
		s.splitRack2()
		s.moveVM(1000, unmanagedVM, 3)
		s.moveVM(1012, unmanagedVM, 2)
		s.addStep(1010, choose(isBroken, list(switch5), nil), func(n *fakeNode, now fabric.Instant) {
			n.ObserveAcknowledgement(now, s.truth.VMs[unmanagedVM].Key, 3)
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
		s.addStep(1110, list(reflector1), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.truth.VMs[unmanagedVM].Key, 2) })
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
		s.truth.AddressTimeout = choose(isBroken, time.Minute, 2*time.Second)
		s.moveVM(100, managedVM, 2)
		s.addStep(110, list(switch3), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.truth.VMs[managedVM].Key, 2) })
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

var copyCases = []violationCase{
	{"excused location is also a later stay that times out early", report.LostAddresses, exemptTimeoutAfterMove, func(s *script, isBroken bool) {
		s.truth.AddressTimeout = 2 * time.Second
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(1010, holders, unmanagedVM, 2)
		s.isolate(1100, 1700, reflector1)
		s.partition(1250, 5000, "all", list(switch1, switch2, reflector1), nil)
		s.moveVM(1200, unmanagedVM, 1)
		s.setAddress(1210, exclude(holders, reflector1), unmanagedVM, 1)
		s.restartWithOldDisk(1300, reflector1)
		s.moveVM(1400, unmanagedVM, 2)
		s.setAddress(1410, list(switch3, switch4, reflector2), unmanagedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 3300, 3500), list(reflector1), unmanagedVM, fabric.NoRack)
		s.setAddress(5100, holders, unmanagedVM, 2)
	}},
	{"location from an old disk times out early", report.LostAddresses, exemptTimeoutAfterMove, func(s *script, isBroken bool) {
		s.truth.AddressTimeout = 2 * time.Second
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(1010, holders, unmanagedVM, 2)
		s.isolate(1500, 4000, reflector1)
		s.restartWithOldDisk(2000, reflector1)
		s.setAddress(choose[milliseconds](isBroken, 2900, 3100), list(reflector1), unmanagedVM, fabric.NoRack)
		s.setAddress(4100, list(reflector1), unmanagedVM, 2)
	}},
	{"only a switch that was away for long has a copy", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.truth.TombstoneRetention = choose(isBroken, 4*time.Second, 2*time.Second)
		s.isolate(100, 3000, importers[:2]...)
		s.partition(500, 6000, "control", list(reflector1), list(reflector2, switch3, switch4))
		s.restartWithLoss(5000, reflector1, "empty")
		s.setAddress(6100, list(reflector1), vmInRack2, 2)
	}},
	{"only copy is from before a deletion and a new creation", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		if !isBroken {
			s.moveVM(1000, managedVM, fabric.NoRack)
		}
		s.moveVM(1100, managedVM, 2)
		s.setAddress(1110, holders, managedVM, 2)
		s.partition(1500, 4500, "all", list(switch1, reflector1), nil)
		s.addStep(1120, list(reflector2), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.truth.VMs[managedVM].Key, 2) })
		s.restart(3900, switch1, map[int]fabric.RackID{managedVM: fabric.NoRack})
		s.restartWithOldDisk(3600, reflector1)
		s.setAddress(4600, holders, managedVM, 2)
	}},
	{"kept disk lacks the last move", report.StaleOverrides, excuseOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, holders, managedVM, 2)
		s.partition(1100, 3900, "all", list(switch1, reflector1), nil)
		s.moveVM(1200, managedVM, 1)
		s.setAddress(1210, exclude(holders, switch1, reflector1), managedVM, 1)
		s.restart(choose[milliseconds](isBroken, 2100, 1900), reflector1, nil)
		s.restart(3000, switch1, nil)
		s.setAddress(3910, list(switch1, reflector1), managedVM, 2)
		s.setAddress(3920, holders, managedVM, 1)
	}},
	{"resumed switch applies a timeout, a return and a deletion", report.StaleOverrides, "", func(s *script, isBroken bool) {
		s.addFault(500, 3000, history.Fault{Action: history.ActionPause, Nodes: list(switch1)})
		s.setNextHop(520, allSwitches[1:], history.Link{Rack: 1, Switch: switch1}, false)
		s.setNextHop(3010, allSwitches[1:], history.Link{Rack: 1, Switch: switch1}, true)
		if !isBroken {
			s.advertise(1000, switch3, vmInRack2, 2, true)
		}
		s.moveVM(2000, vmInRack2, fabric.NoRack)
		s.setAddress(2010, holders[1:], vmInRack2, fabric.NoRack)
		for index, rack := range []fabric.RackID{fabric.NoRack, 2, fabric.NoRack} {
			s.setAddress(milliseconds(3001+index), list(switch1), vmInRack2, rack)
		}
	}},
	{"claim of a short stay is confirmed after a return", report.StaleOverrides, excuseUnmanagedOrder, func(s *script, isBroken bool) {
		s.moveVM(1000, unmanagedVM, 2)
		s.moveVM(choose[milliseconds](isBroken, 1002.5, 1001), unmanagedVM, 3)
		s.moveVM(1015, unmanagedVM, 2)
		s.joinSegment(1010, switch5, map[int]fabric.RackID{unmanagedVM: 3})
		for index, rack := range []fabric.RackID{3, 2, 3, 2} {
			s.setAddress(milliseconds(1020+index), append(list(switch5), holders...), unmanagedVM, rack)
		}
	}},
	{"short stay returns after a deletion", report.StaleOverrides, "", func(s *script, isBroken bool) {
		s.moveVM(1000, unmanagedVM, 2)
		s.moveVM(1001, unmanagedVM, fabric.NoRack)
		s.setAddress(1010, holders, unmanagedVM, 2)
		s.setAddress(3000, holders, unmanagedVM, fabric.NoRack)
		s.setAddress(4000, choose(isBroken, list(switch1), nil), unmanagedVM, 2)
		s.setAddress(4100, list(switch1), unmanagedVM, fabric.NoRack)
	}},
	{"short stay overrides a third rack", report.StaleOverrides, excuseUnmanagedOrder, func(s *script, isBroken bool) {
		s.moveVM(1000, unmanagedVM, 2)
		s.moveVM(1001, unmanagedVM, 3)
		s.moveVM(1100, unmanagedVM, 1)
		s.moveVM(1200, unmanagedVM, 2)
		s.joinSegment(1010, switch5, map[int]fabric.RackID{unmanagedVM: 3})
		s.setAddress(1010, holders, unmanagedVM, 3)
		s.setAddress(1110, choose(isBroken, holders, nil), unmanagedVM, 1)
		for index, rack := range []fabric.RackID{2, 3, 2} {
			s.setAddress(milliseconds(1210+index), append(list(switch5), holders...), unmanagedVM, rack)
		}
	}},
	{"short stay excuses an override after a late return", report.StaleOverrides, excuseUnmanagedOrder, func(s *script, isBroken bool) {
		s.moveVM(1000, unmanagedVM, 2)
		s.moveVM(1001, unmanagedVM, 3)
		s.joinSegment(1010, switch5, map[int]fabric.RackID{unmanagedVM: 3})
		s.setAddress(1010, holders, unmanagedVM, 3)
		s.moveVM(choose[milliseconds](isBroken, 2010, 1990), unmanagedVM, 2)
		for index, rack := range []fabric.RackID{2, 3, 2} {
			s.setAddress(milliseconds(2020+index), append(list(switch5), holders...), unmanagedVM, rack)
		}
	}},
	{"former rack times out early while the new one is cut off", report.LostAddresses, exemptTimeoutAfterMove, func(s *script, isBroken bool) {
		s.truth.AddressTimeout = 2 * time.Second
		s.isolate(500, 4000, importers[2:]...)
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 2900, 3100), exclude(holders, switch3, switch4), unmanagedVM, fabric.NoRack)
		s.setAddress(4100, holders, unmanagedVM, 2)
	}},
	{"location from an old disk is also that of a later stay", report.StaleOverrides, excuseOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, holders, managedVM, 2)
		s.partition(1500, 2900, "all", list(switch1, reflector1), nil)
		s.moveVM(2200, managedVM, 1)
		s.restartWithOldDisk(1600, reflector1)
		s.restart(2000, switch1, nil)
		s.setAddress(2910, list(switch1, reflector1), managedVM, 2)
		s.setAddress(2920, holders, managedVM, 1)
		s.setAddress(2930, choose(isBroken, list(switch1), nil), managedVM, 2)
		s.setAddress(2940, list(switch1), managedVM, 1)
	}},
	{"restarted switch goes back within its own process", report.StaleOverrides, excuseOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, reflector1), managedVM, 2)
		s.partition(1500, 3000, "all", list(switch1, reflector1), nil)
		s.restart(2000, switch1, nil)
		s.setAddress(2500, list(switch1), managedVM, 2)
		s.setAddress(2600, choose(isBroken, list(switch1), nil), managedVM, 1)
		s.setAddress(3100, list(switch1, reflector1), managedVM, 2)
	}},
	{"old disk receives a deletion from before the last boot", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, fabric.NoRack)
		s.setAddress(110, holders, managedVM, fabric.NoRack)
		s.moveVM(200, managedVM, 2)
		s.setAddress(210, holders, managedVM, 2)
		s.addStep(220, list(reflector1), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.truth.VMs[managedVM].Key, 2) })
		s.isolate(500, choose[milliseconds](isBroken, 1500, 3000), reflector1)
		s.restartWithOldDisk(1000, reflector1)
		s.setAddress(3001, list(reflector1), managedVM, fabric.NoRack)
		s.setAddress(3002, list(reflector1), managedVM, 2)
	}},
	{"copy is delayed by an impairment", report.StaleOverrides, excuseOlderLocation, func(s *script, isBroken bool) {
		s.addFault(1000, 3000, history.Fault{Action: history.ActionImpair, Nodes: reflectors, Delay: 40 * time.Millisecond})
		s.moveVM(2000, managedVM, 2)
		s.setAddress(2001, list(switch1), managedVM, 2)
		s.restart(2010, switch1, nil)
		s.setAddress(choose[milliseconds](isBroken, 2170, 2190), list(reflector2), managedVM, 2)
		s.setAddress(2400, holders, managedVM, 2)
	}},
	{"copy times out just before a join", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.truth.AddressTimeout = time.Second
		s.moveVM(100, unmanagedVM, 2)
		s.setAddress(110, holders, unmanagedVM, 2)
		s.moveVM(150, unmanagedVM, 1)
		s.addStep(115, list(reflector1), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.truth.VMs[unmanagedVM].Key, 2) })
		s.partition(120, 2100, "all", importers[:2], nil)
		s.setAddress(choose[milliseconds](isBroken, 2010, 1990), exclude(holders, switch1, switch2), unmanagedVM, fabric.NoRack)
		s.joinSegment(2000, switch5, map[int]fabric.RackID{unmanagedVM: fabric.NoRack})
		s.setAddress(2110, append(list(switch5), holders...), unmanagedVM, 1)
	}},
	{"only a switch of another rack has a copy", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.partition(500, 2000, "control", list(reflector1), choose(isBroken, list(reflector2, switch3, switch4), nil))
		s.restartWithLoss(1000, reflector1, "empty")
		s.setAddress(2100, list(reflector1), vmInRack2, 2)
	}},
	{"only a reflector that was down for less than the recovery timeout leads to a copy", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.partition(0, 2000, "control", list(reflector1), allSwitches)
		s.restartWithLoss(1000, reflector1, "empty")
		s.restart(1010, reflector2, nil)
		s.truth.RecoveryTimeout = choose(isBroken, 101*time.Millisecond, 100*time.Millisecond)
		s.setAddress(1400, list(reflector1), vmInRack2, 2)
	}},
	{"newer location was advertised again before the restart", report.StaleOverrides, excuseOlderLocation, func(s *script, isBroken bool) {
		s.advertiseAroundRestart(choose[milliseconds](isBroken, 1590, 1610), 0.05)
	}},
	{"newer location was advertised after the restart over lossless hops", report.StaleOverrides, excuseOlderLocation, func(s *script, isBroken bool) {
		s.advertiseAroundRestart(1610, choose(isBroken, 0, 0.05))
	}},
	{"only a switch of another rack has the newer location", report.StaleOverrides, excuseOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, reflector1), managedVM, 2)
		s.partition(1500, 3000, "all", choose(isBroken, list(switch1, switch2, reflector1), list(switch1, reflector1)), nil)
		s.restart(2000, switch1, nil)
		s.setAddress(3100, list(switch1, reflector1), managedVM, 2)
	}},
	{"reflector's own disk has a copy", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(500, 2000, reflector1)
		s.restartWithLoss(1000, reflector1, choose(isBroken, "keep", "empty"))
		s.setAddress(2100, list(reflector1), vmInRack2, 2)
	}},
	{"reflector's old disk has a copy", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(500, 2000, reflector1)
		s.truth.TombstoneRetention = choose(isBroken, 2*time.Second, time.Second)
		s.restartWithOldDisk(1000, reflector1)
		s.setAddress(1250, list(reflector1), vmInRack2, fabric.NoRack)
		s.setAddress(2100, list(reflector1), vmInRack2, 2)
	}},
	{"old disk has a former location of a VM that still exists", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.moveVM(100, vmInRack2, choose(isBroken, 1, fabric.NoRack))
		s.setAddress(110, holders, vmInRack2, choose(isBroken, 1, fabric.NoRack))
		s.isolate(500, 2000, reflector1)
		s.restartWithOldDisk(1000, reflector1)
		s.setAddress(1250, list(reflector1), vmInRack2, fabric.NoRack)
		s.setAddress(2100, choose(isBroken, list(reflector1), nil), vmInRack2, 1)
	}},
	{"address is acknowledged again after a timeout", report.LostAddresses, exemptTimedOut, func(s *script, isBroken bool) {
		s.truth.AddressTimeout = 2 * time.Second
		for _, l := range []history.Link{rack2Link3, rack2Link4} {
			s.failLink(100, 3000, l)
			s.setNextHop(120, allSwitches, l, false)
		}
		s.advertise(2200, switch3, vmInRack2, 2, true)
		s.setAddress(2210, holders, vmInRack2, fabric.NoRack)
		s.addStep(choose[milliseconds](isBroken, 5200, 5400), list(reflector2), func(n *fakeNode, now fabric.Instant) {
			n.ObserveAcknowledgement(now, s.truth.VMs[vmInRack2].Key, 2)
		})
		s.restartWithOldDisk(5000, reflector1)
		s.setAddress(5250, list(reflector1), vmInRack2, fabric.NoRack)
		s.setAddress(5410, holders, vmInRack2, 2)
	}},
	{"old disk was copied after the address was committed", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(500, 2000, reflector1)
		s.restartWithLoss(1000, reflector1, "old")
		s.setAddress(1150, choose(isBroken, list(reflector1), nil), vmInRack2, 2)
		s.setAddress(1250, list(reflector1), vmInRack2, fabric.NoRack)
		s.setAddress(2100, list(reflector1), vmInRack2, 2)
	}},
	{"address stays absent after its copy becomes reachable", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(500, 12_000, reflector1)
		s.restartWithLoss(1000, reflector1, "empty")
		s.setAddress(choose[milliseconds](isBroken, 13_100, 12_900), list(reflector1), vmInRack2, 2)
	}},
	{"every node loses its copy", report.LostAddresses, excuseCopiesLost, func(s *script, isBroken bool) {
		for _, id := range choose(isBroken, holders[1:], holders) {
			s.restartWithLoss(1000, id, "empty")
		}
		s.setAddress(2000, holders, vmInRack2, 2)
	}},
	{"restarted switch misses a copy that had time to arrive", report.StaleOverrides, excuseOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(2000, managedVM, 2)
		s.setAddress(2001, list(switch1), managedVM, 2)
		s.restart(2010, switch1, nil)
		s.setAddress(choose[milliseconds](isBroken, 2250, 2270), list(reflector2), managedVM, 2)
		s.setAddress(2400, holders, managedVM, 2)
	}},
	{"restarted switch omits the tenant segment of its rack", report.LostAddresses, excuseCopyUnreachable, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 3)
		s.joinSegment(1005, switch5, map[int]fabric.RackID{managedVM: 3})
		s.setAddress(choose[milliseconds](isBroken, 1010, 1400), holders, managedVM, 3)
		s.addFault(1020, 1100, history.Fault{Action: history.ActionKill, Nodes: list(switch5)})
		s.addStep(1100, list(switch5), func(n *fakeNode, now fabric.Instant) {
			*n = *s.startNode(switch5, 1, now)
			n.setAddress(now, s.truth.VMs[otherTenantVM].Key, 3)
			n.ObserveSegment(now, otherVNI, node.SegmentComplete)
		})
		s.addStep(1300, list(switch5), func(n *fakeNode, now fabric.Instant) { n.ObserveServing(now, true) })
		s.joinSegment(1410, switch5, map[int]fabric.RackID{managedVM: 3})
	}},
	{"managed VM stays after the loss of every copy of its deletion", report.FinalMismatches, excuseAging, func(s *script, isBroken bool) {
		s.moveVM(1000, choose(isBroken, managedVM, unmanagedVM), fabric.NoRack)
		s.restart(2000, switch1, nil)
		s.restart(2000, switch2, nil)
		s.restartWithOldDisk(2000, reflector1)
		s.restartWithOldDisk(2000, reflector2)
	}},
}

var isolationCases = []violationCase{
	{"switch advertises after it has detected a short isolation", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
		s.isolate(1000, 1400, switch3)
		s.detectIsolation(1180, switch3, choose(isBroken, reflectors, reflectors[:1]))
		s.moveVM(1200, managedVM, 2)
		s.advertise(1201, switch3, managedVM, 2, false)
		s.setAddress(1410, holders, managedVM, 2)
	}},
	{"route passes a one-way partition that the switch has detected", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1000, 3000, history.Fault{Action: history.ActionPartition, Plane: "control", Nodes: reflectors, From: list(switch3), IsOneWay: true})
		s.detectIsolation(choose[milliseconds](isBroken, 1180, 1220), switch3, reflectors)
		s.moveVM(1200, managedVM, 2)
		s.advertise(1201, switch3, managedVM, 2, false)
		s.setAddress(1210, exclude(holders, switch3), managedVM, 2)
		s.setAddress(3100, list(switch3), managedVM, 2)
	}},
	{"switch removes an address after it has detected an isolation", report.IsolatedDrops, excuseUndetectedRemoval, func(s *script, isBroken bool) {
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
	{"route is repeated after a later isolation is detectable", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
		s.isolate(1000, 2000, importers[2:]...)
		s.moveVM(1100, managedVM, 2)
		s.advertise(1110, switch3, managedVM, 2, false)
		s.addFault(2100, 4000, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: importers[2:], IsOneWay: true})
		s.advertise(choose[milliseconds](isBroken, 2610, 2590), switch3, managedVM, 2, false)
		s.setAddress(2620, exclude(holders, switch3, switch4), managedVM, 2)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"lagging reflector gets an earlier route to the same rack", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, 2)
		s.advertise(105, switch3, managedVM, 2, false)
		s.setAddress(110, choose(isBroken, holders, exclude(holders, reflector2)), managedVM, 2)
		s.moveVM(200, managedVM, 1)
		s.setAddress(210, choose(isBroken, holders, exclude(holders, reflector2)), managedVM, 1)
		s.isolate(1000, 4000, importers[2:]...)
		s.moveVM(2000, managedVM, 2)
		s.advertise(2010, switch3, managedVM, 2, false)
		s.setAddress(3000, list(reflector2), managedVM, 2)
		s.advertise(4005, switch4, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"isolated route appears before a disk with its location is read", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, holders, managedVM, 2)
		s.restart(3000, reflector1, map[int]fabric.RackID{managedVM: 2})
		s.run.Faults[0].StartedAt, s.run.Faults[0].AppliedAt = milliseconds(150).toInstant(), milliseconds(150).toInstant()
		s.moveVM(200, managedVM, 1)
		s.setAddress(210, exclude(holders, reflector1), managedVM, 1)
		s.isolate(1000, 4000, importers[2:]...)
		s.moveVM(2000, managedVM, 2)
		s.advertise(2010, switch3, managedVM, 2, false)
		s.setAddress(choose[milliseconds](isBroken, 2900, 3200), list(reflector2), managedVM, 2)
		s.advertise(4005, switch4, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"location of an isolated route is not that of an old disk", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, holders, managedVM, 2)
		s.isolate(1000, 4000, switch1, switch2)
		s.moveVM(2000, managedVM, 1)
		s.advertise(2010, switch1, managedVM, 1, false)
		s.restart(2500, reflector1, nil)
		s.run.Faults[1].Disk = choose(isBroken, "empty", "old")
		s.advertise(4005, switch2, managedVM, 1, false)
		s.setAddress(4010, holders, managedVM, 1)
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
	{"disk has the location of an isolated route from an earlier stay", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(50, 4000, importers[2:]...)
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, choose(isBroken, nil, list(reflector1)), managedVM, 2)
		s.moveVM(120, managedVM, 1)
		s.moveVM(2000, managedVM, 2)
		s.restart(1990, reflector1, map[int]fabric.RackID{managedVM: 2})
		s.advertise(2010, switch3, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"empty disk gets the location of an isolated route from an earlier stay", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.restoreIsolatedLocation(choose(isBroken, "keep", "empty"), switch4)
	}},
	{"no switch holds the earlier stay that an empty disk gets", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.restoreIsolatedLocation("empty", choose(isBroken, nil, list(switch4))...)
	}},
	{"route passes a one-way partition into a starting reflector", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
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
	{"recovering reflector gets the route 500 ms after the isolation's start", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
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
	{"process that never served stored the location from an earlier stay", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.restart(100, reflector1, nil)
		s.steps = s.steps[:len(s.steps)-1]
		s.isolate(50, 4000, importers[2:]...)
		s.moveVM(500, managedVM, 2)
		s.setAddress(510, choose(isBroken, nil, list(reflector1)), managedVM, 2)
		s.moveVM(600, managedVM, 1)
		s.moveVM(2000, managedVM, 2)
		s.advertise(2010, switch3, managedVM, 2, false)
		s.addFault(1900, 2500, history.Fault{Action: history.ActionKill, Nodes: list(reflector1)})
		s.addStep(2500, list(reflector1), func(n *fakeNode, now fabric.Instant) { *n = *s.startNode(reflector1, 2, now) })
		s.joinSegment(2500, reflector1, map[int]fabric.RackID{managedVM: 2})
		s.setAddress(2500, list(reflector1), otherTenantVM, 3)
		s.addStep(2600, list(reflector1), func(n *fakeNode, now fabric.Instant) { n.ObserveServing(now, true) })
		s.advertise(4005, switch4, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"route to a former rack passes through a reflector that replaces it before it serves", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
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
	{"one-way partition whose target includes the sender blocks its route", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1000, 4000, history.Fault{Action: history.ActionPartition, Nodes: holders, From: choose(isBroken, holders, importers[2:]), IsOneWay: true})
		s.addFault(1110, 4000, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
		s.moveVM(1090, managedVM, 2)
		s.advertise(1100, switch3, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"location was replaced too long before the kill to be on the disk", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(50, 4000, importers[2:]...)
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, list(reflector1), managedVM, 2)
		replacedAt := choose[milliseconds](isBroken, 980, 1000)
		s.moveVM(replacedAt-10, managedVM, 1)
		s.setAddress(replacedAt, list(reflector1), managedVM, 1)
		s.moveVM(2000, managedVM, 2)
		s.restart(1990, reflector1, map[int]fabric.RackID{managedVM: 2})
		s.advertise(2010, switch3, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"initial location replaces a later one after an old disk is read", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, holders, managedVM, 2)
		s.isolate(1000, 4000, switch1, switch2)
		s.moveVM(2000, managedVM, 1)
		s.advertise(2010, switch1, managedVM, 1, false)
		s.restartWithOldDisk(2500, reflector1)
		if isBroken {
			s.setAddress(2810, list(reflector2), managedVM, 1)
		} else {
			s.restart(2700, reflector2, nil)
			s.run.Faults[len(s.run.Faults)-1].Disk = "empty"
		}
		s.advertise(4005, switch2, managedVM, 1, false)
		s.setAddress(4010, holders, managedVM, 1)
	}},
	{"withdrawal of an earlier stay does not precede the removal", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, importers[2:]...)
		s.moveVM(1800, managedVM, 2)
		s.moveVM(1900, managedVM, fabric.NoRack)
		s.advertise(2000, switch3, managedVM, 2, true)
		s.advertise(choose[milliseconds](isBroken, 4020, 4000), switch1, managedVM, 1, true)
		s.setAddress(4010, holders, managedVM, fabric.NoRack)
	}},
	{"disk of a later kill has the location from an earlier stay", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.isolate(50, 4000, importers[2:]...)
		s.moveVM(1500, managedVM, 2)
		s.setAddress(1510, choose(isBroken, nil, list(reflector1)), managedVM, 2)
		s.moveVM(1600, managedVM, 1)
		s.setAddress(1610, list(reflector1), managedVM, 1)
		s.moveVM(2000, managedVM, 2)
		s.advertise(2010, switch3, managedVM, 2, false)
		s.restart(2100, reflector1, map[int]fabric.RackID{managedVM: 2})
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"route reaches a lagging reflector before the detection, and the other later", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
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
		s.truth.AddressTimeout = 3 * time.Second
		s.isolate(1000, 4000, switch1)
		s.addStep(2000, list(switch1), func(n *fakeNode, now fabric.Instant) { n.ObserveConfirmation(now, s.truth.VMs[unmanagedVM].Key, 1) })
		s.moveVM(2100, unmanagedVM, fabric.NoRack)
		s.advertise(choose[milliseconds](isBroken, 6900, 7100), switch1, unmanagedVM, 1, true)
		s.setAddress(7110, holders, unmanagedVM, fabric.NoRack)
	}},
	{"route did not reach the paused reflector's socket", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1000, 4000, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: importers[2:], IsOneWay: !isBroken})
		s.addFault(1110, 4000, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
		s.moveVM(1090, managedVM, 2)
		s.advertise(1100, switch3, managedVM, 2, false)
		s.setAddress(4010, holders, managedVM, 2)
	}},
	{"no sibling's route waits in a paused reflector's socket", report.IsolatedAdvertisements, excuseUndetectedRoute, func(s *script, isBroken bool) {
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

// restoreIsolatedLocation restarts reflector 1 with the location of an isolated route, which is also
// that of an earlier stay. The switches in lagging still hold that stay.
func (s *script) restoreIsolatedLocation(disk string, lagging ...fabric.RouterID) {
	s.moveVM(100, managedVM, 2)
	s.advertise(105, switch4, managedVM, 2, false)
	s.setAddress(110, holders, managedVM, 2)
	s.moveVM(200, managedVM, 1)
	s.setAddress(210, exclude(holders, lagging...), managedVM, 1)
	s.isolate(1000, 4000, importers[2:]...)
	s.moveVM(2000, managedVM, 2)
	s.advertise(2010, switch3, managedVM, 2, false)
	s.restart(2500, reflector1, map[int]fabric.RackID{managedVM: 2})
	s.run.Faults[len(s.run.Faults)-1].Disk = disk
	s.advertise(4005, switch4, managedVM, 2, false)
	s.setAddress(4010, holders, managedVM, 2)
}
