package rack

import (
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/portpolicy"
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
	// paidAt is when the rate has covered every frame that was sent.
	paidAt    fabric.Instant
	frames    []queuedEgress
	byteCount int
}

// queuedEgress is also part of a Handover.
type queuedEgress struct {
	SentAfter fabric.Instant `json:"sent_after"`
	Frame     []byte         `json:"frame"`
	// WasActive means that the port was active when it sent Frame.
	WasActive bool `json:"was_active"`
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
func (queue *egressQueue) chargeFrame(now fabric.Instant, rate api.BitRate, frame []byte, burst time.Duration) bool {
	if rate == 0 {
		return true
	}
	if queue.paidAt.Sub(now) > burst {
		return false
	}
	bitCount := 8 * uint64(max(len(frame), minChargedSize))
	queue.paidAt = max(queue.paidAt, now).Add(time.Duration((bitCount*uint64(time.Second) + uint64(rate) - 1) / uint64(rate)))
	return true
}

// admitFrame reports whether port may send frame now. Otherwise it has queued or dropped it.
func (s *shaper) admitFrame(now, sentAfter fabric.Instant, host *Host, rack *rack, port *attachedPort, frame []byte) bool {
	queue, rate := &port.egress, port.policy.EgressRate
	if len(queue.frames) == 0 && queue.chargeFrame(now, rate, frame, shaperBurst) ||
		len(frame) >= packet.EthernetHeaderSize && packet.IsGuestControl(frame) && queue.chargeFrame(now, rate, frame, controlBurst) {
		return true
	}
	if queue.byteCount >= min(max(int(rate/8/api.BitRate(time.Second/shaperDelay)), minShaperBytes), maxShaperBytes) {
		host.counters.countPortDrop(port, api.DropEgressRate)
		return false
	}
	s.enqueueFrame(rack.id, port, queuedEgress{sentAfter, slices.Clone(frame), rack.isPortActive(port)})
	return false
}

func (s *shaper) enqueueFrame(id fabric.RackID, port *attachedPort, added queuedEgress) {
	queue := &port.egress
	if len(queue.frames) == 0 {
		s.waiting = append(s.waiting, waitingPort{id, port})
	}
	queue.frames, queue.byteCount = append(queue.frames, added), queue.byteCount+max(len(added.Frame), minChargedSize)
}

// releaseFrames sends the frames that are due, also of a guest that has left, and returns the next deadline.
func (s *shaper) releaseFrames(now fabric.Instant, host *Host) fabric.Instant {
	deadline := fabric.Never
	s.waiting = slices.DeleteFunc(s.waiting, func(entry waitingPort) bool {
		port, queue, rack := entry.port, &entry.port.egress, host.racksByID[entry.rack]
		for len(queue.frames) > 0 && rack != nil {
			next := queue.frames[0]
			if !queue.chargeFrame(now, port.policy.EgressRate, next.Frame, shaperBurst) {
				// Half of the burst is the slack for a late wake-up.
				deadline = min(deadline, queue.paidAt.Add(-shaperBurst/2))
				return false
			}
			queue.frames[0], queue.frames, queue.byteCount = queuedEgress{}, queue.frames[1:], queue.byteCount-max(len(next.Frame), minChargedSize)
			switch isAttached := rack.ports.byKey[port.key] == port; {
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
