package edge

import (
	"slices"
	"testing"

	"bilvane.example/evpn/internal/table"
)

func TestPrefetchDatagramsNeitherSendsNorAllocates(t *testing.T) {
	f := newConvergedFixture(t)
	known, unknown := encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC)), encodeLinkFrame(localRack, newFrame(localMAC+7, remoteMAC+7))
	payloads := slices.Repeat(slices.Concat(known, unknown, make([]byte, len(known))), table.PrefetchBatchSize)
	f.Datagrams = nil
	allocationCount := testing.AllocsPerRun(1, func() {
		for size := 1; size <= len(known); size++ {
			f.edge.PrefetchDatagrams(payloads[:len(payloads)-1], size)
		}
	})
	if allocationCount != 0 || len(f.Datagrams) != 0 || len(f.edge.learner.tasks) != 0 {
		t.Errorf("got %v allocations, %d datagrams and %d tasks, expected none", allocationCount, len(f.Datagrams), len(f.edge.learner.tasks))
	}
}
