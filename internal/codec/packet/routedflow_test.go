package packet

import (
	"net/netip"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func TestRoutedFlowIgnoresMACsAndFollowsTheQuoteOfAnError(t *testing.T) {
	for _, texts := range [][3]string{{"10.0.0.1", "10.0.0.2", "10.0.0.3"}, {"fd00::1", "fd00::2", "fd00::3"}} {
		client, server, router := netip.MustParseAddr(texts[0]), netip.MustParseAddr(texts[1]), netip.MustParseAddr(texts[2])
		encode := func(mac fabric.MAC, source, destination netip.Addr, sourcePort, destinationPort uint16) []byte {
			if source.Is6() {
				return AppendUDPv6(nil, &UDPv6{SourceMAC: mac, SourceIP: source.As16(), DestinationIP: destination.As16(), SourcePort: sourcePort, DestinationPort: destinationPort})
			}
			return AppendUDP(nil, &UDP{SourceMAC: mac, SourceIP: fabric.ConvertAddr(source), DestinationIP: fabric.ConvertAddr(destination), SourcePort: sourcePort, DestinationPort: destinationPort})
		}
		expected := DecodeRoutedFlow(encode(2, client, server, 1000, 80))
		if actual := DecodeRoutedFlow(encode(4, client, server, 1000, 80)); actual != expected || DecodeRoutedFlow(encode(2, client, server, 1001, 80)) == expected {
			t.Errorf("%v: the flow depends on a MAC, or not on a port", client)
		}
		if actual := DecodeRoutedFlow(AppendICMPError(nil, encode(6, server, client, 80, 1000), NewICMPTooBig(1280), router)); actual != expected {
			t.Errorf("%v: the error has the flow %+v, expected %+v", client, actual, expected)
		}
	}
}

func FuzzDecodeRoutedFlow(f *testing.F) {
	frame := AppendUDP(nil, &UDP{SourceIP: 0x0a000001, DestinationIP: 0x0a000002})
	f.Add(AppendICMPError(nil, frame, ICMPNoRoute, netip.MustParseAddr("10.0.0.3")))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if len(frame) < EthernetHeaderSize {
			return
		}
		expected := DecodeRoutedFlow(frame)
		if SetMACs(frame, 2, 4); DecodeRoutedFlow(frame) != expected {
			t.Error("the flow depends on the MACs")
		}
	})
}
