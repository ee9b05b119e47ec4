package faults

import (
	"bytes"
	"encoding/binary"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// A liveness datagram wakes nobody in a real network, so a timer that releases it would be a wake-up that only
// the lab has. Between two switches of one host it therefore leaves at once, followed by its due time and
// dueTimeMarker, and the receiver holds it until then (journal/wake-ups.md).

const dueTimeMarker = "evpn due"

func (emulator *Emulator) canSendEarly(delayed *datagram) bool {
	return emulator.options.HasHostClock && delayed.channel == node.LivenessChannel && delayed.peer.IP == emulator.options.Self.IP &&
		emulator.self.Role == Switch && emulator.findPeer(delayed.peer).node.Role == Switch
}

// sendEarlyDatagrams precedes scheduleDatagrams of the outbound queue.
func (emulator *Emulator) sendEarlyDatagrams(now fabric.Instant) {
	queue := &emulator.outbound
	queue.unscheduled = slices.DeleteFunc(queue.unscheduled, func(delayed *datagram) bool {
		if !emulator.canSendEarly(delayed) {
			return false
		}
		delayed.payload = append(binary.BigEndian.AppendUint64(delayed.payload, uint64(now.Add(delayed.delay))), dueTimeMarker...)
		emulator.options.Network.Send(delayed.channel, delayed.peer, delayed.payload)
		queue.recycleDatagram(delayed)
		return true
	})
}

func cutDueTime(payload []byte) (stripped []byte, due fabric.Instant, isFound bool) {
	const dueTimeSize = 8
	if stripped, isFound = bytes.CutSuffix(payload, []byte(dueTimeMarker)); !isFound || len(stripped) < dueTimeSize {
		return nil, 0, false
	}
	end := len(stripped) - dueTimeSize
	return stripped[:end], fabric.Instant(binary.BigEndian.Uint64(stripped[end:])), true
}

// deliverEarlyDatagrams runs whenever the driver would have read the liveness socket: before data and before Advance.
func (emulator *Emulator) deliverEarlyDatagrams(now fabric.Instant) {
	for next := emulator.early.popDue(now); next != nil; next = emulator.early.popDue(now) {
		emulator.receiveDatagram(now, next.channel, next.peer, next.payload)
	}
}
