package packet

import (
	"encoding/binary"
	"net/netip"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// RouterAdvertisement is the message of RFC 4861 section 4.2, with the DNS option of RFC 8106.
type RouterAdvertisement struct {
	MAC      fabric.MAC
	SourceIP fabric.IP
	// Lifetime is that of the router, of Prefixes and of DNS.
	Lifetime time.Duration
	MTU      int
	// IsManaged tells the host to use DHCPv6. IsAutonomous lets it form an address in each prefix of length 64.
	IsManaged, IsAutonomous bool
	Prefixes                []netip.Prefix
	DNS                     []netip.Addr
}

// IsRouterSolicitation reports whether frame has the type and the hop limit of one.
func IsRouterSolicitation(frame []byte) bool {
	ip := getIPv6Packet(frame)
	return len(ip) >= ipv6HeaderSize+routerSolicitationSize && ip[6] == protocolICMPv6 && ip[7] == ndHopLimit && ip[ipv6HeaderSize] == routerSolicitation
}

// AppendRouterAdvertisement appends a frame to all nodes.
func AppendRouterAdvertisement(buffer []byte, advertisement *RouterAdvertisement) []byte {
	const (
		optionPrefix, optionMTU, optionDNS      = 3, 5, 25
		flagManaged, flagOnLink, flagAutonomous = 0x80, 0x80, 0x40
	)
	buffer = appendEthernetHeader(buffer, allNodesMAC, advertisement.MAC, EtherTypeIPv6)
	start, seconds := len(buffer), uint32(advertisement.Lifetime/time.Second)
	buffer = appendIPv6Header(buffer, protocolICMPv6, ndHopLimit, advertisement.SourceIP, allNodesIP)
	buffer = append(buffer, routerAdvertisement, 0, 0, 0, defaultHopLimit, selectFlag(advertisement.IsManaged, flagManaged))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(buffer, uint16(seconds)), 0)
	buffer = advertisement.MAC.AppendTo(append(buffer, optionSourceMAC, 1))
	buffer = appendUint32(append(buffer, optionMTU, 1, 0, 0), uint32(advertisement.MTU))
	for _, prefix := range advertisement.Prefixes {
		buffer = append(buffer, optionPrefix, 4, byte(prefix.Bits()), flagOnLink|selectFlag(advertisement.IsAutonomous && prefix.Bits() == 64, flagAutonomous))
		buffer = append(appendUint32(appendUint32(appendUint32(buffer, seconds), seconds), uint32(0)), prefix.Masked().Addr().AsSlice()...)
	}
	if len(advertisement.DNS) > 0 {
		buffer = appendUint32(append(buffer, optionDNS, byte(1+2*len(advertisement.DNS)), 0, 0), seconds)
		for _, server := range advertisement.DNS {
			buffer = append(buffer, server.AsSlice()...)
		}
	}
	return finishICMPv6(buffer, start)
}
