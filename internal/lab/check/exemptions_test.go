package check

import (
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The cases in this file fix the limits of the closed list of exemptions.

// restartReflectorWithoutAddress makes reflector 1 start at 5.1 s with an empty disk, and serve at 5.3 s without vmInRack2.
func (s *script) restartReflectorWithoutAddress() {
	s.oracle.RecoveryTimeout = 3 * time.Second
	s.restartWithLoss(5000, reflector1, "empty")
	s.setAddress(5900, list(reflector1), vmInRack2, 2)
}

// recreateVM deletes managedVM, and creates it in rack 2 at 990 ms. Only targets learn that.
func (s *script) recreateVM(targets []fabric.RouterID) {
	s.moveVM(100, managedVM, fabric.NoRack)
	s.setAddress(110, holders, managedVM, fabric.NoRack)
	s.moveVM(990, managedVM, 2)
	s.setAddress(991, targets, managedVM, 2)
}

// loseRecreatedVM restarts every holder at 1 s without managedVM. disks has one entry per reflector.
func (s *script) loseRecreatedVM(disks ...string) {
	for index, id := range holders {
		s.restart(1000, id, map[int]fabric.RackID{managedVM: fabric.NoRack})
		if index >= len(importers) {
			s.run.Faults[len(s.run.Faults)-1].Disk = disks[index-len(importers)]
		}
	}
	s.setAddress(1500, holders, managedVM, 2)
}

var exemptionCases = []violationCase{
	{"partition is shorter than the recovery timeout", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(choose[milliseconds](isBroken, 2310, 2290), 5800, reflector1)
		s.restartReflectorWithoutAddress()
	}},
	{"partition ended over 200 ms and two round trips before the answer", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.oracle.SiteRTT = 20 * time.Millisecond
		s.isolate(1000, choose[milliseconds](isBroken, 5050, 5070), reflector1)
		s.restartReflectorWithoutAddress()
	}},
	{"partial loss does not excuse a missing copy", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		for _, loss := range []float64{0.5, choose(isBroken, 0.5, 1)} {
			s.addFault(1000, 5800, history.Fault{Action: history.ActionImpair, Loss: loss, Nodes: list(reflector1)})
		}
		s.restartReflectorWithoutAddress()
	}},
	{"delay below the recovery timeout does not excuse a missing copy", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.addFault(1000, 5800, history.Fault{Action: history.ActionImpair, Delay: choose(isBroken, time.Second, 4*time.Second), Nodes: list(reflector1)})
		s.restartReflectorWithoutAddress()
	}},
	{"copy was stopped only before the recovery", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.partition(1000, 5800, "control", reflectors, allSwitches)
		s.addFault(4900, choose[milliseconds](isBroken, 5090, 5110), history.Fault{Action: history.ActionPause, Nodes: list(reflector2)})
		s.restartReflectorWithoutAddress()
	}},
	{"downtime of the restarted node is no outage of its chains", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.isolate(choose[milliseconds](isBroken, 5000, 1000), 5800, reflector1)
		s.restartReflectorWithoutAddress()
		s.run.Faults[1].StartedAt = milliseconds(1000).toInstant()
	}},
	{"kept disk lacks an acknowledged record", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		s.recreateVM(holders)
		s.acknowledge(995, reflector1, managedVM, 2)
		s.loseRecreatedVM(choose(isBroken, "keep", "empty"), "empty")
	}},
	{"acknowledged record has no replica on the kept disk of a peer", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		s.recreateVM(exclude(holders, reflector2))
		s.acknowledge(995, reflector1, managedVM, 2)
		if !isBroken {
			s.isolate(900, 999, reflector2)
		}
		s.loseRecreatedVM("empty", "keep")
	}},
	{"acknowledgement of an earlier stay makes no switch import its tenant segment", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		for index, rack := range []fabric.RackID{3, 2, 3} {
			at := milliseconds(300 * (index + 1))
			s.moveVM(at, managedVM, rack)
			s.setAddress(at+20, append(list(switch5), holders...), managedVM, rack)
			if index < 2 || isBroken {
				s.acknowledge(at+30, reflector1, managedVM, rack)
			}
		}
		s.joinSegment(310, switch5, nil)
		for _, id := range holders {
			s.restart(1000, id, map[int]fabric.RackID{managedVM: choose[fabric.RackID](isBroken, 3, 2)})
		}
		s.addFault(1000, 1100, history.Fault{Action: history.ActionKill, Nodes: list(switch5)})
		s.addStep(1100, list(switch5), func(n *fakeNode, now fabric.Instant) { *n = *s.startNode(switch5, 1, now) })
		s.setAddress(1200, list(switch5), otherTenantVM, 3)
		s.addStep(1310, list(switch5), func(n *fakeNode, now fabric.Instant) {
			n.ObserveSegment(now, otherVNI, node.SegmentComplete)
			n.ObserveServing(now, true)
		})
		s.joinSegment(1320, switch5, map[int]fabric.RackID{managedVM: 3})
		s.setAddress(1330, holders, managedVM, 3)
	}},
	{"restarted reflector lacks an address that was acknowledged while it was down", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.recreateVM(exclude(holders, reflector1))
		s.restart(900, reflector1, map[int]fabric.RackID{managedVM: fabric.NoRack})
		s.acknowledge(choose[milliseconds](isBroken, 995, 1005), reflector2, managedVM, 2)
		s.setAddress(1300, list(reflector1), managedVM, 2)
	}},
	{"older location stays after the newer one becomes reachable", report.LateMoves, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, fabric.NoRack)
		s.setAddress(1010, exclude(holders, reflector1), managedVM, fabric.NoRack)
		s.partition(900, 12_000, "all", list(reflector1), exclude(holders, switch1, reflector1))
		s.partition(1500, 12_000, "all", list(switch1), list(reflector2))
		s.restart(2000, switch1, nil)
		s.setAddress(choose[milliseconds](isBroken, 13_200, 12_900), list(switch1, reflector1), managedVM, fabric.NoRack)
	}},
	{"deleted address returns although a switch knows of the collection", report.StaleOverrides, exemptionDeletionBeyondRetention, func(s *script, isBroken bool) {
		s.oracle.TombstoneRetention = time.Second
		s.moveVM(1000, managedVM, fabric.NoRack)
		s.setAddress(1010, holders, managedVM, fabric.NoRack)
		s.isolate(4000, 5800, choose(isBroken, importers[2:], importers[1:])...)
		s.restartWithOldDisk(5000, reflector1)
		s.restartWithOldDisk(5000, reflector2)
		s.restart(5000, switch1, nil)
		s.setAddress(5900, holders, managedVM, fabric.NoRack)
	}},
	{"joining switch has no copy of a deletion that its former process held", report.StaleOverrides, exemptionOlderLocation, func(s *script, isBroken bool) {
		s.moveVM(1000, managedVM, fabric.NoRack)
		s.setAddress(1010, holders, managedVM, fabric.NoRack)
		s.isolate(1500, 5800, importers[2:]...)
		if !isBroken {
			s.addFault(4000, 4100, history.Fault{Action: history.ActionKill, Nodes: list(switch2)})
			s.addStep(4100, list(switch2), func(n *fakeNode, now fabric.Instant) { *n = *s.startNode(switch2, 1, now) })
			s.addStep(4400, list(switch2), func(n *fakeNode, now fabric.Instant) { n.ObserveServing(now, true) })
			s.setSegment(4350, switch2, node.SegmentJoining)
			s.joinSegment(5850, switch2, map[int]fabric.RackID{managedVM: fabric.NoRack})
		}
		s.restartWithOldDisk(5000, reflector1)
		s.restartWithOldDisk(5000, reflector2)
		s.restart(5000, switch1, nil)
		s.setAddress(5900, holders, managedVM, fabric.NoRack)
	}},
	{"address times out on lossy links", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 2 * time.Second
		s.addFault(1000, 4000, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 0.5, 1), Links: []history.Link{rack2Link3, rack2Link4}})
		s.setAddress(3100, holders, vmInRack2, fabric.NoRack)
		s.setAddress(4100, holders, vmInRack2, 2)
	}},
	{"address times out after a shorter detachment", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 2 * time.Second
		for _, l := range []history.Link{rack2Link3, rack2Link4} {
			s.failLink(1000, choose[milliseconds](isBroken, 2900, 3010), l)
			s.setNextHop(1020, allSwitches, l, false)
		}
		s.setAddress(3100, holders, vmInRack2, fabric.NoRack)
		s.setAddress(3200, holders, vmInRack2, 2)
	}},
	{"later stay is withdrawn before its timeout", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.withdrawInterimLocationEpoch(choose[milliseconds](isBroken, 3190, 3210), switch3)
	}},
	{"later stay has timed out, but no switch withdrew it", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.withdrawInterimLocationEpoch(3210, choose(isBroken, nil, list(switch3))...)
	}},
	{"timeout of a later stay replaces the stay that followed it", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.withdrawInterimLocationEpoch(3210, switch3)
		if isBroken {
			s.setAddress(1110, list(switch1), managedVM, 2)
			s.setAddress(1210, list(switch1), managedVM, 1)
		}
	}},
	{"address times out in a rack to which the VM has returned", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 2 * time.Second
		s.isolate(900, 4000, importers[2:]...)
		s.moveVM(1000, managedVM, 2)
		s.moveVM(4000, managedVM, 1)
		removedAt := choose[milliseconds](isBroken, 5010, 4990)
		s.setAddress(removedAt, list(reflector1), managedVM, fabric.NoRack)
		s.setAddress(removedAt+1, list(reflector1), managedVM, 1)
	}},
	{"timeout arrives late after the CPU starvation has ended", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 2 * time.Second
		s.run.Starvation = []history.Period{{Start: milliseconds(3000).toInstant(), End: milliseconds(6000).toInstant()}}
		s.isolate(900, 4000, importers[2:]...)
		s.moveVM(1000, managedVM, 2)
		s.advertise(3100, switch1, managedVM, 1, true)
		s.moveVM(4000, managedVM, 1)
		removedAt := choose[milliseconds](isBroken, 7010, 6990)
		s.setAddress(removedAt, list(reflector1), managedVM, fabric.NoRack)
		s.setAddress(removedAt+1, list(reflector1), managedVM, 1)
	}},
	{"deleted unmanaged VM stays although one link kept working", report.FinalMismatches, exemptionAging, func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = 10 * time.Second
		s.moveVM(1000, unmanagedVM, fabric.NoRack)
		s.isolate(14_000, 20_000, switch1, switch2)
		for _, owner := range choose(isBroken, list(switch1), list(switch1, switch2)) {
			s.failLink(14_000, 20_000, history.Link{Rack: 1, Switch: owner})
			s.setNextHop(14_020, allSwitches, history.Link{Rack: 1, Switch: owner}, false)
		}
	}},
	{"cut-off switch drops a packet for a lossy next hop", report.IsolatedDrops, "", func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1)
		s.addFault(1500, 2500, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 0.5, 1), Nodes: importers[2:]})
		s.dropPacket(switch1, node.DropNoNextHop)
	}},
	{"cut-off ingress claims that a packet was already redirected", report.IsolatedDrops, exemptionRedirectedDrop, func(s *script, isBroken bool) {
		s.isolate(1000, 4000, switch1, switch2)
		s.dropPacket(choose(isBroken, switch1, switch2), node.DropAlreadyRedirected)
	}},
	{"route from the isolation is advertised unchecked over a lossy session", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		s.addFault(0, 5000, history.Fault{Action: history.ActionImpair, Loss: 0.06, Nodes: reflectors})
		s.isolate(1000, 4000, switch3, switch4)
		s.moveVM(2000, managedVM, 2)
		s.addStep(choose[milliseconds](isBroken, 2001, 4050), list(switch3), func(n *fakeNode, now fabric.Instant) {
			n.ObserveConfirmation(now, s.oracle.VMs[managedVM].Key, 2)
		})
		s.advertise(4100, switch3, managedVM, 2, false)
		s.setAddress(4110, holders, managedVM, 2)
	}},
	{"move is late after the CPU starvation has ended", report.LateMoves, exemptionStarvation, func(s *script, isBroken bool) {
		s.run.Starvation = []history.Period{{Start: milliseconds(500).toInstant(), End: milliseconds(3000).toInstant()}}
		s.moveVM(1000, managedVM, 2)
		s.setAddress(choose[milliseconds](isBroken, 4100, 3900), holders, managedVM, 2)
	}},
	{"lack of CPU time does not excuse an address that stays absent", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.run.Starvation = []history.Period{{Start: milliseconds(5000).toInstant(), End: milliseconds(17_000).toInstant()}}
		s.isolate(1000, 5800, reflector1)
		s.restartWithLoss(5000, reflector1, "empty")
		s.setAddress(choose[milliseconds](isBroken, 16_200, 6700), list(reflector1), vmInRack2, 2)
	}},
	{"broadcasts are lost while a link of another rack changes", report.LateBroadcasts, "", func(s *script, isBroken bool) {
		l := choose(isBroken, history.Link{Rack: 3, Switch: switch5}, rack2Link3)
		s.failLink(1500, 8000, l)
		s.setNextHop(1520, allSwitches, l, false)
		s.send(2000, fabric.BroadcastMAC)
		s.send(4000, fabric.BroadcastMAC)
	}},
}

