package tenants

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/links"
)

// getRefusal returns the lasting reason, if any, for which the rack of l may not host key.
func (s *Set) getRefusal(l *links.Link, key fabric.Key) packet.Refusal {
	if !l.IsPermitted(key.VNI) {
		return packet.RefusedSegment
	}
	if tenant := s.segments.Get(key.VNI); tenant != nil {
		if record, _ := tenant.Get(key.MAC); record.Location() != l.Rack && !s.hasRoom(l, tenant, key.MAC) {
			return packet.RefusedAddressLimit
		}
	}
	return packet.NotRefused
}

// ReportRefusal tells the rack if a setting keeps its announcement of key from being accepted.
func (s *Set) ReportRefusal(l *links.Link, key fabric.Key) {
	if refusal := s.getRefusal(l, key); refusal != packet.NotRefused {
		s.links.QueueAck(l, packet.Ack{Key: key, Refusal: refusal})
	}
}

// ReportFrameRefusal is ReportRefusal for a frame that awaits an ack.
func (s *Set) ReportFrameRefusal(l *links.Link, p *packet.Packet) {
	if key := (fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}); p.LastSeen.Announcement != 0 && packet.IsValidKey(key) {
		s.ReportRefusal(l, key)
	}
}

// AnswerQuery joins the tenant segment, so that its table is there when the VM arrives. The answer to a query
// with a sequence number has that of the table.
func (s *Set) AnswerQuery(now fabric.Instant, l *links.Link, query *packet.Announcement) {
	key, record := query.Key, fabric.Address{}
	if query.IsVacancyQuery() || query.IsLocationQuery() {
		s.answerTableQuery(now, l, query)
		return
	}
	if s.links.AdmitSegment(now, l, key.VNI) {
		tenant := s.Join(now, key.VNI)
		if !s.LookUpAddress(now, tenant, key.MAC) && tenant.IsPartial() && query.Sequence != 0 && s.IsOnline {
			// The rack repeats the query. An answer now would say that the address has no later number.
			return
		}
		record, _ = tenant.Get(key.MAC)
	}
	ack := packet.Ack{Key: key, Refusal: s.getRefusal(l, key)}
	if ack.Refusal == packet.NotRefused && query.Sequence != 0 {
		ack.WinningSequence = record.Sequence
	}
	if ack.Refusal == packet.RefusedAddressLimit {
		// The rack will not announce the VM, so this is the only refusal to count and log.
		s.links.Refuse(now, l, key.VNI, links.RefusedAddress)
	}
	s.links.QueueAck(l, ack)
}

// answerTableQuery answers only from a current table, and a vacancy only from a tombstone: a missing record may have been lost
// with every table. It counts no refusal, because the rack asks for no address.
func (s *Set) answerTableQuery(now fabric.Instant, l *links.Link, query *packet.Announcement) {
	if !s.IsOnline || !l.IsPermitted(query.VNI) {
		return
	}
	tenant := s.Join(now, query.VNI)
	switch record, isKnown := tenant.Get(query.MAC); {
	case !s.LookUpAddress(now, tenant, query.MAC):
	case query.IsLocationQuery():
		record.Key = query.Key
		s.links.QueueAck(l, packet.NewLocationAnswer(l.Rack, &record))
	case isKnown && record.IsWithdrawn():
		s.links.QueueAck(l, packet.NewVacancy(query.Key))
	}
}

// ReconfigureLink tells the rack of l about each of its addresses whose tenant segment configured permits or forbids anew.
// That may be lost, so it also calls onChange for each.
func (s *Set) ReconfigureLink(l *links.Link, configured config.Link, onChange func(*Segment, fabric.Key)) {
	previous := links.Link{Link: l.Link}
	l.Link = configured
	for _, tenant := range s.List(func(tenant *Segment) bool { return l.IsPermitted(tenant.VNI()) != previous.IsPermitted(tenant.VNI()) }) {
		tenant.VisitLive(func(mac fabric.MAC, rack fabric.RackID) {
			if key := (fabric.Key{VNI: tenant.VNI(), MAC: mac}); rack == l.Rack {
				s.links.QueueAck(l, packet.Ack{Key: key, Refusal: s.getRefusal(l, key)})
				onChange(tenant, key)
			}
		})
	}
	s.links.FlushAcks(l)
}

// RefuseStickyAddress reports whether a third-party switch has advertised mac as static. A VM in the rack of l
// may not claim it then, and the operator is alerted (RFC 7432 section 15.2).
func (s *Set) RefuseStickyAddress(now fabric.Instant, l *links.Link, tenant *Segment, mac fabric.MAC) bool {
	record, _ := tenant.Get(mac)
	if !record.IsSticky() || !s.paths.GetOrCreateRack(record.Rack).IsThirdParty() {
		return false
	}
	s.links.Refuse(now, l, tenant.VNI(), links.RefusedStickyAddress, "mac", mac, "other_rack", record.Rack)
	return true
}
