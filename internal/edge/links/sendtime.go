package links

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// DateUnicast sets the SendTime of p, a guest's unicast from a link, unless the rack has. It precedes any wait of p in this switch.
func (s *Set) DateUnicast(now fabric.Instant, p *packet.Packet) {
	if p.SendTime != 0 {
		return
	}
	sentAt := now
	if p.LastSeen.Epoch == s.epoch && p.LastSeen.SeenAt != 0 {
		sentAt = min(now, max(fabric.Instant(p.LastSeen.SeenAt), now.Add(-packet.MaxSendTimeAge)))
	}
	p.SendTime = s.GetSendTime(sentAt)
}
