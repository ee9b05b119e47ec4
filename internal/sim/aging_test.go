package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/conditions"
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
	heal := s.addCondition(conditions.Fault{Kind: conditions.Partition, Plane: conditions.ControlPlane}, s.layout.Switches[0], s.layout.Switches[2])
	s.runFor(400 * time.Millisecond)
	s.waitForLocation(0, vm, rackA)
	heal()
	s.waitForLocation(4*time.Second, vm, fabric.NoRack)
}
