package bfd

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// DetectMultiplier is the number of transmit intervals after which the peer declares a failure.
const DetectMultiplier = 3

// Transition tells whether an input moved a session into or out of state Up.
type Transition uint8

const (
	// Unchanged means that the session is as Up, or not, as before. Its remote diagnostic may differ.
	Unchanged Transition = iota
	// CameUp means that the session entered state Up.
	CameUp
	// Failed means that an Up session timed out, or that the peer signaled Down.
	Failed
	// Disabled means that the peer of an Up session signaled AdminDown, which is not a failure.
	Disabled
)

// Session is one end of a BFD session. On each wake-up its owner runs:
//
//	transition := session.Expire(now)
//	if session.ShouldSend(now) {
//		send(session.AppendPacket(now, buffer[:0]))
//	}
//	deadline = min(deadline, session.GetDeadline())
//
// It deviates from RFC 5880 section 6.8.3 by keeping its interval while it is not Up, instead of
// slowing to 1 s, so that a repaired path is in use again within three intervals.
//
// Sessions that send their first packet in the same wake-up share every later one, because a
// packet that reports a change does not shift the periodic schedule. To keep that phase, an owner
// also calls AppendPacket for a link without carrier, and discards the result.
type Session struct {
	interval      time.Duration
	extraInterval time.Duration
	// requestedInterval is the least addition to the advertised interval.
	requestedInterval time.Duration
	remoteMinRX       time.Duration
	periodicSentAt    fabric.Instant
	// deferredAt is when detection was first put off since the last packet, or zero.
	deferredAt fabric.Instant
	// expiresAt is zero while the peer is not heard.
	expiresAt fabric.Instant

	discriminator       Discriminator
	remoteDiscriminator Discriminator
	state               State
	remoteState         State
	upDiagnostic        Diagnostic
	downDiagnostic      Diagnostic
	remoteDiagnostic    Diagnostic
	isRemoteDemand      bool
	hasUnsentChange     bool
	owesFinal           bool
	owesPoll            bool
}

// NewSession returns a session in state Down that sends, and accepts, one packet per interval.
func NewSession(discriminator Discriminator, interval time.Duration) Session {
	session := Session{discriminator: discriminator, interval: interval, state: Down, hasUnsentChange: true}
	session.forgetPeer()
	return session
}

// GetInterval returns this end's configured interval.
func (session *Session) GetInterval() time.Duration { return session.interval }

// GetState returns the local state.
func (session *Session) GetState() State { return session.state }

// IsUp reports whether the local state is Up.
func (session *Session) IsUp() bool { return session.state == Up }

// GetRemoteState returns the state that the peer last sent, or Down if it is not heard.
func (session *Session) GetRemoteState() State { return session.remoteState }

// GetRemoteDiagnostic returns the diagnostic that the peer last sent.
func (session *Session) GetRemoteDiagnostic() Diagnostic { return session.remoteDiagnostic }

// SetDiagnostic sets the diagnostic that the session sends in states Init and Up. In the other
// states it sends the reason why it is down.
func (session *Session) SetDiagnostic(diagnostic Diagnostic) {
	if session.upDiagnostic != diagnostic {
		session.upDiagnostic, session.hasUnsentChange = diagnostic, true
	}
}

// SetAdminDown enters state AdminDown, or leaves it for state Down under a new discriminator.
func (session *Session) SetAdminDown(isAdminDown bool) {
	switch {
	case isAdminDown && session.state != AdminDown:
		session.downDiagnostic = AdministrativelyDown
		session.setState(AdminDown)
	case !isAdminDown && session.state == AdminDown:
		session.RenewDiscriminator()
		session.setState(Down)
	}
}

// Reset forgets the peer and enters state Down, unless the state is AdminDown. The owner calls it
// when the path is known to have failed, as on carrier loss. It returns Failed if the state was Up.
func (session *Session) Reset() Transition {
	session.forgetPeer()
	return session.goDown(PathDown, Failed)
}

// RenewDiscriminator follows a failure. The session then ignores the peer's delayed packets, and comes up
// only once the peer has heard it again. RFC 5880 section 6.3 permits the change.
func (session *Session) RenewDiscriminator() {
	session.discriminator = session.discriminator.GetSuccessor()
}

// RequestFinal sends one packet with the Poll bit, which the peer answers at once. It is not repeated.
func (session *Session) RequestFinal() { session.owesPoll, session.hasUnsentChange = true, true }

// Allow applies the result of StallDetector.Measure. The slack is also advertised, as a longer
// Desired Min TX Interval, so that the peer waits as long. The real transmit rate stays.
func (session *Session) Allow(now fabric.Instant, gracePeriod GracePeriod) {
	session.extraInterval, session.requestedInterval = gracePeriod.Slack/DetectMultiplier, gracePeriod.Requested/DetectMultiplier
	session.Extend(gracePeriod.Until)
	if session.expiresAt != 0 && now >= session.expiresAt && gracePeriod.ShouldDefer(now, cmp.Or(session.deferredAt, now)) {
		session.deferredAt = cmp.Or(session.deferredAt, now)
		session.expiresAt = gracePeriod.GetReviewAt(now, session.deferredAt)
	}
}

// Extend postpones detection to until, if that is later.
func (session *Session) Extend(until fabric.Instant) {
	if session.expiresAt != 0 {
		session.expiresAt = max(session.expiresAt, until)
	}
}

