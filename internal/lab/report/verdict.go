package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// printedExampleCount limits the examples per counter in the verdict. The JSON has more.
const printedExampleCount = 3

// Promise is one line of the verdict, with the counters that break it.
type Promise struct {
	Title      string      `json:"title"`
	Violations []Violation `json:"violations"`
}

// ListPromises returns the promises in the order of the verdict.
func ListPromises() []Promise { return slices.Clone(promises) }

var promises = []Promise{
	{"1. No loop, no duplicate", []Violation{Loops, Duplicates, Echoes, LateBroadcasts}},
	{"2. Failover in 500 ms", []Violation{LateWithdrawals, LateFailovers}},
	{"3. Moves in 1 s, in order", []Violation{LateMoves, StaleOverrides, WrongOwners}},
	{"4. Durability", []Violation{LostAddresses}},
	{"5. Isolation", []Violation{IsolatedAdvertisements, IsolatedDrops}},
	{"Tenant isolation", []Violation{TenantLeaks}},
	{"Convergence", []Violation{FinalMismatches}},
}

// FormatVerdict returns examples of each violation, the figures, and one line per promise.
func (report *Report) FormatVerdict() string {
	lines := append(report.formatExamples(), report.formatFigures()...)
	lines = append(lines, formatTrends(report.ResourceTrends)...)
	lines = slices.Concat(lines, report.Hosts.formatFigures(), report.formatPhases(), []string{""})
	for _, promise := range promises {
		var counters []string
		for _, violation := range promise.Violations {
			counters = append(counters, fmt.Sprintf("%s %d", violation, report.Violations[violation]))
		}
		lines = append(lines, fmt.Sprintf("%-26s %-9s %s", promise.Title, report.JudgePromise(promise), strings.Join(counters, ", ")))
	}
	return strings.Join(append(lines, "", report.FormatConclusion(), ""), "\n")
}

// JudgePromise returns VIOLATED, unknown, exempted or kept.
func (report *Report) JudgePromise(promise Promise) string {
	isCounted := func(counts map[Violation]int) bool {
		return slices.ContainsFunc(promise.Violations, func(violation Violation) bool { return counts[violation] > 0 })
	}
	switch {
	case isCounted(report.Violations):
		return "VIOLATED"
	case report.MissingHistories > 0:
		return "unknown"
	case isCounted(report.ExemptedDeadlines):
		return "excused"
	}
	return "kept"
}

// FormatConclusion returns the last line of the verdict.
func (report *Report) FormatConclusion() string {
	deadlineCount := 0
	for violation, count := range report.Violations {
		if violation.IsDeadline() {
			deadlineCount += count
		}
	}
	switch count := report.CountViolations(); {
	case count > 0:
		return fmt.Sprintf("FAIL: violation count is %d: %d wrong answers and %d missed deadlines.", count, count-deadlineCount, deadlineCount)
	case report.MissingHistories > 0:
		return fmt.Sprintf("INCOMPLETE: no violation was found, but the history of %d processes is missing.", report.MissingHistories)
	case report.CountExempt() > 0:
		return fmt.Sprintf("PASS WITH EXCUSES: no violation, but %d delays or drops with a physical path are excused by item 5 or 6.", report.CountExempt())
	}
	return "PASS: every promise was kept."
}

func (report *Report) formatExamples() (lines []string) {
	for _, promise := range promises {
		for _, violation := range promise.Violations {
			examples := report.Examples[violation]
			for _, example := range examples[:min(len(examples), printedExampleCount)] {
				lines = append(lines, fmt.Sprintf("%s at %.4f s: %s", violation, example.Seconds, example.Summary))
				for _, entry := range example.Timeline {
					lines = append(lines, "    "+entry)
				}
				lines = append(lines, "")
			}
		}
	}
	return lines
}

func (report *Report) formatFigures() []string {
	processes, packets := report.Processes, report.Packets
	lines := []string{
		fmt.Sprintf("%d switches, %d reflectors, %d rack processes, %d addresses; startup %.1f s; %d faults",
			processes.Switch, processes.Reflector, processes.Rack, report.Addresses, report.StartupSeconds, len(report.Faults)),
		"",
		fmt.Sprintf("%-22s %8s %9s %9s %9s", "", "count", "p50", "p99", "max"),
	}
	for _, row := range []struct {
		key string
		Distribution
	}{
		{"move_ms", report.Move}, {"move_during_resync_ms", report.MoveDuringResync},
		{"move_with_join_ms", report.MoveWithJoin}, {"move_outside_bursts_ms", report.MoveOutsideBursts}, {"move_blackout_ms", report.MoveBlackout},
		{"create_ms", report.Create}, {"withdrawal_ms", report.Withdrawal},
		{"outage_ms", report.Outage}, {"broadcast_gap_ms", report.BroadcastGap}, {"resync_s", report.Resync},
		{"switch_rss_mb", report.SwitchRSS}, {"reflector_rss_mb", report.ReflectorRSS},
	} {
		line := fmt.Sprintf("%-22s %8d %9.2f %9.2f %9.2f", row.key, row.Count, row.P50, row.P99, row.Max)
		if row.ExemptCount > 0 {
			line += fmt.Sprintf("   and %d excused, max %.2f", row.ExemptCount, row.ExemptMax)
		}
		if row.Count+row.ExemptCount > 0 {
			lines = append(lines, line)
		}
	}
	lines = append(lines, "",
		fmt.Sprintf("unicast delivered %d of %d, %d reordered; broadcast copies delivered %d of %d",
			packets.UnicastDelivered, packets.UnicastSent, packets.UnicastReordered, packets.BroadcastDelivered, packets.BroadcastExpected),
		fmt.Sprintf("false detections %d; CPU %.1f cores", report.FalseDetections, report.CPUCores))
	if moves := report.PreparedMoves; moves != nil {
		lines = append(lines, fmt.Sprintf("prepared moves %d: lost %d of %d packets, and %d more during faults", moves.Count, moves.Lost, moves.Packets, moves.LostInFaults))
	}
	lines = append(lines, report.formatRecovery()...)
	if len(report.Exempted) > 0 {
		lines = append(lines, "observations that no promise covers, such as a gap while a rack had no path (docs/checker.md#exemptions):")
	}
	for _, reason := range slices.Sorted(maps.Keys(report.Exempted)) {
		lines = append(lines, fmt.Sprintf("exempted: %s %d", reason, report.Exempted[reason]))
	}
	return lines
}

// formatRecovery returns the worst recovery figures of any fault.
func (report *Report) formatRecovery() []string {
	if len(report.Faults) == 0 {
		return nil
	}
	var worst struct {
		recovery, forwarding float64
		lostPackets          int
	}
	for _, fault := range report.Faults {
		if worst.lostPackets = max(worst.lostPackets, fault.LostPackets); fault.Recovery != nil {
			worst.recovery = max(worst.recovery, *fault.Recovery)
		}
		if fault.Forwarding != nil {
			worst.forwarding = max(worst.forwarding, *fault.Forwarding)
		}
	}
	return []string{fmt.Sprintf("worst of any fault: recovery_s %.2f, forwarding_s %.2f, lost_packets %d", worst.recovery, worst.forwarding, worst.lostPackets)}
}
