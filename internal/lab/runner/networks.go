package runner

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/lab/topology"
)

// networkCallLimit fills one round of the vote while the callers of the last get their answers.
const networkCallLimit = 512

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
			err := repeatUntilReady(ctx, api.CreateNetwork, client, network)
			for ; err == nil && len(subnets) > 0; subnets = subnets[1:] {
				err = repeatUntilReady(ctx, api.AddSubnet, client, subnets[0])
			}
			if err != nil {
				return fmt.Errorf("create %s: %w", network.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// repeatUntilReady outlasts the start of the last reflector, without which none votes. Each attempt waits in the reflector.
func repeatUntilReady[Request any](ctx context.Context, operation api.Operation[Request, api.Network], client api.Poster, request Request) error {
	for {
		if _, err := operation.Call(ctx, client, request); api.GetErrorCode(err) != api.CodeNotReady {
			return err
		}
	}
}
