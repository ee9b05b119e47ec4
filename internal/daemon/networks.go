package daemon

import (
	"context"
	"errors"
	"fmt"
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
		return process.changeNetwork(ctx, machine.NewNetworkChange(vrf.Call{Operation: vrf.CreateNetwork, Network: request.Name, VNI: request.VNI}, request.IsForced))
	})
	admin.Handle(process.admin, api.AddSubnet, func(ctx context.Context, request api.AddSubnetRequest) (api.Network, error) {
		subnet := vrf.Subnet{Gateways: request.Gateways, HasDHCP: request.HasDHCP, DNS: request.DNS}
		return process.changeNetwork(ctx, machine.NewNetworkChange(vrf.Call{Operation: vrf.AddSubnet, Network: request.Network, VNI: request.VNI, Subnet: subnet}, request.IsForced))
	})
	admin.Handle(process.admin, api.RemoveSubnet, func(ctx context.Context, request api.RemoveSubnetRequest) (api.Network, error) {
		return process.changeNetwork(ctx, machine.NewNetworkChange(vrf.Call{Operation: vrf.RemoveSubnet, Network: request.Network, VNI: request.VNI}, request.IsForced))
	})
	admin.Handle(process.admin, api.DeleteNetwork, func(ctx context.Context, request api.NetworkName) (api.Empty, error) {
		_, err := process.changeNetwork(ctx, machine.NewNetworkChange(vrf.Call{Operation: vrf.DeleteNetwork, Network: request.Network}, request.IsForced))
		return api.Empty{}, err
	})
}

// changeNetwork returns the network of change once that has succeeded.
func (process *process) changeNetwork(ctx context.Context, change *reflector.NetworkChange) (api.Network, error) {
	// Do fails only during shutdown, which ends the change too.
	defer func() { _ = process.driver.Do(func(fabric.Instant) { change.Cancel() }) }()
	for startedAt := time.Now(); ctx.Err() == nil; time.Sleep(min(max(time.Since(startedAt)/4, minNetworkPollInterval), maxNetworkPollInterval)) {
		network, err := callOnLoop(process, func(now fabric.Instant) (network api.Network, err error) {
			if err = change.Advance(now); err != nil {
				return network, err
			}
			return change.DescribeNetwork(), nil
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
