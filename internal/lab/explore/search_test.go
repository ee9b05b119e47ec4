package explore

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

// digraph is a Model whose step is the next state. A negative state is a violation.
type digraph map[int][]int

var errNegativeState = errors.New("negative state")

func (digraph) GetInitialState() int                        { return 0 }
func (g digraph) AppendSteps(steps []int, state *int) []int { return append(steps, g[*state]...) }
func (digraph) IsProgress(int) bool                         { return true }
func (digraph) DescribeStep(_, after *int, _ int) string    { return fmt.Sprint(*after) }

func (digraph) ApplyStep(state *int, step int) error {
	if *state = step; step < 0 {
		return errNegativeState
	}
	return nil
}

func TestSearchReportsShortestTrace(t *testing.T) {
	for _, test := range []struct {
		model         digraph
		expectedCause error
		expectedTrace []string
	}{
		{digraph{0: {1, 3}, 1: {2}, 2: {-1}, 3: {-2}}, errNegativeState, []string{"3", "-2"}},
		{digraph{0: {1, 2}, 2: {3}, 3: {2}}, errLivelock, []string{"2"}},
	} {
		_, err := Search(test.model, 10)
		if violation, isViolation := errors.AsType[*ViolationError](err); !isViolation || !errors.Is(violation.Cause, test.expectedCause) || !slices.Equal(violation.Trace, test.expectedTrace) {
			t.Errorf("%v: got %v, expected %v after %v", test.model, err, test.expectedCause, test.expectedTrace)
		}
	}
}

func TestSearchAcceptsCycleWithExitAndReportsItsLimit(t *testing.T) {
	model := digraph{0: {1}, 1: {0, 2}}
	if statistics, err := Search(model, 3); err != nil || statistics != (Statistics{StateCount: 3, TransitionCount: 3, FinalCount: 1, Depth: 3}) {
		t.Errorf("got %+v and %v, expected 3 states, of which 1 is final", statistics, err)
	}
	if _, err := Search(model, 2); !errors.Is(err, ErrStateLimit) {
		t.Errorf("got %v, expected %v", err, ErrStateLimit)
	}
}

func TestFingerprintKeepsOnlyTheOrderOfPastInstants(t *testing.T) {
	var h hasher
	compute := func(instants ...fabric.Instant) fingerprint { return h.computeFingerprint(instants, 100) }
	expected := compute(10, 20, 20)
	if compute(3, 50, 50) != expected {
		t.Error("instants in the same order have different fingerprints")
	}
	for _, instants := range [][]fabric.Instant{{20, 10, 10}, {10, 20, 30}, {0, 20, 20}, {10, 200, 200}} {
		if compute(instants...) == expected {
			t.Errorf("%v has the fingerprint of [10 20 20]", instants)
		}
	}
}

// The cache is sound only if two histories with one fingerprint behave alike. This runs each history itself.
func TestCachedTransitionsAgreeWithUncachedProcesses(t *testing.T) {
	t.Parallel()
	f := startFabric(t, Configuration{Sessions: oneReflector, Bounds: Bounds{Events: 3, Deletions: 1, Ticks: 2, ReflectorCrashes: 1, Partitions: 1}})
	searchModel(t, f)
	c, inputs, checkedCount := f.cache, map[processID][]transitionKey{}, 0
	for key := range c.transitions {
		inputs[key.from] = append(inputs[key.from], key)
	}
	for merged, result := range c.transitions {
		if c.states.values[result.to].origin == merged {
			continue
		}
		for _, next := range inputs[result.to] {
			p := c.takeProcess(merged)
			p.isReplaying = false
			p.handleInput(merged.input)
			p.handleInput(next.input)
			expected := c.transitions[next]
			if checkedCount++; processID(c.states.ids[c.hasher.computeFingerprint(p, p.now)]) != expected.to || p.effects.batches != expected.batches {
				t.Fatalf("input %+v has another result after %+v than after the first history of that state", next, merged)
			}
		}
	}
	if checkedCount == 0 {
		t.Error("no state has two histories")
	}
}
