package sim

import (
	"fmt"
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/scenario"
)

// The tables of the switches are partial, and together larger than that of a reflector.
func TestEmptyReflectorReceivesLittleMoreThanTheTable(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const vmCount = 40_000
	source, err := scenario.Parse("script", fmt.Appendf(nil, `{seed: %d, topology: {sites: 4, regions: 2, reflectors_per_site: 1, switches: 8, racks: 16, segments: 1,
		vms: %d, unmanaged_vms: 0, import: on_demand, lookup_threshold: 1000, site_rtt: 2ms, region_rtt: 150ms},
		load: {duration: 10s, moves_per_second: 200, cross_site_moves: 0.1}}`, *scriptSeed, vmCount))
	if err != nil {
		t.Fatal(err)
	}
	s := &script{newSimulation(source, nil), t}
	// As in a large fabric, the cold start exceeds the rate of the log.
	s.parameters.CreationPeerCount, s.parameters.CreationRate = 1, 500
	s.requireNoError(s.startFabric())
	s.runFor(2 * time.Second)
	s.startLoad()
	s.runFor(2 * time.Second)
	restarted := s.layout.Reflectors[0]
	s.killNodes(restarted)
	s.members[restarted.ID].disk = disk{}
	s.runFor(time.Second)
	countReceived := func() (count uint64) {
		for _, target := range s.layout.Reflectors[1:] {
			count += s.getReflectorStatus(target).Counters.BulkRecordsReceived
		}
		return count
	}
	earlierCount := countReceived()
	s.startNodes(restarted)
	s.waitUntil(restartDeadline, "the reflector serves", func() bool { return s.getReflectorStatus(restarted).IsServing })
	s.runFor(2 * time.Second)
	if status := s.getReflectorStatus(restarted); status.AddressCount != vmCount || status.Counters.BulkRecordsReceived > vmCount*12/10 {
		t.Errorf("the empty reflector has %d addresses after %d bulk records, expected %d after at most 1.2 times as many",
			status.AddressCount, status.Counters.BulkRecordsReceived, vmCount)
	}
	if count := countReceived() - earlierCount; count > vmCount/20 {
		t.Errorf("the other reflectors received %d bulk records, expected at most %d", count, vmCount/20)
	}
}
