package check

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/report"
)

func TestTableChangesBetweenThePartsOfACheckpoint(t *testing.T) {
	for _, test := range []struct {
		name          string
		change        func(n *fakeNode, now fabric.Instant)
		expectedCount int
	}{
		{"the switch leaves the tenant segment", func(n *fakeNode, now fabric.Instant) {
			delete(n.segments, testVNI)
			n.ObserveSegment(now, testVNI, node.SegmentLeft)
		}, 0},
		{"the switch logs that, but keeps the table", func(n *fakeNode, now fabric.Instant) { n.ObserveSegment(now, testVNI, node.SegmentLeft) }, 1},
	} {
		s := newScript()
		s.joinSegment(1000, switch5, nil)
		s.addStep(settledAt+1500, list(switch5), func(n *fakeNode, now fabric.Instant) {
			nextVNI := n.WriteCheckpointPart(now, n, 0, 1)
			test.change(n, now+1)
			n.WriteCheckpointPart(now+2, n, nextVNI, 1)
		})
		if result := s.check(t); result.Violations[report.FinalMismatches] != test.expectedCount {
			t.Errorf("%s: expected %d final_mismatches:\n%s", test.name, test.expectedCount, result.FormatVerdict())
		}
	}
}
