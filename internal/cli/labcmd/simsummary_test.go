package labcmd

import (
	"encoding/json"
	"errors"
	"testing"

	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/sim"
)

func TestSummarySeparatesWrongAnswersFromMissedDeadlines(t *testing.T) {
	summary := simSummary{FailedSeeds: map[report.Violation][]uint64{}}
	for seed, run := range []sim.Result{
		{Report: report.New()},
		{Report: &report.Report{ExemptedDeadlines: map[report.Violation]int{report.LateMoves: 1}}},
		{Report: &report.Report{Violations: map[report.Violation]int{report.LateMoves: 1}}},
		{Report: &report.Report{Violations: map[report.Violation]int{report.LateMoves: 1, report.LostAddresses: 1}}},
		{Err: errors.New("livelock")},
	} {
		run.Scenario = &scenario.Scenario{Seed: uint64(seed)}
		summary.addResult(&run)
	}
	const expected = `{"seeds":5,"failed":3,"wrong_answers":2,"missed_deadlines":1,"passed_with_excuses":1,"wrong_answer_seeds":[3,4],` +
		`"missed_deadline_seeds":[2],"failed_seeds":{"late_moves":[2,3],"lost_addresses":[3],"run_errors":[4]}}`
	if actual, err := json.Marshal(summary); err != nil || string(actual) != expected {
		t.Errorf("summary is %s with error %v, expected %s", actual, err, expected)
	}
}
