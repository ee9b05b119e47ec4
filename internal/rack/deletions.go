package rack

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
)

// A rack keeps its accepted deletions of managed VMs, and announces them again when a link comes up.
// The switch may have restarted together with every reflector that stored them, and the remaining
// nodes would then keep the address until it ages out.
const (
	deletionRetention    = 5 * time.Minute
	maxRetainedDeletions = 4096
	// deletionRepeatDelay lets another rack announce the address first, if it has been created again there.
	deletionRepeatDelay = 2 * time.Second
)

type retainedDeletion struct {
	key        fabric.Key
	sequence   fabric.Sequence
	acceptedAt fabric.Instant
}

// retainDeletion ends the announcement of the deleted VM at index, and keeps its slot.
func (table *vmTable) retainDeletion(now fabric.Instant, index slot) {
	entry := &table.entries[index]
	delete(table.admissions, entry.key)
	if table.setPending(entry, false); !entry.isRetained {
		entry.isRetained = true
		table.deletions = append(table.deletions, retainedDeletion{entry.key, entry.sequence, now})
		table.expireDeletions(now)
	}
}

func (table *vmTable) expireDeletions(now fabric.Instant) {
	for len(table.deletions) > maxRetainedDeletions || len(table.deletions) > 0 && now.Sub(table.deletions[0].acceptedAt) > deletionRetention {
		oldest := table.deletions[0]
		table.deletions = table.deletions[1:]
		// The VM may have been created again, under a higher number.
		if index, isFound := table.byKey[oldest.key]; isFound && table.entries[index].isRetained && table.entries[index].sequence == oldest.sequence {
			table.release(index)
		}
	}
}
