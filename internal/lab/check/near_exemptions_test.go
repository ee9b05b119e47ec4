package check

import (
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// Each history in this file lies just outside an exemption, or is the same history without the fault that looks like one.

// detachRack2 fails both links of rack 2 from 0.1 s to 3 s, and times vmInRack2 out on every holder at 2.21 s.
func (s *script) detachRack2() {
	s.oracle.AddressTimeout = 2 * time.Second
	for _, l := range []history.Link{rack2Link3, rack2Link4} {
		s.failLink(100, 3000, l)
		s.setNextHop(120, allSwitches, l, false)
	}
	s.advertise(2200, switch3, vmInRack2, 2, true)
	s.setAddress(2210, holders, vmInRack2, fabric.NoRack)
}

func (s *script) moveManagedVMToRack3() {
	s.moveVM(100, managedVM, 3)
	s.joinSegment(105, switch5, map[int]fabric.RackID{managedVM: 3})
	s.setAddress(110, holders, managedVM, 3)
	s.acknowledge(120, reflector1, managedVM, 3)
}

// removeRelearnedAddress makes every holder remove vmInRack2 at 15 s, 12 s after its acknowledgement, without a withdrawal.
func (s *script) removeRelearnedAddress() {
	s.detachRack2()
	s.setAddress(3100, holders, vmInRack2, 2)
	s.acknowledge(3110, reflector2, vmInRack2, 2)
	s.setAddress(15000, holders, vmInRack2, fabric.NoRack)
	s.setAddress(29000, holders, vmInRack2, 2)
}

// joinAfterSlowRecovery restarts both reflectors at 1.1 s. They serve at 10.89 s, and answer the join of a move at 1.5 s.
func (s *script) joinAfterSlowRecovery() {
	for _, id := range reflectors {
		s.recoverSlowly(1000, 10890, id)
	}
	s.moveVM(1500, managedVM, 3)
	s.setAddress(1510, holders, managedVM, 3)
	s.joinSegment(10900, switch5, map[int]fabric.RackID{managedVM: 3})
}

var nonexemptHistories = []struct {
	name      string
	violation report.Violation
	write     func(s *script)
}{
	{"second restart serves without an own-rack address whose copies were reachable for 8 s", report.LostAddresses, func(s *script) {
		s.oracle.RecoveryTimeout = 3 * time.Second
		s.moveManagedVMToRack3()
		s.isolate(500, 5000, switch5)
		s.omitSegmentAfterRestart(1, 1000, 4500)
		s.omitSegmentAfterRestart(2, 5200, 13000)
		s.joinSegment(13900, switch5, map[int]fabric.RackID{managedVM: 3})
	}},
	{"second restart, control: the same second process, without the first restart", report.LostAddresses, func(s *script) {
		s.oracle.RecoveryTimeout = 3 * time.Second
		s.moveManagedVMToRack3()
		s.isolate(500, 5000, switch5)
		s.omitSegmentAfterRestart(1, 5200, 13000)
		s.joinSegment(13900, switch5, map[int]fabric.RackID{managedVM: 3})
	}},
	{"second restart serves without an own-rack address 3 s after the heal", report.LostAddresses, func(s *script) {
		s.moveManagedVMToRack3()
		s.isolate(500, 2000, switch5)
		s.omitSegmentAfterRestart(1, 1000, 1500)
		s.omitSegmentAfterRestart(2, 1800, 5010)
		s.joinSegment(6000, switch5, map[int]fabric.RackID{managedVM: 3})
	}},
	{"the only tombstone is on a reflector that is paused from 3 s to 20 s", report.LostAddresses, func(s *script) {
		s.detachRack2()
		s.addFault(3000, 20000, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
		s.setAddress(3100, exclude(holders, reflector1), vmInRack2, 2)
		s.acknowledge(3110, reflector2, vmInRack2, 2)
		for _, id := range importers {
			s.restartWithLoss(5000, id, "")
		}
		s.restartWithOldDisk(5000, reflector2)
		s.changeTables(5250, list(reflector2), vmInRack2, fabric.NoRack)
		s.setAddress(29000, holders, vmInRack2, 2)
	}},
	{"live acknowledged address is removed without a withdrawal during CPU starvation", report.LostAddresses, func(s *script) {
		s.removeRelearnedAddress()
		s.run.Starvation = []history.Period{{Start: milliseconds(4000).toInstant(), End: milliseconds(14500).toInstant()}}
	}},
	{"removal after a timeout that both switches sent, during CPU starvation", report.LostAddresses, func(s *script) {
		s.removeRelearnedAddress()
		s.advertise(2200, switch4, vmInRack2, 2, true)
		s.run.Starvation = []history.Period{{Start: milliseconds(4000).toInstant(), End: milliseconds(14500).toInstant()}}
	}},
	{"removal after a timeout, control: no CPU starvation", report.LostAddresses, (*script).removeRelearnedAddress},
	{"removal after a timeout, with scaled timers instead of CPU starvation", report.LostAddresses, func(s *script) {
		s.removeRelearnedAddress()
		s.oracle.HasScaledTimers = true
	}},
	{"cut-off switch sends on its blackholed link after it has dropped its working sibling", report.LateWithdrawals, func(s *script) {
		s.sendOnFailedLink(history.ActionLinkBlackhole, 1000)
		s.run.Faults = s.run.Faults[:2]
		s.setNextHop(1500, list(switch3), rack2Link4, false)
		s.setNextHop(5010, list(switch3), rack2Link4, true)
	}},
	{"cut-off switch, control: the sibling stays a next hop", report.LateWithdrawals, func(s *script) {
		s.sendOnFailedLink(history.ActionLinkBlackhole, 1000)
		s.run.Faults = s.run.Faults[:2]
	}},
	{"isolated withdrawal appears after the heal, and the reflector that could have received it has lost its disk", report.IsolatedAdvertisements, func(s *script) {
		s.moveVM(900, managedVM, fabric.NoRack)
		s.restart(500, reflector1, map[int]fabric.RackID{managedVM: fabric.NoRack})
		s.run.Faults[0].Disk, s.steps = "empty", s.steps[:len(s.steps)-1]
		s.addFault(1100, 9000, history.Fault{Action: history.ActionPartition, Nodes: list(reflector1), From: importers, IsOneWay: true})
		s.partition(1100, 9000, "control", list(reflector2), nil)
		s.advertise(1150, switch1, managedVM, 1, true)
		s.addFault(2000, 12000, history.Fault{Action: history.ActionKill, Nodes: list(reflector1), Disk: "empty"})
		s.setAddress(9010, exclude(holders, reflector1), managedVM, fabric.NoRack)
		s.addStep(12000, list(reflector1), func(n *fakeNode, now fabric.Instant) { *n = *s.startNode(reflector1, 2, now) })
		s.joinSegment(12100, reflector1, map[int]fabric.RackID{managedVM: fabric.NoRack})
		s.setAddress(12100, list(reflector1), otherTenantVM, 3)
		s.setServing(12200, reflector1, true)
	}},
	{"1 ms of 6% loss on a switch that is no source of any reflector", report.LateMoves, func(s *script) {
		s.oracle.Switches = append(s.oracle.Switches, Node{ID: switch6, Name: "switch-6"})
		s.joinAfterSlowRecovery()
		s.addFault(10000, 10001, history.Fault{Action: history.ActionImpair, Loss: 0.06, Nodes: list(switch6)})
	}},
	{"slow recovery, control: no impairment", report.LateMoves, (*script).joinAfterSlowRecovery},
}

func TestHistoryOutsideEveryExemptionIsAViolation(t *testing.T) {
	for _, current := range nonexemptHistories {
		t.Run(current.name, func(t *testing.T) {
			s := newScript()
			current.write(s)
			if result := s.check(t); result.Violations[current.violation] == 0 {
				t.Errorf("expected %s:\n%s", current.violation, result.FormatVerdict())
			}
		})
	}
}

func TestTimelineCountsFaultsFromOne(t *testing.T) {
	s := newScript()
	s.failLink(1000, 4000, rack2Link3)
	if verdict := s.check(t).FormatVerdict(); !strings.Contains(verdict, "fault 1: link_down") {
		t.Errorf("expected a timeline with fault 1:\n%s", verdict)
	}
}

func TestExemptWithdrawalGivesNoOrdinarySample(t *testing.T) {
	s := newScript()
	s.addFault(500, 5000, history.Fault{Action: history.ActionImpair, Delay: 1200 * time.Millisecond, Nodes: reflectors})
	s.failLink(1000, 4000, rack2Link3)
	s.setNextHop(1020, list(switch3), rack2Link3, false)
	s.setNextHop(3000, exclude(allSwitches, switch3), rack2Link3, false)
	result := s.check(t)
	if figures := result.Faults[1]; result.Withdrawal.Count != 0 || figures.Withdrawal != nil || figures.ExemptWithdrawal == nil || *figures.ExemptWithdrawal < 1900 {
		t.Errorf("the figures of the failure are %+v, expected only an excused one of about 2,000 ms:\n%s", figures, result.FormatVerdict())
	}
}

func TestTombstoneThatASwitchKeptDisqualifiesAnOldDisk(t *testing.T) {
	s := newScript()
	s.detachRack2()
	s.addFault(3000, 20000, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
	s.isolate(2900, 5000, switch1)
	s.setAddress(3100, exclude(exclude(holders, reflector1), switch1), vmInRack2, 2)
	s.acknowledge(3110, reflector2, vmInRack2, 2)
	for _, id := range exclude(importers, switch1) {
		s.restartWithLoss(5000, id, "")
	}
	s.restartWithOldDisk(5000, reflector2)
	s.setAddress(5250, list(reflector2), vmInRack2, fabric.NoRack)
	s.setAddress(5400, exclude(holders, reflector1), vmInRack2, 2)
	s.setAddress(20100, list(reflector1), vmInRack2, 2)
	if result := s.check(t); result.Violations[report.LostAddresses] != 0 {
		t.Errorf("expected no lost address:\n%s", result.FormatVerdict())
	}
}

func TestImpairmentAfterAPauseExtendsARecovery(t *testing.T) {
	s := newScript()
	s.joinAfterSlowRecovery()
	s.addFault(1200, 4200, history.Fault{Action: history.ActionPause, Nodes: reflectors})
	s.addFault(6500, 10800, history.Fault{Action: history.ActionImpair, Loss: 0.5, Nodes: list(switch1)})
	if result := s.check(t); result.Violations[report.LateMoves] != 0 {
		t.Errorf("expected no late move:\n%s", result.FormatVerdict())
	}
}
