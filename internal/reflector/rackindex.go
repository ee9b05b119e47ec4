package reflector

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// rackIndex counts one rack's live addresses per tenant segment.
type rackIndex struct {
	// counts is in ascending order of VNI, and has no count of zero.
	counts       []segmentCount
	addressCount int
}

type segmentCount struct {
	vni   fabric.VNI
	count int32
}

func (index *rackIndex) add(vni fabric.VNI, delta int32) {
	index.addressCount += int(delta)
	position, isFound := index.find(vni)
	if !isFound {
		if len(index.counts) == cap(index.counts) {
			index.reallocate()
		}
		index.counts = slices.Insert(index.counts, position, segmentCount{vni, delta})
		return
	}
	if index.counts[position].count += delta; index.counts[position].count == 0 {
		if index.counts = slices.Delete(index.counts, position, position+1); cap(index.counts) > 2*len(index.counts)+2*minSpareCounts {
			index.reallocate()
		}
	}
}

// find tests the last element first, because the disk and a copy of a table are in ascending order.
func (index *rackIndex) find(vni fabric.VNI) (position int, isFound bool) {
	last := len(index.counts) - 1
	switch {
	case last < 0 || index.counts[last].vni < vni:
		return last + 1, false
	case index.counts[last].vni == vni:
		return last, true
	}
	return slices.BinarySearchFunc(index.counts, vni, func(total segmentCount, vni fabric.VNI) int { return cmp.Compare(total.vni, vni) })
}

const minSpareCounts = 8

// reallocate leaves a quarter of spare capacity, where append would double.
func (index *rackIndex) reallocate() {
	index.counts = append(slices.Grow([]segmentCount(nil), len(index.counts)*5/4+minSpareCounts), index.counts...)
}
