package edge

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// A collection scans the table, and every switch hears of a new horizon at the same time. So each waits a
// random time of up to collectionSpread per address, which is about 1,000 times the cost of its scan.
const collectionSpread, maxCollectionDelay = 10 * time.Microsecond, 20 * time.Second

func (state *syncState) advanceVerification(verifiedAt fabric.Timestamp, isProven bool) {
	if state.retention.VerifiedAt = max(state.retention.VerifiedAt, verifiedAt); isProven {
		state.provenAt = max(state.provenAt, verifiedAt)
	}
}

// revokeVerification follows a reflector's news of a collection from before it lost its disk. Until then it
// may have served an address whose tombstone was collected.
func (s *Switch) revokeVerification(status *wire.Status) {
	if status.DiscardedHorizon > s.sync.heardHorizon {
		s.sync.retention.VerifiedAt = s.sync.provenAt
	}
}

// followRetention collects the tombstones that a synchronized reflector has collected.
func (s *Switch) followRetention(now fabric.Instant, f *feed) {
	own, theirs := &s.sync.retention, f.status.Retention
	if theirs.Horizon == 0 && own.Horizon != 0 || own.VerifiedAt < f.status.DiscardedHorizon {
		// The reflector has discarded its table, and may lack tombstones that this switch has missed.
		return
	}
	s.sync.advanceVerification(theirs.Horizon, true)
	if s.sync.advanceVerification(theirs.VerifiedAt, f.status.IsComplete); theirs.Horizon <= own.Horizon {
		return
	}
	if s.sync.collectAt == 0 {
		spread := min(time.Duration(s.addresses.liveCount)*collectionSpread, maxCollectionDelay)
		s.sync.collectAt = now.Add(time.Duration(s.aging.phase * float64(spread)).Truncate(s.config.BFDInterval))
	}
	if now < s.sync.collectAt {
		return
	}
	own.Horizon, s.sync.collectAt = theirs.Horizon, 0
	// A replay may repeat a collected tombstone, which must again stop the location that follows it.
	s.addresses.recent.Clear()
	for tenant := range s.addresses.segments.Values() {
		tenant.DeleteTombstonesFunc(func(record *fabric.Address, _ bool) bool { return record.IsCollectable(own.Horizon) })
		tenant.collectBindings(own.Horizon)
	}
}
