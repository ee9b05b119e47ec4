package reflector

import (
	"maps"
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// A fabric that has run with empty disks has a floor above a backup, although it never had those records. A rack with a
// working link has announced its VMs to that fabric. For any other rack the backup may be the only copy.

// reinstatement holds the live records of a restored backup that a floor has discarded. It is nil for any other store.
type reinstatement map[fabric.RackID][]fabric.Address

// recordDiscard follows the removal of record from the table, or from what the disk has supplied.
func (r *Reflector) recordDiscard(record *fabric.Address) {
	if r.addSuspect(record); r.reinstatement != nil && !record.IsWithdrawn() {
		r.reinstatement[record.Rack] = append(r.reinstatement[record.Rack], *record)
	}
}

// reinstateBackup ends a recovery. It replaces no record, because a later VM with the same MAC may have a lower sequence number.
func (r *Reflector) reinstateBackup(now fabric.Instant) {
	if len(r.reinstatement) == 0 {
		return
	}
	reinstatedCount := 0
	for _, rack := range slices.Sorted(maps.Keys(r.reinstatement)) {
		// A rack without any attachment may be in the configuration of other reflectors. If not, expireUnattachedRacks removes it.
		if r.hasWorkingLink(rack) || len(r.attachments[rack]) > 0 && !r.isFabricRack(rack) {
			continue
		}
		for _, record := range r.reinstatement[rack] {
			if _, isKnown := r.server.GetAddress(record.Key); !isKnown {
				r.server.MergeAddress(now, &record)
				reinstatedCount++
			}
		}
	}
	r.reinstatement = nil
	r.logger.Info("kept the backup's addresses of racks without a working link", "addresses", reinstatedCount)
}
