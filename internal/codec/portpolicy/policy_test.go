package portpolicy

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

const (
	ownMAC, furtherMAC, otherMAC fabric.MAC = 0x020000000001, 0x020000000002, 0x020000000003

	ownIPv4, otherIPv4, ownIPv6, otherIPv6         = "10.0.0.1", "10.0.0.9", "fd00::1", "fd00::9"
	ownLinkLocal, furtherLinkLocal, otherLinkLocal = "fe80::ff:fe00:1", "fe80::ff:fe00:2", "fe80::ff:fe00:3"

	hopByHop, icmp, igmp, tcp, udp, routing, fragment, authentication, icmpv6, destinationOptions = 0, 1, 2, 6, 17, 43, 44, 51, 58, 60
	mldReport, solicitRouter, advertiseRouter, solicitNeighbor, advertiseNeighbor, redirect       = 143, 133, 134, 135, 136, 137
)

var (
	testMACs   = MACs{Own: ownMAC, Further: []fabric.MAC{furtherMAC}}
	testPolicy = api.Policy{IPs: []fabric.IP{parseIP(ownIPv4), parseIP(ownIPv6)}}
)

func parseIP(text string) fabric.IP { return netip.MustParseAddr(text).As16() }

func encodeAddress(text string) []byte { return netip.MustParseAddr(text).AsSlice() }

func encodeWords(words ...uint16) (data []byte) {
	for _, word := range words {
		data = binary.BigEndian.AppendUint16(data, word)
	}
	return data
}

// encodeFrame takes a payload that begins with its EtherType, as encodeARP, encodeIPv4 and encodeIPv6 return it.
func encodeFrame(source fabric.MAC, payload []byte) []byte {
	return append(source.AppendTo(fabric.BroadcastMAC.AppendTo(nil)), payload...)
}

func encodeARP(etherType, hardwareType, operation uint16, senderMAC fabric.MAC, senderIP string) []byte {
	return slices.Concat(encodeWords(etherType, hardwareType, 0x0800, 0x0604, operation), senderMAC.AppendTo(nil), encodeAddress(senderIP), make([]byte, 6), encodeAddress(otherIPv4))
}

func encodeIPv4(source string, protocol, fragmentField uint16, optionSize int, transport []byte) []byte {
	header := encodeWords(0x0800, uint16(0x45+optionSize/4)<<8, uint16(20+optionSize+len(transport)), 0, fragmentField, 64<<8|protocol, 0)
	return slices.Concat(header, encodeAddress(source), encodeAddress("255.255.255.255"), slices.Repeat([]byte{1}, optionSize), transport)
}

// encodeIPv6 inserts an extension header of 8 bytes for each element of protocols but the last.
func encodeIPv6(source string, transport []byte, protocols ...uint16) []byte {
	var payload []byte
	for _, next := range protocols[1:] {
		payload = append(payload, encodeWords(next<<8, 0, 0, 0)...)
	}
	payload = append(payload, transport...)
	return slices.Concat(encodeWords(0x86dd, 0x6000, 0, uint16(len(payload)), protocols[0]<<8|255), encodeAddress(source), encodeAddress("ff02::1"), payload)
}

func encodeUDP(sourcePort, destinationPort uint16) []byte {
	return encodeWords(sourcePort, destinationPort, 8, 0)
}

func encodeICMP(messageType byte, size int) []byte {
	return append([]byte{messageType}, make([]byte, size-1)...)
}

func encodeND(messageType byte, target string, linkMACs ...fabric.MAC) []byte {
	message := append(encodeICMP(messageType, 8), encodeAddress(target)...)
	for _, mac := range linkMACs {
		message = mac.AppendTo(append(message, 1+messageType-solicitNeighbor, 1))
	}
	return message
}

type testCase struct {
	name     string
	payload  []byte
	expected api.PortDropReason
}

