package sim

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// hardExpectations holds what a scenario of testdata/hard must show beyond zero violations.
var hardExpectations = map[string]func(*report.Report) bool{
	"evacuation-during-resync": func(r *report.Report) bool { return r.Move.Count >= 19_000 && r.MoveDuringResync.Count > 0 },
	"only-reflector-restarts": func(r *report.Report) bool {
		return r.Packets.UnicastSent > 1000 && r.Packets.UnicastDelivered == r.Packets.UnicastSent
	},
	"reflector-killed-during-catch-up": func(r *report.Report) bool { return r.Exempted["resync_unfinished"] > 0 },
	"slow-disks":                       func(r *report.Report) bool { return r.Move.Count > 100 && r.Move.Max < 250 },
}

func TestHardScenariosKeepEveryPromise(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/hard/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios: %v", len(paths), err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, err := scenario.LoadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			result := Run(source, nil)
			if checkResult(t, result); t.Failed() {
				return
			}
			if isExpected := hardExpectations[name]; len(result.Report.Faults) < len(source.Faults) || isExpected != nil && !isExpected(result.Report) {
				t.Errorf("a fault was skipped, or the entry of hardExpectations is false: %+v\n%s", result.Report.Packets, result.Report.FormatVerdict())
			}
		})
	}
}

func TestOneMACInTwoTenantSegments(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s := startScript(t, ", address_timeout: 2s")
		first, second := newVM(100, 0, isManaged), newVM(200, 0, isManaged)
		s.createVM(first, rackA)
		s.createVM(second, rackB)
		s.runFor(moveDeadline)
		for _, move := range [][2]fabric.RackID{{rackA, rackB}, {rackB, rackC}} {
			s.moveVM(first, move[0], move[1])
			s.runFor(moveDeadline)
		}
		s.deleteVM(first, rackC)
		s.runFor(5 * time.Second)
		s.checkLocations(first, rackA, rackB, rackC, fabric.NoRack)
		s.checkLocations(second, rackB)
	})
}

func TestOneMACAliveOnTwoRacks(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		// The rack that has the address is deleted in one round, and the other in the next.
		for _, shouldDeleteOwner := range []bool{true, false} {
			s := startScript(t, "")
			twin, other := newVM(100, 0, isManaged), newVM(100, 1, isManaged)
			s.createVM(other, rackC)
			s.createVM(twin, rackA)
			s.runFor(moveDeadline)
			s.createVM(twin, rackB)
			for index, racks := 0, [2]fabric.RackID{rackC, rackD}; index < 20; index++ {
				s.moveVM(other, racks[index%2], racks[1-index%2])
				s.runFor(moveDeadline)
				s.waitForLocation(0, other, racks[1-index%2])
			}
			// Each of the four switches reclaims three times, then after 0.25 s to 8 s, then every 8 s.
			earlyCount := len(s.listLocations(s.layout.Reflectors[0], twin))
			for _, target := range s.layout.Switches {
				for _, duplicate := range s.members[target.ID].table.(*edge.Switch).GetDuplicates() {
					if duplicate.ReclaimCount > 9 {
						t.Errorf("%s reclaimed the address %d times in 20 s, expected at most 9", target.Name, duplicate.ReclaimCount)
					}
				}
			}
			s.runFor(40 * time.Second)
			middleCount := len(s.listLocations(s.layout.Reflectors[0], twin))
			s.runFor(40 * time.Second)
			if lateCount := len(s.listLocations(s.layout.Reflectors[0], twin)) - middleCount; earlyCount > 2+4*9 || middleCount-earlyCount > 4*5 || lateCount > 4*5 {
				t.Errorf("the address changed %d times in the first 20 s, %d times in the first 60 s and %d times in the next 40 s", earlyCount, middleCount, lateCount)
			}
			if !slices.ContainsFunc(s.layout.Switches, func(target topology.Node) bool { return s.getSwitchStatus(target).DuplicateCount == 1 }) {
				t.Error("no switch reports exactly one duplicate address")
			}
			record, _ := s.getRecord(s.layout.Reflectors[0], twin)
			deleted, survivor := record.Rack, rackA+rackB-record.Rack
			if !shouldDeleteOwner {
				deleted, survivor = survivor, deleted
			}
			s.deleteVM(twin, deleted)
			// The longest backoff of a reclaim is 8 s.
			for _, duration := range []time.Duration{8*time.Second + moveDeadline, 10 * time.Second} {
				s.runFor(duration)
				s.waitForLocation(0, twin, survivor)
			}
		}
	})
}

