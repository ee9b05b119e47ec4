package packet

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

// EtherType identifies the payload of an Ethernet frame.
type EtherType uint16

// The EtherTypes that the fabric interprets.
const (
	EtherTypeIPv4 EtherType = 0x0800
	EtherTypeARP  EtherType = 0x0806
	EtherTypeRARP EtherType = 0x8035
)

const (
	// EthernetHeaderSize is the size of an untagged Ethernet header.
	EthernetHeaderSize = 14

	ipv4HeaderSize  = 20
	udpHeaderSize   = 8
	protocolUDP     = 17
	defaultHopLimit = 64
)

// GetDestination returns the destination of a frame that has at least EthernetHeaderSize bytes.
func GetDestination(frame []byte) fabric.MAC { return fabric.DecodeMAC(frame) }

// GetSource returns the source of a frame that has at least EthernetHeaderSize bytes.
func GetSource(frame []byte) fabric.MAC { return fabric.DecodeMAC(frame[6:]) }

// GetEtherType returns the EtherType of a frame that has at least EthernetHeaderSize bytes.
func GetEtherType(frame []byte) EtherType { return EtherType(binary.BigEndian.Uint16(frame[12:])) }

// GetSourceIP returns the source of an IPv4 packet or the sender of an ARP packet that names the frame's
// source as its sender MAC, and zero for any other frame.
func GetSourceIP(frame []byte) fabric.IPv4 {
	if header := getIPv4Packet(frame); header != nil {
		return fabric.IPv4(binary.BigEndian.Uint32(header[12:]))
	}
	if arp, isARP := DecodeARP(frame); isARP && GetEtherType(frame) == EtherTypeARP && arp.SenderMAC == GetSource(frame) {
		return arp.SenderIP
	}
	return 0
}

// GetDestinationIP returns the destination of an IPv4 or IPv6 packet, and the zero value for any other frame.
func GetDestinationIP(frame []byte) fabric.IP {
	if header := getIPv4Packet(frame); header != nil {
		return fabric.IPv4(binary.BigEndian.Uint32(header[16:])).ToIP()
	}
	if header := getIPv6Packet(frame); header != nil {
		return fabric.IP(header[24:])
	}
	return fabric.IP{}
}

// getIPv4Packet returns the payload of frame if it starts with an IPv4 header, or nil.
func getIPv4Packet(frame []byte) []byte {
	if len(frame) < EthernetHeaderSize+ipv4HeaderSize || GetEtherType(frame) != EtherTypeIPv4 || frame[EthernetHeaderSize]>>4 != 4 {
		return nil
	}
	return frame[EthernetHeaderSize:]
}

// Mix is the SplitMix64 finalizer: a bijection in which each input bit affects every output bit.
func Mix(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func appendEthernetHeader(buffer []byte, destination, source fabric.MAC, etherType EtherType) []byte {
	return binary.BigEndian.AppendUint16(source.AppendTo(destination.AppendTo(buffer)), uint16(etherType))
}

// UDP is a UDP datagram in IPv4 in Ethernet.
type UDP struct {
	DestinationMAC  fabric.MAC
	SourceMAC       fabric.MAC
	SourceIP        fabric.IPv4
	DestinationIP   fabric.IPv4
	SourcePort      uint16
	DestinationPort uint16
	Payload         []byte
}

// AppendUDP appends the frame of udp to buffer. The UDP checksum is zero, which means none, so the
// payload may be modified in transit.
func AppendUDP(buffer []byte, udp *UDP) []byte {
	buffer = appendEthernetHeader(buffer, udp.DestinationMAC, udp.SourceMAC, EtherTypeIPv4)
	udpLength := udpHeaderSize + len(udp.Payload)
	buffer = appendIPv4Header(buffer, protocolUDP, udp.SourceIP, udp.DestinationIP, udpLength)
	buffer = appendUint32(buffer, uint32(udp.SourcePort)<<16|uint32(udp.DestinationPort))
	return append(appendUint32(buffer, uint32(udpLength)<<16), udp.Payload...)
}

func appendIPv4Header(buffer []byte, protocol uint8, source, destination fabric.IPv4, payloadLength int) []byte {
	const versionAndLength, dontFragment = 0x45, 0x40
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(append(buffer, versionAndLength, 0), uint16(ipv4HeaderSize+payloadLength))
	buffer = append(buffer, 0, 0, dontFragment, 0, defaultHopLimit, protocol, 0, 0)
	buffer = appendUint32(appendUint32(buffer, source), destination)
	binary.BigEndian.PutUint16(buffer[start+10:], computeChecksum(0, buffer[start:]))
	return buffer
}

// computeChecksum returns the Internet checksum (RFC 1071) of sum and data.
func computeChecksum(sum uint32, data []byte) uint16 { return ^sumWords(sum, data) }

// DecodeUDP parses a frame that holds a whole UDP datagram. The payload aliases frame. It verifies
// no checksum.
func DecodeUDP(frame []byte) (udp UDP, isUDP bool) {
	const fragmentMask = 0x3fff
	ip := getIPv4Packet(frame)
	if ip == nil || ip[9] != protocolUDP || binary.BigEndian.Uint16(ip[6:])&fragmentMask != 0 {
		return UDP{}, false
	}
	headerSize := 4 * int(ip[0]&0x0f)
	if headerSize < ipv4HeaderSize || len(ip) < headerSize+udpHeaderSize {
		return UDP{}, false
	}
	datagram := ip[headerSize:]
	length := int(binary.BigEndian.Uint16(datagram[4:]))
	if length < udpHeaderSize || length > len(datagram) {
		return UDP{}, false
	}
	return UDP{
		DestinationMAC:  GetDestination(frame),
		SourceMAC:       GetSource(frame),
		SourceIP:        fabric.IPv4(binary.BigEndian.Uint32(ip[12:])),
		DestinationIP:   fabric.IPv4(binary.BigEndian.Uint32(ip[16:])),
		SourcePort:      binary.BigEndian.Uint16(datagram),
		DestinationPort: binary.BigEndian.Uint16(datagram[2:]),
		Payload:         datagram[udpHeaderSize:length],
	}, true
}
