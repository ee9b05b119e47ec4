package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

const (
	maxHeldPackets = 1024
	maxHoldTime    = 500 * time.Millisecond
	// heldRetryIntervals spaces the attempts that no new path has caused.
	heldRetryIntervals = 2
)

// holdQueue has the packets that wait for a path. A detection can be false, and a search takes a
// round trip, so neither is a reason to drop a packet at once.
type holdQueue struct {
	packets []heldPacket
	// hasNews means that some rack has gained a path since triedAt.
	hasNews bool
	triedAt fabric.Instant
}

// heldPacket is a unicast, or a broadcast for the one rack packet.Rack.
type heldPacket struct {
	packet packet.Packet
	heldAt fabric.Instant
}

// holdPacket queues a copy of p for rack, and reports whether it did. It refuses if the rack has been
// without a path for maxHoldTime, so that its packets cannot fill the queue.
func (s *Switch) holdPacket(now fabric.Instant, p *packet.Packet, rack *ethernetSegment, arrivedAt fabric.Instant) bool {
	search := s.paths.searches[rack.id]
	if len(s.held.packets) == maxHeldPackets || now.Sub(arrivedAt) >= maxHoldTime || search != nil && search.hasFailed(now) {
		return false
	}
	frame := p.Frame
	if arrivedAt == now {
		frame = slices.Clone(frame)
	}
	s.held.packets = append(s.held.packets, heldPacket{heldAt: arrivedAt, packet: packet.Packet{
		Kind: p.Kind, VNI: p.VNI, Rack: rack.id, SourceRack: p.SourceRack, Ingress: p.Ingress, Sequence: p.Sequence,
		IsRedirected: p.IsRedirected, ExcludedRack: p.ExcludedRack, CopyID: p.CopyID, Frame: frame,
	}})
	return true
}

// releaseHeld forwards each held packet again, which holds it again if it still has no path.
func (s *Switch) releaseHeld(now fabric.Instant) {
	queue := &s.held
	if !queue.hasNews && now.Sub(queue.triedAt) < heldRetryIntervals*s.config.BFDInterval {
		return
	}
	packets := queue.packets
	*queue = holdQueue{triedAt: now}
	for index := range packets {
		if p, heldAt := &packets[index].packet, packets[index].heldAt; p.Kind == packet.KindUnicast {
			s.updateDestination(p)
			s.forwardUnicast(now, p, heldAt)
		} else {
			s.routeBroadcast(now, p, s.topology.racks.Get(p.Rack), heldAt)
			s.sendCopies(now, p)
		}
	}
}
