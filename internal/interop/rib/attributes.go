package rib

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"bilvane.example/evpn/internal/codec/bgp"
)

type attributesID uint32

// requirements is a set of abilities that a peer needs to be sent a route.
type requirements uint8

const (
	// requiresLongLived marks a route with LLGR_STALE (RFC 9494 section 4.3).
	requiresLongLived requirements = 1 << iota
	requiresExtendedMessage
	// neverAdvertised marks NO_ADVERTISE, or a route that fits in no message.
	neverAdvertised
)

// attributeSet holds what the routes of one received UPDATE share. It is not interned: the routes
// are reflected with the packing that their source chose.
type attributeSet struct {
	// block holds the next hop, then the attributes as they are reflected.
	block          blockID
	length         uint32
	referenceCount uint32
	source         sourceID
	// communitiesOffset and communitiesLength locate the extended communities in block.
	communitiesOffset uint32
	communitiesLength uint16
	nextHopLength     uint8
	requirements      requirements
	rank              rank
}

func convertToInt(value bool) int {
	if value {
		return 1
	}
	return 0
}

// addAttributes stores the attributes of update as they are reflected, with one reference.
func (rib *RIB) addAttributes(from *source, update *bgp.Update) attributesID {
	set := attributeSet{source: from.id, nextHopLength: uint8(len(update.NextHop)), rank: rank{
		localPreference: update.LocalPreference, med: update.MED, neighborAS: update.NeighborAS, origin: update.Origin,
		originator:   cmp.Or(update.OriginatorID, uint32(from.routerID)),
		asPathLength: uint16(update.ASPathLength), clusterListLength: uint16(len(update.ClusterList) / 4),
	}}
	set.rank.mobility, set.rank.isSticky = update.ExtendedCommunities.GetMobility()
	if bgp.ContainsUint32(update.Communities, bgp.CommunityStale) {
		set.requirements |= requiresLongLived
	}
	if bgp.ContainsUint32(update.Communities, bgp.CommunityNoAdvertise) {
		set.requirements |= neverAdvertised
	}
	list := rib.attributeList[:0]
	for _, attribute := range update.Attributes {
		switch {
		case attribute.Type == bgp.AttributeOriginatorID || attribute.Type == bgp.AttributeClusterList:
		case attribute.IsKnown():
			list = append(list, attribute)
		case attribute.Flags&bgp.FlagTransitive != 0:
			attribute.Flags |= bgp.FlagPartial
			list = append(list, attribute)
		}
	}
	if from.id != localSource {
		values := binary.BigEndian.AppendUint32(rib.valueBuffer[:0], set.rank.originator)
		values = append(binary.BigEndian.AppendUint32(values, uint32(rib.config.RouterID)), update.ClusterList...)
		list = append(list, bgp.NewAttribute(bgp.AttributeOriginatorID, values[:4]), bgp.NewAttribute(bgp.AttributeClusterList, values[4:]))
		rib.valueBuffer = values
	}
	return rib.storeAttributes(set, update.NextHop, list)
}

func (rib *RIB) storeAttributes(set attributeSet, nextHop []byte, list []bgp.Attribute) attributesID {
	slices.SortFunc(list, func(left, right bgp.Attribute) int { return int(left.Type) - int(right.Type) })
	encoded := rib.attributeBuffer[:0]
	encoded = append(encoded, nextHop...)
	for _, attribute := range list {
		if encoded = attribute.AppendTo(encoded); attribute.Type == bgp.AttributeExtendedCommunities {
			set.communitiesOffset, set.communitiesLength = uint32(len(encoded)-len(attribute.Value)), uint16(len(attribute.Value))
		}
	}
	rib.attributeList, rib.attributeBuffer = list, encoded
	set.block, set.length, set.referenceCount = rib.blocks.add(encoded), uint32(len(encoded)), 1
	rib.sources[set.source].countAttributeSet(rib.getCommunities(&set), 1)
	return rib.attributeSets.add(set)
}

