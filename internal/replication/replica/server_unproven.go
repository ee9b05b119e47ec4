package replica

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// An unverified record that is merged without evidence stays unproven until every switch is heard, because an absent one may have
// seen its deletion. Each peer learns that before it gets the record, so such a switch withdraws it and never forwards by it.

// unprovenRecords holds at most maxInquiryCount records, each with the origin of its suspicion.
type unprovenRecords map[unverifiedKey]unprovenRecord

type unprovenRecord struct {
	record unverifiedRecord
	origin wire.Origin
}

// add reports whether entry is the latest claim of its key, and is within the limit.
func (set *unprovenRecords) add(entry unprovenRecord) (isAdded bool) {
	known, isKnown := (*set)[entry.record.getKey()]
	if isKnown && known.record.getClaimTime() >= entry.record.getClaimTime() || !isKnown && len(*set) >= maxInquiryCount {
		return false
	}
	if *set == nil {
		*set = unprovenRecords{}
	}
	(*set)[entry.record.getKey()] = entry
	return true
}

func (set unprovenRecords) listSorted() (entries []unprovenRecord) {
	for _, key := range slices.SortedFunc(maps.Keys(set), unverifiedKey.compare) {
		entries = append(entries, set[key])
	}
	return entries
}

// recordUnproven must precede the next flush of the log. It passes the new entries on to the switches, and with
// includesMesh to every reflector.
func (s *Server) recordUnproven(entries []unprovenRecord, includesMesh bool) {
	if len(entries) == 0 || s.retention.hasMeshHeardSwitches() {
		return
	}
	entries = slices.DeleteFunc(entries, func(entry unprovenRecord) bool { return !s.unproven.add(entry) })
	for _, p := range s.peers {
		if p.isIntroduced && (includesMesh || !p.isReflector) {
			p.sendUnproven(entries)
		}
	}
}

func (p *Peer) receiveUnproven(message *wire.UnverifiedRecords) {
	var entries []unprovenRecord
	for record := range listUnverifiedRecords(&message.Records) {
		entries = append(entries, unprovenRecord{record, message.Origin})
	}
	p.server.recordUnproven(entries, false)
}

func (p *Peer) sendUnproven(entries []unprovenRecord) {
	for len(entries) > 0 {
		origin := entries[0].origin
		message := wire.UnverifiedRecords{Origin: origin}
		for ; len(entries) > 0 && entries[0].origin == origin; entries = entries[1:] {
			if record := entries[0].record; p.mayJudge(record) {
				record.appendTo(&message.Records)
			}
		}
		if message.IsMerged = true; !message.IsEmpty() {
			p.transport.Send(&message)
		}
	}
}

// withdrawUnproven follows a replica's denial of denied.
func (s *Server) withdrawUnproven(now fabric.Instant, denied unverifiedRecord) {
	if known, isKnown := s.unproven[denied.getKey()]; isKnown && known.record.getClaimTime() <= denied.getClaimTime() {
		delete(s.unproven, denied.getKey())
		known.record.withdraw(now, s)
	}
}
