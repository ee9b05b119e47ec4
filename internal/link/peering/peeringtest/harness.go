// Package peeringtest runs one switch or reflector against scripted peers, without sockets or clocks.
package peeringtest

import (
	"log/slog"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering"
	"bilvane.example/evpn/internal/link/session"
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
	// Log holds the errors that the machine has logged.
	Log     strings.Builder
	Machine node.Machine
	Now     fabric.Instant
	// Datagrams holds the machine's output until the test clears it, apart from what a Peer consumes.
	Datagrams []Datagram
	// IsFirstStart means that no peer has fabric time.
	IsFirstStart bool
	// BeforeStep, if set, runs before each Advance of the machine.
	BeforeStep func()
	// peers[id-1] is the far end of connection id.
	peers []*Peer
}

// Peer is the far end of one connection. It runs BFD with the lease, and answers clock requests, markers,
// resume requests and contact probes.
type Peer struct {
	// Peering has no Session until a dialed connection is accepted.
	peering.Peering
	// IsClosed means that either end has closed the connection.
	IsClosed bool
	// hasFabricTime is false in a session that was opened with Harness.IsFirstStart.
	hasFabricTime bool
	// IgnoresMarkers leaves the markers in MarkerIDs until AcknowledgeMarkers.
	IgnoresMarkers bool
	MarkerIDs      []uint64
	// DropsDatagrams discards the machine's datagrams to this peer. The opposite direction and the stream still work.
	DropsDatagrams bool
	// IsStreamDelayed keeps the peer's bytes from the machine. Its BFD packets do not count them until then.
	IsStreamDelayed bool
	// IsNotReading leaves the machine's bytes in its backlog.
	IsNotReading bool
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
	// datagrams holds the machine's BFD packets and contact probes until the next step.
	datagrams [][]byte
	// hasSentLease means that the last message was a Lease.
	hasSentLease bool
}

// NewHarness returns a harness, and the environment in which to construct its Machine.
func NewHarness() (*Harness, node.Environment) {
	h := &Harness{Now: fabric.Instant(time.Second)}
	return h, node.Environment{
		Network: h, Observer: node.NopObserver{}, Logger: slog.New(slog.NewTextHandler(&h.Log, &slog.HandlerOptions{Level: slog.LevelError})), Now: h.Now, WallClock: h.GetFabricTime(), Seed: 1,
	}
}

// NewIdentity returns a distinct router ID and endpoint for each number.
func NewIdentity(number uint8) config.Peer {
	return config.Peer{RouterID: 0x0a000000 + fabric.RouterID(number), Address: fabric.Endpoint{IP: 0x7f000000 + fabric.IPv4(number), Port: 4000}}
}

// GetFabricTime returns the peers' fabric time.
func (h *Harness) GetFabricTime() fabric.Timestamp { return WallClock + fabric.Timestamp(h.Now) }

// Connect opens a session and starts replication, as a node that started before the machine and has no cursor.
func (h *Harness) Connect(identity config.Peer, role wire.Role) *Peer {
	p := h.OpenSession(identity, role)
	if p.IsEstablished() {
		p.Send(NewIntroduction())
		h.RunFor(3 * stepDuration)
	}
	return p
}

// NewIntroduction returns the message that Connect sends.
func NewIntroduction() *wire.Introduction {
	return &wire.Introduction{Incarnation: 1, Uptime: time.Hour}
}

// OpenSession opens a connection and exchanges the OPEN messages.
func (h *Harness) OpenSession(identity config.Peer, role wire.Role) *Peer {
	p := h.OpenConnection(identity, role)
	h.RunFor(3 * stepDuration)
	return p
}

// OpenConnection accepts the machine's pending Dial of identity, or else connects to the machine.
func (h *Harness) OpenConnection(identity config.Peer, role wire.Role) *Peer {
	index := slices.IndexFunc(h.peers, func(p *Peer) bool { return p.endpoint == identity.Address && p.Session == nil && !p.IsClosed })
	isDialed := index >= 0
	if !isDialed {
		index = int(h.Dial(identity.Address)) - 1
	}
	p := h.peers[index]
	p.hasFabricTime = !h.IsFirstStart
	p.Peering = peering.New(session.Config{
		ASN: ASN, RouterID: identity.RouterID, IsPassive: isDialed, Capability: wire.Capability{Role: role, Endpoint: identity.Address},
	}, peerNetwork{h, p}, p.id, h.Now)
	h.Machine.HandleConnect(h.Now, p.id, identity.Address)
	return p
}

// RunFor exchanges the queued bytes and advances the machine once per step.
func (h *Harness) RunFor(duration time.Duration) {
	for end := h.Now.Add(duration); h.Now < end; {
		h.Now = h.Now.Add(stepDuration)
		for _, p := range h.peers {
			if p.Session != nil && !p.IsClosed {
				h.ExchangeBytes(p)
				h.exchangeDatagrams(p)
			}
		}
		if h.BeforeStep != nil {
			h.BeforeStep()
		}
		h.Machine.Advance(h.Now)
	}
}

