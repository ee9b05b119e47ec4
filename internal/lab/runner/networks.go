package runner

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/lab/topology"
)

// networkCallLimit lets the calls share commits.
const networkCallLimit = 64

// createNetworks gives the topology's networks to the first reflector, if that is among reflectors, those of this host.
// A network that arrives after the VMs only makes a switch import more, for which the start waits.
func (instance *lab) createNetworks(ctx context.Context, reflectors []topology.NodeID) error {
	layout := instance.Topology
	if len(layout.Networks) == 0 || !slices.Contains(reflectors, layout.Reflectors[0].ID) {
		return nil
	}
	instance.printProgress("creating %d networks", len(layout.Networks))
	client := instance.members[layout.Reflectors[0].ID].client
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(networkCallLimit)
	for index := range layout.Networks {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			network, subnets := layout.DescribeNetwork(index)
			_, err := api.CreateNetwork.Call(ctx, client, network)
			for ; err == nil && len(subnets) > 0; subnets = subnets[1:] {
				_, err = api.AddSubnet.Call(ctx, client, subnets[0])
			}
			if err != nil {
				return fmt.Errorf("create %s: %w", network.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
