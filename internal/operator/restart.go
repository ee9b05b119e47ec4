package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// Restart describes a rolling restart.
type Restart struct {
	// RestartNode ends the process of a node and starts a new one.
	RestartNode func(context.Context, *Node) error
	// SettleTimeout limits each wait for a node to be settled, and for the switches to leave a drained reflector.
	SettleTimeout time.Duration
	// IsForced also restarts a switch that has the last link of a rack.
	IsForced bool
}

// PlanRestart orders targets in batches: each reflector alone, and then up to batchSize switches of
// which no two share a rack.
func (f *Fabric) PlanRestart(ctx context.Context, targets []*Node, batchSize int) ([][]*Node, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	segments, err := AskNode(ctx, f, source, admin.ListRacks())
	if err != nil {
		return nil, err
	}
	return groupBatches(targets, segments, batchSize)
}

func groupBatches(targets []*Node, segments []node.EthernetSegmentInfo, batchSize int) ([][]*Node, error) {
	areSiblings := map[[2]fabric.RouterID]bool{}
	for _, segment := range segments {
		for _, first := range segment.Members {
			for _, second := range segment.Members {
				areSiblings[[2]fabric.RouterID{first.Switch, second.Switch}] = true
			}
		}
	}
	var reflectors, switches [][]*Node
	for _, target := range targets {
		if target.Role == admin.RoleReflector {
			reflectors = append(reflectors, []*Node{target})
			continue
		}
		if target.Role != admin.RoleSwitch {
			return nil, fmt.Errorf("%s is not a switch or reflector that answers", target.Name)
		}
		index := slices.IndexFunc(switches, func(batch []*Node) bool {
			return len(batch) < batchSize && !slices.ContainsFunc(batch, func(other *Node) bool {
				return other == target || areSiblings[[2]fabric.RouterID{target.RouterID, other.RouterID}]
			})
		})
		if index < 0 {
			index, switches = len(switches), append(switches, nil)
		}
		switches[index] = append(switches[index], target)
	}
	return append(reflectors, switches...), nil
}

// RestartBatch drains and restarts the nodes of one batch together, and returns once each is settled
// and the fabric uses it again. A failure does not interrupt the other nodes.
func (f *Fabric) RestartBatch(ctx context.Context, batch []*Node, restart Restart) error {
	var group errgroup.Group
	for _, target := range batch {
		group.Go(func() error { return f.restartNode(ctx, target, restart) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return sleepFor(ctx, propagationTime)
}

func (f *Fabric) restartNode(ctx context.Context, target *Node, restart Restart) error {
	if err := waitUntilSettled(ctx, target, restart.SettleTimeout, time.Time{}); err != nil {
		return err
	}
	// The switches may still be synchronizing with the reflector that restarted before target.
	feedTimeout := restart.SettleTimeout
	if restart.IsForced {
		feedTimeout = f.Timeout
	}
	err := f.Drain(ctx, target, admin.DrainRequest{IsDrained: true, IsForced: restart.IsForced}, feedTimeout)
	stoppedAt := time.Now()
	if err == nil {
		err = restart.RestartNode(ctx, target)
	}
	if err == nil {
		err = waitUntilSettled(ctx, target, restart.SettleTimeout, stoppedAt)
	}
	if err != nil {
		// The old process may still run. It was settled, so no one else had drained it.
		_, undrainErr := AskNode(context.WithoutCancel(ctx), f, target, admin.SetDrain.Bind(admin.DrainRequest{}))
		return errors.Join(err, undrainErr)
	}
	return nil
}

// waitUntilSettled waits for an undrained process of target that started after startedAfter.
func waitUntilSettled(ctx context.Context, target *Node, timeout time.Duration, startedAfter time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := target.Client.WaitUntilReady(ctx, admin.Readiness{MustSettle: true, StartedAfter: startedAfter}); err != nil {
		return fmt.Errorf("%s, after up to %v: %w", target.Name, timeout, err)
	}
	return nil
}
