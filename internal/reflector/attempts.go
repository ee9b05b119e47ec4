package reflector

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering"
)

// advanceDialer connects to n, and returns the next deadline.
func (c *connector) advanceDialer(now fabric.Instant, n *neighbor, gracePeriod bfd.GracePeriod) fabric.Instant {
	r := c.reflector
	attempt := peering.Attempt{Network: r.network, Self: r.config.RouterID, Peer: n.Address, Authenticator: c.authenticator}
	if n.connection != nil {
		attempt.Connection = &n.connection.Peering
	}
	if r.checkError(now, n.connection, n.dialer.WatchAttempt(now, attempt, r.config.BFDInterval, gracePeriod)); n.connection != nil {
		return fabric.Never
	}
	slack := gracePeriod.Slack
	if n.dialer.IsWaiting() {
		// A reflector has few neighbors, and every move and every round needs their sessions. When all start together, the first dials are refused.
		slack = 0
	}
	return n.dialer.Advance(now, r.network, n.Address, slack)
}

// receiveEcho handles the echoes by which a dialer tests a slow handshake, and reports whether payload is one.
func (c *connector) receiveEcho(now fabric.Instant, from fabric.Endpoint, payload []byte) bool {
	r := c.reflector
	var echo packet.Packet
	if packet.Decode(payload, &echo) != nil {
		return false
	}
	switch n := r.findNeighbor(echo.Sender); {
	case echo.Kind == packet.KindEchoReply && n != nil && n.Address == from:
		n.dialer.ReceiveEchoReply(now, echo.EchoToken)
	case echo.Kind != packet.KindEchoRequest || !c.isKnownSource(from.IP):
		return false
	default:
		reply := packet.Packet{Kind: packet.KindEchoReply, Sender: r.config.RouterID, EchoToken: echo.EchoToken}
		if c.isBusy(now) {
			reply.EchoToken |= peering.BusyFlag
		}
		r.network.Send(node.LivenessChannel, from, packet.Append(nil, &reply))
	}
	return true
}

// isBusy reports whether the next step of a dialer's handshake may be waiting in this process.
func (c *connector) isBusy(now fabric.Instant) bool {
	host := c.reflector.stall.Host
	return node.IsSaturated(host, now) || host != nil && host.HasUnreadInput() || c.authenticator != nil && c.authenticator.HasQueuedHandshake()
}
