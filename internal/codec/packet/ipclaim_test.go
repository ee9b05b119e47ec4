package packet

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func TestDecodeIPClaim(t *testing.T) {
	const mac, other, ipv4 = fabric.MAC(2<<40 | 1), fabric.MAC(2<<40 | 2), fabric.IPv4(0x0a000001)
	ipv6, peer := fabric.IP{0: 0xfd, 15: 1}, fabric.IP{0: 0xfd, 15: 2}
	announcement := AppendBindingAnnouncement(nil, &fabric.Binding{BindingKey: fabric.BindingKey{IP: ipv6}, MAC: mac})
	withOptions := slices.Insert(slices.Clone(announcement), EthernetHeaderSize+ipv6HeaderSize, protocolICMPv6, 0, 1, 4, 0, 0, 0, 0)
	withOptions[EthernetHeaderSize+5] += 8
	withOptions[EthernetHeaderSize+6] = protocolDestinationOptions
	addTag := func(vlanID uint32) []byte {
		return InsertVLANTags(AppendGratuitousARP(nil, mac, ipv4), api.VLANTags{uint32(etherTypeCustomerTag)<<16 | 0xa000 | vlanID})
	}
	for name, test := range map[string]struct {
		frame []byte
		kind  ClaimKind
		ip    fabric.IP
	}{
		"gratuitous ARP":   {AppendGratuitousARP(nil, mac, ipv4), ClaimByAnnouncement, ipv4.ToIP()},
		"request":          {AppendARPRequest(nil, mac, ipv4, ipv4+1), ClaimByUse, ipv4.ToIP()},
		"proxy's reply":    {AppendARPReply(nil, &ARP{SenderMAC: other, SenderIP: ipv4, TargetIP: ipv4}, mac), ClaimByReply, ipv4.ToIP()},
		"ARP probe":        {AppendARPRequest(nil, mac, 0, ipv4), NoClaim, fabric.IP{}},
		"priority tag":     {addTag(0), ClaimByReply, ipv4.ToIP()},
		"VLAN":             {addTag(7), NoClaim, fabric.IP{}},
		"advertisement":    {announcement, ClaimByAnnouncement, ipv6},
		"extension header": {withOptions, ClaimByReply, ipv6},
		"solicitation":     {AppendND(nil, other, mac, &ND{SourceIP: ipv6, DestinationIP: peer, TargetIP: peer, LinkMAC: mac}), ClaimByUse, ipv6},
		"detection":        {AppendND(nil, allNodesMAC, mac, &ND{DestinationIP: getSolicitedNodeIP(ipv6), TargetIP: ipv6}), ClaimByDetection, ipv6},
	} {
		if claim := DecodeIPClaim(test.frame); claim.Kind != test.kind || claim.IP != test.ip || test.kind != NoClaim && claim.MAC != mac {
			t.Errorf("%s: got %+v, expected kind %d for %v", name, claim, test.kind, test.ip)
		}
		for size := EthernetHeaderSize; size < EthernetHeaderSize+arpSize; size++ {
			if claim := DecodeIPClaim(test.frame[:size]); claim.Kind != NoClaim {
				t.Errorf("%s: got %+v from the first %d bytes, expected no claim", name, claim, size)
			}
		}
	}
}
