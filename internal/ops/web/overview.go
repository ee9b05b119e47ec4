package web

import (
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/control"
)

// overview is the response of /api/overview.
type overview struct {
	latencies
	BoundsMillis []int64 `json:"bounds_ms"`
	// AgeMillis is the time since the first query behind the response.
	AgeMillis int64 `json:"age_ms"`
	// SampledSwitchCount counts the switches that answered.
	SampledSwitchCount int       `json:"sampled_switches"`
	AddressCount       int       `json:"addresses"`
	Elements           []element `json:"elements"`
	// Routing holds the highest counts of any reflector.
	Routing vrf.Status `json:"routing"`
	// Unanswered names the nodes that did not answer.
	Unanswered []string `json:"unanswered"`
	// Partitions has one entry in a connected fabric, and none if no reflector answers and serves.
	Partitions []partitionSummary    `json:"partitions"`
	Faults     []control.ActiveFault `json:"faults"`
	CanInject  bool                  `json:"can_inject"`
	Error      string                `json:"error,omitempty"`
}

type partitionSummary struct {
	Sites       []int    `json:"sites"`
	Reflectors  []string `json:"reflectors"`
	SwitchCount int      `json:"switches"`
}

func (o *observation) buildOverview(canInject bool) *overview {
	result := &overview{latencies: o.latencies, Elements: o.listElements(), Unanswered: []string{}, Partitions: []partitionSummary{}, CanInject: canInject}
	for _, bound := range node.LatencyBounds {
		result.BoundsMillis = append(result.BoundsMillis, bound.Milliseconds())
	}
	for _, member := range o.nodes {
		if !member.hasAnswered() {
			result.Unanswered = append(result.Unanswered, member.Name)
		} else if member.Role == api.RoleSwitch {
			result.SampledSwitchCount++
		}
		if member.Role == api.RoleReflector {
			result.addRouting(member.status.Detail)
		}
		if member.Role != api.RoleRack {
			result.AddressCount = max(result.AddressCount, member.status.AddressCount)
		}
	}
	for _, side := range o.mesh.partitions {
		summary := partitionSummary{SwitchCount: len(side.switches)}
		for _, member := range side.reflectors {
			summary.Sites, summary.Reflectors = append(summary.Sites, int(member.Site)), append(summary.Reflectors, member.Name)
		}
		summary.Sites = slices.Compact(slices.Sorted(slices.Values(summary.Sites)))
		result.Partitions = append(result.Partitions, summary)
	}
	for _, fault := range o.faults {
		fault.Description = renameScenarioRacks(fault.Description)
		result.Faults = append(result.Faults, fault)
	}
	if err := errors.Join(o.errors...); err != nil {
		result.Error = err.Error()
	}
	result.AgeMillis = time.Since(o.startedAt).Milliseconds()
	return result
}

func (result *overview) addRouting(statusDetail json.RawMessage) {
	var detail struct{ Routing vrf.Status }
	if json.Unmarshal(statusDetail, &detail) != nil {
		return
	}
	total, own := &result.Routing, detail.Routing
	total.Networks, total.Prefixes = max(total.Networks, own.Networks), max(total.Prefixes, own.Prefixes)
	total.ExternalRoutes, total.ConflictCount = max(total.ExternalRoutes, own.ExternalRoutes), max(total.ConflictCount, own.ConflictCount)
}

// renameScenarioRacks replaces each rack-R of a lab's fault description, which counts from 0, by the rack's name on the page.
func renameScenarioRacks(description string) string {
	const prefix = "rack-"
	return regexp.MustCompile(prefix+`\d+`).ReplaceAllStringFunc(description, func(name string) string {
		index, _ := strconv.Atoi(name[len(prefix):])
		return formatRackName(fabric.RackID(index + 1))
	})
}
