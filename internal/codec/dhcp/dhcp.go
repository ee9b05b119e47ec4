// Package dhcp answers a guest's DHCP and DHCPv6 requests. It keeps no state: a port's declaration is its lease.
package dhcp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

// LeaseTime bounds how long a guest keeps the settings of a subnet that has changed.
const LeaseTime = time.Hour

const serverPort, clientPort = 67, 68

// Offer is what one port may lease.
type Offer struct {
	Subnet *vrf.Subnet
	MAC    fabric.MAC
	// Declared holds the port's IPs, of any subnet and family.
	Declared []fabric.IP
	MTU      int
}

// ListAddresses returns the declared IPs of one family that are hosts of the subnet.
func (offer *Offer) ListAddresses(isIPv6 bool) (addresses []netip.Addr) {
	for _, ip := range offer.Declared {
		address := ip.Addr()
		if gateway := offer.Subnet.FindGateway(address); address.Is6() == isIPv6 && gateway.Contains(address) && address != gateway.Addr() {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (offer *Offer) listDNSServers(isIPv6 bool) (servers []net.IP) {
	for _, server := range offer.Subnet.DNS {
		if server.Is6() == isIPv6 {
			servers = append(servers, server.AsSlice())
		}
	}
	return servers
}

// IsRequest reports whether frame is a UDP datagram for a DHCP or DHCPv6 server.
func IsRequest(frame []byte) bool {
	if udp, isUDP := packet.DecodeUDP(frame); isUDP {
		return udp.DestinationPort == serverPort && udp.SourcePort == clientPort
	}
	udp, isUDP := packet.DecodeUDPv6(frame)
	return isUDP && udp.DestinationPort == serverPortV6 && udp.SourcePort == clientPortV6
}

// Answer handles a frame for which IsRequest holds. reply may be nil. Without isServed the port has no address of that family
// in the subnet, or the request is not for the guest itself, so another server may answer.
func (offer *Offer) Answer(frame []byte) (reply []byte, isServed bool) {
	if udp, isUDP := packet.DecodeUDP(frame); isUDP {
		return offer.answerIPv4(udp.Payload)
	}
	udp, _ := packet.DecodeUDPv6(frame)
	return offer.answerIPv6(&udp)
}

func convertIP(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}

// answerIPv4 follows RFC 2131 section 4.3.
func (offer *Offer) answerIPv4(payload []byte) (reply []byte, isServed bool) {
	addresses := offer.ListAddresses(false)
	request, err := dhcpv4.FromBytes(payload)
	if err != nil || len(addresses) == 0 || request.OpCode != dhcpv4.OpcodeBootRequest || !slices.Equal(request.ClientHWAddr, offer.MAC.AppendTo(nil)) {
		return nil, false
	}
	requested, leased := convertIP(request.RequestedIPAddress()), addresses[0]
	if !requested.IsValid() {
		requested = convertIP(request.ClientIPAddr)
	}
	if slices.Contains(addresses, requested) {
		leased = requested
	}
	gateway, selected := offer.Subnet.FindGateway(leased), convertIP(request.ServerIdentifier())
	modifiers := []dhcpv4.Modifier{dhcpv4.WithOption(dhcpv4.OptServerIdentifier(gateway.Addr().AsSlice()))}
	lease := []dhcpv4.Modifier{dhcpv4.WithYourIP(leased.AsSlice()), dhcpv4.WithOption(dhcpv4.OptIPAddressLeaseTime(LeaseTime))}
	replyType := dhcpv4.MessageTypeAck
	switch messageType := request.MessageType(); {
	case messageType == dhcpv4.MessageTypeDiscover:
		replyType, modifiers = dhcpv4.MessageTypeOffer, slices.Concat(modifiers, lease, offer.listSettings(gateway))
	case messageType == dhcpv4.MessageTypeInform:
		modifiers = append(modifiers, offer.listSettings(gateway)...)
	case messageType != dhcpv4.MessageTypeRequest:
		return nil, true
	case requested != leased:
		replyType = dhcpv4.MessageTypeNak
	case selected.IsValid() && selected != gateway.Addr():
		return nil, false
	default:
		modifiers = slices.Concat(modifiers, lease, offer.listSettings(gateway), []dhcpv4.Modifier{dhcpv4.WithClientIP(request.ClientIPAddr)})
	}
	message, err := dhcpv4.NewReplyFromRequest(request, append(modifiers, dhcpv4.WithMessageType(replyType))...)
	if err != nil {
		return nil, true
	}
	udp := packet.UDP{
		DestinationMAC: offer.MAC, SourceMAC: vrf.GatewayMAC, SourceIP: fabric.ConvertAddr(gateway.Addr()), DestinationIP: fabric.ConvertAddr(leased),
		SourcePort: serverPort, DestinationPort: clientPort, Payload: message.ToBytes(),
	}
	if replyType == dhcpv4.MessageTypeNak || request.IsBroadcast() && request.ClientIPAddr.IsUnspecified() {
		udp.DestinationMAC, udp.DestinationIP = fabric.BroadcastMAC, 1<<32-1
	}
	return packet.AppendUDP(nil, &udp), true
}

func (offer *Offer) listSettings(gateway netip.Prefix) []dhcpv4.Modifier {
	settings := []dhcpv4.Modifier{
		dhcpv4.WithNetmask(net.CIDRMask(gateway.Bits(), 32)), dhcpv4.WithRouter(gateway.Addr().AsSlice()),
		dhcpv4.WithGeneric(dhcpv4.OptionInterfaceMTU, binary.BigEndian.AppendUint16(nil, uint16(offer.MTU))),
	}
	if servers := offer.listDNSServers(false); len(servers) > 0 {
		settings = append(settings, dhcpv4.WithDNS(servers...))
	}
	return settings
}
