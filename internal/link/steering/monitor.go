// Package steering tells a sender which of its paths to avoid, from acknowledgements that its own traffic asks for.
//
// Steering is no failure detection. It changes no record and no session, and a wrong verdict costs a reordered
// packet, so load never lengthens its timeout. It has no timer either: the sender asks for the verdict when it
// has a frame, and the driver has read the acknowledgements by then (journal/steering.md).
package steering

import (
	"math/bits"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
)

const (
	// slotDuration divides time into slots, each with at most one request.
	slotDuration = 10 * time.Millisecond
	// margin is how long beyond the round trip an acknowledgement may take.
	margin = 25 * time.Millisecond
	// A request is lost once one that is reorderingSlots later has been acknowledged.
	reorderingSlots = 3
	// A path is lossy from minLossCount losses within its last 32 acknowledgements, until tuning.PathHoldDown after its last loss
	// and the acknowledgement of a request as large as the lost ones.
	minLossCount = 3
)

// Health orders the paths to one destination. A sender uses the best, so if all are equally bad it avoids none.
type Health uint8

const (
	// Silent means that an acknowledgement is overdue.
	Silent Health = iota
	// Lossy means that several recent requests were lost, and later ones acknowledged.
	Lossy
	// Healthy includes a path that has not been used.
	Healthy
)

// Monitor is the sender's state of one link or tunnel. The zero value is ready for use.
type Monitor struct {
	requestedAt fabric.Instant
	// unansweredAt is a lower bound of the oldest request that follows the latest acknowledged one, or zero.
	unansweredAt fabric.Instant
	// pendingSlots has bit i set if a request of i slots before requestedAt is neither acknowledged nor lost.
	pendingSlots uint64
	// largestSlots is like pendingSlots, for the requests of unprovenSize.
	largestSlots uint64
	// roundTrip is the shortest since the path was last silent, or zero. Longer ones include the wait in the socket.
	roundTrip  time.Duration
	lossyUntil fabric.Instant
	// losses has one bit per acknowledgement, set if it showed that a request was lost.
	losses uint32
	// unprovenSize is the largest frame of a request since one of that size was last acknowledged.
	unprovenSize uint16
	// awaitsProof means that no request of unprovenSize has been acknowledged since the path was last found lossy.
	awaitsProof bool
	// wasSilent means that GetHealth has returned Silent since the last acknowledgement.
	wasSilent bool
}

func getSlot(at fabric.Instant) uint64 { return uint64(at) / uint64(slotDuration) }

// IsRequestDue reports whether a frame that is sent at now should ask for an acknowledgement.
func (m *Monitor) IsRequestDue(now fabric.Instant) bool { return getSlot(now) > getSlot(m.requestedAt) }

// RecordRequest follows a request whose frame, or padding for one, has frameSize. Its acknowledgement must return now.
func (m *Monitor) RecordRequest(now fabric.Instant, frameSize int) {
	shift := getSlot(now) - getSlot(m.requestedAt)
	m.pendingSlots, m.largestSlots, m.requestedAt = m.pendingSlots<<shift|1, m.largestSlots<<shift, now
	if size := uint16(frameSize); size > m.unprovenSize {
		m.unprovenSize, m.largestSlots = size, 1
	} else if size == m.unprovenSize {
		m.largestSlots |= 1
	}
	if m.unansweredAt == 0 {
		m.unansweredAt = now
	}
}

// Acknowledge applies the answer to a request of sentAt. It reports whether that was awaited, and not overtaken by a later one.
func (m *Monitor) Acknowledge(now, sentAt fabric.Instant) (isAwaited bool) {
	elapsed, lastSlot := max(1, now.Sub(sentAt)), getSlot(m.requestedAt)
	age := lastSlot - min(lastSlot, getSlot(sentAt))
	m.roundTrip, m.pendingSlots = min(m.roundTrip, elapsed), m.pendingSlots&^(1<<age)
	if m.unansweredAt == 0 || sentAt < m.unansweredAt {
		return false
	}
	if m.roundTrip == 0 || m.wasSilent {
		// The path may only have become slower. If the peer was paused instead, its next answers correct this.
		m.roundTrip, m.wasSilent = elapsed, false
	}
	if m.largestSlots>>age&1 != 0 {
		m.unprovenSize, m.largestSlots, m.awaitsProof = 0, 0, false
	}
	isLoss := m.pendingSlots>>(age+reorderingSlots) != 0
	if isLoss {
		// The requests before this one count as one loss, so an outage of any length makes no path lossy.
		m.pendingSlots &= 1<<age - 1
	}
	m.countLoss(now, isLoss)
	switch laterSlots := m.pendingSlots & (1<<age - 1); {
	case sentAt >= m.requestedAt:
		m.unansweredAt = 0
	case laterSlots <= 1:
		m.unansweredAt = m.requestedAt
	default:
		m.unansweredAt = fabric.Instant((lastSlot + 1 - uint64(bits.Len64(laterSlots))) * uint64(slotDuration))
	}
	return true
}

func (m *Monitor) countLoss(now fabric.Instant, isLoss bool) {
	if m.losses <<= 1; !isLoss {
		return
	}
	if m.losses |= 1; m.IsLossy(now) || bits.OnesCount32(m.losses) >= minLossCount {
		m.lossyUntil, m.awaitsProof = now.Add(tuning.PathHoldDown), true
	}
}

// IsLossy reports whether the path is Lossy whenever it is not Silent.
func (m *Monitor) IsLossy(now fabric.Instant) bool { return now < m.lossyUntil || m.awaitsProof }

// AwaitsProof reports whether the path stays lossy until a request of GetProbeSize has been acknowledged.
func (m *Monitor) AwaitsProof() bool { return m.awaitsProof }

// GetProbeSize returns the size of the frame that a request without one should stand for, because a path may lose only
// large packets. It is zero for a silent path: only the answer to a small request shows the loss of the others.
func (m *Monitor) GetProbeSize(now fabric.Instant, defaultRoundTrip time.Duration) int {
	if m.GetHealth(now, defaultRoundTrip) == Silent {
		return 0
	}
	return int(m.unprovenSize)
}

// GetHealth returns the verdict at now. defaultRoundTrip stands in until the first acknowledgement.
func (m *Monitor) GetHealth(now fabric.Instant, defaultRoundTrip time.Duration) Health {
	switch {
	case m.unansweredAt != 0 && now.Sub(m.unansweredAt) > m.GetRoundTrip(defaultRoundTrip)+margin:
		m.wasSilent = true
		return Silent
	case m.IsLossy(now):
		return Lossy
	}
	return Healthy
}

// ForgetRequests stops awaiting acknowledgements. The round trip and the losses stay.
func (m *Monitor) ForgetRequests() { m.unansweredAt, m.pendingSlots, m.wasSilent = 0, 0, false }

// ForgetLoss ends the wait for a proof, on a path that is not tested any more.
func (m *Monitor) ForgetLoss() { m.awaitsProof = false }

// GetRoundTrip returns defaultRoundTrip until the first acknowledgement.
func (m *Monitor) GetRoundTrip(defaultRoundTrip time.Duration) time.Duration {
	if m.roundTrip == 0 {
		return defaultRoundTrip
	}
	return m.roundTrip
}

// GetRequestTime returns the time of the latest request, or zero.
func (m *Monitor) GetRequestTime() fabric.Instant { return m.requestedAt }

// GetUnansweredTime returns since when an acknowledgement has been awaited, or zero.
func (m *Monitor) GetUnansweredTime() fabric.Instant { return m.unansweredAt }