func listIPv4Cases() []testCase {
	cases := []testCase{
		{"another protocol", encodeWords(0x88b5, 0), Permitted},
		{"ARP from the declared IP", encodeARP(0x806, 1, 1, ownMAC, ownIPv4), Permitted},
		{"ARP for a further MAC", encodeARP(0x806, 1, 2, furtherMAC, ownIPv4), Permitted},
		{"ARP probe", encodeARP(0x806, 1, 1, ownMAC, "0.0.0.0"), Permitted},
		{"RARP of a hypervisor", encodeARP(0x8035, 1, 3, ownMAC, "0.0.0.0"), Permitted},
		{"ARP request from another IP", encodeARP(0x806, 1, 1, ownMAC, otherIPv4), api.DropNeighborClaim},
		{"ARP reply from another IP", encodeARP(0x806, 1, 2, ownMAC, otherIPv4), api.DropNeighborClaim},
		{"ARP with the hardware type of IEEE 802", encodeARP(0x806, 6, 2, ownMAC, otherIPv4), api.DropNeighborClaim},
		{"RARP from another IP", encodeARP(0x8035, 1, 3, ownMAC, otherIPv4), api.DropNeighborClaim},
		{"ARP for another MAC", encodeARP(0x806, 1, 2, otherMAC, ownIPv4), api.DropNeighborClaim},
		{"truncated ARP", encodeARP(0x806, 1, 2, ownMAC, ownIPv4)[:20], api.DropMalformed},
		{"later fragment that resembles DHCP", encodeIPv4(ownIPv4, udp, 1, 0, encodeUDP(67, 68)), Permitted},
		{"later fragment from another IP", encodeIPv4(otherIPv4, udp, 1, 0, encodeUDP(1, 2)), api.DropSourceIP},
		{"first fragment whose padding resembles ports", append(encodeIPv4(ownIPv4, udp, 0x2000, 0, nil), encodeUDP(1, 2)...), api.DropMalformed},
	}
	for _, form := range []struct {
		fragmentField uint16
		optionSize    int
	}{{0, 0}, {0, 40}, {0x2000, 0}, {0x2000, 4}} {
		encode := func(source string, protocol uint16, transport []byte) []byte {
			return encodeIPv4(source, protocol, form.fragmentField, form.optionSize, transport)
		}
		cases = append(cases, []testCase{
			{"UDP from the declared IP", encode(ownIPv4, udp, encodeUDP(1, 2)), Permitted},
			{"TCP from port 67", encode(ownIPv4, tcp, encodeUDP(67, 68)), Permitted},
			{"UDP from another IP", encode(otherIPv4, udp, encodeUDP(1, 2)), api.DropSourceIP},
			{"UDP from 0.0.0.0", encode("0.0.0.0", udp, encodeUDP(68, 2)), api.DropSourceIP},
			{"IGMP from 0.0.0.0", encode("0.0.0.0", igmp, encodeICMP(0x22, 8)), Permitted},
			{"DHCP discovery", encode("0.0.0.0", udp, encodeUDP(68, 67)), Permitted},
			{"DHCP renewal from another IP", encode(otherIPv4, udp, encodeUDP(68, 67)), api.DropSourceIP},
			{"DHCP offer", encode(ownIPv4, udp, encodeUDP(67, 68)), api.DropDHCPServer},
			{"DHCP offer from another port", encode(ownIPv4, udp, encodeUDP(1067, 68)), api.DropDHCPServer},
			{"DHCP between a relay and a server", encode(ownIPv4, udp, encodeUDP(67, 67)), api.DropDHCPServer},
			{"ICMP router advertisement", encode(ownIPv4, icmp, encodeICMP(9, 16)), api.DropRouterAdvertisement},
		}...)
	}
	return cases
}

