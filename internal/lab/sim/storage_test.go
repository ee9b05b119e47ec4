package sim

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/topology"
)

func (s *script) isAcknowledged(vm config.VM, id fabric.RackID) bool {
	return slices.ContainsFunc(s.layout.Reflectors, func(target topology.Node) bool {
		return slices.ContainsFunc(s.listRecords(target, history.KindAcknowledgement), func(record history.Record) bool {
			return record.Key == getKey(vm) && record.Rack == id
		})
	})
}

// checkDurability cuts the power of the whole fabric right after vm is acknowledged in rack id. Each
// reflector must then restore it from its own disk.
func (s *script) checkDurability(vm config.VM, id fabric.RackID) {
	s.tb.Helper()
	s.waitUntil(20*time.Second, "the address is acknowledged", func() bool { return s.isAcknowledged(vm, id) })
	s.killNodes(s.listRouters()...)
	s.checkDisks(vm, id)
	s.startNodes(s.layout.Reflectors...)
	s.waitForLocation(restartDeadline, vm, id, s.layout.Reflectors...)
}

// checkDisks requires that every reflector's disk has vm in rack id.
func (s *script) checkDisks(vm config.VM, id fabric.RackID) {
	s.tb.Helper()
	for _, target := range s.layout.Reflectors {
		if record := s.members[target.ID].disk.addresses[getKey(vm)]; record.Location() != id {
			s.tb.Fatalf("the disk of %s has %v in rack %d, expected %d", target.Name, getKey(vm), record.Location(), id)
		}
	}
}

func TestDiskFaultDelaysAcknowledgementButNoMove(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		for _, fault := range []faults.Fault{{Kind: faults.FullDisk}, {Kind: faults.SlowDisk, Impairment: faults.Impairment{Delay: 3 * time.Second}}} {
			// The faulty disk is that of the switch's own reflector, that of its replica, or both.
			for _, bounds := range [][2]int{{1, 2}, {0, 1}, {0, 2}} {
				s, vm := startScript(t, ""), newVM(100, 0, isManaged)
				s.createVM(vm, rackA)
				s.runFor(moveDeadline)
				undo := s.addCondition(fault, s.layout.Reflectors[bounds[0]:bounds[1]]...)
				s.moveVM(vm, rackA, rackB)
				s.waitForLocation(100*time.Millisecond, vm, rackB)
				if s.runFor(2 * time.Second); s.isAcknowledged(vm, rackB) {
					t.Errorf("%s of reflectors %v: the move was acknowledged before two disks held it", fault.Kind, bounds)
				}
				undo()
				s.checkDurability(vm, rackB)
			}
		}
	})
}

func TestUncommittedAddressSurvivesPowerLossOfReflectors(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s, vm := startScript(t, ""), newVM(100, 0, isManaged)
		undo := s.addCondition(faults.Fault{Kind: faults.SlowDisk, Impairment: faults.Impairment{Delay: time.Minute}}, s.layout.Reflectors...)
		s.createVM(vm, rackA)
		s.runFor(time.Second)
		s.killNodes(s.layout.Reflectors...)
		undo()
		s.checkDisks(vm, fabric.NoRack)
		s.startNodes(s.layout.Reflectors...)
		s.waitUntil(restartDeadline, "both disks hold the address", func() bool {
			return s.members[0].disk.addresses[getKey(vm)].Rack == rackA && s.members[1].disk.addresses[getKey(vm)].Rack == rackA
		})
		s.checkLocations(vm, rackA)
	})
}

func TestStoreLostWhileRunningIsRewritten(t *testing.T) {
	t.Parallel()
	s, earlier, later := startScript(t, ""), newVM(100, 0, true), newVM(100, 1, true)
	s.createVM(earlier, rackA)
	s.runFor(time.Second)
	undo := s.addCondition(faults.Fault{Kind: faults.SlowDisk, Impairment: faults.Impairment{Delay: 200 * time.Millisecond}}, s.layout.Reflectors...)
	s.createVM(later, rackB)
	for _, target := range s.layout.Reflectors {
		opened := s.hosts[target.ID].process.store
		s.waitUntil(time.Second, "a commit is in progress", func() bool { return opened.pending != nil })
		*opened.disk, opened.err = disk{}, node.ErrStoreLost
	}
	undo()
	s.checkDurability(later, rackB)
	s.checkDisks(earlier, rackA)
	s.waitForLocation(restartDeadline, earlier, rackA, s.layout.Reflectors...)
}
