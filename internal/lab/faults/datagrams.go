package faults

import (
	"container/heap"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

const (
	// maxQueuedDatagrams bounds each direction's queue. Further datagrams are dropped.
	maxQueuedDatagrams = 1 << 16
	maxSpareDatagrams  = 64
)

// wakePayload is a datagram whose only purpose is to make its receiver read the generation.
const wakePayload = "evpn lab: faults changed"

type datagram struct {
	// due is unknown for an outbound datagram until the next Advance, which adds delay to its now.
	due      fabric.Instant
	delay    time.Duration
	sequence uint64
	channel  node.Channel
	peer     fabric.Endpoint
	payload  []byte
}

type datagramHeap []*datagram

func (items datagramHeap) Len() int      { return len(items) }
func (items datagramHeap) Swap(i, j int) { items[i], items[j] = items[j], items[i] }
func (items datagramHeap) Less(i, j int) bool {
	return items[i].due < items[j].due || items[i].due == items[j].due && items[i].sequence < items[j].sequence
}

func (items *datagramHeap) Push(item any) {
	if added, isDatagram := item.(*datagram); isDatagram {
		*items = append(*items, added)
	}
}

func (items *datagramHeap) Pop() any {
	last := len(*items) - 1
	(*items)[last] = nil
	*items = (*items)[:last]
	return nil
}

// datagramQueue orders delayed datagrams by due time, then by arrival.
type datagramQueue struct {
	scheduled    datagramHeap
	unscheduled  []*datagram
	spare        []*datagram
	lastSequence uint64
}

func (queue *datagramQueue) addDatagram(delay time.Duration, channel node.Channel, peer fabric.Endpoint, payload []byte) {
	if len(queue.scheduled)+len(queue.unscheduled) >= maxQueuedDatagrams {
		return
	}
	var added *datagram
	if last := len(queue.spare) - 1; last >= 0 {
		added, queue.spare = queue.spare[last], queue.spare[:last]
	} else {
		added = &datagram{}
	}
	queue.lastSequence++
	*added = datagram{delay: delay, sequence: queue.lastSequence, channel: channel, peer: peer, payload: append(added.payload[:0], payload...)}
	queue.unscheduled = append(queue.unscheduled, added)
}

// scheduleDatagrams starts the delay of the datagrams added since the last call.
func (queue *datagramQueue) scheduleDatagrams(start fabric.Instant) {
	for _, added := range queue.unscheduled {
		added.due = start.Add(added.delay)
		heap.Push(&queue.scheduled, added)
	}
	clear(queue.unscheduled)
	queue.unscheduled = queue.unscheduled[:0]
}

func (queue *datagramQueue) getDeadline() fabric.Instant {
	if len(queue.scheduled) == 0 {
		return fabric.Never
	}
	return queue.scheduled[0].due
}

// popDue returns nil if nothing is due. The result is valid until the next addDatagram.
func (queue *datagramQueue) popDue(now fabric.Instant) *datagram {
	if queue.getDeadline() > now {
		return nil
	}
	first := queue.scheduled[0]
	heap.Pop(&queue.scheduled)
	queue.recycleDatagram(first)
	return first
}

func (queue *datagramQueue) recycleDatagram(unused *datagram) {
	if len(queue.spare) < maxSpareDatagrams {
		queue.spare = append(queue.spare, unused)
	}
}

// findLink returns the link that a datagram crosses, or the zero Link if it crosses none or no
// fault could apply to it.
func (emulator *Emulator) findLink(peer *Node, channel node.Channel, payload []byte) Link {
	if len(emulator.current.links) == 0 && len(emulator.current.rackImpairments) == 0 {
		return Link{}
	}
	switchEnd, rackEnd := emulator.self, peer
	if switchEnd.Role == RackHost {
		switchEnd, rackEnd = rackEnd, switchEnd
	}
	switch {
	case switchEnd.Role != Switch || rackEnd.Role != RackHost:
	case channel == node.LivenessChannel && bfd.Decode(payload, &emulator.bfdPacket) == nil:
		return Link{Rack: emulator.bfdPacket.MyDiscriminator.GetRack(), Switch: switchEnd.RouterID}
	case packet.Decode(payload, &emulator.linkPacket) == nil:
		return Link{Rack: emulator.linkPacket.Rack, Switch: switchEnd.RouterID}
	}
	return Link{}
}

// GetSendBuffer implements node.Network.
func (emulator *Emulator) GetSendBuffer() []byte { return emulator.options.Network.GetSendBuffer() }

// Send implements node.Network.
func (emulator *Emulator) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	current := emulator.refreshEffects()
	peer := emulator.findPeer(to)
	link := emulator.findLink(peer.node, channel, payload)
	linkEffect := current.links[link]
	if linkEffect.isOutbound || current.partitioned[peer.node].isOutbound {
		return
	}
	delay, isLost := drawDatagramDelay(emulator.random, current.impairments, linkEffect.impairments, current.rackImpairments[link.Rack])
	delay += peer.outboundDelay
	switch {
	case isLost:
	case delay > 0:
		emulator.outbound.addDatagram(delay, channel, to, payload)
	default:
		emulator.options.Network.Send(channel, to, payload)
	}
}

// HandleDatagram implements node.Machine. The receiver drops too, which covers the datagrams that
// were in flight when a fault began.
func (emulator *Emulator) HandleDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	emulator.reportChanges(now)
	if channel != node.LivenessChannel {
		emulator.deliverEarlyDatagrams(now)
	} else if stripped, due, isEarly := cutDueTime(payload); isEarly {
		emulator.early.addDatagram(due.Sub(now), channel, from, stripped)
		emulator.early.scheduleDatagrams(now)
		return
	}
	emulator.receiveDatagram(now, channel, from, payload)
}

func (emulator *Emulator) receiveDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	peer := emulator.findPeer(from)
	if string(payload) == wakePayload || emulator.current.partitioned[peer.node].isInbound ||
		emulator.current.links[emulator.findLink(peer.node, channel, payload)].isInbound {
		return
	}
	if peer.inboundDelay == 0 {
		emulator.machine.HandleDatagram(now, channel, from, payload)
		return
	}
	// Only BFD goes from a switch to a reflector. It may have waited in the socket since the last
	// Advance, and that wait counts: after a pause it must arrive before the detection timers run.
	// Like any liveness datagram, it sets no deadline.
	emulator.inbound.addDatagram(peer.inboundDelay, channel, from, payload)
	emulator.inbound.scheduleDatagrams(emulator.advancedAt)
}

func (emulator *Emulator) deliverDatagrams(now fabric.Instant) {
	emulator.deliverEarlyDatagrams(now)
	for next := emulator.inbound.popDue(now); next != nil; next = emulator.inbound.popDue(now) {
		emulator.machine.HandleDatagram(now, next.channel, next.peer, next.payload)
	}
}

func (emulator *Emulator) releaseDatagrams(now fabric.Instant) {
	emulator.sendEarlyDatagrams(now)
	emulator.outbound.scheduleDatagrams(now)
	for next := emulator.outbound.popDue(now); next != nil; next = emulator.outbound.popDue(now) {
		emulator.options.Network.Send(next.channel, next.peer, next.payload)
	}
}
