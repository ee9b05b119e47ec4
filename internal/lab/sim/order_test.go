package sim

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/topology"
)

// partitionControl returns the function that heals the partition.
func (s *script) partitionControl(targets ...topology.Node) func() {
	return s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane}, targets...)
}

func (s *script) checkNeverRemoved(vm config.VM, targets ...topology.Node) {
	s.tb.Helper()
	for _, target := range targets {
		if locations := s.listLocations(target, vm); slices.Contains(locations, fabric.NoRack) {
			s.tb.Errorf("%s held %v in rack IDs %v, expected no removal", target.Name, getKey(vm), locations)
		}
	}
}

// The timeout of the interim location epoch is an ordinary tombstone. The location epoch after it has the deadline of a move.
func TestVMThatReturnedDuringTimeoutInInterimRackIsLearnedAgain(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s, vm := startScript(t, ", address_timeout: 1s"), newVM(100, 0, isManaged)
		s.createVM(vm, rackA)
		s.waitForLocation(moveDeadline, vm, rackA)
		reflector, switches := s.layout.Reflectors[0], []topology.Node{s.layout.Switches[0], s.layout.Switches[2]}
		healSwitches, healReflector := s.partitionControl(switches...), s.partitionControl(reflector)
		s.runFor(3 * time.Second)
		s.moveVM(vm, rackA, rackB)
		s.waitForLocation(moveDeadline, vm, rackB, s.layout.Reflectors[1])
		s.moveVM(vm, rackB, rackA)
		s.waitForLocation(restartDeadline, vm, fabric.NoRack, s.layout.Reflectors[1])
		healReflector()
		s.runFor(3 * time.Second)
		healSwitches()
		s.waitForLocation(moveDeadline, vm, rackA)
		s.runFor(3 * time.Second)
		for _, target := range append(switches, reflector) {
			locations := s.listLocations(target, vm)
			if expected := []fabric.RackID{rackA, fabric.NoRack, rackA}; !slices.Equal(locations, expected) && !slices.Equal(locations, expected[:1]) {
				t.Errorf("%s held rack IDs %v, expected %v or no removal", target.Name, locations, expected)
			}
		}
	})
}

func TestTimeoutInInterimRackRemovesAVMThatIsGone(t *testing.T) {
	t.Parallel()
	s, vm := startScript(t, ", address_timeout: 1s"), newVM(100, 0, false)
	s.createVM(vm, rackA)
	s.waitForLocation(moveDeadline, vm, rackA)
	heal := s.partitionControl(s.layout.Switches[0], s.layout.Switches[2])
	s.runFor(3 * time.Second)
	s.moveVM(vm, rackA, rackB)
	s.waitForLocation(moveDeadline, vm, rackB, s.layout.Reflectors...)
	s.deleteVM(vm, rackB)
	s.waitForLocation(restartDeadline, vm, fabric.NoRack, s.layout.Reflectors...)
	heal()
	s.waitForLocation(2*moveDeadline, vm, fabric.NoRack)
}

func TestClaimOfSiblingBeyondPartitionDoesNotOutliveTimeout(t *testing.T) {
	t.Parallel()
	s := startScript(t, ", address_timeout: 1s")
	// Switch 2 keeps only the reflector of the other site.
	farSide := []topology.Node{s.layout.Reflectors[1], s.layout.Switches[2]}
	heal := s.addCondition(faults.Fault{Kind: faults.Partition}, farSide...)
	s.runFor(3 * time.Second)
	vm := newVM(100, 0, false)
	// Each sibling in turn has the rack's only link, so switch 2 takes the higher number.
	for index, failed := range []topology.Node{s.layout.Switches[2], s.layout.Switches[0]} {
		repair := s.addCondition(faults.Fault{Kind: faults.LinkDown, Links: []faults.Link{{Rack: rackA, Switch: failed.RouterID}}})
		if s.runFor(moveDeadline); index == 0 {
			s.createVM(vm, rackA)
		}
		s.waitForLocation(2*moveDeadline, vm, rackA, s.layout.Reflectors[index])
		if index == 1 {
			s.deleteVM(vm, rackA)
		}
		repair()
		s.runFor(moveDeadline)
	}
	s.pauseNode(farSide[1].ID)
	s.runFor(restartDeadline)
	heal()
	s.resumeNode(farSide[1].ID)
	s.runFor(restartDeadline)
	s.checkLocations(vm, rackA, fabric.NoRack)
}

func TestResumedSwitchKeepsARackThatWasReattachedDuringThePause(t *testing.T) {
	t.Parallel()
	s, vm := startScript(t, ", address_timeout: 2s"), newVM(100, 0, true)
	s.createVM(vm, rackA)
	s.waitForLocation(moveDeadline, vm, rackA)
	paused, sibling := s.layout.Switches[0], s.layout.Switches[2]
	s.addCondition(faults.Fault{Kind: faults.LinkDown, Links: []faults.Link{{Rack: rackA, Switch: paused.RouterID}}})
	repair := s.addCondition(faults.Fault{Kind: faults.LinkDown, Links: []faults.Link{{Rack: rackA, Switch: sibling.RouterID}}})
	s.runFor(time.Second)
	s.pauseNode(paused.ID)
	// The switch must not see its sessions close.
	s.partitionControl(paused)
	s.runFor(3 * time.Second)
	repair()
	s.runFor(time.Second)
	s.resumeNode(paused.ID)
	s.runFor(3 * time.Second)
	if expiredCount := s.getSwitchStatus(paused).Counters.Expired; expiredCount > 0 {
		t.Errorf("%s withdrew %d addresses of an attached rack", paused.Name, expiredCount)
	}
}

