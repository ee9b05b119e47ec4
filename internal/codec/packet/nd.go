package packet

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

// EtherTypeIPv6 is interpreted only for neighbor discovery and learning.
const EtherTypeIPv6 EtherType = 0x86dd

const (
	ipv6HeaderSize = 40
	protocolICMPv6 = 58
	// ndHopLimit shows that no router has forwarded a message.
	ndHopLimit = 255
	// ndSize is the size of a solicitation or advertisement without options.
	ndSize           = 24
	ndOptionUnit     = 8
	ndSolicitation   = 135
	ndAdvertisement  = 136
	optionSourceMAC  = 1
	optionTargetMAC  = 2
	ndFlagRouter     = 0x80
	ndFlagSolicited  = 0x40
	ndFlagOverride   = 0x20
	allNodesMAC      = fabric.MAC(0x3333_0000_0001)
	multicastIPv6Tag = 0xff
)

// The ICMPv6 type of a router advertisement, and its size without options.
const routerAdvertisement, routerAdvertisementSize = 134, 16

var allNodesIP = fabric.IP{0: multicastIPv6Tag, 1: 2, 15: 1}

// ND is a neighbor solicitation or advertisement (RFC 4861).
type ND struct {
	IsAdvertisement bool
	// The flags are those of an advertisement.
	IsRouter, IsSolicited, IsOverride bool
	// HasUnknownOption means an option other than the link-layer address.
	HasUnknownOption bool
	// SourceIP is zero in duplicate address detection.
	SourceIP, DestinationIP, TargetIP fabric.IP
	// LinkMAC is the link-layer address of a solicitation's source or an advertisement's target, or zero.
	LinkMAC fabric.MAC
}

// getIPv6Packet returns the payload of frame if it starts with an IPv6 header, or nil.
func getIPv6Packet(frame []byte) []byte {
	if len(frame) < EthernetHeaderSize+ipv6HeaderSize || GetEtherType(frame) != EtherTypeIPv6 || frame[EthernetHeaderSize]>>4 != 6 {
		return nil
	}
	return frame[EthernetHeaderSize:]
}

// GetSourceIPv6 returns the source of an IPv6 packet, and zero for any other frame.
func GetSourceIPv6(frame []byte) fabric.IP {
	if header := getIPv6Packet(frame); header != nil {
		return fabric.IP(header[8:])
	}
	return fabric.IP{}
}

// IsRouterAdvertisement reports whether frame has the type, hop limit and link-local source of one (RFC 4861 section 6.1.2).
func IsRouterAdvertisement(frame []byte) bool {
	ip := getIPv6Packet(frame)
	return len(ip) >= ipv6HeaderSize+routerAdvertisementSize && ip[6] == protocolICMPv6 && ip[7] == ndHopLimit &&
		ip[ipv6HeaderSize] == routerAdvertisement && ip[8] == 0xfe && ip[9]&0xc0 == 0x80
}

func (nd *ND) getLinkOptionType() byte {
	if nd.IsAdvertisement {
		return optionTargetMAC
	}
	return optionSourceMAC
}

// computeICMPv6Checksum takes an IPv6 packet without extension headers or trailing bytes.
func computeICMPv6Checksum(ip []byte) uint16 {
	return computeIPv6Checksum(ip, protocolICMPv6)
}

// DecodeND parses a frame that passes the checks of RFC 4861 sections 7.1.1 and 7.1.2.
func DecodeND(frame []byte) (nd ND, isND bool) {
	ip := getIPv6Packet(frame)
	if len(ip) < ipv6HeaderSize+ndSize || ip[6] != protocolICMPv6 || ip[7] != ndHopLimit {
		return ND{}, false
	}
	body, length := ip[ipv6HeaderSize:], int(binary.BigEndian.Uint16(ip[4:]))
	if body[0] != ndSolicitation && body[0] != ndAdvertisement || body[1] != 0 ||
		length < ndSize || length > len(body) || length%ndOptionUnit != 0 || computeICMPv6Checksum(ip[:ipv6HeaderSize+length]) != 0 {
		return ND{}, false
	}
	nd = ND{IsAdvertisement: body[0] == ndAdvertisement, SourceIP: fabric.IP(ip[8:]), DestinationIP: fabric.IP(ip[24:]), TargetIP: fabric.IP(body[8:])}
	if nd.IsAdvertisement {
		nd.IsRouter, nd.IsSolicited, nd.IsOverride = body[4]&ndFlagRouter != 0, body[4]&ndFlagSolicited != 0, body[4]&ndFlagOverride != 0
	}
	for options := body[ndSize:length]; len(options) > 0; {
		size := int(options[1]) * ndOptionUnit
		switch {
		case size == 0 || size > len(options):
			return ND{}, false
		case options[0] == nd.getLinkOptionType() && size == ndOptionUnit:
			nd.LinkMAC = fabric.DecodeMAC(options[2:])
		default:
			nd.HasUnknownOption = true
		}
		options = options[size:]
	}
	return nd, nd.hasValidAddresses()
}

