package packet

import "bilvane.example/evpn/api/fabric"

const (
	protocolVRRP = 112
	// vrrpPrefixSize covers the version and type, and the router's ID.
	vrrpPrefixSize = 2
)

// DecodeVRRP returns the virtual MAC of the router that a VRRP advertisement is for. The frame's source may be another.
func DecodeVRRP(frame []byte) (mac fabric.MAC, isAdvertisement bool) {
	var message []byte
	if ip := getIPv4Packet(frame); ip != nil && ip[9] == protocolVRRP {
		mac, message = fabric.VRRPIPv4Prefix, ip[min(len(ip), 4*int(ip[0]&0x0f)):]
	} else if ip := getIPv6Packet(frame); ip != nil && ip[6] == protocolVRRP {
		mac, message = fabric.VRRPIPv6Prefix, ip[ipv6HeaderSize:]
	}
	if len(message) < vrrpPrefixSize || message[0]&0x0f != 1 {
		return 0, false
	}
	return mac | fabric.MAC(message[1]), true
}
