package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/faults"
)

// A change that its origin sends into a cut, before anyone has detected it, was withheld by every other reflector.
func TestWithheldRelaysCrossAPartialPartition(t *testing.T) {
	t.Parallel()
	s := startScenarioScript(t, []byte(`{seed: 1, topology: {sites: 10, reflectors_per_site: 1, switches: 10, racks: 10,
		links_per_rack: [1, 1], segments: 1, vms: 20, site_rtt: 10ms}}`))
	s.runFor(time.Second)
	vmCount := 0
	createVMs := func(duration time.Duration) (last config.VM) {
		for end := s.now.Add(duration); s.now < end; s.runFor(5 * time.Millisecond) {
			for range 10 {
				last, vmCount = newVM(1, vmCount, true), vmCount+1
				s.createVM(last, rackA)
			}
		}
		return last
	}
	createVMs(500 * time.Millisecond)
	target := s.layout.Reflectors[5]
	s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane, From: []fabric.RouterID{s.layout.Reflectors[0].RouterID}}, target)
	vm := createVMs(20 * time.Millisecond)
	s.waitForLocation(400*time.Millisecond, vm, rackA, target)
}
