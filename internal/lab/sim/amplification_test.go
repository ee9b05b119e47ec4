package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/topology"
)

// These tests bound the work that a fault causes for VMs that do not move.

const idleVMCount = 2000

// startScriptWithIdleVMs returns once no rack counts its idleVMCount/4 unmanaged VMs as recent arrivals.
func startScriptWithIdleVMs(t *testing.T) *script {
	s := startScript(t, "")
	s.createVMs(idleVMCount, func(index int) config.VM { return newVM(100, index, false) })
	s.runFor(6 * time.Second)
	return s
}

func (s *script) pauseNodes(duration time.Duration, targets ...topology.Node) {
	for _, target := range targets {
		s.pauseNode(target.ID)
	}
	s.runFor(duration)
	for _, target := range targets {
		s.resumeNode(target.ID)
	}
}

func (s *script) countAdvertisements() (count int) {
	for _, target := range s.layout.Switches {
		count += len(s.listRecords(target, history.KindAdvertisement))
	}
	return count
}

func (s *script) countReflectorInput(byteCount *int) {
	for _, target := range s.layout.Reflectors {
		running := s.hosts[target.ID].process
		running.machine = byteCounter{running.machine, byteCount}
	}
}

func TestReconnectionUploadsOnlyDifferences(t *testing.T) {
	t.Parallel()
	s, byteCount := startScriptWithIdleVMs(t), 0
	s.countReflectorInput(&byteCount)
	s.runFor(6 * time.Second)
	idleByteCount := byteCount
	s.pauseNodes(3*time.Second, s.layout.Reflectors...)
	s.runFor(3 * time.Second)
	// A whole upload sends each record 4 times, at over 50 bytes each.
	if extraByteCount, limit := byteCount-2*idleByteCount, 50*idleVMCount; extraByteCount > limit {
		t.Errorf("the reconnection sent the reflectors %d bytes, expected at most %d", extraByteCount, limit)
	}
}

func TestRepeatedAnnouncementsRenumberNothing(t *testing.T) {
	t.Parallel()
	s := startScriptWithIdleVMs(t)
	previousCount := s.countAdvertisements()
	s.killNodes(s.layout.Reflectors[1], s.layout.Switches[1])
	// Every link of rackA and rackC is down for long enough that they announce all their VMs.
	s.pauseNodes(3*time.Second, s.layout.Switches[0], s.layout.Switches[2])
	s.runFor(3 * time.Second)
	if count := s.countAdvertisements() - previousCount; count > idleVMCount/100 {
		t.Errorf("the switches advertised %d routes, expected at most %d", count, idleVMCount/100)
	}
}

func TestFlappingMeshBoundsAdjacencyRelays(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	s := startScenarioScript(t, []byte(`{seed: 1, topology: {sites: 10, reflectors_per_site: 2, switches: 40, racks: 20,
		links_per_rack: [2, 2], segments: 2, vms: 40, site_rtt: 20ms}}`))
	byteCount := 0
	s.countReflectorInput(&byteCount)
	impairment := faults.Impairment{Delay: 300 * time.Millisecond, Jitter: 100 * time.Millisecond}
	s.addCondition(faults.Fault{Kind: faults.Impair, Impairment: impairment}, s.layout.Reflectors...)
	s.runFor(3 * time.Second)
	if limit := 16 << 20; byteCount > limit {
		t.Errorf("the reflectors received %d bytes, expected at most %d", byteCount, limit)
	}
}

func TestFlappingLinkIsDamped(t *testing.T) {
	t.Parallel()
	s := startScript(t, "")
	observer := s.layout.Switches[1]
	previousCount := len(s.listRecords(observer, history.KindNextHop))
	for range 10 {
		repair := s.addCondition(faults.Fault{Kind: faults.LinkDown, Links: []faults.Link{{Rack: rackA, Switch: s.layout.Switches[0].RouterID}}})
		s.runFor(100 * time.Millisecond)
		repair()
		s.runFor(600 * time.Millisecond)
	}
	s.runFor(3 * time.Second)
	// The first two failures, the first repair and the last.
	if count := len(s.listRecords(observer, history.KindNextHop)) - previousCount; count != 4 {
		t.Errorf("%s changed its next hops %d times, expected 4", observer.Name, count)
	}
}

