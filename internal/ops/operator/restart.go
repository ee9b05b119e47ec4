package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// Restart describes a rolling restart.
type Restart struct {
	// RestartNode ends the process of a node and starts a new one. If it is nil, the node executes its binary again.
	RestartNode func(context.Context, *Node) error
	// BatchSize limits the switches or rack processes that restart at once.
	BatchSize int
	// SettleTimeout limits each wait for a node to be settled, and for the switches to leave a drained reflector.
	SettleTimeout time.Duration
	// IsForced also restarts a node that is not settled, or has a rack's last link or a switch's last session.
	IsForced bool
}

// RollingRestart is the plan of a Restart.
type RollingRestart struct {
	Restart
	// Batches holds each reflector alone, then switches of which no two share a rack, then rack processes.
	Batches [][]*Node
	// Skipped holds the targets that did not answer, and those that RunBatch could not safely drain.
	Skipped []Skip
	// StillDrained names the restarted nodes that keep an operator's drain of the node or of a link.
	StillDrained []string

	mutex  sync.Mutex
	nodes  *Fabric
	survey *Survey
}

// PlanRestart orders those of targets that answer.
func (f *Fabric) PlanRestart(ctx context.Context, targets []*Node, restart Restart) (*RollingRestart, error) {
	plan := &RollingRestart{Restart: restart, nodes: f, survey: f.SurveyNodes(ctx)}
	// A rack process too must wait for the upgrade of every switch.
	if err := errors.Join(plan.survey.err, plan.survey.versionErr); err != nil {
		return nil, err
	}
	targets, plan.Skipped = plan.survey.splitNodes(targets)
	switches := slices.DeleteFunc(slices.Clone(targets), func(target *Node) bool { return target.Role != api.RoleSwitch })
	if len(switches) > 0 && plan.survey.source == nil {
		// A switch that restarts needs a reflector for its table.
		return nil, plan.survey.sourceErr
	}
	// A reflector may not know the links on the other side of a partition.
	links, err := f.listLinks(ctx, switches)
	if err != nil {
		return nil, err
	}
	plan.Batches = groupBatches(targets, links, restart.BatchSize)
	return plan, nil
}

func groupBatches(targets []*Node, links []linkReport, batchSize int) [][]*Node {
	areSiblings, rackSwitches := map[[2]fabric.RouterID]bool{}, map[fabric.RackID][]fabric.RouterID{}
	for _, link := range links {
		for _, other := range rackSwitches[link.Rack] {
			areSiblings[[2]fabric.RouterID{link.Switch, other}], areSiblings[[2]fabric.RouterID{other, link.Switch}] = true, true
		}
		rackSwitches[link.Rack] = append(rackSwitches[link.Rack], link.Switch)
	}
	byRole := map[api.Role][][]*Node{}
	for _, target := range targets {
		batches := byRole[target.Role]
		index := slices.IndexFunc(batches, func(batch []*Node) bool {
			return target.Role != api.RoleReflector && len(batch) < batchSize && !slices.ContainsFunc(batch, func(other *Node) bool {
				return other == target || areSiblings[[2]fabric.RouterID{target.RouterID, other.RouterID}]
			})
		})
		if index < 0 {
			index, batches = len(batches), append(batches, nil)
		}
		batches[index] = append(batches[index], target)
		byRole[target.Role] = batches
	}
	return slices.Concat(byRole[api.RoleReflector], byRole[api.RoleSwitch], byRole[api.RoleRack])
}

// EndInterruptedDrains precedes the first batch. It ends the drains that an earlier restart has left on the nodes
// of this one. Those of other nodes may belong to a restart in progress.
func (plan *RollingRestart) EndInterruptedDrains(ctx context.Context) error {
	targets := slices.Concat(plan.Batches...)
	return plan.survey.endTemporaryDrains(ctx, plan.nodes, func(member *Node, rack fabric.RackID) bool {
		return rack == fabric.NoRack && slices.Contains(targets, member)
	})
}

