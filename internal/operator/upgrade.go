package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/node"
)

// checkUpgradeOrder returns ErrRefused for each rack process of batch that would be upgraded before a switch or
// reflector that answers, or whose release is unknown. Its first revision would make the other nodes refuse that one.
func (plan *RollingRestart) checkUpgradeOrder(ctx context.Context, batch []*Node) map[*Node]error {
	if plan.IsForced || batch[0].Role != admin.RoleRack {
		return nil
	}
	nodes := plan.survey.withoutSilent(plan.nodes).withTimeout(plan.nodes.Timeout)
	outdated := nodes.listOutdatedNodes(ctx, batch)
	if len(outdated) == 0 {
		return nil
	}
	var names []string
	for _, router := range nodes.listOutdatedNodes(ctx, nodes.ListNodes(admin.RoleReflector, admin.RoleSwitch)) {
		// One that is refused already has nothing to lose.
		if !plan.survey.outdatedRouters[router.RouterID] {
			names = append(names, router.Name)
		}
	}
	unlistedNames, err := plan.listUnlistedRouters(ctx, nodes)
	refusals := map[*Node]error{}
	for _, target := range outdated {
		switch {
		case len(names) > 0:
			refusals[target] = fmt.Errorf("%w: upgrade %s before %s; --force restarts it anyway", ErrRefused, JoinNames(names), target.Name)
		case len(unlistedNames) > 0:
			refusals[target] = fmt.Errorf("%w: --admin has no socket of %s; use --inventory, or upgrade every switch and reflector and then restart %s with --force",
				ErrRefused, JoinNames(unlistedNames), target.Name)
		case err != nil:
			refusals[target] = err
		}
	}
	return refusals
}

// listUnlistedRouters returns the IDs of the switches and reflectors that have a session or working link with one of
// liveNodes, and that are not among the sockets of the plan. An inventory or a lab lists every node.
func (plan *RollingRestart) listUnlistedRouters(ctx context.Context, liveNodes *Fabric) (names []string, _ error) {
	if plan.nodes.Inventory != nil || plan.nodes.Lab != nil {
		return nil, nil
	}
	links, linkErr := liveNodes.listLinks(ctx, liveNodes.ListNodes(admin.RoleRack))
	for _, link := range links {
		if link.isWorking && plan.nodes.FindRouter(link.Switch) == nil {
			names = append(names, link.Switch.String())
		}
	}
	answers, peerErr := AskNodes(ctx, liveNodes, liveNodes.ListNodes(admin.RoleReflector, admin.RoleSwitch), (*admin.Client).GetPeers)
	for _, answer := range answers {
		for _, peer := range answer.Result {
			if peer.IsConnected() && peer.Role != node.StandardRole && plan.nodes.FindRouter(peer.RouterID) == nil {
				names = append(names, peer.RouterID.String())
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), errors.Join(linkErr, peerErr)
}

// listOutdatedNodes returns those of targets that answer with a lower feature level than this build's.
func (f *Fabric) listOutdatedNodes(ctx context.Context, targets []*Node) (outdated []*Node) {
	answers, _ := AskNodes(ctx, f, targets, (*admin.Client).GetStatus)
	for index, answer := range answers {
		if answer.Error == "" && answer.Result.FeatureLevel < admin.FeatureLevel {
			outdated = append(outdated, targets[index])
		}
	}
	return outdated
}

// isRefusedAsOutdated reports whether a node in answers refuses the sessions of target until that is upgraded.
func isRefusedAsOutdated(target *Node, answers []Answer[admin.Status]) bool {
	return slices.ContainsFunc(answers, func(answer Answer[admin.Status]) bool {
		return slices.Contains(answer.Result.Reasons, node.Reason{Kind: node.ReasonPeerOutdated, Peer: target.RouterID})
	})
}

// omitOutdatedPeers returns a copy of reasons without the sessions that the node refuses. They return only after the peer's own restart.
func omitOutdatedPeers(reasons node.Reasons) node.Reasons {
	return slices.DeleteFunc(slices.Clone(reasons), func(reason node.Reason) bool {
		return isLostSession(reason) && slices.Contains(reasons, node.Reason{Kind: node.ReasonPeerOutdated, Peer: reason.Peer})
	})
}

// isForcedFor also holds for a node that its peers refuse. That cannot settle or be drained before its upgrade.
func (plan *RollingRestart) isForcedFor(target *Node) bool {
	return plan.IsForced || plan.survey.outdatedRouters[target.RouterID]
}

func (survey *Survey) addOutdatedRouters(reasons node.Reasons) {
	for _, reason := range reasons {
		if reason.Kind == node.ReasonPeerOutdated {
			survey.outdatedRouters[reason.Peer] = true
		}
	}
}

// updateOutdatedRouters adds the nodes that the reflectors have refused since the survey, and returns those of batch.
// It must not overlap the restart of a node.
func (plan *RollingRestart) updateOutdatedRouters(ctx context.Context, batch []*Node) (refused []*Node) {
	refused = slices.DeleteFunc(slices.Clone(batch), plan.isForcedFor)
	nodes := plan.survey.withoutSilent(plan.nodes)
	answers, _ := AskNodes(ctx, nodes, nodes.ListNodes(admin.RoleReflector), (*admin.Client).GetStatus)
	for _, answer := range answers {
		plan.survey.addOutdatedRouters(answer.Result.Reasons)
	}
	return slices.DeleteFunc(refused, func(target *Node) bool { return !plan.isForcedFor(target) })
}
