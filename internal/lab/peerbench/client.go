package peerbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

const (
	readBufferLength = 256 << 10
	retryInterval    = 20 * time.Millisecond
	handshakeTimeout = 10 * time.Second
	restartSeconds   = 600
)

// client is a plain iBGP speaker with graceful restart, 4,096-byte messages and no hold timer.
type client struct {
	reflector   netip.AddrPort
	holdSeconds uint16
	// initialTable is what the client advertises in each session.
	initialTable []byte
	// output has room for every message of a run, so the schedule never waits for the reflector.
	output chan []byte
	// disconnect ends the current session and waits for its goroutines.
	disconnect func()
	// failRun reports an error of a background goroutine.
	failRun context.CancelCauseFunc

	mutex sync.Mutex
	receiver
}

func getSourceAddress(index int) netip.Addr { return fabric.IPv4(firstSourceIP + index).Addr() }

// connect retries until a session is established, because a reflector may be starting or may
// refuse a client for a while after its previous session.
func (speaker *client) connect(ctx context.Context, isRestart bool) error {
	var dialer net.Dialer
	for {
		connection, err := dialer.DialTCP(ctx, "tcp4", netip.AddrPortFrom(getSourceAddress(speaker.self), 0), speaker.reflector)
		if err == nil {
			input := &messageReader{connection: connection, buffer: make([]byte, readBufferLength)}
			if err = speaker.exchangeOpen(input, isRestart); err == nil {
				speaker.startSession(ctx, input)
				return nil
			}
			connection.Close()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("connect client %d to %s: %w", speaker.self, speaker.reflector, errors.Join(context.Cause(ctx), err))
		case <-time.After(retryInterval):
		}
	}
}

func (speaker *client) exchangeOpen(input *messageReader, isRestart bool) error {
	open := bgp.Open{ASN: asn, HoldSeconds: speaker.holdSeconds, RouterID: uint32(firstRouterID + speaker.self), Capabilities: bgp.Capabilities{
		Families: []bgp.Family{bgp.FamilyEVPN}, HasFourOctetAS: true, HasRouteRefresh: true,
		GracefulRestart: &bgp.GracefulRestart{
			IsRestarted: isRestart, RestartSeconds: restartSeconds,
			Families: []bgp.RestartFamily{{Family: bgp.FamilyEVPN, IsForwardingKept: true}},
		},
	}}
	if err := input.connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	for index, message := range [...][]byte{open.AppendTo(nil), bgp.AppendKeepalive(nil)} {
		if _, err := input.connection.Write(message); err != nil {
			return err
		}
		messageType, _, err := input.readMessage()
		if err != nil {
			return err
		}
		if expected := [...]bgp.MessageType{bgp.TypeOpen, bgp.TypeKeepalive}[index]; messageType != expected {
			return fmt.Errorf("received message type %d, expected %d", messageType, expected)
		}
	}
	return input.connection.SetDeadline(time.Time{})
}

func (speaker *client) startSession(parent context.Context, input *messageReader) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	var goroutines sync.WaitGroup
	for _, runLoop := range []func() error{
		func() error { return speaker.runReader(input) },
		func() error { return speaker.runWriter(ctx, input.connection) },
	} {
		goroutines.Go(func() {
			if err := runLoop(); ctx.Err() == nil {
				speaker.failRun(fmt.Errorf("client %d: %w", speaker.self, err))
			}
		})
	}
	speaker.disconnect = func() {
		cancel()
		input.connection.Close()
		goroutines.Wait()
	}
}

func (speaker *client) runWriter(ctx context.Context, connection net.Conn) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case data := <-speaker.output:
			if _, err := connection.Write(data); err != nil {
				return err
			}
		}
	}
}

func (speaker *client) runReader(input *messageReader) error {
	for {
		if err := speaker.applyBuffered(input); err != nil {
			return err
		}
		if err := input.fillBuffer(); err != nil {
			return err
		}
	}
}

func (speaker *client) applyBuffered(input *messageReader) error {
	speaker.mutex.Lock()
	defer speaker.mutex.Unlock()
	now := time.Now()
	for {
		messageType, body, err := input.splitMessage()
		if err == nil && messageType == bgp.TypeUpdate {
			err = speaker.applyUpdate(now, body)
		}
		if err != nil || messageType == 0 {
			return err
		}
	}
}

// restart drops the connection without a NOTIFICATION, keeps the table as stale and reconnects.
func (speaker *client) restart(ctx context.Context) error {
	speaker.disconnect()
	speaker.mutex.Lock()
	speaker.stale = speaker.held.clone()
	speaker.mutex.Unlock()
	if err := speaker.connect(ctx, true); err != nil {
		return err
	}
	speaker.output <- speaker.initialTable
	return nil
}

// messageReader splits a connection into messages without copying them.
type messageReader struct {
	connection     *net.TCPConn
	buffer, unread []byte
}

// splitMessage returns type zero if no whole message is buffered.
func (input *messageReader) splitMessage() (bgp.MessageType, []byte, error) {
	if len(input.unread) < bgp.HeaderLength {
		return 0, nil, nil
	}
	messageType, length, err := bgp.ParseHeader(input.unread, bgp.MaxLength)
	if err != nil || length > len(input.unread) {
		return 0, nil, err
	}
	body := input.unread[bgp.HeaderLength:length]
	if input.unread = input.unread[length:]; messageType == bgp.TypeNotification {
		return 0, nil, fmt.Errorf("reflector sent NOTIFICATION: %w", bgp.ParseNotification(body))
	}
	return messageType, body, nil
}

func (input *messageReader) readMessage() (bgp.MessageType, []byte, error) {
	for {
		if messageType, body, err := input.splitMessage(); messageType != 0 || err != nil {
			return messageType, body, err
		}
		if err := input.fillBuffer(); err != nil {
			return 0, nil, err
		}
	}
}

// fillBuffer first acknowledges what was read. Otherwise a reflector that uses Nagle's algorithm
// would be measured at the 40 ms of a delayed acknowledgement.
func (input *messageReader) fillBuffer() error {
	socket, err := input.connection.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = socket.Control(func(fd uintptr) { optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
	if err = errors.Join(err, optionErr); err != nil {
		return err
	}
	keptCount := copy(input.buffer, input.unread)
	readCount, err := input.connection.Read(input.buffer[keptCount:])
	input.unread = input.buffer[:keptCount+readCount]
	return err
}
