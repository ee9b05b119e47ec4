package packet

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
)

const testFrameLimit = 1404

func TestTooBigErrorMatchesGopacket(t *testing.T) {
	for tagCount := range 3 {
		mtu := uint16(testFrameLimit - EthernetHeaderSize - vlanTagSize*tagCount)
		for _, addresses := range [][2]string{{"10.0.0.1", "10.0.0.2"}, {"fe80::1", "fd00::2"}} {
			frame := testPacket{source: addresses[0], destination: addresses[1], protocol: layers.IPProtocolTCP, tagCount: tagCount, body: bytes.Repeat([]byte{1, 2, 3}, 500)}.serialize(t)
			headerSize, from, to := EthernetHeaderSize+vlanTagSize*tagCount, net.ParseIP(addresses[1]), net.ParseIP(addresses[0])
			stack := []gopacket.SerializableLayer{
				&layers.IPv4{Version: 4, TTL: 64, Flags: layers.IPv4DontFragment, Protocol: layers.IPProtocolICMPv4, SrcIP: from, DstIP: to},
				&layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(layers.ICMPv4TypeDestinationUnreachable, layers.ICMPv4CodeFragmentationNeeded), Seq: mtu},
				gopacket.Payload(frame[headerSize:][:548]),
			}
			if from.To4() == nil {
				ip := &layers.IPv6{Version: 6, HopLimit: 64, NextHeader: layers.IPProtocolICMPv6, SrcIP: from, DstIP: to}
				icmp := &layers.ICMPv6{TypeCode: layers.CreateICMPv6TypeCode(layers.ICMPv6TypePacketTooBig, 0)}
				if err := icmp.SetNetworkLayerForChecksum(ip); err != nil {
					t.Fatal(err)
				}
				stack = []gopacket.SerializableLayer{ip, icmp, gopacket.Payload(append(binary.BigEndian.AppendUint32(nil, uint32(mtu)), frame[headerSize:][:1232]...))}
			}
			expected := slices.Concat(firstMAC.AppendTo(nil), secondMAC.AppendTo(nil), frame[12:headerSize], serializeLayers(t, stack...))
			if actual := AppendTooBig(nil, frame, testFrameLimit); !bytes.Equal(actual, expected) {
				t.Errorf("%v with %d tags:\n%x, expected\n%x", addresses, tagCount, actual, expected)
			}
		}
	}
}

func TestTooBigErrorIsOmitted(t *testing.T) {
	makeFrame := func(description testPacket, prefix ...byte) []byte {
		description.body = slices.Concat(prefix, make([]byte, 1500))
		return description.serialize(t)
	}
	valid := makeFrame(testPacket{source: "10.0.0.1", destination: "10.0.0.2"})
	for name, frame := range map[string][]byte{
		"not IP":                make([]byte, 1500),
		"padding of a small IP": append(AppendUDP(nil, &sampleUDP), make([]byte, 1500)...),
		"multicast MAC":         slices.Concat([]byte{1}, valid[1:]),
		"multicast IP":          makeFrame(testPacket{source: "fd00::1", destination: "ff02::1", protocol: layers.IPProtocolUDP}),
		"unspecified source":    makeFrame(testPacket{source: "0.0.0.0", destination: "10.0.0.2"}),
		"later IPv4 fragment":   makeFrame(testPacket{source: "10.0.0.1", destination: "10.0.0.2", fragmentOffset: 1}),
		"ICMP error":            makeFrame(testPacket{source: "10.0.0.1", destination: "10.0.0.2", protocol: layers.IPProtocolICMPv4}, 3),
		"ICMPv6 error":          makeFrame(testPacket{source: "fd00::1", destination: "fd00::2", protocol: layers.IPProtocolICMPv6}, 2),
	} {
		if reply := AppendTooBig(nil, frame, testFrameLimit); reply != nil {
			t.Errorf("%s: the reply is %x, expected none", name, reply)
		}
	}
}

func FuzzTooBigAndFlowHash(f *testing.F) {
	f.Add(AppendUDP(nil, &UDP{SourceIP: firstIP, DestinationIP: secondIP, Payload: make([]byte, 1500)})[:42])
	f.Add(slices.Concat(make([]byte, 12), []byte{0x81, 0, 0, 5, 0x86, 0xdd, 0x60, 0, 0, 0, 9, 9, 60, 64}, bytes.Repeat([]byte{0xfd}, 32), []byte{44, 0}))
	f.Fuzz(func(t *testing.T, prefix []byte) {
		if len(prefix) >= EthernetHeaderSize {
			HashFlow(prefix)
		}
		frame := append(slices.Clone(prefix), make([]byte, testFrameLimit+1)...)
		if reply := AppendTooBig(nil, frame, testFrameLimit); len(reply) > testFrameLimit || reply != nil && GetDestination(reply) != GetSource(frame) {
			t.Fatalf("the reply to %x is %x", frame, reply)
		}
	})
}
