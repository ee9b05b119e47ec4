package bfd

import (
	"bilvane.example/evpn/internal/fabric"
)

const (
	// slowIntervals is the round trip above which a path is slow, in transmit intervals.
	slowIntervals = 8
	// pollTimeoutIntervals is the wait after which a Poll or its Final counts as lost.
	pollTimeoutIntervals = 40
)

// DelayMonitor measures the round trip of a session that has come up again after a failure. BFD
// detects only the step of a rising delay, and then comes up over a path of any delay.
//
// It sets the Poll bit in one packet at a time, and sends no packet of its own.
type DelayMonitor struct {
	// polledAt is zero while no Poll is outstanding.
	polledAt          fabric.Instant
	isRunning, isSlow bool
}

// Restart discards the outstanding Poll, and measures until one round trip is short.
func (monitor *DelayMonitor) Restart() { *monitor = DelayMonitor{isRunning: true} }

// IsRunning reports whether no short round trip has been seen since Restart.
func (monitor *DelayMonitor) IsRunning() bool { return monitor.isRunning }

// IsSlow reports whether the last round trip was too long, or the outstanding one already is.
func (monitor *DelayMonitor) IsSlow() bool { return monitor.isSlow }

// Advance runs after the session's input, and before its AppendPacket.
func (monitor *DelayMonitor) Advance(now fabric.Instant, session *Session, allowance Allowance) {
	if !monitor.isRunning || !session.IsUp() {
		return
	}
	elapsed := now.Sub(monitor.polledAt)
	isLate := monitor.polledAt != 0 && elapsed > slowIntervals*session.interval+DetectMultiplier*allowance.Slack
	switch {
	case monitor.polledAt != 0 && session.hasFinal:
		*monitor = DelayMonitor{isRunning: isLate, isSlow: isLate}
	case monitor.polledAt == 0 || elapsed > pollTimeoutIntervals*session.interval:
		if session.ShouldSend(now) && !session.owesFinal {
			monitor.polledAt, session.owesPoll, session.hasFinal = now, true, false
		}
	case isLate && now >= allowance.Until:
		monitor.isSlow = true
	}
}
