package sim

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
)

func TestPartialTablesGiveNoWrongAnswer(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const seedCount = 24
	for _, focus := range []chaos.Focus{chaos.FocusFills, chaos.FocusOnDemand} {
		drawScenario := func(seed uint64) (*scenario.Scenario, error) { return DrawScenario(seed, chaos.Size{Focus: focus}) }
		batch := Batch{FirstSeed: 1, Count: seedCount, WorkerCount: runtime.GOMAXPROCS(0), GetScenario: drawScenario}
		if err := batch.Run(t.Context(), func(result *Result) error {
			if result.Err != nil {
				return result.Err
			}
			for violation, count := range result.Report.Violations {
				if count > 0 && !violation.IsDeadline() {
					t.Errorf("focus %s, seed %d:\n%s", focus, result.Scenario.Seed, result.Report.FormatVerdict())
				}
			}
			return nil
		}); err != nil {
			t.Errorf("focus %s: %v", focus, err)
		}
	}
}

func TestIPsFailOverInPartialTables(t *testing.T) {
	t.Parallel()
	for seed := range *guestSeedCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			policy := [...]config.Import{config.ImportOnDemand, config.ImportLocal}[seed%2]
			addGuests(startScript(t, fmt.Sprintf(", import: %s, lookup_threshold: 1", policy)), seed).failOverUnderFaults()
		})
	}
}

// largeVNI has residentCount VMs in rackA, and none elsewhere.
const largeVNI, residentCount fabric.VNI = 77, 40

func startLargeSegment(t *testing.T, policy config.Import) (s *script, residents []config.VM) {
	s = startScript(t, fmt.Sprintf(", import: %s, lookup_threshold: 8", policy))
	for index := range int(residentCount) {
		residents = append(residents, newVM(largeVNI, index, true))
		s.createVM(residents[index], rackA)
	}
	s.runFor(2 * moveDeadline)
	return s, residents
}

func (s *script) getSegmentState(target topology.Node, vni fabric.VNI) (state node.SegmentState) {
	s.members[target.ID].table.VisitSegments(func(visited fabric.VNI, visitedState node.SegmentState) {
		if visited == vni {
			state = visitedState
		}
	})
	return state
}

func TestMovesPrecedeTheFill(t *testing.T) {
	t.Parallel()
	s, residents := startLargeSegment(t, config.ImportLocal)
	for index := range 4000 {
		s.createVM(newVM(largeVNI, 100+index, true), rackC)
	}
	s.runFor(2 * moveDeadline)
	s.parameters.FillRate = 1000
	joining := s.layout.Switches[1]
	for _, vm := range residents[:2] {
		s.moveVM(vm, rackA, rackB)
		s.waitForLocation(100*time.Millisecond, vm, rackB)
	}
	s.moveVM(residents[2], rackA, rackC)
	s.waitForLocation(100*time.Millisecond, residents[2], rackC)
	if state := s.getSegmentState(joining, largeVNI); state != node.SegmentFilling || s.getSwitchStatus(joining).IsSettled {
		t.Fatalf("the joining switch has the state %d or is settled, expected a fill", state)
	}
	s.waitUntil(restartDeadline, "every fill has ended", func() bool {
		return !slices.ContainsFunc(s.layout.Switches, func(target topology.Node) bool { return s.getSegmentState(target, largeVNI) != node.SegmentComplete })
	})
	s.waitForLocation(0, residents[3], rackA)
	if locations := s.listLocations(joining, residents[2]); !slices.Equal(locations, []fabric.RackID{rackC}) {
		t.Errorf("the joining switch held a moved VM in the racks %v, expected only %d", locations, rackC)
	}

	// A starting switch serves before its fill ends, but other switches prefer its sibling until then.
	s.parameters.FillRate = 25 // The fills of a starting switch have 40 times that.
	s.killNodes(joining)
	s.runFor(moveDeadline)
	s.startNodes(joining)
	s.waitUntil(moveDeadline, "the restarted switch serves", func() bool { return s.getSwitchStatus(joining).IsServing })
	isNextHop := func() (isUsed bool) {
		for _, record := range s.listRecords(s.layout.Switches[0], history.KindNextHop) {
			if record.Node == joining.RouterID && record.Rack == rackB {
				isUsed = record.Flag != 0
			}
		}
		return isUsed
	}
	s.runFor(moveDeadline)
	if state := s.getSegmentState(joining, largeVNI); state != node.SegmentFilling || isNextHop() {
		t.Errorf("the restarted switch has the state %d or is a next hop, expected a fill", state)
	}
	s.waitUntil(restartDeadline, "the restarted switch is a next hop", isNextHop)
}

