package api

import (
	"net/netip"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// NetworkChangeTimeout is how long a reflector waits for a change to become durable. The change may still take effect afterwards.
const NetworkChangeTimeout = 20 * time.Second

// Network is one tenant's IP VRF: the subnets between which the fabric routes.
type Network struct {
	// ID is 10 hexadecimal digits. It is random, and never reused.
	ID   string `json:"id"`
	Name string `json:"name"`
	// VNI is the L3 VNI, in which standard speakers exchange routed packets with the fabric.
	VNI     fabric.VNI     `json:"vni"`
	Subnets []SubnetStatus `json:"subnets"`
	// Conflict is why the L3 VNI is not used, or empty.
	Conflict string `json:"conflict,omitempty"`
}

// Subnet makes a tenant segment part of a network.
type Subnet struct {
	VNI fabric.VNI `json:"vni"`
	// Gateways holds the anycast addresses, each with the length of its prefix, such as 10.0.1.1/24.
	Gateways []netip.Prefix `json:"gateways"`
	// HasDHCP makes the rack processes lease each port its declared IPs, and send router advertisements.
	HasDHCP bool         `json:"dhcp,omitempty"`
	DNS     []netip.Addr `json:"dns,omitempty"`
}

// SubnetStatus is a Subnet in a node's table.
type SubnetStatus struct {
	Subnet
	// Conflict is why the subnet is not routed, or empty.
	Conflict string `json:"conflict,omitempty"`
}

// CreateNetworkRequest defines a network without subnets.
type CreateNetworkRequest struct {
	Name string     `json:"name"`
	VNI  fabric.VNI `json:"vni"`
	// IsForced is as in AddSubnetRequest.
	IsForced bool `json:"force,omitempty"`
}

// NetworkName selects a network for a change.
type NetworkName struct {
	// Network is a name or an ID.
	Network string `json:"network"`
	// IsForced lets a removal succeed although an unreachable node lacks it, and may still route the VNIs in the network.
	IsForced bool `json:"force,omitempty"`
}

// AddSubnetRequest adds a subnet to a network, or replaces its settings there.
type AddSubnetRequest struct {
	NetworkName
	Subnet
	// IsForced accepts a VNI that was another network's, although an unreachable node may still route it there.
	IsForced bool `json:"force,omitempty"`
}

// RemoveSubnetRequest ends the routing of a tenant segment. Its VMs stay.
type RemoveSubnetRequest struct {
	NetworkName
	VNI fabric.VNI `json:"vni"`
}

// NetworkFilter selects the networks that match each field that is set.
type NetworkFilter struct {
	// Network is a name or an ID.
	Network string `json:"network,omitempty"`
	// VNI is the L3 VNI, or that of a subnet.
	VNI fabric.VNI `json:"vni,omitempty"`
	// HasConflict selects the networks with an L3 VNI or a subnet that a conflict keeps from being routed.
	HasConflict bool `json:"conflict,omitempty"`
	// Limit bounds the length of the result, unless it is zero.
	Limit int `json:"limit,omitempty"`
}

// RouteFilter selects routes.
type RouteFilter struct {
	NetworkFilter
	// IP selects the routes of each network that its packets take: those without a Fault of the longest prefix that has any.
	IP netip.Addr `json:"ip,omitzero"`
	// Type, MAC and Rack select those fields of Route.
	Type RouteType     `json:"type,omitempty"`
	MAC  fabric.MAC    `json:"mac,omitzero"`
	Rack fabric.RackID `json:"rack,omitzero"`
}

// RouteType tells where the packets of a Route go.
type RouteType string

const (
	// RouteSubnet delivers to the owner of the destination IP in a tenant segment.
	RouteSubnet RouteType = "subnet"
	// RouteVM delivers to the VM that has declared the prefix.
	RouteVM RouteType = "vm"
	// RouteExternal delivers to a standard speaker.
	RouteExternal RouteType = "external"
)

// Route is one next hop of a prefix of a network.
type Route struct {
	Network string       `json:"network"`
	Prefix  netip.Prefix `json:"prefix"`
	Type    RouteType    `json:"type"`
	// VNI is a tenant segment, or for RouteExternal the L3 VNI.
	VNI fabric.VNI `json:"vni"`
	// MAC is that of the VM, or the Router's MAC of VTEP.
	MAC fabric.MAC `json:"mac,omitzero"`
	// Rack has declared the prefix. The route is used while the VM is there.
	Rack fabric.RackID   `json:"rack,omitzero"`
	VTEP fabric.RouterID `json:"vtep,omitzero"`
	// GatewayIP is the host that gets the packets instead of VTEP.
	GatewayIP netip.Addr `json:"gateway_ip,omitzero"`
	// Fault is why the switches prefer any other route to this RouteVM.
	Fault RouteFault `json:"fault,omitempty"`
	// IsUnheard means that no reflector hears a switch of Rack. Only a switch can tell whether that is dead, or only cut off.
	IsUnheard bool `json:"unheard,omitempty"`
}

// RouteFault is why a route is not in use.
type RouteFault string

const (
	// RouteVMAbsent means that the VM's address is not in the rack that has declared the prefix.
	RouteVMAbsent RouteFault = "vm_absent"
	// RouteRackUnreachable means that there is no path to the VM's rack. The route is the last resort.
	RouteRackUnreachable RouteFault = "rack_unreachable"
)

// The operations on networks. A reflector takes the changes. Each returns once it is durable, and can be repeated.
const (
	// CreateNetwork is refused if the name or the VNI is in use by another definition.
	CreateNetwork Operation[CreateNetworkRequest, Network] = "/v1/networks/create"
	// DeleteNetwork also removes the subnets of the network. It waits for every node, as RemoveSubnet does.
	DeleteNetwork Operation[NetworkName, Empty] = "/v1/networks/delete"
	// AddSubnet is refused if the VNI is in use, or a gateway overlaps another subnet of the network.
	AddSubnet Operation[AddSubnetRequest, Network] = "/v1/networks/add-subnet"
	// RemoveSubnet succeeds if the network does not have the subnet. It takes effect at once, but fails with CodeConflict
	// while an unreachable switch or reflector lacks the removal.
	RemoveSubnet Operation[RemoveSubnetRequest, Network] = "/v1/networks/remove-subnet"
	// ListNetworks returns the networks in the table of a switch or reflector, by name.
	ListNetworks Operation[NetworkFilter, []Network] = "/v1/networks"
	// ListRoutes returns the routes in the table of a switch or reflector, by network and prefix.
	ListRoutes Operation[RouteFilter, []Route] = "/v1/routes"
)
