package packet

import (
	"cmp"
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

// appendIPv6Header leaves the payload length zero.
func appendIPv6Header(buffer []byte, protocol, hopLimit uint8, source, destination fabric.IP) []byte {
	buffer = append(buffer, 6<<4, 0, 0, 0, 0, 0, protocol, hopLimit)
	return append(append(buffer, source[:]...), destination[:]...)
}

// computeIPv6Checksum returns the checksum of protocol for ip, an IPv6 packet without extension headers or trailing bytes.
func computeIPv6Checksum(ip []byte, protocol uint32) uint16 {
	// The addresses and the message are adjacent, and the rest of the pseudo-header is the initial sum.
	return computeChecksum(uint32(len(ip)-ipv6HeaderSize)+protocol, ip[8:])
}

// GetAllNodesGroup returns the addresses of ff02::1, which replaces the broadcast in IPv6.
func GetAllNodesGroup() (fabric.MAC, fabric.IP) { return allNodesMAC, allNodesIP }

// UDPv6 is a UDP datagram in IPv6 in Ethernet.
type UDPv6 struct {
	DestinationMAC, SourceMAC   fabric.MAC
	SourceIP, DestinationIP     fabric.IP
	SourcePort, DestinationPort uint16
	Payload                     []byte
}

// AppendUDPv6 appends the frame of udp to buffer.
func AppendUDPv6(buffer []byte, udp *UDPv6) []byte {
	buffer = appendEthernetHeader(buffer, udp.DestinationMAC, udp.SourceMAC, EtherTypeIPv6)
	start := len(buffer)
	buffer = appendIPv6Header(buffer, protocolUDP, defaultHopLimit, udp.SourceIP, udp.DestinationIP)
	buffer = appendUint32(buffer, uint32(udp.SourcePort)<<16|uint32(udp.DestinationPort))
	length := udpHeaderSize + len(udp.Payload)
	buffer = append(appendUint32(buffer, uint32(length)<<16), udp.Payload...)
	ip := buffer[start:]
	binary.BigEndian.PutUint16(ip[4:], uint16(length))
	// A checksum of zero is sent as 0xffff (RFC 8200 section 8.1).
	binary.BigEndian.PutUint16(ip[ipv6HeaderSize+6:], cmp.Or(computeIPv6Checksum(ip, protocolUDP), 0xffff))
	return buffer
}

// DecodeUDPv6 is DecodeUDP for a packet without extension headers.
func DecodeUDPv6(frame []byte) (udp UDPv6, isUDP bool) {
	ip := getIPv6Packet(frame)
	if len(ip) < ipv6HeaderSize+udpHeaderSize || ip[6] != protocolUDP {
		return UDPv6{}, false
	}
	datagram := ip[ipv6HeaderSize:]
	length := int(binary.BigEndian.Uint16(datagram[4:]))
	if length < udpHeaderSize || length > len(datagram) {
		return UDPv6{}, false
	}
	return UDPv6{
		DestinationMAC: GetDestination(frame), SourceMAC: GetSource(frame), SourceIP: fabric.IP(ip[8:]), DestinationIP: fabric.IP(ip[24:]),
		SourcePort: binary.BigEndian.Uint16(datagram), DestinationPort: binary.BigEndian.Uint16(datagram[2:]), Payload: datagram[udpHeaderSize:length],
	}, true
}
