package operator

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// askAboutNetworks is AskNode for a query that a node of 0.3 lacks. That has no networks.
func askAboutNetworks[Result any](ctx context.Context, f *Fabric, source *Node, query Query[Result]) (Result, error) {
	result, err := AskNode(ctx, f, source, query)
	if errors.Is(err, client.ErrUnsupported) {
		err = nil
	}
	return result, err
}

// Membership is the network of a tenant segment.
type Membership struct {
	Network string           `json:"network"`
	Subnet  api.SubnetStatus `json:"subnet"`
}

// findMembership returns nil unless some network has the subnet vni.
func (f *Fabric) findMembership(ctx context.Context, source *Node, vni fabric.VNI) (*Membership, error) {
	networks, err := askAboutNetworks(ctx, f, source, client.Bind(api.ListNetworks, api.NetworkFilter{VNI: vni}))
	for _, network := range networks {
		if index := slices.IndexFunc(network.Subnets, func(subnet api.SubnetStatus) bool { return subnet.VNI == vni }); index >= 0 {
			return &Membership{network.Name, network.Subnets[index]}, nil
		}
	}
	return nil, err
}

// addMembership adds the network and the prefixes of its VM to location.
func (f *Fabric) addMembership(ctx context.Context, source *Node, location *Location) (err error) {
	if location.Membership, err = f.findMembership(ctx, source, location.VNI); location.Membership == nil {
		return err
	}
	routes, err := AskNode(ctx, f, source, client.Bind(api.ListRoutes, api.RouteFilter{NetworkFilter: api.NetworkFilter{VNI: location.VNI}, Type: api.RouteVM, MAC: location.MAC}))
	for _, route := range routes {
		if route.VNI == location.VNI && route.Rack == location.Location() {
			location.Prefixes = append(location.Prefixes, route.Prefix)
		}
	}
	return err
}

// findPrefixOwners returns the VMs that have declared the longest prefix of filter.IP, in any network or in that of filter.VNI.
func (f *Fabric) findPrefixOwners(ctx context.Context, source *Node, filter api.AddressFilter) (owners []fabric.Address) {
	if filter.IP == (fabric.IP{}) {
		return nil
	}
	routes, _ := AskNode(ctx, f, source, client.Bind(api.ListRoutes, api.RouteFilter{NetworkFilter: api.NetworkFilter{VNI: filter.VNI}, Type: api.RouteVM, IP: filter.IP.Addr()}))
	for _, route := range routes[:min(len(routes), maxMatches+1)] {
		if info, _ := AskNode(ctx, f, source, client.Bind(api.GetAddress, fabric.Key{VNI: route.VNI, MAC: route.MAC})); info != nil && info.Location() == route.Rack {
			owners = append(owners, info.Address)
		}
	}
	return owners
}

// Routing is the part of a Trace whose source sends to its gateway.
type Routing struct {
	Network       string    `json:"network"`
	DestinationIP fabric.IP `json:"destination_ip"`
	// Routes holds the longest match, as a reflector has it.
	Routes []api.Route `json:"routes"`
}

// findRouting returns nil unless origin is in a routed subnet, and the destination of flow is an IP outside it.
func (f *Fabric) findRouting(ctx context.Context, source *Node, flow *Flow, origin fabric.Address) (*Routing, error) {
	receiver, _ := ParseAddress(flow.Destination, origin.VNI)
	if !receiver.IP.Addr().IsGlobalUnicast() {
		return nil, nil
	}
	membership, err := f.findMembership(ctx, source, origin.VNI)
	if membership == nil || slices.ContainsFunc(membership.Subnet.Gateways, func(gateway netip.Prefix) bool { return gateway.Contains(receiver.IP.Addr()) }) {
		return nil, err
	}
	routes, err := AskNode(ctx, f, source, client.Bind(api.ListRoutes, api.RouteFilter{NetworkFilter: api.NetworkFilter{VNI: origin.VNI}, IP: receiver.IP.Addr()}))
	return &Routing{Network: membership.Network, DestinationIP: receiver.IP, Routes: routes}, err
}

// findReceiver returns the VM in rack that the routes lead to, or the zero value.
func (f *Fabric) findReceiver(ctx context.Context, source *Node, routing *Routing, rack fabric.RackID) (receiver fabric.Key) {
	for _, route := range routing.Routes {
		switch {
		case route.Type == api.RouteSubnet:
			record, _ := f.findLiveRecord(ctx, source, routing.DestinationIP.String(), route.VNI)
			return record.Key
		case route.Rack == rack && receiver.MAC != 0:
			// The trace does not tell which of the rack's VMs gets the flow.
			return fabric.Key{}
		case route.Rack == rack:
			receiver = fabric.Key{VNI: route.VNI, MAC: route.MAC}
		}
	}
	return receiver
}
