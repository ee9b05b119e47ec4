package edge

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

// prefetchChanges overlaps the cache misses of the first table.PrefetchBatchSize of records.
func (t *addressTable) prefetchChanges(records []fabric.Address) {
	records = records[:min(len(records), table.PrefetchBatchSize)]
	for index := range records {
		t.segments.PrefetchKey(records[index].VNI)
	}
	var prefetcher table.Prefetcher
	for index := range records {
		record := &records[index]
		if slot, fingerprint := t.findRecent(record); *slot == fingerprint {
			continue
		}
		if tenant := t.segments.Get(record.VNI); tenant != nil {
			table.Prefetch(tenant)
			prefetcher.Add(&tenant.Segment, record.MAC)
		}
	}
	prefetcher.Flush()
}