func TestScaledTimersTurnOnlyDropsAndAgingIntoMissedDeadlines(t *testing.T) {
	s := newScript()
	s.oracle.HasScaledTimers, s.oracle.AddressTimeout = true, 10*time.Second
	s.moveVM(1000, unmanagedVM, fabric.NoRack)
	s.isolate(1000, 4000, switch1)
	s.dropPacket(switch1, node.DropNoNextHop)
	s.restartReflectorWithoutAddress()
	result := s.check(t)
	if counts := result.Violations; counts[report.LateMoves] != len(holders) || counts[report.LateFailovers] != 1 || counts[report.LostAddresses] != 1 || result.CountViolations() != len(holders)+2 {
		t.Errorf("expected late aging on each holder, one late packet and one lost address:\n%s", result.FormatVerdict())
	}
}

// Every copy is lost at 1 s. Reflector 2 gets a new one 100 ms before reflector 1 serves without it.
func TestCopyFromAfterTheRestartIsADeadlineOnlyWithScaledTimers(t *testing.T) {
	for _, hasScaledTimers := range []bool{false, true} {
		s := newScript()
		s.oracle.HasScaledTimers = hasScaledTimers
		s.run.Starvation = []history.Period{{Start: milliseconds(500).toInstant(), End: milliseconds(2000).toInstant()}}
		for _, id := range holders {
			s.restartWithLoss(1000, id, "empty")
			if id == reflector1 {
				s.steps[len(s.steps)-1].at = 1500
			}
		}
		s.setAddress(1400, list(reflector2), vmInRack2, 2)
		s.setAddress(1600, holders, vmInRack2, 2)
		if result, expected := s.check(t), choose(hasScaledTimers, report.LateMoves, report.LostAddresses); result.Violations[expected] != 1 || result.CountViolations() != 1 {
			t.Errorf("scaled timers %t: expected only one of %s:\n%s", hasScaledTimers, expected, result.FormatVerdict())
		}
	}
}

