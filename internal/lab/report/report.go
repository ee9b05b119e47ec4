// Package report defines the result of a lab run, as JSON and as a readable verdict.
package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"bilvane.example/evpn/internal/lab/history"
)

// Report is the result of checking one run. docs/lab.md describes its keys.
type Report struct {
	Processes        history.ProcessCounts `json:"processes"`
	Addresses        int                   `json:"addresses"`
	StartupSeconds   float64               `json:"startup_s"`
	Move             Distribution          `json:"move_ms"`
	MoveDuringResync Distribution          `json:"move_during_resync_ms"`
	MoveWithJoin     Distribution          `json:"move_with_join_ms"`
	// MoveOutsideBursts is empty unless the scenario has a burst of creations.
	MoveOutsideBursts Distribution      `json:"move_outside_bursts_ms,omitzero"`
	MoveBlackout      Distribution      `json:"move_blackout_ms"`
	Create            Distribution      `json:"create_ms"`
	Withdrawal        Distribution      `json:"withdrawal_ms"`
	Outage            Distribution      `json:"outage_ms"`
	BroadcastGap      Distribution      `json:"broadcast_gap_ms"`
	Resync            Distribution      `json:"resync_s"`
	Faults            []Fault           `json:"faults"`
	Exempted          map[string]int    `json:"exempted"`
	Packets           Packets           `json:"packets"`
	SwitchRSS         Distribution      `json:"switch_rss_mb"`
	ReflectorRSS      Distribution      `json:"reflector_rss_mb"`
	CPUCores          float64           `json:"cpu_cores"`
	FalseDetections   int               `json:"false_detections"`
	Violations        map[Violation]int `json:"violations"`
	// ExemptedDeadlines counts, by the counter that they would raise, the exemptions under exempts 5 and 6.
	ExemptedDeadlines map[Violation]int `json:"excused,omitempty"`

	// PreparedMoves is nil if the run had none.
	PreparedMoves *PreparedMoves `json:"prepared_moves,omitempty"`

	// MissingHistories counts the processes whose logs were lost. With any, the run has not passed.
	MissingHistories int    `json:"missing_histories,omitempty"`
	Hosts            *Hosts `json:"hosts,omitempty"`

	// Examples holds the earliest few instances of each violation and of FalseDetection.
	Examples map[Violation][]Example `json:"examples"`
	// Slowest holds the worst few samples of a distribution, by its key.
	Slowest   map[string][]Example     `json:"slowest"`
	Resources []history.ResourceSample `json:"resources,omitempty"`
	// ResourceTrends summarizes Resources, if the run is long enough.
	ResourceTrends []Trend `json:"resource_trends,omitempty"`
	// MoveTimeline splits Move by the second in which each move began.
	MoveTimeline []TimedDistribution `json:"move_timeline,omitempty"`
	// MoveStages splits Move by the nodes that a move passes.
	MoveStages []Stage `json:"move_stages_ms,omitempty"`
	Phases     []Phase `json:"phases,omitempty"`
}

// TimedDistribution summarizes the samples of one second of the load.
type TimedDistribution struct {
	Seconds int `json:"time_s"`
	Distribution
}

// NewTimeline summarizes samples by second, in ascending order.
func NewTimeline(samples map[int][]float64) (timeline []TimedDistribution) {
	for _, second := range slices.Sorted(maps.Keys(samples)) {
		timeline = append(timeline, TimedDistribution{second, NewDistribution(samples[second])})
	}
	return timeline
}

// Violation is the name of a violation counter.
type Violation string

// The violation counters.
const (
	Loops                  Violation = "loops"
	Duplicates             Violation = "duplicates"
	Echoes                 Violation = "echoes"
	LateBroadcasts         Violation = "late_broadcasts"
	LateWithdrawals        Violation = "late_withdrawals"
	LateFailovers          Violation = "late_failovers"
	LateMoves              Violation = "late_moves"
	StaleOverrides         Violation = "stale_overrides"
	LostAddresses          Violation = "lost_addresses"
	IsolatedAdvertisements Violation = "isolated_advertisements"
	IsolatedDrops          Violation = "isolated_drops"
	TenantLeaks            Violation = "tenant_leaks"
	WrongOwners            Violation = "wrong_owners"
	FinalMismatches        Violation = "final_mismatches"
)

// IsDeadline reports whether violation is a missed deadline. Every other counter is a wrong answer.
func (violation Violation) IsDeadline() bool { return strings.HasPrefix(string(violation), "late_") }

