package explore

import (
	"math"
	"math/rand/v2"
	"slices"
)

// maxWalkLength is far above the length of any run that terminates.
const maxWalkLength = 5000

// choice is a step that is not automatic, after at most scheduledCount steps of the fixed schedule.
type choice struct {
	scheduledCount int
	step           Step
}

// run is a path from the initial state.
type run struct {
	fabric      *Fabric
	state       State
	path, steps []Step
	err         error
}

func (f *Fabric) startRun() *run {
	r := &run{fabric: f, state: f.initial}
	r.steps = f.AppendSteps(nil, &r.state)
	return r
}

func (r *run) applyStep(step Step) {
	r.path, r.err = append(r.path, step), r.fabric.ApplyStep(&r.state, step)
	if r.steps = r.fabric.AppendSteps(r.steps[:0], &r.state); r.err == nil && len(r.path) == maxWalkLength {
		r.err = errLivelock
	}
}

// followSchedule applies up to count steps of the fixed schedule, whose kinds are below end.
func (r *run) followSchedule(count int, end stepKind) {
	for ; count > 0 && r.err == nil && len(r.steps) > 0 && r.steps[0].kind < end; count-- {
		r.applyStep(r.steps[0])
	}
}

// replayChoices omits the choices that are not enabled, and then stops the faults.
func (f *Fabric) replayChoices(choices []choice) *run {
	r := f.startRun()
	for _, next := range choices {
		r.followSchedule(next.scheduledCount, stepRestart)
		index := slices.IndexFunc(r.steps, func(step Step) bool {
			step.isPreemption = next.step.isPreemption
			return step == next.step
		})
		if r.err == nil && index >= 0 {
			r.applyStep(r.steps[index])
		}
	}
	r.followSchedule(math.MaxInt, stepDelay)
	return r
}

// Walk follows one random path, for bounds that are too large for Search. Bounds.Preemptions must not be
// Unbounded. A ViolationError has no choice that it does not need.
func (f *Fabric) Walk(seed uint64) error {
	random, r := rand.New(rand.NewPCG(seed, 0)), f.startRun()
	// Each walk has its own weights, so that some repeat one kind of event and omit others.
	var weights [stepRepeat + 1]float64
	for kind := range weights {
		weights[kind] = math.Pow(random.Float64(), 2)
	}
	preemptionShare := random.Float64()
	var choices []choice
	for r.err == nil {
		next := choice{scheduledCount: math.MaxInt}
		if random.Float64() < preemptionShare && r.state.bounds.Preemptions > 0 {
			next.scheduledCount = random.IntN(2 << random.IntN(5))
		}
		if r.followSchedule(next.scheduledCount, stepRestart); r.err != nil || len(r.steps) == 0 {
			break
		}
		var counts [len(weights)]float64
		for _, step := range r.steps {
			counts[step.kind]++
		}
		earliest := math.Inf(1)
		for _, step := range r.steps {
			if delay := random.ExpFloat64() * counts[step.kind] / weights[step.kind]; delay < earliest && (step.kind >= stepRestart || len(r.steps) == 1) {
				earliest, next.step = delay, step
			}
		}
		choices = append(choices, next)
		r.applyStep(next.step)
	}
	if r.err == nil {
		return nil
	}
	r = f.shrinkChoices(choices, r)
	return buildViolation(f, r.path, r.err)
}

// shrinkChoices removes choices, and moves the others to idle states, while a violation remains.
func (f *Fabric) shrinkChoices(choices []choice, failed *run) *run {
	for hasShrunk := true; hasShrunk; {
		hasShrunk = false
		for index := len(choices) - 1; index >= 0; index-- {
			candidates := [][]choice{slices.Delete(slices.Clone(choices), index, index+1)}
			if choices[index].scheduledCount != math.MaxInt {
				candidates = append(candidates, slices.Clone(choices))
				candidates[1][index].scheduledCount = math.MaxInt
			}
			for _, candidate := range candidates {
				if r := f.replayChoices(candidate); r.err != nil {
					choices, failed, hasShrunk = candidate, r, true
					break
				}
			}
		}
	}
	return failed
}
