package feeds

import (
	"errors"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

// HandleConnect is that of node.Machine.
func (s *Set) HandleConnect(now fabric.Instant, connection node.ConnectionID) {
	for _, f := range s.list {
		if f.dialer.Finish(now, connection) {
			s.openFeed(now, f, connection)
			return
		}
	}
	s.Network.Close(connection)
}

// HandleStream is that of node.Machine.
func (s *Set) HandleStream(now fabric.Instant, connection node.ConnectionID, data []byte) {
	for _, f := range s.list {
		if f.connection != nil && f.connection.Connection == connection {
			s.receiveStream(now, f, data)
		}
	}
}

// HandleDisconnect is that of node.Machine.
func (s *Set) HandleDisconnect(now fabric.Instant, connection node.ConnectionID) {
	for _, f := range s.list {
		if f.dialer.Finish(now, connection) {
			f.dialer.RecordOutcome(true)
		} else if f.connection != nil && f.connection.Connection == connection {
			s.closeFeed(now, f, errConnectionLost)
		}
	}
}

var errConnectionLost = errors.New("connection lost")

// ReceiveContact handles a reflector's contact probe, or its answer to one.
func (s *Set) ReceiveContact(from fabric.Endpoint, payload []byte) {
	if f := s.find(from); f != nil {
		f.contact.Receive(s.Network, from, payload, f.dialer.IsRefused())
	} else {
		s.Drops[node.DropUnknownSource]++
	}
}

// ReceiveBFD handles a control packet, and reports whether it is from a reflector.
func (s *Set) ReceiveBFD(now fabric.Instant, from fabric.Endpoint, control *bfd.Packet, datagram []byte) (isHandled bool) {
	f := s.find(from)
	if f != nil && f.connection != nil && f.connection.IsStarted() {
		s.updateOnline(now)
		f.connection.ReceiveBFD(now, control, datagram)
		s.updateSuspension(now, f)
	}
	return f != nil
}

// ReceiveEchoReply handles an echo reply, and reports whether it is from a reflector.
func (s *Set) ReceiveEchoReply(now fabric.Instant, from fabric.Endpoint, token uint64) (isHandled bool) {
	f := s.find(from)
	if f != nil {
		f.dialer.ReceiveEchoReply(now, token)
	}
	return f != nil
}

func (s *Set) find(address fabric.Endpoint) *feed {
	for _, f := range s.list {
		if f.Address == address {
			return f
		}
	}
	return nil
}
