package learning

import (
	"net/netip"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

const (
	claimantMAC, ownerMAC fabric.MAC  = 0x0200_0000_0001, 0x0200_0000_0002
	contestedIP           fabric.IPv4 = 0xc0a80064
)

func TestClaimOutranksOwnerByRankOrAnnouncement(t *testing.T) {
	owners := [...]fabric.Binding{
		{Sequence: 1, Rank: fabric.RankReply}, {Sequence: 1, Rank: fabric.RankUse}, {Sequence: 1, Rank: fabric.RankDeclared}, {MAC: ownerMAC},
	}
	for name, test := range map[string]struct {
		claim ipClaim
		// expected is for an owner by reply, by use, by declaration, and by its route.
		expected [len(owners)]bool
	}{
		"reply":                 {ipClaim{rank: fabric.RankReply}, [...]bool{false, false, false, false}},
		"reply to a search":     {ipClaim{rank: fabric.RankReply, basis: basisSearch}, [...]bool{true, true, false, false}},
		"use":                   {ipClaim{rank: fabric.RankUse}, [...]bool{true, false, false, false}},
		"announcement":          {ipClaim{rank: fabric.RankUse, basis: basisAnnouncement}, [...]bool{true, true, false, false}},
		"declared reply":        {ipClaim{rank: fabric.RankDeclared}, [...]bool{true, true, false, false}},
		"declared announcement": {ipClaim{rank: fabric.RankDeclared, basis: basisAnnouncement}, [...]bool{true, true, true, true}},
	} {
		for index := range owners {
			if actual := test.claim.outranks(&owners[index]); actual != test.expected[index] {
				t.Errorf("%s against %+v: outranks is %t", name, owners[index], actual)
			}
		}
	}
}

func TestFrameDeterminesRankAndBasis(t *testing.T) {
	ipv6, allNodes := fabric.IP(netip.MustParseAddr("fd00::100").As16()), fabric.IP(netip.MustParseAddr("ff02::1").As16())
	advertise := func(isOverride bool) []byte {
		return packet.AppendND(nil, 0x3333_0000_0001, claimantMAC, &packet.ND{IsAdvertisement: true, IsOverride: isOverride, SourceIP: ipv6, DestinationIP: allNodes, TargetIP: ipv6})
	}
	announcement := packet.AppendGratuitousARP(nil, claimantMAC, contestedIP)
	proxyReply := packet.AppendARPReply(nil, &packet.ARP{SenderMAC: ownerMAC, SenderIP: contestedIP, TargetIP: contestedIP}, claimantMAC)
	for name, test := range map[string]struct {
		input packet.Packet
		rank  fabric.BindingRank
		basis claimBasis
	}{
		"request":                         {packet.Packet{IsFromPort: true, Frame: packet.AppendARPRequest(nil, claimantMAC, contestedIP, 1)}, fabric.RankUse, basisOrdinary},
		"gratuitous ARP of a guest":       {packet.Packet{IsFromPort: true, Frame: announcement}, fabric.RankUse, basisAnnouncement},
		"gratuitous ARP of a rack":        {packet.Packet{Frame: announcement}, fabric.RankDeclared, basisAnnouncement},
		"RARP of a rack":                  {packet.Packet{Frame: packet.AppendRARPWithIP(nil, claimantMAC, contestedIP)}, fabric.RankReply, basisOrdinary},
		"proxy's reply to gratuitous ARP": {packet.Packet{IsFromPort: true, Frame: proxyReply}, fabric.RankReply, basisOrdinary},
		"declared reply":                  {packet.Packet{IsDeclared: true, Frame: proxyReply}, fabric.RankDeclared, basisOrdinary},
		"unsolicited advertisement":       {packet.Packet{IsFromPort: true, Frame: advertise(true)}, fabric.RankUse, basisAnnouncement},
		"proxy's advertisement":           {packet.Packet{IsFromPort: true, Frame: advertise(false)}, fabric.RankReply, basisOrdinary},
	} {
		if claim := newFrameClaim(&test.input, packet.DecodeIPClaim(test.input.Frame)); claim.mac != claimantMAC || claim.rank != test.rank || claim.basis != test.basis {
			t.Errorf("%s: got %+v, expected rank %v and basis %d", name, claim, test.rank, test.basis)
		}
	}
}
