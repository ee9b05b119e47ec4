package web

import (
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/ops/operator"
)

func TestRoutineWorkCountsOnlyWithoutProgress(t *testing.T) {
	var tracker reasonTracker
	now := time.Now()
	// observe advances the time by step, stepCount times, and returns the number of lasting reasons at the end.
	// The reason's count rises from 1, and falls back every 10 steps.
	observe := func(step time.Duration, stepCount int, kind api.ReasonKind) int {
		var nodes []observedNode
		for index := range stepCount {
			now = now.Add(step)
			nodes = []observedNode{{Node: &operator.Node{Name: "leaf-1"}, status: api.Status{Reasons: api.Reasons{{Kind: kind, Count: 1 + index%10}}}}}
			tracker.markLastingReasons(now, nodes)
		}
		return len(nodes[0].lastingReasons)
	}
	for index, test := range []struct {
		step                     time.Duration
		stepCount, expectedCount int
		kind                     api.ReasonKind
	}{
		{time.Second, 9, 0, api.ReasonRoutesUnacknowledged},
		{time.Second, 1, 1, api.ReasonLinkDown},
		{time.Second, 1, 0, api.ReasonRoutesUnacknowledged},
		{time.Second, 10, 1, api.ReasonRoutesUnacknowledged},
		{time.Second, 60, 0, api.ReasonRoutesUnacknowledged},
		{15 * time.Second, 3, 0, api.ReasonRoutesUnacknowledged},
	} {
		if count := observe(test.step, test.stepCount, test.kind); count != test.expectedCount {
			t.Errorf("step %d: %d lasting reasons, expected %d", index, count, test.expectedCount)
		}
	}
}
