package packet

import (
	"encoding/binary"
	"net/netip"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

const (
	// KindRouting carries the subnets and the prefixes of a rack's ports on a link, in both directions: Rack, Body.
	KindRouting Kind = 0x20
)

// The offsets in a frame without VLAN tags.
const (
	ipv4TTLOffset, ipv4ChecksumOffset, ipv4SourceOffset = EthernetHeaderSize + 8, EthernetHeaderSize + 10, EthernetHeaderSize + 12
	ipv6HopLimitOffset, ipv6SourceOffset                = EthernetHeaderSize + 7, EthernetHeaderSize + 8
)

// AddressPair holds the source and the destination of an IP packet, as a key. IPv4 uses only the first word.
type AddressPair struct {
	Words  [4]uint64
	IsIPv6 bool
}

// Read fills pair from the untagged IP packet in frame, and returns its TTL or hop limit. That is zero for any other frame.
func (pair *AddressPair) Read(frame []byte) (hopLimit uint8) {
	if getIPv4Packet(frame) != nil {
		pair.Words[0] = binary.BigEndian.Uint64(frame[ipv4SourceOffset:])
		return frame[ipv4TTLOffset]
	}
	if getIPv6Packet(frame) == nil {
		return 0
	}
	for index := range pair.Words {
		pair.Words[index] = binary.BigEndian.Uint64(frame[ipv6SourceOffset+8*index:])
	}
	pair.IsIPv6 = true
	return frame[ipv6HopLimitOffset]
}

// GetIPAddresses returns the addresses of the untagged IP packet in frame. They are invalid for any other frame.
func GetIPAddresses(frame []byte) (source, destination netip.Addr) {
	if header := getIPv4Packet(frame); header != nil {
		return netip.AddrFrom4([4]byte(header[12:])), netip.AddrFrom4([4]byte(header[16:]))
	}
	if header := getIPv6Packet(frame); header != nil {
		return netip.AddrFrom16([16]byte(header[8:])), netip.AddrFrom16([16]byte(header[24:]))
	}
	return netip.Addr{}, netip.Addr{}
}

// SetMACs replaces the addresses of a frame that has at least EthernetHeaderSize bytes.
func SetMACs(frame []byte, destination, source fabric.MAC) {
	binary.BigEndian.PutUint64(frame, uint64(destination)<<16|uint64(source)>>32)
	binary.BigEndian.PutUint32(frame[8:], uint32(source))
}

// DecrementHopLimit takes a frame for which AddressPair.Read returns more than zero.
func DecrementHopLimit(frame []byte) {
	if GetEtherType(frame) == EtherTypeIPv6 {
		frame[ipv6HopLimitOffset]--
		return
	}
	replaceOctet(frame[ipv4TTLOffset:], frame[ipv4ChecksumOffset:], frame[ipv4TTLOffset]-1)
}

// replaceOctet sets field[0], the high octet of a word, and updates the checksum that covers it (RFC 1624 equation 3).
func replaceOctet(field, checksum []byte, value uint8) {
	sum := uint32(^binary.BigEndian.Uint16(checksum)) + uint32(^(uint16(field[0]) << 8)) + uint32(value)<<8
	sum = sum>>16 + sum&0xffff
	field[0] = value
	binary.BigEndian.PutUint16(checksum, ^uint16(sum>>16+sum))
}

// AppendEchoReply appends the answer to an untagged ICMP or ICMPv6 echo request, with the MACs of frame, or nothing for
// another packet. It answers each fragment with a fragment, so it needs no reassembly.
func AppendEchoReply(buffer, frame []byte) []byte {
	requestType, replyType, protocol := uint8(8), uint8(0), uint8(protocolICMP)
	var ip ipPacket
	if ip.parse(frame); ip.isIPv6 {
		requestType, replyType, protocol = 128, 129, protocolICMPv6
	}
	isLaterFragment := ip.isFragment && ip.transport == nil
	if ip.protocol != protocol || !isLaterFragment && (len(ip.transport) < icmpHeaderSize || ip.transport[0] != requestType) {
		return buffer
	}
	start := len(buffer)
	buffer = append(buffer, frame...)
	reply := buffer[start:]
	source, destination := ip.getAddresses()
	if ip.isIPv6 {
		reply[ipv6HopLimitOffset] = defaultHopLimit
		copy(reply[ipv6SourceOffset+copy(reply[ipv6SourceOffset:], destination):], source)
	} else {
		replaceOctet(reply[ipv4TTLOffset:], reply[ipv4ChecksumOffset:], defaultHopLimit)
		copy(reply[ipv4SourceOffset+copy(reply[ipv4SourceOffset:], destination):], source)
	}
	if !isLaterFragment {
		message := reply[len(reply)-len(ip.transport):]
		replaceOctet(message, message[2:], replyType)
	}
	return buffer
}

// IsUDP reports whether frame is a UDP datagram, or its first fragment.
func IsUDP(frame []byte) bool {
	var ip ipPacket
	ip.parse(frame)
	return ip.protocol == protocolUDP && ip.transport != nil
}

// HashDestination returns a hash of the destination MAC of frame, and of the last 32 bits of its destination IP.
func HashDestination(frame []byte) uint64 {
	offset := ipv4SourceOffset + 4
	if GetEtherType(frame) == EtherTypeIPv6 {
		offset = ipv6SourceOffset + 28
	}
	if len(frame) < offset+4 {
		return 0
	}
	return Mix(uint64(GetDestination(frame)) ^ uint64(binary.BigEndian.Uint32(frame[offset:]))<<32)
}

// RemoveNetworkTag gives a routed frame the gateway's MAC as its source, and returns its network. That is zero for any other frame.
func RemoveNetworkTag(frame []byte) vrf.NetworkID {
	network := vrf.DecodeTag(GetSource(frame))
	if network != 0 {
		SetMACs(frame, GetDestination(frame), vrf.GatewayMAC)
	}
	return network
}
