package packet

import (
	"cmp"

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
	switch etherType := GetEtherType(frame); {
	case etherType == EtherTypeIPv4:
		return IPClaim{}
	case HasARPType(frame):
		arp, _ := DecodeARP(frame)
		return arp.getClaim(GetDestination(frame).IsMulticast())
	}
	// DecodeSender decides whether there is a claim. Only a plain and valid message has a stronger kind than ClaimByReply.
	sender, isValid := DecodeSender(frame)
	if sender.isOnVLAN || sender.assertedIP == (fabric.IP{}) && sender.Message != MessageNeighborSolicitation {
		return IPClaim{}
	}
	var claim IPClaim
	if isValid {
		claim = decodePlainIPv6Claim(frame, sender.assertedMAC)
	}
	if claim.Kind != NoClaim || sender.assertedIP == (fabric.IP{}) {
		return claim
	}
	return IPClaim{Kind: ClaimByReply, IP: sender.assertedIP, MAC: cmp.Or(sender.assertedMAC, GetSource(frame))}
}

func decodePlainIPv6Claim(frame []byte, linkMAC fabric.MAC) IPClaim {
	if IsRouterAdvertisement(frame) {
		return IPClaim{Kind: ClaimByUse, IP: GetSourceIPv6(frame), MAC: cmp.Or(linkMAC, GetSource(frame)), IsRouter: true, HasRouterFlag: true}
	}
	nd, isND := DecodeND(frame)
	if !isND {
		return IPClaim{}
	}
	claim := IPClaim{Kind: ClaimByReply, IP: nd.TargetIP, MAC: cmp.Or(linkMAC, GetSource(frame)), IsRouter: nd.IsRouter, HasRouterFlag: nd.IsAdvertisement}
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

// DecodeIPv4Redirect returns the source of an ICMPv4 redirect. That maps no IP to a MAC, but a host believes it if the source is its router.
func DecodeIPv4Redirect(frame []byte) (router fabric.IP, isRedirect bool) {
	if ip := getIPv4Packet(frame); ip != nil && ip[9] != protocolICMP {
		return fabric.IP{}, false
	}
	sender, _ := DecodeSender(frame)
	return sender.IP, sender.isIPv4Redirect && !sender.isOnVLAN
}
