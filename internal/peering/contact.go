package peering

import (
	"bytes"
	"math"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/readiness"
)

// A node that recovers may skip a peer only if no two-way path to it exists. A handshake shows that too late,
// and not at all under heavy loss. So a node probes each peer without a working session by datagrams. A refused
// connection is no evidence: the nodes behind a stopped reflector still run, and it may have stopped just now.

const (
	// The tokens of the echoes are no instants. They differ, so the answer of a node that only echoes is no reply.
	requestToken, replyToken = math.MaxUint64, math.MaxUint64 - 1
	// A gap of more than maxProbeGapIntervals between two probes is a stall of this process, and no evidence.
	maxProbeGapIntervals = 4
	// The path may have failed only after the first unanswered probe: up to a round trip and two intervals later.
	lateFailureIntervals = 5
)

var (
	contactRequest = packet.Append(nil, &packet.Packet{Kind: packet.KindEchoRequest, EchoToken: requestToken})
	contactReply   = packet.Append(nil, &packet.Packet{Kind: packet.KindEchoReply, EchoToken: replyToken})
)

// Contact measures for how long a peer has been out of reach. The zero value has no evidence.
type Contact struct {
	probedAt fabric.Instant
	silence  time.Duration
	// unproven is the part of silence during which this node may itself have been cut off.
	unproven time.Duration
	// hasReplied means that the peer has answered since it was last silent, although no session works.
	hasReplied bool
}

// Reset discards the evidence of absence. The owner calls it while it has a working session with the peer.
func (c *Contact) Reset() { *c = Contact{} }

// GetSkipTimeout returns the silence after which a peer is skipped.
func GetSkipTimeout(interval, recoveryTimeout time.Duration) time.Duration {
	return recoveryTimeout + lateFailureIntervals*interval
}

// Advance probes peer, and returns the evidence of its absence. The owner calls it at least once
// per interval while it has no working session with peer.
func (c *Contact) Advance(now fabric.Instant, network node.Network, peer fabric.Endpoint, interval, timeout time.Duration) readiness.Absence {
	timeout = GetSkipTimeout(interval, timeout)
	if gap := now.Sub(c.probedAt); gap >= interval*3/4 {
		if c.probedAt != 0 && gap <= maxProbeGapIntervals*interval {
			c.silence = min(c.silence+gap, timeout)
		} else {
			c.silence = max(c.silence-gap, 0)
		}
		c.probedAt = now
		network.Send(node.LivenessChannel, peer, contactRequest)
	}
	isSilent := c.silence >= c.unproven+lateFailureIntervals*interval
	c.hasReplied = c.hasReplied && !isSilent
	return readiness.Absence{HasReplied: c.hasReplied, IsSilent: isSilent, Wait: timeout - c.silence}
}

// GetSilence returns the time for which the peer has answered no probe.
func (c *Contact) GetSilence() time.Duration { return c.silence }

// IsAnswered reports whether a reply has arrived since the last but one probe.
func (c *Contact) IsAnswered(interval time.Duration) bool {
	return c.hasReplied && c.silence <= 2*interval
}

// LimitSilence follows a time in which this node may itself have been cut off. The peer must then miss further probes.
func (c *Contact) LimitSilence(timeout time.Duration) {
	c.silence = min(c.silence, timeout)
	c.unproven = c.silence
}

// IsContactDatagram reports whether payload is for Receive.
func IsContactDatagram(payload []byte) bool {
	return bytes.Equal(payload, contactRequest) || bytes.Equal(payload, contactReply)
}

// Receive applies a datagram of peer. While peer refuses this node's connections, neither counts as in reach of the other.
func (c *Contact) Receive(network node.Network, peer fabric.Endpoint, payload []byte, isRefused bool) {
	switch {
	case isRefused:
	case bytes.Equal(payload, contactReply):
		c.silence, c.unproven, c.hasReplied = 0, 0, true
	default:
		network.Send(node.LivenessChannel, peer, contactReply)
	}
}
