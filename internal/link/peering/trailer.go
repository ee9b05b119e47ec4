package peering

import (
	"encoding/binary"
	"math/bits"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/bfd"
)

const (
	trailerSize = 17
	// minHeavyLossCount missing datagrams among the last 32 are rare at a loss of 5%, and usual at 20%.
	minHeavyLossCount = 5
)

// streamOffset counts the bytes of one direction of a connection, modulo 2^32.
type streamOffset uint32

func (offset streamOffset) hasReached(target streamOffset) bool { return int32(offset-target) >= 0 }

// datagramNumber counts the BFD datagrams of one direction of a session, modulo 2^8.
type datagramNumber uint8

// trailer follows the BFD control packet in its datagram.
type trailer struct {
	// written is what the sender's transport has taken.
	written streamOffset
	number  datagramNumber
	lease   LeaseFields
}

func appendTrailer(packet []byte, value trailer) []byte {
	packet = append(binary.BigEndian.AppendUint32(packet, uint32(value.written)), byte(value.number))
	for _, word := range [...]uint32{uint32(value.lease.Stamp), uint32(value.lease.Echo), value.lease.Epoch} {
		packet = binary.BigEndian.AppendUint32(packet, word)
	}
	return packet
}

// decodeTrailer returns the trailer of a datagram that bfd.Decode accepted.
func decodeTrailer(datagram []byte) (value trailer, isPresent bool) {
	if len(datagram) != bfd.PacketSize+trailerSize {
		return trailer{}, false
	}
	fields := datagram[bfd.PacketSize:]
	readWord := func(offset int) uint32 { return binary.BigEndian.Uint32(fields[offset:]) }
	return trailer{streamOffset(readWord(0)), datagramNumber(fields[4]), LeaseFields{Stamp(readWord(5)), Stamp(readWord(9)), readWord(13)}}, true
}

// lossDetector tells a lossy path from a busy peer, which sends its datagrams late but skips no number.
// A single gap of any length is not loss: a partition causes one, and so does a full socket.
type lossDetector struct {
	last      datagramNumber
	lastStamp Stamp
	// lastAt is the arrival of the datagram last, or zero.
	lastAt, gapAt, lossyUntil fabric.Instant
	// missing has bit i set if the datagram last-i has not arrived.
	missing uint32
}

// recordDatagram returns how many later datagrams have overtaken this one.
func (d *lossDetector) recordDatagram(now fabric.Instant, sent trailer) (overtakenCount int) {
	// The numbers may have wrapped after a long silence, or behind a full socket, which only the stamp shows.
	step, isLater := int8(sent.number-d.last), int32(sent.lease.Stamp-d.lastStamp) > 0
	if d.lastAt != 0 && step <= 0 && !isLater && now.Sub(d.lastAt) < tuning.PathHoldDown {
		d.missing &^= 1 << -int(step)
		return -int(step)
	}
	if d.lastAt != 0 && step > 1 {
		if d.gapAt != 0 && now.Sub(d.gapAt) < tuning.PathHoldDown {
			d.lossyUntil = now.Add(tuning.PathHoldDown)
		}
		d.gapAt = now
	}
	if d.lastAt != 0 && step > 0 {
		d.missing = d.missing<<step | (1<<step - 2)
	}
	d.last, d.lastStamp, d.lastAt = sent.number, sent.lease.Stamp, now
	return 0
}

func (d *lossDetector) isHeavy() bool { return bits.OnesCount32(d.missing) >= minHeavyLossCount }

func (d *lossDetector) isLossy(now fabric.Instant) bool { return now < d.lossyUntil }
