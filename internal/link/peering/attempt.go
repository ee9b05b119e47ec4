package peering

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

// A handshake that began under heavy loss or delay stays behind after the path has recovered. A short
// timeout would end that, but also the handshakes of a busy peer. So the dialer tests the path with echo
// requests. A peer that is behind with its input says so in its replies, and only the others restart an attempt.

const (
	// stepIntervals is the time, in BFD intervals, that a step of a handshake may take beyond two round trips.
	stepIntervals = 4
	// The time doubles after every restartsPerDoubling restarts in a row, so a slow handshake completes in the end.
	restartsPerDoubling, maxDoublings = 4, 4
	// BusyFlag in the token of a reply means that the attempt may be waiting in the peer. No instant has that bit.
	BusyFlag uint64 = 1 << 63
)

// attemptMonitor holds the evidence that a connection attempt is slower than its path.
type attemptMonitor struct {
	// steppedAt is when the attempt was dialed, connected or authenticated. authenticatedID is the last connection that was.
	steppedAt       fabric.Instant
	authenticatedID node.ConnectionID
	// requestedAt is the latest echo request. answeredAt is the latest one that was answered, after roundTrip.
	requestedAt, answeredAt fabric.Instant
	roundTrip               time.Duration
	// testedSince is the first of the current series of requests, which can span several attempts, or the last
	// with a busy reply. Those in the unansweredFor before answeredAt were lost or overtaken.
	testedSince   fabric.Instant
	unansweredFor time.Duration
	restartCount  int
}

// Attempt names the two ends of a connection attempt.
type Attempt struct {
	Network node.Network
	Self    fabric.RouterID
	Peer    fabric.Endpoint
	// Connection is nil until the transport has connected.
	Connection *Peering
	// Authenticator is nil without TLS.
	Authenticator node.Authenticator
}

// recordAuthentication makes the end of the TLS handshake a step, because the OPEN exchange can start only then.
func (m *attemptMonitor) recordAuthentication(now fabric.Instant, authenticator node.Authenticator, id node.ConnectionID) {
	if authenticator == nil || id == m.authenticatedID {
		return
	}
	if _, isAuthenticated := authenticator.GetIdentity(id); isAuthenticated {
		m.steppedAt, m.authenticatedID = now, id
	}
}

// WatchAttempt restarts an attempt that is slower than its path. The owner calls it at least once per
// interval, before Advance. An error has closed attempt.Connection.
func (d *Dialer) WatchAttempt(now fabric.Instant, attempt Attempt, interval time.Duration, gracePeriod bfd.GracePeriod) error {
	m, connection := &d.monitor, attempt.Connection
	steppedAt := m.steppedAt
	switch {
	case connection == nil && d.pending == 0:
		return nil
	case connection == nil:
	case connection.peerDiscriminator != 0:
		// The peer's BFD packets show from here on whether the stream is behind.
		m.restartCount = 0
		return nil
	default:
		m.recordAuthentication(now, attempt.Authenticator, connection.Connection)
		steppedAt = max(m.steppedAt, connection.EstablishedAt)
	}
	dueAt := steppedAt.Add(stepIntervals*interval<<min(m.restartCount/restartsPerDoubling, maxDoublings) + gracePeriod.Slack)
	isLate, isTesting := gracePeriod.HasExpired(now, dueAt), now.Sub(m.requestedAt) < stepIntervals*interval
	if !isLate && !isTesting || gracePeriod.HasUnreadInput() {
		return nil
	}
	if !isTesting {
		m.testedSince = now
	}
	// A step that began before the path recovered need not wait for its timeout.
	hasRecovered := m.answeredAt > steppedAt && m.unansweredFor >= stepIntervals*interval && gracePeriod.HasExpired(now, m.answeredAt)
	if !hasRecovered && (!isLate || m.answeredAt < dueAt.Add(m.roundTrip)) {
		if now.Sub(m.requestedAt) >= interval*3/4 {
			m.requestedAt = now
			request := packet.Packet{Kind: packet.KindEchoRequest, Sender: attempt.Self, EchoToken: uint64(now)}
			attempt.Network.Send(node.LivenessChannel, attempt.Peer, packet.Append(nil, &request))
		}
		return nil
	}
	m.restartCount++
	d.Cancel(attempt.Network)
	if d.deadline = 0; connection == nil {
		return nil
	}
	return connection.Fail(bgp.CeaseReset, "the handshake has waited for %v, but an echo took %v", now.Sub(steppedAt), m.roundTrip)
}

// ReceiveEchoReply applies the peer's answer to a request of WatchAttempt.
func (d *Dialer) ReceiveEchoReply(now fabric.Instant, token uint64) {
	switch m, sentAt := &d.monitor, fabric.Instant(token&^BusyFlag); {
	case sentAt <= m.answeredAt || sentAt > m.requestedAt:
	case token&BusyFlag != 0:
		m.testedSince = max(m.testedSince, sentAt)
	default:
		m.answeredAt, m.roundTrip, m.unansweredFor = sentAt, now.Sub(sentAt), sentAt.Sub(max(m.answeredAt, m.testedSince))
	}
}
