package packet

import "encoding/binary"

const (
	ipv4DontFragment, ipv4MoreFragments = 0x4000, 0x2000
	// fragmentUnit is that of the fragment offset.
	fragmentUnit = 8
)

// SplitReassembled passes frame to handle, in fragments if it is an IPv4 multicast or broadcast without DF that exceeds mtu.
// A macvlan reassembles those. It overwrites frame, and returns the number of frames. An mtu of zero splits nothing.
func SplitReassembled(frame []byte, mtu int, handle func(frame []byte)) (frameCount int) {
	var ip ipPacket
	if mtu > 0 && len(frame) > EthernetHeaderSize+mtu && GetDestination(frame).IsMulticast() {
		ip.parse(frame)
	}
	ipOffset, headerSize := len(frame)-len(ip.data), len(ip.data)-len(ip.transport)
	payloadOffset, fragmentSize := ipOffset+headerSize, (mtu-headerSize)&^(fragmentUnit-1)
	if ip.transport == nil || ip.isIPv6 || ip.isFragment || binary.BigEndian.Uint16(ip.data[6:])&ipv4DontFragment != 0 ||
		len(ip.data) <= mtu || int(binary.BigEndian.Uint16(ip.data[2:])) != len(ip.data) || payloadOffset > maxOffloadedHeaderSize || fragmentSize <= 0 {
		handle(frame)
		return 1
	}
	var template [maxOffloadedHeaderSize]byte
	copy(template[:], frame[:payloadOffset])
	layout := tcpLayout{ip: ipOffset, tcp: payloadOffset}
	for start := 0; payloadOffset+start < len(frame); start += fragmentSize {
		end := min(payloadOffset+start+fragmentSize, len(frame))
		fragment, field := frame[start:end:end], uint16(start/fragmentUnit)
		if copy(fragment, template[:payloadOffset]); end < len(frame) {
			field |= ipv4MoreFragments
		}
		binary.BigEndian.PutUint16(fragment[ipOffset+6:], field)
		layout.setIPLength(fragment)
		handle(fragment)
		frameCount++
	}
	return frameCount
}
