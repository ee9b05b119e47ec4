package fabric

// The virtual MACs of VRRP end in the router's ID (RFC 9568 section 7.3).
const VRRPIPv4Prefix, VRRPIPv6Prefix MAC = 0x00_00_5e_00_01_00, 0x00_00_5e_00_02_00

// IsVRRPMAC reports whether mac is the virtual MAC of a VRRP router.
func IsVRRPMAC(mac MAC) bool {
	return mac&^0xff == VRRPIPv4Prefix || mac&^0xff == VRRPIPv6Prefix
}
