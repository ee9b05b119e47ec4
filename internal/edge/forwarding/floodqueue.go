package forwarding

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/tenants"
)

// One broadcast can cost an election for each of thousands of racks, and each of its copies wakes a process. So the
// work between two calls of Advance is bounded, and the broadcasts beyond that wait. The tenant segments take turns.

const (
	// rackBudget is the number of destination racks after which no further broadcast is routed until the next Advance.
	rackBudget = 512
	// copyBudget is the number of copies of one broadcast that are sent together.
	copyBudget = 64
	// floodQueueCapacity lets one tenant segment queue four times the default burst of limits.broadcast_rate.
	floodQueueCapacity = 16384
	// After maxPause without a run, the input may be so old that its packet.SendTime has wrapped. So the switch drops
	// the frames that depend on that and may be old, for backlogDuration, in which it reads that input.
	maxPause, backlogDuration = packet.MaxSendTimeAge, time.Second
)

// queuedFlood is a broadcast that has not been routed.
type queuedFlood struct {
	ingress    fabric.RouterID
	sourceRack fabric.RackID
	vni        fabric.VNI
	sendTime   packet.SendTime
	frame      []byte
}

type floodQueue struct {
	pending fabric.FairQueue[packet.QueueClass, queuedFlood]
	// unfinished is the routed broadcast that has exceeded copyBudget, if it has copies.
	unfinished flood
	// rackCount is what has been spent of rackBudget.
	rackCount int
	// ranAt is the time of the last ContinueFloods, or zero. The last pause began at pausedAt, and its backlogDuration ends at backlogUntil.
	ranAt, pausedAt, backlogUntil fabric.Instant
}

func (queue *floodQueue) hasBudget() bool {
	return queue.rackCount < rackBudget && len(queue.unfinished.copies) == 0
}

// DropOutdatedFrame reports whether it has dropped a broadcast or a dated unicast that arrives now with the SendTime sent.
// The backlog is mostly from the start of the pause, because the senders then steer away.
func (f *Forwarder) DropOutdatedFrame(now fabric.Instant, sent packet.SendTime) bool {
	pausedAt := f.floods.pausedAt
	if f.floods.hasPaused(now) {
		pausedAt = f.floods.ranAt
	} else if now >= f.floods.backlogUntil {
		return false
	}
	fabricTime := f.Clock.Read(now)
	if sent != 0 && sent.IsNear(fabricTime) && !sent.IsNear(fabricTime.Add(pausedAt.Sub(now))) {
		return false
	}
	f.Drops[node.DropFloodQueue]++
	return true
}

func (queue *floodQueue) hasPaused(now fabric.Instant) bool {
	return queue.ranAt != 0 && now.Sub(queue.ranAt) > maxPause
}

// FloodFrame sends a frame from a local rack to each other rack of tenant, now or from a later ContinueFloods.
func (f *Forwarder) FloodFrame(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet) {
	if f.DropOutdatedFrame(now, p.SendTime) {
		return
	}
	f.Counters.Flooded++
	header := makeBroadcastHeader(p)
	if header.SendTime == 0 {
		header.SendTime = f.GetSendTime(now)
	}
	f.floodAfterJoin(now, tenant, &header, now)
}

func (f *Forwarder) floodAfterJoin(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet, arrivedAt fabric.Instant) {
	switch queue, class := &f.floods, packet.GetQueueClass(p.VNI, p.Frame); {
	case f.held.holdForJoin(now, tenant, p, arrivedAt):
	case f.IsTracing:
		f.routeFlood(now, tenant, p)
		f.sendCopies(now, p)
	case queue.hasBudget() && !queue.pending.HasKey(class):
		f.startFlood(now, tenant, p)
	case queue.pending.HasRoom(class, floodQueueCapacity):
		queue.pending.Push(class, queuedFlood{ingress: p.Ingress, sourceRack: p.SourceRack, vni: p.VNI, sendTime: p.SendTime, frame: slices.Clone(p.Frame)})
	default:
		f.Drops[node.DropFloodQueue]++
	}
}

// startFlood routes p, and sends its first copies. It requires floodQueue.hasBudget.
func (f *Forwarder) startFlood(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet) {
	f.floods.rackCount += len(f.tenants.ListHostingRacks(tenant))
	f.routeFlood(now, tenant, p)
	current := f.takeCopies(p)
	if f.tunnelCopies(now, &current, copyBudget); len(current.copies) > 0 {
		current.header.Frame, current.copies = slices.Clone(p.Frame), slices.Clone(current.copies)
		f.floods.unfinished = current
	}
}

// ContinueFloods renews the budget, continues with the broadcasts that wait, and returns the next deadline.
func (f *Forwarder) ContinueFloods(now fabric.Instant) fabric.Instant {
	queue := &f.floods
	if queue.hasPaused(now) {
		queue.pausedAt, queue.backlogUntil = queue.ranAt, now.Add(backlogDuration)
	}
	queue.ranAt = now
	f.tunnelCopies(now, &queue.unfinished, copyBudget)
	for queue.rackCount = 0; queue.hasBudget() && queue.pending.Count() > 0; {
		next := queue.pending.Pop()
		if tenant := f.tenants.Find(next.vni); tenant != nil {
			f.startFlood(now, tenant, &packet.Packet{Kind: packet.KindBroadcast, VNI: next.vni, Ingress: next.ingress, SourceRack: next.sourceRack, SendTime: next.sendTime, Frame: next.frame})
		}
	}
	if queue.rackCount = 0; queue.pending.Count() > 0 || len(queue.unfinished.copies) > 0 {
		return now
	}
	return now.Add(maxPause / 2)
}
