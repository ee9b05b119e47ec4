package table

import (
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// maxDeferredTombstones bounds a Deferrals. Beyond it a tombstone takes effect at once.
	maxDeferredTombstones = 4096
	// reclaimTime covers three rounds of probes and the distribution of the resulting route.
	reclaimTime         = 1500 * time.Millisecond
	maxDeferralTime     = time.Minute
	deferralStepMinimum = 100 * time.Millisecond
)

// Deferrals holds the timeouts that would remove a live record of another rack. Such a tombstone
// shows that the VM left that rack, not that it has stayed away. It takes effect once the rack has been
// reachable for long enough to advertise a VM that has returned. The zero value is empty.
type Deferrals struct {
	byVNI  map[fabric.VNI][]deferral
	count  int
	nextAt fabric.Instant
}

type deferral struct {
	tombstone fabric.Address
	// rack is the location that the table keeps meanwhile.
	rack                    fabric.RackID
	addedAt, reachableSince fabric.Instant
}

// IsEmpty reports whether no tombstone is deferred.
func (d *Deferrals) IsEmpty() bool { return d.count == 0 }

func (d *Deferrals) find(key fabric.Key) *deferral {
	entries := d.byVNI[key.VNI]
	if index := slices.IndexFunc(entries, func(entry deferral) bool { return entry.tombstone.Key == key }); index >= 0 {
		return &entries[index]
	}
	return nil
}

// Add defers tombstone if it would remove a record of s in another rack. isNew is false for a repetition.
func (d *Deferrals) Add(now fabric.Instant, s *Segment, tombstone *fabric.Address) (isDeferred, isNew bool) {
	current, _ := s.Get(tombstone.MAC)
	if current.Location() == fabric.NoRack || current.Rack == tombstone.Rack || !tombstone.Supersedes(&current) {
		return false, false
	}
	added := deferral{*tombstone, current.Rack, now, now}
	if entry := d.find(tombstone.Key); entry != nil {
		if isNew = tombstone.Supersedes(&entry.tombstone); isNew {
			*entry = added
		}
		return true, isNew
	}
	if d.count >= maxDeferredTombstones {
		return false, false
	}
	if d.byVNI == nil {
		d.byVNI = map[fabric.VNI][]deferral{}
	}
	d.byVNI[tombstone.VNI] = append(d.byVNI[tombstone.VNI], added)
	d.count++
	return true, true
}

// Hides reports whether a deferred tombstone supersedes the live record.
func (d *Deferrals) Hides(record *fabric.Address) bool {
	return d.count > 0 && d.GetLatest(*record) != *record
}

// GetLatest returns the deferred tombstone that supersedes record, or else record.
func (d *Deferrals) GetLatest(record fabric.Address) fabric.Address {
	if entry := d.find(record.Key); entry != nil && entry.tombstone.Supersedes(&record) {
		return entry.tombstone
	}
	return record
}

// AppendSegment appends the deferred tombstones of vni.
func (d *Deferrals) AppendSegment(records []fabric.Address, vni fabric.VNI) []fabric.Address {
	for _, entry := range d.byVNI[vni] {
		records = append(records, entry.tombstone)
	}
	return records
}

// RemoveDue returns the tombstones that must take effect now: those whose rack has been reachable for
// reclaimTime or is no longer the table's location, and those that horizon would collect. isForced
// overrides the pacing of the scans.
func (d *Deferrals) RemoveDue(
	now fabric.Instant, isForced bool, horizon fabric.Timestamp, getLocation func(fabric.Key) fabric.RackID, isReachable func(fabric.RackID) bool,
) (due []fabric.Address) {
	if now < d.nextAt && !isForced {
		return nil
	}
	d.nextAt = now.Add(deferralStepMinimum)
	for _, vni := range slices.Sorted(maps.Keys(d.byVNI)) {
		remaining := d.byVNI[vni][:0]
		for _, entry := range d.byVNI[vni] {
			if !isReachable(entry.rack) {
				entry.reachableSince = fabric.Never
			} else if entry.reachableSince == fabric.Never {
				entry.reachableSince = now
			}
			if entry.reachableSince <= now.Add(-reclaimTime) || now.Sub(entry.addedAt) >= maxDeferralTime ||
				entry.tombstone.IsCollectable(horizon) || getLocation(entry.tombstone.Key) != entry.rack {
				due = append(due, entry.tombstone)
			} else {
				remaining = append(remaining, entry)
			}
		}
		if d.byVNI[vni] = remaining; len(remaining) == 0 {
			delete(d.byVNI, vni)
		}
	}
	d.count -= len(due)
	return due
}
