package seal

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// A hello and its reply are type(1) index(1) secret ID(2) initiator's value(16) responder's value(16) tag(16). The index
// is that of the sender's session, and a hello has no responder's value. The initiator's value begins with its wall clock(8).
const (
	randomSize                                 = 16
	initiatorOffset, responderOffset           = 4, initiatorOffset + randomSize
	tagOffset, handshakeSize                   = responderOffset + randomSize, tagOffset + tagSize
	urgentHelloInterval, optionalHelloInterval = 25 * time.Millisecond, 200 * time.Millisecond
	// handshakeTimeout is how long after the last hello a reply counts.
	handshakeTimeout = 2 * time.Second
	// A datagram that no key opens has an effect only if its source has sent no valid one for minSilence, and
	// while fewer than maxHandshakeCount handshakes are in progress.
	minSilence, maxHandshakeCount = 100 * time.Millisecond, 1 << 15
	// probeTimeout exceeds every round trip.
	probeTimeout = 500 * time.Millisecond
)

type handshakeState struct {
	// handshaking holds the peers with a pendingHandshake.
	handshaking map[fabric.Endpoint]*peer
	heldBytes   int
	sweepAt     fabric.Instant
	// deferred holds the messages for HandshakeNetwork, which must not be called from inside its own methods.
	deferred []deferredHandshake
}

type deferredHandshake struct {
	to      fabric.Endpoint
	message []byte
}

type pendingHandshake struct {
	// value is the same in each repetition of the hello, and gets at most one session.
	value     [randomSize]byte
	sentAt    fabric.Instant
	held      []heldDatagram
	heldBytes int
	// heldSince is when the first datagram began to wait for this handshake, or zero.
	heldSince fabric.Instant
}

// getPairSecret returns the secret with id that this node shares with the peer at endpoint.
func (layer *Layer) getPairSecret(id config.SecretID, endpoint fabric.Endpoint) (secret Secret, isKnown bool) {
	if secret, isKnown = layer.settings.Secrets[id]; isKnown && layer.settings.Racks[endpoint] {
		secret = secret.DeriveRackSecret(endpoint.IP)
	}
	return secret, isKnown
}

func computeTag(secret *Secret, from, to fabric.Endpoint, message []byte) []byte {
	tag := secret.expand("handshake", encodeEndpoints(from, to), message[:tagOffset])
	return tag[:tagSize]
}

// deriveKeys returns the keys with which the initiator and the responder seal.
func deriveKeys(secret *Secret, initiator, responder fabric.Endpoint, reply []byte) (initiatorKey, responderKey key) {
	keys := secret.expand("keys", encodeEndpoints(initiator, responder), reply[initiatorOffset:tagOffset])
	return key(keys[:]), key(keys[len(key{}):])
}

func (layer *Layer) sendHandshake(to fabric.Endpoint, message []byte) {
	if layer.HandshakeNetwork == nil {
		layer.Network.Send(node.DataChannel, to, message)
		return
	}
	layer.deferred = append(layer.deferred, deferredHandshake{to, message})
}

// sendHello starts or repeats a handshake, at a limited rate, and not while the reply may be unread. It offers each of ids, the last first.
func (layer *Layer) sendHello(now fabric.Instant, target *peer, ids []config.SecretID) {
	interval := urgentHelloInterval
	if layer.settings.Mode == config.SealingAccept || target.getSendingSession() != nil && !target.mayHaveRestarted {
		interval = optionalHelloInterval
	}
	if target.pending == nil {
		if layer.handshaking == nil {
			layer.handshaking = map[fabric.Endpoint]*peer{}
		}
		target.pending, layer.handshaking[target.Endpoint] = &pendingHandshake{}, target
		binary.BigEndian.PutUint64(target.pending.value[:], uint64(time.Now().UnixNano()))
		_, _ = rand.Read(target.pending.value[8:]) // It never fails.
	} else if now.Sub(target.pending.sentAt) < interval+layer.GetBacklogAge(now) {
		return
	}
	target.pending.sentAt = now
	for _, id := range slices.Backward(ids) {
		secret, _ := layer.getPairSecret(id, target.Endpoint)
		hello := binary.BigEndian.AppendUint16(append(make([]byte, 0, handshakeSize), typeHello, target.LatestIndexes[0]^1), uint16(id))
		hello = append(hello, target.pending.value[:]...)[:tagOffset]
		layer.sendHandshake(target.Endpoint, append(hello, computeTag(&secret, layer.self, target.Endpoint, hello)...))
	}
}

