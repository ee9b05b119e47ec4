package config

import (
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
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

// ListRouteTargets returns the route targets that filter permits in a fabric with the AS number asn. A target of that AS
// includes the form that FRR derives, which names the same tenant segment.
func (filter *Filter) ListRouteTargets(asn uint32) []bgp.RouteTarget {
	targets := slices.Clone(filter.RouteTargets)
	for _, target := range filter.RouteTargets {
		community := bgp.ExtendedCommunity(target)
		if derived := bgp.RouteTarget(community.GetDerivedTarget()); uint32(community.Value()>>16) == asn && !slices.Contains(targets, derived) {
			targets = append(targets, derived)
		}
	}
	return targets
}

// GetRouteTargets returns the route targets that every filter of routerID or source permits, or nil if no filter applies.
// A speaker that has both the router ID and a source of one filter gets only that filter, so speakers can share a source.
func (reflector *Reflector) GetRouteTargets(routerID fabric.RouterID, source fabric.IPv4) (permitted []bgp.RouteTarget) {
	for _, filter := range reflector.Filters {
		targets := filter.ListRouteTargets(reflector.ASN)
		switch hasRouterID, hasSource := filter.RouterID == routerID, filter.hasSource(source); {
		case hasRouterID && hasSource:
			return targets
		case !hasRouterID && !hasSource:
		case permitted == nil:
			permitted = targets
		default:
			permitted = slices.DeleteFunc(permitted, func(target bgp.RouteTarget) bool { return !slices.Contains(targets, target) })
		}
	}
	return permitted
}
