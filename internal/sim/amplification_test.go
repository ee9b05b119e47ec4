package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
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

func TestReconnectionUploadsOnlyDifferences(t *testing.T) {
	t.Parallel()
	s, byteCount := startScriptWithIdleVMs(t), 0
	for _, target := range s.layout.Reflectors {
		running := s.hosts[target.ID].process
		running.machine = byteCounter{running.machine, &byteCount}
	}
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
