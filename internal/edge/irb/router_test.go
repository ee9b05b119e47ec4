package irb

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

func TestCachedFlowsFollowTheirIPs(t *testing.T) {
	for _, ips := range [][2]string{{"10.0.1.5", "10.0.1.6"}, {"fd00:1::5", "fd00:1::6"}} {
		f, vni := newFixture(t, 1), getSubnetVNI(red, 1)
		f.writeHost(vni, hostMAC+1, remoteRack, ips[1])
		f.writeHost(vni, hostMAC, remoteRack, ips[0])
		f.requireHost(ips[0], hostMAC)
		f.requireHost(ips[1], hostMAC+1)
		// Both IPs are swapped at once, and the first goes to the MAC with the lower sequence number.
		f.bindIPs(vni, hostMAC+1, ips[0])
		f.bindIPs(vni, hostMAC, ips[1])
		f.requireHost(ips[0], hostMAC+1)
		f.requireHost(ips[1], hostMAC)
	}
}

func TestCachedFlowEndsWhenItsSenderMoves(t *testing.T) {
	f := newFixture(t, 1)
	f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack, "10.0.1.5")
	f.requireHost("10.0.1.5", hostMAC)
	isCached := func(rack fabric.RackID) bool {
		return f.RouteCached(f.now, &packet.Packet{VNI: getSubnetVNI(red, 0), SourceRack: rack, Frame: encodeUDP("10.0.0.5", "10.0.1.5", 0)})
	}
	if !isCached(localRack) || isCached(remoteRack) {
		t.Error("expected that the flow is cached for localRack alone")
	}
	if f.writeHost(getSubnetVNI(red, 0), senderMAC, remoteRack); isCached(localRack) {
		t.Error("the flow is cached for the sender's former rack, so the learner would miss its return")
	}
}

func TestLinkLocalAddressesAreNeverRouted(t *testing.T) {
	f := newFixture(t, 1)
	f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack, "fd00:1::5", "fe80::6", "10.0.1.5")
	f.writeDefaultRoute(0, red, firstVTEP, hostMAC)
	for _, pair := range [][2]string{{"fe80::5", "fd00:1::5"}, {"fd00::5", "fe80::6"}, {"169.254.0.5", "10.0.1.5"}, {"10.0.0.5", "169.254.0.6"}} {
		if f.sendFrame(red, encodeUDP(pair[0], pair[1], 0)); f.takeFrame().frame != nil {
			t.Errorf("the packet from %s to %s has caused a frame, expected a drop", pair[0], pair[1])
		}
	}
}

// A guest keeps its neighbor cache through a migration.
func TestEverySwitchGivesTheSameGateway(t *testing.T) {
	const senderIP, gatewayIP fabric.IPv4 = 0x0a000005, 0x0a000001
	requests := [][]byte{packet.AppendARPRequest(nil, senderMAC, senderIP, gatewayIP)}
	for _, target := range []string{"fd00::1", vrf.GetLinkLocalGateway().String()} {
		requests = append(requests, packet.AppendND(nil, vrf.GatewayMAC, senderMAC, &packet.ND{SourceIP: parseIP("fd00::5"), DestinationIP: parseIP(target), TargetIP: parseIP(target)}))
	}
	for _, request := range requests {
		var answers [][]byte
		for _, f := range []*fixture{newFixture(t, 1), newFixture(t, 2)} {
			f.AnswerRequest(f.link, &packet.Packet{VNI: getSubnetVNI(red, 0), Frame: request})
			answers = append(answers, f.takeFrame().frame)
		}
		if !bytes.Contains(answers[0], vrf.GatewayMAC.AppendTo(nil)) || !bytes.Equal(answers[0], answers[1]) {
			t.Errorf("two switches answer %x with %x, expected equal answers with the gateway's MAC", request, answers)
		}
	}
}

func TestOnlyTheGatewaysAddressesAreWithheld(t *testing.T) {
	// RFC 9135 suggests this MAC of VRRP for the gateway, and a tenant may use it.
	const vrrpMAC fabric.MAC = 0x0000_5e00_0101
	f := newFixture(t, 1)
	for ip, isExpected := range map[string]bool{"10.0.0.1": true, "fd00::1": true, vrf.GetLinkLocalGateway().String(): true, "10.0.0.2": false, "fd00::2": false} {
		claim := packet.AppendBindingAnnouncement(nil, &fabric.Binding{BindingKey: fabric.BindingKey{IP: parseIP(ip)}, MAC: vrrpMAC})
		if isWithheld := f.ClaimsGateway(&packet.Packet{VNI: getSubnetVNI(red, 0), Frame: claim}); isWithheld != isExpected {
			t.Errorf("the claim of %s is withheld: %t, expected %t", ip, isWithheld, isExpected)
		}
	}
	f.writeHost(getSubnetVNI(red, 1), vrrpMAC, remoteRack, "10.0.1.2")
	f.requireHost("10.0.1.2", vrrpMAC)
}

// describeICMP returns the source, the type and the code of an ICMP error, as gopacket decodes them.
func describeICMP(frame []byte) string {
	decoded := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Default)
	if message, isIPv4 := decoded.Layer(layers.LayerTypeICMPv4).(*layers.ICMPv4); isIPv4 {
		return fmt.Sprint(decoded.NetworkLayer().NetworkFlow().Src(), " ", message.TypeCode)
	}
	if message, isIPv6 := decoded.Layer(layers.LayerTypeICMPv6).(*layers.ICMPv6); isIPv6 {
		return fmt.Sprint(decoded.NetworkLayer().NetworkFlow().Src(), " ", message.TypeCode)
	}
	return ""
}

