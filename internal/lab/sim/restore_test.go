package sim

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/topology"
)

// The switch that holds the only copy is paused until the reflectors serve, so its upload cannot restore it.
func TestAddressThatOnlyAnotherRacksSwitchHoldsAgesOut(t *testing.T) {
	t.Parallel()
	s, vm := startScript(t, ", address_timeout: 4s"), newVM(100, 0, false)
	s.createVM(vm, rackA)
	s.waitForLocation(moveDeadline, vm, rackA)
	holder, switches := s.layout.Switches[1], s.layout.Switches
	restarted := append([]topology.Node{switches[0], switches[2], switches[3]}, s.layout.Reflectors...)
	s.pauseNode(holder.ID)
	s.killNodes(restarted...)
	s.deleteVM(vm, rackA)
	for _, target := range s.layout.Reflectors {
		s.members[target.ID].disk = disk{}
	}
	s.startNodes(restarted...)
	s.runFor(restartDeadline)
	s.resumeNode(holder.ID)
	s.waitForLocation(moveDeadline, vm, rackA)
	s.waitForLocation(restartDeadline, vm, fabric.NoRack)
}
