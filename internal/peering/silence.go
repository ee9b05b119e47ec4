package peering

import (
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
)

// A saturated host postpones BFD Down, because a silent peer is probably waiting for a core. What must not
// happen during a partition therefore rests on the evidence in this file, which no allowance changes.

// unheardDiagnostic in state Init or Up means that the sender has had no input for BFD's detection time.
const unheardDiagnostic = bfd.ReverseConcatenatedPathDown

// exchange is the evidence that both directions of a session work.
type exchange struct {
	// acknowledgedAt is the arrival of the last BFD packet without unheardDiagnostic.
	acknowledgedAt fabric.Instant
	isUnheard      bool
}

func (e *exchange) recordPacket(now fabric.Instant, packet *bfd.Packet) {
	if packet.State >= bfd.Init && packet.Diagnostic != unheardDiagnostic {
		e.acknowledgedAt, e.isUnheard = now, false
	} else {
		e.isUnheard = e.isUnheard || packet.State >= bfd.Init && e.acknowledgedAt != 0
	}
}

func (p *Peering) getDiagnostic(now fabric.Instant) bfd.Diagnostic {
	if p.GetSilence(now) >= bfd.DetectMultiplier*p.interval {
		return unheardDiagnostic
	}
	return bfd.NoDiagnostic
}

// IsUnheard reports whether the peer has said that it does not hear this end, and not the opposite since.
func (p *Peering) IsUnheard() bool { return p.exchange.isUnheard }

// GetInterruption returns the time for which at least one direction of the session has been silent.
func (p *Peering) GetInterruption(now fabric.Instant) time.Duration {
	if p.exchange.isUnheard {
		return now.Sub(p.exchange.acknowledgedAt) + bfd.DetectMultiplier*p.interval
	}
	return p.GetSilence(now)
}

// CountDatagrams returns how many of the peer's BFD datagrams have arrived, and how many were lost. A partition
// loses datagrams, while a peer that waits for a core only sends them later.
func (p *Peering) CountDatagrams() (arrivedCount, lostCount uint64) {
	return p.lag.loss.arrivedCount, p.lag.loss.lostCount
}

// Suspend starts a suspension without BFD Down. Its end shows that everything before it in the stream has arrived.
func (p *Peering) Suspend(now fabric.Instant) { p.suspension.startedAt = p.GetSuspendedAt(now) }
