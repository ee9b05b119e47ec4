package sim

import (
	"errors"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/topology"
)

const provisionalVNI = 900

// startProvisionalScript returns a fabric that has one VM of provisionalVNI, in rackA.
func startProvisionalScript(t *testing.T, isManaged bool, extraTopology string) (*script, config.VM) {
	s, resident := startScript(t, ", import: local"+extraTopology), newVM(provisionalVNI, 0, isManaged)
	s.createVM(resident, rackA)
	s.waitForLocation(moveDeadline, resident, rackA, s.layout.Reflectors...)
	s.runFor(moveDeadline)
	return s, resident
}

// loseReflectorTables stops both reflectors, and starts the first with an empty disk.
func (s *script) loseReflectorTables() {
	s.killNodes(s.layout.Reflectors...)
	s.members[s.layout.Reflectors[0].ID].disk = disk{}
	s.startNodes(s.layout.Reflectors[0])
}

// checkProvisional requires that target neither answers queries of provisionalVNI nor has declared it complete, until the second reflector is back.
func (s *script) checkProvisional(target topology.Node) {
	s.tb.Helper()
	getState := func() (state node.SegmentState) {
		for _, record := range s.listRecords(target, history.KindSegment) {
			if record.Key.VNI == provisionalVNI {
				state = node.SegmentState(record.Flag)
			}
		}
		return state
	}
	machine := s.members[target.ID].table.(*edge.Switch)
	if s.runFor(restartDeadline); !errors.Is(machine.CheckComplete(provisionalVNI), node.ErrNotReady) || getState() != node.SegmentFilling {
		s.tb.Errorf("CheckComplete returns %v and the state is %v, expected ErrNotReady and SegmentFilling", machine.CheckComplete(provisionalVNI), getState())
	}
	s.startNodes(s.layout.Reflectors[1])
	s.waitUntil(restartDeadline, "the table is complete", func() bool { return machine.CheckComplete(provisionalVNI) == nil && getState() == node.SegmentComplete })
}

func TestFirstJoinWaitsForNoAbsentReflector(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s, resident := startProvisionalScript(t, isManaged, "")
		target, arrival := s.layout.Switches[1], newVM(provisionalVNI, 1, isManaged)
		s.loseReflectorTables()
		s.runFor(moveDeadline)
		s.createVM(arrival, rackB)
		s.waitForLocation(moveDeadline, resident, rackA, target)
		s.waitForLocation(moveDeadline, arrival, rackB, target)
		s.checkProvisional(target)
	})
}

func TestJoinOfAForgottenTenantSegmentWaitsOnlyForTheSkip(t *testing.T) {
	t.Parallel()
	for name, forgetTable := range map[string]func(s *script, target topology.Node){
		"restart": func(s *script, target topology.Node) {
			s.killNodes(target)
			s.startNodes(target)
			s.waitUntil(restartDeadline, "the switch serves", func() bool { return s.getSwitchStatus(target).IsServing })
		},
		"leave": func(s *script, target topology.Node) {
			visitor := newVM(provisionalVNI, 2, true)
			s.createVM(visitor, rackB)
			s.waitForLocation(moveDeadline, visitor, rackB, target)
			s.moveVM(visitor, rackB, rackA)
			s.runFor(restartDeadline)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, resident := startProvisionalScript(t, true, ", segment_hold_down: 100ms, tombstone_retention: 2s")
			target := s.layout.Switches[1]
			forgetTable(s, target)
			s.loseReflectorTables()
			s.createVM(newVM(provisionalVNI, 1, true), rackB)
			s.runFor(s.layout.Scenario.Topology.RecoveryTimeout)
			if record, _ := s.getRecord(target, resident); record.Location() != fabric.NoRack {
				t.Fatalf("%+v is in effect before the skip of the absent reflector", record)
			}
			s.waitForLocation(2*time.Second, resident, rackA, target)
			s.checkProvisional(target)
		})
	}
}
