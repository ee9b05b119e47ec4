package fabric

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// VXLANPort is the UDP port of VXLAN (RFC 7348 section 5).
const VXLANPort = 4789

// A third-party switch appears in the fabric as a switch whose router ID is its VTEP address. It is
// attached to one rack that stands for its single-homed hosts, and to one per Ethernet segment.

// NewThirdPartyEndpoint returns the Attachment.Endpoint of a third-party switch. It has no port, because
// that switch has no socket for the fabric's own packets.
func NewThirdPartyEndpoint(vtep RouterID) Endpoint { return Endpoint{IP: IPv4(vtep)} }

// IsThirdParty reports whether endpoint is a result of NewThirdPartyEndpoint.
func (endpoint Endpoint) IsThirdParty() bool { return endpoint.Port == 0 && endpoint.IP != 0 }

// MarshalText implements encoding.TextMarshaler.
func (esi ESI) MarshalText() ([]byte, error) { return []byte(esi.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (esi *ESI) UnmarshalText(text []byte) error {
	octets, err := hex.DecodeString(strings.ReplaceAll(strings.TrimSpace(string(text)), ":", ""))
	if err != nil || len(octets) != len(esi) {
		return fmt.Errorf("invalid ESI %q: expected 10 octets, such as 00:11:22:33:44:55:66:77:88:99", text)
	}
	*esi = ESI(octets)
	return nil
}

// IsReserved reports whether esi is zero or MAX-ESI, neither of which names an Ethernet segment (RFC 7432 section 5).
func (esi ESI) IsReserved() bool {
	return esi == ESI{} || esi == ESI{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
}

// FirstSpeakerMarker is above every valid router ID.
const FirstSpeakerMarker RouterID = 0xe0000000

// GetSpeakerMarker returns what a gateway lists among the switches that it hears while it has a session with
// speaker, and a route of it. The router ID itself may be the address of a VTEP.
func GetSpeakerMarker(speaker RouterID) RouterID { return FirstSpeakerMarker | speaker }
