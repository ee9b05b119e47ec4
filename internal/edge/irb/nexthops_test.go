package irb

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

const (
	otherMAC  fabric.MAC    = hostMAC + 1
	otherRack fabric.RackID = 3
)

// addOtherRack attaches otherRack to the switch of remoteRack.
func (f *fixture) addOtherRack() {
	f.Paths.ApplyAttachment(f.now, &fabric.Attachment{Rack: otherRack, Switch: remoteSwitch.RouterID, Sequence: 1, Endpoint: remoteSwitch.Address, State: fabric.LinkUp})
}

func (f *fixture) declarePrefix(rack fabric.RackID, mac fabric.MAC, prefix string) {
	f.writeRecord(vrf.GetDeclarationKey(rack, int(mac&0xff)), &vrf.Declaration{VM: fabric.Key{VNI: getSubnetVNI(red, 1), MAC: mac}, Prefixes: []netip.Prefix{netip.MustParsePrefix(prefix)}})
}

// answerSearch returns the reply of mac to the gateway's probe for ip.
func (f *fixture) answerSearch(ip string, mac fabric.MAC) {
	probe, _ := packet.DecodeARP(packet.AppendIPProbe(nil, packet.GetGatewayProbe(f.Config.RouterID), fabric.BroadcastMAC, parseIP(ip)))
	f.ReturnSearchAnswer(f.now, &packet.Packet{VNI: getSubnetVNI(red, 1), Frame: packet.AppendARPReply(nil, &probe, mac)})
	f.runFor(10 * time.Millisecond)
	f.takeFrame()
}

func TestGatewayKeepsTheMACThatAnswersForAnUnboundIP(t *testing.T) {
	const ip = "10.0.1.200"
	for _, id := range []fabric.RouterID{7, 0x0a000000, 0x0affffff} {
		f := newFixture(t, id)
		f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack)
		f.writeHost(getSubnetVNI(red, 1), otherMAC, remoteRack)
		f.answerSearch(ip, otherMAC)
		f.routePacket(red, ip)
		f.runFor(10 * time.Millisecond)
		if f.answerSearch(ip, hostMAC); f.CountHeld() != 0 {
			t.Fatalf("switch %v: CountHeld is %d after the answer, expected 0", id, f.CountHeld())
		}
		f.answerSearch(ip, otherMAC)
		f.requireHost(ip, hostMAC)

		f.runFor(answerFreshTime)
		f.requireHost(ip, hostMAC)
		f.runFor(candidateProbeCount * (candidateTimeout + f.DefaultRoundTrip + 20*time.Millisecond))
		f.answerSearch(ip, otherMAC)
		f.requireHost(ip, otherMAC)

		if f.runFor(answerUseTime); f.routePacket(red, ip).frame != nil {
			t.Errorf("switch %v: a packet followed an answer that is %v old", id, answerUseTime)
		}
	}
}

func TestCachedFlowToDeadRackStartsSearch(t *testing.T) {
	f := newFixture(t, 7)
	f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack, "10.0.1.5")
	f.requireHost("10.0.1.5", hostMAC)
	f.Paths.ApplyAttachment(f.now, &fabric.Attachment{Rack: remoteRack, Switch: remoteSwitch.RouterID, Sequence: 2, Endpoint: remoteSwitch.Address, State: fabric.LinkDown})
	f.routePacket(red, "10.0.1.5")
	if count := len(f.pending.searches); count != 1 {
		t.Fatalf("%d searches run after the first packet, expected 1", count)
	}
	for range 100 {
		// The broadcast follows the probes of the owner without a further packet. A change of the table neither ends the search nor repeats it.
		f.runFor(10 * time.Millisecond)
		f.writeHost(getSubnetVNI(red, 1), otherMAC, remoteRack)
	}
	if f.Counters.HostSearches != 1 {
		t.Errorf("HostSearches is %d after 1 s, expected 1", f.Counters.HostSearches)
	}
}

