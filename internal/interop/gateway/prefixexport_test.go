package gateway

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/interop/rib"
)

func (f *fixture) addDualStackNetwork() {
	gateways := []netip.Prefix{netip.MustParsePrefix("10.0.0.1/24"), netip.MustParsePrefix("fd00::1/64")}
	f.WriteNetworkRecord(&vrf.Record{Key: vrf.GetNetworkKey(1), Sequence: 1, Value: &vrf.Network{Name: "n", VNI: testL3VNI}})
	f.WriteNetworkRecord(&vrf.Record{Key: vrf.GetSubnetKey(1, testVNI), Sequence: 1, Value: &vrf.Subnet{Gateways: gateways}})
}

// addDualStackHost also binds an address of the gateway, which a guest may have claimed before the subnet existed.
func (f *fixture) addDualStackHost() {
	f.claimAddress(testKey, 1, 0x0a000005)
	for _, ip := range []string{"fd00::5", "fe80::5", "fd00::1"} {
		f.segments[testVNI].MergeBinding(&fabric.Binding{BindingKey: fabric.BindingKey{VNI: testVNI, IP: netip.MustParseAddr(ip).As16()}, Rack: 1, MAC: testMAC, Sequence: 2})
	}
	f.claimAddress(testKey, 1, 0x0a000005)
}

// listHostAndPrefixRoutes returns the exported routes of type 2 and 5, in ascending order.
func (f *fixture) listHostAndPrefixRoutes() []string {
	f.runFor(time.Second)
	return slices.DeleteFunc(slices.Sorted(maps.Values(f.reflectors[0].exported)), func(route string) bool {
		return !strings.HasPrefix(route, "mac") && !strings.HasPrefix(route, "routed")
	})
}

// listExpectedRoutes has the fields that FRR sends (RFC 9135 section 5.1), for a host behind nextHop, and the anchors of switches.
func listExpectedRoutes(nextHop fabric.RouterID, switches ...fabric.RouterID) (routes []string) {
	for _, ip := range []string{"invalid IP", "fe80::5"} {
		routes = append(routes, fmt.Sprint("mac [100] ", testMAC, " ", ip, " rack 1 mobility 0 via ", nextHop))
	}
	for _, ip := range []string{"10.0.0.5", "fd00::5"} {
		routes = append(routes, fmt.Sprint("routed type 2 [100 200] ", ip, "/0 labels 100 200 ", vrf.GetRouterMAC(nextHop), " via ", nextHop))
	}
	for _, id := range switches {
		for _, prefix := range []string{"10.0.0.0/24", "fd00::/64", fmt.Sprintf("0.232.185.%d/32", 104+uint8(id)), fmt.Sprintf("100::aff:1:a00:%d/128", uint8(id))} {
			routes = append(routes, fmt.Sprint("routed type 5 [200] ", prefix, " labels 200 0 ", vrf.GetRouterMAC(id), " via ", id))
		}
	}
	slices.Sort(routes)
	return routes
}

