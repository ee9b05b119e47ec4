package packet

import "bilvane.example/evpn/internal/core/fabric"

// The virtual MACs of VRRP end in the router's ID (RFC 9568 section 7.3).
const (
	vrrpIPv4Prefix, vrrpIPv6Prefix fabric.MAC = 0x00_00_5e_00_01_00, 0x00_00_5e_00_02_00

	protocolVRRP = 112
	// vrrpPrefixSize covers the version and type, and the router's ID.
	vrrpPrefixSize = 2
)

// IsVRRPMAC reports whether mac is the virtual MAC of a VRRP router.
func IsVRRPMAC(mac fabric.MAC) bool {
	return mac&^0xff == vrrpIPv4Prefix || mac&^0xff == vrrpIPv6Prefix
}

// DecodeVRRP returns the virtual MAC of the router that a VRRP advertisement is for. The frame's source may be another.
func DecodeVRRP(frame []byte) (mac fabric.MAC, isAdvertisement bool) {
	var message []byte
	if ip := getIPv4Packet(frame); ip != nil && ip[9] == protocolVRRP {
		mac, message = vrrpIPv4Prefix, ip[min(len(ip), 4*int(ip[0]&0x0f)):]
	} else if ip := getIPv6Packet(frame); ip != nil && ip[6] == protocolVRRP {
		mac, message = vrrpIPv6Prefix, ip[ipv6HeaderSize:]
	}
	if len(message) < vrrpPrefixSize || message[0]&0x0f != 1 {
		return 0, false
	}
	return mac | fabric.MAC(message[1]), true
}
