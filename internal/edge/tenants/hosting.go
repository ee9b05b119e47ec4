package tenants

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/replication/table"
)

// A table of more than maxScannedCount addresses has its index before the first broadcast. The scan would delay the switch's
// echo replies, and its neighbors would steer around it.
const maxScannedCount = 1 << 15

// hostingIndex spares a broadcast the scan of its tenant segment.
type hostingIndex struct {
	// addressCounts holds the number of live addresses of the table in each rack that has one.
	addressCounts table.Index[fabric.RackID, int32]
	// changes is not in addressCounts yet. A count costs two dependent cache misses, and a batch shares them.
	changes []locationChange
	// racks caches ListHostingRacks for partialVersion, or is nil.
	racks          []*paths.Rack
	partialVersion uint32
	// scan is nil unless addressCounts is incomplete.
	scan *fillScan
}

type locationChange struct{ previous, current fabric.RackID }

// maxBufferedChanges bounds hostingIndex.changes. So does the number of hosting racks, so a small index stays small.
const maxBufferedChanges = 1024

func (index *hostingIndex) applyChanges() {
	for batch := range slices.Chunk(index.changes, table.PrefetchBatchSize) {
		for _, change := range batch {
			index.addressCounts.PrefetchKey(change.current)
			index.addressCounts.PrefetchKey(change.previous)
		}
		for _, change := range batch {
			table.PrefetchHead(index.addressCounts.Get(change.current))
			table.PrefetchHead(index.addressCounts.Get(change.previous))
		}
		for _, change := range batch {
			index.addToCount(change.current, 1)
			index.addToCount(change.previous, -1)
		}
	}
	index.changes = index.changes[:0]
}

// addToCount invalidates racks only if rack gains its first address or loses its last.
func (index *hostingIndex) addToCount(rack fabric.RackID, delta int32) {
	switch count := index.addressCounts.Get(rack); {
	case rack == fabric.NoRack:
	case count == nil:
		index.addressCounts.Set(rack, new(delta))
		index.racks = nil
	case *count+delta == 0:
		index.addressCounts.Delete(rack)
		index.racks = nil
	default:
		*count += delta
	}
}

func (tenant *Segment) buildHostingIndex() {
	index := new(hostingIndex)
	tenant.VisitLive(func(_ fabric.MAC, rack fabric.RackID) { index.addToCount(rack, 1) })
	tenant.hosting = index
}

// updateHostingIndex follows a change of the table.
func (tenant *Segment) updateHostingIndex(previous, current fabric.RackID) {
	if index := tenant.hosting; index != nil {
		index.changes = append(index.changes, locationChange{previous, current})
		if len(index.changes) >= min(maxBufferedChanges, index.addressCounts.Count()) {
			index.applyChanges()
		}
	} else if previous == fabric.NoRack {
		tenant.indexLargeTable()
	}
}

func (tenant *Segment) indexLargeTable() {
	if tenant.CountLive() > maxScannedCount {
		tenant.buildHostingIndex()
	}
}

// ListHostingRacks returns each rack that has a live address in tenant, in ascending order.
func (s *Set) ListHostingRacks(tenant *Segment) []*paths.Rack {
	if tenant.hosting == nil {
		tenant.buildHostingIndex()
	}
	index := tenant.hosting
	index.applyChanges()
	if version := tenant.GetHostingVersion(); index.racks == nil || version != index.partialVersion {
		ids := tenant.AppendHostingRacks(index.addressCounts.ListKeys())
		if index.scan != nil {
			ids = append(ids, index.scan.racks...)
		}
		slices.Sort(ids)
		ids = slices.Compact(ids)
		index.racks, index.partialVersion = make([]*paths.Rack, len(ids)), version
		for position, id := range ids {
			index.racks[position] = s.paths.GetOrCreateRack(id)
		}
	}
	return index.racks
}