// getRequirements adds to those of the path's attributes what follows from the size of its shortest UPDATE.
func (set *attributeSet) getRequirements(stored *path) requirements {
	switch length := bgp.ReachOverhead - 1 + int(set.length) + int(stored.nlriLength); {
	case length > bgp.MaxExtendedLength:
		return set.requirements | neverAdvertised
	case length > bgp.MaxLength:
		return set.requirements | requiresExtendedMessage
	}
	return set.requirements
}

// addStaleAttributes copies a set with LLGR_STALE added. It returns zero if the set has NO_LLGR.
func (rib *RIB) addStaleAttributes(id attributesID) attributesID {
	set := *rib.attributeSets.get(id)
	nextHop, encoded := rib.getEncoded(&set)
	list, communities := rib.attributeList[:0], rib.valueBuffer[:0]
	for len(encoded) > 0 {
		attribute, rest, isValid := bgp.SplitAttribute(encoded)
		if !isValid {
			return 0
		}
		if encoded = rest; attribute.Type == bgp.AttributeCommunities {
			communities = append(communities, attribute.Value...)
		} else {
			list = append(list, attribute)
		}
	}
	if bgp.ContainsUint32(communities, bgp.CommunityNoLongLived) {
		return 0
	}
	rib.valueBuffer = binary.BigEndian.AppendUint32(communities, bgp.CommunityStale)
	set.requirements |= requiresLongLived
	return rib.storeAttributes(set, nextHop, append(list, bgp.NewAttribute(bgp.AttributeCommunities, rib.valueBuffer)))
}

func (rib *RIB) releaseAttributes(id attributesID) {
	set := rib.attributeSets.get(id)
	if set.referenceCount--; set.referenceCount == 0 {
		rib.sources[set.source].countAttributeSet(rib.getCommunities(set), -1)
		rib.blocks.remove(set.block, int(set.length))
		rib.attributeSets.remove(id)
	}
}

func (rib *RIB) getBlock(set *attributeSet) []byte { return rib.blocks.get(set.block, int(set.length)) }

func (rib *RIB) getEncoded(set *attributeSet) (nextHop, attributes []byte) {
	block := rib.getBlock(set)
	return block[:set.nextHopLength], block[set.nextHopLength:]
}

func (rib *RIB) getCommunities(set *attributeSet) bgp.ExtendedCommunities {
	return rib.getBlock(set)[set.communitiesOffset:][:set.communitiesLength]
}

func (rib *RIB) hasSameAttributes(firstID, secondID attributesID) bool {
	first, second := rib.attributeSets.get(firstID), rib.attributeSets.get(secondID)
	return first.nextHopLength == second.nextHopLength && bytes.Equal(rib.getBlock(first), rib.getBlock(second))
}

// keepsReceivers reports whether every peer that may be sent the previous path may also be sent the next.
func (rib *RIB) keepsReceivers(previousID, nextID pathID) bool {
	previous, next := rib.getPathAttributes(previousID), rib.getPathAttributes(nextID)
	if previous.source != next.source || next.getRequirements(rib.paths.get(nextID))&^previous.getRequirements(rib.paths.get(previousID)) != 0 {
		return false
	}
	// The search is linear: route targets in a new order only cost a redundant withdrawal.
	previousList, nextList, nextIndex := rib.getCommunities(previous), rib.getCommunities(next), 0
	for index := range previousList.Len() {
		if target := previousList.At(index); target.IsRouteTarget() {
			for nextIndex < nextList.Len() && nextList.At(nextIndex) != target {
				nextIndex++
			}
			if nextIndex == nextList.Len() {
				return false
			}
		}
	}
	previousTarget, isSegmentRoute := previousList.FindSegmentTarget()
	nextTarget, _ := nextList.FindSegmentTarget()
	return !isSegmentRoute || nextTarget == previousTarget
}
