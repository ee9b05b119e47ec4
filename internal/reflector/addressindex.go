package reflector

import (
	"math/bits"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/replication/table"
)

// maxBufferedCount changes fit the processor's second-level cache.
const maxBufferedCount = 1 << 15

// addressIndex counts the live addresses of the replica, by rack and tenant segment.
type addressIndex struct {
	byRack table.Index[fabric.RackID, rackIndex]
	// racks holds the values of byRack by their ordinals.
	racks []*rackIndex
	// buffered holds the changes that the racks' counts lack. A table arrives by tenant segment, so applying each at once would touch another page.
	buffered  []rackChange
	liveCount int
	expired   fabric.ExpiredRacks
	// observer is nil until a client watches the table.
	observer TableObserver
}

type rackChange struct {
	ordinal int32
	segmentCount
}

// getRack returns an index whose addressCount and staticCount are current.
func (t *addressIndex) getRack(rack fabric.RackID) *rackIndex {
	index := t.byRack.Get(rack)
	if index == nil {
		index = &rackIndex{ordinal: int32(len(t.racks))}
		t.byRack.Set(rack, index)
		t.racks = append(t.racks, index)
	}
	return index
}

func (t *addressIndex) addToCount(rack fabric.RackID, key fabric.Key, delta int32) {
	if rack == fabric.NoRack {
		return
	}
	index := t.getRack(rack)
	index.addressCount, t.liveCount = index.addressCount+int(delta), t.liveCount+int(delta)
	if key.MAC == packet.GetRackMAC(rack) {
		index.staticCount += delta
	}
	if t.buffered = append(t.buffered, rackChange{index.ordinal, segmentCount{key.VNI, delta}}); len(t.buffered) == maxBufferedCount {
		t.applyBuffered()
	}
}

// recordsPerCachedRack sizes the cache of addTable.
const recordsPerCachedRack = 64

// addTable is addToCount for each live address of segment, with one change per rack.
func (t *addressIndex) addTable(segment *table.Segment) {
	racks := make([]fabric.RackID, 0, 16)
	// A search of byRack mispredicts a branch for most records. This direct-mapped cache rarely does.
	type cachedRack struct {
		id    fabric.RackID
		index *rackIndex
	}
	cache := make([]cachedRack, 1<<bits.Len(uint(segment.CountLive()/recordsPerCachedRack)))
	segment.VisitLive(func(mac fabric.MAC, rack fabric.RackID) {
		if mac == packet.GetRackMAC(rack) {
			t.addToCount(rack, fabric.Key{VNI: segment.VNI(), MAC: mac}, 1)
			return
		}
		cached := &cache[int(rack)&(len(cache)-1)]
		if cached.id != rack {
			*cached = cachedRack{rack, t.getRack(rack)}
		}
		if cached.index.unaddedCount++; cached.index.unaddedCount == 1 {
			racks = append(racks, rack)
		}
	})
	for _, rack := range racks {
		index := t.getRack(rack)
		t.addToCount(rack, fabric.Key{VNI: segment.VNI()}, index.unaddedCount)
		index.unaddedCount = 0
	}
}

// applyBuffered sorts the changes by rack first, if there are enough of them.
func (t *addressIndex) applyBuffered() {
	changes := t.buffered
	if t.buffered = changes[:0]; len(changes) > len(t.racks) {
		positions := make([]int32, len(t.racks)+1)
		for _, change := range changes {
			positions[change.ordinal+1]++
		}
		for ordinal := range t.racks {
			positions[ordinal+1] += positions[ordinal]
		}
		sorted := make([]rackChange, len(changes))
		for _, change := range changes {
			sorted[positions[change.ordinal]] = change
			positions[change.ordinal]++
		}
		changes = sorted
	}
	for _, change := range changes {
		t.racks[change.ordinal].add(change.vni, change.count)
	}
}

// listRackSegments returns the tenant segments with a live address in any of racks, in ascending order.
func (t *addressIndex) listRackSegments(racks ...fabric.RackID) (vnis []fabric.VNI) {
	t.applyBuffered()
	for _, rack := range racks {
		totals := t.getRack(rack).listCounts()
		hosted := make([]fabric.VNI, len(totals))
		for index := range totals {
			hosted[index] = totals[index].vni
		}
		vnis = fabric.MergeSorted(vnis, hosted)
	}
	return vnis
}
