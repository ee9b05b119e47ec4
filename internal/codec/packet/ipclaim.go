package packet

import (
	"cmp"
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

// ClaimKind is the way in which a frame maps an IP to a MAC.
type ClaimKind uint8

const (
	// NoClaim is the kind of a frame that maps no IP.
	NoClaim ClaimKind = iota
	// ClaimByReply answers a request. A proxy sends it too, also in answer to a gratuitous ARP or to duplicate address detection.
	ClaimByReply
	// ClaimByUse gives the IP as the sender's own, in a request or a router advertisement.
	ClaimByUse
	// ClaimByAnnouncement is a multicast gratuitous ARP, or an unsolicited multicast advertisement with the O flag.
	ClaimByAnnouncement
	// ClaimByDetection is IPv6 duplicate address detection. It changes no cache, and its sender does not have the IP yet.
	ClaimByDetection
)

// IPClaim is the mapping that an ARP or neighbor discovery frame asserts.
type IPClaim struct {
	Kind ClaimKind
	IP   fabric.IP
	// MAC may differ from the frame's source.
	MAC fabric.MAC
	// IsRouter is the R flag of a neighbor advertisement, if HasRouterFlag. A router advertisement implies both.
	IsRouter, HasRouterFlag bool
}

// DecodeIPClaim returns the claim of a frame with at least EthernetHeaderSize bytes, or the zero value.
// A VLAN has IPs of its own, so a frame on one claims none.
func DecodeIPClaim(frame []byte) IPClaim {
	const vlanIDMask = 0x0fff
	switch etherType := GetEtherType(frame); {
	case HasARPType(frame):
		arp, _ := DecodeARP(frame)
		return arp.getClaim(GetDestination(frame).IsMulticast())
	case etherType == EtherTypeIPv6:
		return decodeIPv6Claim(frame)
	case etherType.isVLANTag() && len(frame) >= EthernetHeaderSize+vlanTagSize:
		tag := frame[EthernetHeaderSize:]
		if binary.BigEndian.Uint16(tag)&vlanIDMask == 0 && !EtherType(binary.BigEndian.Uint16(tag[2:])).isVLANTag() {
			return decodeEncapsulatedClaim(frame)
		}
	}
	return IPClaim{}
}

// decodeEncapsulatedClaim finds the claim behind a priority tag or an extension header. It has the weakest kind,
// because DecodeSender does not validate the message.
func decodeEncapsulatedClaim(frame []byte) IPClaim {
	sender, _ := DecodeSender(frame)
	ip := cmp.Or(sender.TargetIP, sender.IP)
	if !sender.HasLinkMAC || ip == (fabric.IP{}) {
		return IPClaim{}
	}
	return IPClaim{Kind: ClaimByReply, IP: ip, MAC: sender.LinkMAC}
}

func decodeIPv6Claim(frame []byte) IPClaim {
	if header := getIPv6Packet(frame); header != nil && isExtensionHeader(header[6]) {
		return decodeEncapsulatedClaim(frame)
	}
	if IsRouterAdvertisement(frame) {
		return IPClaim{Kind: ClaimByUse, IP: GetSourceIPv6(frame), MAC: GetSource(frame), IsRouter: true, HasRouterFlag: true}
	}
	nd, isND := DecodeND(frame)
	if !isND {
		return IPClaim{}
	}
	claim := IPClaim{Kind: ClaimByReply, IP: nd.TargetIP, MAC: cmp.Or(nd.LinkMAC, GetSource(frame)), IsRouter: nd.IsRouter, HasRouterFlag: nd.IsAdvertisement}
	switch {
	case nd.IsAdvertisement && GetDestination(frame).IsMulticast() && nd.IsOverride && !nd.IsSolicited:
		claim.Kind = ClaimByAnnouncement
	case nd.IsAdvertisement:
	case nd.SourceIP == fabric.IP{}:
		claim.Kind = ClaimByDetection
	default:
		claim.Kind, claim.IP = ClaimByUse, nd.SourceIP
	}
	return claim
}

func (arp *ARP) getClaim(isMulticast bool) IPClaim {
	claim := IPClaim{Kind: ClaimByUse, IP: arp.SenderIP.ToIP(), MAC: arp.SenderMAC}
	switch {
	case arp.SenderIP == 0:
		return IPClaim{}
	case arp.Operation == RARPRequest:
		// A rack repeats the IP of any recent ARP packet in this form, also that of a reply.
		claim.Kind = ClaimByReply
	case isMulticast && arp.IsGratuitous():
		claim.Kind = ClaimByAnnouncement
	case arp.Operation == ARPReply:
		claim.Kind = ClaimByReply
	}
	return claim
}

// GetClaimedIP returns the IP that an ARP or neighbor discovery frame gives to its own source, or the zero value.
func GetClaimedIP(frame []byte) fabric.IP {
	if claim := DecodeIPClaim(frame); claim.Kind != ClaimByDetection && claim.MAC == GetSource(frame) {
		return claim.IP
	}
	return fabric.IP{}
}
