package edge

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

// externalIP is the first address of the prefix of sendExternalRoute.
const externalIP fabric.IPv4 = 0xc6336400

// newBorderFixture adds the third-party switches vtepID and vtepID+1 to newRoutingFixture.
func newBorderFixture(t *testing.T) *fixture {
	t.Helper()
	f := newRoutingFixture(t, remoteRack)
	f.edge.device.Config.HasVXLAN = true
	for index, id := range []fabric.RouterID{vtepID, vtepID + 1} {
		attachment := fabric.Attachment{Rack: vtepRack + fabric.RackID(index), Switch: id, Sequence: 1, Endpoint: fabric.NewThirdPartyEndpoint(id), State: fabric.LinkUp}
		f.send(&wire.Attachments{Records: []fabric.Attachment{attachment}}, &wire.Reachability{Added: []fabric.RouterID{id}})
	}
	return f
}

// sendExternalRoute replaces the route of route.VTEP to 198.51.100.0/24 in redNetwork.
func (f *fixture) sendExternalRoute(sequence fabric.Sequence, route vrf.ExternalRoute) {
	route.VNI, route.Prefix, route.RouterMAC = 9001, netip.MustParsePrefix("198.51.100.0/24"), thirdPartyMAC
	key := vrf.Key{Kind: vrf.KindExternalRoute, Owner: 1, Index: uint32(route.VTEP - vtepID)}
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{{Key: key, Sequence: sequence, Value: &route}}})
}

// requireBorderRouters checks the third-party switches that get any of 32 flows to the external prefix.
func (f *fixture) requireBorderRouters(t *testing.T, expected ...fabric.RouterID) {
	t.Helper()
	used := map[fabric.RouterID]bool{}
	for host := range fabric.IPv4(32) {
		f.routePacket(externalIP + host)
		for _, datagram := range f.output {
			if datagram.To.Port == fabric.VXLANPort {
				used[fabric.RouterID(datagram.To.IP)] = true
			}
		}
	}
	if ids := slices.Sorted(maps.Keys(used)); !slices.Equal(ids, expected) {
		t.Fatalf("the flows use %v, expected %v; drops: %v", ids, expected, f.edge.device.Drops)
	}
}

func TestFlowsUseReachableBorderRoutersWithHighestPreference(t *testing.T) {
	f := newBorderFixture(t)
	f.sendExternalRoute(1, vrf.ExternalRoute{VTEP: vtepID, Preference: 100})
	f.sendExternalRoute(1, vrf.ExternalRoute{VTEP: vtepID + 1, Preference: 100})
	f.requireBorderRouters(t, vtepID, vtepID+1)
	f.sendExternalRoute(2, vrf.ExternalRoute{VTEP: vtepID + 1, Preference: 200})
	f.requireBorderRouters(t, vtepID+1)
	f.send(&wire.Reachability{Removed: []fabric.RouterID{vtepID + 1}})
	f.requireBorderRouters(t, vtepID)
}

func TestPrefixFollowsItsGatewayIP(t *testing.T) {
	const gatewayIP = receiverIP + 1
	f, host := newBorderFixture(t), fabric.Address{Key: fabric.Key{VNI: routedVNI, MAC: remoteMAC + 1}, Rack: remoteRack, Sequence: 1, IP: gatewayIP}
	requireHost := func(step string, sent *packet.Packet) {
		t.Helper()
		if sent == nil || packet.GetDestination(sent.Frame) != host.MAC || sent.Rack != host.Rack {
			t.Fatalf("%s: sent %+v, expected a packet for %v in rack %d", step, sent, host.MAC, host.Rack)
		}
	}
	f.sendExternalRoute(1, vrf.ExternalRoute{VTEP: vtepID, GatewayIP: gatewayIP.Addr()})
	if sent := f.routePacket(externalIP); sent != nil || f.edge.router.CountHeld() != 1 {
		t.Fatalf("sent %+v with CountHeld %d, expected that the packet waits for its gateway IP", sent, f.edge.router.CountHeld())
	}
	f.send(&wire.Addresses{Records: []fabric.Address{host}})
	requireHost("the host follows the route", f.findOutput(routedVNI))

	host.Rack, host.Sequence = localRack, 2
	f.send(&wire.Addresses{Records: []fabric.Address{host}})
	requireHost("the host has migrated", f.routePacket(externalIP))

	deletion := host
	deletion.Withdraw(f.GetFabricTime(), false)
	if f.send(&wire.Addresses{Records: []fabric.Address{deletion}}); f.routePacket(externalIP) != nil {
		t.Error("the packet goes to a deleted host")
	}
	f.requireBorderRouters(t)

	host.MAC, host.Rack = remoteMAC, remoteRack
	f.sendExternalRoute(2, vrf.ExternalRoute{VTEP: vtepID, GatewayIP: receiverIP.Addr()})
	requireHost("the route follows the host", f.routePacket(externalIP))

	f.sendExternalRoute(3, vrf.ExternalRoute{VTEP: vtepID})
	f.requireBorderRouters(t, vtepID)
}

func TestHostRouteEndsWithItsLinkToEthernetSegment(t *testing.T) {
	f := newBorderFixture(t)
	setLink := func(id fabric.RouterID, sequence fabric.Sequence, state fabric.LinkState) {
		f.send(&wire.Attachments{Records: []fabric.Attachment{{Rack: segmentRack, Switch: id, Sequence: sequence, Endpoint: fabric.NewThirdPartyEndpoint(id), State: state}}})
	}
	f.sendExternalRoute(1, vrf.ExternalRoute{VTEP: vtepID, Rack: segmentRack})
	f.sendExternalRoute(1, vrf.ExternalRoute{VTEP: vtepID + 1, Rack: segmentRack})
	f.requireBorderRouters(t)
	setLink(vtepID, 1, fabric.LinkUp)
	setLink(vtepID+1, 1, fabric.LinkUp)
	f.requireBorderRouters(t, vtepID, vtepID+1)
	setLink(vtepID, 2, fabric.LinkDown)
	f.requireBorderRouters(t, vtepID+1)
}

func TestGatewayIPInDeadRackYieldsToOtherRoute(t *testing.T) {
	const gatewayIP, deadRack = receiverIP + 1, remoteRack + 1
	f := newBorderFixture(t)
	attachment := fabric.Attachment{Rack: deadRack, Switch: stranger.RouterID, Sequence: 1, Endpoint: stranger.Address, State: fabric.LinkUp}
	f.send(&wire.Attachments{Records: []fabric.Attachment{attachment}}, &wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}},
		&wire.Addresses{Records: []fabric.Address{{Key: fabric.Key{VNI: routedVNI, MAC: remoteMAC + 1}, Rack: deadRack, Sequence: 1, IP: gatewayIP}}})
	f.sendExternalRoute(1, vrf.ExternalRoute{VTEP: vtepID, GatewayIP: gatewayIP.Addr(), Preference: 200})
	f.sendExternalRoute(1, vrf.ExternalRoute{VTEP: vtepID + 1, Preference: 100})
	if sent := f.routePacket(externalIP); sent == nil || sent.Rack != deadRack {
		t.Fatalf("sent %+v, expected a packet for the host of the gateway IP", sent)
	}
	f.send(&wire.Reachability{Removed: []fabric.RouterID{stranger.RouterID}})
	for range 10 {
		f.routePacket(externalIP)
		f.RunFor(50 * time.Millisecond)
	}
	f.requireBorderRouters(t, vtepID+1)
}
