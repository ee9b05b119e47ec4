package packet

import (
	"encoding/binary"
	"slices"

	"bilvane.example/evpn/internal/core/fabric"
)

// macPairSize is the offset of the first VLAN tag, or of the EtherType.
const macPairSize = 12

// VLANTags holds the outer and the inner tag of a frame, each as its TPID above its VLAN ID. An absent tag is zero.
type VLANTags [2]uint32

// ProbeTarget is an IP at which a MAC may answer a probe that has Tags.
type ProbeTarget struct {
	MAC  fabric.MAC `json:"mac"`
	IP   fabric.IP  `json:"ip"`
	Tags VLANTags   `json:"vlan_tags,omitzero"`
}

// DecodeProbeTarget returns the IP that the source of frame uses in ARP or neighbor discovery, or requests by DHCP.
// frame has at least EthernetHeaderSize bytes.
func DecodeProbeTarget(frame []byte) (target ProbeTarget, isFound bool) {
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
			return ProbeTarget{}, false
		}
		var untagged [maxUntaggedSize]byte
		frame = append(append(untagged[:0], frame[:macPairSize]...), payload...)
	}
	if target.IP = GetClaimedIP(frame); target.IP == (fabric.IP{}) {
		target.IP = getDHCPRequestedIP(frame)
	}
	return target, target.IP != fabric.IP{} && target.IP.IsUnicast()
}

// IsTagged reports whether target is on a VLAN.
func (target ProbeTarget) IsTagged() bool { return target.Tags != VLANTags{} }

// InsertVLANTags adds tags to an untagged frame, whose buffer it reuses.
func InsertVLANTags(frame []byte, tags VLANTags) []byte {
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
