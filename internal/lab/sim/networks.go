package sim

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/reflector"
)

// networkIDStream makes the IDs of a seed's networks reproducible.
const networkIDStream = 300

// createNetworks gives the topology's networks to the first reflector, and returns once they are durable.
func (s *simulation) createNetworks() error {
	if len(s.layout.Networks) == 0 {
		return nil
	}
	random, first := rand.New(rand.NewPCG(s.layout.Scenario.Seed, networkIDStream)), s.hosts[0].process
	machine := first.store.machine
	var changes []*reflector.NetworkChange
	for index := range s.layout.Networks {
		network, subnets := s.layout.DescribeNetwork(index)
		changes = append(changes, machine.NewNetworkChange(func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
			return table.PlanNetwork(at, &vrf.Network{Name: network.Name, VNI: network.VNI}, random.Uint64)
		}, false))
		for _, subnet := range subnets {
			changes = append(changes, machine.NewNetworkChange(func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
				return table.PlanSubnet(at, network.Name, subnet.VNI, &vrf.Subnet{Gateways: subnet.Gateways})
			}, false))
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

// restoreLostNetworks precedes the start of the reflector id. Racks announce their addresses again, but only an operator has a
// further copy of the networks. Once no process and no disk has one, the operator restores them from a backup.
func (s *simulation) restoreLostNetworks(id topology.NodeID) {
	state := &s.members[id]
	if len(state.oldDisk.networks) == 0 {
		return
	}
	for index := range s.members {
		router, isRouter := s.members[index].table.(interface{ GetNetworks() *vrf.Table })
		if len(s.members[index].disk.networks) > 0 || isRouter && s.hosts[index].process != nil && !router.GetNetworks().IsEmpty() {
			return
		}
	}
	state.disk.applyBatch(&node.StoreBatch{Networks: slices.Collect(maps.Values(state.oldDisk.networks)), Metadata: state.disk.metadata})
}
