package web

import (
	"encoding/json"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/core/node"
)

type latencies struct {
	Address    node.LatencyHistogram `json:"address_latency"`
	Withdrawal node.LatencyHistogram `json:"withdrawal_latency"`
}

// latencyTotals sums histograms without ever decreasing when a switch restarts or does not answer.
type latencyTotals struct {
	sum      latencies
	previous map[string]switchLatencies
}

// switchLatencies is one switch's histograms at an uptime.
type switchLatencies struct {
	latencies
	uptimeSeconds float64
}

// addNodes adds the new samples of the switches among nodes, and returns the totals.
func (totals *latencyTotals) addNodes(nodes []observedNode) latencies {
	if totals.previous == nil {
		totals.previous = map[string]switchLatencies{}
	}
	for _, member := range nodes {
		var current latencies
		if member.status.Role == api.RoleSwitch && json.Unmarshal(member.status.Detail, &current) == nil {
			previous := totals.previous[member.Name]
			if member.status.UptimeSeconds < previous.uptimeSeconds {
				// A new process may have as many samples as the earlier one had.
				previous = switchLatencies{}
			}
			addIncrease(&totals.sum.Address, previous.Address, current.Address)
			addIncrease(&totals.sum.Withdrawal, previous.Withdrawal, current.Withdrawal)
			totals.previous[member.Name] = switchLatencies{current, member.status.UptimeSeconds}
		}
	}
	return totals.sum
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
