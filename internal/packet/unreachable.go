package packet

import "encoding/binary"

// IsPortUnreachable reports whether frame is the ICMPv4 error for a UDP datagram without IP options, from and to port.
func IsPortUnreachable(frame []byte, port uint16) bool {
	const destinationUnreachable, portUnreachable = 3, 3
	ip := getIPv4Packet(frame)
	if ip == nil || ip[9] != protocolICMP {
		return false
	}
	icmp := ip[min(len(ip), 4*int(ip[0]&0x0f)):]
	if len(icmp) < icmpHeaderSize+ipv4HeaderSize+udpHeaderSize || icmp[0] != destinationUnreachable || icmp[1] != portUnreachable {
		return false
	}
	original := icmp[icmpHeaderSize:]
	datagram := original[ipv4HeaderSize:]
	return original[9] == protocolUDP && binary.BigEndian.Uint16(datagram) == port && binary.BigEndian.Uint16(datagram[2:]) == port
}
