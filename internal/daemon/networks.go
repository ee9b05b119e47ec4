package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/reflector"
)

// The polling interval of a change is a quarter of its age, within these bounds.
const minNetworkPollInterval, maxNetworkPollInterval = 250 * time.Microsecond, 50 * time.Millisecond

func (process *process) handleNetworkChanges(machine *reflector.Reflector) {
	admin.Handle(process.admin, api.CreateNetwork, func(ctx context.Context, request api.CreateNetworkRequest) (api.Network, error) {
		return process.changeNetwork(ctx, machine, request.Name, request.IsForced, func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
			return table.PlanNetwork(at, &vrf.Network{Name: request.Name, VNI: request.VNI}, rand.Uint64)
		})
	})
	admin.Handle(process.admin, api.AddSubnet, func(ctx context.Context, request api.AddSubnetRequest) (api.Network, error) {
		return process.changeNetwork(ctx, machine, request.Network, request.IsForced, func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
			return table.PlanSubnet(at, request.Network, request.VNI, &vrf.Subnet{Gateways: request.Gateways, HasDHCP: request.HasDHCP, DNS: request.DNS})
		})
	})
	admin.Handle(process.admin, api.RemoveSubnet, func(ctx context.Context, request api.RemoveSubnetRequest) (api.Network, error) {
		return process.changeNetwork(ctx, machine, request.Network, request.IsForced, func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
			return table.PlanSubnetRemoval(at, request.Network, request.VNI)
		})
	})
	admin.Handle(process.admin, api.DeleteNetwork, func(ctx context.Context, request api.NetworkName) (api.Empty, error) {
		_, err := process.changeNetwork(ctx, machine, request.Network, request.IsForced, func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
			return table.PlanNetworkDeletion(at, request.Network)
		})
		return api.Empty{}, err
	})
}

// changeNetwork returns the network name, if that exists, once the result of plan is durable.
func (process *process) changeNetwork(ctx context.Context, machine *reflector.Reflector, name string, isForced bool, plan reflector.NetworkPlan) (api.Network, error) {
	change := machine.NewNetworkChange(plan, isForced)
	for startedAt := time.Now(); ctx.Err() == nil; time.Sleep(min(max(time.Since(startedAt)/4, minNetworkPollInterval), maxNetworkPollInterval)) {
		network, err := callOnLoop(process, func(now fabric.Instant) (network api.Network, err error) {
			if err = change.Advance(now); err != nil {
				return network, err
			}
			table := machine.GetNetworks()
			id, _ := table.FindNetwork(name)
			if change.Record != nil {
				id = vrf.NetworkID(change.Record.Owner)
			}
			return table.DescribeNetwork(id), nil
		})
		if !errors.Is(err, node.ErrNotReady) {
			return network, api.WithCode(api.CodeInvalid, err)
		}
		if time.Since(startedAt) > api.NetworkChangeTimeout {
			return network, fmt.Errorf("after %v: %w", api.NetworkChangeTimeout, err)
		}
	}
	return api.Network{}, ctx.Err()
}
