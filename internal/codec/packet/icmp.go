package packet

import (
	"encoding/binary"
	"net/netip"

	"bilvane.example/evpn/api/fabric"
)

// ICMPError is an error message in both versions of IP.
type ICMPError struct {
	ipv4Type, ipv4Code, ipv6Type, ipv6Code uint8
	// parameter is the second word of the message.
	parameter uint32
}

// The errors of a router (RFC 1812 section 5.2.7, RFC 4443 section 3).
var (
	ICMPNoRoute         = ICMPError{ipv4Type: 3, ipv4Code: 0, ipv6Type: 1, ipv6Code: 0}
	ICMPHostUnreachable = ICMPError{ipv4Type: 3, ipv4Code: 1, ipv6Type: 1, ipv6Code: 3}
	ICMPPortUnreachable = ICMPError{ipv4Type: 3, ipv4Code: 3, ipv6Type: 1, ipv6Code: 4}
	ICMPTimeExceeded    = ICMPError{ipv4Type: 11, ipv6Type: 3}
)

// NewICMPTooBig returns Fragmentation Needed (RFC 1191) or Packet Too Big.
func NewICMPTooBig(mtu int) ICMPError {
	return ICMPError{ipv4Type: 3, ipv4Code: 4, ipv6Type: 2, parameter: uint32(mtu)}
}

// AppendICMPError appends the frame with which source, an address of the same family, reports message to the sender of
// frame. Nothing is appended if no error may be sent.
func AppendICMPError(buffer, frame []byte, message ICMPError, source netip.Addr) []byte {
	var ip ipPacket
	if ip.parse(frame); ip.data == nil || GetDestination(frame).IsMulticast() || !ip.permitsError() {
		return buffer
	}
	buffer = append(append(append(buffer, frame[6:12]...), frame[:6]...), frame[12:len(frame)-len(ip.data)]...)
	sender, _ := ip.getAddresses()
	start, quote := len(buffer), ip.data[:min(len(ip.data), ip.getLength())]
	if ip.isIPv6 {
		quote = quote[:min(len(quote), maxICMPv6ErrorSize-ipv6HeaderSize-icmpHeaderSize)]
		buffer = appendIPv6Header(buffer, protocolICMPv6, defaultHopLimit, source.As16(), fabric.IP(sender))
		return finishICMPv6(append(appendUint32(append(buffer, message.ipv6Type, message.ipv6Code, 0, 0), message.parameter), quote...), start)
	}
	quote = quote[:min(len(quote), maxICMPv4ErrorSize-ipv4HeaderSize-icmpHeaderSize)]
	buffer = appendIPv4Header(buffer, protocolICMP, fabric.ConvertAddr(source), fabric.IPv4(binary.BigEndian.Uint32(sender)), icmpHeaderSize+len(quote))
	buffer = append(appendUint32(append(buffer, message.ipv4Type, message.ipv4Code, 0, 0), message.parameter), quote...)
	binary.BigEndian.PutUint16(buffer[start+ipv4HeaderSize+2:], computeChecksum(0, buffer[start+ipv4HeaderSize:]))
	return buffer
}

// finishICMPv6 fills in the length and the checksum of the packet from start to the end of buffer.
func finishICMPv6(buffer []byte, start int) []byte {
	ip := buffer[start:]
	binary.BigEndian.PutUint16(ip[4:], uint16(len(ip)-ipv6HeaderSize))
	binary.BigEndian.PutUint16(ip[ipv6HeaderSize+2:], computeICMPv6Checksum(ip))
	return buffer
}