func TestDeletedVMIsCreatedAgain(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s := startScript(t, ", address_timeout: 1s, tombstone_retention: 2s")
		vm := newVM(100, 0, isManaged)
		s.createVM(vm, rackA)
		s.runFor(moveDeadline)
		// The new VM meets a tombstone of its own rack, one of another rack, and a collected one.
		for _, step := range []struct {
			from, to           fabric.RackID
			waitsForCollection bool
		}{{rackA, rackA, false}, {rackA, rackB, false}, {rackB, rackA, true}} {
			s.deleteVM(vm, step.from)
			s.waitForLocation(3500*time.Millisecond, vm, fabric.NoRack)
			if step.waitsForCollection {
				s.waitForCollection(vm, s.listRouters()...)
			}
			s.createVM(vm, step.to)
			s.runFor(moveDeadline)
		}
		s.checkLocations(vm, rackA, fabric.NoRack, rackA, fabric.NoRack, rackB, fabric.NoRack, rackA)
		s.deleteVM(vm, rackA)
		s.createVM(vm, rackD)
		s.waitForLocation(moveDeadline, vm, rackD)
		s.runFor(4 * time.Second)
		s.waitForLocation(0, vm, rackD)
	})
}

func (s *script) waitForCollection(vm config.VM, targets ...topology.Node) {
	s.tb.Helper()
	s.waitUntil(10*time.Second, "the tombstone is collected", func() bool {
		return !slices.ContainsFunc(targets, func(target topology.Node) bool {
			_, isKnown := s.getRecord(target, vm)
			return isKnown
		})
	})
}

func TestCollectedAddressDoesNotReturn(t *testing.T) {
	t.Parallel()
	s := startScript(t, ", tombstone_retention: 2s")
	deleted, kept, isolated, restored := newVM(100, 0, true), newVM(100, 1, true), s.layout.Switches[0], s.layout.Reflectors[0]
	s.createVM(deleted, rackA)
	s.createVM(kept, rackA)
	s.runFor(time.Second)
	oldDisk := s.members[restored.ID].disk.clone()
	heal := s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane}, isolated)
	s.runFor(time.Second)
	s.deleteVM(deleted, rackA)
	s.waitForCollection(deleted, s.layout.Reflectors...)
	s.waitForLocation(0, deleted, rackA, isolated)

	// The old disk and the isolated switch both hold the address, and return together.
	s.killNodes(restored)
	s.members[restored.ID].disk = oldDisk
	s.startNodes(restored)
	heal()
	s.runFor(restartDeadline)
	s.waitForLocation(0, deleted, fabric.NoRack)
	s.waitForLocation(0, kept, rackA)
	s.checkLocations(deleted, rackA, fabric.NoRack)
	s.checkLocations(kept, rackA)
	if _, isStored := s.members[restored.ID].disk.addresses[getKey(deleted)]; isStored {
		t.Error("the restored disk still holds the collected address")
	}
}

func TestMoveAfterSevenMovesAndRestart(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		s := startScript(t, "")
		vm, path := newVM(100, 0, isManaged), []fabric.RackID{rackB, rackC, rackD, rackB, rackA, rackC, rackB, rackA, rackD}
		s.createVM(vm, path[0])
		for index := 1; index < len(path)-1; index++ {
			s.runFor(moveDeadline)
			s.moveVM(vm, path[index-1], path[index])
		}
		s.waitForLocation(moveDeadline, vm, rackA)
		current := []topology.Node{s.layout.Switches[0], s.layout.Switches[2]}
		s.killNodes(current...)
		s.startNodes(current...)
		s.waitUntil(restartDeadline, "the switches are settled", func() bool {
			return s.getSwitchStatus(current[0]).IsSettled && s.getSwitchStatus(current[1]).IsSettled
		})
		s.moveVM(vm, rackA, rackD)
		s.runFor(moveDeadline)
		s.checkLocations(vm, path...)
	})
}

