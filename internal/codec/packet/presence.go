package packet

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/internal/core/fabric"
)

// presenceSize is epoch(4) seen(8) stay(8) announcement(4).
const presenceSize = 24

// Presence dates a datagram from a rack, however long it has waited in sockets since. A switch's
// KindPathRequest on a link is a token with its monotonic time, and the rack returns that time plus
// how long it has held it. The zero value dates nothing, and is not encoded.
type Presence struct {
	// Epoch identifies the process of the switch that sent the token. It is never zero.
	Epoch uint32
	// SeenAt is a lower bound of the last time that the VM was in the rack, or zero. On a link it is in
	// the clock of Epoch, and in KindProbeRelay in fabric time. In a multicast frame from a switch it is that frame's SendTime.
	SeenAt fabric.Timestamp
	// Stay is how long before the datagram was sent the VM arrived in the rack.
	Stay time.Duration
	// Announcement is the number that the rack awaits in Verdict.Sequence for an unmanaged VM, or zero.
	Announcement uint32
}

func (kind Kind) mayHavePresence() bool {
	return kind == KindLinkFrame || kind == KindProbeRelay || kind == KindAnnouncements
}

func (packet *Packet) hasPresence() bool {
	return packet.Presence.Epoch != 0 && packet.Kind.mayHavePresence()
}

func appendPresence(buffer []byte, packet *Packet) []byte {
	if !packet.hasPresence() {
		return buffer
	}
	presence := &packet.Presence
	buffer = binary.BigEndian.AppendUint64(appendUint32(buffer, presence.Epoch), uint64(presence.SeenAt))
	return appendUint32(binary.BigEndian.AppendUint64(buffer, uint64(presence.Stay)), presence.Announcement)
}

func decodePresence(fields []byte, presence *Presence) (isValid bool) {
	presence.Epoch, presence.SeenAt = binary.BigEndian.Uint32(fields), fabric.Timestamp(binary.BigEndian.Uint64(fields[4:]))
	presence.Stay, presence.Announcement = time.Duration(binary.BigEndian.Uint64(fields[12:])), binary.BigEndian.Uint32(fields[20:])
	return presence.Epoch != 0 && presence.SeenAt >= 0 && presence.Stay >= 0
}
