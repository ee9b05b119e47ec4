package web

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/operator"
)

const (
	// sampledSwitchCount is the number of switches whose latencies the page plots.
	sampledSwitchCount = 32
	// overviewTimeout keeps the page current while a node is paused.
	overviewTimeout = 500 * time.Millisecond

	stateUp       = "up"
	stateDegraded = "degraded"
	stateDown     = "down"
)

// element is a reflector, a switch or a rack.
type element struct {
	Kind admin.Role `json:"kind"`
	// Index is the element's number in a scenario.
	Index  int           `json:"index"`
	Name   string        `json:"name"`
	Site   fabric.SiteID `json:"site"`
	State  string        `json:"state"`
	Detail string        `json:"detail"`
}

type latencies struct {
	Address    node.LatencyHistogram `json:"address_latency"`
	Withdrawal node.LatencyHistogram `json:"withdrawal_latency"`
}

// overview is the response of /api/overview.
type overview struct {
	latencies
	BoundsMillis       []int64               `json:"bounds_ms"`
	SampledSwitchCount int                   `json:"sampled_switches"`
	AddressCount       int                   `json:"addresses"`
	Elements           []element             `json:"elements"`
	Faults             []control.ActiveFault `json:"faults"`
	CanInject          bool                  `json:"can_inject"`
	Error              string                `json:"error,omitempty"`
}

// latencyTotals sums histograms without ever decreasing when a switch restarts or does not answer.
type latencyTotals struct {
	latencies
	previous map[string]latencies
}

func (totals *latencyTotals) addStatuses(answers []operator.Answer[admin.Status]) {
	if totals.previous == nil {
		totals.previous = map[string]latencies{}
	}
	for _, answer := range answers {
		var current latencies
		if answer.Result.Role == admin.RoleSwitch && json.Unmarshal(answer.Result.Detail, &current) == nil {
			previous := totals.previous[answer.Node]
			addIncrease(&totals.Address, previous.Address, current.Address)
			addIncrease(&totals.Withdrawal, previous.Withdrawal, current.Withdrawal)
			totals.previous[answer.Node] = current
		}
	}
}

func addIncrease(total *node.LatencyHistogram, previous, current node.LatencyHistogram) {
	for index, count := range current.Counts {
		if count < previous.Counts[index] {
			previous = node.LatencyHistogram{}
		}
	}
	for index, count := range current.Counts {
		total.Counts[index] += count - previous.Counts[index]
	}
	total.SumSeconds += max(current.SumSeconds-previous.SumSeconds, 0)
}

func getEthernetSegments(ctx context.Context, nodes *operator.Fabric) ([]node.EthernetSegmentInfo, error) {
	source, err := nodes.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	return operator.AskNode(ctx, nodes, source, admin.ListRacks())
}

// attachmentCounts counts the attachments of a rack or a switch.
type attachmentCounts struct{ total, up, usable int }

func (counts *attachmentCounts) addMember(member node.MemberInfo) {
	counts.total++
	if member.IsReachable && member.State != fabric.LinkDown.String() {
		counts.usable++
	}
	if member.IsReachable && member.State == fabric.LinkUp.String() {
		counts.up++
	}
}

func (counts *attachmentCounts) getState() string {
	switch {
	case counts.usable == 0:
		return stateDown
	case counts.up < counts.total:
		return stateDegraded
	}
	return stateUp
}

// buildOverview asks the reflectors and a fixed sample of switches. The state of every other switch
// and of every rack comes from one reflector's attachments.
func (server *Server) buildOverview(ctx context.Context) *overview {
	nodes := *server.nodes
	nodes.Timeout = min(nodes.Timeout, overviewTimeout)
	targets, switches := nodes.ListNodes(admin.RoleReflector), nodes.ListNodes(admin.RoleSwitch)
	reflectorCount := len(targets)
	result := &overview{CanInject: server.canInject, SampledSwitchCount: min(len(switches), sampledSwitchCount), Elements: []element{}}
	for index := range result.SampledSwitchCount {
		targets = append(targets, switches[index*len(switches)/result.SampledSwitchCount])
	}
	answers, _ := operator.AskNodes(ctx, &nodes, targets, (*admin.Client).GetStatus)
	server.sampledLatencies.addStatuses(answers)
	result.latencies = server.sampledLatencies.latencies
	for _, bound := range node.LatencyBounds {
		result.BoundsMillis = append(result.BoundsMillis, bound.Milliseconds())
	}
	for index, answer := range answers[:reflectorCount] {
		current := element{admin.RoleReflector, index, answer.Node, targets[index].Site, stateUp, fmt.Sprint("serving ", answer.Result.AddressCount, " addresses")}
		if answer.Error != "" {
			current.State, current.Detail = stateDown, "no answer"
		} else if !answer.Result.IsServing {
			current.State, current.Detail = stateDegraded, "catching up"
		}
		result.Elements, result.AddressCount = append(result.Elements, current), max(result.AddressCount, answer.Result.AddressCount)
	}
	segments, err := getEthernetSegments(ctx, server.nodes)
	if err != nil {
		result.Error = err.Error()
	}
	result.Elements = append(result.Elements, describeAttachments(switches, segments)...)
	if nodes.Lab != nil {
		ctx, cancel := context.WithTimeout(ctx, nodes.Timeout)
		defer cancel()
		if result.Faults, err = nodes.Lab.ListFaults(ctx); err != nil {
			result.Error = err.Error()
		}
	}
	return result
}

// describeAttachments returns an element per switch and per rack.
func describeAttachments(switches []*operator.Node, segments []node.EthernetSegmentInfo) (elements []element) {
	known, bySwitch := map[fabric.RouterID]*operator.Node{}, map[fabric.RouterID]*attachmentCounts{}
	for _, member := range switches {
		known[member.RouterID], bySwitch[member.RouterID] = member, &attachmentCounts{}
	}
	for _, segment := range segments {
		rack := element{Kind: admin.RoleRack, Index: int(segment.Rack) - 1, Name: fmt.Sprint("rack ID ", segment.Rack)}
		var counts attachmentCounts
		var texts []string
		for _, member := range segment.Members {
			name, state := member.Switch.String(), member.State
			if counts.addMember(member); known[member.Switch] != nil {
				name, rack.Site = known[member.Switch].Name, known[member.Switch].Site
				bySwitch[member.Switch].addMember(member)
			}
			if !member.IsReachable {
				state = "unreachable"
			}
			texts = append(texts, name+" "+state)
		}
		rack.State, rack.Detail = counts.getState(), strings.Join(texts, ", ")
		elements = append(elements, rack)
	}
	for index, member := range switches {
		counts := bySwitch[member.RouterID]
		elements = append(elements, element{
			admin.RoleSwitch, index, member.Name, member.Site, counts.getState(), fmt.Sprintf("%v, %d of %d links up", member.RouterID, counts.up, counts.total),
		})
	}
	return elements
}