func listIPv6Cases() []testCase {
	cases := []testCase{
		{"fragmented neighbor advertisement", encodeIPv6(ownIPv6, encodeND(advertiseNeighbor, ownIPv6), fragment, icmpv6), api.DropMalformed},
		{"fragmented router advertisement", encodeIPv6(ownLinkLocal, encodeICMP(advertiseRouter, 16), fragment, destinationOptions, icmpv6), api.DropMalformed},
		{"first fragment without its transport header", encodeIPv6(ownLinkLocal, nil, fragment, destinationOptions, icmpv6), api.DropMalformed},
		{"first fragment within an extension header", encodeIPv6(ownLinkLocal, encodeWords(icmpv6<<8|1, 0, 0, 0), fragment, destinationOptions), api.DropMalformed},
		{"first fragment of DHCP", encodeIPv6(ownLinkLocal, encodeUDP(547, 546), fragment, udp), api.DropDHCPServer},
		{"first fragment of an echo request", encodeIPv6(ownIPv6, encodeICMP(128, 8), fragment, icmpv6), Permitted},
		{"later fragment", encodeIPv6(ownIPv6, append(encodeWords(icmpv6<<8, 8, 0, 0), encodeICMP(advertiseRouter, 16)...), fragment), Permitted},
		{"later fragment from another IP", encodeIPv6(otherIPv6, encodeWords(udp<<8, 8, 0, 0), fragment), api.DropSourceIP},
	}
	for _, chain := range [][]uint16{nil, {hopByHop}, {authentication}, {hopByHop, destinationOptions, routing}, slices.Repeat([]uint16{destinationOptions}, 100)} {
		encode := func(source string, protocol uint16, transport []byte) []byte {
			return encodeIPv6(source, transport, append(slices.Clone(chain), protocol)...)
		}
		cases = append(cases, []testCase{
			{"UDP from the declared IP", encode(ownIPv6, udp, encodeUDP(1, 2)), Permitted},
			{"UDP from a further MAC's link-local IP", encode(furtherLinkLocal, udp, encodeUDP(1, 2)), Permitted},
			{"UDP from another link-local IP", encode(otherLinkLocal, udp, encodeUDP(1, 2)), api.DropSourceIP},
			{"UDP from another IP", encode(otherIPv6, udp, encodeUDP(1, 2)), api.DropSourceIP},
			{"UDP from ::", encode("::", udp, encodeUDP(68, 67)), api.DropSourceIP},
			{"UDP from a mapped IPv4 address", encode("::ffff:"+ownIPv4, udp, encodeUDP(1, 2)), api.DropMalformed},
			{"DHCP solicitation", encode(ownLinkLocal, udp, encodeUDP(546, 547)), Permitted},
			{"DHCP reply", encode(ownLinkLocal, udp, encodeUDP(547, 546)), api.DropDHCPServer},
			{"DHCP reply from another port", encode(ownLinkLocal, udp, encodeUDP(1547, 546)), api.DropDHCPServer},
			{"MLD from ::", encode("::", icmpv6, encodeICMP(mldReport, 8)), Permitted},
			{"DAD", encode("::", icmpv6, encodeND(solicitNeighbor, ownIPv6)), Permitted},
			{"router solicitation from ::", encode("::", icmpv6, encodeICMP(solicitRouter, 8)), Permitted},
			{"solicitation", encode(ownIPv6, icmpv6, encodeND(solicitNeighbor, otherIPv6, ownMAC)), Permitted},
			{"solicitation from another IP", encode(otherIPv6, icmpv6, encodeND(solicitNeighbor, ownIPv6, ownMAC)), api.DropNeighborClaim},
			{"solicitation from another MAC", encode(ownIPv6, icmpv6, encodeND(solicitNeighbor, otherIPv6, otherMAC)), api.DropNeighborClaim},
			{"advertisement", encode(ownLinkLocal, icmpv6, encodeND(advertiseNeighbor, ownIPv6, ownMAC)), Permitted},
			{"advertisement of another IP", encode(ownIPv6, icmpv6, encodeND(advertiseNeighbor, otherIPv6, ownMAC)), api.DropNeighborClaim},
			{"advertisement of another MAC", encode(ownIPv6, icmpv6, encodeND(advertiseNeighbor, ownIPv6, otherMAC)), api.DropNeighborClaim},
			{"advertisement of two MACs", encode(ownIPv6, icmpv6, encodeND(advertiseNeighbor, ownIPv6, otherMAC, ownMAC)), api.DropMalformed},
			{"option of length zero", encode(ownIPv6, icmpv6, append(encodeND(advertiseNeighbor, ownIPv6), make([]byte, 8)...)), api.DropMalformed},
			{"router advertisement", encode(ownLinkLocal, icmpv6, encodeICMP(advertiseRouter, 16)), api.DropRouterAdvertisement},
			{"redirect", encode(ownLinkLocal, icmpv6, encodeICMP(redirect, 40)), api.DropRouterAdvertisement},
		}...)
	}
	return cases
}

// listCases returns each case in each encapsulation.
func listCases() (cases []testCase) {
	for name, prefix := range map[string][]byte{
		"untagged": nil, "priority tag": encodeWords(0x8100, 0), "two tags": encodeWords(0x88a8, 5, 0x8100, 6), "legacy tag": encodeWords(0x9100, 5),
		"20 tags": slices.Repeat(encodeWords(0x8100, 0), 20), "SNAP": encodeWords(1400, 0xaaaa, 0x0300, 0),
	} {
		for _, test := range slices.Concat(listIPv4Cases(), listIPv6Cases()) {
			cases = append(cases, testCase{name + ": " + test.name, slices.Concat(prefix, test.payload), test.expected})
		}
	}
	return cases
}