func TestUnheardOwnerThatAnswersCausesNoBroadcast(t *testing.T) {
	const ip = "10.0.1.5"
	f := newFixture(t, 7)
	f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack, ip)
	f.Paths.SetView(f.now, []fabric.RouterID{firstVTEP}, true)
	for range 3 {
		f.routePacket(red, ip)
		f.runFor(candidateTimeout)
		f.answerSearch(ip, hostMAC)
		f.runFor(ownerFreshTime)
	}
	if f.Counters.HostSearches != 0 {
		t.Errorf("HostSearches is %d, expected 0", f.Counters.HostSearches)
	}
}

func TestPrefixFollowsItsVMBeforeTheNewDeclaration(t *testing.T) {
	f, vni := newFixture(t, 7), getSubnetVNI(red, 1)
	f.addOtherRack()
	f.writeHost(vni, hostMAC, remoteRack)
	f.writeHost(vni, otherMAC, remoteRack)
	f.declarePrefix(remoteRack, hostMAC, "203.0.113.0/24")
	f.declarePrefix(remoteRack, otherMAC, "0.0.0.0/0")
	f.Tenants.Find(vni).Merge(&fabric.Address{Key: fabric.Key{VNI: vni, MAC: hostMAC}, Rack: otherRack, Sequence: fabric.Sequence(f.Clock.Read(f.now))})
	f.requireHost("203.0.113.1", hostMAC)
	f.runFor(declarationLag)
	f.requireHost("203.0.113.1", otherMAC)
}

func TestPrefixStaysBehindUnheardSwitchUntilNoPathIsFound(t *testing.T) {
	f, vni := newFixture(t, 7), getSubnetVNI(red, 1)
	f.writeHost(vni, hostMAC, remoteRack)
	f.declarePrefix(remoteRack, hostMAC, "203.0.113.0/24")
	f.writeDefaultRoute(0, red, firstVTEP, 0x0200_0000_00ff)
	f.Paths.SetView(f.now, []fabric.RouterID{firstVTEP}, true)
	var isExternal []bool
	for range 60 {
		isExternal = append(isExternal, f.routePacket(red, "203.0.113.1").vni == getL3VNI(red))
		f.runFor(10 * time.Millisecond)
	}
	if !slices.Equal(slices.Compact(isExternal), []bool{false, true}) {
		t.Errorf("the use of the default route changed as %v, expected it only after the search", isExternal)
	}
}

func TestFragmentsKeepTheHashOfTheirFlow(t *testing.T) {
	const flagsOffset = packet.EthernetHeaderSize + 6
	var flows fragmentFlows
	whole := packet.AppendUDP(nil, &packet.UDP{SourceIP: 1, DestinationIP: 2, SourcePort: 3, DestinationPort: 4, Payload: make([]byte, 16)})
	first, second := slices.Clone(whole), slices.Clone(whole)
	first[flagsOffset], second[flagsOffset], second[flagsOffset+1] = 0x20, 0, 3
	if hashes := []uint64{flows.hashFlow(whole), flows.hashFlow(first), flows.hashFlow(second)}; len(slices.Compact(hashes)) != 1 {
		t.Errorf("a datagram and two fragments have the hashes %x, expected one", hashes)
	}
	const sourcePortOffset = packet.EthernetHeaderSize + 20
	whole[sourcePortOffset], first[sourcePortOffset] = 1, 1
	if expected := flows.hashFlow(whole); flows.hashFlow(first) != expected || flows.hashFlow(second) != expected {
		t.Error("the fragments of another flow with the same identification have the hash of the first flow")
	}
}

