// Package fabric defines the identifiers, versioned records and election that every node shares.
// It performs no I/O and imports no other package of this module.
package fabric

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"strings"
)

// VNI identifies a tenant segment. Valid values are 1 to MaxVNI.
type VNI uint32

// MaxVNI is the largest value of the 24-bit VNI field.
const MaxVNI VNI = 1<<24 - 1

// RackID identifies a rack, which is one Ethernet segment. Valid values are 1 to MaxRackID.
type RackID uint32

const (
	// NoRack is the location of an address that is not in a table.
	NoRack RackID = 0
	// MaxRackID is the largest value of the 24-bit discriminator of an ESI.
	MaxRackID RackID = 1<<24 - 1
	// MaxLinksPerRack bounds the number of switches that one rack is attached to.
	MaxLinksPerRack = 8
)

// SiteID identifies a data center site.
type SiteID uint16

// ESI is an Ethernet segment identifier (RFC 7432 section 5).
type ESI [10]byte

// esiPrefix is ESI type 3 followed by the locally administered OUI of the system MAC.
const esiPrefix = 0x03_02_45_56

// ESI returns the rack's type 3 ESI. The rack ID is in both the system MAC and the discriminator,
// so each rack has its own ES-Import route target.
func (rack RackID) ESI() ESI {
	var esi ESI
	binary.BigEndian.PutUint32(esi[:], esiPrefix)
	esi[4], esi[5], esi[6] = byte(rack>>16), byte(rack>>8), byte(rack)
	esi[7], esi[8], esi[9] = esi[4], esi[5], esi[6]
	return esi
}

// RackID is the inverse of RackID.ESI. It returns NoRack for a third-party ESI.
func (esi ESI) RackID() RackID {
	rack := RackID(binary.BigEndian.Uint32(esi[6:])) & MaxRackID
	if rack.ESI() != esi {
		return NoRack
	}
	return rack
}

func (esi ESI) String() string { return formatOctets(esi[:]) }

// MAC is a 48-bit Ethernet address in the low bits of an integer.
type MAC uint64

// BroadcastMAC is ff:ff:ff:ff:ff:ff.
const BroadcastMAC MAC = 1<<48 - 1

// ReservedMACs describes the addresses for which MAC.IsReserved holds.
const ReservedMACs = "be:00:00:xx:xx:xx and be:ff:ff:xx:xx:xx"

// IsReserved reports whether mac stands for a rack, or for a probe that no switch's tag identifies. No VM may have it.
func (mac MAC) IsReserved() bool { return mac>>24 == 0xbe_00_00 || mac>>24 == 0xbe_ff_ff }

// DecodeMAC reads the first 6 bytes of data.
func DecodeMAC(data []byte) MAC {
	return MAC(binary.BigEndian.Uint16(data))<<32 | MAC(binary.BigEndian.Uint32(data[2:]))
}

var macSeparators = strings.NewReplacer("-", ":", ".", ":", " ", ":")

// ParseMAC accepts 12 hexadecimal digits in either letter case, bare or in the colon, hyphen or
// dot notation, including octets without a leading zero as macOS prints them.
func ParseMAC(text string) (MAC, error) {
	groups := strings.Split(macSeparators.Replace(strings.TrimSpace(text)), ":")
	digits := ""
	for _, group := range groups {
		if len(groups) == 6 && len(group) == 1 {
			group = "0" + group
		}
		if len(group)*len(groups) != 12 {
			digits = ""
			break
		}
		digits += group
	}
	octets, err := hex.DecodeString(digits)
	if err != nil || len(octets) != 6 {
		return 0, fmt.Errorf("invalid MAC address %q: expected 12 hexadecimal digits, such as 02:00:00:00:00:01", text)
	}
	return DecodeMAC(octets), nil
}

// AppendTo appends the 6 wire bytes of mac to data.
func (mac MAC) AppendTo(data []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(data, uint16(mac>>32)), uint32(mac))
}

// IsMulticast reports whether the group bit is set, which includes broadcast.
func (mac MAC) IsMulticast() bool { return mac>>40&1 == 1 }

func (mac MAC) String() string { return formatOctets(mac.AppendTo(nil)) }

// MarshalText implements encoding.TextMarshaler.
func (mac MAC) MarshalText() ([]byte, error) { return []byte(mac.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (mac *MAC) UnmarshalText(text []byte) (err error) {
	*mac, err = ParseMAC(string(text))
	return err
}

func formatOctets(octets []byte) string {
	text := make([]byte, 0, 32)
	for index := range octets {
		text = append(hex.AppendEncode(text, octets[index:index+1]), ':')
	}
	return string(text[:len(text)-1])
}

// IPv4 is an IPv4 address as an integer. Zero means none.
type IPv4 uint32

// ParseIPv4 parses dotted decimal notation.
func ParseIPv4(text string) (IPv4, error) {
	address, err := netip.ParseAddr(strings.TrimSpace(text))
	if err != nil || !address.Is4() {
		return 0, fmt.Errorf("invalid IPv4 address %q", text)
	}
	return ConvertAddr(address), nil
}

// ConvertAddr converts an IPv4 or IPv4-mapped address. It returns zero for any other address.
func ConvertAddr(address netip.Addr) IPv4 {
	if !address.Unmap().Is4() {
		return 0
	}
	octets := address.As4()
	return IPv4(binary.BigEndian.Uint32(octets[:]))
}

// Addr converts ip to the standard library's type.
func (ip IPv4) Addr() netip.Addr {
	return netip.AddrFrom4([4]byte{byte(ip >> 24), byte(ip >> 16), byte(ip >> 8), byte(ip)})
}

func (ip IPv4) String() string { return ip.Addr().String() }

// MarshalText implements encoding.TextMarshaler.
func (ip IPv4) MarshalText() ([]byte, error) { return []byte(ip.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (ip *IPv4) UnmarshalText(text []byte) (err error) {
	*ip, err = ParseIPv4(string(text))
	return err
}

// RouterID identifies a switch or reflector. For a switch it is also the tunnel address (VTEP)
// in its routes. It is independent of the node's Endpoint, because nodes share host addresses.
type RouterID uint32

func (id RouterID) String() string { return IPv4(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id RouterID) MarshalText() ([]byte, error) { return IPv4(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RouterID) UnmarshalText(text []byte) error { return (*IPv4)(id).UnmarshalText(text) }

// Endpoint is the underlay address of a process. The process owns UDP Port (data), UDP Port+1
// (liveness) and, for a reflector, TCP Port (BGP).
type Endpoint struct {
	IP   IPv4
	Port uint16
}

// AddrPort converts endpoint to the standard library's type.
func (endpoint Endpoint) AddrPort() netip.AddrPort {
	return netip.AddrPortFrom(endpoint.IP.Addr(), endpoint.Port)
}

func (endpoint Endpoint) String() string { return endpoint.AddrPort().String() }

// MarshalText implements encoding.TextMarshaler.
func (endpoint Endpoint) MarshalText() ([]byte, error) { return []byte(endpoint.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (endpoint *Endpoint) UnmarshalText(text []byte) error {
	parsed, err := netip.ParseAddrPort(strings.TrimSpace(string(text)))
	if err != nil || !parsed.Addr().Is4() {
		return fmt.Errorf("invalid endpoint %q: expected IPv4:port, such as 127.0.0.1:1790", text)
	}
	*endpoint = Endpoint{IP: ConvertAddr(parsed.Addr()), Port: parsed.Port()}
	return nil
}
