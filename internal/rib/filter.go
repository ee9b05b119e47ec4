package rib

import (
	"slices"

	"bilvane.example/evpn/internal/bgp"
)

// filter is an immutable set of route targets. Nil accepts every route.
type filter struct {
	targets  map[bgp.ExtendedCommunity]struct{}
	prefixes []bgp.Constraint
}

// buildFilter intersects a peer's configured route targets with its RT constraint routes.
// Either is nil if it does not apply.
func buildFilter(configured []bgp.ExtendedCommunity, memberships map[bgp.Constraint]struct{}) *filter {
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
	result := &filter{targets: make(map[bgp.ExtendedCommunity]struct{}, len(configured))}
	for _, target := range configured {
		if requested == nil || requested.containsTarget(target) {
			result.targets[target] = struct{}{}
		}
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
	return false
}

// getCost returns the work of testing one message.
func (set *filter) getCost() int {
	if set == nil {
		return 0
	}
	return routeCost + len(set.prefixes)
}
