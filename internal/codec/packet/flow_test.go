package packet

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
)

// testPacket describes an IP packet whose payload is body.
type testPacket struct {
	source, destination string
	protocol            layers.IPProtocol
	tagCount            int
	flowLabel           uint32
	// The fragment fields and options apply to IPv4.
	flags          layers.IPv4Flag
	fragmentOffset uint16
	options        []layers.IPv4Option
	body           []byte
}

func (description testPacket) serialize(t *testing.T) []byte {
	source, destination := net.ParseIP(description.source), net.ParseIP(description.destination)
	etherType, stack := layers.EthernetTypeIPv4, []gopacket.SerializableLayer{&layers.IPv4{
		Version: 4, TTL: 64, SrcIP: source, DstIP: destination, Protocol: description.protocol,
		Flags: description.flags, FragOffset: description.fragmentOffset, Options: description.options,
	}, gopacket.Payload(description.body)}
	if source.To4() == nil {
		etherType, stack[0] = layers.EthernetTypeIPv6, &layers.IPv6{
			Version: 6, HopLimit: 64, SrcIP: source, DstIP: destination, NextHeader: description.protocol, FlowLabel: description.flowLabel,
		}
	}
	for range description.tagCount {
		etherType, stack = layers.EthernetTypeDot1Q, slices.Insert(stack, 0, gopacket.SerializableLayer(&layers.Dot1Q{VLANIdentifier: 5, Type: etherType}))
	}
	return serializeLayers(t, slices.Insert(stack, 0, gopacket.SerializableLayer(&layers.Ethernet{
		SrcMAC: firstMAC.AppendTo(nil), DstMAC: secondMAC.AppendTo(nil), EthernetType: etherType,
	}))...)
}

func TestFlowHashSeparatesFlowsButNotTheirPackets(t *testing.T) {
	const flowCount = 128
	makeIPv4 := func(protocol layers.IPProtocol, body ...[]byte) testPacket {
		return testPacket{source: "10.0.0.1", destination: "10.0.0.2", protocol: protocol, body: slices.Concat(body...)}
	}
	makeIPv6 := func(protocol layers.IPProtocol, body ...[]byte) testPacket {
		return testPacket{source: "fd00::1", destination: "fd00::2", protocol: protocol, body: slices.Concat(body...)}
	}
	// Each function gets the flow's number, the index of a packet within the flow, and a transport header of both.
	for name, makePacket := range map[string]func(flow, index byte, header []byte) testPacket{
		"IPv4 TCP":  func(_, _ byte, header []byte) testPacket { return makeIPv4(layers.IPProtocolTCP, header) },
		"IPv4 SCTP": func(_, _ byte, header []byte) testPacket { return makeIPv4(layers.IPProtocolSCTP, header) },
		"IPv4 ESP":  func(_, _ byte, header []byte) testPacket { return makeIPv4(layers.IPProtocolESP, header) },
		"IPv6 UDP":  func(_, _ byte, header []byte) testPacket { return makeIPv6(layers.IPProtocolUDP, header) },
		"IPv4 TCP behind tags and options": func(_, index byte, header []byte) testPacket {
			result := makeIPv4(layers.IPProtocolTCP, header)
			result.tagCount, result.options = 2, slices.Repeat([]layers.IPv4Option{{OptionType: 1}}, 4*int(index))
			return result
		},
		"IPv6 TCP with a changing flow label": func(_, index byte, header []byte) testPacket {
			result := makeIPv6(layers.IPProtocolTCP, header)
			result.flowLabel = uint32(index)
			return result
		},
		"IPv6 TCP behind destination options": func(_, _ byte, header []byte) testPacket {
			return makeIPv6(layers.IPProtocolIPv6Destination, []byte{protocolTCP, 0, 1, 4, 0, 0, 0, 0}, header)
		},
		"ICMP from many sources": func(flow, index byte, _ []byte) testPacket {
			result := makeIPv4(layers.IPProtocolICMPv4, []byte{8, 0, index, index})
			result.source = net.IPv4(10, 1, 0, flow).String()
			return result
		},
		"IPv4 fragments from many sources": func(flow, index byte, _ []byte) testPacket {
			result := makeIPv4(layers.IPProtocolUDP, slices.Repeat([]byte{index + 1}, 8))
			result.source, result.flags, result.fragmentOffset = net.IPv4(10, 1, 0, flow).String(), layers.IPv4Flag(1-index), uint16(index)
			return result
		},
		"IPv6 fragments with flow labels": func(flow, index byte, _ []byte) testPacket {
			result := makeIPv6(layers.IPProtocolIPv6Fragment, []byte{protocolUDP, 0, 0, index<<3 | (1 - index), 0, 0, 0, 1}, slices.Repeat([]byte{index + 1}, 8))
			result.flowLabel = uint32(flow)
			return result
		},
	} {
		hashes := map[uint64]bool{}
		for flow := range byte(flowCount) {
			computeHash := func(index byte) uint64 {
				return HashFlow(makePacket(flow, index, binary.BigEndian.AppendUint32([]byte{128, flow, 0, 80}, uint32(index))).serialize(t))
			}
			if hashes[computeHash(0)] = true; computeHash(0) != computeHash(1) {
				t.Fatalf("%s: two packets of flow %d have different hashes", name, flow)
			}
		}
		if len(hashes) != flowCount {
			t.Errorf("%s: %d flows have %d hashes", name, flowCount, len(hashes))
		}
	}
}

func BenchmarkHashFlow(b *testing.B) {
	frame := AppendUDP(nil, &sampleUDP)
	for b.Loop() {
		HashFlow(frame)
	}
}
