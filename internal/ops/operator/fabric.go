// Package operator answers questions about a whole fabric, and changes it, through the admin APIs of
// as few nodes as possible.
package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/sys/pki"
)

// ErrNotFound is in the error of a lookup that ran and matched nothing.
var ErrNotFound = errors.New("not found")

// Node is one process of a fabric.
type Node struct {
	Name string `json:"name"`
	// Role is empty for a socket that did not answer OpenSockets.
	Role     api.Role        `json:"role"`
	RouterID fabric.RouterID `json:"router_id"`
	Site     fabric.SiteID   `json:"site"`
	Client   *client.Client  `json:"-"`
	// Host and Racks are known only from an inventory. Racks is as in deploy.Member.
	Host  fabric.IPv4     `json:"host,omitzero"`
	Racks []fabric.RackID `json:"racks,omitempty"`
	// listen is set only by openMember.
	listen fabric.Endpoint
	// socketPath is set only by OpenSockets.
	socketPath string
}

// Fabric is the set of nodes that the operator can reach. It is immutable.
type Fabric struct {
	Nodes []*Node
	// Lab is nil unless the nodes are those of a lab.
	Lab *control.Directory
	// Inventory and credentials are nil unless the nodes are those of an inventory.
	Inventory   *deploy.Inventory
	credentials *pki.Credentials
	// retiredLinks holds the links that a retirement has removed from Inventory.
	retiredLinks []api.LinkID
	Timeouts
}

// OpenLab returns the nodes of the running lab, without asking any.
func OpenLab(timeouts Timeouts) (*Fabric, error) {
	directory, err := control.OpenCurrent()
	if err != nil {
		return nil, err
	}
	roles := map[scenario.Role]api.Role{
		scenario.RoleReflector: api.RoleReflector, scenario.RoleSwitch: api.RoleSwitch, scenario.RoleRack: api.RoleRack,
	}
	opened := &Fabric{Lab: directory, Timeouts: timeouts}
	for _, member := range directory.Topology.Nodes {
		opened.Nodes = append(opened.Nodes, &Node{
			Name: member.Name, Role: roles[member.Role], RouterID: member.RouterID, Site: member.Site, Client: directory.NewClient(member.ID).Client,
		})
	}
	return opened, nil
}

// ListNodes returns the nodes that have one of roles.
func (f *Fabric) ListNodes(roles ...api.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(member *Node) bool { return !slices.Contains(roles, member.Role) })
}

// FindNode returns the node with the name, the socket path or the router ID in text.
func (f *Fabric) FindNode(text string) (*Node, error) {
	for _, member := range f.Nodes {
		if member.Name == text || member.socketPath == text && text != "" || member.RouterID != 0 && member.RouterID.String() == text {
			return member, nil
		}
	}
	return nil, fmt.Errorf("unknown node %q: expected a router ID or a name from 'evpn show status', such as %s", text, f.Nodes[0].Name)
}

// FindRouter returns the switch or reflector with id, or nil.
func (f *Fabric) FindRouter(id fabric.RouterID) *Node {
	if index := slices.IndexFunc(f.Nodes, func(member *Node) bool { return member.RouterID == id }); index >= 0 && id != 0 {
		return f.Nodes[index]
	}
	return nil
}

// GetName returns the name of router id, or id as text if it is not among the nodes.
func (f *Fabric) GetName(id fabric.RouterID) string {
	if member := f.FindRouter(id); member != nil {
		return member.Name
	}
	return id.String()
}

// ListRackSwitches returns the nodes that source knows as attached to any of racks, those
// of earlier racks first.
func (f *Fabric) ListRackSwitches(ctx context.Context, source *Node, racks ...fabric.RackID) ([]*Node, error) {
	segments, err := AskNode(ctx, f, source, client.ListRacks(racks...))
	indexes, unlisted := map[fabric.RackID]int{}, map[fabric.RouterID]*Node{}
	for index, segment := range segments {
		indexes[segment.Rack] = index
	}
	for _, member := range f.Nodes {
		unlisted[member.RouterID] = member
	}
	var switches []*Node
	for _, rack := range racks {
		if index, isKnown := indexes[rack]; isKnown {
			for _, member := range segments[index].Members {
				if found := unlisted[member.Switch]; found != nil {
					switches = append(switches, found)
					delete(unlisted, member.Switch)
				}
			}
		}
	}
	return switches, err
}