// ExchangeBytes delivers both streams of p, without advancing the time or the machine.
func (h *Harness) ExchangeBytes(p *Peer) {
	input, output := p.toPeer, p.toMachine
	if p.toPeer = nil; p.IsNotReading {
		input, p.toPeer = nil, input
	}
	if len(output) > 0 && !p.IsStreamDelayed {
		p.toMachine = nil
		h.Machine.HandleStream(h.Now, p.id, output)
	}
	if !p.IsClosed && len(input) > 0 && p.ReceiveStream(h.Now, input, p) != nil {
		h.Disconnect(p)
	}
}

func (h *Harness) exchangeDatagrams(p *Peer) {
	if p.IsClosed {
		return
	}
	datagrams := p.datagrams
	p.datagrams = nil
	for _, payload := range datagrams {
		var control bfd.Packet
		if bfd.Decode(payload, &control) == nil {
			p.ReceiveBFD(h.Now, &control, payload)
		} else {
			new(peering.Contact).Receive(peerNetwork{h, p}, p.Endpoint, payload, false)
		}
	}
	// The grace period disables the peer's own detection, so that only the machine decides on a failure.
	// BFD starts one step late, when the machine's session is established too.
	if _, err := p.RunTimers(h.Now, bfd.GracePeriod{Until: h.Now.Add(time.Hour)}, h.Now > p.EstablishedAt); err != nil {
		h.Disconnect(p)
	}
}

// Send puts a Lease ahead of routes, unless the test has just sent one. Only a switch's has an effect.
func (p *Peer) Send(message wire.Message) {
	addresses, isAddresses := message.(*wire.Addresses)
	bindings, isBindings := message.(*wire.Bindings)
	if (isAddresses && !addresses.IsBulk || isBindings && !bindings.IsBulk) && !p.hasSentLease {
		p.Peering.Send(p.Lease.GetMessage(false))
	}
	_, p.hasSentLease = message.(*wire.Lease)
	p.Peering.Send(message)
}

// SendBytes appends data to the stream that the machine reads.
func (p *Peer) SendBytes(data []byte) { p.toMachine = append(p.toMachine, data...) }

// AcknowledgeMarkers answers the markers in MarkerIDs, and clears it.
func (p *Peer) AcknowledgeMarkers() {
	for _, id := range p.MarkerIDs {
		p.Send(&wire.MarkerAck{ID: id})
	}
	p.MarkerIDs = nil
}

// HandleEstablished implements session.Handler.
func (p *Peer) HandleEstablished(now fabric.Instant) {
	p.Start(now, p.Peer().Capability.Endpoint, config.DefaultBFDInterval, 0)
}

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
	case *wire.Marker:
		if p.MarkerIDs = append(p.MarkerIDs, message.ID); !p.IgnoresMarkers {
			p.AcknowledgeMarkers()
		}
	case *wire.Signal:
		if p.ReceiveResumption(message); p.OwesResumption() {
			p.SendResumption()
		}
	case *wire.ClockRequest:
		p.Send(&wire.ClockReply{SentAt: message.SentAt, Time: WallClock + fabric.Timestamp(now), IsEstablished: p.hasFabricTime, IsProvisional: !p.hasFabricTime})
	}
	if p.OnMessage != nil {
		p.OnMessage(message)
	}
}

// GetSendBuffer implements node.Network.
func (h *Harness) GetSendBuffer() []byte { return nil }

// Send implements node.Network.
func (h *Harness) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	var control bfd.Packet
	index := slices.IndexFunc(h.peers, func(p *Peer) bool { return p.endpoint == to && p.IsStarted() && !p.IsClosed })
	if index < 0 || channel != node.LivenessChannel || !peering.IsContactDatagram(payload) && bfd.Decode(payload, &control) != nil {
		h.Datagrams = append(h.Datagrams, Datagram{channel, to, slices.Clone(payload)})
	} else if p := h.peers[index]; !p.DropsDatagrams {
		p.datagrams = append(p.datagrams, slices.Clone(payload))
	}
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
func (h *Harness) GetBacklog(id node.ConnectionID) int {
	if p := h.peers[id-1]; p.IsNotReading {
		return len(p.toPeer)
	}
	return 0
}

// IsAcknowledged implements node.Network. A silent peer stands for a broken path.
func (h *Harness) IsAcknowledged(node.ConnectionID) bool { return false }

// Close implements node.Network.
func (h *Harness) Close(id node.ConnectionID) { h.peers[id-1].IsClosed = true }

// Disconnect closes the connection of p, and tells the machine.
func (h *Harness) Disconnect(p *Peer) {
	p.IsClosed = true
	h.Machine.HandleDisconnect(h.Now, p.id)
}

// peerNetwork is the node.Network of one Peer.
type peerNetwork struct {
	*Harness
	peer *Peer
}

func (n peerNetwork) Write(_ node.ConnectionID, data []byte) { n.peer.SendBytes(data) }

func (n peerNetwork) GetBacklog(node.ConnectionID) int { return len(n.peer.toMachine) }

func (peerNetwork) GetSendBuffer() []byte { return nil }

func (n peerNetwork) Send(channel node.Channel, _ fabric.Endpoint, payload []byte) {
	n.Machine.HandleDatagram(n.Now, channel, n.peer.endpoint, payload)
}
