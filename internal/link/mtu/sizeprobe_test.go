package mtu

import (
	"bytes"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

type recordingNetwork struct {
	node.Network
	payload []byte
}

func (network *recordingNetwork) Send(_ node.Channel, _ fabric.Endpoint, payload []byte) {
	network.payload = payload
}

func FuzzSizeProbe(f *testing.F) {
	f.Add([]byte{kindSizeReply, 0, 0, 0, 7, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0})
	f.Add([]byte{kindSizeRequest, 0, 0, 0, 7})
	f.Fuzz(func(t *testing.T, payload []byte) {
		probe, isProbe := DecodeSizeProbe(payload)
		if !isProbe {
			return
		}
		var network recordingNetwork
		probe.Send(&network, fabric.Endpoint{}, len(payload))
		if len(network.payload) != len(payload) || !bytes.HasPrefix(payload, network.payload[:MinSizeProbeLength]) {
			t.Errorf("%x is encoded as %x", payload, network.payload)
		}
		if packet.Decode(payload, &packet.Packet{}) == nil {
			t.Errorf("%x is also a valid packet", payload)
		}
	})
}
