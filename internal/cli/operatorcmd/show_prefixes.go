package operatorcmd

import (
	"context"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// routeTypePrefix is the route type of RFC 9136.
const routeTypePrefix = 5

// listPrefixRoutes returns the routes of the networks that match filter, as type 5 routes.
func listPrefixRoutes(ctx context.Context, nodeClient *client.Client, filter api.AddressFilter, network string) (entries []routeEntry, err error) {
	routes, err := api.ListRoutes.Call(ctx, nodeClient, api.RouteFilter{NetworkFilter: api.NetworkFilter{Network: network, VNI: filter.VNI, Limit: filter.Limit}, Rack: filter.Rack})
	for _, route := range routes {
		entry := routeEntry{Type: routeTypePrefix, Network: fmt.Sprintf("[5]:[0]:[%d]:[%v]", route.Prefix.Bits(), route.Prefix.Addr()), VNI: route.VNI, Route: &route}
		if route.Type == api.RouteExternal {
			entry.NextHops = []fabric.RouterID{route.VTEP}
		}
		entries = append(entries, entry)
	}
	return entries, err
}

// describeRoute returns where the packets of route go.
func describeRoute(route *api.Route) string {
	switch {
	case route.Type == api.RouteSubnet:
		return fmt.Sprint("subnet ", route.VNI)
	case route.Fault != "":
		return fmt.Sprintf("VM %v in rack %d, not in use: %s", route.MAC, route.Rack, route.Fault)
	case route.Type == api.RouteVM:
		return fmt.Sprintf("VM %v in rack %d", route.MAC, route.Rack)
	case route.GatewayIP.IsValid():
		return fmt.Sprint("host ", route.GatewayIP)
	}
	return fmt.Sprint("VTEP ", route.VTEP)
}
