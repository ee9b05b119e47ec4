package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// checkRemovedReflectors refuses to take the switches from running reflectors whose table no reflector of the inventory
// has. A rollout changes only the nodes of the inventory, so the removed reflectors would never admit the new ones.
func (rollout *Rollout) checkRemovedReflectors(ctx context.Context) error {
	nodes := rollout.nodes.withTimeout(rollout.nodes.Timeout)
	var switches []*Node
	for _, difference := range rollout.Differences {
		if difference.target.Role == api.RoleSwitch && slices.ContainsFunc(difference.Changes, isReflectorRemoval) {
			switches = append(switches, difference.target)
		}
	}
	answers, err := AskNodes(ctx, nodes, switches, (*client.Client).GetPeers)
	reflectors, _ := rollout.survey.splitNodes(nodes.ListNodes(api.RoleReflector))
	isListed, isClient := map[fabric.RouterID]bool{}, map[fabric.RouterID]bool{}
	for _, member := range nodes.ListNodes(api.RoleReflector) {
		isListed[member.RouterID] = true
	}
	var removed []fabric.RouterID
	for index, answer := range answers {
		for _, peer := range answer.Result {
			if peer.IsConnected() && !isListed[peer.RouterID] {
				removed, isClient[switches[index].RouterID] = append(removed, peer.RouterID), true
			}
		}
	}
	if err != nil || len(removed) == 0 {
		return err
	}
	// An earlier rollout may have ended the sessions between the reflectors, and skipped these switches.
	for _, segment := range rollout.segments {
		if slices.ContainsFunc(segment.Members, func(member api.MemberInfo) bool { return isClient[member.Switch] }) {
			return nil
		}
	}
	answers, err = AskNodes(ctx, nodes, reflectors, (*client.Client).GetPeers)
	for _, answer := range answers {
		if slices.ContainsFunc(answer.Result, func(peer api.PeerInfo) bool { return peer.IsConnected() && slices.Contains(removed, peer.RouterID) }) {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: reflector %v is in use and not in the inventory, and no reflector of the inventory has its table; add the new reflectors with one edit, and remove the old ones with a second",
		ErrRefused, removed[0])
}

func isReflectorRemoval(change api.ConfigChange) bool {
	return strings.HasPrefix(change.Key, "reflectors[") && strings.HasSuffix(change.Key, "].address") && change.To == ""
}