// CountExempt returns the number of exemptions under exempts 5 and 6.
func (report *Report) CountExempt() int {
	total := 0
	for _, count := range report.ExemptedDeadlines {
		total += count
	}
	return total
}

// FalseDetection is a key of Report.Examples only. It breaks no promise.
const FalseDetection Violation = "false_detections"

// Example describes one violation or sample.
type Example struct {
	// Seconds counts from the start of the load.
	Seconds  float64  `json:"time_s"`
	Summary  string   `json:"summary"`
	Timeline []string `json:"timeline,omitempty"`
}

// Fault is one injected fault and its own figures. A figure is nil if the fault has no sample of it.
type Fault struct {
	Action  string   `json:"action"`
	Targets []string `json:"targets"`
	// Seconds and UndoneSeconds count from the start of the load.
	Seconds       float64  `json:"time_s"`
	UndoneSeconds *float64 `json:"undone_s,omitempty"`
	Detection     *float64 `json:"detection_ms,omitempty"`
	Withdrawal    *float64 `json:"withdrawal_ms,omitempty"`
	// ExemptWithdrawal is the longest withdrawal that item 5 or 6 exempts.
	ExemptWithdrawal *float64 `json:"excused_withdrawal_ms,omitempty"`
	Outage           *float64 `json:"outage_ms,omitempty"`
	BroadcastGap     *float64 `json:"broadcast_gap_ms,omitempty"`
	Resync           *float64 `json:"resync_s,omitempty"`
	// NodeResyncs summarizes the restarted nodes, of which LastResynced took Resync.
	NodeResyncs  *Completion `json:"node_resyncs_s,omitempty"`
	LastResynced string      `json:"last_resynced,omitempty"`
	// Recovery and Forwarding count from the undo.
	Recovery    *float64 `json:"recovery_s,omitempty"`
	Forwarding  *float64 `json:"forwarding_s,omitempty"`
	LostPackets int      `json:"lost_packets"`
}

// Packets counts test packets. A broadcast is expected and delivered once per rack.
type Packets struct {
	UnicastSent        int `json:"unicast_sent"`
	UnicastDelivered   int `json:"unicast_delivered"`
	UnicastReordered   int `json:"unicast_reordered"`
	BroadcastSent      int `json:"broadcast_sent"`
	BroadcastExpected  int `json:"broadcast_expected"`
	BroadcastDelivered int `json:"broadcast_delivered"`
}

// PreparedMoves counts those moves, and the unicast packets to their VMs around them.
type PreparedMoves struct {
	Count   int `json:"count"`
	Packets int `json:"packets"`
	// LostInFaults counts the lost packets that met a fault, and Lost the others.
	Lost         int `json:"lost"`
	LostInFaults int `json:"lost_in_faults"`
}

// Distribution summarizes samples by nearest rank.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	// ExemptCount and ExemptMax describe further samples, which missed their deadline under exemption 5 or 6.
	ExemptCount int     `json:"excused_count,omitempty"`
	ExemptMax   float64 `json:"excused_max,omitempty"`
}

// NewFigure summarizes samples, and beside them the exempted ones.
func NewFigure(samples, exempt []float64) Distribution {
	figure := NewDistribution(samples)
	figure.ExemptCount, figure.ExemptMax = len(exempt), NewDistribution(exempt).Max
	return figure
}

// NewDistribution summarizes samples, to three decimal places.
func NewDistribution(samples []float64) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	sorted := slices.Sorted(slices.Values(samples))
	return Distribution{Count: len(sorted), P50: getPercentile(sorted, 50), P99: getPercentile(sorted, 99), Max: getPercentile(sorted, 100)}
}

func getPercentile(sorted []float64, percent int) float64 {
	return math.Round(sorted[(len(sorted)*percent+99)/100-1]*1000) / 1000
}

// New returns a Report in which every violation counter is present and zero.
func New() *Report {
	report := &Report{
		Faults: []Fault{}, Exempted: map[string]int{}, Violations: map[Violation]int{},
		Examples: map[Violation][]Example{}, Slowest: map[string][]Example{},
	}
	for _, promise := range promises {
		for _, violation := range promise.Violations {
			report.Violations[violation] = 0
		}
	}
	return report
}

// CountViolations returns the sum of all violation counters.
func (report *Report) CountViolations() int {
	total := 0
	for _, count := range report.Violations {
		total += count
	}
	return total
}

// WriteFile saves report as JSON.
func (report *Report) WriteFile(path string) error {
	data, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return fmt.Errorf("encode report: %w", err)
	}
	if err := os.WriteFile(path, append(data, '\n'), 0o644); err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return nil
}
