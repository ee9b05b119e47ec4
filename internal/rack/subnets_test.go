package rack

import (
	"net"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

type limitedRecordingPort struct{ recordingPort }

func (*limitedRecordingPort) GetMaxMTU() int { return 1300 }

func (f *fixture) deliverSubnet(vni fabric.VNI, version fabric.Sequence, gateways ...string) {
	subnet := &vrf.Subnet{HasDHCP: true}
	for _, gateway := range gateways {
		subnet.Gateways = append(subnet.Gateways, netip.MustParsePrefix(gateway))
	}
	body := vrf.EncodeLinkEntries([]vrf.LinkEntry{vrf.SubnetState{VNI: vni, Version: version, Network: 1, Subnet: subnet}})[0]
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindRouting, Body: body})
}

func TestFirstPortAsksForItsSubnetOnceOnEachLink(t *testing.T) {
	f := newFixture(t, nil)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(1, true), Port: &recordingPort{}}))
	f.RunFor(5 * time.Second)
	var reportCount int
	for _, output := range f.TakeOutputs() {
		if output.Kind == packet.KindRouting {
			reportCount++
		} else if output.Kind == packet.KindAnnouncements && reportCount == 0 {
			t.Fatal("the VM is announced before the rack asks for its subnet")
		}
	}
	if reportCount != len(f.Links) {
		t.Errorf("the rack sent %d reports, expected %d", reportCount, len(f.Links))
	}
}

func TestRenewalGetsTheMTUOfThePortOrANak(t *testing.T) {
	vm, port := makeVM(1, true), &limitedRecordingPort{}
	vm.IP = fabric.ConvertAddr(netip.MustParseAddr("10.0.0.5"))
	f := newFixture(t, nil)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Port: port, Policy: declareIP(vm.IP)}))
	f.deliverSubnet(vm.VNI, 1, "10.0.0.1/24")
	for leased, expected := range map[fabric.IPv4]dhcpv4.MessageType{vm.IP: dhcpv4.MessageTypeAck, vm.IP + 1: dhcpv4.MessageTypeNak} {
		request, _ := dhcpv4.New(dhcpv4.WithHwAddr(vm.MAC.AppendTo(nil)), dhcpv4.WithMessageType(dhcpv4.MessageTypeRequest), dhcpv4.WithClientIP(net.IP(leased.Addr().AsSlice())))
		port.frames = nil
		f.sendFromPort(vm, packet.AppendUDP(nil, &packet.UDP{
			DestinationMAC: vrf.GatewayMAC, SourceMAC: vm.MAC, SourceIP: leased, DestinationIP: vm.IP - 4, SourcePort: 68, DestinationPort: 67, Payload: request.ToBytes(),
		}))
		if len(port.frames) != 1 {
			t.Fatalf("the renewal of %v got %d answers, expected 1", leased, len(port.frames))
		}
		udp, _ := packet.DecodeUDP(port.frames[0])
		reply, err := dhcpv4.FromBytes(udp.Payload)
		f.requireNoError(err)
		mtu, _ := dhcpv4.GetUint16(dhcpv4.OptionInterfaceMTU, reply.Options)
		if reply.MessageType() != expected || expected == dhcpv4.MessageTypeAck && int(mtu) != port.GetMaxMTU() {
			t.Errorf("the renewal of %v got %v with the MTU %d, expected %v and %d in an ACK", leased, reply.MessageType(), mtu, expected, port.GetMaxMTU())
		}
	}
}

