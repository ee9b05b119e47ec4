package forwarding

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
)

const (
	// MaxHeldPackets is the most that one tenant segment can hold for one rack.
	MaxHeldPackets = 1024
	// A packet is held while holdCapacity exceeds the sum of all packets, those of its tenant segment, and those of that
	// for its rack. So no tenant segment fills the queue, and no rack the share of its tenant segment.
	holdCapacity = 3 * MaxHeldPackets
	// A destination that is not in the table may never be, so it has at most maxUnknownPackets. All of them share unknownCapacity
	// as the others share holdCapacity.
	maxUnknownPackets, unknownCapacity = 8, MaxHeldPackets / 2
)

// holdQueue has the packets that wait for a path. A detection can be false, and a search takes a
// round trip, so neither is a reason to drop a packet at once.
type holdQueue struct {
	forwarder    *Forwarder
	packets      []heldPacket
	tenantCounts map[fabric.VNI]int
	rackCounts   map[holdKey]int
	// unknownCounts has the packets that wait for the record of their destination, and unknownTotal their sum.
	unknownCounts map[fabric.Key]int
	unknownTotal  int
	// deletions has the length of packets at each deletion of an address, in a tenant segment with held packets.
	deletions map[fabric.Key]int
	// isTraceHeld means that another component would have held a traced packet.
	isTraceHeld bool
	// hasNewRecords means that the table of some tenant segment, or an awaited address, has arrived since triedAt.
	hasNewRecords bool
	triedAt       fabric.Instant
}

type holdKey struct {
	vni  fabric.VNI
	rack fabric.RackID
}

// heldPacket is a unicast, or a broadcast for packet.Racks, of which packet.Rack is the first. One without a rack waits for a join or an address.
type heldPacket struct {
	packet packet.Packet
	heldAt fabric.Instant
	// vtep, unless it is nil, has sent the packet, which waits for its type 3 route.
	vtep *paths.Remote
}

// holdPacket queues a copy of the unicast p for rack, and reports whether it did. It refuses if the rack has been
// without a path for MaxHoldTime.
func (holder *holdQueue) holdPacket(now fabric.Instant, p *packet.Packet, rack *paths.Rack, arrivedAt fabric.Instant) bool {
	return !holder.forwarder.paths.HasSearchFailed(now, rack) && holder.enqueueHeld(now, p, rack.ID, arrivedAt)
}

// holdBroadcast queues one copy of p for racks, and returns those that it has refused.
func (holder *holdQueue) holdBroadcast(now fabric.Instant, p *packet.Packet, racks []fabric.RackID, arrivedAt fabric.Instant) (refused []fabric.RackID) {
	frame := slices.Clone(p.Frame)
	for chunk := range slices.Chunk(racks, packet.MaxBroadcastRacks) {
		if held := holder.addHeld(now, p, chunk[0], arrivedAt); held != nil {
			held.Racks, held.Frame = slices.Clone(chunk), frame
		} else {
			refused = append(refused, chunk...)
		}
	}
	return refused
}

// holdForJoin queues a copy of p while the table of tenant, or the answer to a lookup, is on its way, and reports whether it did. A VM that
// has just arrived sends before that.
func (holder *holdQueue) holdForJoin(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet, arrivedAt fabric.Instant) bool {
	return !holder.lookUpDestination(now, tenant, p) && holder.forwarder.MayGetRecords(now) && holder.enqueueHeld(now, p, fabric.NoRack, arrivedAt)
}

// holdFromThirdParty queues a copy of p while the type 3 route of its sender vtep may be on its way, and reports whether it did.
func (holder *holdQueue) holdFromThirdParty(now fabric.Instant, vtep *paths.Remote, p *packet.Packet, arrivedAt fabric.Instant) bool {
	if !holder.forwarder.IsOnline || !holder.enqueueHeld(now, p, fabric.NoRack, arrivedAt) {
		return false
	}
	holder.packets[len(holder.packets)-1].vtep = vtep
	return true
}

// lookUpDestination reports whether the table of tenant has every record that p needs, and otherwise asks for those that it lacks.
func (holder *holdQueue) lookUpDestination(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet) bool {
	if p.Kind == packet.KindBroadcast {
		return holder.forwarder.tenants.LookUpFloodedRacks(tenant)
	}
	return holder.forwarder.tenants.LookUpAddress(now, tenant, packet.GetDestination(p.Frame))
}

// holdForAddress queues a copy of p, whose destination is not in the table, and reports whether it did. A new VM's first frame
// takes a shorter path than its route, so the reply can precede that.
func (holder *holdQueue) holdForAddress(now fabric.Instant, p *packet.Packet, arrivedAt fabric.Instant) bool {
	key := fabric.Key{VNI: p.VNI, MAC: packet.GetDestination(p.Frame)}
	isFull := holder.unknownCounts[key] == maxUnknownPackets || holder.unknownTotal+holder.rackCounts[holdKey{vni: p.VNI}] >= unknownCapacity
	if isFull || !holder.forwarder.IsOnline || holder.forwarder.IsTracing || !holder.enqueueHeld(now, p, fabric.NoRack, arrivedAt) {
		return false
	}
	if holder.unknownCounts == nil {
		holder.unknownCounts = map[fabric.Key]int{}
	}
	holder.unknownCounts[key]++
	holder.unknownTotal++
	return true
}