func TestErrorsComeFromTheGatewayInBothDirections(t *testing.T) {
	const oversize = 1400
	for _, test := range []struct {
		source, destination string
		isFromOutside       bool
		payloadSize         int
		expected            string
	}{
		{"10.0.0.5", "198.51.100.1", false, 0, "10.0.0.1 TimeExceeded(TTLExceeded)"},
		{"fd00::5", "fd00:1::5", false, 0, "fd00::1 TimeExceeded(HopLimitExceeded)"},
		{"198.51.100.1", "10.0.1.5", true, 0, "10.0.1.1 TimeExceeded(TTLExceeded)"},
		{"2001:db8::1", "fd00:1::5", true, 0, "fd00:1::1 TimeExceeded(HopLimitExceeded)"},
		{"10.0.0.5", "198.51.100.1", false, oversize, "10.0.0.1 DestinationUnreachable(FragmentationNeeded)"},
		{"fd00::5", "fd00:1::5", false, oversize, "fd00::1 PacketTooBig"},
		{"198.51.100.1", "10.0.1.5", true, oversize, "10.0.1.1 DestinationUnreachable(FragmentationNeeded)"},
		{"2001:db8::1", "fd00:1::5", true, oversize, "fd00:1::1 PacketTooBig"},
		{"10.0.0.5", "10.0.0.1", false, 0, "10.0.0.1 DestinationUnreachable(Port)"},
	} {
		f, frame, expectedReceiver := newFixture(t, 1), encodeUDP(test.source, test.destination, test.payloadSize), rackProcess.Address.IP
		f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack, "10.0.1.5", "fd00:1::5")
		f.writeDefaultRoute(0, red, firstVTEP, hostMAC)
		for test.payloadSize == 0 && new(packet.AddressPair).Read(frame) > 1 {
			packet.DecrementHopLimit(frame)
		}
		if test.isFromOutside {
			expectedReceiver = fabric.IPv4(firstVTEP)
			f.RouteVXLAN(f.now, f.Paths.FindRemote(firstVTEP), getL3VNI(red), frame)
		} else {
			f.sendFrame(red, frame)
		}
		if sent := f.takeFrame(); describeICMP(sent.frame) != test.expected || sent.to.IP != expectedReceiver {
			t.Errorf("%+v: sent %q to %v, expected the receiver %v", test, describeICMP(sent.frame), sent.to, expectedReceiver)
		}
	}
}

// listBorderRouters returns the third-party switch of each of 64 flows to the outside.
func (f *fixture) listBorderRouters() (vteps []fabric.RouterID) {
	for host := range 64 {
		vteps = append(vteps, fabric.RouterID(f.routePacket(red, fmt.Sprint("198.51.100.", 1+host)).to.IP))
	}
	return vteps
}

func TestLossOfAnyBorderRouterMovesOnlyItsFlows(t *testing.T) {
	vteps := []fabric.RouterID{firstVTEP, firstVTEP + 1, firstVTEP + 2}
	for slot, lost := range vteps {
		for _, isWithdrawn := range []bool{false, true} {
			f, remaining := newFixture(t, 1), slices.Delete(slices.Clone(vteps), slot, slot+1)
			for index, vtep := range vteps {
				f.writeDefaultRoute(index, red, vtep, hostMAC)
			}
			before := f.listBorderRouters()
			if isWithdrawn {
				f.writeRecord(getRouteKey(slot), nil)
			} else {
				f.setReachableVTEPs(remaining...)
			}
			if !slices.Contains(before, lost) {
				t.Fatalf("the flows use %v, expected also %v", before, lost)
			}
			for flow, vtep := range f.listBorderRouters() {
				if !slices.Contains(remaining, vtep) || before[flow] != lost && vtep != before[flow] {
					t.Fatalf("after the loss of %v (withdrawn: %t) flow %d went from %v to %v", lost, isWithdrawn, flow, before[flow], vtep)
				}
			}
		}
	}
}

func TestRouterMACBelongsToItsRoute(t *testing.T) {
	const redMAC, blueMAC fabric.MAC = 0xbe00_0000_0002, 0x0200_0000_0003
	type hop struct {
		vtep fabric.RouterID
		mac  fabric.MAC
	}
	f := newFixture(t, 1)
	f.writeDefaultRoute(0, blue, firstVTEP, blueMAC)
	// Only the MAC changes, then only the next hop, then both.
	for _, changed := range []hop{{firstVTEP, redMAC}, {firstVTEP, redMAC + 1}, {firstVTEP + 1, redMAC + 1}, {firstVTEP + 2, blueMAC}} {
		f.writeDefaultRoute(1, red, changed.vtep, changed.mac)
		expected := map[vrf.NetworkID]hop{red: changed, blue: {firstVTEP, blueMAC}}
		for network := range expected {
			if sent := f.routePacket(network, "198.51.100.1"); sent.vni != getL3VNI(network) || (hop{fabric.RouterID(sent.to.IP), packet.GetDestination(sent.frame)}) != expected[network] {
				t.Fatalf("network %v sends %+v, expected %+v", network, sent, expected[network])
			}
		}
	}
}

func TestPacketOfBorderRouterReturnsToNone(t *testing.T) {
	f := newFixture(t, 1)
	f.writeDefaultRoute(0, red, firstVTEP, hostMAC)
	f.writeDefaultRoute(1, red, firstVTEP+1, hostMAC)
	f.RouteVXLAN(f.now, f.Paths.FindRemote(firstVTEP), getL3VNI(red), encodeUDP("203.0.113.1", "198.51.100.1", 0))
	if sent := f.takeFrame(); describeICMP(sent.frame) != "10.0.0.1 DestinationUnreachable(Net)" || f.Counters.Routed != 0 {
		t.Errorf("sent %+v with Routed %d, expected only an ICMP error", sent, f.Counters.Routed)
	}
}
