package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
)

type restoredLocation struct {
	mac  fabric.MAC
	rack fabric.RackID
}

// Restore takes over the tables from the disk. The reflector has no records yet.
func (r *Reflector) Restore(now fabric.Instant, tables []table.Segment) {
	var locations []restoredLocation
	for _, loaded := range tables {
		s := r.addresses.getOrCreate(loaded.VNI())
		s.Segment, locations = loaded, locations[:0]
		r.addresses.rackDigests.AddSegment(&s.Segment)
		s.VisitLive(func(mac fabric.MAC, rack fabric.RackID) { locations = append(locations, restoredLocation{mac, rack}) })
		for batch := range slices.Chunk(locations, table.PrefetchBatchSize) {
			r.addresses.prefetchRacks(batch)
			for _, location := range batch {
				r.recordLocation(now, fabric.Key{VNI: s.VNI(), MAC: location.mac}, fabric.NoRack, location.rack)
			}
		}
	}
}

// prefetchRacks loads the end of each rack's index, where a tenant segment in ascending order goes.
func (t *addressTable) prefetchRacks(locations []restoredLocation) {
	indexes := make([]*rackIndex, 0, table.PrefetchBatchSize)
	for _, location := range locations {
		index := t.getRack(location.rack)
		table.Prefetch(index)
		indexes = append(indexes, index)
	}
	for _, index := range indexes {
		if count := len(index.counts); count > 0 {
			table.Prefetch(&index.counts[count-1])
		}
	}
}

// RestoreMetadata loads the rest of the disk's contents.
func (r *Reflector) RestoreMetadata(metadata node.StoreMetadata) {
	r.retention, r.restoredVerifiedAt, r.disk.metadata = metadata.Retention, metadata.Retention.VerifiedAt, metadata
	for _, n := range r.neighbors {
		n.syncedUntil = metadata.SavedAt
	}
}