func TestStartingSwitchIsFilledAtOnceUnlessItsSiblingsStartToo(t *testing.T) {
	t.Parallel()
	s, residents := startLargeSegment(t, config.ImportLocal)
	for index := range 4000 {
		s.createVM(newVM(largeVNI, 100+index, true), rackC)
	}
	s.moveVM(residents[0], rackA, rackB)
	s.runFor(2 * moveDeadline)
	s.parameters.FillRate = 1000
	restarted := s.layout.Switches[1]
	s.killNodes(restarted)
	s.startNodes(restarted)
	s.waitUntil(moveDeadline, "the fill has ended", func() bool { return s.getSegmentState(restarted, largeVNI) == node.SegmentComplete })

	site := []topology.Node{restarted, s.layout.Switches[3]}
	s.killNodes(site...)
	s.runFor(moveDeadline)
	s.startNodes(site...)
	if s.runFor(moveDeadline); s.getSegmentState(restarted, largeVNI) != node.SegmentFilling {
		t.Errorf("the switch has the state %d, expected a paced fill", s.getSegmentState(restarted, largeVNI))
	}
}

// A reflector keeps the filter of a closed session. The key that is resolved without it must enter that filter afterwards.
func TestReturningFeedIsAskedForMissedKeys(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isAskedBeforeClose bool
		absentKeyCount     int
	}{"resolved in its absence": {}, "unanswered": {isAskedBeforeClose: true}, "too many": {absentKeyCount: 20_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, residents := startLargeSegment(t, config.ImportOnDemand)
			sender, returning, other := newVM(largeVNI, 100, true), s.layout.Reflectors[0], s.layout.Reflectors[1]
			switches := []topology.Node{s.layout.Switches[1], s.layout.Switches[3]}
			s.createVM(sender, rackB)
			// A rack's first address would pass every filter.
			s.createVM(newVM(largeVNI, 101, true), rackC)
			s.runFor(3 * moveDeadline)
			cutOff := func(reflector topology.Node) func() {
				return s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane, From: []fabric.RouterID{reflector.RouterID}}, switches...)
			}
			heal := cutOff(returning)
			if !test.isAskedBeforeClose {
				s.runFor(3 * moveDeadline)
			}
			s.sendUnicast(sender, rackB, residents[0].MAC)
			s.sendToAbsentKeys(sender, rackB, test.absentKeyCount)
			s.runFor(3 * moveDeadline)
			switches = slices.DeleteFunc(switches, func(target topology.Node) bool { _, isKnown := s.getRecord(target, residents[0]); return !isKnown })
			lookupCount := s.getReflectorStatus(returning).Counters.Lookups
			heal()
			s.runFor(3 * moveDeadline)
			if count := s.getReflectorStatus(returning).Counters.Lookups - lookupCount; len(switches) != 1 || test.absentKeyCount == 0 && count != 1 || count > 8192 {
				t.Fatalf("%d switches have resolved the key, expected 1; the reflector was asked for %d keys", len(switches), count)
			}
			cutOff(other)
			s.runFor(moveDeadline)
			s.moveVM(residents[0], rackA, rackC)
			s.waitForLocation(moveDeadline, residents[0], rackC, switches...)
		})
	}
}

func (s *script) sendUnicast(sender config.VM, id fabric.RackID, destination fabric.MAC) {
	_, err := s.wakeRackHost(id).SendFrame(s.now, id, sender.VNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: sender.MAC, DestinationMAC: destination}))
	s.requireNoError(err)
}

// sendToAbsentKeys stays below the rate of lookups.
func (s *script) sendToAbsentKeys(sender config.VM, id fabric.RackID, count int) {
	for index := range count {
		if s.sendUnicast(sender, id, newVM(sender.VNI, 1000+index, true).MAC); index%16 == 0 {
			s.runFor(time.Millisecond)
		}
	}
}

func TestTableOnDemandHoldsOnlyItsRacks(t *testing.T) {
	t.Parallel()
	s, residents := startLargeSegment(t, config.ImportOnDemand)
	s.moveVM(residents[0], rackA, rackB)
	s.waitForLocation(100*time.Millisecond, residents[0], rackB)
	s.moveVM(residents[1], rackA, rackC)
	s.runFor(restartDeadline)
	for _, vm := range residents[1:] {
		if record, isKnown := s.getRecord(s.layout.Switches[1], vm); isKnown {
			t.Fatalf("the switch holds %+v, which no frame has asked for", record)
		}
	}
}

// The reflectors lose their disks, and the racks' own switches their tables. Only a key that another switch has resolved survives.
func TestResolvedRecordIsACopy(t *testing.T) {
	t.Parallel()
	s, residents := startLargeSegment(t, config.ImportOnDemand)
	s.createVM(newVM(largeVNI, 100, true), rackB)
	s.moveVM(residents[0], rackA, rackB)
	s.waitForLocation(moveDeadline, residents[0], rackB)
	s.moveVM(residents[0], rackB, rackA)
	s.waitForLocation(moveDeadline, residents[0], rackA)
	s.runFor(3 * moveDeadline)
	s.killNodes(s.layout.Switches[0], s.layout.Switches[2])
	s.killNodes(s.layout.Reflectors...)
	for _, target := range s.layout.Reflectors {
		s.members[target.ID].disk = disk{}
	}
	s.startNodes(s.layout.Reflectors...)
	s.waitForLocation(restartDeadline, residents[0], rackA, s.layout.Reflectors...)
}

