package dhcp

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/insomniacslk/dhcp/iana"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

const serverPortV6, clientPortV6 = 547, 546

// RouterLifetime is that of a router advertisement. A rack repeats it well within that.
const RouterLifetime = 30 * time.Minute

// The sizes of the fields that precede the options of a message, of an IA_NA and of an address (RFC 8415 sections 8, 21.4 and 21.6).
const messageFieldsSize, associationFieldsSize, addressFieldsSize = 4, 12, 24

// selectOptions returns message with only the options that answerIPv6 reads, or nil if it is malformed. The library parses
// every option at any depth, and takes cubic time for a name with compression pointers.
func selectOptions(message []byte) []byte {
	return filterOptions(message, messageFieldsSize, func(code dhcpv6.OptionCode, value []byte) (selected []byte, isKept bool) {
		if code != dhcpv6.OptionIANA {
			return value, code == dhcpv6.OptionClientID || code == dhcpv6.OptionServerID || code == dhcpv6.OptionRapidCommit
		}
		return filterOptions(value, associationFieldsSize, func(code dhcpv6.OptionCode, value []byte) ([]byte, bool) {
			return value[:min(len(value), addressFieldsSize)], code == dhcpv6.OptionIAAddr
		}), true
	})
}

// filterOptions returns the first fieldsSize bytes of data and what filter keeps of the options after them, or nil if data is truncated.
func filterOptions(data []byte, fieldsSize int, filter func(code dhcpv6.OptionCode, value []byte) (selected []byte, isKept bool)) []byte {
	if len(data) < fieldsSize {
		return nil
	}
	result := slices.Clone(data[:fieldsSize])
	for data = data[fieldsSize:]; len(data) > 0; {
		if len(data) < 4 || len(data) < 4+int(binary.BigEndian.Uint16(data[2:])) {
			return nil
		}
		code, end := binary.BigEndian.Uint16(data), 4+int(binary.BigEndian.Uint16(data[2:]))
		if value, isKept := filter(dhcpv6.OptionCode(code), data[4:end]); isKept {
			result = append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(result, code), uint16(len(value))), value...)
		}
		data = data[end:]
	}
	return result
}

// answerIPv6 follows RFC 8415 section 18.3. The server's DUID is the same in every rack, so a lease survives a migration.
func (offer *Offer) answerIPv6(udp *packet.UDPv6) (reply []byte, isServed bool) {
	addresses, serverID := offer.ListAddresses(true), &dhcpv6.DUIDLL{HWType: iana.HWTypeEthernet, LinkLayerAddr: vrf.GatewayMAC.AppendTo(nil)}
	request, err := dhcpv6.MessageFromBytes(selectOptions(udp.Payload))
	if err != nil || len(addresses) == 0 || udp.SourceMAC != offer.MAC || request.Options.ServerID() != nil && !serverID.Equal(request.Options.ServerID()) {
		return nil, false
	}
	modifiers := []dhcpv6.Modifier{dhcpv6.WithServerID(serverID)}
	if servers := offer.listDNSServers(true); len(servers) > 0 {
		modifiers = append(modifiers, dhcpv6.WithDNS(servers...))
	}
	association, status := request.Options.OneIANA(), &dhcpv6.OptStatusCode{StatusCode: iana.StatusSuccess}
	refused := listRefused(association, addresses)
	switch request.Type() {
	case dhcpv6.MessageTypeConfirm, dhcpv6.MessageTypeRelease:
		if len(refused) > 0 && request.Type() == dhcpv6.MessageTypeConfirm {
			status.StatusCode = iana.StatusNotOnLink
		}
		modifiers = append(modifiers, dhcpv6.WithOption(status))
	case dhcpv6.MessageTypeSolicit, dhcpv6.MessageTypeRequest:
		modifiers = appendAssociation(modifiers, association, addresses, nil)
	default:
		modifiers = appendAssociation(modifiers, association, addresses, refused)
	}
	newReply := dhcpv6.NewReplyFromMessage
	if request.Type() == dhcpv6.MessageTypeSolicit && request.GetOneOption(dhcpv6.OptionRapidCommit) == nil {
		newReply = dhcpv6.NewAdvertiseFromSolicit
	}
	message, err := newReply(request, modifiers...)
	if err != nil {
		return nil, true
	}
	return packet.AppendUDPv6(nil, &packet.UDPv6{
		DestinationMAC: offer.MAC, SourceMAC: vrf.GatewayMAC, SourceIP: vrf.GetLinkLocalGateway().As16(), DestinationIP: udp.SourceIP,
		SourcePort: serverPortV6, DestinationPort: clientPortV6, Payload: message.ToBytes(),
	}), true
}

// maxLeasedAddresses keeps a reply within the minimum MTU of IPv6.
const maxLeasedAddresses = 16

// listRefused returns the addresses of association, which may be nil, that the port may not lease.
func listRefused(association *dhcpv6.OptIANA, addresses []netip.Addr) (refused []dhcpv6.Option) {
	if association == nil {
		return nil
	}
	for _, held := range association.Options.Addresses() {
		if !slices.Contains(addresses, convertIP(held.IPv6Addr)) && len(refused) < maxLeasedAddresses {
			refused = append(refused, &dhcpv6.OptIAAddress{IPv6Addr: held.IPv6Addr})
		}
	}
	return refused
}

// appendAssociation leases addresses in requested, unless that is nil. refused has a lifetime of zero.
func appendAssociation(modifiers []dhcpv6.Modifier, requested *dhcpv6.OptIANA, addresses []netip.Addr, refused []dhcpv6.Option) []dhcpv6.Modifier {
	if requested == nil {
		return modifiers
	}
	leased := &dhcpv6.OptIANA{IaId: requested.IaId, T1: LeaseTime / 2, T2: LeaseTime * 4 / 5}
	for _, address := range addresses[:min(len(addresses), maxLeasedAddresses)] {
		leased.Options.Add(&dhcpv6.OptIAAddress{IPv6Addr: address.AsSlice(), PreferredLifetime: LeaseTime, ValidLifetime: LeaseTime})
	}
	leased.Options.Options = append(leased.Options.Options, refused...)
	return append(modifiers, dhcpv6.WithOption(leased))
}

// AppendAdvertisement appends the router advertisement for the port, or nothing if the subnet has no IPv6 gateway.
// With allowsAnyIP the guest may choose its own addresses. A lifetime of zero withdraws the router.
func (offer *Offer) AppendAdvertisement(buffer []byte, allowsAnyIP bool, lifetime time.Duration) []byte {
	advertisement := packet.RouterAdvertisement{
		MAC: vrf.GatewayMAC, SourceIP: vrf.GetLinkLocalGateway().As16(), Lifetime: lifetime, MTU: offer.MTU,
		IsManaged: len(offer.ListAddresses(true)) > 0, IsAutonomous: allowsAnyIP,
		Prefixes: slices.DeleteFunc(slices.Clone(offer.Subnet.Gateways), func(gateway netip.Prefix) bool { return gateway.Addr().Is4() }),
		DNS:      slices.DeleteFunc(slices.Clone(offer.Subnet.DNS), netip.Addr.Is4),
	}
	if len(advertisement.Prefixes) == 0 {
		return buffer
	}
	return packet.AppendRouterAdvertisement(buffer, &advertisement)
}
