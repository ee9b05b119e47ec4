package packet

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

// The message format is that of RFC 2131 section 2, and the options are those of RFC 2132.
const (
	dhcpServerPort, dhcpClientPort = 67, 68
	dhcpClientMACOffset            = 28
	dhcpCookieOffset               = 236
	dhcpCookie                     = "\x63\x82\x53\x63"
	dhcpOptionsOffset              = dhcpCookieOffset + len(dhcpCookie)
	dhcpOptionPad                  = 0
	dhcpOptionRequestedIP          = 50
	dhcpOptionEnd                  = 255
)

// getDHCPRequestedIP returns the IP that the source of frame requests for itself, or the zero value.
func getDHCPRequestedIP(frame []byte) fabric.IP {
	udp, _ := DecodeUDP(frame)
	message := udp.Payload
	if udp.SourcePort != dhcpClientPort || udp.DestinationPort != dhcpServerPort || len(message) < dhcpOptionsOffset ||
		string(message[dhcpCookieOffset:dhcpOptionsOffset]) != dhcpCookie || fabric.DecodeMAC(message[dhcpClientMACOffset:]) != udp.SourceMAC {
		return fabric.IP{}
	}
	for options := message[dhcpOptionsOffset:]; len(options) >= 6 && options[0] != dhcpOptionEnd; {
		switch {
		case options[0] == dhcpOptionPad:
			options = options[1:]
		case options[0] == dhcpOptionRequestedIP && options[1] == 4:
			return fabric.IPv4(binary.BigEndian.Uint32(options[2:])).ToIP()
		default:
			options = options[min(2+int(options[1]), len(options)):]
		}
	}
	return fabric.IP{}
}
