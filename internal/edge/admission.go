package edge

import (
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// getRefusal returns the lasting reason, if any, for which the rack of l may not host key.
func (s *Switch) getRefusal(l *links.Link, key fabric.Key) packet.Refusal {
	if !l.IsPermitted(key.VNI) {
		return packet.RefusedSegment
	}
	if tenant := s.addresses.segments.Get(key.VNI); tenant != nil {
		if record, _ := tenant.Get(key.MAC); record.Location() != l.Rack && l.Usage.AddressCount >= s.getAddressLimit(tenant) {
			return packet.RefusedAddressLimit
		}
	}
	return packet.NotRefused
}

// reportRefusal tells the rack if a setting keeps its announcement of key from being accepted.
func (s *Switch) reportRefusal(l *links.Link, key fabric.Key) {
	if refusal := s.getRefusal(l, key); refusal != packet.NotRefused {
		s.links.QueueVerdict(l, packet.Verdict{Key: key, Refusal: refusal})
	}
}

// reportFrameRefusal is reportRefusal for a frame that awaits a verdict.
func (s *Switch) reportFrameRefusal(l *links.Link, p *packet.Packet) {
	if key := (fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}); p.Presence.Announcement != 0 && packet.IsValidKey(key) {
		s.reportRefusal(l, key)
	}
}

// answerQuery joins the tenant segment, so that its table is there when the VM arrives.
func (s *Switch) answerQuery(now fabric.Instant, l *links.Link, key fabric.Key) {
	if s.links.AdmitSegment(now, l, key.VNI) {
		s.join(now, key.VNI)
	}
	s.links.QueueVerdict(l, packet.Verdict{Key: key, Refusal: s.getRefusal(l, key)})
}
