package edge

import (
	"net/netip"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
)

const (
	routedVNI               fabric.VNI    = testVNI + 1
	redNetwork, blueNetwork vrf.NetworkID = 1, 2
	// senderIP is in testVNI, and receiverIP is in routedVNI.
	senderIP, receiverIP fabric.IPv4 = 0x0a000005, 0x0a010005
)

func newSubnetRecord(id vrf.NetworkID, vni fabric.VNI, sequence fabric.Sequence) *vrf.Record {
	gateway := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(vni - testVNI), 0, 1}), 16)
	return &vrf.Record{Key: vrf.GetSubnetKey(id, vni), Sequence: sequence, Value: &vrf.Subnet{Gateways: []netip.Prefix{gateway}}}
}

// newRoutingFixture has testVNI and routedVNI in redNetwork, no subnet in blueNetwork, and receiverIP in rack.
func newRoutingFixture(t *testing.T, rack fabric.RackID) *fixture {
	t.Helper()
	f := newConvergedFixture(t)
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{
		{Key: vrf.GetNetworkKey(redNetwork), Sequence: 1, Value: &vrf.Network{Name: "red", VNI: 9001}},
		{Key: vrf.GetNetworkKey(blueNetwork), Sequence: 1, Value: &vrf.Network{Name: "blue", VNI: 9002}},
		newSubnetRecord(redNetwork, testVNI, 1), newSubnetRecord(redNetwork, routedVNI, 1),
	}})
	f.edge.tenants.Join(f.Now, routedVNI)
	f.RunFor(settleTime)
	f.send(&wire.Addresses{Records: []fabric.Address{{Key: fabric.Key{VNI: routedVNI, MAC: remoteMAC}, Rack: rack, Sequence: 1, IP: receiverIP}}})
	if f.routePacket(receiverIP) == nil {
		t.Fatalf("the packet for receiverIP is not routed; drops: %v", f.edge.device.Drops)
	}
	return f
}

func encodeGatewayFrame(destination fabric.IPv4) []byte {
	return encodeLinkFrame(localRack, packet.AppendUDP(nil, &packet.UDP{SourceMAC: localMAC, DestinationMAC: vrf.GatewayMAC, SourceIP: senderIP, DestinationIP: destination}))
}

// findOutput returns the first UDP packet of f.output in vni, or nil.
func (f *fixture) findOutput(vni fabric.VNI) *packet.Packet {
	for _, datagram := range f.output {
		var sent packet.Packet
		if packet.Decode(datagram.Payload, &sent) == nil && sent.VNI == vni && packet.IsUDP(sent.Frame) {
			return &sent
		}
	}
	return nil
}

// routePacket sends a packet from localMAC to the gateway, and returns its copy in routedVNI, or nil.
func (f *fixture) routePacket(destination fabric.IPv4) *packet.Packet {
	f.injectDatagram(node.DataChannel, rackHost.Address, encodeGatewayFrame(destination))
	return f.findOutput(routedVNI)
}

func (f *fixture) reportSubnet(state vrf.SubnetState) {
	report := packet.Packet{Kind: packet.KindRouting, Rack: localRack, Body: vrf.EncodeLinkEntries([]vrf.LinkEntry{state})[0]}
	f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &report))
}

func TestRoutedPacketCarriesItsNetwork(t *testing.T) {
	var addresses packet.AddressPair
	sent := newRoutingFixture(t, remoteRack).routePacket(receiverIP)
	if packet.GetSource(sent.Frame) != redNetwork.GetTag() || packet.GetDestination(sent.Frame) != remoteMAC || sent.Rack != remoteRack || addresses.Read(sent.Frame) != 63 {
		t.Errorf("sent %+v, expected a frame with TTL 63 from the tag of redNetwork to remoteMAC in remoteRack", sent)
	}
}

// The switch keeps its outdated records, so only the rack can tell it that a VNI is in another network.
func TestCutOffSwitchStopsRoutingReassignedSubnet(t *testing.T) {
	for _, vni := range []fabric.VNI{testVNI, routedVNI} {
		f := newRoutingFixture(t, localRack)
		f.edge.HandleDisconnect(f.Now, f.reflector.Connection)
		if f.RunFor(5 * time.Second); f.edge.device.IsOnline || f.routePacket(receiverIP) == nil {
			t.Fatalf("IsOnline is %t, expected a cut-off switch that still routes; drops: %v", f.edge.device.IsOnline, f.edge.device.Drops)
		}
		f.reportSubnet(vrf.SubnetState{VNI: vni, Version: 2, Network: blueNetwork, Subnet: newSubnetRecord(blueNetwork, vni, 2).Value.(*vrf.Subnet)})
		if sent := f.routePacket(receiverIP); sent != nil {
			t.Errorf("after the reassignment of VNI %d the switch sent %+v, expected a drop", vni, sent)
		}
	}
}

