package packet

import (
	"bytes"
	"net"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"bilvane.example/evpn/api/fabric"
)

const (
	firstMAC, secondMAC fabric.MAC  = 0x02_00_00_00_00_01, 0x02_00_00_00_00_02
	firstIP, secondIP   fabric.IPv4 = 0x0a_ff_ff_fe, 0xc0_a8_ff_02
)

var sampleUDP = UDP{
	DestinationMAC: secondMAC, SourceMAC: firstMAC, SourceIP: firstIP, DestinationIP: secondIP,
	SourcePort: 40000, DestinationPort: 9, Payload: bytes.Repeat([]byte{0xab}, 31),
}

func serializeLayers(t *testing.T, stack ...gopacket.SerializableLayer) []byte {
	t.Helper()
	buffer := gopacket.NewSerializeBuffer()
	if err := gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, stack...); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func makeEthernet(destination, source fabric.MAC, etherType EtherType) *layers.Ethernet {
	return &layers.Ethernet{DstMAC: destination.AppendTo(nil), SrcMAC: source.AppendTo(nil), EthernetType: layers.EthernetType(etherType)}
}

func TestARPFramesMatchGopacket(t *testing.T) {
	request := ARP{Operation: ARPRequest, SenderMAC: firstMAC, SenderIP: firstIP, TargetIP: secondIP}
	for name, test := range map[string]struct {
		frame        []byte
		destination  fabric.MAC
		etherType    EtherType
		arp          ARP
		isGratuitous bool
	}{
		"request": {AppendARPRequest(nil, firstMAC, firstIP, secondIP), fabric.BroadcastMAC, EtherTypeARP, request, false},
		"reply":   {AppendARPReply(nil, &request, secondMAC), firstMAC, EtherTypeARP, ARP{ARPReply, secondMAC, firstMAC, secondIP, firstIP}, false},
		"GARP":    {AppendGratuitousARP(nil, firstMAC, firstIP), fabric.BroadcastMAC, EtherTypeARP, ARP{ARPRequest, firstMAC, 0, firstIP, firstIP}, true},
		"RARP":    {AppendRARP(nil, firstMAC), fabric.BroadcastMAC, EtherTypeRARP, ARP{RARPRequest, firstMAC, firstMAC, 0, 0}, true},
		"probe":   {AppendProbe(nil, Probe{0x1234, 0xff56789a}, firstMAC, 0), firstMAC, EtherTypeARP, ARP{ARPRequest, 0xbe_1234_56789a, 0, 0xa9feff01, 0}, false},
	} {
		expected := serializeLayers(t, makeEthernet(test.destination, test.arp.SenderMAC, test.etherType), &layers.ARP{
			AddrType: layers.LinkTypeEthernet, Protocol: layers.EthernetTypeIPv4, Operation: uint16(test.arp.Operation),
			SourceHwAddress: test.arp.SenderMAC.AppendTo(nil), SourceProtAddress: test.arp.SenderIP.Addr().AsSlice(),
			DstHwAddress: test.arp.TargetMAC.AppendTo(nil), DstProtAddress: test.arp.TargetIP.Addr().AsSlice(),
		})
		if !bytes.Equal(test.frame, expected) {
			t.Errorf("%s: got %x, expected %x", name, test.frame, expected)
		}
		actual, isARP := DecodeARP(expected)
		if !isARP || actual != test.arp || actual.IsGratuitous() != test.isGratuitous || GetSourceIP(expected) != test.arp.SenderIP {
			t.Errorf("%s: decoded %+v, expected %+v", name, actual, test.arp)
		}
	}
}

func TestStockReplyReturnsTheProbe(t *testing.T) {
	expected := Probe{Tag: 0xffff, Nonce: MaxProbeNonce}
	request, _ := DecodeARP(AppendProbe(nil, expected, firstMAC, firstIP))
	destination := GetDestination(AppendARPReply(nil, &request, firstMAC))
	if actual, isProbe := DecodeProbeMAC(destination); !isProbe || actual != expected || destination.IsMulticast() {
		t.Errorf("destination %v gave %+v, expected %+v", destination, actual, expected)
	}
	if _, isProbe := DecodeProbeMAC(firstMAC); isProbe {
		t.Errorf("%v decodes as a probe", firstMAC)
	}
}

func TestUDPFrameMatchesGopacket(t *testing.T) {
	ip := &layers.IPv4{
		Version: 4, TTL: 64, Flags: layers.IPv4DontFragment, Protocol: layers.IPProtocolUDP,
		SrcIP: net.IP(firstIP.Addr().AsSlice()), DstIP: net.IP(secondIP.Addr().AsSlice()),
	}
	udp := &layers.UDP{SrcPort: 40000, DstPort: 9}
	if err := udp.SetNetworkLayerForChecksum(ip); err != nil {
		t.Fatal(err)
	}
	expected := serializeLayers(t, makeEthernet(secondMAC, firstMAC, EtherTypeIPv4), ip, udp, gopacket.Payload(sampleUDP.Payload))
	const checksumOffset = EthernetHeaderSize + ipv4HeaderSize + 6
	clear(expected[checksumOffset : checksumOffset+2])
	if actual := AppendUDP(nil, &sampleUDP); !bytes.Equal(actual, expected) {
		t.Errorf("got %x, expected %x", actual, expected)
	}
	decoded, isUDP := DecodeUDP(expected)
	if !isUDP || !bytes.Equal(AppendUDP(nil, &decoded), expected) || GetSourceIP(expected) != firstIP {
		t.Errorf("decoded %+v, expected %+v", decoded, sampleUDP)
	}
}

func TestFlowHashCoversPortsButNotPayload(t *testing.T) {
	otherPort, otherPayload := sampleUDP, sampleUDP
	otherPort.SourcePort++
	otherPayload.Payload = nil
	hash := HashFlow(AppendUDP(nil, &sampleUDP))
	if HashFlow(AppendUDP(nil, &otherPort)) == hash || HashFlow(AppendUDP(nil, &otherPayload)) != hash {
		t.Error("expected the hash to depend on the source port and not on the payload")
	}
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(AppendUDP(nil, &sampleUDP))
	f.Add(AppendGratuitousARP(nil, firstMAC, firstIP))
	f.Fuzz(func(t *testing.T, frame []byte) {
		sourceIP := GetSourceIP(frame)
		if udp, isUDP := DecodeUDP(frame); isUDP && (udp.SourceIP != sourceIP || HashFlow(AppendUDP(nil, &udp)) != HashFlow(frame)) {
			t.Fatalf("%+v disagrees with its frame %x", udp, frame)
		}
		if arp, isARP := DecodeARP(frame); isARP {
			if again, _ := DecodeARP(appendARP(nil, 0, EtherTypeARP, arp)); again != arp {
				t.Fatalf("round trip of %+v gave %+v", arp, again)
			}
		}
	})
}