// RunBatch drains and restarts the nodes of batch together, and returns the names of those that are back
// and in use. A node whose drain is refused is added to Skipped. A failure does not interrupt the others.
func (plan *RollingRestart) RunBatch(ctx context.Context, batch []*Node) (restarted []string, err error) {
	results := plan.restartNodes(ctx, batch)
	for index, result := range results {
		switch name := batch[index].Name; {
		case result == nil:
			restarted = append(restarted, name)
		case errors.Is(result, ErrRefused):
			plan.Skipped = append(plan.Skipped, Skip{Node: name, Reason: result.Error()})
		default:
			err = errors.Join(err, result)
		}
	}
	if err != nil {
		return restarted, err
	}
	return restarted, sleepFor(ctx, propagationTime)
}

// restartNodes returns the result of each node of batch.
func (plan *RollingRestart) restartNodes(ctx context.Context, batch []*Node) []error {
	var group errgroup.Group
	results := make([]error, len(batch))
	for index, target := range batch {
		group.Go(func() error {
			results[index] = plan.restartNode(ctx, target)
			return nil
		})
	}
	_ = group.Wait() // Each error is in results.
	return results
}

func (plan *RollingRestart) restartNode(ctx context.Context, target *Node) error {
	damage, err := plan.waitUntilStable(ctx, target)
	if err != nil {
		return err
	}
	if err := plan.requireValidCertificates(ctx, target); err != nil {
		return err
	}
	if target.Role == api.RoleRack {
		// The winner of a duplicate may be its loser after the restart.
		return plan.replaceProcess(ctx, target, func(reason api.Reason) bool {
			return reason.Kind == api.ReasonVMsDuplicate || damage.contains(reason)
		})
	}
	speakers, err := plan.nodes.listSpeakers(ctx, target, false)
	if err != nil {
		return err
	}
	isTolerated := func(reason api.Reason) bool { return isDrainReason(reason) || damage.contains(reason) }
	remaining := damage
	defer func() {
		if hasDrain(remaining) {
			plan.mutex.Lock()
			plan.StillDrained = append(plan.StillDrained, target.Name)
			plan.mutex.Unlock()
		}
	}()
	if err = plan.drainNode(ctx, target); err == nil {
		// The new process restores the drain, so it takes no traffic until its sessions are back.
		err = plan.replaceProcess(ctx, target, isTolerated)
	}
	if !damage.contains(api.Reason{Kind: api.ReasonDrained}) {
		// After a failure the old process may still run.
		if undoErr := plan.nodes.undoDrain(ctx, target, fabric.NoRack, true); undoErr != nil {
			// Without ErrRefused, the node counts as failed instead of skipped.
			return errors.New(errors.Join(err, undoErr).Error())
		}
	}
	if err == nil {
		remaining, err = plan.waitForReasons(ctx, target, plan.SettleTimeout, time.Time{}, isTolerated)
	}
	if err == nil {
		err = plan.waitForSpeakers(ctx, target, speakers)
	}
	return err
}

func (plan *RollingRestart) drainNode(ctx context.Context, target *Node) error {
	// The switches may still be synchronizing with the reflector that restarted before target.
	feedTimeout := plan.SettleTimeout
	if plan.IsForced {
		feedTimeout = plan.nodes.Timeout
	} else if target.Role == api.RoleReflector {
		if err := plan.requireOtherReflectors(ctx, target); err != nil {
			return err
		}
	}
	_, err := plan.survey.withoutSilent(plan.nodes).Drain(ctx, target, api.DrainRequest{IsDrained: true, IsForced: plan.IsForced, IsTemporary: true}, feedTimeout)
	return err
}

// requireOtherReflectors refuses at once a drain that could only time out, because the other reflectors of
// one of target's switches are dead.
func (plan *RollingRestart) requireOtherReflectors(ctx context.Context, target *Node) error {
	peers, err := AskNode(ctx, plan.nodes, target, (*client.Client).GetPeers)
	if err != nil {
		return err
	}
	var switches []*Node
	for _, peer := range peers {
		if member := plan.nodes.FindRouter(peer.RouterID); member != nil && member.Role == api.RoleSwitch && isConnected(peer) {
			switches = append(switches, member)
		}
	}
	answers, _ := AskNodes(ctx, plan.nodes, switches, (*client.Client).GetPeers)
	for _, answer := range answers {
		if answer.Error == "" && !slices.ContainsFunc(answer.Result, func(peer api.PeerInfo) bool {
			return peer.RouterID != target.RouterID && (isConnected(peer) || plan.survey.liveRouters[peer.RouterID])
		}) {
			return newLastReflectorError(answer.Node, target)
		}
	}
	return nil
}

