package reflector

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// The limits are separate, so that neither kind of connection can lock out a switch or reflector.
const (
	// maxHandshakeCount bounds the accepted connections that have not completed their OPEN exchange.
	maxHandshakeCount = 4096
	maxSpeakerCount   = 4096
)

// connector dials, accepts and limits connections until their sessions are established.
type connector struct {
	reflector        *Reflector
	authenticator    node.Authenticator
	nextRefusalLogAt fabric.Instant
}

func (p *peer) isInAcceptedHandshake() bool { return !p.isClosed && p.id == 0 && p.neighbor == nil }

// hasMoreConnectionsThan reports whether isCounted, which must be false for the established sessions
// with switches and reflectors, is true for more than limit connections.
func (c *connector) hasMoreConnectionsThan(limit int, isCounted func(*peer) bool) bool {
	r := c.reflector
	if len(r.byConnection)-len(r.byEndpoint) <= limit {
		return false
	}
	count := 0
	for _, p := range r.connections {
		if isCounted(p) {
			count++
		}
	}
	return count > limit
}

// evictOldestHandshake enforces maxHandshakeCount. A real peer needs only a few round trips, so the
// oldest connection is the most likely to be idle.
func (c *connector) evictOldestHandshake(now fabric.Instant) {
	if c.hasMoreConnectionsThan(maxHandshakeCount, (*peer).isInAcceptedHandshake) {
		c.closeOldestHandshake(now, fmt.Errorf("no OPEN exchange, and %d newer connections are waiting", maxHandshakeCount))
	}
}

// LimitConnections follows HandleConnect. With more than limit connections of any kind, it closes the oldest that is
// in its handshake, which may be the new one.
func (r *Reflector) LimitConnections(now fabric.Instant, limit int) {
	if len(r.byConnection) > limit {
		r.connector.closeOldestHandshake(now, fmt.Errorf("no OPEN exchange, and the limit of open files permits only %d connections", limit))
	}
}

func (c *connector) closeOldestHandshake(now fabric.Instant, reason error) {
	r := c.reflector
	if index := slices.IndexFunc(r.connections, (*peer).isInAcceptedHandshake); index >= 0 {
		oldest := r.connections[index]
		oldest.refusal = reason
		r.counters.RefusedConnections++
		r.closePeer(now, oldest, reason)
	}
}

func (c *connector) isAtSpeakerLimit() bool {
	return c.hasMoreConnectionsThan(maxSpeakerCount-1, func(p *peer) bool { return !p.isClosed && p.isStandard() })
}
