package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
)

func TestSaturatedHostDelaysMovesWithoutFailingTheRun(t *testing.T) {
	t.Parallel()
	source := &scenario.Scenario{
		Seed: 1, Topology: scenario.Topology{Switches: 4, VMs: 80}, Load: scenario.Load{Duration: 4 * time.Second, MovesPerSecond: 20},
		Saturation: []scenario.Saturation{{For: 4 * time.Second, RunQueue: 40, MaxDelay: 600 * time.Millisecond}},
	}
	source.ApplyDefaults()
	result := Run(source, nil)
	if checkResult(t, result); result.Err == nil && (result.Report.ExemptedDeadlines[report.LateMoves] == 0 || result.Report.Move.ExemptMax <= 1000) {
		t.Errorf("no late move was excused: %+v", result.Report.Move)
	}
}
