package learning

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/tenants"
)

// A learned binding can move to a MAC that sends nothing, so an answer from it may be wrong. Its owner gets the request as
// unicast instead. The verification carries a copy, which the owner's switch floods if the owner is silent (journal/silent-ip-moves.md).

// directRequest sends the multicast request p to owner alone.
func (neighborCache *NeighborCache) directRequest(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet, owner fabric.MAC) {
	neighborCache.Counters.RequestsDirected++
	directed := copyFrame(p)
	owner.AppendTo(directed.Frame[:0])
	neighborCache.forwarder.RouteUnicast(now, tenant, &directed, now)
}

// floodRequests floods the requests that wait for the check t.
func (neighborCache *NeighborCache) floodRequests(now fabric.Instant, t *bindingTask) {
	for _, p := range t.waiting.takeAll() {
		if neighborCache.tenants.AdmitBroadcast(now, t.link, t.segment, p.Frame) {
			neighborCache.forwarder.FloodFrame(now, t.segment, &p)
		}
	}
}

// maxWaitingSize bounds the bytes of a frameQueue.
const maxWaitingSize = 512

// frameQueue holds the frames that wait for one bindingTask.
type frameQueue []packet.Packet

// push adds a copy of p, unless the queue is full. The copy keeps the time of p, so that a port which is attached meanwhile does not get it.
func (queue *frameQueue) push(p *packet.Packet) {
	size := len(p.Frame)
	for index := range *queue {
		size += len((*queue)[index].Frame)
	}
	if size <= maxWaitingSize {
		*queue = append(*queue, copyFrame(p))
	}
}

func (queue *frameQueue) takeAll() []packet.Packet {
	frames := *queue
	*queue = nil
	return frames
}

// copyFrame returns the frame of p, which is from a rack, with the fields that its forwarding needs.
func copyFrame(p *packet.Packet) packet.Packet {
	return packet.Packet{
		Kind: p.Kind, VNI: p.VNI, Rack: p.Rack, Ingress: p.Ingress, SourceRack: p.SourceRack, SendTime: p.SendTime,
		AwaitsReturn: p.AwaitsReturn, IsRackLocal: p.IsRackLocal, Frame: slices.Clone(p.Frame),
	}
}
