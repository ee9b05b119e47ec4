package packet

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

// KindSettings carries the settings of a port between the racks of a migration: Sender in a tunnel, Rack, SourceRack, Target,
// Key, RequestedAt, Body. Without a Target it is the request, which goes to the rack that has Key. An answer without a Body
// means that no port has Key.
const KindSettings Kind = 0x22

// The answers of a switch whose Body is one byte.
const (
	// SettingsThirdParty means that the address is behind a third-party switch.
	SettingsThirdParty byte = iota
	// SettingsUnreachable means that the switch has no path to the rack of the address.
	SettingsUnreachable
)

const (
	// settingsHeaderSize has sender(4) rack(4) source rack(4) target(4) requested(8) and the key.
	settingsHeaderSize = prefixSize + 24 + migrationKeySize
	// MaxSettingsBodySize leaves the room that the largest frame leaves in a datagram.
	MaxSettingsBodySize = 1200
)

func appendSettings(buffer []byte, packet *Packet) []byte {
	buffer = appendUint32(appendUint32(appendUint32(appendUint32(buffer, packet.Sender), packet.Rack), packet.SourceRack), packet.Target)
	buffer = appendUint32(binary.BigEndian.AppendUint64(buffer, uint64(packet.RequestedAt)), packet.Key.VNI)
	return append(binary.BigEndian.AppendUint16(packet.Key.MAC.AppendTo(buffer), 0), packet.Body...)
}

func decodeSettings(fields, body []byte, packet *Packet) (isValid bool) {
	packet.Sender, packet.RequestedAt = fabric.RouterID(binary.BigEndian.Uint32(fields)), fabric.Instant(binary.BigEndian.Uint64(fields[16:]))
	packet.Key, packet.Body = fabric.Key{VNI: fabric.VNI(binary.BigEndian.Uint32(fields[24:])), MAC: fabric.DecodeMAC(fields[28:])}, body
	return decodeRack(fields[4:], &packet.Rack) && decodeRack(fields[8:], &packet.SourceRack) &&
		(decodeRack(fields[12:], &packet.Target) || packet.Target == fabric.NoRack) && IsValidKey(packet.Key) && len(body) <= MaxSettingsBodySize
}