func TestRoutedExportsAreEqualInEveryOrder(t *testing.T) {
	for _, order := range []string{"nhl", "nlh", "hnl", "hln", "lnh", "lhn"} {
		f := newFixture(t, 1)
		for _, rack := range []fabric.RackID{1, 2} {
			f.setLink(rack, firstSwitch, fabric.LinkDown)
			f.setLink(rack, secondSwitch, fabric.LinkDown)
		}
		steps := map[rune]func(){'n': f.addDualStackNetwork, 'h': f.addDualStackHost, 'l': func() { f.setLink(1, firstSwitch, fabric.LinkUp) }}
		for _, step := range order {
			steps[step]()
			f.runFor(time.Second)
		}
		if actual, expected := f.listHostAndPrefixRoutes(), listExpectedRoutes(firstSwitch, firstSwitch); !slices.Equal(actual, expected) {
			t.Errorf("with the network, the host and the link in the order %s, the routes are\n%s\nexpected\n%s", order, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
		}
	}
}

// A border router without the L2 VNI ignores routes of type 1, so a mass withdrawal would not reach it.
func TestHostRoutesLeaveFailedLink(t *testing.T) {
	for failed, remaining := range map[fabric.RouterID]fabric.RouterID{firstSwitch: secondSwitch, secondSwitch: firstSwitch} {
		f := newFixture(t, 1)
		f.addDualStackNetwork()
		f.addDualStackHost()
		f.runFor(time.Second)
		f.setLink(1, failed, fabric.LinkDown)
		f.runFor(100 * time.Millisecond)
		if r := f.reflectors[0]; r.countRouted("type 2") != 2 || r.countRouted(fmt.Sprint("100 200 ", vrf.GetRouterMAC(remaining), " via ", remaining)) != 2 {
			t.Errorf("100 ms after the failure of the link to %v, the routes are %v, expected two host routes via %v", failed, r.exported, remaining)
		}
	}
}

func TestWithdrawalLeavesOtherRoutesWithItsRouterMAC(t *testing.T) {
	ipv6Route := newPrefixRoute(lowVTEP, testMAC)
	ipv6Route.IP, ipv6Route.PrefixLength, ipv6Route.Gateway = netip.MustParseAddr("2001:db8::"), 32, netip.IPv6Unspecified()
	routes := []testRoute{newPrefixRoute(lowVTEP, testMAC), ipv6Route, newPrefixRoute(highVTEP, testMAC)}
	for withdrawn := range routes {
		f := newFixture(t, 1)
		r := f.reflectors[0]
		f.addDualStackNetwork()
		r.connect(lowVTEP, false)
		r.connect(highVTEP, false)
		for _, route := range routes {
			r.receive(route.vtep, route.encodeAdvertisement())
		}
		f.runFor(time.Second)
		r.receive(routes[withdrawn].vtep, routes[withdrawn].encodeWithdrawal())
		for index, route := range routes {
			if imported := f.findExternalRoutes(route.IP.String())[route.vtep]; (imported == nil) != (index == withdrawn) || imported != nil && imported.RouterMAC != testMAC {
				t.Errorf("after the withdrawal of route %d, route %d is imported as %+v", withdrawn, index, imported)
			}
		}
	}
}

func TestEachL3VNIKeepsItsRouterMAC(t *testing.T) {
	f, macs := newFixture(t, 1), map[vrf.NetworkID]fabric.MAC{1: testMAC, 2: 0xbe00_0000_0002}
	f.reflectors[0].connect(lowVTEP, false)
	template := newPrefixRoute(lowVTEP, 0).Route
	for id, mac := range macs {
		l3VNI := testL3VNI + fabric.VNI(id)
		f.WriteNetworkRecord(&vrf.Record{Key: vrf.GetNetworkKey(id), Sequence: 1, Value: &vrf.Network{Name: fmt.Sprint("n", id), VNI: l3VNI}})
		f.reflectors[0].receive(lowVTEP, newRoute(lowVTEP, template, l3VNI, bgp.NewExtendedCommunity(bgp.KindRouterMAC, uint64(mac))).encodeAdvertisement())
	}
	f.runFor(time.Second)
	for id, mac := range macs {
		if _, records := f.networks.FindMatch(id, template.IP, 32); len(records) != 1 || records[0].Value.(*vrf.ExternalRoute).RouterMAC != mac {
			t.Errorf("network %v has the routes %v, expected one with the Router's MAC %v", id, records, mac)
		}
	}
}

func TestCutOffGatewayExportsLastUsableSwitchAsLastResort(t *testing.T) {
	for dead, remaining := range map[fabric.RouterID]fabric.RouterID{firstSwitch: secondSwitch, secondSwitch: firstSwitch} {
		f := newFixture(t, 1)
		r, preferences := f.reflectors[0], map[netip.Addr]uint32{}
		r.onExport = func(change *rib.PathChange) {
			_, value, _ := bytes.Cut(change.Attributes, []byte{bgp.FlagTransitive, byte(bgp.AttributeLocalPreference), 4})
			preferences[change.NLRI.Decode().IP] = binary.BigEndian.Uint32(value)
		}
		f.addDualStackNetwork()
		f.addDualStackHost()
		f.failed[dead] = true
		f.noteTopology()
		f.runFor(time.Second)
		ip := netip.MustParseAddr("10.0.0.5")
		normalPreference := preferences[ip]
		f.failed[remaining] = true
		f.noteTopology()
		// Two host routes and two anchors remain.
		if f.runFor(time.Second); r.countRouted("") != 4 || r.countRouted(fmt.Sprint("via ", remaining)) != 4 || preferences[ip] >= normalPreference {
			t.Errorf("the routes are %v with the preference %d, expected four via %v and less than %d", r.exported, preferences[ip], remaining, normalPreference)
		}
		f.failed[remaining] = false
		f.noteTopology()
		if f.runFor(time.Second); preferences[ip] != normalPreference {
			t.Errorf("after the heal the preference is %d, expected %d", preferences[ip], normalPreference)
		}
	}
}

func TestEachGatewayAndSwitchHasAnchorsOfItsOwn(t *testing.T) {
	f, anchors := newFixture(t, 2), map[netip.Addr]bool{}
	noExport := binary.BigEndian.AppendUint32([]byte{bgp.FlagOptional | bgp.FlagTransitive, byte(bgp.AttributeCommunities), 4}, bgp.CommunityNoExport)
	for _, r := range f.reflectors {
		r.onExport = func(change *rib.PathChange) {
			if ip := change.NLRI.Decode().IP; change.IsWithdrawn {
				delete(anchors, ip)
			} else if bytes.Contains(change.Attributes, noExport) {
				anchors[ip] = true
			}
		}
	}
	f.addDualStackNetwork()
	f.addDualStackHost()
	if f.runFor(time.Second); len(anchors) != 8 {
		t.Errorf("the routes with NO_EXPORT are %v, expected one per gateway, switch and family", anchors)
	}
	f.WriteNetworkRecord(&vrf.Record{Key: vrf.GetSubnetKey(1, testVNI), Sequence: 2})
	if f.runFor(time.Second); len(anchors) != 0 {
		t.Errorf("the anchors %v outlast their subnet", anchors)
	}
}
