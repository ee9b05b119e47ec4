// Package mtls puts mutual TLS between a node.Machine and its node.Network. It runs entirely on the
// caller's event loop, with no timer and no wake-up of its own (journal/tls.md).
//
// The machine learns of a connection when TCP connects. So its own source filter applies before any
// cryptography, and its own timeout and connection limit bound the handshake.
package mtls

import (
	"crypto/tls"
	"errors"
	"iter"
	"log/slog"
	"net"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/pki"
)

const (
	handshakeRecordType = 22
	maxRecordSize       = 16 << 10
	maxEarlyInput       = 2 * maxRecordSize
	maxRetainedOutput   = 4 << 10
	// warningInterval bounds the log of a peer that keeps failing.
	warningInterval = time.Second
)

// Layer is the node.Network and node.Authenticator of a machine, and the node.Machine of the
// network below. Datagrams pass through unchanged.
type Layer struct {
	node.Network
	node.Machine
	// RefreshConfig, if set, precedes each handshake. It must not block, and calls onDone later on the event
	// loop, once getConfig returns the present settings.
	RefreshConfig func(onDone func(now fabric.Instant))

	getConfig     func() *tls.Config
	logger        *slog.Logger
	streams       map[node.ConnectionID]*stream
	dirty         []*stream
	plaintext     []byte
	counters      api.TLSCounters
	nextWarningAt fabric.Instant
	// queuedCount is the number of calls of RefreshConfig that have not ended.
	queuedCount int
}

// New returns a layer on network. The caller sets Machine before the first input. Each handshake
// calls getConfig, which must not block.
func New(getConfig func() *tls.Config, network node.Network, logger *slog.Logger) *Layer {
	return &Layer{
		Network: network, getConfig: getConfig, logger: logger,
		streams: map[node.ConnectionID]*stream{}, plaintext: make([]byte, maxRecordSize),
	}
}

// GetCounters returns the current totals.
func (layer *Layer) GetCounters() api.TLSCounters { return layer.counters }

// GetIdentity implements node.Authenticator.
func (layer *Layer) GetIdentity(id node.ConnectionID) (node.Identity, bool) {
	if connection := layer.streams[id]; connection != nil && connection.state == stateSecure {
		return connection.identity, true
	}
	return node.Identity{}, false
}

// HasQueuedHandshake implements node.Authenticator.
func (layer *Layer) HasQueuedHandshake() bool { return layer.queuedCount > 0 }

func (layer *Layer) addStream(id node.ConnectionID, remote fabric.Endpoint, state streamState) {
	layer.streams[id] = &stream{network: layer.Network, id: id, remote: net.TCPAddrFromAddrPort(remote.AddrPort()), state: state}
}

func (layer *Layer) removeStream(connection *stream) {
	delete(layer.streams, connection.id)
	if connection.state = stateClosed; connection.stopHandshake != nil {
		connection.stopHandshake()
	}
}

// Dial implements node.Network. A dialed connection always uses TLS.
func (layer *Layer) Dial(to fabric.Endpoint) node.ConnectionID {
	id := layer.Network.Dial(to)
	layer.addStream(id, to, stateDialing)
	return id
}

// Write implements node.Network. The short writes of one Advance share a record.
func (layer *Layer) Write(id node.ConnectionID, data []byte) {
	switch connection := layer.streams[id]; {
	case connection == nil:
	case connection.state == statePlain:
		layer.Network.Write(id, data)
	case connection.state == stateSecure && len(data) > maxRetainedOutput/2:
		connection.flushOutput()
		connection.encrypt(data)
	default:
		if len(connection.output)+len(data) > maxRetainedOutput/2 {
			connection.flushOutput()
		}
		if connection.output = append(connection.output, data...); !connection.isDirty {
			connection.isDirty, layer.dirty = true, append(layer.dirty, connection)
		}
	}
}

// WriteShared implements node.Network. Ciphertext cannot be shared.
func (layer *Layer) WriteShared(id node.ConnectionID, data []byte) {
	if connection := layer.streams[id]; connection != nil && connection.state == statePlain {
		layer.Network.WriteShared(id, data)
		return
	}
	layer.Write(id, data)
}

// GetBacklog implements node.Network. It flushes first, because only the network below can call
// Advance when a backlog has drained.
func (layer *Layer) GetBacklog(id node.ConnectionID) int {
	connection := layer.streams[id]
	if connection == nil {
		return 0
	}
	connection.flushOutput()
	return len(connection.output) + layer.Network.GetBacklog(id)
}

// IsAcknowledged implements node.Network.
func (layer *Layer) IsAcknowledged(id node.ConnectionID) bool {
	return layer.GetBacklog(id) == 0 && layer.Network.IsAcknowledged(id)
}

// Close implements node.Network. It sends no close_notify: BGP messages delimit themselves, and the
// end of a session means the same however it comes about.
func (layer *Layer) Close(id node.ConnectionID) {
	if connection := layer.streams[id]; connection != nil {
		connection.flushOutput()
		layer.removeStream(connection)
		layer.Network.Close(id)
	}
}

