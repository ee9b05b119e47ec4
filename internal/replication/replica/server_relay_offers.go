package replica

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// After a partition every peer owes a reflector the same relays, and all return before the first is flushed. So a new session with many
// of them only offers them, and the receiver requests one offer at a time. The receipts that it inherits from that peer then cover
// the others' relays. A reflector's own changes and its later urgent relays do not wait (journal/returning-sessions.md).

// relayRequestTimeout is how long the other offers wait for the flush of the last requested one, before one more is requested.
const relayRequestTimeout = 500 * time.Millisecond

// relayOffer is the part of a session with a reflector that concerns both ends' RelayOffer.
type relayOffer struct {
	// isSent means that the stream's relays, its Progress and acknowledgements wait for a RelayRequest.
	isSent           bool
	acknowledgements []wire.MarkerAck
	// isReceived means that the peer waits for a RelayRequest. isRequested lasts from that to its next MarkerAck, which ends both.
	isReceived, isRequested bool
}

// relayRequest is the latest offer that the server has requested alone. peer is nil if there is none.
type relayRequest struct {
	peer   *Peer
	sentAt fabric.Instant
}

// offerRelays reports whether the relays of a new session wait for a request.
func (relays *relays) offerRelays() bool {
	p := relays.peer
	s, count := p.server, 0
	if len(s.reflectors) < 2 || !s.Tracker.HasRecovered() {
		return false
	}
	for index := p.stream.index; index < s.log.count && count <= p.parameters.MaxUnofferedRelayCount; index++ {
		if relays.isOwed(s.log.get(index)) {
			count++
		}
	}
	if relays.offer.isSent = count > p.parameters.MaxUnofferedRelayCount; relays.offer.isSent {
		p.stream.sendEagerChanges()
		p.transport.Send(&wire.RelayOffer{})
	}
	return relays.offer.isSent
}

// sendOfferedRelays ends the wait for a request, if there is one.
func (relays *relays) sendOfferedRelays() {
	p, offer := relays.peer, &relays.offer
	if !offer.isSent {
		return
	}
	relays.sendReceipts()
	acknowledgements := offer.acknowledgements
	offer.isSent, offer.acknowledgements = false, nil
	p.stream.flush(!p.stream.isOfferPremature())
	for index := range acknowledgements {
		p.AcknowledgeMarker(&acknowledgements[index], nil)
	}
}

// requestRelays requests one offer, or all once the last requested one is flushed.
func (s *Server) requestRelays(now fabric.Instant) {
	last := &s.relayRequest
	hasFlushed := last.peer != nil && last.peer.source.IsFlushed()
	if hasFlushed || last.peer != nil && (!last.peer.isIntroduced || now.Sub(last.sentAt) >= relayRequestTimeout) {
		last.peer = nil
	}
	for last.peer == nil {
		index := slices.IndexFunc(s.reflectors, func(p *Peer) bool { return p.relays.offer.isReceived })
		if index < 0 {
			return
		}
		p := s.reflectors[index]
		p.relays.offer.isReceived, p.relays.offer.isRequested = false, true
		p.relays.sendReceipts()
		if p.transport.Send(&wire.RelayRequest{}); !hasFlushed {
			*last = relayRequest{p, now}
		}
	}
}