// NoteAddress follows a change of the location of key. The next ReleaseHeld tries the packets that wait for it.
func (f *Forwarder) NoteAddress(key fabric.Key) {
	queue := &f.held
	if queue.tenantCounts[key.VNI] == 0 || f.tenants.Find(key.VNI) == nil {
		return
	}
	queue.hasNewRecords = queue.hasNewRecords || queue.unknownCounts[key] > 0
	if record, _ := f.tenants.Find(key.VNI).Get(key.MAC); record.IsWithdrawn() && !record.IsTimeout() {
		if queue.deletions == nil {
			queue.deletions = map[fabric.Key]int{}
		}
		queue.deletions[key] = len(queue.packets)
	}
}

// hasOutlivedOrigin reports whether the sender of the packet at index is deleted, or the network that has routed it has lost the tenant segment.
// The destination may then be another tenant's.
func (holder *holdQueue) hasOutlivedOrigin(index int) bool {
	p := &holder.packets[index].packet
	vni, source := p.VNI, packet.GetSource(p.Frame)
	if network := vrf.DecodeTag(source); network != 0 {
		subnet := holder.forwarder.Networks.FindSubnet(vni)
		return subnet == nil || subnet.Network != network
	}
	return index < holder.deletions[fabric.Key{VNI: vni, MAC: source}]
}

// enqueueHeld is addHeld with a frame of its own. That of a packet which has been held before is not copied again.
func (holder *holdQueue) enqueueHeld(now fabric.Instant, p *packet.Packet, rack fabric.RackID, arrivedAt fabric.Instant) bool {
	held := holder.addHeld(now, p, rack, arrivedAt)
	if held != nil && arrivedAt == now {
		held.Frame = slices.Clone(p.Frame)
	}
	return held != nil
}

// addHeld returns the queued header of p, which still refers to p.Frame, or nil if p may not wait.
func (holder *holdQueue) addHeld(now fabric.Instant, p *packet.Packet, rack fabric.RackID, arrivedAt fabric.Instant) *packet.Packet {
	key := holdKey{p.VNI, rack}
	switch {
	case len(holder.packets)+holder.tenantCounts[p.VNI]+holder.rackCounts[key] >= holdCapacity || now.Sub(arrivedAt) >= paths.MaxHoldTime:
		return nil
	case holder.tenantCounts == nil:
		holder.tenantCounts, holder.rackCounts = map[fabric.VNI]int{}, map[holdKey]int{}
	}
	holder.tenantCounts[p.VNI]++
	holder.rackCounts[key]++
	holder.packets = append(holder.packets, heldPacket{heldAt: arrivedAt, packet: packet.Packet{
		Kind: p.Kind, VNI: p.VNI, Rack: rack, SourceRack: p.SourceRack, Ingress: p.Ingress, Sequence: p.Sequence,
		IsRedirected: p.IsRedirected, ExcludedRack: p.ExcludedRack, Visited: p.Visited, CopyID: p.CopyID, SendTime: p.SendTime, Frame: p.Frame,
	}})
	return &holder.packets[len(holder.packets)-1].packet
}

// ReleaseHeld forwards each held packet again, which holds it again if it still has no path.
// Without a new path or table it does so once per BFD interval.
func (f *Forwarder) ReleaseHeld(now fabric.Instant) {
	queue := &f.held
	if !f.paths.TakeNewPath() && !queue.hasNewRecords && now.Sub(queue.triedAt) < f.Config.BFDInterval {
		return
	}
	released := *queue
	*queue = holdQueue{forwarder: f, triedAt: now}
	for index := range released.packets {
		switch p, heldAt := &released.packets[index].packet, released.packets[index].heldAt; {
		case released.hasOutlivedOrigin(index):
			f.dropUnicast(now, p, node.DropUnknownAddress)
		case released.packets[index].vtep != nil:
			f.forwardFromThirdParty(now, released.packets[index].vtep, p, heldAt)
		case p.Rack == fabric.NoRack && p.Kind == packet.KindBroadcast:
			f.floodAfterJoin(now, f.tenants.Join(now, p.VNI), p, heldAt)
		case p.Rack == fabric.NoRack:
			f.RouteUnicast(now, f.tenants.Join(now, p.VNI), p, heldAt)
		case p.Kind == packet.KindUnicast:
			f.updateDestination(p)
			f.ForwardUnicast(now, p, heldAt)
		default:
			for _, id := range p.Racks {
				f.routeBroadcast(now, p, f.paths.FindRack(id))
			}
			f.holdWaitingRacks(now, p, heldAt)
			f.sendCopies(now, p)
		}
	}
}

// NoteJoinEnd makes the next ReleaseHeld try the packets that wait for a table.
func (f *Forwarder) NoteJoinEnd() { f.held.hasNewRecords = true }

// CountHeld returns the number of held packets.
func (f *Forwarder) CountHeld() int { return len(f.held.packets) }

// NoteTraceHeld records that another component would have held the traced packet.
func (f *Forwarder) NoteTraceHeld() { f.held.isTraceHeld = true }

// RunTrace calls forward with empty queues, discards whatever that has stored in them, and reports whether it has held a packet.
func (f *Forwarder) RunTrace(forward func()) (isHeld bool) {
	held, floods, copies := f.held, f.floods, f.migrations.copies
	f.held, f.floods, f.migrations.copies = holdQueue{forwarder: f}, floodQueue{}, packet.CopyBuffer{}
	forward()
	isHeld = f.held.isTraceHeld || len(f.held.packets) > 0
	f.held, f.floods, f.migrations.copies = held, floods, copies
	return isHeld
}
