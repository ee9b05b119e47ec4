package rack

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// handleHoldover stores a switch's fabric time, or if sentTime is zero, answers with the held time or zero.
func (host *Host) handleHoldover(now fabric.Instant, rack *rack, source *link, sentTime fabric.Timestamp) {
	if sentTime != 0 {
		rack.holdover.Add(now, sentTime)
		return
	}
	host.sendPacket(source, &packet.Packet{Kind: packet.KindHoldover, Rack: rack.id, ReceivedAt: rack.holdover.Read(now)})
}
