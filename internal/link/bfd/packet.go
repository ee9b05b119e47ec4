// Package bfd implements the control packet and the asynchronous-mode session of Bidirectional
// Forwarding Detection (RFC 5880). It performs no I/O, reads no clock and does not allocate.
//
// The owner demultiplexes packets: by source endpoint between routers, and by source endpoint and
// Discriminator.GetRack of My Discriminator on rack links.
package bfd

import (
	"encoding/binary"
	"errors"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// State is a session state, with its wire value.
type State uint8

// The session states.
const (
	AdminDown State = iota
	Down
	Init
	Up
)

func (state State) String() string { return [...]string{"admin_down", "down", "init", "up"}[state] }

// MarshalText implements encoding.TextMarshaler.
func (state State) MarshalText() ([]byte, error) { return []byte(state.String()), nil }

// Diagnostic is a 5-bit diagnostic code (RFC 5880 section 4.1).
type Diagnostic uint8

// The diagnostic codes in use. In state Up, a switch's code marks a rack link as standby, and tells
// what the switch reaches. From worst to best:
//
//	MisconnectivityDefect        anything, over an unmeasured link, or no switch, over a slow one
//	EchoFunctionFailed           no switch and no reflector
//	DetectionTimeExpired         a reflector and no switch
//	ForwardingPlaneReset         anything, but the link is slow
//	PathDown                     no reflector and under 2/3 of the switches
//	ReverseConcatenatedPathDown  a reflector and under 1/3 of the switches
//	ConcatenatedPathDown         no reflector and at least 2/3 of the switches
//	NeighborSignaledDown         a reflector and under half of the switches
//	AdministrativelyDown         more than that, but it is drained or the link has a long round trip
//
// From a rack, ConcatenatedPathDown means that it sends no frames on the link.
const (
	NoDiagnostic                Diagnostic = 0
	DetectionTimeExpired        Diagnostic = 1
	EchoFunctionFailed          Diagnostic = 2
	NeighborSignaledDown        Diagnostic = 3
	ForwardingPlaneReset        Diagnostic = 4
	PathDown                    Diagnostic = 5
	ConcatenatedPathDown        Diagnostic = 6
	AdministrativelyDown        Diagnostic = 7
	ReverseConcatenatedPathDown Diagnostic = 8
	// MisconnectivityDefect is from RFC 6428.
	MisconnectivityDefect Diagnostic = 9
)

// Discriminator identifies a session at one of its ends. It is never zero.
type Discriminator uint32

// MakeSwitchDiscriminator returns the discriminator of a switch's end of its link to rack. A new
// incarnation, other than the successor, tells the rack that the switch has restarted.
func MakeSwitchDiscriminator(rack fabric.RackID, incarnation uint8) Discriminator {
	return Discriminator(incarnation)<<24 | Discriminator(rack)
}

// GetSuccessor returns the discriminator that replaces a switch's when its link fails.
func (discriminator Discriminator) GetSuccessor() Discriminator { return discriminator + 1<<24 }

// MakeRackDiscriminator returns the discriminator of a rack's end of the link at linkIndex.
func MakeRackDiscriminator(rack fabric.RackID, linkIndex int) Discriminator {
	return Discriminator(linkIndex+1)<<24 | Discriminator(rack)
}

// GetRack returns the rack of a link's discriminator, from either end.
func (discriminator Discriminator) GetRack() fabric.RackID {
	return fabric.RackID(discriminator) & fabric.MaxRackID
}

// PacketSize is the length of a control packet without authentication.
const PacketSize = 24

const (
	version = 1

	flagPoll           = 0x20
	flagFinal          = 0x10
	flagAuthentication = 0x04
	flagDemand         = 0x02
	flagMultipoint     = 0x01

	diagnosticMask = 0x1f
)

// The reasons for which Decode discards a packet (RFC 5880 section 6.8.6).
var (
	ErrLength        = errors.New("bfd: length is below 24 bytes or exceeds the datagram")
	ErrVersion       = errors.New("bfd: version is not 1")
	ErrFlags         = errors.New("bfd: the Multipoint or Authentication Present bit is set")
	ErrMultiplier    = errors.New("bfd: Detect Mult is zero")
	ErrDiscriminator = errors.New("bfd: My Discriminator is zero, or Your Discriminator is zero in state Init or Up")
)

// Packet is a control packet. Intervals have microsecond resolution.
type Packet struct {
	State             State
	Diagnostic        Diagnostic
	IsPoll            bool
	IsFinal           bool
	IsDemand          bool
	DetectMultiplier  uint8
	MyDiscriminator   Discriminator
	YourDiscriminator Discriminator
	DesiredMinTX      time.Duration
	RequiredMinRX     time.Duration
}

// Append appends the wire form of packet to buffer. It advertises no Echo function.
func Append(buffer []byte, packet *Packet) []byte {
	flags := byte(packet.State) << 6
	if packet.IsPoll {
		flags |= flagPoll
	}
	if packet.IsFinal {
		flags |= flagFinal
	}
	if packet.IsDemand {
		flags |= flagDemand
	}
	buffer = append(buffer, version<<5|byte(packet.Diagnostic)&diagnosticMask, flags, packet.DetectMultiplier, PacketSize)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(packet.MyDiscriminator))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(packet.YourDiscriminator))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(packet.DesiredMinTX/time.Microsecond))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(packet.RequiredMinRX/time.Microsecond))
	return binary.BigEndian.AppendUint32(buffer, 0)
}

// Decode parses payload into packet, and applies every check that needs no session.
func Decode(payload []byte, packet *Packet) error {
	if len(payload) < PacketSize || payload[3] < PacketSize || int(payload[3]) > len(payload) {
		return ErrLength
	}
	flags := payload[1]
	*packet = Packet{
		State:             State(flags >> 6),
		Diagnostic:        Diagnostic(payload[0] & diagnosticMask),
		IsPoll:            flags&flagPoll != 0,
		IsFinal:           flags&flagFinal != 0,
		IsDemand:          flags&flagDemand != 0,
		DetectMultiplier:  payload[2],
		MyDiscriminator:   Discriminator(binary.BigEndian.Uint32(payload[4:])),
		YourDiscriminator: Discriminator(binary.BigEndian.Uint32(payload[8:])),
		DesiredMinTX:      time.Duration(binary.BigEndian.Uint32(payload[12:])) * time.Microsecond,
		RequiredMinRX:     time.Duration(binary.BigEndian.Uint32(payload[16:])) * time.Microsecond,
	}
	switch {
	case payload[0]>>5 != version:
		return ErrVersion
	case flags&(flagMultipoint|flagAuthentication) != 0:
		return ErrFlags
	case packet.DetectMultiplier == 0:
		return ErrMultiplier
	case packet.MyDiscriminator == 0, packet.YourDiscriminator == 0 && packet.State >= Init:
		return ErrDiscriminator
	}
	return nil
}