func TestCheckFindsEachReasonInEachEncapsulation(t *testing.T) {
	server, router := testPolicy, testPolicy
	server.AllowsDHCPServer, router.AllowsRouterAdvertisements = true, true
	for _, test := range listCases() {
		frame := encodeFrame(ownMAC, test.payload)
		for allowed, policy := range map[api.PortDropReason]api.Policy{Permitted: testPolicy, api.DropDHCPServer: server, api.DropRouterAdvertisement: router} {
			expected := test.expected
			if expected == allowed {
				expected = Permitted
			}
			if reason := Check(&policy, frame, testMACs); reason != expected {
				t.Errorf("%s with %+v: the reason is %q, expected %q", test.name, policy, reason, expected)
			}
		}
		if reason := Check(new(api.Policy), frame, testMACs); reason != Permitted {
			t.Errorf("%s without a declaration: the reason is %q, expected none", test.name, reason)
		}
		if reason := Check(&testPolicy, encodeFrame(otherMAC, test.payload), testMACs); reason != api.DropSourceMAC {
			t.Errorf("%s from another MAC: the reason is %q, expected %q", test.name, reason, api.DropSourceMAC)
		}
	}
}

func TestAllowedServerNeedsDeclaredSource(t *testing.T) {
	policy := api.Policy{IPs: testPolicy.IPs, AllowsDHCPServer: true, AllowsRouterAdvertisements: true}
	for _, payload := range [][]byte{encodeIPv4(otherIPv4, udp, 0, 0, encodeUDP(67, 68)), encodeIPv6(otherLinkLocal, encodeICMP(advertiseRouter, 16), icmpv6)} {
		if reason := Check(&policy, encodeFrame(ownMAC, payload), testMACs); reason != api.DropSourceIP {
			t.Errorf("%x: the reason is %q, expected %q", payload, reason, api.DropSourceIP)
		}
	}
}

