package check

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/topology"
)

// startPartialTable makes switch 5 join testVNI at 100 ms.
func (s *script) startPartialTable(state node.SegmentState) {
	if state == node.SegmentOnDemand {
		s.oracle.OnDemandThreshold = 1
	}
	s.setSegment(100, switch5, node.SegmentJoining)
	s.setSegment(110, switch5, state)
}

// answerAbsent logs the answer "absent" to a lookup of switch 5.
func (s *script) answerAbsent(at milliseconds, vm int) {
	s.addStep(at, list(switch5), func(n *fakeNode, now fabric.Instant) { n.ObserveAddress(now, s.oracle.VMs[vm].Key, fabric.NoRack) })
}

// dropDuringLookup makes switch 5 drop a packet of 2 s at droppedAt, and resolve its destination at 2.501 s.
func (s *script) dropDuringLookup(droppedAt milliseconds) {
	s.startPartialTable(node.SegmentOnDemand)
	frame := s.send(2000, s.oracle.VMs[vmInRack2].Key.MAC)
	s.addStep(droppedAt, list(switch5), func(n *fakeNode, now fabric.Instant) { n.ObserveDrop(now, frame, node.DropUnknownAddress) })
	s.setAddress(2501, list(switch5), vmInRack2, 2)
}

func TestPartialTables(t *testing.T) {
	for _, test := range []struct {
		name      string
		violation report.Violation
		build     func(s *script, isBroken bool)
	}{
		{"a fill has a deadline", report.LateMoves, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentFilling)
			s.joinSegment(choose[milliseconds](isBroken, 10_200, 10_000), switch5, nil)
		}},
		{"the final checkpoint follows the fill", report.FinalMismatches, func(s *script, isBroken bool) {
			s.setSegment(settledAt-100, switch5, node.SegmentFilling)
			if !isBroken {
				s.joinSegment(settledAt+500, switch5, nil)
			}
		}},
		{"only the scenario permits a table on demand", report.FinalMismatches, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentOnDemand)
			s.oracle.OnDemandThreshold = choose(isBroken, 4, 3)
		}},
		{"only a table on demand may drop its addresses", report.LostAddresses, func(s *script, isBroken bool) {
			s.oracle.OnDemandThreshold = choose(isBroken, 0, 1)
			s.addStep(1000, list(switch3), func(n *fakeNode, now fabric.Instant) {
				delete(n.segments, testVNI)
				n.ObserveSegment(now, testVNI, node.SegmentOnDemand)
			})
			s.joinSegment(1000, switch3, nil)
		}},
		{"a filled table is whole", report.LostAddresses, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentFilling)
			s.joinSegment(5000, switch5, map[int]fabric.RackID{vmInRack2: choose[fabric.RackID](isBroken, fabric.NoRack, 2)})
		}},
		{"a move after the subscription needs no lookup", report.LateMoves, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentFilling)
			movedAt := choose[milliseconds](isBroken, 200, 50)
			s.moveVM(movedAt, managedVM, 2)
			s.setAddress(movedAt+10, holders, managedVM, 2)
			s.joinSegment(5000, switch5, map[int]fabric.RackID{managedVM: 2})
		}},
		{"an absent answer is a table change", report.LostAddresses, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentOnDemand)
			if isBroken {
				s.answerAbsent(2000, vmInRack2)
			}
			s.setAddress(2100, list(switch5), vmInRack2, 2)
		}},
		{"a resolved key follows its moves", report.LateMoves, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentOnDemand)
			s.setAddress(200, list(switch5), choose(isBroken, managedVM, vmInRack1), 1)
			s.moveVM(1000, managedVM, 2)
			s.setAddress(1010, holders, managedVM, 2)
			s.setAddress(3000, list(switch5), managedVM, 2)
		}},
		{"a table on demand has the addresses of its racks", report.LateMoves, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentOnDemand)
			s.moveVM(1000, managedVM, 3)
			s.setAddress(1010, holders, managedVM, 3)
			s.setAddress(choose[milliseconds](isBroken, 2100, 1900), list(switch5), managedVM, 3)
		}},
		{"a lookup is answered", report.LateMoves, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentOnDemand)
			frame := s.send(2000, s.oracle.VMs[vmInRack2].Key.MAC)
			s.addStep(2500, list(switch5), func(n *fakeNode, now fabric.Instant) { n.ObserveDrop(now, frame, node.DropUnknownAddress) })
			s.setAddress(choose[milliseconds](isBroken, 3100, 2900), list(switch5), vmInRack2, 2)
		}},
		{"a packet waits for its lookup", report.LateMoves, func(s *script, isBroken bool) {
			s.dropDuringLookup(choose[milliseconds](isBroken, 2499, 2500))
		}},
		{"a packet need not wait without a reflector", report.LateMoves, func(s *script, isBroken bool) {
			s.isolate(1000, choose[milliseconds](isBroken, 1500, 1600), switch5)
			s.dropDuringLookup(2001)
		}},
		{"only a subnet above the threshold may stay partial", report.FinalMismatches, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentOnDemand)
			s.oracle.OnDemandThreshold, s.oracle.Networks = choose(isBroken, 8, 7), map[fabric.VNI][]fabric.VNI{testVNI: {testVNI}}
		}},
		{"only the reused IPs of a tenant segment count towards its threshold", report.FinalMismatches, func(s *script, isBroken bool) {
			s.startPartialTable(node.SegmentOnDemand)
			s.oracle.OnDemandThreshold = 8
			s.oracle.Tenures = map[fabric.IPv4][]plan.Tenure{reusedIP: {{VM: choose[topology.VMID](isBroken, otherTenantVM, vmInRack2)}}}
		}},
		{"a flow on demand needs a reflector", report.LateFailovers, func(s *script, isBroken bool) {
			s.oracle.OnDemandThreshold = 1
			s.changeIngress(1000)
			s.isolate(500, choose[milliseconds](isBroken, 1500, 2500), switch2)
			s.addFlow(s.oracle.VMs[vmInRack2].Key.MAC, 1000, 3000)
		}},
		{"a flow on demand needs no reflector once it is delivered", report.LateFailovers, func(s *script, isBroken bool) {
			s.oracle.OnDemandThreshold = 1
			s.isolate(500, 4000, switch1)
			s.addFlow(s.oracle.VMs[vmInRack2].Key.MAC, 1000, choose[milliseconds](isBroken, 3000, 1400))
		}},
	} {
		for _, isBroken := range []bool{false, true} {
			s := newScript()
			test.build(s, isBroken)
			result := s.check(t)
			for violation, count := range result.Violations {
				if count > 0 && !isBroken {
					t.Errorf("%s: the correct history has %s:\n%s", test.name, violation, result.FormatVerdict())
				}
			}
			if isBroken && result.Violations[test.violation] == 0 {
				t.Errorf("%s: the broken history has no %s", test.name, test.violation)
			}
		}
	}
}
