package operator

import (
	"context"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// listSpeakers returns the standard speakers of target. With mustBeComplete, it returns those whose tables are exchanged.
func (f *Fabric) listSpeakers(ctx context.Context, target *Node, mustBeComplete bool) (speakers []fabric.RouterID, err error) {
	if target.Role != api.RoleReflector {
		return nil, nil
	}
	peers, err := AskNode(ctx, f, target, (*client.Client).GetPeers)
	for _, peer := range peers {
		if peer.Role == api.StandardRole && (!mustBeComplete || peer.State == "synchronized" && !peer.IsReceiving) {
			speakers = append(speakers, peer.RouterID)
		}
	}
	return speakers, err
}

// waitForSpeakers waits until the restarted target has expected again. Until then the next reflector may have their only session.
func (plan *RollingRestart) waitForSpeakers(ctx context.Context, target *Node, expected []fabric.RouterID) error {
	if len(expected) == 0 {
		return nil
	}
	timeout := plan.SettleTimeout
	if plan.IsForced {
		timeout = plan.nodes.Timeout
	}
	err := waitUntil(ctx, timeout, func(ctx context.Context) error {
		speakers, err := plan.nodes.listSpeakers(ctx, target, true)
		slices.Sort(speakers)
		for _, id := range expected {
			if _, isFound := slices.BinarySearch(speakers, id); !isFound && err == nil {
				err = fmt.Errorf("%s has restarted, but is not synchronized with its standard speaker %v", target.Name, id)
			}
		}
		return err
	})
	if plan.IsForced {
		return ctx.Err()
	}
	return err
}