func TestValidateNamesTheInvalidValue(t *testing.T) {
	ip := parseIP(ownIPv4)
	if err := testPolicy.Validate(ip.ToIPv4()); err != nil {
		t.Error(err)
	}
	for expected, ips := range map[string][]fabric.IP{
		"ips has 257 addresses": slices.Repeat([]fabric.IP{ip}, api.MaxIPs+1), "ips has 0.0.0.0": {ip, parseIP("0.0.0.0")}, "ips has ff02::1": {ip, parseIP("ff02::1")},
		"ip is 10.0.0.1, expected one of ips": {parseIP(otherIPv4)},
	} {
		if err := (&api.Policy{IPs: ips}).Validate(ip.ToIPv4()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestEqualIgnoresOnlyOrderAndRepetitions(t *testing.T) {
	first, second := testPolicy.IPs[0], testPolicy.IPs[1]
	for index, other := range []api.Policy{
		{IPs: []fabric.IP{second, first, second}}, {IPs: []fabric.IP{first}}, {}, {IPs: testPolicy.IPs, AllowsDHCPServer: true}, {IPs: testPolicy.IPs, AllowsRouterAdvertisements: true},
	} {
		if expected := index == 0; api.IsEqualPolicy(&testPolicy, &other) != expected || api.IsEqualPolicy(&other, &testPolicy) != expected {
			t.Errorf("Equal is not %t for %+v", expected, other)
		}
	}
}

// findViolation describes what gopacket, as an independent receiver, reads in frame although testPolicy forbids it.
func findViolation(frame []byte) string {
	isForeign := func(field []byte) bool {
		address, _ := netip.AddrFromSlice(field)
		return !slices.Contains([]string{ownIPv4, ownIPv6, ownLinkLocal, furtherLinkLocal, "0.0.0.0", "::"}, address.String())
	}
	decoded, ipVersion := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Default), 0
	for index, layer := range decoded.Layers() {
		isViolation := false
		switch header := layer.(type) {
		case *layers.ARP:
			isViolation = len(header.SourceProtAddress) == 4 && isForeign(header.SourceProtAddress)
		case *layers.IPv4:
			// A further IP header is the payload of a tunnel.
			if ipVersion != 0 {
				return ""
			}
			ipVersion, isViolation = 4, header.SrcIP != nil && isForeign(header.SrcIP)
		case *layers.IPv6:
			if ipVersion != 0 {
				return ""
			}
			ipVersion, isViolation = 6, header.SrcIP != nil && isForeign(header.SrcIP)
		case *layers.UDP:
			isViolation = ipVersion == 4 && header.DstPort == 68 || ipVersion == 6 && header.DstPort == 546
		case *layers.ICMPv6RouterAdvertisement:
			isViolation = ipVersion == 6
		case *layers.ICMPv6NeighborAdvertisement:
			isViolation = ipVersion == 6 && header.TargetAddress != nil && isForeign(header.TargetAddress)
		case *layers.Ethernet:
			// Only gopacket takes EthernetTypeRaw for IP.
			if index > 0 || header.EthernetType == layers.EthernetTypeRaw {
				return ""
			}
		case *layers.Dot1Q:
			if header.Type == layers.EthernetTypeRaw {
				return ""
			}
		case *layers.ICMPv6:
		case *layers.IPv6HopByHop, *layers.IPv6Destination, *layers.IPv6Routing:
			if ipVersion != 6 {
				return ""
			}
		default:
			return ""
		}
		if isViolation {
			return gopacket.LayerString(layer)
		}
	}
	return ""
}

func FuzzCheck(f *testing.F) {
	violationCount := 0
	for _, test := range listCases() {
		if f.Add(test.payload); findViolation(encodeFrame(ownMAC, test.payload)) != "" {
			violationCount++
		}
	}
	if violationCount < 100 {
		f.Fatalf("gopacket finds %d violations in the seeds, expected at least 100", violationCount)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := encodeFrame(ownMAC, payload)
		if len(frame) < packet.EthernetHeaderSize || Check(&testPolicy, frame, testMACs) != Permitted {
			return
		}
		if violation := findViolation(frame); violation != "" {
			t.Errorf("the policy permits %x, which has %s", frame, violation)
		}
		// The switches learn from this.
		claim := packet.DecodeIPClaim(frame)
		isMapping := claim.Kind != packet.NoClaim && claim.Kind != packet.ClaimByDetection
		if isMapping && (!permitsIP(&testPolicy, claim.IP, testMACs) || !testMACs.Contains(claim.MAC)) {
			t.Errorf("the policy permits %x, which claims %v for %v", frame, claim.IP, claim.MAC)
		}
	})
}

// FuzzDecodersTakeLinearTime fills the largest frame with a repeated part. A linear decoder takes microseconds for that, and a quadratic one many milliseconds.
func FuzzDecodersTakeLinearTime(f *testing.F) {
	const frameSize, timeLimit, ipv6LengthOffset = 9000, 3 * time.Millisecond, packet.EthernetHeaderSize + 4
	f.Add([]byte{}, encodeWords(0x8100, 0))
	for _, test := range listIPv6Cases() {
		f.Add(test.payload, encodeWords(0x0101, 0, 0, 0))
		f.Add(test.payload[:min(len(test.payload), 42)], encodeWords(0x3c00, 0, 0, 0))
	}
	f.Fuzz(func(t *testing.T, prefix, repeated []byte) {
		frame := encodeFrame(ownMAC, slices.Concat(prefix, bytes.Repeat(repeated, frameSize/max(1, len(repeated)))))
		if len(frame) < frameSize/2 || len(frame) > 2*frameSize {
			return
		}
		if packet.GetEtherType(frame) == packet.EtherTypeIPv6 {
			binary.BigEndian.PutUint16(frame[ipv6LengthOffset:], uint16(len(frame)-packet.EthernetHeaderSize-40))
		}
		// One fast attempt shows the bound, whatever else the host runs.
		for range 100 {
			startedAt := time.Now()
			Check(&testPolicy, frame, testMACs)
			packet.DecodeIPClaim(frame)
			packet.DecodeVRRP(frame)
			packet.HashFlow(frame)
			packet.IsGuestControl(frame)
			packet.AppendICMPError(nil, frame, packet.ICMPNoRoute, netip.IPv6Loopback())
			if time.Since(startedAt) < timeLimit {
				return
			}
		}
		t.Errorf("each attempt to decode %x and copies of %x took over %v", prefix, repeated, timeLimit)
	})
}
