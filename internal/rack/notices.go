package rack

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// A switch whose table lacks a VM says so in a IdleQuery request, until the rack answers that. From then on the repair is
// the rack's: the VM is superseded, or announced until it has an ack.

// applyNotice compares the VM that request names with the table of the switch at source.
func (announcer *announcer) applyNotice(now fabric.Instant, rack *rack, source *link, request *packet.Packet) {
	index, entry := rack.vms.findHosted(request.IdleQuery.Key)
	if entry == nil || entry.activity != activityActive {
		rack.repeatDeletion(now, &request.IdleQuery)
		return
	}
	if request.IdleQuery.Location != packet.LocationUnstated {
		entry.endContest()
	}
	if request.IdleQuery.IsDenied {
		announcer.handleAck(now, rack, source, packet.Ack{Key: entry.key, Refusal: packet.RefusedSegment})
	} else if rack.vms.admissions[entry.key][source.peer.RouterID] == packet.RefusedSegment {
		announcer.handleAck(now, rack, source, packet.Ack{Key: entry.key})
	}
	if request.IdleQuery.Location == packet.LocationElsewhere && !entry.isManaged && source.dateClaim(now, request) > max(announcer.host.environment.Now, entry.unverifiedAt) {
		// The claim follows the VM's return to the fabric, so it is no move that the restart has missed. For a managed VM
		// that may be an aborted migration, which only the version in an ack tells from a duplicate.
		entry.recordDuplicate()
	}
	switch location := request.IdleQuery.Location; {
	case location == packet.LocationElsewhere && entry.hasMovedAt(now, source.dateClaim(now, request)):
		announcer.host.lifecycle.supersedeVM(now, rack, entry)
	case location != packet.LocationUnstated && entry.isUnverified():
		entry.recordVerification()
		rack.startTimer(now, index, timerUrgent)
	case location >= packet.LocationAbsent && entry.isAccepted():
		entry.lowerAcceptance(acceptanceOutdated)
		rack.startTimer(now, index, timerBulk)
	}
}

// dateClaim returns when another rack claimed the address of request, however long that has waited in a socket.
func (link *link) dateClaim(now fabric.Instant, request *packet.Packet) fabric.Instant {
	delay := max(0, time.Duration(link.token.clock.Read(now)-fabric.Timestamp(request.RequestedAt)))
	return now.Add(-delay - request.IdleQuery.Duration)
}

// hasMovedAt reports whether another rack's claim at claimedAt ends the location epoch of an unmanaged VM. It does not if the
// guest has sent a later frame, with which a switch can still take the address back.
func (entry *vm) hasMovedAt(now, claimedAt fabric.Instant) bool {
	isSeen := entry.hasPort && entry.seenAt > claimedAt && entry.seenAt != 0 && now.Sub(entry.seenAt) < learningTime
	return !entry.isManaged && entry.canBeSuperseded() && claimedAt > entry.presentAt && !isSeen
}

// isUnverified reports whether entry is an emulated, unmanaged VM of an earlier process. So that it claims nothing
// until a switch has stated that it has not moved, its frames have no date, and it answers no probe.
func (entry *vm) isUnverified() bool {
	return entry.provenance == provenanceRestored && !entry.hasPort && !entry.isManaged
}
