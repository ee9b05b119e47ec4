package peering

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/bfd"
)

// maxSuspensionIntervals is the time, in BFD intervals, between two tests of a suspended session's transport.
const maxSuspensionIntervals = 40

// suspension is the state of a session from BFD Down until BFD is up and the peer has answered on the
// stream. The peer counts as absent, but the connection and all state stay. A new session needs a
// resynchronization, whose load would cause more false detections (journal/session-suspension.md).
type suspension struct {
	// startedAt is zero while the session is not suspended.
	startedAt    fabric.Instant
	hasRequested bool
	// testedAt is when BFD last came up, or the end of the last test that TCP has passed. hasProbed means that the next has begun.
	testedAt  fabric.Instant
	hasProbed bool
	// owesAnswer is independent of the rest, because the peer may have seen a failure that this end has not.
	owesAnswer bool
}

// IsSuspended reports whether BFD has failed and the session has not resumed since.
func (p *Peering) IsSuspended() bool { return p.suspension.startedAt != 0 }

// testTransport reports whether a session with BFD down is worth keeping. The kernel of a paused process
// acknowledges, so TCP has no backoff that would outlast the pause. After a broken path a new connection is faster.
func (p *Peering) testTransport(now fabric.Instant, gracePeriod bfd.GracePeriod) bool {
	s := &p.suspension
	dueAt := max(s.startedAt, s.testedAt).Add(maxSuspensionIntervals * p.interval)
	switch {
	case !s.hasProbed && now >= dueAt.Add(-tuning.MaxRoundTrip):
		s.hasProbed = true
		p.SendKeepalive(now)
	case s.hasProbed && p.network.IsAcknowledged(p.Connection):
		s.testedAt, s.hasProbed = max(now, dueAt), false
	case s.hasProbed:
		return !gracePeriod.HasExpired(now, dueAt)
	}
	return true
}

// IsTestingTransport reports whether the session closes unless TCP acknowledges every byte soon. Further output would delay that.
func (p *Peering) IsTestingTransport() bool { return p.suspension.hasProbed }

// IsSilent reports whether the session is suspended and its resumption has not begun.
func (p *Peering) IsSilent() bool {
	return p.IsSuspended() && !p.suspension.hasRequested && !p.suspension.owesAnswer
}

// GetSuspendedAt returns the start of the current suspension, or now without one.
func (p *Peering) GetSuspendedAt(now fabric.Instant) fabric.Instant {
	if p.IsSuspended() {
		return p.suspension.startedAt
	}
	return now
}

// OwesResumption reports whether the peer waits for SendResumption.
func (p *Peering) OwesResumption() bool { return p.suspension.owesAnswer }

// SendResumption tells the peer that what precedes it in the stream is current.
func (p *Peering) SendResumption() {
	p.SendSignal(wire.Resumed)
	p.suspension.owesAnswer = false
}

// ReceiveResumption applies message and returns true if it belongs to the resumption of the session.
func (p *Peering) ReceiveResumption(message wire.Message) bool {
	signal, isSignal := message.(*wire.Signal)
	switch s := &p.suspension; {
	case !isSignal || signal.Kind != wire.ResumeRequest && signal.Kind != wire.Resumed:
		return false
	case signal.Kind == wire.ResumeRequest:
		s.owesAnswer = true
	case s.hasRequested:
		s.startedAt, s.hasRequested = 0, false
	}
	return true
}

func (p *Peering) requestResumption() {
	if p.IsSuspended() && p.bfd.IsUp() && !p.suspension.hasRequested {
		p.suspension.hasRequested = true
		p.SendSignal(wire.ResumeRequest)
	}
}
