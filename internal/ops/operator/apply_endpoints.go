package operator

import (
	"context"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// A configuration has one endpoint for each router ID, so api.PhaseAdd replaces a changed one. If the peer still runs at
// the old endpoint, that removes a link or session before any wait for its replacement.

// checkEndpoints refuses such a change of every working link of a rack that stays, or of every session of a switch.
// links holds those of the nodes that differ.
func (rollout *Rollout) checkEndpoints(ctx context.Context, links []linkReport) error {
	if len(rollout.Skipped) == 0 {
		return nil
	}
	for _, difference := range rollout.Differences {
		var err error
		switch difference.target.Role {
		case api.RoleRack:
			err = rollout.checkLinkEndpoints(difference, links)
		case api.RoleSwitch:
			err = rollout.checkReflectorEndpoints(ctx, difference)
		case api.RoleReflector:
			err = rollout.checkClientEndpoints(difference)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isReaddressed reports whether difference changes the endpoint of id in the list at listKey to one that has not answered the survey.
func (rollout *Rollout) isReaddressed(difference *Difference, listKey string, id fabric.RouterID) bool {
	if rollout.survey.liveRouters[id] {
		return false
	}
	change := findChange(difference.Changes, fmt.Sprintf("%s[%v].address", listKey, id))
	return change.From != "" && change.To != ""
}

// requireKeptEndpoint fails if isReaddressed holds for each of workingPeers, unless there is none. dependent names what would be cut off.
func (rollout *Rollout) requireKeptEndpoint(difference *Difference, listKey string, workingPeers []fabric.RouterID, dependent string) error {
	var names []string
	for _, id := range workingPeers {
		if !rollout.isReaddressed(difference, listKey, id) {
			return nil
		}
		names = append(names, rollout.nodes.GetName(id))
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s would be cut off, because the inventory changes the listen endpoint in use by %s; change one node at a time, and start it at its new endpoint first",
		ErrRefused, dependent, JoinNames(names))
}

// checkLinkEndpoints takes the difference of a rack process.
func (rollout *Rollout) checkLinkEndpoints(difference *Difference, links []linkReport) error {
	workingSwitches := map[fabric.RackID][]fabric.RouterID{}
	for _, link := range links {
		if link.reporter == difference.target && link.isWorking {
			workingSwitches[link.Rack] = append(workingSwitches[link.Rack], link.Switch)
		}
	}
	for _, rack := range difference.target.Racks {
		if err := rollout.requireKeptEndpoint(difference, fmt.Sprintf("racks[%d].switches", rack), workingSwitches[rack], fmt.Sprint("rack ", rack)); err != nil {
			return err
		}
	}
	return nil
}

// checkClientEndpoints takes the difference of a reflector. It covers the racks whose process is skipped too.
func (rollout *Rollout) checkClientEndpoints(difference *Difference) error {
	for _, segment := range rollout.segments {
		var workingSwitches []fabric.RouterID
		for _, member := range segment.Members {
			if isWorking(member) {
				workingSwitches = append(workingSwitches, member.Switch)
			}
		}
		err := rollout.requireKeptEndpoint(difference, "switches", workingSwitches, fmt.Sprint("rack ", segment.Rack))
		if err != nil && len(rollout.nodes.ListRackProcesses(segment.Rack)) > 0 {
			return err
		}
	}
	return nil
}

// checkReflectorEndpoints takes the difference of a switch.
func (rollout *Rollout) checkReflectorEndpoints(ctx context.Context, difference *Difference) error {
	if !slices.ContainsFunc(difference.file.Reflectors, func(id fabric.RouterID) bool { return rollout.isReaddressed(difference, "reflectors", id) }) {
		return nil
	}
	peers, err := AskNode(ctx, rollout.nodes, difference.target, (*client.Client).GetPeers)
	if err != nil {
		return err
	}
	var connectedReflectors []fabric.RouterID
	for _, peer := range peers {
		if peer.IsConnected() {
			connectedReflectors = append(connectedReflectors, peer.RouterID)
		}
	}
	return rollout.requireKeptEndpoint(difference, "reflectors", connectedReflectors, difference.Node)
}
