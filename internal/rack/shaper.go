package rack

import (
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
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

type queuedEgress struct {
	sentAfter fabric.Instant
	frame     []byte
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
func (s *shaper) admitFrame(now, sentAfter fabric.Instant, host *Host, id fabric.RackID, port *attachedPort, frame []byte) bool {
	queue, rate := &port.egress, port.policy.EgressRate
	if len(queue.frames) == 0 && queue.chargeFrame(now, rate, frame, shaperBurst) ||
		len(frame) >= packet.EthernetHeaderSize && packet.IsGuestControl(frame) && queue.chargeFrame(now, rate, frame, controlBurst) {
		return true
	}
	if queue.byteCount >= min(max(int(rate/8/api.BitRate(time.Second/shaperDelay)), minShaperBytes), maxShaperBytes) {
		host.counters.countPortDrop(port, api.DropEgressRate)
		return false
	}
	if len(queue.frames) == 0 {
		s.waiting = append(s.waiting, waitingPort{id, port})
	}
	queue.frames, queue.byteCount = append(queue.frames, queuedEgress{sentAfter, slices.Clone(frame)}), queue.byteCount+max(len(frame), minChargedSize)
	return false
}

// releaseFrames sends the frames that are due, and returns the next deadline. Those of a port that has gone are dropped.
func (s *shaper) releaseFrames(now fabric.Instant, host *Host) fabric.Instant {
	deadline := fabric.Never
	s.waiting = slices.DeleteFunc(s.waiting, func(entry waitingPort) bool {
		port, queue, rack := entry.port, &entry.port.egress, host.racksByID[entry.rack]
		for len(queue.frames) > 0 && rack != nil && rack.ports.byKey[port.key] == port {
			next := queue.frames[0]
			if !queue.chargeFrame(now, port.policy.EgressRate, next.frame, shaperBurst) {
				// Half of the burst is the slack for a late wake-up.
				deadline = min(deadline, queue.paidAt.Add(-shaperBurst/2))
				return false
			}
			queue.frames[0], queue.frames, queue.byteCount = queuedEgress{}, queue.frames[1:], queue.byteCount-max(len(next.frame), minChargedSize)
			host.bridge.switchPortFrame(now, next.sentAfter, rack, port, next.frame)
		}
		queue.frames, queue.byteCount = nil, 0
		return true
	})
	return deadline
}