func TestDeadReflectorDoesNotMultiplyMoves(t *testing.T) {
	t.Parallel()
	const moveCount = 20
	s := startScript(t, "")
	s.createVMs(4*moveCount, func(index int) config.VM { return newVM(100, index, false) })
	s.runFor(2 * time.Second)
	s.killNodes(s.layout.Reflectors[1])
	s.runFor(2 * time.Second)
	previousCount := s.countAdvertisements()
	for index := range moveCount {
		s.moveVM(newVM(100, 4*index, false), rackA, rackC)
	}
	s.runFor(2 * time.Second)
	if count := s.countAdvertisements() - previousCount; count > moveCount*3/2 {
		t.Errorf("%d moves caused %d advertisements, expected at most %d", moveCount, count, moveCount*3/2)
	}
}

// countProbes returns the probes of all switches so far.
func (s *script) countProbes() (count int) {
	for _, target := range s.layout.Switches {
		count += int(s.getSwitchStatus(target).Counters.Probes)
	}
	return count
}

// The moves of a pause are all learned at its end. They may cost what they would have cost meanwhile, on an underlay of 100,000 packets/s.
func TestPauseOfReflectorsDoesNotMultiplyProbes(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const recoveryTime, window = 3 * time.Second, 200 * time.Millisecond
	for _, pause := range []time.Duration{2 * time.Second, 10 * time.Second} {
		s := startScenarioScript(t, fmt.Appendf(nil, `{seed: %d, topology: {sites: 2, reflectors_per_site: 2, switches: 12, vms: 14400, unmanaged_vms: 0.5, site_rtt: 20ms},
			load: {duration: 20s, moves_per_second: 400, racing_moves: 0.05}}`, *scriptSeed))
		s.underlay.datagramInterval = time.Second / 100_000
		readWork := s.countWork()
		// A notice that finds its VM gone replaces two probes, before the pause as after it.
		countProbes := func() int { return s.countProbes() + 2*readWork().noticeCount }
		s.startLoad()
		s.runFor(4 * time.Second)
		initialCount := countProbes()
		s.runFor(2 * time.Second)
		pausedCount := countProbes()
		steadyRate, peakRate := float64(pausedCount-initialCount)/2, 0.0
		s.pauseNodes(pause, s.layout.Reflectors...)
		for range recoveryTime / window {
			previousCount := countProbes()
			s.runFor(window)
			peakRate = max(peakRate, float64(countProbes()-previousCount)/window.Seconds())
		}
		meanRate := float64(countProbes()-pausedCount) / (pause + recoveryTime).Seconds()
		t.Logf("pause of %v: %.0f probes/s before it, a mean of %.0f from its start, and a peak of %.0f", pause, steadyRate, meanRate, peakRate)
		if meanRate > 1.5*steadyRate {
			t.Errorf("a pause of %v raised the mean from %.0f to %.0f probes/s, expected at most 1.5 times as many", pause, steadyRate, meanRate)
		}
		if limit := 3 * steadyRate * pause.Seconds(); peakRate > limit {
			t.Errorf("a pause of %v caused a peak of %.0f probes/s, expected at most %.0f", pause, peakRate, limit)
		}
		for _, target := range slices.Concat(s.layout.Switches, s.layout.RackHosts) {
			if count := len(slices.DeleteFunc(s.listRecords(target, history.KindDetection), func(record history.Record) bool { return record.Rack == fabric.NoRack })); count > 0 {
				t.Errorf("a pause of %v made %s fail %d links, expected none", pause, target.Name, count)
			}
		}
	}
}

func TestAgingOfLargeTenantSegmentIsPaced(t *testing.T) {
	t.Parallel()
	const vmCount, pass, window = 8000, 10 * time.Second, 250 * time.Millisecond
	s := startScript(t, fmt.Sprint(", address_timeout: ", 4*pass))
	s.createVMs(vmCount, func(index int) config.VM { return newVM(100, index, false) })
	s.runFor(pass)
	initialCount, peakCount := s.countProbes(), 0
	for range 2 * pass / window {
		previousCount := s.countProbes()
		s.runFor(window)
		peakCount = max(peakCount, s.countProbes()-previousCount)
	}
	if limit := vmCount / 8; peakCount > limit {
		t.Errorf("the switches sent %d probes in %v, expected at most %d", peakCount, window, limit)
	}
	if count := s.countProbes() - initialCount; count < 2*vmCount*9/10 {
		t.Errorf("the switches sent %d probes in two passes, expected about %d", count, 2*vmCount)
	}
}
