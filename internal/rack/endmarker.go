package rack

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// Reflectors that have lost their tables answer nothing until each switch has its racks' end markers (journal/end-marker.md).

// maxAwaitedRounds is the number of announcements of one VM after which an end marker no longer waits for an answer.
// A stopped guest, or one whose switch has no reflector, gets none.
const maxAwaitedRounds = 4

// endQuery is a switch's latest request for the end marker.
type endQuery struct {
	id fabric.Instant
	// lastArrivalOrder excludes the later arrivals, which may never pause.
	lastArrivalOrder uint32
}

// answerPathRequest returns the query in request for as long as the rack is announcing. A reply without it is the end marker.
func (host *Host) answerPathRequest(now fabric.Instant, rack *rack, source *link, request *packet.Packet) {
	source.token.update(now, request)
	reply := packet.Packet{Kind: packet.KindPathReply, Rack: rack.id, RequestedAt: request.RequestedAt, AcceptsReceipts: true, AcceptsSwitchCounts: true}
	if id := request.RelayedAt; id != 0 {
		if id != source.endQuery.id {
			source.endQuery = endQuery{id, rack.vms.arrivalCount}
		}
		// The announcements begin when this end of the link is up.
		if !source.session.IsUp() || rack.isAnnouncing(source.endQuery.lastArrivalOrder) {
			reply.RelayedAt = id
		}
	}
	host.sendPacket(source, &reply)
}

// isAnnouncing reports whether some VM up to lastArrivalOrder has an announcement that no switch has answered.
func (rack *rack) isAnnouncing(lastArrivalOrder uint32) bool {
	for index := 0; index < len(rack.vms.entries) && rack.vms.pendingCount > 0; index++ {
		if entry := &rack.vms.entries[index]; entry.arrivalOrder <= lastArrivalOrder && entry.awaitsAnswer() && !rack.isDeclined(entry) {
			return true
		}
	}
	return false
}

// awaitsAnswer is false for a deletion, which a switch may answer only once it has a table.
func (entry *vm) awaitsAnswer() bool {
	isAccepted := entry.acceptedLinks != 0 || !entry.isManaged && entry.announcement == 0
	return entry.isPending() && entry.state == slotHosted && !isAccepted && entry.progress != progressReturned && entry.sentRoundCount < maxAwaitedRounds
}

// isDeclined reports whether the switches refuse the running announcement of entry, or one defers it.
func (rack *rack) isDeclined(entry *vm) bool {
	generation, isDeferred := rack.vms.duplicates[entry.key]
	return isDeferred && generation == entry.generation || rack.vms.admissions[entry.key] != nil && rack.isRefusedByAll(entry.key)
}
