package packet

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

const (
	icmpHeaderSize = 8
	// An ICMP error quotes as much as fits these sizes (RFC 1812 section 4.3.2.3, RFC 4443 section 2.4).
	maxICMPv4ErrorSize, maxICMPv6ErrorSize = 576, 1280
)

// AppendTooBig appends the ICMP Fragmentation Needed (RFC 1191) or Packet Too Big (RFC 4443) error for a frame that
// is longer than maxFrameSize, which is at least 1,294 bytes. The fabric has no address in most tenant segments, so the
// error is from the frame's destination. Nothing is appended if no error may be sent.
func AppendTooBig(buffer, frame []byte, maxFrameSize int) []byte {
	var ip ipPacket
	ip.parse(frame)
	headerSize := len(frame) - len(ip.data)
	mtu := maxFrameSize - headerSize
	if ip.data == nil || ip.getLength() <= mtu {
		return buffer
	}
	_, destination := ip.getAddresses()
	source, _ := netip.AddrFromSlice(destination)
	return AppendICMPError(buffer, frame, NewICMPTooBig(mtu), source)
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
