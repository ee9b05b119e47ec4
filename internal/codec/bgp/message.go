// Package bgp encodes and parses standard BGP-4 messages for the EVPN and RT constraint families.
// Parsers return views into their input and encoders append to a caller's buffer, so the UPDATE
// paths allocate nothing. An error is a *Notification, which resets the session, or a
// WithdrawError, which is the treat-as-withdraw action of RFC 7606.
package bgp

import (
	"encoding/binary"
	"math"
)

// Message sizes, header included.
const (
	HeaderLength      = 19
	MaxLength         = 4096
	MaxExtendedLength = 65535
)

// MessageType is the last field of the header.
type MessageType uint8

// The standard message types.
const (
	TypeOpen MessageType = iota + 1
	TypeUpdate
	TypeNotification
	TypeKeepalive
	TypeRouteRefresh
)

// Family is an AFI in the upper 16 bits and a SAFI in the lower 8.
type Family uint32

// The supported families.
const (
	FamilyEVPN       Family = 25<<8 | 70
	FamilyConstraint Family = 1<<8 | 132
)

func decodeFamily(data []byte) Family { return Family(DecodeUint24(data)) }

// DecodeUint24 reads a 3-byte integer, such as a label field that holds a VNI.
func DecodeUint24(data []byte) uint32 {
	return uint32(data[2]) | uint32(data[1])<<8 | uint32(data[0])<<16
}

// AppendUint24 appends the lower 3 bytes of value.
func AppendUint24(buffer []byte, value uint32) []byte {
	return append(buffer, byte(value>>16), byte(value>>8), byte(value))
}

// ParseHeader validates the first HeaderLength bytes of data and returns the length of the whole
// message. The caller decides whether it knows the type.
func ParseHeader(data []byte, maxLength int) (MessageType, int, error) {
	if binary.BigEndian.Uint64(data)&binary.BigEndian.Uint64(data[8:]) != math.MaxUint64 {
		return 0, 0, NewNotification(ErrorNotSynchronized, "header marker is not all ones")
	}
	length, messageType := int(binary.BigEndian.Uint16(data[16:])), MessageType(data[18])
	minLength := HeaderLength
	switch messageType {
	case TypeOpen:
		minLength, maxLength = HeaderLength+openFixedLength, MaxLength
	case TypeUpdate, TypeRouteRefresh:
		minLength += 4
	case TypeNotification:
		minLength += 2
	case TypeKeepalive:
		maxLength = HeaderLength
	}
	if length < minLength || length > maxLength {
		return 0, 0, NewNotification(ErrorBadLength, "message of type %d has length %d, expected %d to %d",
			messageType, length, minLength, maxLength).WithData(data[16], data[17])
	}
	return messageType, length, nil
}

// BeginMessage appends a header whose length EndMessage fills in.
func BeginMessage(buffer []byte, messageType MessageType) []byte {
	const marker = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
	return append(append(buffer, marker...), 0, 0, byte(messageType))
}

// EndMessage sets the length of the message that occupies all of message.
func EndMessage(message []byte) { binary.BigEndian.PutUint16(message[16:], uint16(len(message))) }

// AppendMessage appends a header and body.
func AppendMessage(buffer []byte, messageType MessageType, body []byte) []byte {
	start := len(buffer)
	buffer = append(BeginMessage(buffer, messageType), body...)
	EndMessage(buffer[start:])
	return buffer
}

// AppendKeepalive appends a KEEPALIVE.
func AppendKeepalive(buffer []byte) []byte { return AppendMessage(buffer, TypeKeepalive, nil) }

// RouteRefresh is a ROUTE-REFRESH message (RFC 2918, RFC 7313).
type RouteRefresh struct {
	Family Family
	// Subtype is zero for a request.
	Subtype uint8
}

// ParseRouteRefresh parses a message body.
func ParseRouteRefresh(body []byte) (RouteRefresh, error) {
	if len(body) != 4 {
		return RouteRefresh{}, NewNotification(ErrorRefreshLength, "ROUTE-REFRESH body has length %d, expected 4", len(body)).
			WithData(AppendMessage(nil, TypeRouteRefresh, body)...)
	}
	return RouteRefresh{Family: Family(binary.BigEndian.Uint16(body))<<8 | Family(body[3]), Subtype: body[2]}, nil
}

// AppendTo appends the whole message.
func (refresh RouteRefresh) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(BeginMessage(buffer, TypeRouteRefresh), uint16(refresh.Family>>8))
	buffer = append(buffer, refresh.Subtype, byte(refresh.Family))
	EndMessage(buffer[start:])
	return buffer
}