// HandleConnect implements node.Machine.
func (layer *Layer) HandleConnect(now fabric.Instant, id node.ConnectionID, remote fabric.Endpoint) {
	if connection := layer.streams[id]; connection == nil {
		layer.addStream(id, remote, stateUndecided)
	} else {
		layer.startHandshake(now, connection, tls.Client)
	}
	layer.Machine.HandleConnect(now, id, remote)
}

// startHandshake runs the handshake of newSession once the settings are current.
func (layer *Layer) startHandshake(now fabric.Instant, connection *stream, newSession func(net.Conn, *tls.Config) *tls.Conn) {
	layer.queuedCount++
	start := func(now fabric.Instant) {
		layer.queuedCount--
		if connection.state != stateRefreshing {
			return
		}
		connection.prepareHandshake(newSession(connection, layer.getConfig()))
		// A failure to send the ClientHello is reported at the first input, or ends in the machine's timeout.
		connection.resumeHandshake()
		input := connection.earlyInput
		connection.earlyInput = nil
		layer.HandleStream(now, connection.id, input)
	}
	if connection.state = stateRefreshing; layer.RefreshConfig == nil {
		start(now)
	} else {
		layer.RefreshConfig(start)
	}
}

func (connection *stream) prepareHandshake(session *tls.Conn) {
	connection.state, connection.session = stateHandshake, session
	connection.resumeHandshake, connection.stopHandshake = iter.Pull(func(yield func(struct{}) bool) {
		connection.awaitInput = yield
		connection.handshakeErr = session.Handshake()
	})
}

// HandleStream implements node.Machine.
func (layer *Layer) HandleStream(now fabric.Instant, id node.ConnectionID, data []byte) {
	connection := layer.streams[id]
	if connection == nil || len(data) == 0 {
		return
	}
	if connection.state == stateUndecided {
		if data[0] == handshakeRecordType {
			layer.startHandshake(now, connection, tls.Server)
		} else {
			connection.state = statePlain
			layer.Network.Write(id, connection.output)
			connection.output = nil
		}
	}
	if connection.state == statePlain {
		layer.Machine.HandleStream(now, id, data)
		return
	}
	if connection.state == stateRefreshing {
		if connection.earlyInput = append(connection.earlyInput, data...); len(connection.earlyInput) > maxEarlyInput {
			layer.failStream(now, connection, errors.New("the first flight of the handshake is too long"))
		}
		return
	}
	connection.input = data
	err := layer.continueHandshake(connection)
	for err == nil && connection.state == stateSecure {
		var count int
		if count, err = connection.session.Read(layer.plaintext); count > 0 {
			layer.Machine.HandleStream(now, id, layer.plaintext[:count])
		}
	}
	if connection.input = nil; err != nil && !errors.Is(err, noInputError{}) && connection.state != stateClosed {
		layer.failStream(now, connection, err)
	}
}

func (layer *Layer) continueHandshake(connection *stream) (err error) {
	if connection.state != stateHandshake {
		return nil
	}
	if _, isWaiting := connection.resumeHandshake(); isWaiting {
		return nil
	}
	connection.resumeHandshake, connection.stopHandshake, connection.awaitInput = nil, nil, nil
	if connection.handshakeErr != nil {
		return connection.handshakeErr
	}
	if connection.identity, err = pki.ParseIdentity(connection.session.ConnectionState().PeerCertificates[0]); err != nil {
		return err
	}
	connection.state = stateSecure
	layer.counters.Handshakes++
	connection.flushOutput()
	return nil
}

func (layer *Layer) failStream(now fabric.Instant, connection *stream, cause error) {
	if layer.counters.Failures++; now >= layer.nextWarningAt {
		layer.nextWarningAt = now.Add(warningInterval)
		layer.logger.Warn("TLS failed", "remote", connection.remote, "cause", cause)
	}
	layer.removeStream(connection)
	layer.Network.Close(connection.id)
	layer.Machine.HandleDisconnect(now, connection.id)
}

// HandleDisconnect implements node.Machine.
func (layer *Layer) HandleDisconnect(now fabric.Instant, id node.ConnectionID) {
	if connection := layer.streams[id]; connection != nil {
		layer.removeStream(connection)
		layer.Machine.HandleDisconnect(now, id)
	}
}

// Advance implements node.Machine.
func (layer *Layer) Advance(now fabric.Instant) fabric.Instant {
	deadline := layer.Machine.Advance(now)
	for _, connection := range layer.dirty {
		connection.isDirty = false
		connection.flushOutput()
	}
	clear(layer.dirty)
	layer.dirty = layer.dirty[:0]
	return deadline
}

// Release ends the handshakes in progress, after the network below has stopped.
func (layer *Layer) Release() {
	for _, connection := range layer.streams {
		layer.removeStream(connection)
	}
}
