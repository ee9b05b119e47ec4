package rib

import "cmp"

// rank holds the inputs of route selection.
type rank struct {
	mobility, localPreference, med, neighborAS, originator uint32
	asPathLength, clusterListLength                        uint16
	origin                                                 uint8
	isSticky                                               bool
}

// comparePreference is negative if first is the better path by the steps before the MED: RFC 9494 section 4.4,
// MAC mobility (RFC 7432 section 15), which orders only the locations of a host, then RFC 4271 section 9.1.2.
func comparePreference(first, second *attributeSet, isHostRoute bool) int {
	left, right := &first.rank, &second.rank
	mobilityOrder := 0
	if isHostRoute {
		mobilityOrder = cmp.Or(convertToInt(right.isSticky)-convertToInt(left.isSticky), cmp.Compare(right.mobility, left.mobility))
	}
	return cmp.Or(
		cmp.Compare(first.requirements&requiresLongLived, second.requirements&requiresLongLived),
		mobilityOrder,
		cmp.Compare(right.localPreference, left.localPreference),
		cmp.Compare(left.asPathLength, right.asPathLength),
		cmp.Compare(left.origin, right.origin),
	)
}

// computePreference packs the steps of comparePreference, and then the MED, whatever the neighboring AS. With usesMobility
// that number takes the place of LOCAL_PREF. Higher values than fit a field count as equal.
func (set *attributeSet) computePreference(usesMobility bool) uint64 {
	const maxLength, maxMED = 1<<6 - 1, 1<<22 - 1
	first := set.rank.localPreference
	if usesMobility {
		first = set.rank.mobility
	}
	return uint64(convertToInt(set.requirements&requiresLongLived == 0))<<62 | uint64(first)<<30 | uint64(maxLength-min(set.rank.asPathLength, maxLength))<<24 |
		uint64(3-set.rank.origin&3)<<22 | uint64(maxMED-min(set.rank.med, maxMED))
}

// compareIdentity is negative if first is the better path by the steps after the MED (RFC 4456 section 9).
func (rib *RIB) compareIdentity(first, second *attributeSet) int {
	left, right := rib.sources[first.source], rib.sources[second.source]
	return cmp.Or(
		cmp.Compare(first.rank.originator, second.rank.originator),
		cmp.Compare(first.rank.clusterListLength, second.rank.clusterListLength),
		cmp.Compare(left.address, right.address),
		cmp.Compare(left.routerID, right.routerID),
	)
}

// selectBest returns the best path of the list that starts at first. MEDs are comparable only within one
// neighboring AS, so no pairwise comparison is transitive. Instead each AS keeps its best candidate, and the
// later steps choose among those (RFC 4271 section 9.1.2.2).
func (rib *RIB) selectBest(first pathID) pathID {
	if rib.paths.get(first).next == 0 {
		return first
	}
	preferred, byNeighborAS := rib.getPathAttributes(first), rib.candidates
	clear(byNeighborAS)
	isHostRoute := rib.getNLRI(rib.paths.get(first)).IsHostRoute()
	for id := first; id != 0; id = rib.paths.get(id).next {
		set := rib.getPathAttributes(id)
		switch order := comparePreference(set, preferred, isHostRoute); {
		case order > 0:
			continue
		case order < 0:
			preferred = set
			clear(byNeighborAS)
		}
		if rivalID := byNeighborAS[set.rank.neighborAS]; rivalID != 0 {
			if rival := rib.getPathAttributes(rivalID); cmp.Or(cmp.Compare(set.rank.med, rival.rank.med), rib.compareIdentity(set, rival)) > 0 {
				continue
			}
		}
		byNeighborAS[set.rank.neighborAS] = id
	}
	var best pathID
	// The order is total, so that of the iteration has no effect.
	for _, id := range byNeighborAS {
		if best == 0 || rib.compareIdentity(rib.getPathAttributes(id), rib.getPathAttributes(best)) < 0 {
			best = id
		}
	}
	return best
}