func TestRejoinFromOldDisksKeepsTheLaterLocation(t *testing.T) {
	t.Parallel()
	s := startScript(t, ", import: local, segment_hold_down: 100ms")
	vm, visitor, observer := newVM(100, 0, true), newVM(100, 1, true), s.layout.Switches[0]
	s.createVM(vm, rackB)
	s.createVM(visitor, rackA)
	s.runFor(2 * moveDeadline)
	oldDisk := s.members[s.layout.Reflectors[0].ID].disk.clone()
	s.moveVM(vm, rackB, rackD)
	s.waitForLocation(moveDeadline, vm, rackD, observer)
	s.moveVM(visitor, rackA, rackB)
	s.waitUntil(restartDeadline, "the observer has left the tenant segment", func() bool {
		_, isKnown := s.getRecord(observer, vm)
		return !isKnown
	})
	// The observer is left with the only copy.
	s.killNodes(slices.Concat(s.layout.Reflectors, s.layout.Switches[1:])...)
	for _, target := range s.layout.Reflectors {
		s.members[target.ID].disk = oldDisk.clone()
	}
	s.startNodes(s.layout.Reflectors...)
	s.createVM(newVM(100, 2, true), rackA)
	s.waitForLocation(restartDeadline, visitor, rackB, observer)
	s.waitForLocation(moveDeadline, vm, rackD, observer, s.layout.Reflectors[0])
	if locations := s.listLocations(observer, vm); !slices.Equal(locations, []fabric.RackID{rackB, rackD}) {
		t.Errorf("%s held rack IDs %v, expected %v", observer.Name, locations, []fabric.RackID{rackB, rackD})
	}
}

// The switches that hold the copy are served by the other reflector, so they do not upload it unasked.
func TestEmptyReflectorBeyondPartitionGetsCopiesBeforeItServes(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	s, vm := startScript(t, ""), newVM(100, 0, true)
	s.createVM(vm, rackB)
	s.waitForLocation(moveDeadline, vm, rackB)
	restarted := s.layout.Reflectors[0]
	farSide := []fabric.RouterID{s.layout.Reflectors[1].RouterID, s.layout.Switches[1].RouterID, s.layout.Switches[3].RouterID}
	s.addCondition(faults.Fault{Kind: faults.Partition, From: farSide}, restarted)
	s.killNodes(restarted)
	s.members[restarted.ID].disk = disk{}
	s.startNodes(restarted)
	// The steps are shorter than the round trip of a synchronization, which would also restore the address.
	for deadline := s.now.Add(restartDeadline); s.now < deadline && !s.getReflectorStatus(restarted).IsServing; {
		s.runFor(10 * time.Microsecond)
	}
	if record, _ := s.getRecord(restarted, vm); record.Location() != rackB {
		t.Errorf("%s began to serve with rack ID %d, expected %d", restarted.Name, record.Location(), rackB)
	}
}

func TestOldDisksDoNotRestoreACollectedAddress(t *testing.T) {
	t.Parallel()
	s, vm := startScript(t, ", tombstone_retention: 1s"), newVM(100, 0, true)
	s.createVM(vm, rackA)
	s.runFor(2 * moveDeadline)
	oldDisk := s.members[s.layout.Reflectors[0].ID].disk.clone()
	s.deleteVM(vm, rackA)
	s.runFor(restartDeadline)
	heal := s.partitionControl(s.layout.Reflectors...)
	s.killNodes(s.layout.Reflectors...)
	for _, target := range s.layout.Reflectors {
		s.members[target.ID].disk = oldDisk.clone()
	}
	s.startNodes(s.layout.Reflectors...)
	s.runFor(restartDeadline)
	heal()
	s.runFor(restartDeadline)
	s.checkLocations(vm, rackA, fabric.NoRack)
}

func TestMoveSurvivesOnASwitchOfAnotherRackWhenItsSiteFails(t *testing.T) {
	t.Parallel()
	// Each rack has one switch, so the witness shares no rack with the switch that advertises.
	s, vm := startScript(t, ", links_per_rack: [1, 1]"), newVM(100, 0, true)
	s.createVM(vm, rackB)
	// After a minute the reflectors accept no other corrections.
	s.runFor(62 * time.Second)
	local, remote, origin := s.layout.Reflectors[0], s.layout.Reflectors[1], s.layout.Nodes[s.layout.GetRack(rackA).Switches[0]]
	witness := s.layout.Switches[2]
	if witness.ID == origin.ID {
		witness = s.layout.Switches[0]
	}
	s.addCondition(faults.Fault{Kind: faults.Partition, From: []fabric.RouterID{remote.RouterID}}, local, origin)
	s.moveVM(vm, rackB, rackA)
	s.waitForLocation(moveDeadline, vm, rackA, witness)
	s.killNodes(local, origin)
	s.waitForLocation(moveDeadline, vm, rackA, remote)
}

