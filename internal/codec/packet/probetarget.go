package packet

import (
	"encoding/binary"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// macPairSize is the offset of the first VLAN tag, or of the EtherType.
const macPairSize = 12

// DecodeProbeTarget returns the IP that the source of frame uses in ARP or neighbor discovery, or requests by DHCP.
// frame has at least EthernetHeaderSize bytes.
func DecodeProbeTarget(frame []byte) (target api.ProbeTarget, isFound bool) {
	const priorityMask, maxUntaggedSize = 0xf000, 640
	target.MAC = GetSource(frame)
	payload := frame[macPairSize:]
	for index := range target.Tags {
		if etherType := EtherType(binary.BigEndian.Uint16(payload)); !etherType.isVLANTag() || len(payload) < vlanTagSize+2 {
			break
		}
		target.Tags[index], payload = binary.BigEndian.Uint32(payload)&^priorityMask, payload[vlanTagSize:]
	}
	if target.IsTagged() {
		if macPairSize+len(payload) > maxUntaggedSize {
			return api.ProbeTarget{}, false
		}
		var untagged [maxUntaggedSize]byte
		frame = append(append(untagged[:0], frame[:macPairSize]...), payload...)
	}
	if target.IP = GetClaimedIP(frame); target.IP == (fabric.IP{}) {
		target.IP = getDHCPRequestedIP(frame)
	}
	return target, target.IP != fabric.IP{} && target.IP.IsUnicast()
}

// InsertVLANTags adds tags to an untagged frame, whose buffer it reuses.
func InsertVLANTags(frame []byte, tags api.VLANTags) []byte {
	for _, tag := range slices.Backward(tags[:]) {
		if EtherType(tag >> 16).isVLANTag() {
			frame = slices.Insert(frame, macPairSize, byte(tag>>24), byte(tag>>16), byte(tag>>8), byte(tag))
		}
	}
	return frame
}

func (etherType EtherType) isVLANTag() bool {
	return etherType == etherTypeCustomerTag || etherType == etherTypeServiceTag
}
