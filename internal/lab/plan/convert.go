package plan

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// NewDirectory describes layout to the nodes' fault hooks.
func NewDirectory(layout *topology.Topology) *faults.Directory {
	nodes := make([]faults.Node, len(layout.Nodes))
	for index, node := range layout.Nodes {
		nodes[index] = faults.Node{Endpoint: node.Endpoint, Role: faults.Role(node.Role), Site: node.Site, Region: node.Region, RouterID: node.RouterID}
		if node.Role == scenario.RoleRack {
			nodes[index].Racks = node.Racks
		}
	}
	size := &layout.Scenario.Topology
	return faults.NewDirectory(nodes, faults.RoundTrips{Site: size.SiteRTT, Region: size.GetLongestRTT()})
}

// ConvertToCondition returns fault as the nodes' fault hooks apply it. It reports false for kill
// and pause, which are signals, for evacuate and burst, which are in Plan.Events, and for poison, which is a VM.
func (fault *Fault) ConvertToCondition(layout *topology.Topology) (faults.Fault, bool) {
	if fault.Action == scenario.ActionKill || fault.Action == scenario.ActionPause || fault.Action == scenario.ActionPoison || fault.Action.IsLoad() {
		return faults.Fault{}, false
	}
	condition := faults.Fault{
		Kind: faults.Kind(fault.Action), Nodes: listRouterIDs(layout, fault.Nodes), From: listRouterIDs(layout, fault.FromNodes),
		Direction: faults.Direction(fault.Direction), Plane: faults.Plane(fault.Plane), IsOneWay: fault.IsOneWay,
		Impairment: faults.Impairment{Delay: fault.Delay, Jitter: fault.Jitter, Loss: fault.Loss, Reorder: fault.Reorder},
		Offset:     fault.Offset,
	}
	if len(condition.From) > 0 && !slices.Contains(condition.Nodes, condition.From[0]) &&
		len(condition.Nodes)+len(condition.From) == len(layout.Reflectors)+len(layout.Switches) {
		// An empty list means the same, and every node parses this fault.
		condition.From = nil
	}
	if len(fault.Racks) > 0 && (fault.Action == scenario.ActionImpair || fault.Action == scenario.ActionClockSkew) {
		condition.Racks = fault.Racks
		return condition, true
	}
	for _, link := range fault.Links {
		condition.Links = append(condition.Links, faults.Link{Rack: link.Rack, Switch: layout.Nodes[link.Switch].RouterID})
	}
	return condition, true
}

// ConvertToRecord returns fault as the checker reads it, without the instants.
func (fault *Fault) ConvertToRecord(layout *topology.Topology) history.Fault {
	record := history.Fault{
		Action: string(fault.Action), Nodes: listRouterIDs(layout, fault.Nodes), Racks: fault.Racks,
		From: listRouterIDs(layout, fault.FromNodes), Plane: string(fault.Plane), IsOneWay: fault.IsOneWay,
		Direction: string(fault.Direction), Disk: string(fault.Disk),
		Delay: fault.Delay, Jitter: fault.Jitter, Loss: fault.Loss, Reorder: fault.Reorder,
	}
	for _, link := range fault.Links {
		record.Links = append(record.Links, history.Link{Rack: link.Rack, Switch: layout.Nodes[link.Switch].RouterID})
	}
	return record
}

func listRouterIDs(layout *topology.Topology, nodes []topology.NodeID) []fabric.RouterID {
	var routerIDs []fabric.RouterID
	for _, id := range nodes {
		routerIDs = append(routerIDs, layout.Nodes[id].RouterID)
	}
	return routerIDs
}
