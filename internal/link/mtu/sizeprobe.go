package mtu

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// A size probe tests whether the underlay carries datagrams of one size. Its answer has the same size, so it tests both directions.
//
//	kind (1 byte), the rack on a link or else the sender's router ID (4), ID (8), padding
const (
	kindSizeRequest, kindSizeReply = 0xb0, 0xb1
	// MinSizeProbeLength is that of a probe without padding.
	MinSizeProbeLength = 13
)

// SizeProbe is the header of a request or a reply.
type SizeProbe struct {
	IsReply bool
	// Peer is the rack ID on a link, and otherwise the router ID of the switch that sends the datagram.
	Peer uint32
	ID   uint64
}

// DecodeSizeProbe reports whether payload is a size probe.
func DecodeSizeProbe(payload []byte) (probe SizeProbe, isProbe bool) {
	if len(payload) < MinSizeProbeLength || payload[0] != kindSizeRequest && payload[0] != kindSizeReply {
		return probe, false
	}
	return SizeProbe{IsReply: payload[0] == kindSizeReply, Peer: binary.BigEndian.Uint32(payload[1:]), ID: binary.BigEndian.Uint64(payload[5:])}, true
}

// Send pads probe to length bytes.
func (probe SizeProbe) Send(network node.Network, to fabric.Endpoint, length int) {
	payload := make([]byte, max(length, MinSizeProbeLength))
	if payload[0] = kindSizeRequest; probe.IsReply {
		payload[0] = kindSizeReply
	}
	binary.BigEndian.PutUint32(payload[1:], probe.Peer)
	binary.BigEndian.PutUint64(payload[5:], probe.ID)
	network.Send(node.DataChannel, to, payload)
}
