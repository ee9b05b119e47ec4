// Package session is the BGP state machine for one established TCP connection. It performs no I/O
// of its own and reads no clock. Dialing, retries and BFD belong to the caller.
package session

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/bgp/malformed"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

// The values of omitted settings.
const (
	DefaultHoldTime    = 90 * time.Second
	DefaultOpenTimeout = 30 * time.Second
)

// ErrClosed is returned by Advance on a closed session.
var ErrClosed = errors.New("session is closed")

// Config holds the settings of one session.
type Config struct {
	ASN      uint32
	RouterID fabric.RouterID
	// HoldTime is what the OPEN proposes: 3 s to 65,535 s.
	HoldTime time.Duration
	// OpenTimeout bounds the time from New to the established state.
	OpenTimeout time.Duration
	// Capability is sent with its Version set to wire.Version.
	Capability wire.Capability
	// IsPassive delays the OPEN until the peer's has arrived.
	IsPassive bool
	// Admit, if not nil, judges the peer's OPEN. An error is sent as it is if it is a
	// *bgp.Notification, else as Cease, Connection Rejected.
	Admit func(Peer) error
	// Buffers should be one value for all sessions of a node. Nil allocates a private one.
	Buffers *Buffers
	// Logger, if not nil, is told of a fabric peer's malformed messages.
	Logger *slog.Logger
}

// Buffers is the scratch memory of the sessions of one node, which must have the same ASN and
// router ID. The zero value is ready.
type Buffers struct {
	encoder *wire.Encoder
	decoder wire.Decoder
	output  []byte
	// spare is a reassembly buffer that no session is using.
	spare []byte
}

// Peer is what the peer's OPEN announced.
type Peer struct {
	RouterID fabric.RouterID
	ASN      uint32
	// Capability is nil for a standard speaker.
	Capability *wire.Capability
	Standard   bgp.Capabilities
}

// Handler receives a session's events. It may call Send and Close.
type Handler interface {
	HandleEstablished(now fabric.Instant)
	// HandleMessage receives a message of a fabric peer, valid only during the call.
	HandleMessage(now fabric.Instant, message wire.Message)
}

// StandardHandler is a Handler that also serves standard speakers. Any other Handler refuses them.
type StandardHandler interface {
	Handler
	// HandleStandardMessage receives the body of an UPDATE, KEEPALIVE or ROUTE-REFRESH, valid only during
	// the call. An error closes the session, as an error of Config.Admit does.
	HandleStandardMessage(now fabric.Instant, messageType bgp.MessageType, body []byte) error
}

// State is the state of RFC 4271 section 8, from the point at which TCP is connected.
type State uint8

// The states. A passive session in OpenSent has not sent its OPEN yet.
const (
	OpenSent State = iota
	OpenConfirm
	Established
	Closed
)

func (state State) String() string {
	return [...]string{"open_sent", "open_confirm", "established", "closed"}[state]
}

// Counters counts what a session received, and the bytes that it sent.
type Counters struct {
	Messages  uint64 `json:"messages"`
	Bytes     uint64 `json:"bytes"`
	SentBytes uint64 `json:"sent_bytes"`
	// Malformed counts invalid messages, whether they were dropped or reset the session.
	Malformed uint64 `json:"malformed"`
	// Skipped counts valid messages that have no meaning here, such as an unknown sub-type.
	Skipped uint64 `json:"skipped"`
}

// Session is one BGP session. A method that returns an error has closed the connection, after
// sending a NOTIFICATION unless the error is a *PeerError.
type Session struct {
	config     Config
	network    node.Network
	connection node.ConnectionID
	state      State
	peer       Peer
	counters   Counters
	// lastSkipError is the reason for which a malformed message was last dropped.
	lastSkipError error
	malformedLog  malformed.Log

	// holdTime is negotiated. Zero disables both timers.
	holdTime          time.Duration
	holdDeadline      fabric.Instant
	keepaliveDeadline fabric.Instant
	// partial is the beginning of a message. It is nil between messages.
	partial []byte
}

