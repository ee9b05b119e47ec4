package rack

import (
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/portpolicy"
	"bilvane.example/evpn/internal/core/vrf"
)

// A port with an egress rate queues its excess, because TCP answers the drops of a plain limit with timeouts (journal/fairness.md).

const (
	// A port may be ahead of its rate by shaperBurst. Its control protocols pass the queue, and may be ahead by controlBurst.
	shaperBurst, controlBurst = 4 * time.Millisecond, 100 * time.Millisecond
	// A queue holds the bytes of shaperDelay, but from minShaperBytes to maxShaperBytes.
	shaperDelay, minShaperBytes, maxShaperBytes = 25 * time.Millisecond, 32 << 10, 8 << 20
	// minChargedSize is the shortest Ethernet frame on a wire.
	minChargedSize = 60
)

// egressQueue is the state of one port.
type egressQueue struct {
	// paidAt is when the rate has covered every frame that was sent, and controlPaidAt each that has passed the queue.
	paidAt, controlPaidAt fabric.Instant
	frames                []queuedEgress
	byteCount             int
}

// queuedEgress is also part of a Handover.
type queuedEgress struct {
	SentAfter fabric.Instant `json:"sent_after"`
	Frame     []byte         `json:"frame"`
	// WasActive means that the port was active when it sent Frame.
	WasActive bool `json:"was_active"`
	// Network is the one that the rack then knew for the port, or zero.
	Network vrf.NetworkID `json:"network,omitzero"`
}

// shaper holds the ports with queued frames.
type shaper struct {
	waiting []waitingPort
}

type waitingPort struct {
	rack fabric.RackID
	port *attachedPort
}

// chargeFrame reports whether the port may send frame now, and if so accounts for it. A rate of zero is no limit.
func (queue *egressQueue) chargeFrame(now fabric.Instant, rate api.BitRate, frame []byte) bool {
	if rate != 0 && queue.paidAt.Sub(now) > shaperBurst {
		return false
	}
	queue.paidAt = max(queue.paidAt, now).Add(getTransmissionTime(rate, frame))
	return true
}

// chargeControlFrame is chargeFrame for a frame that passes the queue. One data frame can take longer than controlBurst, so only the control frames limit it.
func (queue *egressQueue) chargeControlFrame(now fabric.Instant, rate api.BitRate, frame []byte) bool {
	if len(frame) < packet.EthernetHeaderSize || !packet.IsGuestControl(frame) || queue.controlPaidAt.Sub(now) > controlBurst {
		return false
	}
	duration := getTransmissionTime(rate, frame)
	queue.paidAt, queue.controlPaidAt = max(queue.paidAt, now).Add(duration), max(queue.controlPaidAt, now).Add(duration)
	return true
}

func getChargedSize(frame []byte) int { return max(len(frame), minChargedSize) }

func getTransmissionTime(rate api.BitRate, frame []byte) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration((8*uint64(getChargedSize(frame))*uint64(time.Second) + uint64(rate) - 1) / uint64(rate))
}

// getQueueCapacity returns the number of bytes from which a queue takes no further frame.
func getQueueCapacity(rate api.BitRate) int {
	return min(max(int(rate/8/api.BitRate(time.Second/shaperDelay)), minShaperBytes), maxShaperBytes)
}

// admitFrame reports whether port may send frame now. Otherwise it has queued or dropped it.
func (s *shaper) admitFrame(now, sentAfter fabric.Instant, host *Host, rack *rack, port *attachedPort, frame []byte) bool {
	queue, rate := &port.egress, port.policy.EgressRate
	if len(queue.frames) == 0 && queue.chargeFrame(now, rate, frame) || queue.chargeControlFrame(now, rate, frame) {
		return true
	}
	if queue.byteCount >= getQueueCapacity(rate) {
		host.counters.countPortDrop(port, api.DropEgressRate)
		return false
	}
	s.enqueueFrame(rack.id, port, queuedEgress{sentAfter, slices.Clone(frame), rack.isPortActive(port), rack.routing.subnets[port.key.VNI].Network})
	return false
}

// trimQueue drops the frames that port would not have queued at its present rate.
func (s *shaper) trimQueue(host *Host, port *attachedPort) {
	queue, rate := &port.egress, port.policy.EgressRate
	for last := len(queue.frames) - 1; rate != 0 && last > 0 && queue.byteCount-getChargedSize(queue.frames[last].Frame) >= getQueueCapacity(rate); last-- {
		queue.byteCount -= getChargedSize(queue.frames[last].Frame)
		queue.frames[last], queue.frames = queuedEgress{}, queue.frames[:last]
		host.counters.countPortDrop(port, api.DropEgressRate)
	}
}

func (s *shaper) enqueueFrame(id fabric.RackID, port *attachedPort, added queuedEgress) {
	queue := &port.egress
	if len(queue.frames) == 0 {
		s.waiting = append(s.waiting, waitingPort{id, port})
	}
	queue.frames, queue.byteCount = append(queue.frames, added), queue.byteCount+getChargedSize(added.Frame)
}

// releaseFrames sends the frames that are due, and returns the next deadline. Those of a detached port are due at once,
// because its tenant segment may get another tenant.
func (s *shaper) releaseFrames(now fabric.Instant, host *Host) fabric.Instant {
	deadline := fabric.Never
	s.waiting = slices.DeleteFunc(s.waiting, func(entry waitingPort) bool {
		port, queue, rack := entry.port, &entry.port.egress, host.racksByID[entry.rack]
		for s.trimQueue(host, port); len(queue.frames) > 0 && rack != nil; {
			next, isAttached := queue.frames[0], rack.ports.byKey[port.key] == port
			if isAttached && !queue.chargeFrame(now, port.policy.EgressRate, next.Frame) {
				// Half of the burst is the slack for a late wake-up.
				deadline = min(deadline, queue.paidAt.Add(-shaperBurst/2))
				return false
			}
			queue.frames[0], queue.frames, queue.byteCount = queuedEgress{}, queue.frames[1:], queue.byteCount-getChargedSize(next.Frame)
			switch known := rack.routing.subnets[port.key.VNI]; {
			case next.Network != 0 && known.Version != 0 && known.Network != next.Network:
				host.counters.WrongNetwork++
			case next.WasActive && (!isAttached || !rack.isPortActive(port)):
				host.bridge.forwardLateFrame(now, rack, port, next.Frame)
			case isAttached:
				host.bridge.switchPortFrame(now, next.SentAfter, rack, port, next.Frame)
			}
		}
		queue.frames, queue.byteCount = nil, 0
		return true
	})
	return deadline
}

// forwardLateFrame passes on a frame whose guest has left since it sent that. It drops any that could claim an address here:
// one of a control protocol, or from a further MAC.
func (bridge *bridge) forwardLateFrame(now fabric.Instant, rack *rack, port *attachedPort, frame []byte) {
	if rack.checkPortFrame(port, frame) != portpolicy.Permitted || bridge.isOversize(frame) ||
		packet.GetSource(frame) != port.key.MAC || packet.IsGuestControl(frame) || packet.DecodeIPClaim(frame).Kind != packet.NoClaim {
		bridge.host.counters.PortInactive++
		return
	}
	// No switch learns from the frame of a managed VM.
	bridge.forwardPortFrame(now, rack, port, &vm{key: port.key, presentAt: now, vmSettings: vmSettings{isManaged: true, hasPort: true}}, frame)
}