func TestPacketWaitsForTheAnswerBetweenTwoLiveClaims(t *testing.T) {
	const ip = "10.0.1.200"
	f, vni := newFixture(t, 7), getSubnetVNI(red, 1)
	f.writeHost(vni, otherMAC, remoteRack, ip)
	f.Tenants.Find(vni).Merge(&fabric.Address{Key: fabric.Key{VNI: vni, MAC: hostMAC}, Rack: remoteRack, Sequence: f.sequence + 1, IP: parseIP(ip).ToIPv4()})
	if sent := f.routePacket(red, ip); sent.frame != nil || f.CountHeld() != 1 {
		t.Fatalf("sent %+v and held %d packets, expected only one held", sent, f.CountHeld())
	}
	f.answerSearch(ip, hostMAC)
	f.requireHost(ip, hostMAC)
}

func TestSlotIsDatedByItsRack(t *testing.T) {
	f := newFixture(t, 7)
	key, now := vrf.GetDeclarationKey(localRack, 0), f.Clock.Read(f.now)
	f.Networks.Merge(&vrf.Record{Key: key, Sequence: fabric.Sequence(now - 2)})
	for readAt, expectedCount := range map[fabric.Timestamp]int{now - 3: 0, now - 1: 1} {
		records := f.compareSlot(f.now, f.link, vrf.Slot{Declaration: &vrf.Declaration{VM: fabric.Key{VNI: getSubnetVNI(red, 0), MAC: senderMAC}}, ReadAt: readAt}, nil)
		if len(records) != expectedCount || expectedCount > 0 && records[0].Sequence != fabric.Sequence(readAt) {
			t.Errorf("a slot read at %v gives %+v, expected %d records with that number", readAt, records, expectedCount)
		}
	}
}

func TestLargeNetworkIsBuiltInStepsWhileItsFrameWaits(t *testing.T) {
	const recordCount = 5000
	f, vni := newFixture(t, 7), getSubnetVNI(red, 1)
	f.writeHost(vni, hostMAC, remoteRack)
	f.writeHost(getSubnetVNI(blue, 1), hostMAC, remoteRack, "10.0.1.5")
	getAddress := func(slot int) netip.Addr { return netip.AddrFrom4([4]byte{20, byte(slot >> 8), byte(slot), 0}) }
	for slot := range recordCount {
		f.writeRecord(vrf.GetDeclarationKey(remoteRack, slot), &vrf.Declaration{VM: fabric.Key{VNI: vni, MAC: hostMAC}, Prefixes: []netip.Prefix{netip.PrefixFrom(getAddress(slot), 24)}})
	}
	f.routePacket(red, "20.0.1.1")
	if f.runFor(30 * time.Millisecond); f.CountHeld() != 1 || f.routePacket(blue, "10.0.1.5").frame == nil {
		t.Fatalf("CountHeld is %d after 3 steps, expected 1 and another network that is routed", f.CountHeld())
	}
	for slot := 0; slot < recordCount; slot += 2 {
		f.writeRecord(vrf.GetDeclarationKey(remoteRack, slot), nil)
	}
	if f.runFor(time.Second); packet.GetDestination(f.takeFrame().frame) != hostMAC {
		t.Fatal("the held frame was not routed to its VM")
	}
	for slot := range recordCount {
		if _, records := f.Networks.FindMatch(red, getAddress(slot), 32); len(records) != slot%2 {
			t.Fatalf("slot %d has %d routes, expected %d", slot, len(records), slot%2)
		}
	}
}

func TestCutOffSwitchFindsUnboundIPOfKnownMAC(t *testing.T) {
	const ip = "10.0.1.200"
	f := newFixture(t, 7)
	f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack)
	f.IsOnline = false
	f.routePacket(red, ip)
	if f.runFor(10 * time.Millisecond); f.Counters.HostSearches != 1 || f.CountHeld() != 1 {
		t.Fatalf("HostSearches is %d and CountHeld %d, expected 1 and 1", f.Counters.HostSearches, f.CountHeld())
	}
	f.answerSearch(ip, hostMAC)
	f.requireHost(ip, hostMAC)
}