func TestOnlyRemovedPrefixesAreWithdrawn(t *testing.T) {
	const lifetimeOffset, firstPrefixOffset = 60, 102
	vm, port := makeVM(1, true), &recordingPort{}
	f := newFixture(t, nil)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Port: port}))
	for index, step := range []struct {
		gateways []string
		expected []string
	}{
		{gateways: []string{"fd00:1::1/64"}},
		{gateways: []string{"10.0.0.1/24", "fd00:1::1/64"}},
		{gateways: []string{"10.0.0.1/24", "fd00:1::1/64", "fd00:2::1/64"}},
		{gateways: []string{"10.0.0.1/24", "fd00:1::1/64"}, expected: []string{"fd00:2::"}},
		{gateways: []string{"10.0.0.1/24"}, expected: []string{"fd00:1::"}},
	} {
		port.frames = nil
		f.deliverSubnet(vm.VNI, fabric.Sequence(index+1), step.gateways...)
		var withdrawn []string
		for _, frame := range port.frames {
			for offset := firstPrefixOffset; frame[lifetimeOffset]|frame[lifetimeOffset+1] == 0 && offset < len(frame); offset += 32 {
				withdrawn = append(withdrawn, netip.AddrFrom16([16]byte(frame[offset:])).String())
			}
		}
		if !slices.Equal(withdrawn, step.expected) {
			t.Errorf("the change to %v withdrew %v, expected %v", step.gateways, withdrawn, step.expected)
		}
	}
}

func TestRestartedRackReturnsOnlyADefinitionFromASwitch(t *testing.T) {
	vm := makeVM(1, true)
	subnet := &vrf.Subnet{HasDHCP: true, Gateways: []netip.Prefix{netip.MustParsePrefix("10.0.1.1/24")}}
	definition := vrf.Definition{
		Network: &vrf.Record{Key: vrf.GetNetworkKey(1), Sequence: 1, Value: &vrf.Network{Name: "blue", VNI: 9001}},
		Subnet:  &vrf.Record{Key: vrf.GetSubnetKey(1, vm.VNI), Sequence: 5, Value: subnet},
	}
	exchangeEntry := func(f *fixture, entry vrf.LinkEntry) (answers []vrf.LinkEntry) {
		f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindRouting, Body: vrf.EncodeLinkEntries([]vrf.LinkEntry{entry})[0]})
		f.RunFor(time.Second)
		for _, output := range f.TakeOutputs() {
			if output.Kind == packet.KindRouting {
				entries, _ := vrf.DecodeLinkEntries(output.Body)
				answers = append(answers, entries...)
			}
		}
		return answers
	}
	var stored []byte
	f := newFixture(t, nil)
	f.host.Router.SetSubnetObserver(func(_ fabric.RackID, _ fabric.VNI, state []byte) { stored = state })
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Port: &recordingPort{}}))
	request := vrf.DefinitionRequest{VNI: vm.VNI}
	if !slices.ContainsFunc(exchangeEntry(f, vrf.SubnetState{VNI: vm.VNI, Version: 5, Network: 1, Subnet: subnet}), func(entry vrf.LinkEntry) bool { return reflect.DeepEqual(entry, request) }) {
		t.Fatal("the rack does not request the definition of its subnet")
	}
	exchangeEntry(f, definition)

	f = newFixture(t, nil)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Port: &recordingPort{}}))
	f.host.Router.RestoreSubnet(testRack, stored)
	exchangeEntry(f, vrf.SubnetState{VNI: vm.VNI, IsCurrent: true})
	isDefinition := func(entry vrf.LinkEntry) bool { return reflect.DeepEqual(entry, definition) }
	isRoutedState := func(entry vrf.LinkEntry) bool {
		state, isState := entry.(vrf.SubnetState)
		return isState && definition.Matches(&state)
	}
	if answers := exchangeEntry(f, request); slices.ContainsFunc(answers, isDefinition) || !slices.ContainsFunc(answers, isRoutedState) {
		t.Errorf("the restarted rack sends %+v, expected the state of its subnet without the definition", answers)
	}
	exchangeEntry(f, definition)
	if answers := exchangeEntry(f, request); !slices.ContainsFunc(answers, isDefinition) {
		t.Errorf("the restarted rack answers %+v to a switch with an empty table, expected the definition", answers)
	}
}

func TestEmptyFabricErasesNoRemoval(t *testing.T) {
	vm, f := makeVM(1, true), newFixture(t, nil)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Port: &recordingPort{}}))
	rack := f.host.racksByID[testRack]
	for _, version := range []fabric.Sequence{5, 0} {
		f.host.Router.applySubnet(rack, vrf.SubnetState{VNI: vm.VNI, Version: version, IsCurrent: true})
	}
	if state := rack.getSubnetState(vm.VNI); state.Version != 5 {
		t.Errorf("the rack has %+v, expected the removal with version 5", state)
	}
}