func TestExemptSamplesAreReportedBesideEachFigure(t *testing.T) {
	s := newScript()
	s.partition(1000, 3000, "data", list(switch1, switch5), nil)
	s.addFlow(2, 1000, 3000)
	s.addFlow(fabric.BroadcastMAC, 1000, 2500)
	s.addFault(6000, 12_000, history.Fault{Action: history.ActionImpair, Loss: 0.2, Nodes: list(switch1)})
	s.moveVM(7000, managedVM, 2)
	s.setAddress(7010, exclude(holders, switch1), managedVM, 2)
	s.setAddress(10_000, list(switch1), managedVM, 2)
	s.failLink(7500, 11_000, rack2Link3)
	s.setNextHop(7520, exclude(allSwitches, switch1), rack2Link3, false)
	s.setNextHop(8310, list(switch1), rack2Link3, false)
	// This move meets its deadline over the lossy hop, so it needs no exemption.
	s.moveVM(8000, unmanagedVM, 2)
	s.setAddress(8010, exclude(holders, switch1), unmanagedVM, 2)
	s.setAddress(8700, list(switch1), unmanagedVM, 2)
	result := s.check(t)
	for key, pair := range map[string][2]report.Distribution{
		"move_ms":          {result.Move, report.NewFigure([]float64{10, 700}, []float64{3000})},
		"withdrawal_ms":    {result.Withdrawal, report.NewFigure([]float64{10}, []float64{800})},
		"outage_ms":        {result.Outage, report.NewFigure([]float64{5}, []float64{2005})},
		"broadcast_gap_ms": {result.BroadcastGap, report.NewFigure([]float64{5}, []float64{1505})},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %+v, expected %+v", key, pair[0], pair[1])
		}
	}
	if verdict := result.FormatVerdict(); result.CountViolations() != 0 || strings.Contains(verdict, "every promise was kept") || !strings.Contains(verdict, "1 excused, max 3000.00") {
		t.Errorf("expected no violation, and a verdict that shows the excused samples:\n%s", verdict)
	}
}
