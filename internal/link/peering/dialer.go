package peering

import (
	"errors"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/session"
)

const redialInterval = 100 * time.Millisecond

// Dialer keeps trying to connect to one peer. The zero value dials at once.
type Dialer struct {
	pending node.ConnectionID
	// deadline is when pending times out, or else when the next attempt starts.
	deadline fabric.Instant
	monitor  attemptMonitor
	// isRefused means that the peer ended the last attempt before a session was established.
	isRefused bool
}

// Advance dials or gives up if it is time to, and returns the next deadline. The owner calls it
// while it has no connection to the peer. slack slows it down on an overloaded host.
func (d *Dialer) Advance(now fabric.Instant, network node.Network, peer fabric.Endpoint, slack time.Duration) fabric.Instant {
	if now >= d.deadline.Add(slack) {
		d.Cancel(network)
		d.pending, d.deadline, d.monitor.steppedAt = network.Dial(peer), now.Add(tuning.MaxRoundTrip), now
	}
	return d.deadline.Add(slack)
}

// Cancel closes the pending attempt, if there is one.
func (d *Dialer) Cancel(network node.Network) {
	if d.pending != 0 {
		network.Close(d.pending)
		d.pending, d.isRefused = 0, false
	}
}

// Finish reports whether connection, which has connected or failed, is this dialer's attempt.
func (d *Dialer) Finish(now fabric.Instant, connection node.ConnectionID) bool {
	if connection != d.pending {
		return false
	}
	d.pending, d.deadline, d.monitor.steppedAt = 0, now.Add(redialInterval), now
	return true
}

// RecordOutcome follows the end of an attempt: by an established session, by the peer, or by a timeout of this end.
func (d *Dialer) RecordOutcome(isRefused bool) { d.isRefused = isRefused }

// IsRefused reports whether the peer is stopped, or does not accept this node.
func (d *Dialer) IsRefused() bool { return d.isRefused }

// IsRefusal reports whether cause, which ended a handshake, is anything but a timeout of either end.
func IsRefusal(cause error) bool {
	notification, _ := errors.AsType[*bgp.Notification](cause)
	if received, isReceived := errors.AsType[*session.PeerError](cause); isReceived {
		notification = received.Notification
	}
	return notification == nil || notification.Code != bgp.ErrorHoldTimerExpired && notification.Code != bgp.CeaseReset
}

// IsWaiting reports whether no attempt is pending.
func (d *Dialer) IsWaiting() bool { return d.pending == 0 }
