// Package nodetest holds machines for tests and benchmarks.
package nodetest

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// Relay is a node.Machine that forwards every datagram unchanged. Its packet rate is the upper
// bound for a switch on the same driver.
type Relay struct {
	network node.Network
	to      fabric.Endpoint
}

// NewRelay returns a Relay whose destination is to.
func NewRelay(network node.Network, to fabric.Endpoint) *Relay {
	return &Relay{network: network, to: to}
}

// HandleDatagram implements node.Machine.
func (relay *Relay) HandleDatagram(_ fabric.Instant, channel node.Channel, _ fabric.Endpoint, payload []byte) {
	relay.network.Send(channel, relay.to, payload)
}

// HandleConnect implements node.Machine. A relay refuses connections.
func (relay *Relay) HandleConnect(_ fabric.Instant, connection node.ConnectionID, _ fabric.Endpoint) {
	relay.network.Close(connection)
}

// HandleStream implements node.Machine.
func (*Relay) HandleStream(fabric.Instant, node.ConnectionID, []byte) {}

// HandleDisconnect implements node.Machine.
func (*Relay) HandleDisconnect(fabric.Instant, node.ConnectionID) {}

// Advance implements node.Machine.
func (*Relay) Advance(fabric.Instant) fabric.Instant { return fabric.Never }
