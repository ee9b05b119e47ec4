package packet

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// A frame for a VM that is about to migrate may arrive after its port has stopped. So the first node on its path
// that knows of the migration retains a copy, and a KindNack sends that copy to the VM's next rack. Only the
// negative acknowledgement travels backwards, so no frame visits a switch or a rack twice (journal/migration.md).

const (
	// MigrationInterval is the time between a rack's KindMigration datagrams for one VM.
	MigrationInterval = 500 * time.Millisecond
	// MaxDowntime is how long after the stop of its port a VM's frames are sent to its next rack, and wait there.
	MaxDowntime = 5 * time.Second
	// MigrationLifetime is how long a switch keeps a KindMigration. It lets the source rack fall silent when the port stops.
	MigrationLifetime = MaxDowntime + 2*MigrationInterval

	// copyIDSize is switch(4) rack(4) number(8), and migrationKeySize VNI(4) MAC(6) and 2 bytes of padding.
	copyIDSize, migrationKeySize, excludedRackSize = 16, 12, 4
	// maxCopyCount bounds the copies of one tenant segment in a CopyBuffer, and maxCopyAge their age. A copy is needed for one round trip to the old rack.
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
	return decodeRack(fields, &packet.Rack) && (decodeRack(fields[4:], &packet.Target) || packet.Target == fabric.NoRack) && IsValidKey(packet.Key)
}

func appendNack(buffer []byte, packet *Packet) []byte {
	buffer = appendUint32(appendUint32(appendUint32(buffer, packet.Sender), packet.Rack), packet.Target)
	return appendCopyID(appendUint32(buffer, packet.ExcludedRack), &packet.CopyID)
}

func decodeNack(fields []byte, packet *Packet) (isValid bool) {
	packet.Sender = fabric.RouterID(binary.BigEndian.Uint32(fields))
	isOnLink := decodeRack(fields[4:], &packet.Rack)
	return (isOnLink || packet.Rack == fabric.NoRack && packet.Sender != 0) && decodeRack(fields[8:], &packet.Target) &&
		(decodeRack(fields[12:], &packet.ExcludedRack) || packet.ExcludedRack == fabric.NoRack) && decodeCopyID(fields[16:], &packet.CopyID)
}
