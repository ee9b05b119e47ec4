package packet

import "bilvane.example/evpn/api/fabric"

// IsGuestControl reports whether frame is ARP, RARP, neighbor discovery or VRRP, which no stream of data may starve.
// The frame has at least EthernetHeaderSize bytes.
func IsGuestControl(frame []byte) bool {
	etherType, payload := skipVLANTags(frame)
	if etherType == EtherTypeIPv6 && len(payload) > ipv6HeaderSize {
		protocol, messageType := payload[6], payload[ipv6HeaderSize]
		return protocol == protocolVRRP || protocol == protocolICMPv6 && messageType >= routerSolicitation && messageType <= ndRedirect
	}
	return etherType == EtherTypeARP || etherType == EtherTypeRARP || etherType == EtherTypeIPv4 && len(payload) >= ipv4HeaderSize && payload[9] == protocolVRRP
}

// QueueClass is the unit that takes turns in a queue of multicast frames.
type QueueClass struct {
	vni       fabric.VNI
	isControl bool
}

// GetQueueClass separates the control protocols of a tenant segment from its data.
func GetQueueClass(vni fabric.VNI, frame []byte) QueueClass {
	return QueueClass{vni, IsGuestControl(frame)}
}

// HashDatagramFlow returns HashFlow for a datagram with a unicast frame of data. It returns zero for any other, which
// must keep its order with all datagrams.
func HashDatagramFlow(payload []byte) uint64 {
	_, _, frame := PeekFrame(payload)
	if frame == nil || GetDestination(frame).IsMulticast() || IsGuestControl(frame) {
		return 0
	}
	return HashFlow(frame)
}