func isConnected(peer api.PeerInfo) bool { return peer.State != "connecting" }

// replaceProcess returns once the new process has no reason to be unsettled but those that isTolerated accepts.
func (plan *RollingRestart) replaceProcess(ctx context.Context, target *Node, isTolerated func(api.Reason) bool) (err error) {
	stoppedAt := time.Now()
	if plan.RestartNode != nil {
		err = plan.RestartNode(ctx, target)
	} else {
		_, err = AskNode(ctx, plan.nodes.withTimeout(plan.SettleTimeout), target, client.Bind(api.RestartProcess, api.Empty{}))
	}
	if err == nil {
		_, err = plan.waitForReasons(ctx, target, plan.SettleTimeout, stoppedAt, isTolerated)
	}
	return err
}

// damage holds the reasons for which a node was not settled before its restart, and may be so afterwards.
type damage []api.Reason

// contains also matches another state of the same session, since a dead peer's changes with time.
func (known damage) contains(reason api.Reason) bool {
	return slices.ContainsFunc(known, func(other api.Reason) bool {
		return other.Peer == reason.Peer && other.Rack == reason.Rack && (other.Kind == reason.Kind || isLostSession(other) && isLostSession(reason))
	})
}

func isLostSession(reason api.Reason) bool {
	return reason.Kind == api.ReasonSessionDown || reason.Kind == api.ReasonSessionSuspended || reason.Kind == api.ReasonSourceSkipped
}

// isLasting reports whether reason ends only with a repair, so that there is no point in waiting for that.
func (survey *Survey) isLasting(reason api.Reason) bool {
	return isLostSession(reason) && !survey.liveRouters[reason.Peer] || slices.Contains([]api.ReasonKind{
		api.ReasonDrained, api.ReasonLinkDrained, api.ReasonLinkDown, api.ReasonLinkSlow, api.ReasonLinkStandby,
		api.ReasonRackUnattached, api.ReasonDiskFailing, api.ReasonVMsRefused, api.ReasonVMsDuplicate, api.ReasonDevicesFailed,
		api.ReasonSegmentQuarantined, api.ReasonMeshUnconfirmed,
	}, reason.Kind)
}

// waitUntilStable waits until target has only lasting reasons, and returns them. A forced restart waits
// briefly, and then takes any.
func (plan *RollingRestart) waitUntilStable(ctx context.Context, target *Node) (damage, error) {
	if !plan.IsForced {
		return plan.waitForReasons(ctx, target, plan.SettleTimeout, time.Time{}, plan.survey.isLasting)
	}
	if reasons, err := plan.waitForReasons(ctx, target, plan.nodes.Timeout, time.Time{}, plan.survey.isLasting); err == nil {
		return reasons, nil
	}
	return plan.waitForReasons(ctx, target, plan.nodes.Timeout, time.Time{}, func(api.Reason) bool { return true })
}

// waitForReasons waits for a process of target that started after startedAfter, and each of whose reasons isTolerated accepts.
func (plan *RollingRestart) waitForReasons(
	ctx context.Context, target *Node, timeout time.Duration, startedAfter time.Time, isTolerated func(api.Reason) bool,
) (reasons damage, err error) {
	err = waitUntil(ctx, timeout, func(ctx context.Context) error {
		status, err := AskNode(ctx, plan.nodes, target, (*client.Client).GetStatus)
		reasons = damage(status.Reasons)
		remaining := slices.DeleteFunc(slices.Clone(status.Reasons), isTolerated)
		switch {
		case err != nil:
			return err
		case status.UptimeSeconds > time.Since(startedAfter).Seconds():
			return fmt.Errorf("%s is still the old process %d", target.Name, status.PID)
		case len(remaining) > 0:
			return fmt.Errorf("%s is not settled: %s", target.Name, remaining.Summarize(plan.nodes.GetName))
		}
		return nil
	})
	return reasons, err
}
