package edge

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// getRefusal returns the lasting reason, if any, for which the rack of l may not host key.
func (s *Switch) getRefusal(l *link, key fabric.Key) packet.Refusal {
	if !l.isPermitted(key.VNI) {
		return packet.RefusedSegment
	}
	if tenant := s.addresses.segments.Get(key.VNI); tenant != nil {
		if record, _ := tenant.Get(key.MAC); record.Location() != l.Rack && l.limits.addressCount >= s.getAddressLimit(tenant) {
			return packet.RefusedAddressLimit
		}
	}
	return packet.NotRefused
}

// reportRefusal tells the rack if a setting keeps its announcement of key from being accepted.
func (s *Switch) reportRefusal(l *link, key fabric.Key) {
	if refusal := s.getRefusal(l, key); refusal != packet.NotRefused {
		s.queueVerdict(l, packet.Verdict{Key: key, Refusal: refusal})
	}
}

// reportFrameRefusal is reportRefusal for a frame that awaits a verdict.
func (s *Switch) reportFrameRefusal(l *link, p *packet.Packet) {
	if key := (fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}); p.Presence.Announcement != 0 && packet.IsValidKey(key) {
		s.reportRefusal(l, key)
	}
}

// answerQuery joins the tenant segment, so that its table is there when the VM arrives.
func (s *Switch) answerQuery(now fabric.Instant, l *link, key fabric.Key) {
	if s.admitSegment(now, l, key.VNI) {
		s.join(now, key.VNI)
	}
	s.queueVerdict(l, packet.Verdict{Key: key, Refusal: s.getRefusal(l, key)})
}
