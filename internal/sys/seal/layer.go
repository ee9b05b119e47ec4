// Package seal authenticates and encrypts the datagrams between a node.Machine and its node.Network. It runs on the
// caller's event loop, and has no timer. docs/protocol/sealing.md specifies it, and journal/sealed-datagrams.md has the reasons.
package seal

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"
	"unsafe"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// The first byte of a datagram is invalid in Geneve and in BFD.
const (
	// typeSealed plus the index of the receiver's session is followed by counter(4), the ciphertext and the tag.
	typeSealed, typeHello, typeReply = 0xa8, 0xac, 0xad

	headerSize, tagSize = 5, 16
	// Overhead is what sealing adds to a datagram that has no compact form.
	Overhead = headerSize + tagSize + 1
	// maxUnsplitSize is the largest datagram that fits every underlay whatever its header.
	maxUnsplitSize = config.MinUnderlayMTU - 28 - headerSize - tagSize - 1
	// A sender replaces its session from renewalCounter, long before a nonce could repeat.
	renewalCounter = math.MaxUint32 / 2
)

// Settings are those that can change while a node runs.
type Settings struct {
	// Mode is never config.SealingAuto.
	Mode    config.SealingMode
	Secrets Secrets
	// PreferredID is the secret to which the sessions are renewed. The default is the highest.
	PreferredID config.SecretID
	// Racks holds, in a switch, the endpoints of its links. Those use rack secrets, and no other peer may.
	Racks map[fabric.Endpoint]bool
}

// RankSecrets returns the keys of Secrets in ascending order, but the preferred one last.
func (settings *Settings) RankSecrets() []config.SecretID {
	ids := slices.Sorted(maps.Keys(settings.Secrets))
	if index := slices.Index(ids, settings.PreferredID); index >= 0 {
		return append(slices.Delete(ids, index, index+1), settings.PreferredID)
	}
	return ids
}

// Network is the network below a layer.
type Network interface {
	node.Network
	// SendInFlow is Send with the result of packet.HashDatagramFlow, which a sealed datagram hides.
	SendInFlow(channel node.Channel, to fabric.Endpoint, payload []byte, flow uint64)
	// GetBacklogAge returns for how long the oldest unread datagram of the data channel may have waited, or zero if the last read has left none.
	GetBacklogAge(now fabric.Instant) time.Duration
}

// Layer is the node.Network of a machine, and the node.Machine of the network below. Streams and VXLAN pass unchanged.
type Layer struct {
	Network
	node.Machine
	// HandshakeNetwork, if set, is a network above this layer that delays or drops the handshakes, and passes them to Send.
	HandshakeNetwork node.Network

	self     fabric.Endpoint
	getNow   func() fabric.Instant
	settings Settings
	// secretIDs is settings.RankSecrets.
	secretIDs []config.SecretID
	status    api.SealingStatus
	peers     map[fabric.Endpoint]*peer
	// lastPeer caches the result of findPeer.
	lastPeer *peer
	handshakeState
	// output and input hold one plaintext each, after packet.CompactHeadroom.
	output, input []byte
	nonce         [12]byte
}

// New returns a layer on network, in config.SealingOff. The caller sets Machine before the first input.
func New(self fabric.Endpoint, network Network, getNow func() fabric.Instant) *Layer {
	return &Layer{
		Network: network, self: self, getNow: getNow, settings: Settings{Mode: config.SealingOff}, peers: map[fabric.Endpoint]*peer{},
		output: make([]byte, packet.CompactHeadroom), input: make([]byte, packet.CompactHeadroom),
	}
}

// GetStatus returns the current settings and totals.
func (layer *Layer) GetStatus() api.SealingStatus {
	status := layer.status
	for _, id := range layer.secretIDs {
		status.Secrets = append(status.Secrets, int(id))
	}
	status.Mode = string(layer.settings.Mode)
	status.IsExposed = layer.settings.Mode != config.SealingRequire && !layer.self.IP.Addr().IsLoopback()
	return status
}

func (layer *Layer) findPeer(endpoint fabric.Endpoint) *peer {
	if layer.lastPeer == nil || layer.lastPeer.Endpoint != endpoint {
		layer.lastPeer = layer.peers[endpoint]
	}
	return layer.lastPeer
}

// GetSendBuffer implements node.Network.
func (layer *Layer) GetSendBuffer() []byte {
	if layer.settings.Mode == config.SealingOff {
		return layer.Network.GetSendBuffer()
	}
	return layer.output[packet.CompactHeadroom:packet.CompactHeadroom]
}

