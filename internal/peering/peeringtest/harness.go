// Package peeringtest runs one switch or reflector against scripted peers, without sockets or clocks.
package peeringtest

import (
	"log/slog"
	"slices"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/session"
	"bilvane.example/evpn/internal/wire"
)

const (
	// ASN is the autonomous system of every Peer.
	ASN = 65000
	// WallClock is the wall clock, and the peers' fabric time, at Harness.Now 0.
	WallClock    = fabric.Timestamp(1_800_000_000 * time.Second)
	stepDuration = 10 * time.Millisecond
)

// Datagram is one that the machine sent.
type Datagram struct {
	Channel node.Channel
	To      fabric.Endpoint
	Payload []byte
}

// Harness is the driver and the node.Network of Machine.
type Harness struct {
	Machine node.Machine
	Now     fabric.Instant
	// Datagrams holds the machine's output until the test clears it.
	Datagrams []Datagram
	// BeforeStep, if set, runs before each Advance of the machine.
	BeforeStep func()
	// peers[id-1] is the far end of connection id.
	peers []*Peer
}

// Peer is the far end of one connection. It answers clock requests, and keeps its session alive.
type Peer struct {
	// Session is nil until a dialed connection is accepted.
	*session.Session
	// IsClosed means that either end has closed the connection.
	IsClosed bool
	// Addresses, Bindings, Attachments and AcknowledgedIDs accumulate what the machine sent.
	Addresses       []fabric.Address
	Bindings        []fabric.Binding
	Attachments     []fabric.Attachment
	AcknowledgedIDs []uint64
	// OnMessage, if set, receives each message from the machine.
	OnMessage func(wire.Message)

	endpoint          fabric.Endpoint
	id                node.ConnectionID
	toMachine, toPeer []byte
}

// NewHarness returns a harness, and the environment in which to construct its Machine.
func NewHarness() (*Harness, node.Environment) {
	h := &Harness{Now: fabric.Instant(time.Second)}
	return h, node.Environment{
		Network: h, Observer: node.NopObserver{}, Logger: slog.New(slog.DiscardHandler), Now: h.Now, WallClock: h.GetFabricTime(), Seed: 1,
	}
}

// NewIdentity returns a distinct router ID and endpoint for each number.
func NewIdentity(number uint8) config.Peer {
	return config.Peer{RouterID: 0x0a000000 + fabric.RouterID(number), Address: fabric.Endpoint{IP: 0x7f000000 + fabric.IPv4(number), Port: 4000}}
}

// GetFabricTime returns the peers' fabric time.
func (h *Harness) GetFabricTime() fabric.Timestamp { return WallClock + fabric.Timestamp(h.Now) }

// Connect accepts the machine's pending Dial of identity, or else connects to the machine, and
// exchanges the OPEN messages.
func (h *Harness) Connect(identity config.Peer, role wire.Role) *Peer {
	index := slices.IndexFunc(h.peers, func(p *Peer) bool { return p.endpoint == identity.Address && p.Session == nil && !p.IsClosed })
	isDialed := index >= 0
	if !isDialed {
		index = int(h.Dial(identity.Address)) - 1
	}
	p := h.peers[index]
	p.Session = session.New(session.Config{
		ASN: ASN, RouterID: identity.RouterID, IsPassive: isDialed, Capability: wire.Capability{Role: role, Endpoint: identity.Address},
	}, peerNetwork{h}, p.id, h.Now)
	h.Machine.HandleConnect(h.Now, p.id, identity.Address)
	h.RunFor(3 * stepDuration)
	return p
}

// RunFor exchanges the queued bytes and advances the machine once per step.
func (h *Harness) RunFor(duration time.Duration) {
	for end := h.Now.Add(duration); h.Now < end; {
		h.Now = h.Now.Add(stepDuration)
		for _, p := range h.peers {
			if p.Session != nil && !p.IsClosed {
				h.exchangeBytes(p)
			}
		}
		if h.BeforeStep != nil {
			h.BeforeStep()
		}
		h.Machine.Advance(h.Now)
	}
}

func (h *Harness) exchangeBytes(p *Peer) {
	if p.IsEstablished() {
		// Any input stands in for BFD.
		p.Send(&wire.ClockRequest{SentAt: h.Now})
	}
	input, output := p.toPeer, p.toMachine
	p.toPeer, p.toMachine = nil, nil
	if h.Machine.HandleStream(h.Now, p.id, output); !p.IsClosed && p.Receive(h.Now, input, p) != nil {
		h.Machine.HandleDisconnect(h.Now, p.id)
	}
}

// SendBytes appends data to the stream that the machine reads.
func (p *Peer) SendBytes(data []byte) { p.toMachine = append(p.toMachine, data...) }

// HandleEstablished implements session.Handler.
func (p *Peer) HandleEstablished(fabric.Instant) {}

// HandleMessage implements session.Handler.
func (p *Peer) HandleMessage(now fabric.Instant, message wire.Message) {
	switch message := message.(type) {
	case *wire.Addresses:
		p.Addresses = append(p.Addresses, message.Records...)
	case *wire.Bindings:
		p.Bindings = append(p.Bindings, message.Records...)
	case *wire.Attachments:
		p.Attachments = append(p.Attachments, message.Records...)
	case *wire.BarrierAck:
		p.AcknowledgedIDs = append(p.AcknowledgedIDs, message.ID)
	case *wire.ClockRequest:
		p.Send(&wire.ClockReply{SentAt: message.SentAt, Time: WallClock + fabric.Timestamp(now), IsEstablished: true})
	}
	if p.OnMessage != nil {
		p.OnMessage(message)
	}
}

// Send implements node.Network.
func (h *Harness) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	h.Datagrams = append(h.Datagrams, Datagram{channel, to, slices.Clone(payload)})
}

// Dial implements node.Network. The connection stays pending until Connect.
func (h *Harness) Dial(to fabric.Endpoint) node.ConnectionID {
	id := node.ConnectionID(len(h.peers) + 1)
	h.peers = append(h.peers, &Peer{endpoint: to, id: id})
	return id
}

// SetPeer implements node.Network.
func (h *Harness) SetPeer(node.ConnectionID, fabric.Endpoint) {}

// Write implements node.Network.
func (h *Harness) Write(id node.ConnectionID, data []byte) {
	h.peers[id-1].toPeer = append(h.peers[id-1].toPeer, data...)
}

// WriteShared implements node.Network.
func (h *Harness) WriteShared(id node.ConnectionID, data []byte) { h.Write(id, data) }

// GetBacklog implements node.Network.
func (h *Harness) GetBacklog(node.ConnectionID) int { return 0 }

// Close implements node.Network.
func (h *Harness) Close(id node.ConnectionID) { h.peers[id-1].IsClosed = true }

// peerNetwork is the node.Network of the peers' sessions.
type peerNetwork struct{ *Harness }

func (n peerNetwork) Write(id node.ConnectionID, data []byte) { n.peers[id-1].SendBytes(data) }
