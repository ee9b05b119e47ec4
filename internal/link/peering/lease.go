package peering

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/bfd"
)

// A route may wait in a connection for any time. The lease tells the reflector whether its switch has been
// cut off since: the switch ends an epoch, and abandons its routes, before it takes a token from after an
// interruption. So a recent token of a route's epoch shows that the route still stands.
//
// No exchange spans an interruption. A stamp can wait in a socket or behind a one-way partition, and its late
// echo shows only that each direction has worked at some time.

const (
	minLeaseDuration = 500 * time.Millisecond
	// leaseIntervals keeps the lease above the age of a healthy token, two BFD intervals and a round trip. As
	// long without a packet is an interruption. The rest of the lease covers the time from the sending of a packet
	// until the reflector reads it, by which a token is too young.
	leaseIntervals = 7
	// stampError bounds how much earlier than the truth Stamp.getInstant is.
	stampError = 2 * time.Millisecond
)

// Stamp is an instant of one end in milliseconds, modulo 2^32. Zero means none.
type Stamp uint32

func makeStamp(at fabric.Instant) Stamp { return max(Stamp(at/fabric.Instant(time.Millisecond)), 1) }

// getInstant returns the instant of one of this end's own stamps, or zero.
func (stamp Stamp) getInstant(now fabric.Instant) fabric.Instant {
	age := int32(makeStamp(now) - stamp)
	if stamp == 0 || age < 0 {
		return 0
	}
	return max(0, now.Add(-time.Duration(age+1)*time.Millisecond))
}

// LeaseFields is the lease's part of each BFD packet.
type LeaseFields struct {
	// Stamp is when a reflector last heard the switch, or when a switch sent the packet. Echo is the peer's latest.
	Stamp, Echo Stamp
	// Epoch is the switch's.
	Epoch uint32
}

// Lease is one end's state in one session.
type Lease struct {
	duration, maxIdleTime time.Duration
	// receivedAt is the arrival of the latest packet, and resumedAt that of the first one after an interruption.
	receivedAt, resumedAt fabric.Instant
	isInterrupted         bool
	// epoch is this end's, and token the latest stamp of the peer.
	epoch uint32
	token Stamp
	// renewal is from the peer's latest BFD packet, and stream from its latest wire.Lease.
	renewal, stream grant
	// renewedAt is the arrival of the packet that last advanced renewal, or of the OPEN.
	renewedAt fabric.Instant
}

// grant is an instant of this end, and the epoch in which the peer held its stamp.
type grant struct {
	epoch uint32
	at    fabric.Instant
}

// NewLease returns the state of a new session with this BFD interval.
func NewLease(interval time.Duration) (l Lease) {
	l.setInterval(interval)
	return l
}

func (l *Lease) setInterval(interval time.Duration) {
	l.duration, l.maxIdleTime = max(minLeaseDuration, leaseIntervals*interval), leaseIntervals*interval
}

// SetEpoch records the switch's current epoch.
func (l *Lease) SetEpoch(epoch uint32) { l.epoch = epoch }

// GetFields returns the fields of the next BFD packet, whose stamp is at.
func (l *Lease) GetFields(at fabric.Instant) LeaseFields {
	return LeaseFields{Stamp: makeStamp(at), Echo: l.token, Epoch: l.epoch}
}

// ReceiveFields applies a BFD packet of the peer.
func (l *Lease) ReceiveFields(now fabric.Instant, fields LeaseFields) {
	if l.hasInterruption(now) {
		l.resumedAt, l.isInterrupted = now, false
	}
	if l.receivedAt = now; l.token == 0 || int32(fields.Stamp-l.token) > 0 {
		l.token = fields.Stamp
	}
	if at := fields.Echo.getInstant(now); at >= l.renewal.at {
		if at.Sub(l.renewal.at) > stampError {
			l.renewedAt = now
		}
		l.renewal = grant{fields.Epoch, at}
	}
}

// Interrupt records a failure of BFD.
func (l *Lease) Interrupt() { l.isInterrupted = true }

func (l *Lease) hasInterruption(now fabric.Instant) bool {
	return l.isInterrupted || l.receivedAt != 0 && now.Sub(l.receivedAt) >= l.maxIdleTime
}

// IsRecent reports whether an exchange that began at startedAt is within the lease, and spans no interruption.
func (l *Lease) IsRecent(now, startedAt fabric.Instant) bool {
	return startedAt != 0 && now.Sub(startedAt) < l.duration && !l.hasInterruption(now) && l.resumedAt.Sub(startedAt) < stampError
}

// GetExchangeTime returns when this end sent the latest packet that the peer has answered, or zero.
func (l *Lease) GetExchangeTime() fabric.Instant { return l.renewal.at }

// HasRecentExchange reports whether a packet of this end has reached the peer, and its answer this end, within the lease.
func (l *Lease) HasRecentExchange(now fabric.Instant) bool { return l.IsRecent(now, l.renewal.at) }

// IsAnswered reports whether the peer still answers this end's packets, however late. It ends before BFD detects a failure.
func (l *Lease) IsAnswered(now fabric.Instant) bool {
	return l.renewedAt != 0 && now.Sub(l.renewedAt) < l.maxIdleTime*bfd.DetectMultiplier/leaseIntervals
}

// GetMessage returns what a switch sends ahead of its routes.
func (l *Lease) GetMessage(isStandby bool) *wire.Lease {
	return &wire.Lease{Epoch: l.epoch, Token: uint32(l.token), IsStandby: isStandby}
}

// ReceiveMessage applies the message of a switch.
func (l *Lease) ReceiveMessage(now fabric.Instant, message *wire.Lease) {
	l.stream = grant{message.Epoch, Stamp(message.Token).getInstant(now)}
}

// IsValid reports whether a reflector may accept the routes that it is reading. No renewal covers a wait of
// maxAge in the stream, after which the tombstone of a route may have been collected.
func (l *Lease) IsValid(now fabric.Instant, maxAge time.Duration) bool {
	at := l.stream.at
	if l.renewal.epoch == l.stream.epoch {
		at = max(at, l.renewal.at)
	}
	hasEpochEnded := int32(l.renewal.epoch-l.stream.epoch) > 0
	return l.stream.at != 0 && !hasEpochEnded && l.IsRecent(now, at) && now.Sub(l.stream.at) < max(maxAge, l.duration)
}