// rejectDatagram handles a sealed datagram that no key opens. Its sender may have a session with an earlier process of this node.
// Anyone can send one, so a session that the peer still answers on is kept.
func (layer *Layer) rejectDatagram(now fabric.Instant, from fabric.Endpoint) {
	layer.status.Unauthentic++
	sender := layer.findPeer(from)
	switch {
	case layer.settings.Mode == config.SealingOff || len(layer.handshaking) >= maxHandshakeCount:
	case sender == nil:
		layer.sendHello(now, layer.addPeer(from), layer.secretIDs)
	case now.Sub(sender.heardAt) < minSilence:
	case sender.getSendingSession() == nil || sender.firstProbeAt > sender.heardAt && now.Sub(sender.firstProbeAt) >= probeTimeout:
		layer.sendHello(now, sender, layer.secretIDs)
	case now.Sub(sender.lastProbeAt) >= urgentHelloInterval:
		if sender.lastProbeAt = now; sender.firstProbeAt <= sender.heardAt {
			sender.firstProbeAt = now
		}
		layer.sendProbe(sender)
	}
}

// sendProbe sends an empty datagram, which confirms the sending session to target. That answers with one on the liveness channel.
func (layer *Layer) sendProbe(target *peer) { layer.sealDatagram(node.DataChannel, target, nil) }

// isOutdated reports whether hello precedes one that has just been answered. The initiator may be about to use the session of that.
// Later any hello counts, because the initiator's clock may have stepped back.
func (initiator *peer) isOutdated(now fabric.Instant, hello []byte) bool {
	return slices.ContainsFunc(initiator.Sessions[:], func(answered *session) bool {
		return answered != nil && len(answered.Reply) == handshakeSize && now.Sub(answered.answeredAt) < handshakeTimeout &&
			bytes.Compare(hello[initiatorOffset:responderOffset], answered.Reply[initiatorOffset:responderOffset]) < 0
	})
}

func (layer *Layer) receiveHandshake(now fabric.Instant, from fabric.Endpoint, message []byte) {
	if len(message) != handshakeSize || message[1] >= sessionCount {
		layer.status.Unauthentic++
		return
	}
	id := config.SecretID(binary.BigEndian.Uint16(message[2:]))
	secret, isKnown := layer.getPairSecret(id, from)
	switch {
	case !isKnown:
		// This is normal while the mode or the secret of a fabric changes.
	case !hmac.Equal(message[tagOffset:], computeTag(&secret, from, layer.self, message)):
		layer.status.Unauthentic++
	case message[0] == typeHello:
		layer.answerHello(from, &secret, &session{SecretID: id, RemoteIndex: message[1], answeredAt: now}, message)
	default:
		layer.acceptReply(now, from, &secret, &session{SecretID: id, RemoteIndex: message[1]}, message)
	}
}

// answerHello installs created, which this node uses only once the initiator has. So a replayed hello changes no working key.
func (layer *Layer) answerHello(from fabric.Endpoint, secret *Secret, created *session, hello []byte) {
	initiator := layer.findOrAddPeer(from)
	for _, earlier := range initiator.Sessions {
		if earlier != nil && len(earlier.Reply) == handshakeSize && bytes.Equal(earlier.Reply[initiatorOffset:responderOffset], hello[initiatorOffset:responderOffset]) {
			layer.sendHandshake(from, earlier.Reply)
			return
		}
	}
	if initiator.isOutdated(created.answeredAt, hello) {
		layer.status.Replayed++
		return
	}
	index, reply := initiator.LatestIndexes[1]^1, slices.Clone(hello)
	reply[0], reply[1] = typeReply, index
	_, _ = rand.Read(reply[responderOffset:tagOffset]) // It never fails.
	copy(reply[tagOffset:], computeTag(secret, layer.self, from, reply))
	created.OpenKey, created.SealKey = deriveKeys(secret, from, layer.self, reply)
	created.createCiphers()
	created.Reply, initiator.Sessions[index] = reply, created
	layer.sendHandshake(from, reply)
}

// acceptReply installs created if reply answers the pending hello.
func (layer *Layer) acceptReply(now fabric.Instant, from fabric.Endpoint, secret *Secret, created *session, reply []byte) {
	responder := layer.findPeer(from)
	if responder == nil || responder.pending == nil || !bytes.Equal(reply[initiatorOffset:responderOffset], responder.pending.value[:]) {
		return
	}
	index := responder.LatestIndexes[0] ^ 1
	created.SealKey, created.OpenKey = deriveKeys(secret, layer.self, from, reply)
	created.createCiphers()
	responder.Sessions[index] = created
	layer.confirmSession(now, responder, index)
	responder.pending, responder.repliedAt = nil, now
	delete(layer.handshaking, from)
	if created.Counters == [2]uint32{} {
		layer.sendProbe(responder)
	}
}
