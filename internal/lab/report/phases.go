package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"bilvane.example/evpn/internal/lab/history"
)

// Stage is one part of the latency of a move.
type Stage struct {
	Name string `json:"name"`
	Distribution
}

// Completion holds the seconds until half, 90% and all of Count hosts or nodes had finished.
type Completion struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	Max   float64 `json:"max"`
}

// NewCompletion summarizes seconds, and returns nil if there is none.
func NewCompletion(seconds []float64) *Completion {
	if len(seconds) == 0 {
		return nil
	}
	sorted := slices.Sorted(slices.Values(seconds))
	return &Completion{len(sorted), getPercentile(sorted, 50), getPercentile(sorted, 90), getPercentile(sorted, 100)}
}

// Phase shows where the time of one part of a run went. docs/lab.md defines its keys.
type Phase struct {
	Name  string      `json:"name"`
	Hosts *Completion `json:"hosts_s"`
	Nodes *Completion `json:"nodes_s,omitempty"`
	// Usage is the sum over the hosts, each until it had finished. BarrierWait is their mean wait for the others afterwards.
	Usage       history.MachineUsage `json:"usage"`
	BarrierWait float64              `json:"barrier_wait_s"`
	// LastHost finished last, with LastNode.
	LastHost      string               `json:"last_host,omitempty"`
	LastNode      string               `json:"last_node,omitempty"`
	LastHostUsage history.MachineUsage `json:"last_host_usage"`
}

// NewPhases merges the measurements that have equal names, in order of their first appearance.
func NewPhases(measurements []history.Phase) (phases []Phase) {
	var names []string
	groups := map[string][]history.Phase{}
	for _, current := range measurements {
		if groups[current.Name] == nil {
			names = append(names, current.Name)
		}
		groups[current.Name] = append(groups[current.Name], current)
	}
	for _, name := range names {
		phases = append(phases, mergePhase(groups[name]))
	}
	return phases
}

func mergePhase(group []history.Phase) Phase {
	last := slices.MaxFunc(group, func(a, b history.Phase) int { return cmp.Compare(a.Seconds, b.Seconds) })
	phase := Phase{Name: last.Name, LastHost: last.Host, LastNode: last.LastNode, LastHostUsage: last.Usage}
	var hostSeconds, nodeSeconds []float64
	for _, current := range group {
		hostSeconds, nodeSeconds = append(hostSeconds, current.Seconds), append(nodeSeconds, current.NodeSeconds...)
		phase.Usage.Add(current.Usage, 1)
		phase.BarrierWait += current.WaitSeconds
	}
	phase.Hosts, phase.Nodes = NewCompletion(hostSeconds), NewCompletion(nodeSeconds)
	phase.BarrierWait = math.Round(phase.BarrierWait/float64(len(group))*1000) / 1000
	return phase
}

// formatPhases returns a table of the phases of a run on several hosts.
func (report *Report) formatPhases() []string {
	if report.Hosts == nil || len(report.Phases) == 0 {
		return nil
	}
	lines := []string{"", fmt.Sprintf("%-18s %7s %7s %7s %6s %6s %6s %6s %6s  %s", "hosts finished, s", "50%", "90%", "all", "user", "kernel", "disk", "idle", "stolen", "last")}
	for _, phase := range report.Phases {
		usage, scale := &phase.Usage, 100/max(phase.Usage.SumCoreSeconds(), 0.01)
		lines = append(lines, fmt.Sprintf("%-18s %7.1f %7.1f %7.1f %5.0f%% %5.0f%% %5.0f%% %5.0f%% %5.0f%%  %s", phase.Name, phase.Hosts.P50, phase.Hosts.P90, phase.Hosts.Max,
			scale*usage.User, scale*(usage.Kernel+usage.Interrupts), scale*usage.DiskWait, scale*usage.Idle, scale*usage.Stolen, phase.LastHost))
	}
	return lines
}
