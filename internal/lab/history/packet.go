package history

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

// The payload of a test packet is the last PayloadSize bytes of its frame, so that a Recorder
// parses no headers. Switches modify it, so no checksum may cover it.
const (
	// PayloadSize is above Ethernet's minimum payload, so a frame is never padded after it.
	PayloadSize = 64

	payloadMagic     = 0xe7_91_ab_5d
	pathLengthOffset = 27
	pathOffset       = 28
	maxPathLength    = (PayloadSize - pathOffset) / 4
)

// PacketID identifies a test packet among all those of a run.
type PacketID struct {
	Flow  uint32
	Index uint32
}

// Packet is the content of a test packet.
type Packet struct {
	ID PacketID
	// IsProbe marks a flow that sends one packet every few milliseconds from its first packet to its
	// last, to one Destination. The checker measures delivery gaps in such flows.
	IsProbe    bool
	SourceRack fabric.RackID
	// IsRouted marks a packet that its sender has addressed to the gateway, for a VM in another tenant segment.
	IsRouted bool
	// VNI is the destination's tenant segment if that is in the sender's network, and else the sender's.
	VNI fabric.VNI
	// Destination is a VM's MAC, or fabric.BroadcastMAC.
	Destination fabric.MAC
}

// AppendPayload appends PayloadSize bytes to frame. Nothing may follow them.
func (packet *Packet) AppendPayload(frame []byte) []byte {
	frame = binary.BigEndian.AppendUint32(frame, payloadMagic)
	frame = binary.BigEndian.AppendUint32(frame, packet.ID.Flow)
	frame = binary.BigEndian.AppendUint32(frame, packet.ID.Index)
	frame = binary.BigEndian.AppendUint32(frame, uint32(packet.SourceRack))
	frame = binary.BigEndian.AppendUint32(frame, uint32(packet.VNI))
	frame = packet.Destination.AppendTo(frame)
	frame = append(frame, packet.getFlags())
	return append(frame, make([]byte, PayloadSize-pathLengthOffset)...)
}

func (packet *Packet) getFlags() uint8 {
	return FlagProbe*encodeBool(packet.IsProbe) | FlagRouted*encodeBool(packet.IsRouted)
}

// ParsePacket returns the test packet that frame ends with, or false if there is none.
func ParsePacket(frame []byte) (Packet, bool) {
	payload := findPayload(frame)
	if payload == nil {
		return Packet{}, false
	}
	return Packet{
		ID:          PacketID{binary.BigEndian.Uint32(payload[4:]), binary.BigEndian.Uint32(payload[8:])},
		SourceRack:  fabric.RackID(binary.BigEndian.Uint32(payload[12:])),
		VNI:         fabric.VNI(binary.BigEndian.Uint32(payload[16:])),
		Destination: fabric.DecodeMAC(payload[20:]),
		IsProbe:     payload[26]&FlagProbe != 0,
		IsRouted:    payload[26]&FlagRouted != 0,
	}, true
}

// ParsePath returns the switches that the test packet in frame has entered, in order.
func ParsePath(frame []byte) []fabric.RouterID {
	payload := findPayload(frame)
	if payload == nil {
		return nil
	}
	path := make([]fabric.RouterID, payload[pathLengthOffset])
	for index := range path {
		path[index] = fabric.RouterID(binary.BigEndian.Uint32(payload[pathOffset+4*index:]))
	}
	return path
}

func findPayload(frame []byte) []byte {
	if len(frame) < PayloadSize {
		return nil
	}
	payload := frame[len(frame)-PayloadSize:]
	if binary.BigEndian.Uint32(payload) != payloadMagic || payload[pathLengthOffset] > maxPathLength {
		return nil
	}
	return payload
}

// appendHop adds id to the path in payload. It returns false if the path already contains id, or
// is full: a longer path could hide a loop, and a legal one has at most three switches.
func appendHop(payload []byte, id fabric.RouterID) bool {
	length := int(payload[pathLengthOffset])
	for index := range length {
		if binary.BigEndian.Uint32(payload[pathOffset+4*index:]) == uint32(id) {
			return false
		}
	}
	if length == maxPathLength {
		return false
	}
	binary.BigEndian.PutUint32(payload[pathOffset+4*length:], uint32(id))
	payload[pathLengthOffset]++
	return true
}

func encodeBool(value bool) uint8 {
	if value {
		return 1
	}
	return 0
}