// Send implements node.Network.
func (layer *Layer) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	if layer.settings.Mode == config.SealingOff || channel == node.VXLANChannel || isHandshake(payload) {
		layer.SendInFlow(channel, to, payload, packet.HashDatagramFlow(payload))
		return
	}
	target := layer.findOrAddPeer(to)
	current := target.getSendingSession()
	if target.mayHaveRestarted && layer.getNow().Sub(target.heardAt) > maxActiveSilence {
		current = nil
	}
	if current == nil || current.Counters[channel] >= renewalCounter {
		layer.sendHello(layer.getNow(), target, layer.secretIDs)
	}
	switch {
	case layer.settings.Mode == config.SealingAccept && (current == nil || !target.IsSealing):
		layer.SendInFlow(channel, to, payload, packet.HashDatagramFlow(payload))
	case current == nil:
		layer.holdDatagram(target, channel, payload)
	default:
		layer.sendSealed(channel, target, payload)
	}
}

// sendSealed requires that target has a sending session.
func (layer *Layer) sendSealed(channel node.Channel, target *peer, payload []byte) {
	var parts [][]byte
	if len(payload) > maxUnsplitSize {
		parts = packet.SplitHeader(payload)
	}
	if parts == nil {
		layer.sealDatagram(channel, target, payload)
	}
	for _, part := range parts {
		layer.sealDatagram(channel, target, part)
	}
}

func (layer *Layer) sealDatagram(channel node.Channel, target *peer, payload []byte) {
	current := target.getSendingSession()
	if current.Counters[channel] == math.MaxUint32 {
		layer.status.NoKey++
		return
	}
	current.Counters[channel]++
	flow := packet.HashDatagramFlow(payload)
	if free := layer.output[packet.CompactHeadroom:cap(layer.output)]; len(payload) <= len(free) && unsafe.SliceData(free) == unsafe.SliceData(payload) {
		layer.output = layer.output[:packet.CompactHeadroom+len(payload)]
	} else {
		layer.output = append(layer.output[:packet.CompactHeadroom], payload...)
	}
	header := binary.BigEndian.AppendUint32(append(layer.Network.GetSendBuffer(), typeSealed+current.RemoteIndex), current.Counters[channel])
	layer.SendInFlow(channel, target.Endpoint, current.sealer.Seal(header, layer.setNonce(channel, header), packet.Compact(layer.output), nil), flow)
}

// setNonce puts the whole header in the nonce, so that it needs no additional data.
func (layer *Layer) setNonce(channel node.Channel, header []byte) []byte {
	layer.nonce[0] = byte(channel)
	*(*[headerSize]byte)(layer.nonce[1:]) = [headerSize]byte(header)
	return layer.nonce[:]
}

func isHandshake(payload []byte) bool {
	return len(payload) > 0 && (payload[0] == typeHello || payload[0] == typeReply)
}

// HandleDatagram implements node.Machine.
func (layer *Layer) HandleDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	switch mode := layer.settings.Mode; {
	case channel == node.VXLANChannel:
	case isHandshake(payload):
		layer.receiveHandshake(now, from, payload)
		return
	case len(payload) >= headerSize+tagSize && payload[0]&^(sessionCount-1) == typeSealed:
		if payload = layer.openDatagram(now, channel, from, payload); len(payload) == 0 {
			return
		}
	case mode == config.SealingRequire:
		layer.status.Unsealed++
		return
	case mode == config.SealingAccept:
		if sender := layer.findPeer(from); sender != nil {
			sender.IsSealing = false
		}
	}
	layer.Machine.HandleDatagram(now, channel, from, payload)
}

// openDatagram returns nothing for a datagram that is dropped, or only confirms its session.
func (layer *Layer) openDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, sealed []byte) []byte {
	sender, index := layer.findPeer(from), sealed[0]-typeSealed
	if sender == nil || sender.Sessions[index] == nil {
		layer.rejectDatagram(now, from)
		return nil
	}
	current := sender.Sessions[index]
	opened, err := current.opener.Open(layer.input[:packet.CompactHeadroom], layer.setNonce(channel, sealed), sealed[headerSize:], nil)
	if err != nil {
		layer.rejectDatagram(now, from)
		return nil
	}
	if layer.input = opened; !current.Windows[channel].recordCounter(binary.BigEndian.Uint32(sealed[1:])) {
		layer.status.Replayed++
		return nil
	}
	if sender.heardAt, sender.IsSealing = now, true; !current.IsConfirmed {
		layer.confirmSession(now, sender, index)
	} else if sender.mayHaveRestarted {
		layer.releaseHeld(now, sender)
	}
	payload := packet.Expand(opened)
	if len(payload) == 0 && channel == node.DataChannel && sender.getSendingSession() != nil {
		layer.sealDatagram(node.LivenessChannel, sender, nil)
	}
	return payload
}

// Advance implements node.Machine. Every node's BFD calls it often enough for the sweep.
func (layer *Layer) Advance(now fabric.Instant) fabric.Instant {
	if now >= layer.sweepAt {
		layer.sweepPeers(now)
	}
	for _, next := range layer.deferred {
		layer.HandshakeNetwork.Send(node.DataChannel, next.to, next.message)
	}
	layer.deferred = layer.deferred[:0]
	deadline := layer.Machine.Advance(now)
	if len(layer.deferred) > 0 {
		return now
	}
	return deadline
}
