package history

import (
	"encoding/binary"
	"math/bits"

	"bilvane.example/evpn/api/fabric"
)

// A log is a header followed by records:
//
//	kind (1 byte) | mask of the fields that changed (uvarint) | difference of each (varint)
//
// The time is relative to the previous record, and each other field to the previous record of the
// same kind. The kind is stored last and is never zero, so a killed writer leaves complete records,
// at most one body without a kind, and zeros.
const (
	formatMagic   = "EVPNHIST"
	formatVersion = 3
	headerSize    = 32
	maxRecordSize = 1 + binary.MaxVarintLen16 + fieldCount*binary.MaxVarintLen64
)

// The fields in order of their bits. A table change has a mask of one byte.
const (
	fieldTime = iota
	fieldMAC
	fieldVNI
	fieldRack
	fieldFlag
	fieldNode
	fieldPacketIndex
	fieldFlow
	fieldSourceRack
	fieldDigestCount
	fieldChecksum
	fieldRouteID
	fieldCount
)

// deltaCoder holds the state that the writer and the reader of a log share.
type deltaCoder struct {
	time     fabric.Instant
	previous [kindCount][fieldCount]uint64
}

// encodeBody writes all of record but its kind to output, and returns the number of bytes.
func (coder *deltaCoder) encodeBody(output []byte, record *Record) int {
	current := [fieldCount]uint64{
		fieldTime: uint64(record.Time), fieldMAC: uint64(record.Key.MAC), fieldVNI: uint64(record.Key.VNI),
		fieldRack: uint64(record.Rack), fieldFlag: uint64(record.Flag), fieldNode: uint64(record.Node),
		fieldPacketIndex: uint64(record.Packet.Index), fieldFlow: uint64(record.Packet.Flow), fieldSourceRack: uint64(record.SourceRack),
		fieldDigestCount: uint64(record.Digest.Count), fieldChecksum: record.Digest.Checksum, fieldRouteID: uint64(record.RouteID),
	}
	previous, mask := &coder.previous[record.Kind], uint64(0)
	previous[fieldTime] = uint64(coder.time)
	for field := range current {
		if current[field] != previous[field] {
			mask |= 1 << field
		}
	}
	size := binary.PutUvarint(output, mask)
	for ; mask != 0; mask &= mask - 1 {
		field := bits.TrailingZeros64(mask)
		size += binary.PutVarint(output[size:], int64(current[field]-previous[field]))
	}
	*previous, coder.time = current, record.Time
	return size
}

// encodeLocation is encodeBody for a KindAddress or a KindLoad, in a third of the time. A node that loads a table writes one per address.
func (coder *deltaCoder) encodeLocation(output []byte, kind Kind, now fabric.Instant, key fabric.Key, rack fabric.RackID) int {
	previous, size := &coder.previous[kind], 1
	previous[fieldTime], coder.time, output[0] = uint64(coder.time), now, 0
	for field, value := range [...]uint64{fieldTime: uint64(now), fieldMAC: uint64(key.MAC), fieldVNI: uint64(key.VNI), fieldRack: uint64(rack)} {
		if value != previous[field] {
			size += binary.PutVarint(output[size:], int64(value-previous[field]))
			previous[field], output[0] = value, output[0]|1<<field
		}
	}
	return size
}

// decodeBody is the inverse of encodeBody, for a record whose Kind is set. It returns 0 if input is
// malformed, or if the time decreases.
func (coder *deltaCoder) decodeBody(input []byte, record *Record) int {
	mask, size := binary.Uvarint(input)
	if size <= 0 || mask >= 1<<fieldCount {
		return 0
	}
	current := &coder.previous[record.Kind]
	current[fieldTime] = uint64(coder.time)
	for ; mask != 0; mask &= mask - 1 {
		difference, length := binary.Varint(input[size:])
		if length <= 0 {
			return 0
		}
		current[bits.TrailingZeros64(mask)] += uint64(difference)
		size += length
	}
	if record.Time = fabric.Instant(current[fieldTime]); record.Time < coder.time {
		return 0
	}
	coder.time = record.Time
	record.Key = fabric.Key{VNI: fabric.VNI(current[fieldVNI]), MAC: fabric.MAC(current[fieldMAC])}
	record.Rack, record.SourceRack = fabric.RackID(current[fieldRack]), fabric.RackID(current[fieldSourceRack])
	record.Flag, record.Node, record.RouteID = uint8(current[fieldFlag]), fabric.RouterID(current[fieldNode]), RouteID(current[fieldRouteID])
	record.Packet = PacketID{Flow: uint32(current[fieldFlow]), Index: uint32(current[fieldPacketIndex])}
	record.Digest = Digest{Count: uint32(current[fieldDigestCount]), Checksum: current[fieldChecksum]}
	return size
}
