package forwarding

import (
	"slices"

	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

const (
	MaxHeldPackets = 1024
)

// holdQueue has the packets that wait for a path. A detection can be false, and a search takes a
// round trip, so neither is a reason to drop a packet at once.
type holdQueue struct {
	packets []heldPacket
	// hasJoinEnded means that the table of some tenant segment has arrived since triedAt.
	hasJoinEnded bool
	triedAt      fabric.Instant
}

// heldPacket is a unicast, or a broadcast for the one rack packet.Rack. One without a rack waits for a join.
type heldPacket struct {
	packet packet.Packet
	heldAt fabric.Instant
}

// holdPacket queues a copy of p for rack, and reports whether it did. It refuses if the rack has been
// without a path for MaxHoldTime, so that its packets cannot fill the queue.
func (f *Forwarder) holdPacket(now fabric.Instant, p *packet.Packet, rack *paths.Rack, arrivedAt fabric.Instant) bool {
	return !f.paths.HasSearchFailed(now, rack) && f.enqueueHeld(now, p, rack.ID, arrivedAt, MaxHeldPackets)
}

// holdForJoin queues a copy of p while the table of tenant is on its way, and reports whether it did. A VM that
// has just arrived sends before that. Half of the queue stays free for the packets that wait for a path.
func (f *Forwarder) holdForJoin(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet, arrivedAt fabric.Instant) bool {
	return tenant.GetState() == node.SegmentJoining && (f.IsOnline || !f.IsLearning) && f.enqueueHeld(now, p, fabric.NoRack, arrivedAt, MaxHeldPackets/2)
}

func (f *Forwarder) enqueueHeld(now fabric.Instant, p *packet.Packet, rack fabric.RackID, arrivedAt fabric.Instant, limit int) bool {
	if len(f.held.packets) >= limit || now.Sub(arrivedAt) >= paths.MaxHoldTime {
		return false
	}
	frame := p.Frame
	if arrivedAt == now {
		frame = slices.Clone(frame)
	}
	f.held.packets = append(f.held.packets, heldPacket{heldAt: arrivedAt, packet: packet.Packet{
		Kind: p.Kind, VNI: p.VNI, Rack: rack, SourceRack: p.SourceRack, Ingress: p.Ingress, Sequence: p.Sequence,
		IsRedirected: p.IsRedirected, ExcludedRack: p.ExcludedRack, CopyID: p.CopyID, Frame: frame,
	}})
	return true
}

// ReleaseHeld forwards each held packet again, which holds it again if it still has no path.
// Without a new path or table it does so once per BFD interval.
func (f *Forwarder) ReleaseHeld(now fabric.Instant) {
	queue := &f.held
	if !f.paths.TakeNewPath() && !queue.hasJoinEnded && now.Sub(queue.triedAt) < f.Config.BFDInterval {
		return
	}
	packets := queue.packets
	*queue = holdQueue{triedAt: now}
	for index := range packets {
		switch p, heldAt := &packets[index].packet, packets[index].heldAt; {
		case p.Rack == fabric.NoRack && p.Kind == packet.KindBroadcast:
			f.floodAfterJoin(now, f.tenants.Join(now, p.VNI), p, heldAt)
		case p.Rack == fabric.NoRack:
			f.RouteUnicast(now, f.tenants.Join(now, p.VNI), p, heldAt)
		case p.Kind == packet.KindUnicast:
			f.updateDestination(p)
			f.ForwardUnicast(now, p, heldAt)
		default:
			f.routeBroadcast(now, p, f.paths.FindRack(p.Rack), heldAt)
			f.sendCopies(now, p)
		}
	}
}

// NoteJoinEnd makes the next ReleaseHeld try the packets that wait for a table.
func (f *Forwarder) NoteJoinEnd() { f.held.hasJoinEnded = true }

// CountHeld returns the number of held packets.
func (f *Forwarder) CountHeld() int { return len(f.held.packets) }

// TruncateHeld discards the packets that were held after CountHeld returned count.
func (f *Forwarder) TruncateHeld(count int) { f.held.packets = f.held.packets[:count] }
