package rack

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// maxHoldoverAge keeps the drift of a held time, at 50 ppm, within the error that is assumed of a wall clock.
const maxHoldoverAge = 30 * time.Minute

// holdover is the fabric time that a switch last sent. The rack only returns it.
type holdover struct {
	time       fabric.Timestamp
	receivedAt fabric.Instant
}

// handleHoldover stores sentTime, or if that is zero, answers with the held time or zero.
func (host *Host) handleHoldover(now fabric.Instant, rack *rack, source *link, sentTime fabric.Timestamp) {
	if sentTime != 0 {
		rack.holdover = holdover{sentTime, now}
		return
	}
	answer := packet.Packet{Kind: packet.KindHoldover, Rack: rack.id}
	if age := now.Sub(rack.holdover.receivedAt); rack.holdover.time != 0 && age <= maxHoldoverAge {
		answer.ReceivedAt = rack.holdover.time.Add(age)
	}
	host.sendPacket(source, &answer)
}
