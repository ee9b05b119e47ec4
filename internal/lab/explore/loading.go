package explore

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// largeVNI stands for the rest of a large table. It has no record, and only its reflector's host knows of it.
const largeVNI fabric.VNI = 2

// loading makes every source offer largeVNI to a starting reflector, and withholds the answers until its timer.
// No round over the whole table can end meanwhile, so only scoped rounds answer joins.
type loading struct {
	isActive    bool
	isRequested [nodeCount]bool
}

// offerLargeSegment precedes a MarkerAck of peer.
func (h *reflectorHost) offerLargeSegment(peer nodeIndex) error {
	if !h.loading.isActive || !h.peers[peer].IsSegmentReconciled(largeVNI) {
		return nil
	}
	_, err := h.peers[peer].HandleMessage(h.now, &wire.Offer{Segments: []wire.SegmentDigest{{VNI: largeVNI, RecordCount: 1, Digest: 1}}})
	return err
}

// answerLargeSegment reports whether it has answered a request.
func (h *reflectorHost) answerLargeSegment() (hasAnswered bool) {
	for peer, isRequested := range h.loading.isRequested {
		if isRequested && !h.loading.isActive {
			h.loading.isRequested[peer], hasAnswered = false, true
			if _, err := h.peers[peer].HandleMessage(h.now, &wire.SegmentsComplete{Segments: []wire.SegmentDigest{{VNI: largeVNI}}}); err != nil {
				h.effects.err = err
			}
		}
	}
	return hasAnswered
}

// Send keeps the requests for largeVNI from the peer, and records each acknowledgement to a switch.
func (s *reflectorSession) Send(message wire.Message) {
	if answer, isAnswer := message.(*wire.BarrierAck); isAnswer && !answer.IsRefused && !s.peer.isReflector() {
		s.host.effects.acknowledged = max(s.host.effects.acknowledged, version(answer.ID))
	}
	if request, isSubscribe := message.(*wire.Subscribe); isSubscribe {
		remaining := slices.DeleteFunc(slices.Clone(request.Subscriptions), func(subscription wire.Subscription) bool { return subscription.VNI == largeVNI })
		if len(remaining) < len(request.Subscriptions) {
			s.host.loading.isRequested[s.peer] = true
		}
		if message = (&wire.Subscribe{Subscriptions: remaining}); len(remaining) == 0 {
			return
		}
	}
	s.transport.Send(message)
}
