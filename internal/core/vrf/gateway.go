package vrf

import (
	"net/netip"

	"bilvane.example/evpn/api/fabric"
)

// GatewayMAC is the MAC of the gateway of every subnet. It is reserved, so no VM has it.
const GatewayMAC fabric.MAC = 0xbe_00_00_00_00_01

// tagPrefix is the first octet of a tag. It has the group bit, so no switch accepts it as the source of a host's frame.
const tagPrefix = 0xbf

// GetLinkLocalGateway returns the EUI-64 address of GatewayMAC, fe80::bc00:ff:fe00:1.
func GetLinkLocalGateway() netip.Addr {
	return netip.AddrFrom16([16]byte{0: 0xfe, 1: 0x80, 8: 0xbc, 11: 0xff, 12: 0xfe, 15: 1})
}

// GetTag returns the source MAC of a frame that was routed in the network id. The rack replaces it by GatewayMAC.
func (id NetworkID) GetTag() fabric.MAC { return tagPrefix<<40 | fabric.MAC(id) }

// DecodeTag is the inverse of NetworkID.GetTag. It returns zero for any other MAC.
func DecodeTag(source fabric.MAC) NetworkID {
	if source>>40 != tagPrefix {
		return 0
	}
	return NetworkID(source) & MaxNetworkID
}

// GetRouterMAC returns the Router's MAC of the switch id, which appears only in an L3 VNI (RFC 9135 section 8.1).
func GetRouterMAC(id fabric.RouterID) fabric.MAC { return 0xbe_01<<32 | fabric.MAC(id) }
