package session

import (
	"errors"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/bgp/malformed"
	"bilvane.example/evpn/internal/codec/wire"
)

// Receive processes the next bytes of the connection. Whole messages are parsed in place. If the
// session is closed, also by handler, it ignores the remaining bytes and returns nil.
func (session *Session) Receive(now fabric.Instant, data []byte, handler Handler) error {
	session.counters.Bytes += uint64(len(data))
	for len(data) > 0 && session.state != Closed {
		var message []byte
		var err error
		if message, data, err = session.splitMessage(data); err != nil {
			return session.failMalformed(err)
		}
		if message == nil {
			break
		}
		session.counters.Messages++
		err = session.handleMessage(now, bgp.MessageType(message[bgp.HeaderLength-1]), message[bgp.HeaderLength:], handler)
		session.releasePartial()
		if err != nil {
			return err
		}
	}
	// Part of a message also proves that the peer is alive: a long one may take a while to arrive.
	if session.state == Established {
		session.holdDeadline = fabric.Never
		if session.holdTime != 0 {
			session.holdDeadline = now.Add(session.holdTime)
		}
	}
	return nil
}

// splitMessage returns the next whole message, or nil after it has buffered all of data.
func (session *Session) splitMessage(data []byte) (message, rest []byte, err error) {
	maxLength := bgp.MaxExtendedLength
	if session.state != Established {
		maxLength = bgp.MaxLength
	}
	if session.partial == nil {
		if len(data) >= bgp.HeaderLength {
			_, length, err := bgp.ParseHeader(data, maxLength)
			if err != nil {
				return nil, nil, err
			}
			if length <= len(data) {
				return data[:length], data[length:], nil
			}
		}
		session.partial, session.config.Buffers.spare = session.config.Buffers.spare, nil
	}
	if data = session.fillPartial(data, bgp.HeaderLength); len(session.partial) < bgp.HeaderLength {
		return nil, nil, nil
	}
	_, length, err := bgp.ParseHeader(session.partial, maxLength)
	if err != nil {
		return nil, nil, err
	}
	if data = session.fillPartial(data, length); len(session.partial) < length {
		return nil, nil, nil
	}
	return session.partial, data, nil
}

// fillPartial moves bytes from data until the reassembly buffer holds length bytes.
func (session *Session) fillPartial(data []byte, length int) (rest []byte) {
	missing := max(0, length-len(session.partial))
	count := min(missing, len(data))
	session.partial = append(slices.Grow(session.partial, missing), data[:count]...)
	return data[count:]
}

// releasePartial gives up the reassembly buffer, so that a node's idle sessions hold one in all.
func (session *Session) releasePartial() {
	if buffers := session.config.Buffers; cap(session.partial) > cap(buffers.spare) {
		buffers.spare = session.partial[:0]
	}
	session.partial = nil
}

func (session *Session) failMalformed(err error) error {
	session.counters.Malformed++
	return session.fail(err)
}

func (session *Session) handleMessage(now fabric.Instant, messageType bgp.MessageType, body []byte, handler Handler) error {
	isRouting := messageType == bgp.TypeUpdate || messageType == bgp.TypeRouteRefresh
	isFabric := session.peer.Capability != nil
	switch {
	case session.state == Established && isFabric && (isRouting || messageType == wire.TypeFabric):
		return session.handleFabricMessage(now, messageType, body, handler)
	case session.state == Established && (isRouting || messageType == bgp.TypeKeepalive && !isFabric):
		if standardHandler, isServed := handler.(StandardHandler); isServed {
			if err := standardHandler.HandleStandardMessage(now, messageType, body); err != nil {
				return session.failMalformed(err)
			}
		}
	case messageType == bgp.TypeNotification:
		session.Close(nil)
		return &PeerError{Notification: bgp.ParseNotification(body)}
	case session.state == OpenSent && messageType == bgp.TypeOpen:
		return session.handleOpen(now, body, handler)
	case session.state == OpenConfirm && messageType == bgp.TypeKeepalive:
		session.state = Established
		handler.HandleEstablished(now)
	case session.state == Established && messageType == bgp.TypeKeepalive:
	case messageType == 0 || messageType > bgp.TypeRouteRefresh:
		return session.failMalformed(bgp.NewNotification(bgp.ErrorBadType, "message type %d is unknown", messageType).WithData(byte(messageType)))
	default:
		// The subcodes of RFC 6608 follow the order of the states.
		code := bgp.ErrorUnexpectedMessage + 1 + bgp.ErrorCode(session.state)
		return session.failMalformed(bgp.NewNotification(code, "message of type %d arrived in state %s", messageType, session.state).WithData(byte(messageType)))
	}
	return nil
}

func (session *Session) handleFabricMessage(now fabric.Instant, messageType bgp.MessageType, body []byte, handler Handler) error {
	message, err := session.config.Buffers.decoder.Decode(messageType, body)
	switch {
	case message != nil:
		handler.HandleMessage(now, message)
	case err == nil:
		session.counters.Skipped++
	default:
		if _, isSkipped := errors.AsType[*wire.SkipError](err); !isSkipped {
			session.logMalformed(now, messageType, body, "session reset", err)
			return session.failMalformed(err)
		}
		session.logMalformed(now, messageType, body, "skip", err)
		session.counters.Malformed++
		session.lastSkipError = err
	}
	return nil
}

func (session *Session) logMalformed(now fabric.Instant, messageType bgp.MessageType, body []byte, action string, cause error) {
	if logger := session.config.Logger; logger != nil {
		session.malformedLog.WriteMessage(now, logger, malformed.Message{Peer: session.peer.RouterID, Type: messageType, Body: body, Action: action, Cause: cause})
	}
}
