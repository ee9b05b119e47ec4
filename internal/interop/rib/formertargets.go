package rib

import (
	"slices"

	"bilvane.example/evpn/internal/codec/bgp"
)

// A withdrawal discloses the RD, MAC and IP of its route. So a peer with Peer.RouteTargets gets one only if
// its filter accepts the route's current targets, or one that an earlier best path had.

// filterKey is a target by which a filter can accept a route.
type filterKey struct {
	target bgp.ExtendedCommunity
	// isSegmentTarget selects filter.segmentTargets instead of filter.targets.
	isSegmentTarget bool
}

func appendFilterKeys(keys []filterKey, communities bgp.ExtendedCommunities) []filterKey {
	for index := range communities.Len() {
		if target := communities.At(index); target.IsRouteTarget() {
			keys = append(keys, filterKey{target: target})
		}
	}
	if target, isFound := communities.FindSegmentTarget(); isFound {
		keys = append(keys, filterKey{target: target, isSegmentTarget: true})
	}
	return keys
}

func (set *filter) containsKey(key filterKey) bool {
	if key.isSegmentTarget {
		_, isListed := set.segmentTargets[key.target]
		return isListed
	}
	return set.containsTarget(key.target)
}

// isFilteredBy reports whether the peer has RouteTargets, and may hold a route because of key.
func (to *peer) isFilteredBy(key filterKey) bool {
	return to.RouteTargets != nil && to.isStarted && (to.filter.containsKey(key) || to.previousFilter.containsKey(key))
}

// recordFormerTargets follows the replacement of previous as the best path of the route id. It keeps only
// the keys that a filter uses, so a source that keeps changing targets cannot grow the list.
func (rib *RIB) recordFormerTargets(id routeID, previous pathID) {
	var retained []filterKey
	current := appendFilterKeys(nil, rib.getCommunities(rib.getPathAttributes(rib.routes.get(id).best)))
	for _, key := range appendFilterKeys(slices.Clip(rib.formerTargets[id]), rib.getCommunities(rib.getPathAttributes(previous))) {
		isUsed := rib.config.FilterTargets[key.target] || slices.ContainsFunc(rib.peers, func(to *peer) bool { return to.isFilteredBy(key) }) ||
			key.isSegmentTarget && slices.ContainsFunc(rib.sources, func(from *source) bool { return from.peer == nil && from.segmentTargetCounts[key.target] > 0 })
		if isUsed && !slices.Contains(current, key) && !slices.Contains(retained, key) {
			retained = append(retained, key)
		}
	}
	if delete(rib.formerTargets, id); retained != nil {
		rib.formerTargets[id] = retained
	}
}

// mayDisclose reports whether Peer.RouteTargets lets to be sent a withdrawal of routes.
func (rib *RIB) mayDisclose(to *peer, routes *span) bool {
	if to.RouteTargets == nil {
		return true
	}
	communities := rib.getCommunities(rib.attributeSets.get(routes.attributes))
	return to.filter.acceptsRoute(communities) || to.previousFilter.acceptsRoute(communities) || slices.ContainsFunc(routes.formerTargets, to.isFilteredBy)
}
