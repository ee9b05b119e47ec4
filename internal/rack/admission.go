package rack

import (
	"fmt"
	"maps"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// admission holds the latest answer of each switch to whether the rack may host one VM.
type admission map[fabric.RouterID]packet.Refusal

// QueryAdmission asks the switches that have not answered yet whether rack id may host its VM with key.
// VMStatus has the result.
func (host *Host) QueryAdmission(now fabric.Instant, id fabric.RackID, key fabric.Key) {
	rack, index, err := host.lookUpVM(id, key)
	if err != nil {
		return
	}
	query := packet.Announcement{Key: key, IsQuery: true}
	switch entry := &rack.vms.entries[index]; {
	case !entry.isManaged || entry.isAccepted():
	case entry.activity == activityPrepared && entry.sequence != 0:
		// Its activation will add a revision.
		query.Revision = host.readFabricTime(now, rack)
	default:
		query.Revision = entry.revision
	}
	host.announcer.sendQueries(now, rack, query, rack.getAdmission(key))
}

func (announcer *announcer) sendQueries(now fabric.Instant, rack *rack, query packet.Announcement, answers admission) {
	for index := range rack.links {
		if link := &rack.links[index]; link.isAwaited(answers) {
			announcer.queueEntry(now, rack, link, query)
		}
	}
}

// QueryCandidate is QueryAdmission for a VM that rack id is about to host. It returns why a switch refuses it, or "",
// and whether every switch that is up has answered. The rack keeps the answers until ForgetCandidate.
// With a sequence other than zero, the answers also update GetTableSequence.
func (host *Host) QueryCandidate(now fabric.Instant, id fabric.RackID, key fabric.Key, sequence fabric.Sequence) (refusal string, isComplete bool) {
	rack := host.racksByID[id]
	if rack == nil {
		return "", true
	}
	if rack.migrations.candidates == nil {
		rack.migrations.candidates = map[fabric.Key]admission{}
	}
	if rack.migrations.candidates[key] == nil {
		rack.migrations.candidates[key] = admission{}
	}
	host.announcer.sendQueries(now, rack, packet.Announcement{Key: key, Sequence: sequence, IsQuery: true}, rack.migrations.candidates[key])
	return rack.describeAnswers(key, rack.migrations.candidates[key])
}

// ForgetCandidate ends QueryCandidate.
func (host *Host) ForgetCandidate(id fabric.RackID, key fabric.Key) {
	if rack := host.racksByID[id]; rack != nil {
		delete(rack.migrations.candidates, key)
	}
}

func (rack *rack) recordCandidateAnswer(source *link, ack *packet.Ack) {
	if answers := rack.migrations.candidates[ack.Key]; answers != nil {
		answers[source.peer.RouterID] = ack.Refusal
	}
	if arrival := rack.migrations.arrivals[ack.Key]; arrival != nil {
		arrival.tableSequence = max(arrival.tableSequence, ack.WinningSequence)
	}
}

// GetTableSequence returns the highest number that a switch has reported for the inactive VM with key, or zero.
func (host *Host) GetTableSequence(id fabric.RackID, key fabric.Key) fabric.Sequence {
	if rack := host.racksByID[id]; rack != nil && rack.migrations.arrivals[key] != nil {
		return rack.migrations.arrivals[key].tableSequence
	}
	return 0
}

// isAwaited reports whether the switch of link can answer, and is not in answers.
func (link *link) isAwaited(answers admission) bool {
	_, isAnswered := answers[link.peer.RouterID]
	return !isAnswered && link.session.IsUp() && link.token.epoch != 0
}

func (rack *rack) getAdmission(key fabric.Key) admission {
	table := &rack.vms
	if table.admissions[key] == nil {
		table.admissions[key] = admission{}
	}
	return table.admissions[key]
}

// recordAdmission keeps no state for a VM that has neither been queried nor refused. An acceptance ends
// the announcement, so nothing would correct the other switches' refusals afterwards.
func (rack *rack) recordAdmission(source *link, ack *packet.Ack) {
	if ack.IsAccepted {
		maps.DeleteFunc(rack.vms.admissions[ack.Key], func(_ fabric.RouterID, refusal packet.Refusal) bool { return refusal != packet.NotRefused })
	}
	if ack.Refusal != packet.NotRefused || rack.vms.admissions[ack.Key] != nil {
		rack.getAdmission(ack.Key)[source.peer.RouterID] = ack.Refusal
	}
}

// isRefusedByAll reports whether no switch that is up would take an announcement of key.
func (rack *rack) isRefusedByAll(key fabric.Key) bool {
	for index := range rack.links {
		if link := &rack.links[index]; link.session.IsUp() && rack.vms.admissions[key][link.peer.RouterID] == packet.NotRefused {
			return false
		}
	}
	return true
}

// describeRefusal returns why a switch refuses key, or "", and whether every switch that is up has answered.
func (rack *rack) describeRefusal(key fabric.Key) (cause string, isComplete bool) {
	return rack.describeAnswers(key, rack.vms.admissions[key])
}

func (rack *rack) describeAnswers(key fabric.Key, answers admission) (cause string, isComplete bool) {
	isComplete = true
	for index := range rack.links {
		link := &rack.links[index]
		isComplete = isComplete && !link.isAwaited(answers)
		switch answers[link.peer.RouterID] {
		case packet.RefusedSegment:
			cause = fmt.Sprintf("VNI %d is not in the segments of the link of switch %v to rack %d", key.VNI, link.peer.RouterID, rack.id)
		case packet.RefusedAddressLimit:
			cause = fmt.Sprintf("rack %d is at limits.addresses_per_rack of switch %v", rack.id, link.peer.RouterID)
		case packet.NotRefused:
		}
	}
	return cause, isComplete
}
