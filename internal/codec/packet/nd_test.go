package packet

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"bilvane.example/evpn/api/fabric"
)

var firstIPv6, secondIPv6 fabric.IP = netip.MustParseAddr("fd00::1").As16(), netip.MustParseAddr("fd00::2").As16()

// serializeND builds a frame from firstMAC to secondMAC with gopacket.
func serializeND(t *testing.T, messageType uint8, source, destination fabric.IP, message gopacket.SerializableLayer) []byte {
	t.Helper()
	ip := &layers.IPv6{Version: 6, NextHeader: layers.IPProtocolICMPv6, HopLimit: 255, SrcIP: source[:], DstIP: destination[:]}
	header := &layers.ICMPv6{TypeCode: layers.CreateICMPv6TypeCode(messageType, 0)}
	if err := header.SetNetworkLayerForChecksum(ip); err != nil {
		t.Fatal(err)
	}
	buffer := gopacket.NewSerializeBuffer()
	ethernet := &layers.Ethernet{SrcMAC: net.HardwareAddr(firstMAC.AppendTo(nil)), DstMAC: secondMAC.AppendTo(nil), EthernetType: layers.EthernetTypeIPv6}
	if err := gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, ethernet, ip, header, message); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func TestNDReplyMatchesGopacket(t *testing.T) {
	expected := serializeND(t, layers.ICMPv6TypeNeighborAdvertisement, firstIPv6, secondIPv6, &layers.ICMPv6NeighborAdvertisement{
		Flags: 0xe0, TargetAddress: firstIPv6[:], Options: layers.ICMPv6Options{{Type: layers.ICMPv6OptTargetAddress, Data: firstMAC.AppendTo(nil)}},
	})
	owner := fabric.Binding{BindingKey: fabric.BindingKey{IP: firstIPv6}, MAC: firstMAC, IsRouter: true}
	if actual := AppendNDReply(nil, &ND{SourceIP: secondIPv6, LinkMAC: secondMAC}, &owner); !bytes.Equal(actual, expected) {
		t.Errorf("encoded %x, expected %x", actual, expected)
	}
}

func TestDecodeNDAppliesValidityChecks(t *testing.T) {
	solicit := func(source, destination, target fabric.IP, options ...layers.ICMPv6Option) []byte {
		return serializeND(t, layers.ICMPv6TypeNeighborSolicitation, source, destination, &layers.ICMPv6NeighborSolicitation{TargetAddress: target[:], Options: options})
	}
	group, linkOption := getSolicitedNodeIP(secondIPv6), layers.ICMPv6Option{Type: layers.ICMPv6OptSourceAddress, Data: firstMAC.AppendTo(nil)}
	valid := solicit(firstIPv6, group, secondIPv6, linkOption, layers.ICMPv6Option{Type: 14, Data: make([]byte, 6)})
	expected := ND{SourceIP: firstIPv6, DestinationIP: group, TargetIP: secondIPv6, LinkMAC: firstMAC, HasUnknownOption: true}
	if nd, isND := DecodeND(valid); !isND || nd != expected {
		t.Errorf("decoded %+v, expected %+v", nd, expected)
	}
	decrementByte := func(offset int) []byte {
		frame := slices.Clone(valid)
		frame[offset]--
		return frame
	}
	for name, frame := range map[string][]byte{
		"hop limit 254":               decrementByte(EthernetHeaderSize + 7),
		"wrong checksum":              decrementByte(len(valid) - 1),
		"truncated":                   valid[:len(valid)-1],
		"option of length zero":       solicit(firstIPv6, group, secondIPv6, layers.ICMPv6Option{Data: make([]byte, 256*ndOptionUnit-2)}),
		"multicast target":            solicit(firstIPv6, group, allNodesIP),
		"IPv4-mapped target":          solicit(firstIPv6, group, firstIP.ToIP()),
		"DAD with a link address":     solicit(fabric.IP{}, group, secondIPv6, linkOption),
		"DAD to a unicast address":    solicit(fabric.IP{}, secondIPv6, secondIPv6),
		"solicited multicast message": AppendND(nil, allNodesMAC, firstMAC, &ND{IsAdvertisement: true, IsSolicited: true, DestinationIP: allNodesIP, TargetIP: firstIPv6}),
	} {
		if nd, isND := DecodeND(frame); isND {
			t.Errorf("%s: decoded %+v", name, nd)
		}
	}
}

func FuzzDecodeND(f *testing.F) {
	f.Add(AppendIPProbe(nil, Probe{Tag: 1, Nonce: 2}, firstMAC, firstIPv6))
	f.Add(AppendBindingAnnouncement(nil, &fabric.Binding{BindingKey: fabric.BindingKey{IP: firstIPv6}, MAC: firstMAC}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		// With a correct checksum, mutations reach the checks behind it.
		frame = slices.Clone(frame)
		if ip := getIPv6Packet(frame); len(ip) >= ipv6HeaderSize+ndSize {
			ip[ipv6HeaderSize+2], ip[ipv6HeaderSize+3] = 0, 0
			checksum := computeICMPv6Checksum(ip)
			ip[ipv6HeaderSize+2], ip[ipv6HeaderSize+3] = byte(checksum>>8), byte(checksum)
		}
		if nd, isND := DecodeND(frame); isND {
			nd.HasUnknownOption = false
			if again, _ := DecodeND(AppendND(nil, firstMAC, secondMAC, &nd)); again != nd || GetSourceIPv6(frame) != nd.SourceIP {
				t.Fatalf("round trip of %+v gave %+v", nd, again)
			}
		}
	})
}
