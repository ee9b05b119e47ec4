package mtls

import (
	"crypto/tls"
	"net"
	"time"

	"bilvane.example/evpn/internal/core/node"
)

type streamState uint8

const (
	// stateDialing and stateUndecided precede the first byte. That of an accepted connection tells
	// TLS from the BGP of a standard speaker.
	stateDialing streamState = iota
	stateUndecided
	statePlain
	// stateRefreshing waits for Layer.RefreshConfig.
	stateRefreshing
	stateHandshake
	stateSecure
	stateClosed
)

// stream is one connection. It is also the net.Conn below its tls.Conn, and never blocks.
type stream struct {
	network  node.Network
	id       node.ConnectionID
	remote   net.Addr
	state    streamState
	session  *tls.Conn
	identity node.Identity
	// input is the unread part of the bytes being handled. output is plaintext that awaits a flush.
	input, output []byte
	isDirty       bool
	// earlyInput holds what has arrived in stateRefreshing.
	earlyInput []byte

	// crypto/tls cannot resume a handshake after a failed read, so the handshake is a coroutine that
	// yields for input. These functions are nil once it has ended.
	resumeHandshake func() (struct{}, bool)
	stopHandshake   func()
	awaitInput      func(struct{}) bool
	handshakeErr    error
}

// noInputError is temporary, so tls.Conn keeps a partial record and stays usable.
type noInputError struct{}

func (noInputError) Error() string   { return "no input is available" }
func (noInputError) Timeout() bool   { return true }
func (noInputError) Temporary() bool { return true }

func (connection *stream) Read(buffer []byte) (int, error) {
	for len(connection.input) == 0 {
		if connection.awaitInput == nil {
			return 0, noInputError{}
		}
		if !connection.awaitInput(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
	count := copy(buffer, connection.input)
	connection.input = connection.input[count:]
	return count, nil
}

func (connection *stream) Write(data []byte) (int, error) {
	connection.network.Write(connection.id, data)
	return len(data), nil
}

func (connection *stream) RemoteAddr() net.Addr  { return connection.remote }
func (*stream) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*stream) Close() error                     { return nil }
func (*stream) SetDeadline(time.Time) error      { return nil }
func (*stream) SetReadDeadline(time.Time) error  { return nil }
func (*stream) SetWriteDeadline(time.Time) error { return nil }

// flushOutput encrypts the queued plaintext, once the handshake is complete.
func (connection *stream) flushOutput() {
	if connection.state != stateSecure || len(connection.output) == 0 {
		return
	}
	connection.encrypt(connection.output)
	if connection.output = connection.output[:0]; cap(connection.output) > maxRetainedOutput {
		connection.output = nil
	}
}

func (connection *stream) encrypt(plaintext []byte) {
	// The transport cannot fail, so an error follows an alert, which the read path has reported.
	_, _ = connection.session.Write(plaintext)
}
