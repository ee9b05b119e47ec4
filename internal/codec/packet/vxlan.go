package packet

import (
	"encoding/binary"
	"errors"

	"bilvane.example/evpn/api/fabric"
)

const (
	vxlanHeaderSize = 8
	vxlanHasVNI     = 0x08
)

// ErrVXLAN is the error of DecodeVXLAN.
var ErrVXLAN = errors.New("packet: expected a VXLAN header with the I flag and a VNI, and an Ethernet header")

// AppendVXLAN appends the VXLAN header and frame to buffer.
func AppendVXLAN(buffer []byte, vni fabric.VNI, frame []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, vxlanHasVNI<<56|uint64(vni&fabric.MaxVNI)<<8), frame...)
}

// DecodeVXLAN ignores the reserved fields. frame aliases payload.
func DecodeVXLAN(payload []byte) (vni fabric.VNI, frame []byte, err error) {
	if len(payload) < vxlanHeaderSize+EthernetHeaderSize || payload[0]&vxlanHasVNI == 0 {
		return 0, nil, ErrVXLAN
	}
	if vni = fabric.VNI(binary.BigEndian.Uint32(payload[4:]) >> 8); vni == 0 {
		return 0, nil, ErrVXLAN
	}
	return vni, payload[vxlanHeaderSize:], nil
}
