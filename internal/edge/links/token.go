package links

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/timing"
)

// A token whose round trip exceeds maxTokenDelay is sent again after tokenRetryInterval, unless the host is overloaded.
const maxTokenDelay, tokenRetryInterval = 3 * time.Millisecond, 500 * time.Millisecond

// sendLinkEcho measures the round trip of l, and gives the rack the token by which it dates its datagrams.
func (s *Set) sendLinkEcho(now fabric.Instant, l *Link) {
	l.echoRequestedAt = now
	s.SendPacket(node.DataChannel, l.Address, &packet.Packet{
		Kind: packet.KindPathRequest, Rack: l.Rack, RequestedAt: now, RelayedAt: l.endQuery.startedAt, HasRevisions: true, LastSeen: packet.LastSeen{Epoch: s.epoch},
	})
}

// HasAnsweredEcho reports whether the rack has answered an echo that was sent after sentAt. It has then read the frames of sentAt, unless they were lost.
func (l *Link) HasAnsweredEcho(sentAt fabric.Instant) bool { return l.echoAnsweredAt > sentAt }

// RequestEcho sends an echo for HasAnsweredEcho(sentAt), unless one is in flight. It repeats that once per BFD interval.
func (s *Set) RequestEcho(now fabric.Instant, l *Link, sentAt fabric.Instant) {
	if l.echoRequestedAt <= sentAt || now.Sub(l.echoRequestedAt) >= s.Config.BFDInterval {
		s.sendLinkEcho(now, l)
	}
}

// replaceDelayedToken repeats a token that was delayed on its way to the rack, as in a cold start.
// Each unmanaged move into the rack waits for as long as the token is behind.
func (s *Set) replaceDelayedToken(now fabric.Instant, l *Link) {
	if l.delay.preciseAt < l.echoRequestedAt && now.Sub(l.echoRequestedAt) >= tokenRetryInterval && !s.IsHostOverloaded() {
		s.sendLinkEcho(now, l)
	}
}

// IsDateRecent reports whether date, from the rack of l, is at most MaxLastSeenAge old. Otherwise the rack
// may lack a good token, and gets one.
func (s *Set) IsDateRecent(now fabric.Instant, l *Link, date *packet.LastSeen) bool {
	if age := now.Sub(fabric.Instant(date.SeenAt)); date.Epoch == s.epoch && age >= 0 && age <= MaxLastSeenAge {
		return true
	}
	if now.Sub(l.echoRequestedAt) >= s.Config.BFDInterval {
		s.sendLinkEcho(now, l)
	}
	return false
}

// AreAnnouncementsCurrent is IsDateRecent for managed VMs. Undated ones that have waited precede the
// return of the first token, which makes the link usable.
func (s *Set) AreAnnouncementsCurrent(now fabric.Instant, l *Link, date *packet.LastSeen) bool {
	return date.Epoch == 0 && l.delay.isUsable() || s.IsDateRecent(now, l, date)
}

// MaxLastSeenAge is below the shortest time in which a tombstone can be collected, so no datagram
// that has waited in a socket outlives its VM's withdrawal.
const MaxLastSeenAge = timing.MinTombstoneRetention
