package edge

import (
	"slices"
	"testing"

	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

func TestPrefetchDatagramsNeitherSendsNorAllocates(t *testing.T) {
	f := newConvergedFixture(t)
	known, unknown := encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC)), encodeLinkFrame(localRack, newFrame(localMAC+7, remoteMAC+7))
	var payloads [][]byte
	for size := range len(known) + 1 {
		payloads = append(payloads, known[:size], unknown[:size], make([]byte, size))
	}
	payloads = append(payloads, slices.Repeat([][]byte{known}, 2*table.PrefetchBatchSize)...)
	f.Datagrams = nil
	allocationCount := testing.AllocsPerRun(20, func() {
		for start := range payloads {
			f.edge.PrefetchDatagrams(f.Now, node.DataChannel, payloads[start:])
			f.edge.PrefetchDatagrams(f.Now, node.LivenessChannel, payloads[start:])
		}
	})
	if allocationCount != 0 || len(f.Datagrams) != 0 || f.edge.learner.CountTasks() != 0 {
		t.Errorf("got %v allocations, %d datagrams and %d tasks, expected none", allocationCount, len(f.Datagrams), f.edge.learner.CountTasks())
	}
}
