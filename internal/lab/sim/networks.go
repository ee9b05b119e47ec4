package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/reflector"
)

// createNetworks gives the topology's networks to the first reflector, and returns once they are durable.
func (s *simulation) createNetworks() error {
	if len(s.layout.Networks) == 0 {
		return nil
	}
	first := s.hosts[0].process
	machine := first.store.machine
	var changes []*reflector.NetworkChange
	for index := range s.layout.Networks {
		network, subnets := s.layout.DescribeNetwork(index)
		changes = append(changes, machine.NewNetworkChange(vrf.Call{Operation: vrf.CreateNetwork, Network: network.Name, VNI: network.VNI}, false))
		for _, subnet := range subnets {
			call := vrf.Call{Operation: vrf.AddSubnet, Network: network.Name, VNI: subnet.VNI, Subnet: vrf.Subnet{Gateways: subnet.Gateways}}
			changes = append(changes, machine.NewNetworkChange(call, false))
		}
	}
	for {
		var failure error
		for _, change := range changes {
			failure = errors.Join(failure, change.Advance(first.readClock()))
		}
		if failure == nil {
			return nil
		}
		if !errors.Is(failure, node.ErrNotReady) || s.now.Sub(s.record.StartedAt) > startupTimeout {
			return fmt.Errorf("create the networks: %w", failure)
		}
		first.wakeUp(s.now)
		s.runUntil(s.now.Add(startupPollInterval))
	}
}

// hasNetworks reports whether some process or disk has a network.
func (s *simulation) hasNetworks() bool {
	for index := range s.members {
		router, isRouter := s.members[index].table.(interface{ GetNetworks() *vrf.Table })
		if len(s.members[index].disk.networks) > 0 || isRouter && s.hosts[index].process != nil && !router.GetNetworks().IsEmpty() {
			return true
		}
	}
	return false
}

// restoreLostNetworks precedes the start of the reflector id. Racks announce their addresses again, but only an operator has a
// further copy of the networks. Once a fault has destroyed the last one, the operator restores them from a backup.
func (s *simulation) restoreLostNetworks(id topology.NodeID) {
	if state := &s.members[id]; s.hasLostNetworks && len(state.oldDisk.networks) > 0 {
		if s.hasLostNetworks = false; !s.hasNetworks() {
			state.disk.applyBatch(&node.StoreBatch{Networks: slices.Collect(maps.Values(state.oldDisk.networks)), Metadata: state.disk.metadata})
		}
	}
}
