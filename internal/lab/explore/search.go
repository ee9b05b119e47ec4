// Package explore enumerates the reachable states of small fabrics that run the real replication, readiness and
// lease code, and checks each state against the ground truth. docs/testing.md describes its use.
package explore

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// ErrStateLimit means that a search was not exhaustive.
var ErrStateLimit = errors.New("the state limit was reached")

var errLivelock = errors.New("livelock: no sequence of progress steps leads to a final state")

// Model is a transition system. A state without a progress step is final.
type Model[State, Step comparable] interface {
	GetInitialState() State
	AppendSteps(steps []Step, state *State) []Step
	// IsProgress reports whether step may also occur after the faults have stopped.
	IsProgress(step Step) bool
	// ApplyStep changes state, and returns the property that the step or its result violates.
	ApplyStep(state *State, step Step) error
	DescribeStep(before, after *State, step Step) string
}

// ViolationError is a counterexample.
type ViolationError struct {
	Cause error
	Trace []string
}

func (v *ViolationError) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v, after %d steps:", v.Cause, len(v.Trace))
	for index, line := range v.Trace {
		fmt.Fprintf(&text, "\n%3d. %s", index+1, line)
	}
	return text.String()
}

// Statistics describes the explored part of a model.
type Statistics struct{ StateCount, TransitionCount, FinalCount, Depth int }

// graph holds the visited states by their index in breadth-first order.
type graph[Step comparable] struct {
	// parents and steps hold the transition by which each state was first reached.
	parents []int32
	steps   []Step
	// The progress steps of state i lead to targets[offsets[i]:offsets[i+1]].
	offsets, targets []int32
}

func (g *graph[Step]) listSteps(index int32) (steps []Step) {
	for ; index != 0; index = g.parents[index] {
		steps = append(steps, g.steps[index])
	}
	slices.Reverse(steps)
	return steps
}

// findLivelock returns the first state from which no final state is reachable by progress steps, or -1.
func (g *graph[Step]) findLivelock() int {
	terminates := make([]bool, len(g.parents))
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index := len(terminates) - 1; index >= 0; index-- {
			targets := g.targets[g.offsets[index]:g.offsets[index+1]]
			if !terminates[index] && (len(targets) == 0 || slices.ContainsFunc(targets, func(target int32) bool { return terminates[target] })) {
				terminates[index], hasChanged = true, true
			}
		}
	}
	return slices.Index(terminates, false)
}

// Search visits every state breadth-first, so a ViolationError has a shortest trace. It identifies a state by a 64-bit hash.
func Search[State, Step comparable](model Model[State, Step], maxStateCount int) (statistics Statistics, err error) {
	seed, frontier := maphash.MakeSeed(), []State{model.GetInitialState()}
	visited := map[uint64]int32{maphash.Comparable(seed, frontier[0]): 0}
	g := graph[Step]{parents: make([]int32, 1), steps: make([]Step, 1), offsets: make([]int32, 1)}
	var steps []Step
	var successor State
	for ; len(frontier) > 0; statistics.Depth++ {
		var next []State
		for position := range frontier {
			index := int32(len(g.offsets) - 1)
			steps = model.AppendSteps(steps[:0], &frontier[position])
			for _, step := range steps {
				successor = frontier[position]
				if err := model.ApplyStep(&successor, step); err != nil {
					return statistics, buildViolation(model, append(g.listSteps(index), step), err)
				}
				hash := maphash.Comparable(seed, successor)
				target, isVisited := visited[hash]
				if !isVisited {
					target = int32(len(g.parents))
					visited[hash], g.parents, g.steps, next = target, append(g.parents, index), append(g.steps, step), append(next, successor)
				}
				if model.IsProgress(step) {
					g.targets = append(g.targets, target)
				}
			}
			if g.offsets = append(g.offsets, int32(len(g.targets))); g.offsets[index] == g.offsets[index+1] {
				statistics.FinalCount++
			}
			if statistics.StateCount, statistics.TransitionCount = len(g.parents), statistics.TransitionCount+len(steps); len(g.parents) > maxStateCount {
				return statistics, ErrStateLimit
			}
		}
		frontier = next
	}
	if index := g.findLivelock(); index >= 0 {
		return statistics, buildViolation(model, g.listSteps(int32(index)), errLivelock)
	}
	return statistics, nil
}

func buildViolation[State, Step comparable](model Model[State, Step], steps []Step, cause error) *ViolationError {
	violation, state := &ViolationError{Cause: cause}, model.GetInitialState()
	for _, step := range steps {
		before := state
		_ = model.ApplyStep(&state, step) // Only the last step can fail, with cause.
		violation.Trace = append(violation.Trace, model.DescribeStep(&before, &state, step))
	}
	return violation
}
