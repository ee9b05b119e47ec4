package packet

import (
	"cmp"
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// The other decoders accept only the frames that the fabric acts on. DecodeSender must find what any receiver could
// read in a frame, so it follows every encapsulation that a host accepts, and verifies no checksum or hop limit.

// Message is the purpose of a frame, as far as a port's policy distinguishes it.
type Message uint8

const (
	// MessageNotIP is neither IP nor ARP.
	MessageNotIP Message = iota
	// MessageData is any other IP packet, and each fragment but the first.
	MessageData
	// MessageARP includes RARP.
	MessageARP
	// MessageNeighborSolicitation includes duplicate address detection.
	MessageNeighborSolicitation
	MessageNeighborAdvertisement
	MessageRouterSolicitation
	// MessageRouterAdvertisement includes the advertisement of ICMPv4, and the redirect of ICMPv6.
	MessageRouterAdvertisement
	// MessageGroupMembership is IGMP, or a report of MLD.
	MessageGroupMembership
	// MessageDHCPClient is DHCPv4 from a client to a server.
	MessageDHCPClient
	// MessageDHCPServer is DHCPv4 or DHCPv6 to a client, or from a server or relay.
	MessageDHCPServer
)

const (
	// etherTypeLegacyTag preceded etherTypeServiceTag. A value below minEtherType is the length of an 802.3 frame.
	etherTypeLegacyTag, minEtherType EtherType = 0x9100, 0x0600
	// snapPrefix is followed by the last octet of an OUI, which differs between RFC 1042 and 802.1H, and an EtherType.
	snapPrefix, snapHeaderSize = "\xaa\xaa\x03\x00\x00", 8

	protocolAuthentication, protocolMobility, protocolHIP, protocolShim6 = 51, 135, 139, 140
	dhcpv6ClientPort, dhcpv6ServerPort                                   = 546, 547

	icmpRedirect, icmpRouterAdvertisement = 5, 9
	mldReport, mldDone, mldv2Report       = 131, 132, 143
	routerSolicitation, ndRedirect        = 133, 137
	routerSolicitationSize                = 8
	ndRedirectSize, minTransportSize      = 40, 4
)

// Sender is what a frame states about its sender, besides its source MAC.
type Sender struct {
	Message Message
	// IP is the source of an IP packet, or the sender in ARP. It is the zero value for 0.0.0.0 and for ::.
	IP fabric.IP
	// TargetIP is set for MessageNeighborAdvertisement.
	TargetIP fabric.IP
	// LinkMAC is the sender in ARP, or the link-layer address option of neighbor discovery. It is valid with HasLinkMAC.
	LinkMAC    fabric.MAC
	HasLinkMAC bool
	// isOnVLAN means that a tag has a VLAN ID, unlike a priority tag.
	isOnVLAN bool
	// isIPv4Redirect marks an ICMPv4 redirect, which is MessageData.
	isIPv4Redirect bool
	// assertedIP is the IP whose entry in a receiver's neighbor cache the message may change, or the zero value. An invalid frame may have one.
	assertedIP fabric.IP
	// assertedMAC is that entry's new MAC, or zero if the message has none or several.
	assertedMAC fabric.MAC
}

// DecodeSender parses frame, which has at least EthernetHeaderSize bytes. isValid is false if receivers could disagree
// about the result: a header is truncated or continues in another fragment, or neighbor discovery is fragmented (RFC 6980).
func DecodeSender(frame []byte) (sender Sender, isValid bool) {
	const vlanIDMask = 0x0fff
	etherType, payload := GetEtherType(frame), frame[EthernetHeaderSize:]
	for {
		headerSize := vlanTagSize
		switch {
		case etherType == EtherTypeARP || etherType == EtherTypeRARP:
			isValid = sender.decodeARP(payload)
			return sender, isValid
		case etherType == EtherTypeIPv4:
			isValid = sender.decodeIPv4(payload)
			return sender, isValid
		case etherType == EtherTypeIPv6:
			isValid = sender.decodeIPv6(payload)
			return sender, isValid
		case etherType < minEtherType && len(payload) >= snapHeaderSize && string(payload[:len(snapPrefix)]) == snapPrefix:
			headerSize = snapHeaderSize
		case !etherType.isVLANTag() && etherType != etherTypeLegacyTag:
			return sender, true
		case len(payload) < vlanTagSize:
			return sender, false
		default:
			sender.isOnVLAN = sender.isOnVLAN || binary.BigEndian.Uint16(payload)&vlanIDMask != 0
		}
		etherType, payload = EtherType(binary.BigEndian.Uint16(payload[headerSize-2:])), payload[headerSize:]
	}
}

func (sender *Sender) setIPv4(field []byte) {
	if ip := fabric.IPv4(binary.BigEndian.Uint32(field)); ip != 0 {
		sender.IP = ip.ToIP()
	}
}

// decodeARP ignores the hardware type, because Linux accepts that of IEEE 802 too.
func (sender *Sender) decodeARP(body []byte) (isValid bool) {
	if len(body) < arpSize || string(body[2:len(arpFormat)]) != arpFormat[2:] {
		return false
	}
	sender.Message, sender.LinkMAC, sender.HasLinkMAC = MessageARP, fabric.DecodeMAC(body[8:]), true
	sender.setIPv4(body[14:])
	sender.assertedIP, sender.assertedMAC = sender.IP, sender.LinkMAC
	return true
}

func (sender *Sender) decodeIPv4(ip []byte) (isValid bool) {
	const offsetMask = 0x1fff
	if len(ip) < ipv4HeaderSize || ip[0]>>4 != 4 {
		return false
	}
	// The padding of a frame is no part of a first fragment, so it must not be taken for the ports.
	headerSize, size := 4*int(ip[0]&0x0f), int(binary.BigEndian.Uint16(ip[2:]))
	if headerSize < ipv4HeaderSize || size < headerSize || size > len(ip) {
		return false
	}
	sender.Message = MessageData
	sender.setIPv4(ip[12:])
	if binary.BigEndian.Uint16(ip[6:])&offsetMask != 0 {
		return true
	}
	protocol, transport := ip[9], ip[headerSize:size]
	switch {
	case protocol == protocolIGMP:
		sender.Message = MessageGroupMembership
	case protocol != protocolICMP && protocol != protocolUDP:
	case len(transport) < minTransportSize:
		return false
	case protocol == protocolUDP:
		sender.classifyUDP(transport, dhcpClientPort, dhcpServerPort)
	case transport[0] == icmpRouterAdvertisement:
		sender.Message = MessageRouterAdvertisement
	case transport[0] == icmpRedirect:
		sender.isIPv4Redirect = true
	}
	return true
}

func (sender *Sender) classifyUDP(header []byte, clientPort, serverPort uint16) {
	switch source, destination := binary.BigEndian.Uint16(header), binary.BigEndian.Uint16(header[2:]); {
	case source == serverPort || destination == clientPort:
		sender.Message = MessageDHCPServer
	case source == dhcpClientPort && destination == dhcpServerPort && serverPort == dhcpServerPort:
		sender.Message = MessageDHCPClient
	}
}

func (sender *Sender) decodeIPv6(ip []byte) (isValid bool) {
	if len(ip) < ipv6HeaderSize || ip[0]>>4 != 6 {
		return false
	}
	size := ipv6HeaderSize + int(binary.BigEndian.Uint16(ip[4:]))
	if sender.Message, sender.IP = MessageData, fabric.IP(ip[8:]); size > len(ip) {
		return false
	}
	if size == ipv6HeaderSize && ip[6] == protocolHopByHop {
		// Linux takes this for a jumbogram, and reads to the end of the frame.
		sender.decodeIPv6Payload(ip[6], ip[ipv6HeaderSize:])
		return false
	}
	return sender.decodeIPv6Payload(ip[6], ip[ipv6HeaderSize:size]) && !sender.IP.Addr().Is4()
}

func (sender *Sender) decodeIPv6Payload(protocol uint8, payload []byte) (isValid bool) {
	const headerUnit = 8
	isFragment := false
	for isExtensionHeader(protocol) {
		if len(payload) < headerUnit {
			return false
		}
		headerSize := headerUnit * (1 + int(payload[1]))
		switch protocol {
		case protocolAuthentication:
			headerSize = 4 * (2 + int(payload[1]))
		case protocolFragment:
			if headerSize, isFragment = headerUnit, true; binary.BigEndian.Uint16(payload[2:])>>3 != 0 {
				return true
			}
		}
		if headerSize > len(payload) {
			return false
		}
		protocol, payload = payload[0], payload[headerSize:]
	}
	switch {
	case protocol != protocolICMPv6 && protocol != protocolUDP:
	case len(payload) < minTransportSize:
		return false
	case protocol == protocolUDP:
		sender.classifyUDP(payload, dhcpv6ClientPort, dhcpv6ServerPort)
	default:
		return sender.decodeICMPv6(payload, isFragment)
	}
	return true
}

// isExtensionHeader follows the list of RFC 7045 section 4, without ESP, whose payload is opaque.
func isExtensionHeader(protocol uint8) bool {
	switch protocol {
	case protocolHopByHop, protocolRouting, protocolFragment, protocolAuthentication, protocolDestinationOptions, protocolMobility, protocolHIP, protocolShim6:
		return true
	}
	return false
}

func (sender *Sender) decodeICMPv6(body []byte, isFragment bool) (isValid bool) {
	size := ndSize
	switch body[0] {
	case ndSolicitation:
		sender.Message = MessageNeighborSolicitation
	case ndAdvertisement:
		sender.Message = MessageNeighborAdvertisement
	case routerSolicitation:
		sender.Message, size = MessageRouterSolicitation, routerSolicitationSize
	case routerAdvertisement:
		sender.Message, size = MessageRouterAdvertisement, routerAdvertisementSize
	case ndRedirect:
		sender.Message = MessageRouterAdvertisement
		return len(body) >= ndRedirectSize && sender.decodeRedirect(body) && !isFragment
	case mldReport, mldDone, mldv2Report:
		sender.Message = MessageGroupMembership
		return true
	default:
		return true
	}
	if len(body) < size {
		return false
	}
	if sender.Message == MessageNeighborAdvertisement {
		sender.TargetIP = fabric.IP(body[8:])
	}
	if sender.assertedIP = cmp.Or(sender.TargetIP, sender.IP); !sender.decodeLinkOptions(body[size:]) {
		return false
	}
	sender.assertedMAC = sender.LinkMAC
	return !isFragment && !sender.TargetIP.Addr().Is4()
}

// decodeRedirect sets no LinkMAC, because its link-layer address is that of the better next hop. A redirect in the name of the gateway
// claims the gateway's address.
func (sender *Sender) decodeRedirect(body []byte) (isValid bool) {
	if sender.assertedIP = sender.IP; sender.IP.Addr() == vrf.GetLinkLocalGateway() {
		return true
	}
	var target Sender
	if sender.assertedIP, isValid = fabric.IP(body[8:]), target.decodeLinkOptions(body[ndRedirectSize:]); isValid {
		sender.assertedMAC = target.LinkMAC
	}
	return isValid
}

// decodeLinkOptions refuses two different link-layer addresses, because receivers may use either.
func (sender *Sender) decodeLinkOptions(options []byte) (isValid bool) {
	for len(options) > 0 {
		if len(options) < ndOptionUnit || options[1] == 0 || int(options[1])*ndOptionUnit > len(options) {
			return false
		}
		if options[0] == optionSourceMAC || options[0] == optionTargetMAC {
			mac := fabric.DecodeMAC(options[2:])
			if sender.HasLinkMAC && sender.LinkMAC != mac {
				return false
			}
			sender.LinkMAC, sender.HasLinkMAC = mac, true
		}
		options = options[int(options[1])*ndOptionUnit:]
	}
	return true
}

// IsLinkConstrained reports whether destination is a group address that no bridge forwards, such as those of
// spanning tree, PAUSE, LACP and LLDP (IEEE 802.1Q table 8-1).
func IsLinkConstrained(destination fabric.MAC) bool { return destination&^0x0f == 0x01_80_c2_00_00_00 }

// GetLinkLocalIP returns the IPv6 link-local address with the modified EUI-64 of mac (RFC 4291 appendix A).
func GetLinkLocalIP(mac fabric.MAC) fabric.IP {
	return fabric.IP{0: 0xfe, 1: 0x80, 8: byte(mac>>40) ^ 2, 9: byte(mac >> 32), 10: byte(mac >> 24), 11: 0xff, 12: 0xfe, 13: byte(mac >> 16), 14: byte(mac >> 8), 15: byte(mac)}
}
