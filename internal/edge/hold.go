package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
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
	// hasNews means that some rack has gained a path, or some join has ended, since triedAt.
	hasNews bool
	triedAt fabric.Instant
}

// heldPacket is a unicast, or a broadcast for the one rack packet.Rack. A unicast without a rack waits for a join.
type heldPacket struct {
	packet packet.Packet
	heldAt fabric.Instant
}

// holdPacket queues a copy of p for rack, and reports whether it did. It refuses if the rack has been
// without a path for maxHoldTime, so that its packets cannot fill the queue.
func (s *Switch) holdPacket(now fabric.Instant, p *packet.Packet, rack *ethernetSegment, arrivedAt fabric.Instant) bool {
	search := s.paths.searches[rack.id]
	return (search == nil || !search.hasFailed(now)) && s.enqueueHeld(now, p, rack.id, arrivedAt, maxHeldPackets)
}

// holdForJoin queues a copy of p while the table of tenant is on its way, and reports whether it did. A VM that
// has just arrived sends before that. Half of the queue stays free for the packets that wait for a path.
func (s *Switch) holdForJoin(now fabric.Instant, tenant *segment, p *packet.Packet, arrivedAt fabric.Instant) bool {
	return tenant.state == node.SegmentJoining && s.device.IsOnline && s.enqueueHeld(now, p, fabric.NoRack, arrivedAt, maxHeldPackets/2)
}

func (s *Switch) enqueueHeld(now fabric.Instant, p *packet.Packet, rack fabric.RackID, arrivedAt fabric.Instant, limit int) bool {
	if len(s.held.packets) >= limit || now.Sub(arrivedAt) >= maxHoldTime {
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
	if !queue.hasNews && now.Sub(queue.triedAt) < heldRetryIntervals*s.device.Config.BFDInterval {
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
			s.routeBroadcast(now, p, s.topology.racks.Get(p.Rack), heldAt)
			s.sendCopies(now, p)
		}
	}
}