// New starts a session on a connected transport.
func New(config Config, network node.Network, connection node.ConnectionID, now fabric.Instant) *Session {
	config.HoldTime = cmp.Or(config.HoldTime, DefaultHoldTime)
	config.Capability.Version = wire.Version
	if config.Buffers == nil {
		config.Buffers = new(Buffers)
	}
	if config.Buffers.encoder == nil {
		config.Buffers.encoder = wire.NewEncoder(config.ASN, config.RouterID)
	}
	session := &Session{
		config: config, network: network, connection: connection,
		holdDeadline: now.Add(cmp.Or(config.OpenTimeout, DefaultOpenTimeout)), keepaliveDeadline: fabric.Never,
	}
	if !config.IsPassive {
		session.sendOpen(true)
	}
	return session
}

// IsEstablished reports whether Send transmits.
func (session *Session) IsEstablished() bool { return session.state == Established }

// Peer returns the peer's OPEN, or the zero value before it has arrived.
func (session *Session) Peer() Peer { return session.peer }

// Counters returns the session's counters.
func (session *Session) Counters() Counters { return session.counters }

// LastSkipError returns why a malformed message was last dropped, or nil.
func (session *Session) LastSkipError() error { return session.lastSkipError }

// Send queues message. It does nothing unless the session is established with a fabric peer.
func (session *Session) Send(message wire.Message) {
	if session.state != Established || session.peer.Capability == nil {
		return
	}
	buffers := session.config.Buffers
	session.write(buffers.encoder.Append(buffers.output[:0], message))
}

// write queues output, which was appended to the shared scratch buffer, and keeps its storage.
func (session *Session) write(output []byte) {
	const maxRetainedLength = 4 * bgp.MaxExtendedLength
	if len(output) > 0 {
		session.network.Write(session.connection, output)
		session.counters.SentBytes += uint64(len(output))
	}
	if cap(output) <= maxRetainedLength {
		session.config.Buffers.output = output
	}
}

// Advance runs the timers and returns the next deadline. The keepalive deadline depends on no
// traffic and the hold deadline only moves later once established, so an earlier result stays
// valid until the state changes.
func (session *Session) Advance(now fabric.Instant) (fabric.Instant, error) {
	switch {
	case session.state == Closed:
		return fabric.Never, ErrClosed
	case now >= session.holdDeadline:
		return fabric.Never, session.fail(bgp.NewNotification(bgp.ErrorHoldTimerExpired, "no message arrived in state %s", session.state))
	case now >= session.keepaliveDeadline:
		session.SendKeepalive(now)
	}
	return min(session.holdDeadline, session.keepaliveDeadline), nil
}

// RestartHoldTimer follows other evidence than a message that the peer of an established session is alive.
func (session *Session) RestartHoldTimer(now fabric.Instant) {
	if session.state == Established && session.holdTime != 0 {
		session.holdDeadline = now.Add(session.holdTime)
	}
}

// SendKeepalive sends a KEEPALIVE, and restarts its timer.
func (session *Session) SendKeepalive(now fabric.Instant) {
	session.write(bgp.AppendKeepalive(session.config.Buffers.output[:0]))
	if session.holdTime != 0 {
		session.keepaliveDeadline = now.Add(session.holdTime / 3)
	}
}

// Close sends notification, unless it is nil, and closes the connection. Later calls do nothing.
func (session *Session) Close(notification *bgp.Notification) {
	if session.state == Closed {
		return
	}
	if restart := session.peer.Standard.GracefulRestart; restart != nil && restart.HasNotification && session.state == Established {
		notification = notification.ConvertToHardReset()
	}
	if notification != nil {
		session.write(notification.AppendTo(session.config.Buffers.output[:0]))
	}
	session.state, session.partial = Closed, nil
	session.network.Close(session.connection)
}

// fail closes the session because of err, and returns err.
func (session *Session) fail(err error) error {
	notification, isNotification := errors.AsType[*bgp.Notification](err)
	if !isNotification {
		notification = &bgp.Notification{Code: bgp.CeaseRejected}
	}
	session.Close(notification)
	return err
}

// PeerError reports a NOTIFICATION that the peer sent.
type PeerError struct{ Notification *bgp.Notification }

func (err *PeerError) Error() string { return "peer sent NOTIFICATION: " + err.Notification.Error() }
