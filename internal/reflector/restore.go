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
	for _, s := range tables {
		r.server.Restore(s)
		locations = locations[:0]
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
func (t *addressIndex) prefetchRacks(locations []restoredLocation) {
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
	r.disk.RestoreMetadata(metadata)
	r.server.RestoreRetention(metadata.Retention)
	r.clock.AdvanceTo(r.recovery.startedAt, metadata.SavedAt)
}
