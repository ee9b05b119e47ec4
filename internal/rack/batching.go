package rack

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

// Above batchedChangeRate admitted changes a second, input may wait for inputDelay (journal/input-batching.md).
const (
	batchedChangeRate = 100
	inputDelay        = 2 * time.Millisecond
	// datingDelay exceeds the usual error of a switch's clock and of its token.
	datingDelay = 10 * time.Millisecond
)

// GetInputDelay implements node.InputBatcher.
func (host *Host) GetInputDelay(now fabric.Instant) node.InputDelay {
	if !host.announcer.isBatching(now) {
		return node.InputDelay{}
	}
	return node.InputDelay{Duration: inputDelay, IsTotal: true}
}

func (announcer *announcer) isBatching(now fabric.Instant) bool {
	return announcer.admissionRate.GetRate(now) >= batchedChangeRate
}

// getFirstRoundAt returns when the change of entry may be announced. A switch numbers an unmanaged VM only by a frame that was sent
// more than the error of its clock after the arrival. An earlier one costs a probe, a reply, a relay and three wake-ups.
func (announcer *announcer) getFirstRoundAt(now fabric.Instant, entry *vm) fabric.Instant {
	if entry.isManaged || entry.hasPort || !announcer.isBatching(now) || !node.IsSaturated(announcer.host.environment.Host, now) {
		return now
	}
	return entry.presentAt.Add(datingDelay)
}

// selectChannel returns the channel of a datagram. At a high rate of changes, one that no move waits for wakes no
// switch. Each of those follows from an urgent one, so a switch reads them before they fill its socket.
func (announcer *announcer) selectChannel(now fabric.Instant, isUrgent bool) node.Channel {
	if !isUrgent && announcer.isBatching(now) {
		return node.LivenessChannel
	}
	return node.DataChannel
}

// selectFirstLink returns the link whose switch a change of key wakes, or nil. The route of one switch completes the move.
func (rack *rack) selectFirstLink(key fabric.Key) *link {
	first := int(packet.Mix(uint64(key.MAC)) % uint64(max(1, len(rack.links))))
	for offset := range rack.links {
		if link := &rack.links[(first+offset)%len(rack.links)]; link.isDistributing {
			return link
		}
	}
	return nil
}
