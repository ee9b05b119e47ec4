package reflector

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// rackIndex counts one rack's live addresses per tenant segment. It is read only when a switch
// synchronizes, so a change is an append, where a map would cost several cache misses.
type rackIndex struct {
	// counts holds sorted totals up to compactedLength, and changes after that.
	counts          []segmentCount
	compactedLength int
	addressCount    int
}

type segmentCount struct {
	vni   fabric.VNI
	count int32
}

func (index *rackIndex) add(vni fabric.VNI, delta int32) {
	index.addressCount += int(delta)
	if last := len(index.counts) - 1; last >= index.compactedLength && index.counts[last].vni == vni {
		index.counts[last].count += delta
		return
	}
	if index.counts = append(index.counts, segmentCount{vni, delta}); len(index.counts) > 2*index.compactedLength+256 {
		index.compact()
	}
}

// compact returns the tenant segments that have addresses, in ascending order.
func (index *rackIndex) compact() []segmentCount {
	if len(index.counts) == index.compactedLength {
		return index.counts
	}
	slices.SortFunc(index.counts, func(left, right segmentCount) int { return cmp.Compare(left.vni, right.vni) })
	totals := index.counts[:0]
	for _, change := range index.counts {
		if last := len(totals) - 1; last >= 0 && totals[last].vni == change.vni {
			totals[last].count += change.count
		} else {
			totals = append(totals, change)
		}
	}
	index.counts = slices.DeleteFunc(totals, func(total segmentCount) bool { return total.count == 0 })
	index.compactedLength = len(index.counts)
	return index.counts
}
