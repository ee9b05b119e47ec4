package rack

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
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
	revision   fabric.Timestamp
	acceptedAt fabric.Instant
}

// startDeletion announces the withdrawal of the stopped VM at index. That keeps its version, so it deletes no later location epoch.
func (rack *rack) startDeletion(now fabric.Instant, index slot) {
	entry := &rack.vms.entries[index]
	if earlier, isFound := rack.vms.deletedByKey[entry.key]; isFound {
		rack.vms.release(earlier)
	}
	entry.recordDeletion()
	entry.activity, rack.vms.deletedByKey[entry.key] = activityActive, index
	rack.startTimer(now, index, timerUrgent)
}

// handleDeletionAck handles an answer about the deleted VM at index.
func (announcer *announcer) handleDeletionAck(now fabric.Instant, rack *rack, index slot, ack *packet.Ack) {
	winner := fabric.Address{Sequence: ack.WinningSequence, Revision: ack.WinningRevision}
	switch entry := &rack.vms.entries[index]; {
	case ack.Refusal != packet.NotRefused:
		if rack.isRefusedByAll(entry.key) {
			rack.vms.release(index)
		}
	case ack.IsAccepted && !ack.IsDeleted || !entry.hasVersionOf(ack):
	case ack.IsElsewhere && (winner.Sequence > entry.sequence || !ack.IsDeleted && !ack.IsAccepted) && entry.outranks(&winner):
		// The VM had come back from that location epoch. Only the other rack knows whether a guest still runs there.
		entry.adopt(&winner)
		entry.stepAbove(challengeOffset, announcer.host.readFabricTime(now, rack))
		entry.state = slotDeleting
		rack.startTimer(now, index, timerUrgent)
	case ack.IsAccepted, entry.state == slotRetained && ack.IsDeleted && !ack.IsElsewhere && ack.WinningSequence == entry.sequence:
		// A sibling that has the tombstone already may reject the deletion. Every table can still lose that.
		rack.vms.retainDeletion(now, index)
	case ack.WinningSequence == entry.sequence && !ack.IsElsewhere && entry.state != slotRetained:
		// An earlier process has not saved its last revision. Any nonzero one makes the next ack name that.
		entry.stepAbove(time.Nanosecond, announcer.host.readFabricTime(now, rack))
		entry.revision = max(entry.revision, ack.WinningRevision)
		rack.startTimer(now, index, timerUrgent)
	default:
		rack.vms.release(index)
	}
}

// repeatDeletion follows a switch's query about a VM that the rack does not host. If another rack has the address, a partition may have
// hidden that claim from the accepted deletion. If the switch ages it here, the fabric has lost the deletion.
func (rack *rack) repeatDeletion(now fabric.Instant, query *packet.IdleQuery) {
	index, isFound := rack.vms.deletedByKey[query.Key]
	if !isFound {
		return
	}
	entry := &rack.vms.entries[index]
	isHidden := query.Location == packet.LocationElsewhere && entry.claim != claimOrdinary
	if !entry.isPending() && (isHidden || query.Location == packet.LocationUnstated) {
		rack.startTimer(now, index, timerUrgent)
	}
}

func (table *vmTable) isDeletionPending(key fabric.Key) bool {
	index, isFound := table.deletedByKey[key]
	return isFound && table.entries[index].isPending()
}

// retainDeletion ends the announcement of the deleted VM at index, and keeps its slot.
func (table *vmTable) retainDeletion(now fabric.Instant, index slot) {
	entry := &table.entries[index]
	table.forgetDeletedAdmission(entry.key)
	if table.setPending(entry, false); entry.state != slotRetained {
		entry.state = slotRetained
		table.deletions = append(table.deletions, retainedDeletion{entry.key, entry.sequence, entry.revision, now})
		table.expireDeletions(now)
	}
}

func (table *vmTable) expireDeletions(now fabric.Instant) {
	for len(table.deletions) > maxRetainedDeletions || len(table.deletions) > 0 && now.Sub(table.deletions[0].acceptedAt) > deletionRetention {
		oldest := table.deletions[0]
		table.deletions = table.deletions[1:]
		// The VM may have been created again, under a higher version.
		if index, isFound := table.deletedByKey[oldest.key]; isFound {
			if entry := &table.entries[index]; entry.state == slotRetained && entry.sequence == oldest.sequence && entry.revision == oldest.revision {
				table.release(index)
			}
		}
	}
}

// endDeletion follows numberLocationEpoch, whose version replaces any deletion of key.
func (table *vmTable) endDeletion(key fabric.Key) {
	if index, isFound := table.deletedByKey[key]; isFound {
		table.release(index)
	}
}
