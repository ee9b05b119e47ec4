package web

import (
	"context"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/operator"
)

// Source is where a fabric's nodes are listed: a lab, sockets or an inventory.
type Source struct {
	// ReadRevision is cheap, and its result changes whenever that of Open may have.
	ReadRevision func() string
	// Open may return nodes together with an error, if none of them answers.
	Open func() (*operator.Fabric, error)
}

// Members follows the nodes of a Source.
type Members struct {
	source   Source
	revision string
	// listed is the last result of source.Open, and openError is nil unless a later call has failed.
	listed    *operator.Fabric
	openError error
	// known holds the nodes of the previous observation, with the identities that they have reported.
	known []*operator.Node
}

// OpenMembers fails if source lists no node. The nodes need not answer.
func OpenMembers(source Source) (*Members, error) {
	members := &Members{source: source}
	if members.reopenSource(); members.listed == nil {
		return nil, members.openError
	}
	return members, nil
}

func (members *Members) reopenSource() {
	revision := members.source.ReadRevision()
	if members.listed != nil && members.openError == nil && revision == members.revision {
		return
	}
	opened, err := members.source.Open()
	if members.openError = err; opened != nil {
		members.listed, members.revision, members.openError = opened, revision, nil
		for _, member := range opened.Nodes {
			member.Client.KeepConnections()
		}
	}
}

// listNodes returns copies of the listed nodes, followed by the known ones that the source no longer lists.
func (members *Members) listNodes() *operator.Fabric {
	members.reopenSource()
	nodes, unlisted := *members.listed, map[string]*operator.Node{}
	nodes.Nodes = nil
	for _, member := range members.known {
		unlisted[member.Name] = member
	}
	for _, member := range members.listed.Nodes {
		current := *member
		if known := unlisted[member.Name]; known != nil && current.Role == "" {
			current.Role, current.RouterID, current.Site, current.Racks = known.Role, known.RouterID, known.Site, known.Racks
		}
		delete(unlisted, member.Name)
		nodes.Nodes = append(nodes.Nodes, &current)
	}
	for _, member := range members.known {
		if unlisted[member.Name] != nil {
			nodes.Nodes = append(nodes.Nodes, new(*member))
		}
	}
	return &nodes
}

// queryHostedRacks sets Racks of each rack process in nodes that answers, unless an inventory has.
func queryHostedRacks(ctx context.Context, nodes *operator.Fabric) {
	if nodes.Inventory != nil {
		return
	}
	hosts := nodes.ListNodes(api.RoleRack, "")
	answers, _ := operator.AskNodes(ctx, nodes, hosts, (*client.Client).GetLinks)
	for index, answer := range answers {
		if answer.Error == "" {
			var racks []fabric.RackID
			for _, link := range answer.Result {
				racks = append(racks, link.Rack)
			}
			hosts[index].Racks = slices.Compact(racks)
		}
	}
}

// applyAnswers takes the result of listNodes and each node's status, and returns the nodes to report. A node
// that stops removes its socket, so an unlisted one stays for as long as another misses it.
func (members *Members) applyAnswers(nodes *operator.Fabric, answers []operator.Answer[api.Status]) (observed []observedNode) {
	isMissed, isListed := map[fabric.RouterID]bool{}, map[fabric.RouterID]bool{}
	// isRackMissed has the racks that a switch misses, and isHosted those of the listed rack processes.
	isRackMissed, isHosted := map[fabric.RackID]bool{}, map[fabric.RackID]bool{}
	listedCount := len(members.listed.Nodes)
	for index, answer := range answers {
		member, status := nodes.Nodes[index], &answer.Result
		if answer.Error == "" && nodes.Inventory == nil {
			member.Role, member.RouterID, member.Site = status.Role, status.RouterID, status.Site
		}
		for _, reason := range status.Reasons {
			isMissed[reason.Peer] = reason.Peer != 0
			if status.Role == api.RoleSwitch && reason.Kind == api.ReasonLinkDown {
				isRackMissed[reason.Rack] = true
			}
		}
		if index < listedCount {
			isListed[member.RouterID], members.listed.Nodes[index] = true, member
			for _, rack := range member.Racks {
				isHosted[rack] = isHosted[rack] || member.Role == api.RoleRack
			}
		}
	}
	members.known = nil
	for index, member := range nodes.Nodes {
		hasMissedRack := member.Role == api.RoleRack && slices.ContainsFunc(member.Racks, func(rack fabric.RackID) bool { return isRackMissed[rack] && !isHosted[rack] })
		if index < listedCount || isMissed[member.RouterID] && !isListed[member.RouterID] || hasMissedRack {
			members.known = append(members.known, member)
			observed = append(observed, observedNode{Node: member, status: answers[index].Result, failure: answers[index].Error})
		}
	}
	nodes.Nodes = members.known
	return observed
}
