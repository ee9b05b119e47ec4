package packet

import (
	"encoding/binary"

	"bilvane.example/evpn/internal/core/vrf"
)

// IP protocol numbers.
const (
	protocolHopByHop           = 0
	protocolICMP               = 1
	protocolIGMP               = 2
	protocolTCP                = 6
	protocolDCCP               = 33
	protocolRouting            = 43
	protocolFragment           = 44
	protocolESP                = 50
	protocolDestinationOptions = 60
	protocolSCTP               = 132
	protocolUDPLite            = 136
)

const (
	etherTypeCustomerTag EtherType = 0x8100
	etherTypeServiceTag  EtherType = 0x88a8
	vlanTagSize                    = 4
	// maxSkippedHeaders bounds the VLAN tags, and the IPv6 extension headers, that are parsed in one frame.
	maxSkippedHeaders = 4
)

// ipPacket holds views into a frame. Its lengths and checksums are not verified.
type ipPacket struct {
	// data starts at the IP header, and is nil if the frame has none.
	data   []byte
	isIPv6 bool
	// transport follows the headers, and starts with one of protocol. It is nil in any fragment but the first.
	transport  []byte
	protocol   uint8
	isFragment bool
	// fragmentID is the identification of a fragment.
	fragmentID uint32
}

// skipVLANTags returns the type and the payload behind the VLAN tags of frame.
func skipVLANTags(frame []byte) (EtherType, []byte) {
	etherType, data := GetEtherType(frame), frame[EthernetHeaderSize:]
	for count := 0; etherType.isVLANTag() && len(data) >= vlanTagSize && count < maxSkippedHeaders; count++ {
		etherType, data = EtherType(binary.BigEndian.Uint16(data[2:])), data[vlanTagSize:]
	}
	return etherType, data
}

// parse finds the IPv4 or IPv6 packet behind the VLAN tags of frame, which has at least EthernetHeaderSize bytes.
func (ip *ipPacket) parse(frame []byte) { ip.parseIP(skipVLANTags(frame)) }

func (ip *ipPacket) parseIP(etherType EtherType, data []byte) {
	const fragmentMask, offsetMask = 0x3fff, 0x1fff
	switch {
	case etherType == EtherTypeIPv4 && len(data) >= ipv4HeaderSize && data[0]>>4 == 4:
		fragment, headerSize := binary.BigEndian.Uint16(data[6:]), 4*int(data[0]&0x0f)
		ip.fragmentID = uint32(binary.BigEndian.Uint16(data[4:]))
		if ip.data, ip.protocol, ip.isFragment = data, data[9], fragment&fragmentMask != 0; fragment&offsetMask == 0 && headerSize >= ipv4HeaderSize && headerSize <= len(data) {
			ip.transport = data[headerSize:]
		}
	case etherType == EtherTypeIPv6 && len(data) >= ipv6HeaderSize && data[0]>>4 == 6:
		ip.data, ip.isIPv6, ip.protocol, ip.transport = data, true, data[6], data[ipv6HeaderSize:]
		ip.skipExtensionHeaders()
	}
}

func (ip *ipPacket) skipExtensionHeaders() {
	const headerUnit = 8
	for count := 0; len(ip.transport) >= headerUnit && count < maxSkippedHeaders; count++ {
		header, size := ip.transport, headerUnit
		switch ip.protocol {
		case protocolHopByHop, protocolRouting, protocolDestinationOptions:
			size += headerUnit * int(header[1])
		case protocolFragment:
			if ip.isFragment, ip.fragmentID = true, binary.BigEndian.Uint32(header[4:]); binary.BigEndian.Uint16(header[2:])>>3 != 0 {
				ip.protocol, ip.transport = header[0], nil
				return
			}
		default:
			return
		}
		ip.protocol, ip.transport = header[0], header[min(size, len(header)):]
	}
}

// getFlowIdentifier returns the two ports, the SPI of ESP, or else the flow label of IPv6. Only the first fragment
// of a packet has ports, so none uses them. Ports precede the label, which Linux changes during a TCP connection.
func (ip *ipPacket) getFlowIdentifier() uint32 {
	const flowLabelMask = 1<<20 - 1
	switch ip.protocol {
	case protocolTCP, protocolUDP, protocolDCCP, protocolESP, protocolSCTP, protocolUDPLite:
		if !ip.isFragment && len(ip.transport) >= 4 {
			return binary.BigEndian.Uint32(ip.transport)
		}
	}
	if ip.isIPv6 {
		return binary.BigEndian.Uint32(ip.data) & flowLabelMask
	}
	return 0
}

// HashFlow returns a hash of the MAC addresses of frame and, for IPv4 and IPv6, of its IP addresses and ports.
// The frame has at least EthernetHeaderSize bytes.
func HashFlow(frame []byte) uint64 {
	source := GetSource(frame)
	if source.IsMulticast() {
		// The path of a routed flow does not depend on the ID of its network.
		source = vrf.GatewayMAC
	}
	hash := Mix(Mix(uint64(GetDestination(frame))) ^ uint64(source))
	var ip ipPacket
	switch ip.parse(frame); {
	case ip.data == nil:
		return hash
	case ip.isIPv6:
		for offset := 8; offset < ipv6HeaderSize; offset += 8 {
			hash = Mix(hash ^ binary.BigEndian.Uint64(ip.data[offset:]))
		}
	default:
		hash = Mix(hash ^ binary.BigEndian.Uint64(ip.data[12:]))
	}
	return Mix(hash ^ uint64(ip.getFlowIdentifier()))
}
