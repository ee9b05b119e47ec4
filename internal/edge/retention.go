package edge

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
)

// A collection scans the table, and every switch hears of a new floor at the same time. So each waits a
// random time of up to collectionSpread per address, which is about 1,000 times the cost of its scan.
const collectionSpread, maxCollectionDelay = 10 * time.Microsecond, 20 * time.Second

// collectTombstones runs at most one step per Advance.
func (s *Switch) collectTombstones(now fabric.Instant) {
	switch t := &s.addresses; {
	case !t.replica.HasTombstonesDue():
		t.collectAt = 0
	case t.collectAt == 0:
		spread := min(time.Duration(t.liveCount)*collectionSpread, maxCollectionDelay)
		t.collectAt = now.Add(time.Duration(s.device.Phase * float64(spread)))
	case now >= t.collectAt:
		t.replica.CollectTombstones()
	}
}