// IsFromPeer reports whether packet names this session, which a packet of an earlier one cannot.
func (session *Session) IsFromPeer(packet *Packet) bool {
	return packet.YourDiscriminator == session.discriminator
}

// Receive applies a packet that Decode accepted (RFC 5880 section 6.8.6). It ignores a packet whose
// Your Discriminator names another session, and an AdminDown that a later packet has overtaken.
func (session *Session) Receive(now fabric.Instant, packet *Packet) Transition {
	isOvertaken := packet.State == AdminDown && session.state >= Init && packet.MyDiscriminator.GetSuccessor() == session.remoteDiscriminator
	if isOvertaken || packet.YourDiscriminator != 0 && packet.YourDiscriminator != session.discriminator {
		return Unchanged
	}
	session.remoteDiscriminator, session.deferredAt = packet.MyDiscriminator, 0
	session.remoteState = packet.State
	session.remoteDiagnostic = packet.Diagnostic
	session.remoteMinRX = packet.RequiredMinRX
	session.isRemoteDemand = packet.IsDemand
	session.expiresAt = now.Add(time.Duration(packet.DetectMultiplier) * max(session.interval+session.extraInterval, packet.DesiredMinTX))
	if session.state == AdminDown {
		return Unchanged
	}
	session.owesFinal = session.owesFinal || packet.IsPoll
	switch {
	case packet.State == AdminDown:
		return session.goDown(NeighborSignaledDown, Disabled)
	case packet.State == Down && session.state == Up:
		return session.goDown(NeighborSignaledDown, Failed)
	case packet.State == Down && session.state == Down:
		session.setState(Init)
	case packet.State == Init && session.state == Down, packet.State >= Init && session.state == Init:
		session.setState(Up)
		return CameUp
	}
	return Unchanged
}

// Expire runs the detection timer. The owner first passes every queued packet to Receive.
func (session *Session) Expire(now fabric.Instant) Transition {
	if session.expiresAt == 0 || now < session.expiresAt {
		return Unchanged
	}
	session.forgetPeer()
	return session.goDown(DetectionTimeExpired, Failed)
}

// ShouldSend reports whether a change or a Final is unsent, or whether 75% of the transmit interval
// has passed, which is the earliest that RFC 5880 section 6.8.7 allows.
func (session *Session) ShouldSend(now fabric.Instant) bool {
	return session.hasUnsentChange || session.owesFinal || session.isPeriodicPacketAllowed(now)
}

// AppendPacket appends the session's control packet to buffer, and records it as sent.
func (session *Session) AppendPacket(now fabric.Instant, buffer []byte) []byte {
	packet := Packet{
		State:             session.state,
		Diagnostic:        session.downDiagnostic,
		IsPoll:            session.owesPoll && !session.owesFinal,
		IsFinal:           session.owesFinal,
		DetectMultiplier:  DetectMultiplier,
		MyDiscriminator:   session.discriminator,
		YourDiscriminator: session.remoteDiscriminator,
		DesiredMinTX:      session.interval + max(session.extraInterval, session.requestedInterval),
		RequiredMinRX:     session.interval,
	}
	if session.state >= Init {
		packet.Diagnostic = session.upDiagnostic
	}
	if session.isPeriodicPacketAllowed(now) {
		session.periodicSentAt = now
	}
	session.owesPoll = session.owesPoll && session.owesFinal
	session.hasUnsentChange, session.owesFinal = session.owesPoll, false
	return Append(buffer, &packet)
}

// GetDeadline returns the latest instant for the next Expire and ShouldSend: the end of the
// detection time or of 98% of the transmit interval. It is in the past while a change is unsent.
func (session *Session) GetDeadline() fabric.Instant {
	if session.hasUnsentChange || session.owesFinal {
		return max(session.periodicSentAt, 1)
	}
	deadline := fabric.Never
	if session.sendsPeriodically() {
		deadline = session.periodicSentAt.Add(session.getTransmitInterval() * 98 / 100)
	}
	if session.expiresAt != 0 {
		deadline = min(deadline, session.expiresAt)
	}
	return deadline
}

func (session *Session) getTransmitInterval() time.Duration {
	return max(session.interval, session.remoteMinRX)
}

// sendsPeriodically is false if the peer asked for no periodic packets (RFC 5880 section 6.8.7).
func (session *Session) sendsPeriodically() bool {
	isDemandActive := session.isRemoteDemand && session.state == Up && session.remoteState == Up
	return session.remoteMinRX != 0 && !isDemandActive
}

func (session *Session) isPeriodicPacketAllowed(now fabric.Instant) bool {
	return session.sendsPeriodically() &&
		(session.periodicSentAt == 0 || now.Sub(session.periodicSentAt) >= session.getTransmitInterval()*3/4)
}

func (session *Session) setState(state State) {
	session.state, session.hasUnsentChange = state, true
}

// goDown moves from Init or Up to Down, and returns fromUp if the state was Up.
func (session *Session) goDown(reason Diagnostic, fromUp Transition) Transition {
	previous := session.state
	if previous >= Init {
		session.downDiagnostic = reason
		session.setState(Down)
	}
	if previous == Up {
		return fromUp
	}
	return Unchanged
}

func (session *Session) forgetPeer() {
	session.remoteDiscriminator, session.remoteState, session.remoteDiagnostic = 0, Down, NoDiagnostic
	session.remoteMinRX, session.isRemoteDemand, session.expiresAt = time.Microsecond, false, 0
}
