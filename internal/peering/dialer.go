package peering

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	// dialTimeout is below TCP's first SYN retransmission (1 s), which would use up the whole
	// deadline of a move after a partition heals. It bounds the supported round trip.
	dialTimeout    = 450 * time.Millisecond
	redialInterval = 100 * time.Millisecond
)

// Dialer keeps trying to connect to one peer. The zero value dials at once.
type Dialer struct {
	pending node.ConnectionID
	// deadline is when pending times out, or else when the next attempt starts.
	deadline fabric.Instant
	monitor  attemptMonitor
}

// Advance dials or gives up if it is time to, and returns the next deadline. The owner calls it
// while it has no connection to the peer. slack slows it down on an overloaded host.
func (d *Dialer) Advance(now fabric.Instant, network node.Network, peer fabric.Endpoint, slack time.Duration) fabric.Instant {
	if now >= d.deadline.Add(slack) {
		d.Cancel(network)
		d.pending, d.deadline, d.monitor.steppedAt = network.Dial(peer), now.Add(dialTimeout), now
	}
	return d.deadline.Add(slack)
}

// Cancel closes the pending attempt, if there is one.
func (d *Dialer) Cancel(network node.Network) {
	if d.pending != 0 {
		network.Close(d.pending)
		d.pending = 0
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
