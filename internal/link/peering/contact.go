package peering

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/recovery"
)

// A node that recovers may skip a peer only if no two-way path to it exists. A handshake shows that too late,
// and not at all under heavy loss. So a node probes each peer without a working session by datagrams. A refused
// connection is no evidence: the nodes behind a stopped reflector still run, and it may have stopped just now.

const (
	// The tokens of the echoes are no instants. They differ, so the answer of a node that only echoes is no reply.
	// A numbered probe and its reply have these tokens less twice the number.
	requestToken, replyToken uint64 = math.MaxUint64, math.MaxUint64 - 1
	// variableTokenSize is the number of bytes at the end of a datagram in which those tokens differ.
	variableTokenSize = 4
	// A gap of more than maxProbeGapIntervals between two probes is a stall of this process, and no evidence.
	maxProbeGapIntervals = 4
	// The path may have failed only after the first unanswered probe: up to a round trip and two intervals later.
	lateFailureIntervals = 5
)

var contactRequest, contactReply = encodeContactRequest(0), encodeContactReply(0)

func encodeContactRequest(number uint16) []byte {
	return packet.Append(nil, &packet.Packet{Kind: packet.KindEchoRequest, EchoToken: requestToken - 2*uint64(number)})
}

func encodeContactReply(number uint16) []byte {
	return packet.Append(nil, &packet.Packet{Kind: packet.KindEchoReply, EchoToken: replyToken - 2*uint64(number)})
}

// matchContactDatagram returns the number of payload, if it differs from template only by that.
func matchContactDatagram(payload, template []byte) (number uint16, isMatch bool) {
	offset := len(template) - variableTokenSize
	if len(payload) != len(template) || !bytes.Equal(payload[:offset], template[:offset]) {
		return 0, false
	}
	difference := binary.BigEndian.Uint32(template[offset:]) - binary.BigEndian.Uint32(payload[offset:])
	return uint16(difference / 2), difference%2 == 0 && difference/2 <= math.MaxUint16
}

// Contact measures for how long a peer has been out of reach. The zero value has no evidence.
type Contact struct {
	probedAt fabric.Instant
	idleTime time.Duration
	// unproven is the part of silence during which this node may itself have been cut off.
	unproven time.Duration
	// hasReplied means that the peer has answered since it was last silent, although no session works.
	hasReplied bool
	exclusion  exclusionTimer
}

// GetSkipTimeout returns the silence after which a peer is skipped.
func GetSkipTimeout(interval, recoveryTimeout time.Duration) time.Duration {
	return recoveryTimeout + lateFailureIntervals*interval
}

// Advance probes peer, and returns the evidence of its absence. The owner calls it at least once
// per interval while it has no working session with peer.
func (c *Contact) Advance(now fabric.Instant, network node.Network, peer fabric.Endpoint, interval, timeout time.Duration) recovery.Absence {
	timeout = GetSkipTimeout(interval, timeout)
	if gap := now.Sub(c.probedAt); gap >= interval*3/4 {
		if c.probedAt != 0 && gap <= maxProbeGapIntervals*interval {
			c.idleTime = min(c.idleTime+gap, timeout)
		} else {
			c.idleTime = max(c.idleTime-gap, 0)
		}
		c.probedAt = now
		network.Send(node.LivenessChannel, peer, contactRequest)
		if c.hasReplied && c.exclusion.level == NotExcluded {
			c.exclusion.probePath(now, network, peer)
		}
	}
	isSilent := c.idleTime >= c.unproven+lateFailureIntervals*interval
	c.hasReplied, c.exclusion.isPrompt = c.hasReplied && !isSilent, c.exclusion.isPrompt && !isSilent
	if c.exclusion.addElapsed(c.exclusion.takeElapsed(now, interval), timeout); c.idleTime == timeout {
		// A peer that returns after its skip is awaited again.
		c.ResetExclusion()
	}
	return recovery.Absence{HasReplied: c.hasReplied, IsSilent: isSilent, Wait: timeout - c.idleTime}
}

// GetIdleTime returns the time for which the peer has answered no probe.
func (c *Contact) GetIdleTime() time.Duration { return c.idleTime }

// IsAnswered reports whether a reply has arrived since the last but one probe.
func (c *Contact) IsAnswered(interval time.Duration) bool {
	return c.hasReplied && c.idleTime <= 2*interval
}

// LimitIdleTime follows a time in which this node may itself have been cut off. The peer must then miss further probes.
func (c *Contact) LimitIdleTime(timeout time.Duration) {
	c.idleTime = min(c.idleTime, timeout)
	c.unproven = c.idleTime
}

// RecordExchange ends the silence, after a reply or an OPEN exchange. A path that exists only briefly may carry just one of them.
func (c *Contact) RecordExchange() { c.idleTime, c.unproven, c.hasReplied = 0, 0, true }

// IsContactDatagram reports whether payload is for Receive.
func IsContactDatagram(payload []byte) bool {
	_, isRequest := matchContactDatagram(payload, contactRequest)
	_, isReply := matchContactDatagram(payload, contactReply)
	return isRequest || isReply
}

// Receive applies a datagram of peer. While either node refuses the other's sessions, neither counts as in reach of the other.
func (c *Contact) Receive(network node.Network, peer fabric.Endpoint, payload []byte, isRefused bool) {
	if isRefused {
		return
	}
	if number, isReply := matchContactDatagram(payload, contactReply); isReply {
		c.RecordExchange()
		c.exclusion.isAnswered = c.exclusion.isAnswered || number != 0 && number == c.exclusion.probeNumber
	} else if number, isRequest := matchContactDatagram(payload, contactRequest); isRequest {
		network.Send(node.LivenessChannel, peer, encodeContactReply(number))
	}
}
