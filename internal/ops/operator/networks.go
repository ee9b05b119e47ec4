package operator

import (
	"context"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// Membership is the network of a tenant segment.
type Membership struct {
	Network string           `json:"network"`
	Subnet  api.SubnetStatus `json:"subnet"`
}

func (membership *Membership) containsIP(ip fabric.IP) bool {
	return slices.ContainsFunc(membership.Subnet.Gateways, func(gateway netip.Prefix) bool { return gateway.Contains(ip.Addr()) })
}

// findMembership returns nil unless some network has the subnet vni.
func (f *Fabric) findMembership(ctx context.Context, source *Node, vni fabric.VNI) (*Membership, error) {
	networks, err := AskNode(ctx, f, source, client.Bind(api.ListNetworks, api.NetworkFilter{VNI: vni}))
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

// maxRoutingWitnesses is the number of switches that are asked whether they reach a rack that no reflector hears.
const maxRoutingWitnesses = 4

// listUsedRoutes returns the routes of source for filter, which has an IP. If one is in doubt, it returns those of a switch.
func (f *Fabric) listUsedRoutes(ctx context.Context, source *Node, filter api.RouteFilter) ([]api.Route, error) {
	query := client.Bind(api.ListRoutes, filter)
	routes, err := AskNode(ctx, f, source, query)
	if !slices.ContainsFunc(routes, func(route api.Route) bool { return route.IsUnheard }) {
		return routes, err
	}
	switches := f.ListNodes(api.RoleSwitch)
	answers, _ := AskNodes(ctx, f, switches[:min(len(switches), maxRoutingWitnesses)], query)
	index := slices.IndexFunc(answers, func(answer Answer[[]api.Route]) bool { return answer.Error == "" })
	if index < 0 {
		return routes, nil
	}
	// The first query has started the switch's search for a path.
	if err := sleepFor(ctx, maxHeldTime); err != nil {
		return nil, err
	}
	return AskNode(ctx, f, switches[index], query)
}

// findPrefixOwners returns the VMs to which ip is routed by prefixes of at least minBits, in any network or in that of vni.
func (f *Fabric) findPrefixOwners(ctx context.Context, source *Node, vni fabric.VNI, ip fabric.IP, minBits int) (owners []fabric.Address, _ error) {
	if !ip.Addr().IsGlobalUnicast() {
		return nil, nil
	}
	routes, err := f.listUsedRoutes(ctx, source, api.RouteFilter{NetworkFilter: api.NetworkFilter{VNI: vni, Limit: maxMatches + 1}, Type: api.RouteVM, IP: ip.Addr()})
	for _, route := range slices.DeleteFunc(routes, func(route api.Route) bool { return route.Prefix.Bits() < minBits }) {
		if info, err := AskNode(ctx, f, source, client.Bind(api.GetAddress, fabric.Key{VNI: route.VNI, MAC: route.MAC})); err != nil {
			return nil, err
		} else if info != nil && info.Location() == route.Rack {
			owners = append(owners, info.Address)
		}
	}
	return owners, err
}

// followRoutes takes the records that have the IP of filter, and adds the VMs to which their networks route that by another than
// the default route. Without a record it searches every network, by any route.
func (f *Fabric) followRoutes(
	ctx context.Context, source *Node, filter api.AddressFilter, records []fabric.Address,
) (followed []fabric.Address, isPrefixOwner map[fabric.Key]bool, err error) {
	isPrefixOwner = map[fabric.Key]bool{}
	addOwners := func(vni fabric.VNI, minBits int) (hasOwner bool, _ error) {
		owners, err := f.findPrefixOwners(ctx, source, vni, filter.IP, minBits)
		for _, owner := range owners {
			if !isPrefixOwner[owner.Key] {
				followed, isPrefixOwner[owner.Key] = append(followed, owner), true
			}
		}
		return len(owners) > 0, err
	}
	if len(records) == 0 {
		_, err = addOwners(filter.VNI, 0)
		return followed, isPrefixOwner, err
	}
	for _, record := range records[:min(len(records), maxMatches)] {
		membership, err := f.findMembership(ctx, source, record.VNI)
		isReplaced := false
		if membership != nil {
			isReplaced, err = addOwners(record.VNI, 1)
		}
		if isReplaced = isReplaced && !membership.containsIP(filter.IP); isReplaced && err == nil {
			isReplaced, err = f.isOnlyLearned(ctx, source, &record, filter.IP)
		}
		if err != nil {
			return nil, nil, err
		}
		if !isPrefixOwner[record.Key] && !isReplaced {
			followed = append(followed, record)
		}
	}
	return append(followed, records[min(len(records), maxMatches):]...), isPrefixOwner, nil
}

// isOnlyLearned reports whether record has ip by an undeclared binding. Linux makes one for a routed IP, by its ARP for the gateway.
func (f *Fabric) isOnlyLearned(ctx context.Context, source *Node, record *fabric.Address, ip fabric.IP) (bool, error) {
	bindings, err := AskNode(ctx, f, source, client.Bind(api.ListBindings, api.AddressFilter{VNI: record.VNI, IP: ip, Limit: 1}))
	return record.IP.ToIP() != ip && len(bindings) > 0 && bindings[0].Rank != fabric.RankDeclared, err
}

// Routing is the part of a Trace whose source sends to its gateway.
type Routing struct {
	Network       string    `json:"network"`
	DestinationIP fabric.IP `json:"destination_ip"`
	// Routes holds the routes in use. Of those to VMs it has only that of the flow, once the switches have selected it.
	Routes []api.Route `json:"routes"`
}

// findRouting returns nil unless origin is in a routed subnet, and the destination of flow is an IP outside it.
func (f *Fabric) findRouting(ctx context.Context, source *Node, flow *Flow, origin fabric.Address) (*Routing, error) {
	receiver, _ := ParseAddress(flow.Destination, origin.VNI)
	if !receiver.IP.Addr().IsGlobalUnicast() {
		return nil, nil
	}
	membership, err := f.findMembership(ctx, source, origin.VNI)
	if membership == nil || membership.containsIP(receiver.IP) {
		return nil, err
	}
	routes, err := f.listUsedRoutes(ctx, source, api.RouteFilter{NetworkFilter: api.NetworkFilter{VNI: origin.VNI}, IP: receiver.IP.Addr()})
	return &Routing{Network: membership.Network, DestinationIP: receiver.IP, Routes: routes}, err
}

// selectReceiver keeps only the routes to receiver, if there are any, and reports whether it is a VM with a prefix.
func (routing *Routing) selectReceiver(receiver fabric.Key) (hasPrefix bool) {
	isOther := func(route api.Route) bool {
		return route.Type != api.RouteVM || route.VNI != receiver.VNI || route.MAC != receiver.MAC
	}
	if selected := slices.DeleteFunc(slices.Clone(routing.Routes), isOther); len(selected) > 0 {
		routing.Routes = selected
	}
	return slices.ContainsFunc(routing.Routes, func(route api.Route) bool { return route.Type != api.RouteSubnet })
}
