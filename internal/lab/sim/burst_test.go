package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/topology"
)

// measureDelay returns the time from now until each switch that imports the tenant segment of vms has them all in rack.
func (s *script) measureDelay(addLoad func(), vms []config.VM, rack fabric.RackID, switches []topology.Node) time.Duration {
	s.tb.Helper()
	startedAt := s.now
	s.waitUnderLoad(addLoad, time.Minute, "each switch has the VMs", func() bool {
		return !slices.ContainsFunc(switches, func(target topology.Node) bool {
			return slices.ContainsFunc(vms, func(vm config.VM) bool {
				record, _ := s.getRecord(target, vm)
				return record.Location() != rack
			})
		})
	})
	return s.now.Sub(startedAt)
}

// One tenant boots 60,000 VMs in rackA. Another one boots 50 in that rack, in a rack of the same switches, and elsewhere.
func TestBurstDoesNotDelayAnotherTenant(t *testing.T) {
	testtier.SkipIfShort(t)
	const burstSize, otherCount, maxDelay = 60_000, 50, 200 * time.Millisecond
	for _, vmsPerPoll := range []int{20, burstSize} {
		t.Run(fmt.Sprint("vmsPerPoll=", vmsPerPoll), func(t *testing.T) {
			runForBothVMKinds(t, func(t *testing.T, isManaged bool) {
				s, vmCount := startScript(t, ", import: local"), 0
				// The reflectors log no more than those of a large fabric.
				s.parameters.CreationPeerCount = 1
				for index, rack := range []fabric.RackID{rackA, rackB} {
					s.createVM(newVM(otherVNI, index, isManaged), rack)
					s.createVM(newVM(excessVNI, burstSize+index, isManaged), rack)
				}
				s.runFor(time.Second)
				addLoad := func() {
					for end := min(burstSize, vmCount+vmsPerPoll); vmCount < end; vmCount++ {
						s.createVM(newVM(excessVNI, vmCount, isManaged), rackA)
					}
				}
				s.waitUnderLoad(addLoad, restartDeadline, "half of the burst is learned", func() bool {
					return s.getReflectorStatus(s.layout.Reflectors[0]).AddressCount > burstSize/2
				})
				for index, rack := range []fabric.RackID{rackB, rackC, rackA} {
					vms := make([]config.VM, otherCount)
					for offset := range vms {
						vms[offset] = newVM(otherVNI, (index+1)*otherCount+offset, isManaged)
						s.createVM(vms[offset], rack)
					}
					if delay := s.measureDelay(addLoad, vms, rack, s.layout.Switches); delay > maxDelay {
						t.Errorf("the new VMs of rack ID %d reached every switch after %v, expected at most %v", rack, delay, maxDelay)
					}
				}
			})
		})
	}
}
