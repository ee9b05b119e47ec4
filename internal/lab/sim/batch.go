package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
)

// RunError is the entry of ListFailures for a Result with an Err.
const RunError report.Violation = "run_errors"

// ListFailures returns the violated counters in alphabetical order. It is empty for a run that passed.
func (result *Result) ListFailures() []report.Violation {
	if result.Err != nil {
		return []report.Violation{RunError}
	}
	var failures []report.Violation
	for violation, count := range result.Report.Violations {
		if count > 0 {
			failures = append(failures, violation)
		}
	}
	slices.Sort(failures)
	return failures
}

// ListWrongAnswers returns the entries of ListFailures that are not missed deadlines.
func (result *Result) ListWrongAnswers() []report.Violation {
	return slices.DeleteFunc(result.ListFailures(), report.Violation.IsDeadline)
}

// DrawScenario returns the random scenario of seed. A zero field of size is chosen by the seed: 4 to
// 8 switches, and 3 s to 6 s of load unless the focus prescribes a duration.
func DrawScenario(seed uint64, size chaos.Size) (*scenario.Scenario, error) {
	if size.Switches == 0 {
		size.Switches = []int{4, 4, 5, 6, 6, 7, 8}[seed%7]
	}
	if size.Duration == 0 {
		size.Duration = size.Focus.DrawDuration(seed, time.Duration(3+seed%4)*time.Second)
	}
	return chaos.Draw(seed, size)
}

// Batch is the runs of consecutive seeds.
type Batch struct {
	FirstSeed, Count uint64
	// WorkerCount is the positive number of parallel runs.
	WorkerCount int
	// ShouldShrink replaces each failed result by that of a simpler scenario.
	ShouldShrink bool
	GetScenario  func(seed uint64) (*scenario.Scenario, error)
}

// Run passes each result to handleResult, in any order but never concurrently. It stops at the first
// error of GetScenario or handleResult, or when ctx is canceled.
func (batch Batch) Run(ctx context.Context, handleResult func(*Result) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(batch.WorkerCount)
	var mutex sync.Mutex
	for offset := uint64(0); offset < batch.Count && groupContext.Err() == nil; offset++ {
		group.Go(func() error {
			source, err := batch.GetScenario(batch.FirstSeed + offset)
			if err != nil {
				return err
			}
			result := Run(source, nil)
			if batch.ShouldShrink && len(result.ListFailures()) > 0 {
				result = shrinkScenario(groupContext, result)
			}
			mutex.Lock()
			defer mutex.Unlock()
			return handleResult(result)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// shrinkScenario returns the result of a simpler scenario that has the first wrong answer of failed, or else its first
// missed deadline: it drops faults, repetitions and kinds of load for as long as that failure remains and ctx is not canceled.
func shrinkScenario(ctx context.Context, failed *Result) *Result {
	failure := append(failed.ListWrongAnswers(), failed.ListFailures()...)[0]
	hasFailure := func(candidate *scenario.Scenario) bool {
		if ctx.Err() != nil {
			return false
		}
		result := Run(candidate, nil)
		if !slices.Contains(result.ListFailures(), failure) {
			return false
		}
		failed = result
		return true
	}
	for slices.ContainsFunc(listSimplerScenarios(failed.Scenario), hasFailure) {
		continue
	}
	return failed
}

func listSimplerScenarios(source *scenario.Scenario) []*scenario.Scenario {
	var candidates []*scenario.Scenario
	addCandidate := func() *scenario.Scenario {
		candidate := *source
		candidate.Faults, candidate.Saturation = slices.Clone(source.Faults), slices.Clone(source.Saturation)
		candidates = append(candidates, &candidate)
		return &candidate
	}
	for index, fault := range slices.Backward(source.Faults) {
		candidate := addCandidate()
		candidate.Faults = slices.Delete(candidate.Faults, index, index+1)
		if fault.Repeat > 1 {
			addCandidate().Faults[index].Repeat--
		}
	}
	for index, period := range source.Saturation {
		if len(source.Saturation) > 1 {
			addCandidate().Saturation = slices.Delete(slices.Clone(source.Saturation), index, index+1)
		}
		if period.MaxInputs > 0 {
			addCandidate().Saturation[index].MaxInputs = 0
		}
		if period.MaxMeshLag > 0 {
			addCandidate().Saturation[index].MaxMeshLag = 0
		}
		if period.MaxDelay > 0 {
			addCandidate().Saturation[index].MaxDelay = 0
		}
	}
	// The last timer stays, because the checker's rules depend on whether there is one.
	for index := range source.Timers {
		if len(source.Timers) > 1 {
			addCandidate().Timers = slices.Delete(slices.Clone(source.Timers), index, index+1)
		}
	}
	if source.Load.Surge.MovesPerSecond > 0 {
		addCandidate().Load.Surge = scenario.Surge{}
	}
	if source.Load.PreparedMoves > 0 {
		addCandidate().Load.PreparedMoves = 0
	}
	if source.Topology.SegmentsPerNetwork != nil {
		candidate := addCandidate()
		candidate.Topology.SegmentsPerNetwork, candidate.Load.RoutedUnicast, candidate.Load.CrossNetworkPPS = nil, 0, 0
	}
	if source.Load.IPReusesPerSecond > 0 {
		addCandidate().Load.IPReusesPerSecond = 0
	}
	if source.Load.ChurnPerSecond > 0 {
		addCandidate().Load.ChurnPerSecond = 0
	}
	if source.Load.MovesPerSecond > 0 {
		addCandidate().Load.MovesPerSecond = 0
	}
	return candidates
}
