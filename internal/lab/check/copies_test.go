package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The cases in this file fix which copies a node that lost its state must find.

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

// separateRegions sets a round trip of 150 ms between regions, and with isSwitch1Remote moves switch 1 into another.
func (s *script) separateRegions(isSwitch1Remote bool) {
	if s.oracle.RegionRTT = 150 * time.Millisecond; isSwitch1Remote {
		s.oracle.Switches[0].Site, s.oracle.Switches[0].Region = 1, 1
	}
}

var copyCases = []violationCase{
	{"copy has the transit time of its own region", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.separateRegions(!isBroken)
		s.advertiseAroundRestart(1700, 0)
	}},
	{"restarted reflector connects in the time of its own region", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.separateRegions(!isBroken)
		s.moveVM(100, managedVM, 2)
		s.setAddress(110, holders, managedVM, 2)
		s.isolate(200, 3200, reflector2)
		s.restart(300, switch1, nil)
		s.steps[len(s.steps)-1].at = 3000
		s.addFault(500, 510, history.Fault{Action: history.ActionPause, Nodes: importers[1:]})
		s.restart(2500, reflector1, nil)
		s.steps[len(s.steps)-1].at = 3200
		s.setAddress(3100, list(switch1, reflector1), managedVM, 2)
	}},
	{"excused location is also a later stay that times out early", report.LostAddresses, exemptTimeoutAfterMove, func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 2 * time.Second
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
		s.oracle.AddressTimeout = 2 * time.Second
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(1010, holders, unmanagedVM, 2)
		s.isolate(1500, 4000, reflector1)
		s.restartWithOldDisk(2000, reflector1)
		s.setAddress(choose[milliseconds](isBroken, 2900, 3100), list(reflector1), unmanagedVM, fabric.NoRack)
		s.setAddress(4100, list(reflector1), unmanagedVM, 2)
	}},
	{"only a switch that was away for long has a copy", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.oracle.TombstoneRetention = choose(isBroken, 4*time.Second, 2*time.Second)
		s.isolate(100, 3000, importers[:2]...)
		s.partition(500, 6000, "control", list(reflector1), list(reflector2, switch3, switch4))
		s.restartWithLoss(5000, reflector1, "empty")
		s.setAddress(6100, list(reflector1), vmInRack2, 2)
	}},
	{"only copy is from before a deletion and a new creation", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		if !isBroken {
			s.moveVM(1000, managedVM, fabric.NoRack)
		}
		s.moveVM(1100, managedVM, 2)
		s.setAddress(1110, holders, managedVM, 2)
		s.partition(1500, 4500, "all", list(switch1, reflector1), nil)
		s.addStep(1120, list(reflector2), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.oracle.VMs[managedVM].Key, 2) })
		s.restart(3900, switch1, map[int]fabric.RackID{managedVM: fabric.NoRack})
		s.restartWithOldDisk(3600, reflector1)
		s.setAddress(4600, holders, managedVM, 2)
	}},
	{"restarted switch keeps a deleted address, and does not remove it at the same instant", report.LateMoves, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, fabric.NoRack)
		s.setAddress(1010, exclude(holders, reflector1), managedVM, fabric.NoRack)
		s.partition(900, 3000, "all", list(switch1, reflector1), nil)
		s.restart(2000, switch1, map[int]fabric.RackID{managedVM: fabric.NoRack})
		s.setAddress(2500, list(switch1), managedVM, 1)
		s.setAddress(choose[milliseconds](isBroken, 4100, 2500), list(switch1), managedVM, fabric.NoRack)
		s.setAddress(3100, list(reflector1), managedVM, fabric.NoRack)
	}},
	{"kept disk lacks the last move", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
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
	{"claim of a short stay is confirmed after a return", report.StaleOverrides, exemptionUnmanagedOrder, func(s *script, isBroken bool) {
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
	{"short stay overrides a third rack", report.StaleOverrides, exemptionUnmanagedOrder, func(s *script, isBroken bool) {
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
	{"short stay excuses an override after a late return", report.StaleOverrides, exemptionUnmanagedOrder, func(s *script, isBroken bool) {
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
		s.oracle.AddressTimeout = 2 * time.Second
		s.isolate(500, 4000, importers[2:]...)
		s.moveVM(1000, unmanagedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 2900, 3100), exclude(holders, switch3, switch4), unmanagedVM, fabric.NoRack)
		s.setAddress(4100, holders, unmanagedVM, 2)
	}},
	{"location from an old disk is also that of a later stay", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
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
	{"restarted switch goes back within its own process", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, reflector1), managedVM, 2)
		s.partition(1500, 3000, "all", list(switch1, reflector1), nil)
		s.restart(2000, switch1, nil)
		s.setAddress(2500, list(switch1), managedVM, 2)
		s.setAddress(2600, choose(isBroken, list(switch1), nil), managedVM, 1)
		s.setAddress(3100, list(switch1, reflector1), managedVM, 2)
	}},
	{"old disk receives a deletion from before the last boot", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.moveVM(100, managedVM, fabric.NoRack)
		s.setAddress(110, holders, managedVM, fabric.NoRack)
		s.moveVM(200, managedVM, 2)
		s.setAddress(210, holders, managedVM, 2)
		s.addStep(220, list(reflector1), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.oracle.VMs[managedVM].Key, 2) })
		s.isolate(500, choose[milliseconds](isBroken, 1500, 3000), reflector1)
		s.restartWithOldDisk(1000, reflector1)
		s.setAddress(3001, list(reflector1), managedVM, fabric.NoRack)
		s.setAddress(3002, list(reflector1), managedVM, 2)
	}},
	{"copy is delayed by an impairment", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.addFault(1000, 3000, history.Fault{Action: history.ActionImpair, Nodes: reflectors, Delay: 40 * time.Millisecond})
		s.moveVM(2000, managedVM, 2)
		s.setAddress(2001, list(switch1), managedVM, 2)
		s.restart(2010, switch1, nil)
		s.setAddress(choose[milliseconds](isBroken, 2170, 2190), list(reflector2), managedVM, 2)
		s.setAddress(2400, holders, managedVM, 2)
	}},
	{"copy times out just before a join", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = time.Second
		s.moveVM(100, unmanagedVM, 2)
		s.setAddress(110, holders, unmanagedVM, 2)
		s.moveVM(150, unmanagedVM, 1)
		s.addStep(115, list(reflector1), func(n *fakeNode, now fabric.Instant) { n.ObserveAcknowledgement(now, s.oracle.VMs[unmanagedVM].Key, 2) })
		s.partition(120, 2100, "all", importers[:2], nil)
		s.setAddress(choose[milliseconds](isBroken, 2010, 1990), exclude(holders, switch1, switch2), unmanagedVM, fabric.NoRack)
		s.joinSegment(2000, switch5, map[int]fabric.RackID{unmanagedVM: fabric.NoRack})
		s.setAddress(2110, append(list(switch5), holders...), unmanagedVM, 1)
	}},
	{"only a switch of another rack has a copy", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.partition(500, 2000, "control", list(reflector1), choose(isBroken, list(reflector2, switch3, switch4), nil))
		s.restartWithLoss(1000, reflector1, "empty")
		s.setAddress(2100, list(reflector1), vmInRack2, 2)
	}},
	{"only a reflector that was down for less than the recovery timeout leads to a copy", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.partition(0, 2000, "control", list(reflector1), allSwitches)
		s.restartWithLoss(1000, reflector1, "empty")
		s.restart(1010, reflector2, nil)
		s.oracle.RecoveryTimeout = choose(isBroken, 101*time.Millisecond, 100*time.Millisecond)
		s.setAddress(1400, list(reflector1), vmInRack2, 2)
	}},
	{"newer location was advertised again before the restart", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.advertiseAroundRestart(choose[milliseconds](isBroken, 1590, 1610), 0.05)
	}},
	{"newer location was advertised after the restart over lossless hops", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.advertiseAroundRestart(1610, choose(isBroken, 0, 0.05))
	}},
	{"only a switch of another rack has the newer location", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 2)
		s.setAddress(1010, exclude(holders, reflector1), managedVM, 2)
		s.partition(1500, 3000, "all", choose(isBroken, list(switch1, switch2, reflector1), list(switch1, reflector1)), nil)
		s.restart(2000, switch1, nil)
		s.setAddress(3100, list(switch1, reflector1), managedVM, 2)
	}},
	{"reflector's own disk has a copy", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(500, 2000, reflector1)
		s.restartWithLoss(1000, reflector1, choose(isBroken, "keep", "empty"))
		s.setAddress(2100, list(reflector1), vmInRack2, 2)
	}},
	{"reflector's old disk has a copy", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(500, 2000, reflector1)
		s.oracle.TombstoneRetention = choose(isBroken, 2*time.Second, time.Second)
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
		s.oracle.AddressTimeout = 2 * time.Second
		for _, l := range []history.Link{rack2Link3, rack2Link4} {
			s.failLink(100, 3000, l)
			s.setNextHop(120, allSwitches, l, false)
		}
		s.advertise(2200, switch3, vmInRack2, 2, true)
		s.setAddress(2210, holders, vmInRack2, fabric.NoRack)
		s.addStep(choose[milliseconds](isBroken, 5200, 5400), list(reflector2), func(n *fakeNode, now fabric.Instant) {
			n.ObserveAcknowledgement(now, s.oracle.VMs[vmInRack2].Key, 2)
		})
		s.restartWithOldDisk(5000, reflector1)
		s.changeTables(5250, list(reflector1), vmInRack2, fabric.NoRack)
		s.setAddress(5410, holders, vmInRack2, 2)
	}},
	{"old disk was copied after the address was committed", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(500, 2000, reflector1)
		s.restartWithLoss(1000, reflector1, "old")
		if isBroken {
			s.loadAddress(1150, reflector1, vmInRack2, 2)
		}
		s.setAddress(1150, list(reflector1), vmInRack2, 2)
		s.setAddress(1250, list(reflector1), vmInRack2, fabric.NoRack)
		s.setAddress(2100, list(reflector1), vmInRack2, 2)
	}},
	{"address stays absent after its copy becomes reachable", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(500, 12_000, reflector1)
		s.restartWithLoss(1000, reflector1, "empty")
		s.setAddress(choose[milliseconds](isBroken, 13_100, 12_900), list(reflector1), vmInRack2, 2)
	}},
	{"every node loses its copy", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		for _, id := range choose(isBroken, holders[1:], holders) {
			s.restartWithLoss(1000, id, "empty")
		}
		s.setAddress(2000, holders, vmInRack2, 2)
	}},
	{"restarted switch misses a copy that had time to arrive", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(2000, managedVM, 2)
		s.setAddress(2001, list(switch1), managedVM, 2)
		s.restart(2010, switch1, nil)
		s.setAddress(choose[milliseconds](isBroken, 2250, 2270), list(reflector2), managedVM, 2)
		s.setAddress(2400, holders, managedVM, 2)
	}},
	{"restarted switch omits the tenant segment of its rack", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, 3)
		s.joinSegment(1005, switch5, map[int]fabric.RackID{managedVM: 3})
		s.setAddress(choose[milliseconds](isBroken, 1010, 1400), holders, managedVM, 3)
		s.addFault(1020, 1100, history.Fault{Action: history.ActionKill, Nodes: list(switch5)})
		s.addStep(1100, list(switch5), func(n *fakeNode, now fabric.Instant) {
			*n = *s.startNode(switch5, 1, now)
			n.setAddress(now, s.oracle.VMs[otherTenantVM].Key, 3)
			n.ObserveSegment(now, otherVNI, node.SegmentComplete)
		})
		s.addStep(1300, list(switch5), func(n *fakeNode, now fabric.Instant) { n.ObserveServing(now, true) })
		s.joinSegment(1410, switch5, map[int]fabric.RackID{managedVM: 3})
	}},
	{"managed VM stays after the loss of every copy of its deletion", report.FinalMismatches, exemptionAging, func(s *script, isBroken bool) {
		s.moveVM(1000, choose(isBroken, managedVM, unmanagedVM), fabric.NoRack)
		s.restart(2000, switch1, nil)
		s.restart(2000, switch2, nil)
		s.restartWithOldDisk(2000, reflector1)
		s.restartWithOldDisk(2000, reflector2)
	}},
}
