package reflector

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

const minSpareCounts = 8

// rackIndex counts one rack's live addresses per tenant segment. A table arrives in any order of tenant segments,
// so changes are merged in batches: one sorted insertion each took a third of a reflector's recovery.
type rackIndex struct {
	// counts is in ascending order of VNI up to sortedCount, and has no count of zero there. The rest are changes.
	counts       []segmentCount
	sortedCount  int
	addressCount int
	ordinal      int32
	// staticCount is the part of addressCount that stands for the rack's static_segments.
	staticCount int32
	// unaddedCount is zero except during addressIndex.addTable.
	unaddedCount int32
}

type segmentCount struct {
	vni   fabric.VNI
	count int32
}

func (index *rackIndex) add(vni fabric.VNI, delta int32) {
	last := len(index.counts) - 1
	if last >= 0 && index.counts[last].vni == vni && (last >= index.sortedCount || delta > 0) {
		index.counts[last].count += delta
		return
	}
	if len(index.counts) == cap(index.counts) {
		index.listCounts()
		index.reallocate()
	}
	// A table from the disk is in ascending order.
	if count := len(index.counts); index.sortedCount == count && delta > 0 && (count == 0 || index.counts[count-1].vni < vni) {
		index.sortedCount++
	}
	index.counts = append(index.counts, segmentCount{vni, delta})
}

// listCounts returns the counts above zero, in ascending order of VNI. The next add invalidates them.
func (index *rackIndex) listCounts() []segmentCount {
	if index.sortedCount == len(index.counts) {
		return index.counts
	}
	var buffer [256]segmentCount
	changes := append(buffer[:0], index.counts[index.sortedCount:]...)
	slices.SortFunc(changes, func(left, right segmentCount) int { return cmp.Compare(left.vni, right.vni) })
	// The merge runs backwards, in place.
	counts, sorted := index.counts, index.counts[:index.sortedCount]
	start := len(counts)
	for len(sorted)+len(changes) > 0 {
		source := &changes
		if len(changes) == 0 || len(sorted) > 0 && sorted[len(sorted)-1].vni > changes[len(changes)-1].vni {
			source = &sorted
		}
		next := (*source)[len(*source)-1]
		if *source = (*source)[:len(*source)-1]; start < len(counts) && counts[start].vni == next.vni {
			counts[start].count += next.count
		} else {
			start--
			counts[start] = next
		}
	}
	index.counts = slices.DeleteFunc(counts[:copy(counts, counts[start:])], func(total segmentCount) bool { return total.count == 0 })
	if index.sortedCount = len(index.counts); cap(index.counts) > 2*len(index.counts)+2*minSpareCounts {
		index.reallocate()
	}
	return index.counts
}

// reallocate leaves a quarter of spare capacity, where append would double.
func (index *rackIndex) reallocate() {
	index.counts = append(make([]segmentCount, 0, len(index.counts)*5/4+minSpareCounts), index.counts...)
}
