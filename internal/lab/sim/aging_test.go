package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/rack"
)

func TestAbandonedWithdrawalDoesNotRestartTheTimeout(t *testing.T) {
	t.Parallel()
	vm := newVM(100, 0, false)
	startWithDeletedVM := func() *script {
		s := startScript(t, ", address_timeout: 10s")
		s.createVM(vm, rackA)
		s.runFor(moveDeadline)
		s.deleteVM(vm, rackA)
		return s
	}
	// An equal run tells when the address times out.
	reference, s := startWithDeletedVM(), startWithDeletedVM()
	reference.waitForLocation(15*time.Second, vm, fabric.NoRack, reference.layout.Reflectors[0])
	s.runUntil(reference.now.Add(-50 * time.Millisecond))
	heal := s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane}, s.layout.Switches[0], s.layout.Switches[2])
	s.runFor(400 * time.Millisecond)
	s.waitForLocation(0, vm, rackA)
	heal()
	s.waitForLocation(4*time.Second, vm, fabric.NoRack)
}

// No record supplies the VM's IP, so only its second round, a gratuitous ARP, lets a switch probe it.
func TestArrivalInDetachedLargeRackIsLearnedFirst(t *testing.T) {
	t.Parallel()
	s, vm := startScript(t, ""), newVM(100, 0, false)
	var links []faults.Link
	for _, id := range s.layout.GetRack(rackA).Switches {
		links = append(links, faults.Link{Rack: rackA, Switch: s.layout.Nodes[id].RouterID})
	}
	for index := range 16_000 {
		s.createVM(newVM(101, 1+index, false), rackA)
		if index%100 == 99 {
			s.runFor(10 * time.Millisecond)
		}
	}
	s.runFor(2 * time.Second)
	repair := s.addCondition(faults.Fault{Kind: faults.LinkDown, Links: links})
	s.runFor(time.Second)
	s.requireNoError(s.wakeRackHost(rackA).AddVM(s.now, rackA, rack.Arrival{VM: vm, IsMigration: true}))
	s.runFor(2 * time.Second)
	repair()
	s.waitForLocation(moveDeadline, vm, rackA)
}