// The restarted switch reaches both sides of a partition. The nearer one answers first, with the location that the switch had replaced.
func TestLookupAwaitsBothSidesOfAPartition(t *testing.T) {
	t.Parallel()
	s, residents := startLargeSegment(t, config.ImportOnDemand)
	switches, reflectors, bridging := s.layout.Switches, s.layout.Reflectors, s.layout.Switches[2]
	s.addCondition(faults.Fault{
		Kind: faults.Partition, Plane: faults.ControlPlane, From: []fabric.RouterID{reflectors[1].RouterID, switches[1].RouterID, switches[3].RouterID},
	}, reflectors[0], switches[0])
	s.runFor(restartDeadline)
	s.moveVM(residents[0], rackA, rackB)
	s.waitForLocation(moveDeadline, residents[0], rackB, bridging)
	s.killNodes(bridging)
	s.runFor(moveDeadline)
	s.startNodes(bridging)
	s.waitForLocation(restartDeadline, residents[0], rackB, bridging)
	if record, _ := s.getRecord(reflectors[0], residents[0]); record.Location() != rackA {
		t.Errorf("the nearer reflector has the VM in rack %d, expected the old rack %d", record.Location(), rackA)
	}
	if locations := s.listLocations(bridging, residents[0]); !slices.Equal(locations, []fabric.RackID{rackA, rackB}) {
		t.Errorf("the switch held the VM in the racks %v, expected %d and then %d", locations, rackA, rackB)
	}
}

// An unmanaged guest answers the probes of its MAC with the IP of a live VM that its switches have not looked up.
func TestUnresolvedIPIsNotTaken(t *testing.T) {
	t.Parallel()
	converged, residents := startLargeSegment(t, config.ImportOnDemand)
	s := &guestScript{script: converged}
	s.createVM(newVM(largeVNI, 100, true), rackB)
	s.runFor(moveDeadline)
	for index, owner := range residents[:16] {
		vm := newVM(largeVNI, 200+index, false)
		rival := &guest{key: getKey(vm), rack: rackB, ips: []fabric.IP{owner.IP.ToIP()}, answers: map[fabric.IP][]fabric.MAC{}}
		s.servers = append(s.servers, rival)
		s.attachGuest(rival, false)
		request := packet.ARP{SenderMAC: residents[20].MAC, SenderIP: residents[20].IP, TargetIP: owner.IP}
		rival.output = append(rival.output, packet.AppendARPReply(nil, &request, vm.MAC))
		s.runGuests(moveDeadline)
		if record, _ := s.getRecord(s.layout.Reflectors[0], vm); record.Location() != rackB || record.IP == owner.IP {
			t.Errorf("guest %d has the record %+v, expected rack %d without %v", index, record, rackB, owner.IP)
		}
	}
}

// The reflectors lose their disks, and cannot reach the switches of two racks. One of those loses its last VM meanwhile.
func TestRecoveringReflectorRemovesNoHostingRack(t *testing.T) {
	t.Parallel()
	s, _ := startLargeSegment(t, config.ImportOnDemand)
	sender, deleted := newVM(largeVNI, 100, true), newVM(largeVNI, 101, true)
	s.createVM(sender, rackB)
	s.createVM(deleted, rackC)
	s.runFor(3 * moveDeadline)
	frame, counts := packet.AppendUDP(nil, &packet.UDP{SourceMAC: sender.MAC, DestinationMAC: fabric.BroadcastMAC}), map[fabric.RackID]int{}
	for _, id := range []fabric.RackID{rackA, rackC} {
		s.wakeRackHost(id).SetReceiver(func(_ fabric.Instant, delivery rack.Delivery) {
			if bytes.Equal(delivery.Frame, frame) {
				counts[delivery.Rack]++
			}
		})
	}
	sendBroadcasts := func(count int) {
		for clear(counts); count > 0; count-- {
			_, err := s.wakeRackHost(rackB).SendFrame(s.now, rackB, largeVNI, frame)
			s.requireNoError(err)
			s.runFor(100 * time.Millisecond)
		}
	}
	heal := s.partitionControl(s.layout.Switches[0], s.layout.Switches[2])
	// After an unanswered lookup, a switch asks the next session at once.
	for _, target := range s.layout.Reflectors {
		s.stopReading(target)
	}
	for index := range 8 {
		_, err := s.wakeRackHost(rackB).SendFrame(s.now, rackB, largeVNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: sender.MAC, DestinationMAC: newVM(largeVNI, 200+index, true).MAC}))
		s.requireNoError(err)
	}
	s.runFor(10 * time.Millisecond)
	s.killNodes(s.layout.Reflectors...)
	for _, target := range s.layout.Reflectors {
		s.members[target.ID].disk = disk{}
	}
	s.runFor(moveDeadline)
	s.startNodes(s.layout.Reflectors...)
	if sendBroadcasts(20); counts[rackA] != 20 {
		t.Errorf("rack %d got %d broadcasts during the recovery, expected 20", rackA, counts[rackA])
	}
	s.deleteVM(deleted, rackC)
	heal()
	s.runFor(restartDeadline)
	if sendBroadcasts(1); counts[rackA] != 1 || counts[rackC] != 0 {
		t.Errorf("after the recovery the racks got %v broadcasts, expected 1 in rack %d only", counts, rackA)
	}
}
