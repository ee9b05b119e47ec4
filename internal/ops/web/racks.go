package web

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/operator"
)

// rackTable holds the attachments of every rack, merged over the partitions.
type rackTable struct {
	segments []api.EthernetSegmentInfo
	// isCurrent is false if segments is only the last known state. isReachable is then empty.
	isCurrent   bool
	isReachable map[fabric.RouterID]bool
}

func (table *rackTable) hasRack(id fabric.RackID) bool {
	_, isKnown := slices.BinarySearchFunc(table.segments, id, func(segment api.EthernetSegmentInfo, id fabric.RackID) int { return cmp.Compare(segment.Rack, id) })
	return isKnown
}

// selectRackSources returns one reflector per partition. Without any it returns one switch, since each
// holds every attachment: a serving one, or else the oldest, which is the most likely to have a table.
func (o *observation) selectRackSources() (sources []*operator.Node, isServing bool) {
	for _, side := range o.mesh.partitions {
		sources = append(sources, side.reflectors[0].Node)
	}
	if len(sources) > 0 {
		return sources, true
	}
	var oldest *observedNode
	for index := range o.nodes {
		switch member := &o.nodes[index]; {
		case member.status.Role != api.RoleSwitch:
		case member.status.IsServing:
			return []*operator.Node{member.Node}, true
		case oldest == nil || member.status.UptimeSeconds > oldest.status.UptimeSeconds:
			oldest, sources = member, []*operator.Node{member.Node}
		}
	}
	return sources, false
}

// listConfiguredLinks returns the links of an inventory as down, with a version below any record's. So a rack
// is shown even if its switches have never advertised it.
func (o *observation) listConfiguredLinks() (segments []api.EthernetSegmentInfo) {
	for _, member := range o.fabric.ListNodes(api.RoleSwitch) {
		for _, rack := range member.Racks {
			segments = append(segments, api.EthernetSegmentInfo{Rack: rack, Members: []api.MemberInfo{{Switch: member.RouterID, State: string(linkDown)}}})
		}
	}
	return segments
}

// queryRacks keeps the racks of previous unless every source answers and serves.
func (o *observation) queryRacks(ctx context.Context, previous []api.EthernetSegmentInfo) (rackTable, error) {
	sources, isServing := o.selectRackSources()
	answers, err := operator.AskNodes(ctx, o.fabric, sources, client.ListRacks())
	table := rackTable{isCurrent: isServing && err == nil, isReachable: map[fabric.RouterID]bool{}}
	segments := o.listConfiguredLinks()
	for _, answer := range answers {
		segments = append(segments, answer.Result...)
	}
	if !table.isCurrent {
		segments = append(segments, previous...)
	}
	table.segments = mergeSegments(segments)
	if table.isCurrent {
		for _, segment := range table.segments {
			for _, member := range segment.Members {
				table.isReachable[member.Switch] = table.isReachable[member.Switch] || member.IsReachable
			}
		}
	}
	if err != nil {
		err = fmt.Errorf("list the racks: %w", err)
	}
	return table, err
}

// mergeSegments returns each rack once, in order, with the latest record of each link. A switch is reachable if it is in any of segments.
func mergeSegments(segments []api.EthernetSegmentInfo) []api.EthernetSegmentInfo {
	byRack := map[fabric.RackID][]api.MemberInfo{}
	for _, segment := range segments {
		members := byRack[segment.Rack]
		for _, member := range segment.Members {
			index, isKnown := slices.BinarySearchFunc(members, member.Switch, func(held api.MemberInfo, id fabric.RouterID) int { return cmp.Compare(held.Switch, id) })
			if !isKnown {
				members = slices.Insert(members, index, member)
			}
			isReachable := members[index].IsReachable || member.IsReachable
			if member.Sequence > members[index].Sequence {
				members[index] = member
			}
			members[index].IsReachable = isReachable
		}
		byRack[segment.Rack] = members
	}
	merged := make([]api.EthernetSegmentInfo, 0, len(byRack))
	for _, rack := range slices.Sorted(maps.Keys(byRack)) {
		merged = append(merged, api.EthernetSegmentInfo{Rack: rack, Members: byRack[rack]})
	}
	return merged
}

// linkState is how well a link works.
type linkState string

const (
	linkUp      linkState = "up"
	linkStandby linkState = "standby"
	// linkCutOff is a working link of a switch that no reflector hears. Only a switch that answers can report it.
	linkCutOff linkState = "cut off"
	linkDown   linkState = "down"
)

// findMissingLinks returns the links that their switch does not have: those only in the inventory, and those that were removed.
// A status has no reason for such a link, as for one that is up. So a switch is asked unless a current attachment confirms its status.
func (o *observation) findMissingLinks(ctx context.Context) map[api.LinkID]bool {
	isMissing, unconfirmed := map[api.LinkID]bool{}, map[*operator.Node][]api.LinkID{}
	for _, segment := range o.racks.segments {
		for _, attachment := range segment.Members {
			owner, isAdvertisedDown := o.routers[attachment.Switch], attachment.State == string(linkDown)
			if owner == nil || !owner.hasAnswered() || o.getLinkState(segment.Rack, attachment) == linkDown {
				continue
			}
			if isAdvertisedDown || !o.isHeard(attachment.Switch) {
				link := api.LinkID{Rack: segment.Rack, Switch: attachment.Switch}
				// The attachment decides if the query fails.
				isMissing[link], unconfirmed[owner.Node] = isAdvertisedDown, append(unconfirmed[owner.Node], link)
			}
		}
	}
	targets := slices.Collect(maps.Keys(unconfirmed))
	for index, answer := range o.fabric.ListLinkIDs(ctx, targets) {
		if answer.Error == "" {
			for _, link := range unconfirmed[targets[index]] {
				isMissing[link] = !slices.Contains(answer.Result, link)
			}
		}
	}
	return isMissing
}

// getLinkState trusts the switch itself if it answers, and otherwise the attachment for as long as the switch is heard.
func (o *observation) getLinkState(rack fabric.RackID, attachment api.MemberInfo) linkState {
	owner := o.routers[attachment.Switch]
	switch {
	case owner == nil && attachment.IsReachable, owner != nil && !owner.hasAnswered() && o.isHeard(owner.RouterID):
		return linkState(attachment.State)
	case owner == nil || !owner.hasAnswered(), o.missingLinks[api.LinkID{Rack: rack, Switch: attachment.Switch}]:
		return linkDown
	}
	state := linkUp
	for _, reason := range owner.status.Reasons {
		switch {
		case reason.Rack == rack && reason.Kind == api.ReasonLinkDown:
			return linkDown
		case reason.Rack == rack, reason.Kind == api.ReasonDrained, reason.Kind == api.ReasonIsolated:
			state = linkStandby
		}
	}
	if o.racks.isCurrent && !o.isHeard(owner.RouterID) {
		return linkCutOff
	}
	return state
}
