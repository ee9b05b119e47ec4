package rack

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/link/clock"
)

// handleHoldover stores a switch's fabric time, or if sentTime is zero, answers with the held time or zero.
func (lag *lag) handleHoldover(now fabric.Instant, rack *rack, source *link, sentTime fabric.Timestamp) {
	if sentTime != 0 {
		rack.holdover.Add(now, sentTime)
		return
	}
	held := rack.holdover.Estimate(now, fabric.Timestamp(lag.host.readWallClock(now)))
	lag.host.sendPacket(source, &packet.Packet{Kind: packet.KindHoldover, Rack: rack.id, ReceivedAt: held})
}

// token is the best lower bound of a switch's monotonic clock that its path requests have given.
type token struct {
	epoch uint32
	clock clock.Holdover
}

func (t *token) update(now fabric.Instant, request *packet.Packet) {
	if request.LastSeen.Epoch != t.epoch {
		*t = token{epoch: request.LastSeen.Epoch}
	}
	t.clock.Add(now, fabric.Timestamp(request.RequestedAt))
}

// getLastSeen dates an event at seenAt, unless that is zero.
func (t *token) getLastSeen(now, seenAt fabric.Instant) packet.LastSeen {
	lastSeen := packet.LastSeen{Epoch: t.epoch}
	if held := t.clock.Read(now); held != 0 && seenAt != 0 {
		lastSeen.SeenAt = max(0, held.Add(min(0, seenAt.Sub(now))))
	}
	return lastSeen
}
