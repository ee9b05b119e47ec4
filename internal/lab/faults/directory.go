package faults

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Role is the kind of a process.
type Role string

// The roles.
const (
	Switch    Role = "switch"
	Reflector Role = "reflector"
	RackHost  Role = "rack"
)

// Node describes one process of a lab.
type Node struct {
	Endpoint fabric.Endpoint `json:"endpoint"`
	Role     Role            `json:"role"`
	// Site, Region and RouterID are set for a switch or a reflector.
	Site     fabric.SiteID   `json:"site,omitempty"`
	Region   int             `json:"region,omitempty"`
	RouterID fabric.RouterID `json:"router_id,omitempty"`
	// Racks is set for a RackHost.
	Racks []fabric.RackID `json:"racks,omitempty"`
}

// RoundTrips holds the emulated round trips between two sites of one region, and between two regions.
type RoundTrips struct {
	Site   time.Duration `json:"site_rtt"`
	Region time.Duration `json:"region_rtt,omitempty"`
}

// Directory is the part of the conditions that is constant during a run. It is immutable, so
// emulators may share one.
type Directory struct {
	roundTrips RoundTrips
	nodes      []Node
	byEndpoint map[fabric.Endpoint]*Node
}

// NewDirectory indexes nodes.
func NewDirectory(nodes []Node, roundTrips RoundTrips) *Directory {
	directory := &Directory{roundTrips: roundTrips, nodes: nodes, byEndpoint: make(map[fabric.Endpoint]*Node, len(nodes))}
	for index := range nodes {
		directory.byEndpoint[nodes[index].Endpoint] = &nodes[index]
	}
	return directory
}

// foreignNode stands for any process that is not part of the lab, such as a standard BGP speaker.
var foreignNode = &Node{}

func (directory *Directory) findNode(endpoint fabric.Endpoint) *Node {
	if found := directory.byEndpoint[endpoint]; found != nil {
		return found
	}
	return foreignNode
}

// getSiteDelay returns the one-way delay between two nodes. Rack links have none.
func (directory *Directory) getSiteDelay(first, second *Node) time.Duration {
	if !first.isRouter() || !second.isRouter() || first.Site == second.Site {
		return 0
	}
	if first.Region != second.Region {
		return directory.roundTrips.Region / 2
	}
	return directory.roundTrips.Site / 2
}

func (node *Node) isRouter() bool { return node.Role == Switch || node.Role == Reflector }

func (node *Node) isEndOf(link Link) bool {
	return node.Role == Switch && node.RouterID == link.Switch || slices.Contains(node.Racks, link.Rack)
}

// GetNodesToWake returns the nodes that get a callback when fault is added or removed. Every other
// node applies the change at its next input or output.
func (directory *Directory) GetNodesToWake(fault Fault) []fabric.Endpoint {
	var endpoints []fabric.Endpoint
	for index := range directory.nodes {
		member := &directory.nodes[index]
		if fault.Kind == LinkDown && slices.ContainsFunc(fault.Links, member.isEndOf) ||
			fault.Kind == Drain && member.Role == Switch && slices.Contains(fault.Nodes, member.RouterID) {
			endpoints = append(endpoints, member.Endpoint)
		}
	}
	return endpoints
}

// listAffectedIndexes returns the indexes of the nodes whose effects may depend on fault.
func (directory *Directory) listAffectedIndexes(fault *Fault) (indexes []int) {
	isFabricWide := fault.Kind == Partition && len(fault.From) == 0
	for index := range directory.nodes {
		member := &directory.nodes[index]
		isNamed := member.isRouter() && (isFabricWide || slices.Contains(fault.Nodes, member.RouterID) || slices.Contains(fault.From, member.RouterID))
		if isNamed || !member.isRouter() && len(fault.Racks) > 0 || slices.ContainsFunc(fault.Links, member.isEndOf) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
