package edge

import (
	"slices"

	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

const (
	maxHeldPackets = 1024
	// heldRetryIntervals spaces the attempts that no new path has caused.
	heldRetryIntervals = 2
)

// holdQueue has the packets that wait for a path. A detection can be false, and a search takes a
// round trip, so neither is a reason to drop a packet at once.
type holdQueue struct {
	packets []heldPacket
	// hasJoinEnded means that the table of some tenant segment has arrived since triedAt.
	hasJoinEnded bool
	triedAt      fabric.Instant
}

// heldPacket is a unicast, or a broadcast for the one rack packet.Rack. A unicast without a rack waits for a join.
type heldPacket struct {
	packet packet.Packet
	heldAt fabric.Instant
}

// holdPacket queues a copy of p for rack, and reports whether it did. It refuses if the rack has been
// without a path for MaxHoldTime, so that its packets cannot fill the queue.
func (s *Switch) holdPacket(now fabric.Instant, p *packet.Packet, rack *paths.Rack, arrivedAt fabric.Instant) bool {
	return !s.paths.HasSearchFailed(now, rack) && s.enqueueHeld(now, p, rack.ID, arrivedAt, maxHeldPackets)
}

// holdForJoin queues a copy of p while the table of tenant is on its way, and reports whether it did. A VM that
// has just arrived sends before that. Half of the queue stays free for the packets that wait for a path.
func (s *Switch) holdForJoin(now fabric.Instant, tenant *segment, p *packet.Packet, arrivedAt fabric.Instant) bool {
	return tenant.state == node.SegmentJoining && s.device.IsOnline && s.enqueueHeld(now, p, fabric.NoRack, arrivedAt, maxHeldPackets/2)
}

func (s *Switch) enqueueHeld(now fabric.Instant, p *packet.Packet, rack fabric.RackID, arrivedAt fabric.Instant, limit int) bool {
	if len(s.held.packets) >= limit || now.Sub(arrivedAt) >= paths.MaxHoldTime {
		return false
	}
	frame := p.Frame
	if arrivedAt == now {
		frame = slices.Clone(frame)
	}
	s.held.packets = append(s.held.packets, heldPacket{heldAt: arrivedAt, packet: packet.Packet{
		Kind: p.Kind, VNI: p.VNI, Rack: rack, SourceRack: p.SourceRack, Ingress: p.Ingress, Sequence: p.Sequence,
		IsRedirected: p.IsRedirected, ExcludedRack: p.ExcludedRack, CopyID: p.CopyID, Frame: frame,
	}})
	return true
}

// releaseHeld forwards each held packet again, which holds it again if it still has no path.
func (s *Switch) releaseHeld(now fabric.Instant) {
	queue := &s.held
	if !s.paths.TakeNewPath() && !queue.hasJoinEnded && now.Sub(queue.triedAt) < heldRetryIntervals*s.device.Config.BFDInterval {
		return
	}
	packets := queue.packets
	*queue = holdQueue{triedAt: now}
	for index := range packets {
		switch p, heldAt := &packets[index].packet, packets[index].heldAt; {
		case p.Rack == fabric.NoRack:
			s.routeUnicast(now, s.join(now, p.VNI), p, heldAt)
		case p.Kind == packet.KindUnicast:
			s.updateDestination(p)
			s.forwardUnicast(now, p, heldAt)
		default:
			s.routeBroadcast(now, p, s.paths.FindRack(p.Rack), heldAt)
			s.sendCopies(now, p)
		}
	}
}
