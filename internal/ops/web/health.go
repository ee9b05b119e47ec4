package web

import (
	"fmt"
	"slices"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

type healthState string

const (
	stateUp       healthState = "up"
	stateDegraded healthState = "degraded"
	stateDown     healthState = "down"
)

type elementKind string

const (
	kindReflector   elementKind = "reflector"
	kindSwitch      elementKind = "switch"
	kindRack        elementKind = "rack"
	kindRackProcess elementKind = "rack_process"
	// kindUnknown is a socket that has never answered.
	kindUnknown elementKind = "unknown"
)

var kindsByRole = map[api.Role]elementKind{api.RoleReflector: kindReflector, api.RoleSwitch: kindSwitch, api.RoleRack: kindRackProcess, "": kindUnknown}

// element is a node or a rack.
type element struct {
	Kind elementKind `json:"kind"`
	// Index is the element's number in a scenario.
	Index    int             `json:"index"`
	Name     string          `json:"name"`
	RouterID fabric.RouterID `json:"router_id,omitzero"`
	// Site is nil if it is unknown.
	Site  *fabric.SiteID `json:"site,omitempty"`
	State healthState    `json:"state"`
	// Problem is why State is not stateUp. Elements with the same cause have the same text.
	Problem string `json:"problem,omitempty"`
	Detail  string `json:"detail"`
}

// linkCounts counts the links of a rack or a switch.
type linkCounts struct {
	total, up, down int
	// withDeadProcess is the part of down whose rack process is down. It is zero for a rack.
	withDeadProcess int
}

func (counts *linkCounts) addLink(state linkState) {
	counts.total++
	switch state {
	case linkUp:
		counts.up++
	case linkDown:
		counts.down++
	case linkStandby, linkCutOff:
	}
}

// isEveryLinkDown is false if dead rack processes explain that.
func (counts *linkCounts) isEveryLinkDown() bool {
	return counts.total > counts.withDeadProcess && counts.down == counts.total
}

const noUsableLinkProblem = "no usable link"

// describeRacks returns an element per rack, and the links of each switch.
func (o *observation) describeRacks() (racks []element, bySwitch map[fabric.RouterID]linkCounts) {
	bySwitch = map[fabric.RouterID]linkCounts{}
	for _, segment := range o.racks.segments {
		rack := element{Kind: kindRack, Index: int(segment.Rack) - 1, Name: formatRackName(segment.Rack), State: stateUp}
		var counts linkCounts
		var details, problems []string
		for _, attachment := range segment.Members {
			state, switchCounts := o.getLinkState(segment.Rack, attachment), bySwitch[attachment.Switch]
			counts.addLink(state)
			if switchCounts.addLink(state); state == linkDown && o.hasDeadProcess[segment.Rack] {
				switchCounts.withDeadProcess++
			}
			bySwitch[attachment.Switch] = switchCounts
			if owner := o.routers[attachment.Switch]; owner != nil {
				rack.Site = &owner.Site
			}
			name := o.getName(attachment.Switch)
			if details = append(details, fmt.Sprint(name, " ", state)); state != linkUp {
				problems = append(problems, fmt.Sprintf("the link to %s is %s", name, state))
			}
		}
		if rack.Detail = strings.Join(details, ", "); counts.isEveryLinkDown() {
			rack.State, rack.Problem = stateDown, noUsableLinkProblem
		} else if len(problems) > 0 {
			rack.State, rack.Problem = stateDegraded, strings.Join(problems, "; ")
		}
		racks = append(racks, rack)
	}
	return racks, bySwitch
}

func formatRackName(id fabric.RackID) string { return fmt.Sprint("rack ", id) }

// listElements returns the nodes, then the racks.
func (o *observation) listElements() []element {
	racks, linksBySwitch := o.describeRacks()
	elements, kindCounts := make([]element, 0, len(o.nodes)+len(racks)), map[elementKind]int{}
	for index := range o.nodes {
		member := &o.nodes[index]
		kind, links := kindsByRole[member.Role], linksBySwitch[member.RouterID]
		current := element{Kind: kind, Index: kindCounts[kind], Name: member.Name, RouterID: member.RouterID, Detail: o.describeNode(member, links)}
		if kindCounts[kind]++; member.RouterID != 0 || o.fabric.Inventory != nil {
			current.Site = &member.Site
		}
		current.State, current.Problem = o.assessNode(member, links)
		elements = append(elements, current)
	}
	return append(elements, racks...)
}

func (o *observation) describeNode(member *observedNode, links linkCounts) string {
	if !member.hasAnswered() {
		return strings.TrimPrefix(member.failure, member.Name+": ")
	}
	detail := fmt.Sprint(member.status.AddressCount, " addresses")
	if member.Role == api.RoleSwitch {
		detail += fmt.Sprintf(", %d of %d links up", links.up, links.total)
	}
	if len(member.status.Reasons) > 0 {
		detail += "; not settled: " + member.status.Reasons.Summarize(o.getName)
	}
	return detail
}

func (o *observation) isDown(member *observedNode) bool {
	return member != nil && !member.hasAnswered() && !o.isHeard(member.RouterID)
}

func (o *observation) assessNode(member *observedNode, links linkCounts) (state healthState, problem string) {
	switch {
	case o.isDown(member):
		return stateDown, "no answer"
	case !member.hasAnswered():
		return stateDegraded, "no answer from the admin API, but a reflector hears it"
	case member.Role == api.RoleSwitch && slices.Contains(member.status.Reasons, api.Reason{Kind: api.ReasonCatchingUp}):
		// Its links are down until it has a table.
		return stateDown, slices.DeleteFunc(slices.Clone(member.status.Reasons), func(reason api.Reason) bool {
			return reason.Kind != api.ReasonCatchingUp && reason.Kind != api.ReasonSourceAwaited
		}).Summarize(o.getName)
	case links.isEveryLinkDown() && member.status.IsServing:
		return stateDown, noUsableLinkProblem
	case links.isEveryLinkDown():
		return stateDown, "no reflector, and " + noUsableLinkProblem
	case member.Role == api.RoleSwitch && !member.status.IsServing:
		return stateDegraded, "no reflector: forwarding on its last state"
	}
	// Each fault is reported once: a dead node by its own element, and a rack process's links by its racks.
	reasons := slices.DeleteFunc(slices.Clone(member.lastingReasons), func(reason api.Reason) bool {
		isAboutLinks := reason.Kind == api.ReasonRackUnattached || reason.Kind == api.ReasonLinkDown || reason.Kind == api.ReasonLinkStandby
		isPeerDown := o.isDown(o.routers[reason.Peer]) || reason.Kind == api.ReasonLinkDown && o.hasDeadProcess[reason.Rack]
		return isPeerDown || member.Role == api.RoleRack && isAboutLinks && o.racks.hasRack(reason.Rack)
	})
	if len(reasons) > 0 {
		return stateDegraded, reasons.Summarize(o.getName)
	}
	return stateUp, ""
}
