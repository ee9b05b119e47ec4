package peering

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/bfd"
)

const (
	// maxRoundTripIntervals is the longest round trip, in BFD intervals, of a session that does not lag.
	maxRoundTripIntervals = 4
	// stallIntervals is the time without progress, in BFD intervals, after which TCP's first retransmission
	// has failed too. A new connection is then faster than the backoff, which outlasts the loss.
	stallIntervals = 5
	// slowStallIntervals covers the second retransmission, which light loss hardly ever takes too. It
	// applies on a slow path, where the four round trips of a new session take longer.
	slowStallIntervals = 13
	// With more than minBulkSize bytes outstanding on a path that loses no datagrams, the likely cause is
	// congestion, which a new connection and its resynchronization would add to.
	minBulkSize = 32 << 10
	// A datagram that minOvertakenCount later ones have overtaken shows that the delay has fallen by about
	// as many intervals. The stream stays late for that long, which is longer than a new connection takes.
	minOvertakenCount = 7
)

// Lag orders sessions by how late their messages arrive.
type Lag uint8

const (
	// NoLag is a session that has been current for tuning.PathHoldDown.
	NoLag Lag = iota
	// RecentLag is a session that is current again.
	RecentLag
	// CurrentLag is a session that is behind, or whose round trip is too long.
	CurrentLag
)

// lagMonitor detects a stream that delivers late while BFD stays up: it waits for a retransmission, or
// its path is slow. It is a second detection timer, which a BFD packet restarts only once the bytes that
// were written before that packet have arrived.
type lagMonitor struct {
	expiresAt fabric.Instant
	// pendingExpiresAt replaces expiresAt when the stream reaches pendingOffset. Zero means none.
	pendingExpiresAt fabric.Instant
	pendingOffset    streamOffset
	// stalledAt is the first BFD packet that was ahead of the stream since its last progress, or zero.
	stalledAt fabric.Instant
	isBulk    bool
	// detectionTime is that of the latest BFD packet, which a busy peer lengthens.
	detectionTime time.Duration
	// isOnSlowerPath means that the outstanding bytes were sent before the delay of the path fell.
	isOnSlowerPath bool
	loss           lossDetector
	path           pathTimer
	// extendedUntil postpones expiry after a stall of this process.
	extendedUntil fabric.Instant
	heldUntil     fabric.Instant
	// roundTrip is the shortest since BFD last failed, which a large rise of the delay causes, or zero.
	roundTrip time.Duration
	level     Lag
	// hasExpired means that expiresAt has passed, after every grace period.
	hasExpired bool
}

// recordPacket applies a BFD packet whose detection time ends at expiresAt. It reports whether the packet is the latest.
func (m *lagMonitor) recordPacket(now fabric.Instant, sent trailer, received streamOffset, expiresAt fabric.Instant) (isLatest bool) {
	if overtakenCount := m.loss.recordDatagram(now, sent); overtakenCount > 0 {
		m.isOnSlowerPath = m.isOnSlowerPath || overtakenCount >= minOvertakenCount && m.stalledAt != 0
		return false
	}
	if received.hasReached(sent.written) {
		m.expiresAt, m.stalledAt, m.isOnSlowerPath = expiresAt, 0, false
		return true
	}
	m.isBulk = sent.written-received > minBulkSize
	if m.stalledAt = cmp.Or(m.stalledAt, now); m.pendingExpiresAt == 0 {
		m.pendingOffset, m.pendingExpiresAt = sent.written, expiresAt
	}
	return true
}

func (m *lagMonitor) recordProgress(received streamOffset) {
	if m.pendingExpiresAt != 0 && received.hasReached(m.pendingOffset) {
		m.expiresAt, m.pendingExpiresAt, m.isOnSlowerPath = max(m.expiresAt, m.pendingExpiresAt), 0, false
	}
	if !m.isOnSlowerPath {
		m.stalledAt = 0
	}
}

func (m *lagMonitor) recordRoundTrip(sample time.Duration) {
	m.path.recordRoundTrip(sample)
	if m.roundTrip == 0 || sample < m.roundTrip {
		m.roundTrip = max(sample, 1)
	}
}

// IsCurrentWithin reports whether the path is fast, and the stream has delivered all that preceded a BFD packet of the last maxAge.
// A session that carries a table to a busy node lags throughout, but only by its window.
func (p *Peering) IsCurrentWithin(now fabric.Instant, interval, maxAge time.Duration) bool {
	return p.lag.isCurrentWithin(now, interval, maxAge)
}

func (m *lagMonitor) isCurrentWithin(now fabric.Instant, interval, maxAge time.Duration) bool {
	return m.roundTrip <= maxRoundTripIntervals*interval && now.Sub(m.expiresAt)+m.detectionTime < maxAge
}

// isStalled reports whether bytes have been outstanding for stallIntervals and over a round trip without any progress, or
// wait behind bytes that were sent on a much slower path.
func (m *lagMonitor) isStalled(now fabric.Instant, interval time.Duration, gracePeriod bfd.GracePeriod) bool {
	// Without any loss, a sender whose congestion window is full, as in slow start, pauses for a round trip.
	timeout := max(stallIntervals*interval, m.path.roundTrip+interval, m.detectionTime)
	switch {
	case m.isOnSlowerPath:
		timeout = interval
	case m.isBulk && !m.loss.isLossy(now):
		timeout = max(timeout, maxSuspensionIntervals*interval)
	case m.path.isSlow(now) && !m.loss.isHeavy():
		timeout = max(timeout, slowStallIntervals*interval)
	}
	return m.stalledAt != 0 && now >= m.extendedUntil && !gracePeriod.HasUnreadInput() && gracePeriod.HasExpired(now, m.stalledAt.Add(timeout))
}

// shouldTimePath reports whether the session may soon stall. A slow host cannot measure a round trip.
func (m *lagMonitor) shouldTimePath(now fabric.Instant, interval time.Duration, gracePeriod bfd.GracePeriod) bool {
	return m.stalledAt != 0 && now.Sub(m.stalledAt) >= interval/2 && !m.isBulk && gracePeriod.Slack == 0
}

// advance updates level and returns the next deadline. A slow host gets the grace period of BFD.
func (m *lagMonitor) advance(now fabric.Instant, interval time.Duration, gracePeriod bfd.GracePeriod) fabric.Instant {
	m.extendedUntil = max(m.extendedUntil, gracePeriod.Until)
	deadline := max(m.expiresAt.Add(gracePeriod.Slack), m.extendedUntil)
	isBehind := m.roundTrip > maxRoundTripIntervals*interval+gracePeriod.Slack
	switch m.hasExpired = false; {
	case now < deadline:
	case gracePeriod.HasUnreadInput() || gracePeriod.ShouldDefer(now, deadline):
		deadline = gracePeriod.GetReviewAt(now, deadline)
	default:
		isBehind, m.hasExpired, deadline = true, true, fabric.Never
	}
	switch {
	case isBehind:
		m.level, m.heldUntil = CurrentLag, now.Add(tuning.PathHoldDown)
	case now < m.heldUntil:
		m.level = RecentLag
	default:
		m.level = NoLag
	}
	return deadline
}