func TestPartialTableRoutesByItsRecordsWhileTheReflectorRecovers(t *testing.T) {
	f := newPartialFixture(config.ImportOnDemand)
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{
		{Key: vrf.GetNetworkKey(redNetwork), Sequence: 1, Value: &vrf.Network{Name: "red", VNI: 9001}},
		newSubnetRecord(redNetwork, testVNI, 1), newSubnetRecord(redNetwork, routedVNI, 1),
	}})
	f.reflector.OnMessage = nil
	f.edge.tenants.Join(f.Now, routedVNI)
	f.RunFor(settleTime)
	receiver := fabric.Address{Key: fabric.Key{VNI: routedVNI, MAC: remoteMAC}, Rack: remoteRack, Sequence: 1, IP: receiverIP}
	f.send(&wire.HostingRacks{VNI: routedVNI, Racks: []fabric.RackID{remoteRack}}, &wire.Addresses{IsBulk: true, Records: []fabric.Address{receiver}}, newAnswerEnd(routedVNI))
	if sent := f.routePacket(receiverIP); sent != nil {
		t.Fatalf("sent %+v, expected a wait for the lookup while the reflector serves", sent)
	}
	f.edge.HandleDisconnect(f.Now, f.reflector.Connection)
	f.RunFor(5 * time.Second)
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	f.send(&wire.Status{HasView: true})
	f.RunFor(time.Second)
	if !f.edge.device.IsOnline || f.edge.device.IsServing {
		t.Fatalf("the service is %+v, expected a lease and no synchronized feed", f.edge.device.Service)
	}
	if f.routePacket(receiverIP) == nil {
		t.Errorf("the packet for receiverIP is not routed; drops: %v", f.edge.device.Drops)
	}
	if f.routePacket(receiverIP+1) != nil || f.edge.device.Counters.HostSearches != 0 {
		t.Errorf("HostSearches is %d, expected a wait for the lookup of an IP without an owner", f.edge.device.Counters.HostSearches)
	}
}

func TestConflictingSubnetIsRoutedInNeitherNetwork(t *testing.T) {
	f := newRoutingFixture(t, remoteRack)
	conflicting := newSubnetRecord(blueNetwork, routedVNI, 2)
	if f.send(&wire.NetworkRecords{Records: []*vrf.Record{conflicting}}); f.routePacket(receiverIP) != nil {
		t.Error("a cached flow is routed into a subnet that two networks claim")
	}
	if f.send(&wire.NetworkRecords{Records: []*vrf.Record{{Key: conflicting.Key, Sequence: 3}}}); f.routePacket(receiverIP) == nil {
		t.Error("the subnet is not routed after the removal of the second claim")
	}
}

func TestEgressDropsPacketOfAnotherNetwork(t *testing.T) {
	f := newRoutingFixture(t, localRack)
	for network, isExpected := range map[vrf.NetworkID]bool{redNetwork: true, blueNetwork: false} {
		f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindUnicast, VNI: routedVNI, Sender: remoteSwitch.RouterID, Ingress: remoteSwitch.RouterID, Rack: localRack, Sequence: 1,
			Frame: newFrame(network.GetTag(), remoteMAC),
		}))
		if isDelivered := f.findOutput(routedVNI) != nil; isDelivered != isExpected {
			t.Errorf("the packet of network %v is delivered: %t, expected %t", network, isDelivered, isExpected)
		}
	}
	if count := f.edge.device.Drops[node.DropWrongNetwork]; count != 1 {
		t.Errorf("DropWrongNetwork is %d, expected 1", count)
	}
}

func TestHeldPacketFollowsTheRecordOfItsHost(t *testing.T) {
	f := newRoutingFixture(t, remoteRack)
	if f.routePacket(receiverIP+1) != nil || f.edge.router.CountHeld() != 1 {
		t.Fatalf("CountHeld is %d, expected 1 and no output", f.edge.router.CountHeld())
	}
	f.send(&wire.Addresses{Records: []fabric.Address{{Key: fabric.Key{VNI: routedVNI, MAC: remoteMAC + 1}, Rack: remoteRack, Sequence: 1, IP: receiverIP + 1}}})
	if sent := f.findOutput(routedVNI); sent == nil || packet.GetDestination(sent.Frame) != remoteMAC+1 {
		t.Errorf("sent %+v, expected the held packet for the new MAC", sent)
	}
}