// The announcement of the return takes one link, which for some of the VMs is not the forwarder's.
func TestReturnWithoutAnswerRestartsTheTimeout(t *testing.T) {
	t.Parallel()
	s := startScript(t, ", address_timeout: 4s")
	var vms []config.VM
	for index := range 8 {
		vms = append(vms, newVM(100, index, false))
		s.createVM(vms[index], rackA)
	}
	s.runFor(2 * moveDeadline)
	s.partitionControl(s.layout.Switches[1], s.layout.Switches[3])
	s.runFor(moveDeadline)
	for _, vm := range vms {
		s.moveVM(vm, rackA, rackB)
	}
	s.runFor(3 * time.Second)
	for _, vm := range vms {
		host := s.wakeRackHost(rackA)
		sentCount := host.GetStatus(s.now).Counters.FramesSent
		// The VM stays until its first announcement has left. A shorter location epoch would be silent.
		for s.moveVM(vm, rackB, rackA); host.GetStatus(s.now).Counters.FramesSent == sentCount; {
			s.runFor(10 * time.Microsecond)
		}
		s.moveVM(vm, rackA, rackB)
	}
	s.runFor(3900 * time.Millisecond)
	for _, vm := range vms {
		s.checkNeverRemoved(vm, s.layout.Reflectors...)
	}
}

func TestRackThatIsReattachedJustInTimeKeepsItsAddresses(t *testing.T) {
	t.Parallel()
	s := startScript(t, ", address_timeout: 2s")
	var vms []config.VM
	for index := range 32 {
		vms = append(vms, newVM(fabric.VNI(100+index), 0, true))
		s.createVM(vms[index], rackA)
	}
	s.runFor(2 * moveDeadline)
	links := []faults.Link{{Rack: rackA, Switch: s.layout.Switches[0].RouterID}, {Rack: rackA, Switch: s.layout.Switches[2].RouterID}}
	repair := s.addCondition(faults.Fault{Kind: faults.LinkDown, Links: links})
	s.runFor(1999 * time.Millisecond)
	repair()
	s.runFor(moveDeadline)
	for _, vm := range vms {
		s.checkNeverRemoved(vm, s.layout.Reflectors...)
	}
}

func TestAbandonedClaimOnAnAbsentReflectorDoesNotOutliveTimeout(t *testing.T) {
	t.Parallel()
	s, vm := startScript(t, ", address_timeout: 1s"), newVM(100, 0, false)
	s.createVM(vm, rackA)
	s.runFor(3 * moveDeadline)
	// Reflector 1 stores the claim of the return, and can pass it to nobody.
	absent := s.layout.Reflectors[1]
	healOthers := s.partitionControl(s.layout.Reflectors[0])
	s.runFor(moveDeadline)
	healAbsent := s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane, IsOneWay: true}, absent)
	s.moveVM(vm, rackA, rackB)
	s.moveVM(vm, rackB, rackA)
	s.runFor(50 * time.Millisecond)
	s.deleteVM(vm, rackA)
	s.runFor(moveDeadline)
	s.killNodes(absent)
	healAbsent()
	healOthers()
	s.runFor(restartDeadline)
	s.startNodes(absent)
	s.runFor(restartDeadline)
	s.checkLocations(vm, rackA, fabric.NoRack)
}

// The switch that has missed the collection reaches the empty reflectors before those that know of it. A
// restarted one does not get the address either.
func TestCollectedAddressDoesNotReturnThroughEmptyReflectors(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s, vm := startScript(t, ", tombstone_retention: 1s, address_timeout: 2s"), newVM(100, 0, isManaged)
		s.createVM(vm, rackA)
		s.runFor(2 * moveDeadline)
		absent, restarted, informed := s.layout.Switches[1], s.layout.Switches[3], []topology.Node{s.layout.Switches[0], s.layout.Switches[2]}
		healAbsent := s.partitionControl(absent)
		s.deleteVM(vm, rackA)
		s.runFor(restartDeadline)
		healInformed := s.partitionControl(informed...)
		lost := append([]topology.Node{restarted}, s.layout.Reflectors...)
		s.killNodes(lost...)
		for _, target := range s.layout.Reflectors {
			s.members[target.ID].disk = disk{}
		}
		s.startNodes(lost...)
		s.waitUntil(restartDeadline, "the restarted switch serves", func() bool { return s.getSwitchStatus(restarted).IsServing })
		healAbsent()
		s.runFor(restartDeadline)
		healInformed()
		s.waitForLocation(restartDeadline, vm, fabric.NoRack)
		for _, target := range append(informed, restarted) {
			if locations, expected := s.listLocations(target, vm), []fabric.RackID{rackA, fabric.NoRack}; !slices.Equal(locations, expected) {
				t.Errorf("%s held rack IDs %v, expected %v", target.Name, locations, expected)
			}
		}
	})
}
