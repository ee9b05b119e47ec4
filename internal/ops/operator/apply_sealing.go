package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

// The pause between two phases covers several attempts at each handshake, and the datagrams of the previous phase that
// are in flight. Each of its rounds ends when every node has answered, so one stall of any length shortens it by at most one round.
const sealingRoundCount, sealingRoundTime = 3, 500 * time.Millisecond

func (rollout *Rollout) changesSealing() bool {
	return slices.ContainsFunc(rollout.Differences, func(difference *Difference) bool { return difference.changesSealing })
}

// checkSealing refuses a change that would cut off a skipped node.
func (rollout *Rollout) checkSealing() error {
	if rollout.changesSealing() && len(rollout.Skipped) > 0 {
		return fmt.Errorf("%w: a change of sealing or of its secret needs every node, but %s does not answer; start or retire it", ErrRefused, rollout.Skipped[0].Node)
	}
	return nil
}

// stepSealing runs api.PhaseSeal, after every node has had api.PhaseAdd.
func (rollout *Rollout) stepSealing(ctx context.Context) error {
	if !rollout.changesSealing() {
		return nil
	}
	step := func(ctx context.Context, difference *Difference) error {
		return rollout.installFile(ctx, difference, api.PhaseSeal)
	}
	if err := rollout.waitForHandshakes(ctx); err != nil {
		return err
	}
	if err := rollout.runSteps(ctx, []rolloutStep{{api.RoleReflector, step}, {api.RoleSwitch, step}, {api.RoleRack, step}}); err != nil {
		return err
	}
	return rollout.waitForHandshakes(ctx)
}

func (rollout *Rollout) waitForHandshakes(ctx context.Context) error {
	for range sealingRoundCount {
		if err := sleepFor(ctx, sealingRoundTime); err != nil {
			return err
		}
		if _, err := AskNodes(ctx, rollout.nodes.withTimeout(rollout.SettleTimeout), rollout.nodes.Nodes, (*client.Client).GetStatus); err != nil {
			return err
		}
	}
	return nil
}
