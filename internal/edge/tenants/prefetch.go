package tenants

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

// PrefetchSegments overlaps the cache misses of finding and reading the tenant segments of records.
func (s *Set) PrefetchSegments(records []fabric.Address) {
	for index := range records {
		s.segments.PrefetchKey(records[index].VNI)
	}
	for index := range records {
		if tenant := s.segments.Get(records[index].VNI); tenant != nil {
			table.Prefetch(tenant)
		}
	}
}
