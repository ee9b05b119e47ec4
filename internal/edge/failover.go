package edge

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// While the mesh is incomplete, a switch may hold the only copy of a change that its side can reach: the
// reflector that fed it has failed before passing it on, or is beyond a partition that this switch bridges.
// A switch that restarts would then get an older location than it held before.

// returnInterval batches the returned changes. It is well below startupGrace, for which such a switch waits.
const returnInterval = 100 * time.Millisecond

// latestChanges holds the last changes, and differences that a synchronization has found. They cover the time that a route takes to another site.
type latestChanges struct {
	entries [128]latestChange
	count   uint
}

type latestChange struct {
	key fabric.Key
	// holders has the bit of each feed that has sent or received the change in its current session.
	holders uint64
}

func (latest *latestChanges) add(key fabric.Key, source *feed) {
	latest.entries[latest.count%uint(len(latest.entries))] = latestChange{key, source.bit}
	latest.count++
}

// removeHolder follows the end of the session of f, whose reflector may return without its table.
func (latest *latestChanges) removeHolder(f *feed) {
	for index := range latest.entries {
		latest.entries[index].holders &^= f.bit
	}
}

// returnLatestChanges sends an active feed the changes that no reflector of its component is known to hold.
func (s *Switch) returnLatestChanges(now fabric.Instant, f *feed) {
	if !f.isActive || f.status.IsMeshComplete || now < f.returnAt || s.sync.retention.VerifiedAt < s.sync.heardHorizon {
		return
	}
	f.returnAt = now.Add(returnInterval)
	sideMask := f.bit
	for _, other := range s.feeds {
		if other.hasStatus && other.sharesComponent(f) {
			sideMask |= other.bit
		}
	}
	var records []fabric.Address
	for index := range s.addresses.latest.entries {
		change := &s.addresses.latest.entries[index]
		if change.holders&sideMask != 0 {
			continue
		}
		change.holders |= f.bit
		if tenant := s.addresses.segments.Get(change.key.VNI); tenant != nil {
			if record, isKnown := tenant.Get(change.key.MAC); isKnown {
				records = append(records, s.addresses.deferred.GetLatest(record))
			}
		}
	}
	if len(records) > 0 {
		f.connection.Send(&wire.Addresses{IsBulk: true, Records: records})
	}
}
