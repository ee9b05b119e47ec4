package seal

import (
	"cmp"
	"crypto/cipher"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

const (
	// A peer has two sessions that this node has initiated, at index 0 and 1, and two that it has answered. A new session
	// takes the index of the older of its pair, so that the working one survives a replayed or simultaneous handshake.
	sessionCount = 4

	// A datagram waits for its handshake for at most maxHoldTime. One peer may hold as many bytes as are free of maxHeldBytes.
	maxHoldTime, maxHeldBytes = 500 * time.Millisecond, 8 << 20
	heldOverhead              = 64
	// A peer that has been heard within maxActiveSilence carries flows, which must not wait for a handshake.
	maxActiveSilence = 200 * time.Millisecond
	sweepInterval    = 250 * time.Millisecond
)

// The exported fields of session and peer are those of ExportState.
type session struct {
	sealer, opener cipher.AEAD
	// Counters and Windows are indexed by node.Channel, because liveness overtakes queued data.
	Counters    [2]uint32
	RemoteIndex uint8
	// IsConfirmed means that the peer has proved that it has the session.
	IsConfirmed      bool
	SecretID         config.SecretID
	Windows          [2]replayWindow
	SealKey, OpenKey key
	// Reply is the answer to the peer's hello, or nil if this node has initiated the session.
	Reply      []byte
	answeredAt fabric.Instant
}

func (current *session) createCiphers() {
	current.sealer, current.opener = current.SealKey.newCipher(), current.OpenKey.newCipher()
}

type peer struct {
	Endpoint fabric.Endpoint
	// SendingIndex is the session that was confirmed last, and LatestIndexes is that of each pair.
	SendingIndex  uint8
	LatestIndexes [2]uint8
	// IsSealing means that the peer's last datagram was sealed. It is kept only in config.SealingAccept.
	IsSealing bool
	IsRack    bool
	Sessions  [sessionCount]*session

	// heardAt is when the peer last proved that it has a session.
	heardAt fabric.Instant
	// repliedAt is when it last answered a hello.
	repliedAt fabric.Instant
	// firstProbeAt and lastProbeAt belong to the probes that rejected datagrams have caused. Those before heardAt are answered.
	firstProbeAt, lastProbeAt fabric.Instant
	// mayHaveRestarted means that it has not been heard since ReportPossibleRestart.
	mayHaveRestarted bool
	// pending is nil unless a hello is unanswered or a datagram is held.
	pending *pendingHandshake
}

type heldDatagram struct {
	channel node.Channel
	heldAt  fabric.Instant
	payload []byte
}

func (target *peer) getSendingSession() *session {
	if current := target.Sessions[target.SendingIndex]; current != nil && current.IsConfirmed {
		return current
	}
	return nil
}

func (layer *Layer) findOrAddPeer(endpoint fabric.Endpoint) *peer {
	if found := layer.findPeer(endpoint); found != nil {
		return found
	}
	return layer.addPeer(endpoint)
}

func (layer *Layer) addPeer(endpoint fabric.Endpoint) *peer {
	added := &peer{Endpoint: endpoint, IsRack: layer.settings.Racks[endpoint], LatestIndexes: [2]uint8{1, 3}}
	layer.peers[endpoint] = added
	return added
}

// Configure applies settings. It ends the sessions of other secrets, but none when it turns sealing off: the peers
// still use them until they get an unsealed datagram.
func (layer *Layer) Configure(settings Settings) {
	previous := layer.settings
	layer.settings, layer.secretIDs, layer.sweepAt = settings, settings.RankSecrets(), 0
	if settings.Mode == config.SealingOff {
		return
	}
	for _, target := range layer.peers {
		isRack := settings.Racks[target.Endpoint]
		for index, current := range target.Sessions {
			if current == nil {
				continue
			}
			secret, isKept := settings.Secrets[current.SecretID]
			if !isKept || secret != previous.Secrets[current.SecretID] || isRack != target.IsRack {
				target.Sessions[index] = nil
			}
		}
		target.IsRack = isRack
	}
}

// confirmSession makes the session at index the sending one, and sends the datagrams that have waited for it.
func (layer *Layer) confirmSession(now fabric.Instant, target *peer, index uint8) {
	layer.status.Handshakes++
	target.Sessions[index].IsConfirmed, target.SendingIndex, target.LatestIndexes[index/2], target.heardAt = true, index, index, now
	layer.releaseHeld(now, target)
}

// ReportPossibleRestart makes the next datagram for an idle peer wait for a handshake. A restarted process does not
// know which peers had a session with it, and could not open that datagram.
func (layer *Layer) ReportPossibleRestart(endpoint fabric.Endpoint) {
	if target := layer.peers[endpoint]; target != nil {
		target.mayHaveRestarted = true
	}
}

// StartHandshake implements node.Sealing.
func (layer *Layer) StartHandshake(endpoint fabric.Endpoint) {
	if layer.settings.Mode == config.SealingOff {
		return
	}
	if target := layer.findOrAddPeer(endpoint); target.getSendingSession() == nil {
		layer.sendHello(layer.getNow(), target, layer.secretIDs)
	}
}

// GetHandshakeTime implements node.Sealing.
func (layer *Layer) GetHandshakeTime(endpoint fabric.Endpoint) fabric.Instant {
	if target := layer.peers[endpoint]; target != nil {
		return target.repliedAt
	}
	return 0
}

// GetDepartureTime implements node.Sealing.
func (layer *Layer) GetDepartureTime(now fabric.Instant, endpoint fabric.Endpoint, sentAt fabric.Instant) fabric.Instant {
	target := layer.peers[endpoint]
	switch {
	case target == nil:
		return sentAt
	case target.pending == nil || target.pending.heldSince == 0:
		return max(sentAt, target.repliedAt)
	}
	return max(sentAt, target.pending.heldSince).Add(layer.GetBacklogAge(now))
}

// releaseHeld follows a proof that target has its sessions.
func (layer *Layer) releaseHeld(now fabric.Instant, target *peer) {
	if target.mayHaveRestarted = false; target.pending != nil && target.getSendingSession() != nil {
		layer.expireHeld(now, target.pending)
		for _, held := range target.pending.held {
			layer.sendSealed(held.channel, target, held.payload)
		}
		layer.heldBytes -= target.pending.heldBytes
		target.pending.held, target.pending.heldBytes, target.pending.heldSince = nil, 0, 0
	}
}

func (layer *Layer) holdDatagram(target *peer, channel node.Channel, payload []byte) {
	pending, size := target.pending, len(payload)+heldOverhead
	if pending.heldBytes+size > maxHeldBytes-layer.heldBytes {
		layer.status.NoKey++
		return
	}
	now := layer.getNow()
	pending.held, pending.heldSince = append(pending.held, heldDatagram{channel, now, slices.Clone(payload)}), cmp.Or(pending.heldSince, now)
	pending.heldBytes += size
	layer.heldBytes += size
}

func (layer *Layer) expireHeld(now fabric.Instant, pending *pendingHandshake) {
	for len(pending.held) > 0 && now.Sub(pending.held[0].heldAt) > maxHoldTime {
		size := len(pending.held[0].payload) + heldOverhead
		pending.heldBytes -= size
		layer.heldBytes -= size
		layer.status.NoKey++
		pending.held[0], pending.held = heldDatagram{}, pending.held[1:]
	}
}

// sweepPeers repeats the handshakes that datagrams wait for, and ends those that nothing needs.
// During a change of the secret it renews every session of another
// than the preferred one, because an idle one would lose its next datagram once the peer has dropped that secret.
func (layer *Layer) sweepPeers(now fabric.Instant) {
	layer.sweepAt = now.Add(sweepInterval)
	for endpoint, target := range layer.handshaking {
		if layer.expireHeld(now, target.pending); len(target.pending.held) > 0 {
			layer.sendHello(now, target, layer.secretIDs)
		}
		if now.Sub(target.pending.sentAt) < handshakeTimeout+layer.GetBacklogAge(now) {
			continue
		}
		delete(layer.handshaking, endpoint)
		if target.pending = nil; target.Sessions == [sessionCount]*session{} {
			delete(layer.peers, endpoint)
			layer.lastPeer = nil
		}
	}
	if ids := layer.secretIDs; len(ids) > 1 {
		for _, target := range layer.peers {
			if current := target.getSendingSession(); current != nil && current.SecretID != ids[len(ids)-1] {
				layer.sendHello(now, target, ids[len(ids)-1:])
			}
		}
	}
}

// ExportState returns the sessions, with their keys, for the process that takes over the sockets. It also ends them
// here, because two senders would repeat a nonce.
func (layer *Layer) ExportState() ([]byte, error) {
	state, err := json.Marshal(slices.Collect(maps.Values(layer.peers)))
	layer.peers, layer.lastPeer, layer.handshakeState = map[fabric.Endpoint]*peer{}, nil, handshakeState{}
	return state, err
}

// ImportState follows Configure, and precedes the first datagram. A result of ExportState may be imported only once.
func (layer *Layer) ImportState(state []byte) error {
	var peers []peer
	if err := json.Unmarshal(state, &peers); err != nil {
		return fmt.Errorf("decode the sessions of sealing: %w", err)
	}
	for _, imported := range peers {
		if imported.SendingIndex >= sessionCount || imported.LatestIndexes[0]/2 != 0 || imported.LatestIndexes[1]/2 != 1 {
			return fmt.Errorf("the sessions of %v have an index out of range", imported.Endpoint)
		}
		for _, current := range imported.Sessions {
			if current != nil {
				current.createCiphers()
			}
		}
		layer.peers[imported.Endpoint] = &imported
	}
	layer.Configure(layer.settings)
	return nil
}
