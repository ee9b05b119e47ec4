package packet

import (
	"encoding/binary"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

// A frame for a VM that is about to migrate may arrive after its port has stopped. So the first node on its path
// that knows of the migration retains a copy, and a KindNack sends that copy to the VM's next rack. Only the
// negative acknowledgement travels backwards, so no frame visits a switch or a rack twice (journal/migration.md).

const (
	// MigrationInterval is the time between a rack's KindMigration datagrams for one VM.
	MigrationInterval = 500 * time.Millisecond
	// MaxDowntime is how long after the stop of its port a VM's frames are sent to its next rack, and wait there.
	MaxDowntime = 5 * time.Second

	// copyIDSize is switch(4) rack(4) number(8), and migrationKeySize VNI(4) MAC(6) and 2 bytes of padding.
	copyIDSize, migrationKeySize, excludedRackSize = 16, 12, 4
	// maxCopyCount and maxCopyAge bound a CopyBuffer. A copy is needed for one round trip to the old rack.
	maxCopyCount = 4096
	maxCopyAge   = time.Second
)

// CopyID names a retained copy of a frame. The zero value names none, and is not encoded.
type CopyID struct {
	// Switch has the copy, unless Rack has it. The frame has then left Rack on its link to Switch.
	Switch fabric.RouterID
	Rack   fabric.RackID
	Number uint64
}

func (kind Kind) mayHaveCopyID() bool { return kind == KindLinkFrame || kind == KindUnicast }

func (packet *Packet) hasCopyID() bool {
	return packet.CopyID.Switch != 0 && packet.Kind.mayHaveCopyID()
}

func (packet *Packet) hasExcludedRack() bool {
	return packet.ExcludedRack != fabric.NoRack && packet.Kind == KindUnicast
}

func appendCopyID(buffer []byte, id *CopyID) []byte {
	return binary.BigEndian.AppendUint64(appendUint32(appendUint32(buffer, id.Switch), id.Rack), id.Number)
}

func decodeCopyID(fields []byte, id *CopyID) (isValid bool) {
	*id = CopyID{fabric.RouterID(binary.BigEndian.Uint32(fields)), fabric.RackID(binary.BigEndian.Uint32(fields[4:])), binary.BigEndian.Uint64(fields[8:])}
	return id.Switch != 0 && id.Rack <= fabric.MaxRackID
}

func appendMigration(buffer []byte, packet *Packet) []byte {
	buffer = appendUint32(appendUint32(appendUint32(buffer, packet.Rack), packet.Target), packet.Key.VNI)
	return binary.BigEndian.AppendUint16(packet.Key.MAC.AppendTo(buffer), 0)
}

func decodeMigration(fields []byte, packet *Packet) (isValid bool) {
	packet.Key = fabric.Key{VNI: fabric.VNI(binary.BigEndian.Uint32(fields[8:])), MAC: fabric.DecodeMAC(fields[12:])}
	return decodeRack(fields, &packet.Rack) && decodeRack(fields[4:], &packet.Target) && IsValidKey(packet.Key)
}

func appendNack(buffer []byte, packet *Packet) []byte {
	buffer = appendUint32(appendUint32(appendUint32(buffer, packet.Sender), packet.Rack), packet.Target)
	return appendCopyID(appendUint32(buffer, packet.ExcludedRack), &packet.CopyID)
}

func decodeNack(fields []byte, packet *Packet) (isValid bool) {
	packet.Sender = fabric.RouterID(binary.BigEndian.Uint32(fields))
	isOnLink := decodeRack(fields[4:], &packet.Rack)
	return (isOnLink || packet.Rack == fabric.NoRack && packet.Sender != 0) && decodeRack(fields[8:], &packet.Target) &&
		decodeRack(fields[12:], &packet.ExcludedRack) && decodeCopyID(fields[16:], &packet.CopyID)
}

// CopyBuffer holds a node's most recent copies, and releases each at most once.
type CopyBuffer struct {
	// copies is in the order of retention. The first has firstNumber.
	copies      []retainedCopy
	firstNumber uint64
}

type retainedCopy struct {
	// packet is nil after its release.
	packet     *Packet
	retainedAt fabric.Instant
	// firstID names the copy that another node had retained before, or is zero.
	firstID CopyID
}

// NewCopyBuffer returns an empty buffer. seed must differ from that of an earlier process of the node,
// or a late KindNack could release the copy of a frame that has been delivered.
func NewCopyBuffer(seed uint64) CopyBuffer { return CopyBuffer{firstNumber: Mix(seed)} }

// RetainCopy stores the frame of packet with the fields that its forwarding needs, and returns its number.
func (buffer *CopyBuffer) RetainCopy(now fabric.Instant, packet *Packet) uint64 {
	if len(buffer.copies) == maxCopyCount {
		buffer.deleteOldest()
	}
	retained := Packet{
		Kind: packet.Kind, VNI: packet.VNI, Rack: packet.Rack, SourceRack: packet.SourceRack, Ingress: packet.Ingress, Sequence: packet.Sequence,
		IsRedirected: packet.IsRedirected, Frame: slices.Clone(packet.Frame),
	}
	buffer.copies = append(buffer.copies, retainedCopy{&retained, now, packet.CopyID})
	return buffer.firstNumber + uint64(len(buffer.copies)-1)
}

// ReleaseCopy removes and returns the copy with number, or nil if there is none.
func (buffer *CopyBuffer) ReleaseCopy(number uint64) (released *Packet) {
	if index := number - buffer.firstNumber; index < uint64(len(buffer.copies)) {
		released, buffer.copies[index].packet = buffer.copies[index].packet, nil
	}
	return released
}

// ReleaseSecondCopy is ReleaseCopy for a frame that already had the CopyID id when it was retained.
func (buffer *CopyBuffer) ReleaseSecondCopy(id CopyID) *Packet {
	index := slices.IndexFunc(buffer.copies, func(candidate retainedCopy) bool { return candidate.firstID == id })
	if index < 0 {
		return nil
	}
	return buffer.ReleaseCopy(buffer.firstNumber + uint64(index))
}

// ExpireCopies deletes the copies that are older than maxCopyAge.
func (buffer *CopyBuffer) ExpireCopies(now fabric.Instant) {
	for len(buffer.copies) > 0 && now.Sub(buffer.copies[0].retainedAt) > maxCopyAge {
		buffer.deleteOldest()
	}
}

func (buffer *CopyBuffer) deleteOldest() {
	buffer.copies[0].packet = nil
	buffer.copies, buffer.firstNumber = buffer.copies[1:], buffer.firstNumber+1
}
