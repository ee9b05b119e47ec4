package packet

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// Linux draws an address with probeMACPrefix for 1 in 64 devices, and a Probe takes all of its other bits. So a probe and its
// reply are recognized by that MAC together with the probe's own IP, which no host has (journal/reserved-macs.md).

func (probe Probe) getIPv6() fabric.IP {
	return fabric.IP{0: 0xfe, 1: 0x80, 8: probeMACPrefix, 14: byte(probe.Tag >> 8), 15: byte(probe.Tag)}
}

// IsProbe reports whether frame, which has at least EthernetHeaderSize bytes, is from a probe's addresses.
func IsProbe(frame []byte) bool {
	source := GetSource(frame)
	probe, hasPrefix := DecodeProbeMAC(source)
	if !hasPrefix {
		return false
	}
	arp, _ := DecodeARP(frame)
	return source.IsReserved() || arp.SenderIP == probeSenderIP || GetSourceIPv6(frame) == probe.getIPv6()
}

// IsProbeReply is IsProbe for the destination of frame.
func IsProbeReply(frame []byte) bool {
	destination := GetDestination(frame)
	probe, hasPrefix := DecodeProbeMAC(destination)
	if !hasPrefix {
		return false
	}
	arp, _ := DecodeARP(frame)
	return destination.IsReserved() && destination != vrf.GatewayMAC || arp.TargetIP == probeSenderIP || GetDestinationIP(frame) == probe.getIPv6()
}

// IsProbe reports whether arp is the content of a probe.
func (arp *ARP) IsProbe() bool {
	_, hasPrefix := DecodeProbeMAC(arp.SenderMAC)
	return hasPrefix && arp.SenderIP == probeSenderIP
}

// HasValidSource reports whether a host may have sent frame in the tenant segment vni.
func HasValidSource(vni fabric.VNI, frame []byte) bool {
	return IsValidKey(fabric.Key{VNI: vni, MAC: GetSource(frame)}) && !IsProbe(frame)
}
