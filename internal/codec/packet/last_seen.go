package packet

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// lastSeenSize is epoch(4) seen(8) length(8) announcement(4).
const lastSeenSize = 24

// LastSeen dates a datagram from a rack, however long it has waited in sockets since. A switch's
// KindPathRequest on a link is a token with its monotonic time, and the rack returns that time plus
// how long it has held it. The zero value dates nothing, and is not encoded.
type LastSeen struct {
	// Epoch identifies the process of the switch that sent the token. It is never zero.
	Epoch uint32
	// SeenAt is a lower bound of the last time that the VM was in the rack, or zero. On a link it is in
	// the clock of Epoch, and in KindProbeRelay in fabric time. In a frame from a switch it is that frame's SendTime.
	SeenAt fabric.Timestamp
	// LocationEpoch is how long before the datagram was sent the VM arrived in the rack.
	LocationEpoch time.Duration
	// Announcement is the number that the rack awaits in Ack.Sequence for an unmanaged VM, or zero.
	Announcement uint32
}

func (kind Kind) mayHaveLastSeen() bool {
	return kind == KindLinkFrame || kind == KindProbeRelay || kind == KindAnnouncements
}

func (packet *Packet) hasLastSeen() bool {
	return packet.LastSeen.Epoch != 0 && packet.Kind.mayHaveLastSeen()
}

func appendLastSeen(buffer []byte, packet *Packet) []byte {
	if !packet.hasLastSeen() {
		return buffer
	}
	lastSeen := &packet.LastSeen
	buffer = binary.BigEndian.AppendUint64(appendUint32(buffer, lastSeen.Epoch), uint64(lastSeen.SeenAt))
	return appendUint32(binary.BigEndian.AppendUint64(buffer, uint64(lastSeen.LocationEpoch)), lastSeen.Announcement)
}

func decodeLastSeen(fields []byte, lastSeen *LastSeen) (isValid bool) {
	lastSeen.Epoch, lastSeen.SeenAt = binary.BigEndian.Uint32(fields), fabric.Timestamp(binary.BigEndian.Uint64(fields[4:]))
	lastSeen.LocationEpoch, lastSeen.Announcement = time.Duration(binary.BigEndian.Uint64(fields[12:])), binary.BigEndian.Uint32(fields[20:])
	return lastSeen.Epoch != 0 && lastSeen.SeenAt >= 0 && lastSeen.LocationEpoch >= 0
}

// RestoredLocationEpoch is the LastSeen.LocationEpoch of a restored, emulated VM, so that any record of its rack covers the location epoch. Fabric time
// may have jumped since the true start, and a new number would outrank a move that the table does not have yet.
const RestoredLocationEpoch = 10 * 365 * 24 * time.Hour