func (nd *ND) hasValidAddresses() bool {
	switch {
	case !nd.TargetIP.IsUnicast() || nd.TargetIP.ToIPv4() != 0:
		return false
	case nd.IsAdvertisement:
		return !nd.IsSolicited || nd.DestinationIP[0] != multicastIPv6Tag
	case nd.SourceIP == fabric.IP{}:
		return nd.LinkMAC == 0 && nd.DestinationIP == getSolicitedNodeIP(nd.TargetIP)
	}
	return nd.SourceIP.IsUnicast() && nd.SourceIP.ToIPv4() == 0
}

func getSolicitedNodeIP(ip fabric.IP) fabric.IP {
	return fabric.IP{0: multicastIPv6Tag, 1: 2, 11: 1, 12: 0xff, 13: ip[13], 14: ip[14], 15: ip[15]}
}

// AppendND appends the frame of nd, without unknown options.
func AppendND(buffer []byte, destination, source fabric.MAC, nd *ND) []byte {
	buffer = appendEthernetHeader(buffer, destination, source, EtherTypeIPv6)
	start, messageType := len(buffer), byte(ndSolicitation)
	if nd.IsAdvertisement {
		messageType = ndAdvertisement
	}
	buffer = appendIPv6Header(buffer, protocolICMPv6, ndHopLimit, nd.SourceIP, nd.DestinationIP)
	flags := selectFlag(nd.IsRouter, ndFlagRouter) | selectFlag(nd.IsSolicited, ndFlagSolicited) | selectFlag(nd.IsOverride, ndFlagOverride)
	buffer = append(append(buffer, messageType, 0, 0, 0, flags, 0, 0, 0), nd.TargetIP[:]...)
	if nd.LinkMAC != 0 {
		buffer = nd.LinkMAC.AppendTo(append(buffer, nd.getLinkOptionType(), 1))
	}
	return finishICMPv6(buffer, start)
}

func newAdvertisement(binding *fabric.Binding, destination fabric.IP) *ND {
	return &ND{
		IsAdvertisement: true, IsRouter: binding.IsRouter, IsSolicited: destination != allNodesIP, IsOverride: true,
		SourceIP: binding.IP, DestinationIP: destination, TargetIP: binding.IP, LinkMAC: binding.MAC,
	}
}

// AppendNDReply appends the advertisement with which the owner of binding answers request (RFC 9161
// section 3.3).
func AppendNDReply(buffer []byte, request *ND, binding *fabric.Binding) []byte {
	return AppendND(buffer, request.LinkMAC, binding.MAC, newAdvertisement(binding, request.SourceIP))
}

// AppendBindingAnnouncement appends the gratuitous ARP or unsolicited advertisement of binding's owner.
func AppendBindingAnnouncement(buffer []byte, binding *fabric.Binding) []byte {
	if ip := binding.IP.ToIPv4(); ip != 0 {
		return AppendGratuitousARP(buffer, binding.MAC, ip)
	}
	return AppendND(buffer, allNodesMAC, binding.MAC, newAdvertisement(binding, allNodesIP))
}

// AppendIPProbe is AppendProbe for either IP version. An IPv6 probe is a solicitation in a unicast
// frame (RFC 6085) to the solicited-node group, because only the answer to that has a meaningful O
// flag. Its source IP depends on the tag alone, so a switch takes one entry of the VM's neighbor cache.
func AppendIPProbe(buffer []byte, probe Probe, target fabric.MAC, targetIP fabric.IP) []byte {
	if ip := targetIP.ToIPv4(); ip != 0 {
		// TargetMAC tells a rack that the announcement of a managed VM does not answer this probe.
		return appendARP(buffer, target, EtherTypeARP, ARP{Operation: ARPRequest, SenderMAC: probe.getMAC(), SenderIP: probeSenderIP, TargetMAC: target, TargetIP: ip})
	}
	return AppendND(buffer, target, probe.getMAC(), &ND{SourceIP: probe.getIPv6(), DestinationIP: getSolicitedNodeIP(targetIP), TargetIP: targetIP, LinkMAC: probe.getMAC()})
}
