package replica

import (
	"cmp"
	"iter"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/timing"
)

// A rack announces every VM on a new link, and its switches probe the unverified records that they are asked about. So it denies an
// address by having a working link for long enough, while the address stays absent.

const denialTime = timing.DenialTime

// isDeniedAt reports whether the absence of record from a table that had every VM of its rack at answeredAt is a denial.
func isDeniedAt(answeredAt fabric.Timestamp, record unverifiedRecord, origin wire.Origin) bool {
	return record.isAnnounced() && !origin.IsBackup && answeredAt >= max(origin.Held.Start, origin.Held.End, record.getClaimTime()).Add(denialTime)
}

// receiveRackDenial passes a switch's on to the mesh, because the inquiry may be another reflector's.
func (p *Peer) receiveRackDenial(now fabric.Instant, message *wire.RackDenial) {
	var accepted wire.RackDenial
	for record := range listUnverifiedRecords(&message.Records) {
		if !p.isReflector && !p.Racks.Contains(record.getRack()) {
			continue
		}
		record.appendTo(&accepted.Records)
		p.server.withdrawUnproven(now, record)
		if known := p.server.unverifiedRecords.byKey[record.getKey()]; known != nil && known.record.getClaimTime() == record.getClaimTime() {
			known.isDeniedByRack = true
		}
	}
	if !accepted.IsEmpty() {
		p.relayToMesh(&accepted)
	}
}

// rackAnswers holds the racks that have had a working link to a reachable switch.
type rackAnswers struct {
	// byRack is nil before the first update. Only get returns a current answeredAt.
	byRack map[fabric.RackID]rackAnswer
	// linkVersion is ServerHost.GetLinkVersion at the last update.
	linkVersion uint64
	// flushedAt is the last update that has answered for the racks that were due.
	flushedAt fabric.Instant
}

type rackAnswer struct {
	// dueAt is when the rack will have announced every VM, or zero while it has no working link.
	dueAt fabric.Instant
	// answeredAt is the latest instant at which the table had every VM of the rack, or zero.
	answeredAt fabric.Instant
	// linkedAt is the last call of updateLinks at which the rack had a working link.
	linkedAt fabric.Instant
}

func (answers *rackAnswers) get(rack fabric.RackID) rackAnswer {
	answer := answers.byRack[rack]
	if answer.dueAt != 0 && answers.flushedAt >= answer.dueAt {
		answer.answeredAt = answers.flushedAt
	}
	return answer
}

// update visits the racks only if some link has changed. Without isFlushed some switch may still hold their routes.
func (answers *rackAnswers) update(now fabric.Instant, host ServerHost, isFlushed bool) {
	if version := host.GetLinkVersion(); answers.byRack == nil || version != answers.linkVersion {
		answers.linkVersion = version
		answers.updateLinks(now, host.ListLinkedRacks())
	}
	if isFlushed && len(answers.byRack) > 0 {
		answers.flushedAt = now
	}
}

// updateLinks takes the racks that have a working link now.
func (answers *rackAnswers) updateLinks(now fabric.Instant, linked iter.Seq[fabric.RackID]) {
	if answers.byRack == nil {
		answers.byRack = map[fabric.RackID]rackAnswer{}
	}
	linkedCount := 0
	for rack := range linked {
		answer := answers.byRack[rack]
		answer.dueAt, answer.linkedAt = cmp.Or(answer.dueAt, now.Add(denialTime)), now
		answers.byRack[rack], linkedCount = answer, linkedCount+1
	}
	if linkedCount == len(answers.byRack) {
		return
	}
	for rack, answer := range answers.byRack {
		if answer.linkedAt == now {
			continue
		}
		if answeredAt := answers.get(rack).answeredAt; answeredAt == 0 {
			delete(answers.byRack, rack)
		} else {
			answers.byRack[rack] = rackAnswer{answeredAt: answeredAt}
		}
	}
}

// postpone follows a route for an unverified record of rack, which is therefore still announcing.
func (answers *rackAnswers) postpone(now fabric.Instant, rack fabric.RackID) {
	if answer := answers.get(rack); answer.dueAt != 0 {
		answer.dueAt = max(answer.dueAt, now.Add(announcementTime))
		answers.byRack[rack] = answer
	}
}
