package tenants

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// A collection scans the table, and every switch hears of a new watermark at the same time. So each waits a
// random time of up to collectionSpread per address, which is about 1,000 times the cost of its scan.
const collectionSpread, MaxCollectionDelay = 10 * time.Microsecond, 20 * time.Second

// CollectTombstones runs at most one step per Advance.
func (s *Set) CollectTombstones(now fabric.Instant) {
	switch {
	case !s.replica.HasTombstonesDue():
		s.collectAt = 0
	case s.collectAt == 0:
		spread := min(time.Duration(s.liveCount)*collectionSpread, MaxCollectionDelay)
		s.collectAt = now.Add(time.Duration(s.Phase * float64(spread)))
	case now >= s.collectAt:
		s.replica.CollectTombstones()
	}
}

// GetWatermark returns the fabric time below which tombstones may have been collected.
func (s *Set) GetWatermark() fabric.Timestamp { return s.replica.GetWatermark() }
