package labcmd

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/sim"
)

const maxListedSeeds = 10

// simSummary is the result of 'evpn lab sim'. A failed seed has a wrong answer, or else only missed deadlines.
type simSummary struct {
	SeedCount           int                           `json:"seeds"`
	FailedCount         int                           `json:"failed"`
	WrongAnswerCount    int                           `json:"wrong_answers"`
	MissedDeadlineCount int                           `json:"missed_deadlines"`
	ExemptCount         int                           `json:"passed_with_excuses"`
	WrongAnswerSeeds    []uint64                      `json:"wrong_answer_seeds"`
	MissedDeadlineSeeds []uint64                      `json:"missed_deadline_seeds"`
	FailedSeeds         map[report.Violation][]uint64 `json:"failed_seeds"`
}

func (summary *simSummary) addResult(run *sim.Result) {
	failures, seed := run.ListFailures(), run.Scenario.Seed
	for _, failure := range failures {
		summary.FailedSeeds[failure] = append(summary.FailedSeeds[failure], seed)
	}
	switch {
	case len(run.ListWrongAnswers()) > 0:
		summary.WrongAnswerSeeds = append(summary.WrongAnswerSeeds, seed)
	case len(failures) > 0:
		summary.MissedDeadlineSeeds = append(summary.MissedDeadlineSeeds, seed)
	case run.Report.CountExempt() > 0:
		summary.ExemptCount++
	}
	summary.SeedCount++
	summary.WrongAnswerCount, summary.MissedDeadlineCount = len(summary.WrongAnswerSeeds), len(summary.MissedDeadlineSeeds)
	summary.FailedCount = summary.WrongAnswerCount + summary.MissedDeadlineCount
}

func (summary *simSummary) sortSeeds() {
	slices.Sort(summary.WrongAnswerSeeds)
	slices.Sort(summary.MissedDeadlineSeeds)
	for _, seeds := range summary.FailedSeeds {
		slices.Sort(seeds)
	}
}

func (summary *simSummary) writeText(output io.Writer, elapsed time.Duration) {
	fmt.Fprintf(output, "%d of %d seeds failed, in %.1f s\n", summary.FailedCount, summary.SeedCount, elapsed.Seconds())
	fmt.Fprintf(output, "%d with a wrong answer, %d with missed deadlines only; %d passed with excuse 5 or 6\n",
		summary.WrongAnswerCount, summary.MissedDeadlineCount, summary.ExemptCount)
	for _, failure := range slices.Sorted(maps.Keys(summary.FailedSeeds)) {
		seeds := summary.FailedSeeds[failure]
		fmt.Fprintf(output, "  %-24s %6d, first: %v\n", failure, len(seeds), seeds[:min(len(seeds), maxListedSeeds)])
	}
}
