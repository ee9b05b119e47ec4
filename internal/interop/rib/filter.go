package rib

import (
	"slices"

	"bilvane.example/evpn/internal/codec/bgp"
)

// filter is an immutable set of route targets. Nil accepts every route.
type filter struct {
	targets  map[bgp.ExtendedCommunity]struct{}
	prefixes []bgp.Constraint
	// segmentTargets applies only to the result of bgp.ExtendedCommunities.FindSegmentTarget, and only if requested accepts the route.
	segmentTargets map[bgp.ExtendedCommunity]struct{}
	requested      *filter
}

// buildFilter intersects a peer's configured route targets with its RT constraint routes. Either is nil if it does not
// apply. The ES-Import targets that the peer advertises count as configured, because its designated forwarder election needs them.
func buildFilter(to *peer) *filter {
	configured, memberships := to.RouteTargets, to.memberships
	var requested *filter
	if _, hasDefault := memberships[bgp.Constraint{}]; memberships != nil && !hasDefault {
		requested = &filter{targets: make(map[bgp.ExtendedCommunity]struct{}, len(memberships))}
		for constraint := range memberships {
			if constraint.Length == bgp.FullConstraintLength {
				requested.targets[constraint.Target] = struct{}{}
			} else {
				requested.prefixes = append(requested.prefixes, constraint)
			}
		}
	}
	if configured == nil {
		return requested
	}
	result := &filter{targets: make(map[bgp.ExtendedCommunity]struct{}, len(configured)), segmentTargets: map[bgp.ExtendedCommunity]struct{}{}}
	for _, target := range configured {
		if requested == nil || requested.containsTarget(target) {
			result.targets[target] = struct{}{}
		}
	}
	for target := range to.source.segmentTargetCounts {
		result.segmentTargets[target], result.requested = struct{}{}, requested
	}
	return result
}

func (set *filter) containsTarget(target bgp.ExtendedCommunity) bool {
	_, isListed := set.targets[target]
	return isListed || slices.ContainsFunc(set.prefixes, func(prefix bgp.Constraint) bool { return prefix.Matches(target) })
}

func (set *filter) acceptsRoute(communities bgp.ExtendedCommunities) bool {
	if set == nil {
		return true
	}
	for index := range communities.Len() {
		if target := communities.At(index); target.IsRouteTarget() && set.containsTarget(target) {
			return true
		}
	}
	if len(set.segmentTargets) == 0 {
		return false
	}
	target, _ := communities.FindSegmentTarget()
	_, isListed := set.segmentTargets[target]
	return isListed && set.requested.acceptsRoute(communities)
}

// getCost returns the work of testing one message.
func (set *filter) getCost() int {
	if set == nil {
		return 0
	}
	return routeCost + len(set.prefixes) + set.requested.getCost()
}
