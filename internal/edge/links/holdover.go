package links

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/clock"
)

// Racks hold fabric time for their switches. If every switch and reflector on one side of a partition
// restarts, nothing else could tell that their wall clocks are wrong. After the restart of a site it is also
// the only source that no delay between sites can bias.

// holdoverRefreshInterval keeps the assumed drift of a rack's time within clock.Tolerance.
const holdoverRefreshInterval = 20 * time.Second

// holdover is the exchange of fabric time on one link.
type holdover struct {
	// sentAt is zero if the next datagram is due at once.
	sentAt     fabric.Instant
	sentTime   fabric.Timestamp
	isAnswered bool
}

// exchangeHoldover asks the rack for the time until it answers: the reflectors may have started while no rack could.
// Afterwards it gives the rack the time, over a link that has proved fast.
func (s *Set) exchangeHoldover(now fabric.Instant, l *Link) {
	h, age := &l.holdover, now.Sub(l.holdover.sentAt)
	switch {
	case !s.Clock.IsEstablished() || !h.isAnswered:
		if h.isAnswered || !l.hasCarrier || h.sentAt != 0 && age < s.Config.BFDInterval {
			return
		}
	case l.delay.best != delayFast || s.IsClockStale:
		h.sentAt = 0
		return
	default:
		earliest, _ := s.Clock.ReadBounds(now)
		if step := time.Duration(earliest - h.sentTime.Add(age)); h.sentAt != 0 && age < holdoverRefreshInterval && step <= clock.Tolerance && step > -clock.MaxHoldoverDelay {
			return
		}
		if h.sentTime = earliest; now.Sub(l.echoRequestedAt) >= holdoverRefreshInterval/2 {
			// The rack's token drifts as its fabric time does.
			s.sendLinkEcho(now, l)
		}
	}
	h.sentAt = now
	s.SendPacket(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindHoldover, Rack: l.Rack, ReceivedAt: h.sentTime})
}

func (s *Set) receiveHoldover(now fabric.Instant, l *Link, held fabric.Timestamp) {
	if l.holdover.isAnswered = true; held != 0 {
		s.Clock.AddHoldover(now, held)
		s.CheckLostTime(now)
	}
}
