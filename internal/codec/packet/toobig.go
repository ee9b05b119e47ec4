package packet

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

const (
	icmpHeaderSize = 8
	// An ICMP error quotes as much as fits these sizes (RFC 1812 section 4.3.2.3, RFC 4443 section 2.4).
	maxICMPv4ErrorSize, maxICMPv6ErrorSize = 576, 1280
)

// AppendTooBig appends the ICMP Fragmentation Needed (RFC 1191) or Packet Too Big (RFC 4443) error for a frame that
// is longer than maxFrameSize, which is at least 1,294 bytes. The fabric has no address in a tenant segment, so the
// error is from the frame's destination. Nothing is appended if no error may be sent.
func AppendTooBig(buffer, frame []byte, maxFrameSize int) []byte {
	var ip ipPacket
	ip.parse(frame)
	headerSize := len(frame) - len(ip.data)
	mtu := maxFrameSize - headerSize
	if ip.data == nil || GetDestination(frame).IsMulticast() || !ip.permitsError() || ip.getLength() <= mtu {
		return buffer
	}
	buffer = append(append(append(buffer, frame[6:12]...), frame[:6]...), frame[12:headerSize]...)
	source, destination := ip.getAddresses()
	start := len(buffer)
	if ip.isIPv6 {
		const typePacketTooBig = 2
		buffer = binary.BigEndian.AppendUint16(append(buffer, 6<<4, 0, 0, 0), maxICMPv6ErrorSize-ipv6HeaderSize)
		buffer = append(append(append(buffer, protocolICMPv6, defaultHopLimit), destination...), source...)
		buffer = binary.BigEndian.AppendUint32(append(buffer, typePacketTooBig, 0, 0, 0), uint32(mtu))
		buffer = append(buffer, ip.data[:maxICMPv6ErrorSize-ipv6HeaderSize-icmpHeaderSize]...)
		binary.BigEndian.PutUint16(buffer[start+ipv6HeaderSize+2:], computeICMPv6Checksum(buffer[start:]))
		return buffer
	}
	const typeUnreachable, codeFragmentationNeeded = 3, 4
	buffer = appendIPv4Header(buffer, protocolICMP, fabric.IPv4(binary.BigEndian.Uint32(destination)), fabric.IPv4(binary.BigEndian.Uint32(source)), maxICMPv4ErrorSize-ipv4HeaderSize)
	buffer = binary.BigEndian.AppendUint32(append(buffer, typeUnreachable, codeFragmentationNeeded, 0, 0), uint32(mtu))
	buffer = append(buffer, ip.data[:maxICMPv4ErrorSize-ipv4HeaderSize-icmpHeaderSize]...)
	binary.BigEndian.PutUint16(buffer[start+ipv4HeaderSize+2:], computeChecksum(0, buffer[start+ipv4HeaderSize:]))
	return buffer
}

func (ip *ipPacket) getAddresses() (source, destination []byte) {
	if ip.isIPv6 {
		return ip.data[8:24], ip.data[24:40]
	}
	return ip.data[12:16], ip.data[16:20]
}

// getLength returns the length that the header states, which excludes the frame's padding.
func (ip *ipPacket) getLength() int {
	if ip.isIPv6 {
		return ipv6HeaderSize + int(binary.BigEndian.Uint16(ip.data[4:]))
	}
	return int(binary.BigEndian.Uint16(ip.data[2:]))
}

// permitsError excludes later fragments, ICMP errors and addresses that name no single host (RFC 1812 section
// 4.3.2.7, RFC 4443 section 2.4).
func (ip *ipPacket) permitsError() bool {
	const firstInformationalType, typeRedirect = 128, 137
	isUnicast := func(octets []byte) bool {
		address, _ := netip.AddrFromSlice(octets)
		return address.IsGlobalUnicast() || address.IsLinkLocalUnicast()
	}
	switch source, destination := ip.getAddresses(); {
	case len(ip.transport) == 0 || !isUnicast(source) || !isUnicast(destination):
		return false
	case ip.isIPv6:
		return ip.protocol != protocolICMPv6 || ip.transport[0] >= firstInformationalType && ip.transport[0] != typeRedirect
	}
	return ip.protocol != protocolICMP || !slices.Contains(icmpErrorTypes[:], ip.transport[0])
}

// icmpErrorTypes lists Destination Unreachable, Source Quench, Redirect, Time Exceeded and Parameter Problem.
var icmpErrorTypes = [...]byte{3, 4, 5, 11, 12}