func TestMoveDuringSimultaneousRestarts(t *testing.T) {
	runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
		// The order in which the sessions open depends on the phase of the peers' redials.
		for downtime := time.Second; downtime < 1500*time.Millisecond; downtime += 35 * time.Millisecond {
			s := startScript(t, "")
			vm, switches := newVM(100, 0, isManaged), s.layout.Switches
			s.createVM(vm, rackA)
			s.runFor(moveDeadline)
			restarted := append([]topology.Node{switches[2]}, s.layout.Reflectors...)
			s.killNodes(switches[3])
			s.killNodes(restarted...)
			s.runFor(downtime)
			s.startNodes(restarted...)
			s.moveVM(vm, rackA, rackB)
			s.waitForLocation(moveDeadline, vm, rackB, switches[0], switches[1])
			s.waitForLocation(restartDeadline, vm, rackB, switches[2])
		}
	})
}

func TestClientThatStopsReadingDelaysNobody(t *testing.T) {
	t.Parallel()
	s := startScript(t, "")
	const bulkCount = 12_000
	vm, switches := newVM(100, 0, false), s.layout.Switches
	s.createVM(vm, rackA)
	s.createVMs(bulkCount, func(index int) config.VM { return newVM(200, index, true) })

	// Two switches fetch the whole table, and one of them stops reading in the middle of it.
	stalled, readers := switches[3], switches[:3]
	s.killNodes(switches[2], stalled)
	s.runFor(time.Second)
	// With a larger buffer the transfer could end between two polls.
	s.jitter.streamBufferSize = 1 << 10
	restartedAt := s.now
	s.startNodes(switches[2], stalled)
	s.waitUntil(restartDeadline, "both sessions are open", func() bool {
		peers := s.members[stalled.ID].table.(*edge.Switch).GetPeers(s.hosts[stalled.ID].process.readClock())
		return peers[0].State != "connecting" && peers[1].State != "connecting"
	})
	resume := s.stopReading(stalled)
	if s.getSwitchStatus(stalled).IsServing {
		t.Fatal("the switch has its table before it stops reading")
	}
	s.moveVM(vm, rackA, rackB)
	s.waitForLocation(moveDeadline, vm, rackB, readers...)
	s.addCondition(faults.Fault{Kind: faults.LinkDown, Links: []faults.Link{{Rack: rackA, Switch: switches[0].RouterID}}})
	s.runFor(withdrawalDeadline)
	for _, target := range readers {
		s.members[target.ID].table.VisitNextHops(func(id fabric.RackID, nextHop fabric.RouterID) {
			if id == rackA && nextHop == switches[0].RouterID {
				t.Errorf("%s still uses the failed link", target.Name)
			}
		})
	}
	s.runFor(5 * time.Second)
	resume()
	s.waitForLocation(restartDeadline, vm, rackB)
	s.waitForAddressCount(restartDeadline, s.getReflectorStatus(s.layout.Reflectors[0]).AddressCount)
	for _, target := range s.listRouters() {
		for _, detection := range s.listRecords(target, history.KindDetection) {
			if detection.Time > restartedAt && detection.Rack == fabric.NoRack {
				t.Errorf("%s declared %v down", target.Name, detection.Node)
			}
		}
	}
}

func TestUploadDelaysNoMove(t *testing.T) {
	t.Parallel()
	s, vm := startScript(t, ""), newVM(100, 0, true)
	s.createVM(vm, rackB)
	s.createVMs(20_000, func(index int) config.VM { return newVM(200, index, true) })
	// Site 0's switches fail over to site 1, and upload their racks' addresses through a small window.
	s.jitter.streamBufferSize, s.jitter.maxNetworkDelay = 1<<10, 3*time.Millisecond
	s.killNodes(s.layout.Reflectors[0])
	s.runFor(50 * time.Millisecond)
	s.moveVM(vm, rackB, rackA)
	s.waitForLocation(moveDeadline, vm, rackA, s.layout.Switches...)
}
