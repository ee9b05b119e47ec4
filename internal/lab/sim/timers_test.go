package sim

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/scenario"
)

func TestScaledTimersApplyOnlyDuringTheLoad(t *testing.T) {
	t.Parallel()
	source := &scenario.Scenario{Seed: 1, Topology: scenario.Topology{Switches: 4, VMs: 80}, Load: scenario.Load{Duration: 3 * time.Second, MovesPerSecond: 500}}
	for _, name := range scenario.ListTimerNames() {
		source.Timers = append(source.Timers, scenario.Timer{Name: name, Factor: 1000})
	}
	source.ApplyDefaults()
	result := Run(source, nil)
	if wrongAnswers := result.ListWrongAnswers(); len(wrongAnswers) > 0 {
		t.Fatalf("wrong answers %v, error %v: expected convergence once the defaults have returned", wrongAnswers, result.Err)
	}
	countAcknowledgements := func(run *Result) (duringLoad, afterLoad int) {
		for index := range run.logs {
			if err := run.logs[index].Visit(func(record *history.Record) {
				if record.Kind == history.KindAcknowledgement && record.Time.Sub(run.loadStart) < source.Load.Duration {
					duringLoad++
				} else if record.Kind == history.KindAcknowledgement {
					afterLoad++
				}
			}); err != nil {
				t.Fatal(err)
			}
		}
		return duringLoad, afterLoad
	}
	source.Timers = nil
	unscaledCount, _ := countAcknowledgements(Run(source, nil))
	if duringLoad, afterLoad := countAcknowledgements(result); duringLoad > unscaledCount/2 || afterLoad == 0 {
		t.Errorf("%d acknowledgements during the load and %d after it, expected under half of the %d without scaling, and then more", duringLoad, afterLoad, unscaledCount)
	}
}

func TestDrawnTimersGiveNoWrongAnswer(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	batch := Batch{FirstSeed: 1, Count: 20, WorkerCount: runtime.GOMAXPROCS(0), GetScenario: func(seed uint64) (*scenario.Scenario, error) {
		return DrawScenario(seed, chaos.Size{Focus: chaos.FocusTimers})
	}}
	if err := batch.Run(t.Context(), func(result *Result) error {
		if len(result.ListWrongAnswers()) > 0 {
			checkResult(t, result)
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
}

func TestInvalidTimersAreRejected(t *testing.T) {
	name := scenario.ListTimerNames()[0]
	for timers, expected := range map[string]string{
		"{name: Lease, factor: 2}":                        `timers[0].name: unknown timer "Lease"`,
		"{name: " + name + "}":                            "timers[0].factor: 0 is out of range",
		strings.Repeat("{name: "+name+", factor: 2},", 2): "is listed twice",
	} {
		if _, err := scenario.Parse("timers.yaml", []byte("timers: ["+timers+"]")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("timers %s gave the error %v, expected %q", timers, err, expected)
		}
	}
}