func TestSubnetScanIsBounded(t *testing.T) {
	const scannedCount, maxSearchCount, probesPerSearch = 20_000, 256, 3
	f := newRoutingFixture(t, remoteRack)
	for host := range fabric.IPv4(scannedCount) {
		f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, encodeGatewayFrame(receiverIP+1+host))
	}
	if heldCount := f.edge.router.CountHeld(); heldCount != maxSearchCount || f.routePacket(receiverIP) == nil {
		t.Errorf("CountHeld is %d, expected %d and a known host that is still reachable", heldCount, maxSearchCount)
	}
	f.RunFor(4 * time.Second)
	if probeCount := f.edge.device.Counters.HostSearches; f.edge.router.CountHeld() != 0 || probeCount != maxSearchCount*probesPerSearch {
		t.Errorf("CountHeld is %d after %d probes, expected 0 after %d", f.edge.router.CountHeld(), probeCount, maxSearchCount*probesPerSearch)
	}
}

// A declaration without a path loses to any other, and the flows of the remaining next hop stay.
func TestPrefixFlowsAreSpreadAndStable(t *testing.T) {
	const flowCount, firstDestination = 32, fabric.IPv4(0xc6336400)
	f, prefixes := newRoutingFixture(t, remoteRack), []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}
	var declarations []*vrf.Record
	for slot := range 3 {
		vm := fabric.Key{VNI: routedVNI, MAC: remoteMAC + 1 + fabric.MAC(slot)}
		f.send(&wire.Addresses{Records: []fabric.Address{{Key: vm, Rack: remoteRack, Sequence: 1}}})
		declarations = append(declarations, &vrf.Record{Key: vrf.GetDeclarationKey(remoteRack, slot), Sequence: 1, Value: &vrf.Declaration{VM: vm, Prefixes: prefixes}})
	}
	f.send(&wire.NetworkRecords{Records: declarations})
	nextHops, usedMACs := map[fabric.IPv4]fabric.MAC{}, map[fabric.MAC]bool{}
	for destination := firstDestination; destination < firstDestination+flowCount; destination++ {
		nextHops[destination] = packet.GetDestination(f.routePacket(destination).Frame)
		usedMACs[nextHops[destination]] = true
	}
	if len(usedMACs) != len(declarations) {
		t.Errorf("the flows use %v, expected %d next hops", usedMACs, len(declarations))
	}
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{{Key: declarations[0].Key, Sequence: 2}}})
	for destination, previous := range nextHops {
		if current := packet.GetDestination(f.routePacket(destination).Frame); (current != previous) != (previous == remoteMAC+1) {
			t.Errorf("the flow to %v went from %v to %v, expected a change only from %v", destination, previous, current, remoteMAC+1)
		}
	}
}

func TestEqualAddressesAreRoutedInTheSendersNetwork(t *testing.T) {
	const blueSenderVNI, blueReceiverVNI = routedVNI + 1, routedVNI + 2
	f := newRoutingFixture(t, remoteRack)
	blueSender, blueReceiver := newSubnetRecord(blueNetwork, testVNI, 1), newSubnetRecord(blueNetwork, routedVNI, 1)
	blueSender.Key, blueReceiver.Key = vrf.GetSubnetKey(blueNetwork, blueSenderVNI), vrf.GetSubnetKey(blueNetwork, blueReceiverVNI)
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{blueSender, blueReceiver}})
	f.edge.tenants.Join(f.Now, blueSenderVNI)
	f.edge.tenants.Join(f.Now, blueReceiverVNI)
	f.RunFor(settleTime)
	f.send(&wire.Addresses{Records: []fabric.Address{
		{Key: fabric.Key{VNI: blueSenderVNI, MAC: localMAC}, Rack: localRack, Sequence: 1, IP: senderIP},
		{Key: fabric.Key{VNI: blueReceiverVNI, MAC: remoteMAC}, Rack: remoteRack, Sequence: 1, IP: receiverIP},
	}})
	// The frames differ only in their VNI. The second pair uses the cached flows.
	for _, senderVNI := range []fabric.VNI{testVNI, blueSenderVNI, testVNI, blueSenderVNI} {
		var sent packet.Packet
		if err := packet.Decode(encodeGatewayFrame(receiverIP), &sent); err != nil {
			t.Fatal(err)
		}
		sent.VNI = senderVNI
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &sent))
		if isRed, isBlue := f.findOutput(routedVNI) != nil, f.findOutput(blueReceiverVNI) != nil; isRed != (senderVNI == testVNI) || isBlue == isRed {
			t.Errorf("the packet from VNI %d reached red: %t, and blue: %t, expected only its own network", senderVNI, isRed, isBlue)
		}
	}
}
