package dhcp

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/insomniacslk/dhcp/iana"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

const guestMAC fabric.MAC = 0x020000000001

var declaredIPv4, declaredIPv6 = net.ParseIP("10.0.0.5"), net.ParseIP("2001:db8::5")

func newOffer() *Offer {
	subnet := &vrf.Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix("10.0.0.1/24"), netip.MustParsePrefix("2001:db8::1/64")}, HasDHCP: true}
	return &Offer{Subnet: subnet, MAC: guestMAC, Declared: []fabric.IP{fabric.IP(declaredIPv4), fabric.IP(declaredIPv6)}, MTU: 1400}
}

func encodeIPv4Request(messageType dhcpv4.MessageType, modifiers ...dhcpv4.Modifier) []byte {
	request, _ := dhcpv4.New(append([]dhcpv4.Modifier{dhcpv4.WithHwAddr(guestMAC.AppendTo(nil)), dhcpv4.WithMessageType(messageType)}, modifiers...)...)
	return packet.AppendUDP(nil, &packet.UDP{SourceMAC: guestMAC, SourcePort: clientPort, DestinationPort: serverPort, Payload: request.ToBytes()})
}

func encodeIPv6Request(messageType dhcpv6.MessageType, held net.IP) []byte {
	request, _ := dhcpv6.NewSolicit(guestMAC.AppendTo(nil), dhcpv6.WithIANA(dhcpv6.OptIAAddress{IPv6Addr: held}))
	request.MessageType = messageType
	return packet.AppendUDPv6(nil, &packet.UDPv6{SourceMAC: guestMAC, SourcePort: clientPortV6, DestinationPort: serverPortV6, Payload: request.ToBytes()})
}

func TestIPv4Answers(t *testing.T) {
	requestIP := func(ip net.IP) dhcpv4.Modifier { return dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(ip)) }
	otherIP := net.ParseIP("10.0.0.6")
	for name, test := range map[string]struct {
		frame    []byte
		expected dhcpv4.MessageType
	}{
		"discover of another IP": {encodeIPv4Request(dhcpv4.MessageTypeDiscover, requestIP(otherIP)), dhcpv4.MessageTypeOffer},
		"request":                {encodeIPv4Request(dhcpv4.MessageTypeRequest, requestIP(declaredIPv4)), dhcpv4.MessageTypeAck},
		"renewal":                {encodeIPv4Request(dhcpv4.MessageTypeRequest, dhcpv4.WithClientIP(declaredIPv4)), dhcpv4.MessageTypeAck},
		"renewal of another IP":  {encodeIPv4Request(dhcpv4.MessageTypeRequest, dhcpv4.WithClientIP(otherIP)), dhcpv4.MessageTypeNak},
		"another server":         {frame: encodeIPv4Request(dhcpv4.MessageTypeRequest, requestIP(declaredIPv4), dhcpv4.WithOption(dhcpv4.OptServerIdentifier(otherIP)))},
		"nested guest":           {frame: encodeIPv4Request(dhcpv4.MessageTypeDiscover, dhcpv4.WithHwAddr((guestMAC + 1).AppendTo(nil)))},
	} {
		frame, isServed := newOffer().Answer(test.frame)
		if isServed != (test.expected != dhcpv4.MessageTypeNone) {
			t.Errorf("%s: isServed is %t, expected the type %v", name, isServed, test.expected)
		}
		if !isServed {
			continue
		}
		udp, _ := packet.DecodeUDP(frame)
		reply, err := dhcpv4.FromBytes(udp.Payload)
		if err != nil || reply.MessageType() != test.expected || reply.YourIPAddr.Equal(declaredIPv4) == (test.expected == dhcpv4.MessageTypeNak) {
			t.Errorf("%s: the reply is %v with the error %v, expected the type %v", name, reply, err, test.expected)
		}
	}
}

