package peering

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/recovery"
)

// A peer can answer every contact probe and never deliver its records: a filter drops its TCP, each session
// fails at its first large segment, or it never finishes reading its store. Such a peer is excluded, so
// that the wait for it has a bound. Loss and delay explain a missing session, and get the longer bound.

const (
	// The bounds, in multiples of the skip timeout: on a path that answers promptly, and on any path.
	promptPathTimeouts, anyPathTimeouts = 2, 10
	// A numbered probe is lost if it has no reply after maxPromptRoundTrip. That cancels lostProbePenalty of
	// the time on a prompt path, so a path with about 5% of loss in each direction is not prompt.
	maxPromptRoundTrip = tuning.MaxRoundTrip / 2
	lostProbePenalty   = 2 * tuning.MaxRoundTrip
)

// Exclusion tells which bound on the wait for a peer that is not silent has passed.
type Exclusion uint8

// The values, in the order in which they are reached.
const (
	NotExcluded Exclusion = iota
	ExcludedOnPromptPath
	ExcludedOnAnyPath
)

// exclusionTimer measures the time for which a peer in reach has delivered nothing.
type exclusionTimer struct {
	level Exclusion
	// elapsed is that time, and promptElapsed the part of it in which the numbered probes had prompt replies.
	elapsed, promptElapsed time.Duration
	// sessionElapsed is the time for which the open session has been transferring. It counts only if that session closes.
	sessionElapsed time.Duration
	advancedAt     fabric.Instant
	// probeNumber was sent at probedAt. isPrompt is the result of the last numbered probe that has one.
	probeNumber          uint16
	probedAt             fabric.Instant
	isAnswered, isPrompt bool
}

// takeElapsed returns the time since the last call, or zero after a stall of this process.
func (e *exclusionTimer) takeElapsed(now fabric.Instant, interval time.Duration) time.Duration {
	gap := now.Sub(e.advancedAt)
	if e.advancedAt = now; gap > maxProbeGapIntervals*interval {
		return 0
	}
	return gap
}

func (e *exclusionTimer) addElapsed(elapsed, skipTimeout time.Duration) {
	if e.elapsed += elapsed; e.isPrompt {
		e.promptElapsed += elapsed
	}
	if e.elapsed >= anyPathTimeouts*skipTimeout {
		e.level = ExcludedOnAnyPath
	} else if e.promptElapsed >= promptPathTimeouts*skipTimeout {
		e.level = max(e.level, ExcludedOnPromptPath)
	}
}

// probePath keeps one numbered probe outstanding.
func (e *exclusionTimer) probePath(now fabric.Instant, network node.Network, peer fabric.Endpoint) {
	if e.probedAt != 0 && !e.isAnswered && now.Sub(e.probedAt) < maxPromptRoundTrip {
		return
	}
	if e.isPrompt = e.isAnswered; !e.isPrompt {
		e.promptElapsed = max(0, e.promptElapsed-lostProbePenalty)
	}
	e.probeNumber, e.probedAt, e.isAnswered = max(1, e.probeNumber+1), now, false
	network.Send(node.LivenessChannel, peer, encodeContactRequest(e.probeNumber))
}

// RecordSession discards the evidence of absence. The owner calls it at least once per interval while it has a working session with the peer.
func (c *Contact) RecordSession(now fabric.Instant, progress recovery.Progress, interval, timeout time.Duration) {
	*c = Contact{exclusion: c.exclusion}
	switch e := &c.exclusion; progress {
	case recovery.Delivered:
		*e = exclusionTimer{}
	case recovery.Transferring:
		e.sessionElapsed = min(e.sessionElapsed+e.takeElapsed(now, interval), GetSkipTimeout(interval, timeout))
	case recovery.Unanswered:
		// The peer may be reading a large store, whatever the path is like.
		e.isPrompt = false
		e.addElapsed(e.takeElapsed(now, interval), GetSkipTimeout(interval, timeout))
	}
}

// RecordClosure follows the end of a session, whose transfer has then delivered nothing.
func (c *Contact) RecordClosure(interval, timeout time.Duration) {
	e := &c.exclusion
	e.addElapsed(e.sessionElapsed, GetSkipTimeout(interval, timeout))
	e.sessionElapsed = 0
}

// GetExclusion returns the bound that has passed. It holds until the peer has delivered, or is skipped for its silence.
func (c *Contact) GetExclusion() Exclusion { return c.exclusion.level }

// ResetExclusion follows a time in which no session of this node has worked, so that the fault may be its own.
func (c *Contact) ResetExclusion() { c.exclusion = exclusionTimer{} }
