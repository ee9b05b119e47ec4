package config

import (
	"net/netip"
	"slices"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
)

// Filter makes a reflector send a standard speaker only the routes with one of RouteTargets, and the type 4 routes of its Ethernet segments.
type Filter struct {
	RouterID fabric.RouterID `yaml:"router_id"`
	// Sources lists where the speaker connects from. Nil means RouterID. A speaker chooses its router ID, but not its source.
	Sources      []netip.Prefix    `yaml:"sources,omitempty"`
	RouteTargets []bgp.RouteTarget `yaml:"route_targets"`
}

func (filter *Filter) hasSource(source fabric.IPv4) bool {
	return filter.Sources == nil && source == fabric.IPv4(filter.RouterID) ||
		slices.ContainsFunc(filter.Sources, func(prefix netip.Prefix) bool { return prefix.Contains(source.Addr()) })
}

// GetRouteTargets returns the route targets that every filter of routerID or source permits, or nil if no filter applies.
// A speaker that has both the router ID and a source of one filter gets only that filter, so speakers can share a source.
func (reflector *Reflector) GetRouteTargets(routerID fabric.RouterID, source fabric.IPv4) (permitted []bgp.RouteTarget) {
	for _, filter := range reflector.Filters {
		switch hasRouterID, hasSource := filter.RouterID == routerID, filter.hasSource(source); {
		case hasRouterID && hasSource:
			return filter.RouteTargets
		case !hasRouterID && !hasSource:
		case permitted == nil:
			permitted = slices.Clone(filter.RouteTargets)
		default:
			permitted = slices.DeleteFunc(permitted, func(target bgp.RouteTarget) bool { return !slices.Contains(filter.RouteTargets, target) })
		}
	}
	return permitted
}
