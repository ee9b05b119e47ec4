package driver

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

// Only datagrams of equal size share a message, so mixed sizes would need one pass through the kernel for every second
// datagram. A datagram may therefore join an earlier run of its size, unless it would overtake one of its own flow
// (journal/mixed-sizes.md).

const (
	// minSortedCount keeps the batches of a node without much traffic away from the tables.
	minSortedCount = 8
	// Each collision of two flows in a batch may cost a message.
	flowTableSize, sizeTableSize = 16384, 2048
)

// flowIndex holds run numbers by hash. They count from the first batch, so the tables are never cleared. A collision
// only prevents a reordering.
type flowIndex struct {
	// runsBySize has the latest run of a destination and size, and runsByFlow the highest with a datagram of a flow.
	runsBySize [sizeTableSize]uint64
	runsByFlow [flowTableSize]uint64
}

// selectRun returns the index of the run that a datagram may join, or len(batch.runs). latestIndex is the latest run
// of its destination if that has room for it, and otherwise len(batch.runs).
func (batch *sendBatch) selectRun(channel node.Channel, to fabric.Endpoint, size uint32, flow uint64, latestIndex int) int {
	if flow == 0 || len(batch.datagrams) <= minSortedCount {
		if channel != node.LivenessChannel {
			batch.firstSortedRun = max(batch.firstSortedRun, batch.firstRun+uint64(latestIndex))
		}
		return latestIndex
	}
	if batch.flows == nil {
		batch.flows = &flowIndex{}
	}
	bySize := &batch.flows.runsBySize[packet.Mix(uint64(to.IP)<<32|uint64(to.Port)<<16|uint64(size))%sizeTableSize]
	byFlow, index := &batch.flows.runsByFlow[flow%flowTableSize], len(batch.runs)
	if *bySize >= max(*byFlow, batch.firstSortedRun, batch.firstRun) {
		if candidate := int(*bySize - batch.firstRun); candidate < index && batch.runs[candidate].size == size && batch.runs[candidate].canAppend(channel, to, size) {
			index = candidate
		}
	}
	// A shorter datagram ends the run that it joins, which only pays at the end of its own flow's burst.
	if index == len(batch.runs) && latestIndex < index && (batch.runs[latestIndex].size == size || *byFlow == batch.firstRun+uint64(latestIndex)) {
		index = latestIndex
	}
	number := batch.firstRun + uint64(index)
	if *byFlow = max(*byFlow, number); index == len(batch.runs) || batch.runs[index].size == size {
		*bySize = number
	}
	return index
}