func answerIPv6Request(t *testing.T, messageType dhcpv6.MessageType, held net.IP) *dhcpv6.Message {
	t.Helper()
	frame, _ := newOffer().Answer(encodeIPv6Request(messageType, held))
	udp, _ := packet.DecodeUDPv6(frame)
	reply, err := dhcpv6.MessageFromBytes(udp.Payload)
	if err != nil {
		t.Fatalf("the reply to %v is invalid: %v", messageType, err)
	}
	return reply
}

func TestIPv6Answers(t *testing.T) {
	otherIP := net.ParseIP("2001:db8::6")
	for messageType, expectedCount := range map[dhcpv6.MessageType]int{dhcpv6.MessageTypeSolicit: 1, dhcpv6.MessageTypeRequest: 1, dhcpv6.MessageTypeRenew: 2, dhcpv6.MessageTypeRebind: 2} {
		reply := answerIPv6Request(t, messageType, otherIP)
		addresses := reply.Options.OneIANA().Options.Addresses()
		if len(addresses) != expectedCount || (reply.Type() == dhcpv6.MessageTypeAdvertise) != (messageType == dhcpv6.MessageTypeSolicit) {
			t.Errorf("the reply to %v is %s, expected %d addresses", messageType, reply.Summary(), expectedCount)
		}
		for _, address := range addresses {
			if (address.ValidLifetime > 0) != address.IPv6Addr.Equal(declaredIPv6) {
				t.Errorf("the reply to %v has %v, expected a lifetime only for %v", messageType, address, declaredIPv6)
			}
		}
	}
	for expected, held := range map[iana.StatusCode]net.IP{iana.StatusSuccess: declaredIPv6, iana.StatusNotOnLink: otherIP} {
		if status := answerIPv6Request(t, dhcpv6.MessageTypeConfirm, held).Options.Status(); status.StatusCode != expected {
			t.Errorf("the confirmation of %v has the status %v, expected %v", held, status, expected)
		}
	}
}

// encodeCompressedNames returns a request with a long name and pointers to it, in its own option or within an address of an IA_NA.
func encodeCompressedNames(isNested bool) []byte {
	names := slices.Concat(bytes.Repeat([]byte("\x01a"), 200), []byte{0}, bytes.Repeat([]byte{0xc0, 0}, 400))
	var option dhcpv6.Option = &dhcpv6.OptionGeneric{OptionCode: dhcpv6.OptionDomainSearchList, OptionData: names}
	if isNested {
		address := &dhcpv6.OptIAAddress{IPv6Addr: declaredIPv6, Options: dhcpv6.AddressOptions{Options: dhcpv6.Options{option}}}
		option = &dhcpv6.OptIANA{Options: dhcpv6.IdentityOptions{Options: dhcpv6.Options{address}}}
	}
	request, _ := dhcpv6.NewSolicit(guestMAC.AppendTo(nil), dhcpv6.WithOption(option))
	return packet.AppendUDPv6(nil, &packet.UDPv6{SourceMAC: guestMAC, SourcePort: clientPortV6, DestinationPort: serverPortV6, Payload: request.ToBytes()})
}

// FuzzAnswer bounds the work by the allocations, which do not depend on the host's load.
func FuzzAnswer(f *testing.F) {
	f.Add(encodeCompressedNames(false))
	f.Add(encodeCompressedNames(true))
	f.Add(encodeIPv4Request(dhcpv4.MessageTypeDiscover))
	f.Add(encodeIPv6Request(dhcpv6.MessageTypeRenew, declaredIPv6))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if !IsRequest(frame) {
			return
		}
		if count, limit := testing.AllocsPerRun(1, func() { newOffer().Answer(frame) }), 200+2*len(frame); count > float64(limit) {
			t.Errorf("a frame of %d bytes takes %v allocations, expected at most %d", len(frame), count, limit)
		}
		if reply, isServed := newOffer().Answer(frame); reply != nil && (!isServed || packet.GetSource(reply) != vrf.GatewayMAC) {
			t.Errorf("the reply is %x with isServed %t, expected a frame from the gateway", reply, isServed)
		}
	})
}
